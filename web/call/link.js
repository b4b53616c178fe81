// The link's state in the cluster, which any gateway reads and changes for the phone.

/**
 * @typedef {object} LinkStatus
 * @property {"open" | "taken" | "ended" | "expired" | "invalid"} state A taken link is bound to another phone.
 * @property {string} agency
 * @property {string} [push_secret] The answer to a claim of an open link has it.
 */

const REQUEST_TIMEOUT_MS = 4000;
const RETRY_INTERVAL_MS = 500;
const PHONE_TOKEN_KEY = "fieldcam.phone";

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Sends a request that fails after REQUEST_TIMEOUT_MS, as one does on a network that the phone has left.
 * @param {string} path
 * @param {Record<string, string>} headers
 * @param {string} body
 */
export async function sendPost(path, headers, body) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MS);
  try {
    const response = await fetch(path, { method: "POST", headers, body, signal: controller.signal });
    return { status: response.status, text: await response.text() };
  } finally {
    clearTimeout(timer);
  }
}

/** Returns the random token by which the cluster recognizes this browser, also after a reload. */
function loadPhoneToken() {
  const token = [...crypto.getRandomValues(new Uint32Array(5))].map((word) => word.toString(16).padStart(8, "0")).join("");
  try {
    if (!localStorage.getItem(PHONE_TOKEN_KEY)) localStorage.setItem(PHONE_TOKEN_KEY, token);
    return localStorage.getItem(PHONE_TOKEN_KEY) ?? token;
  } catch {
    return token; // With storage blocked, the link is bound to this page until it is reloaded.
  }
}

export class Link {
  #token;
  #phone = loadPhoneToken();

  /** @param {string} token The fragment of the URL, which a messaging app's preview does not send. */
  constructor(token) {
    this.#token = token;
  }

  /**
   * Repeats the request until a gateway answers. Each action is idempotent.
   * @param {"read" | "claim" | "end"} action
   * @param {() => void} [onFailure]
   * @returns {Promise<LinkStatus>}
   */
  async request(action, onFailure) {
    const body = JSON.stringify({ action, link: this.#token, phone: this.#phone });
    for (;; await sleep(RETRY_INTERVAL_MS)) {
      try {
        const { status, text } = await sendPost("link", { "Content-Type": "application/json" }, body);
        if (status === 200) return JSON.parse(text);
      } catch {
        // The network or the gateway is down, or a captive portal has answered.
      }
      onFailure?.();
    }
  }
}

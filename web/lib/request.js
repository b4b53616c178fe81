import { raceAddresses } from "./async.js";

export const API_PREFIX = "/api/v1";
const TOKEN_KEY = "fieldcam.token";
const ADDRESSES_KEY = "fieldcam.addresses";
const READ_OPTIONS = { delayMs: 700, timeoutMs: 10_000 };
const WRITE_OPTIONS = { delayMs: 0, timeoutMs: 60_000 };

/** Base URLs of the nodes. The one that answered last is first. */
let addresses = [...new Set([location.origin, ...localStorage.getItem(ADDRESSES_KEY)?.split(" ") ?? []])];
/** The page's own copy of the stored token, so that it never acts as a user other than the one that it shows. */
let token = localStorage.getItem(TOKEN_KEY);
/** @type {Promise<unknown>} Settles when no request that replaces the token is in flight. */
let tokenReplacement = Promise.resolve();

// "pageshow" covers a page that returns from the back-forward cache.
for (const type of ["storage", "pageshow"]) {
  addEventListener(type, () => tokenReplacement.then(() => localStorage.getItem(TOKEN_KEY) !== token && restartPage()));
}

/** An unsuccessful response. A status of 0 means that no node answered. */
export class RequestError extends Error {
  /**
   * @param {number} status
   * @param {{code?: string, message?: string, rows?: {row: number, message: string}[], deletion?: object}} body
   */
  constructor(status, body) {
    super(body.message ?? `The server answered with HTTP status ${status}.`);
    this.status = status;
    this.code = body.code ?? "unavailable";
    this.rows = body.rows ?? [];
    /** Set if the request would delete footage and was not confirmed. */
    this.deletion = body.deletion;
  }
}

export function getToken() {
  return token;
}

/**
 * Sends a request that starts a session, which every window of this address then uses.
 * @param {string} method
 * @param {string} path
 * @param {object} body
 */
export function requestSession(method, path, body) {
  const result = requestJSON(method, path, body).then((session) => {
    token = session.token;
    localStorage.setItem(TOKEN_KEY, session.token);
    return session;
  });
  tokenReplacement = result.catch(() => {});
  return result;
}

/** Goes on to the other nodes, so that the session ends even while a node is down or the cluster has no quorum. */
export async function signOut() {
  const request = { method: "DELETE", headers: { Authorization: `Bearer ${token}` }, keepalive: true };
  localStorage.removeItem(TOKEN_KEY);
  document.body.replaceChildren();
  tokenReplacement = raceAddresses(addresses, (address, signal) => fetchFromNode(address, "/session", { ...request, signal }), READ_OPTIONS)
    .catch(() => {});
  await tokenReplacement;
  restartPage();
}

/** Discards the token, unless another window has replaced it, and reloads the page. */
export function endSession() {
  if (localStorage.getItem(TOKEN_KEY) === token) localStorage.removeItem(TOKEN_KEY);
  restartPage();
}

/** The data leaves the screen first, since a reload can be slow. */
function restartPage() {
  document.body.replaceChildren();
  location.reload();
}

export function getAddresses() {
  return addresses;
}

/** @param {string[]} announced The base URLs of the cluster's nodes. */
export function learnAddresses(announced) {
  const known = [location.origin, ...announced];
  addresses = [...new Set([...addresses.filter((address) => known.includes(address)), ...known])];
  localStorage.setItem(ADDRESSES_KEY, known.join(" "));
}

/** @param {string} address The base URL to try first from now on. */
export function preferAddress(address) {
  addresses = [...new Set([address, ...addresses])];
}

/**
 * Calls the API and returns a successful response, or throws a RequestError. An idempotent request moves on
 * to other nodes when one fails or is slow. Others are sent once.
 * @param {string} method
 * @param {string} path The part after /api/v1, with any query.
 * @param {object} [body] A Blob is sent as it is, and anything else as JSON.
 * @param {AbortSignal} [signal]
 * @param {{isIdempotent?: boolean, accept?: string}} [options]
 */
export async function sendRequest(method, path, body, signal, { isIdempotent = method === "GET", accept = "*/*" } = {}) {
  const sentToken = token;
  const request = {
    method,
    headers: new Headers({ Accept: accept, ...token && { Authorization: `Bearer ${token}` } }),
    body: body === undefined || body instanceof Blob ? body : new Blob([JSON.stringify(body)], { type: "application/json" }),
  };
  const { address, result: response } = await raceAddresses(
    isIdempotent ? addresses : addresses.slice(0, 1),
    (baseUrl, attemptSignal) => fetchFromNode(baseUrl, path,
      { ...request, signal: AbortSignal.any([attemptSignal, signal ?? attemptSignal]) }),
    isIdempotent ? READ_OPTIONS : WRITE_OPTIONS,
  );
  preferAddress(address);
  if (response.status === 401 && sentToken) tokenReplacement.then(() => sentToken === token && endSession());
  if (!response.ok) throw await readError(response);
  return response;
}

/**
 * Like sendRequest, but returns the decoded body, or undefined if there is none.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export async function requestJSON(method, path, body, signal) {
  // This timeout also covers a node that stops in the middle of the body.
  const timeout = AbortSignal.timeout(2 * (method === "GET" ? READ_OPTIONS : WRITE_OPTIONS).timeoutMs);
  const response = await sendRequest(method, path, body, AbortSignal.any([timeout, signal ?? timeout]));
  if (response.status === 204) return undefined;
  return response.json().catch(() => {
    throw new RequestError(0, { message: "The server's answer was interrupted." });
  });
}

/**
 * Throws if another node might give a better answer.
 * @param {string} baseUrl
 * @param {string} path
 * @param {RequestInit} request
 */
async function fetchFromNode(baseUrl, path, request) {
  const response = await fetch(baseUrl + API_PREFIX + path, request).catch(() => {
    const outcome = request.method === "GET" ? "" : " The request may still have taken effect.";
    throw new RequestError(0, { message: `The server at ${baseUrl} did not answer.${outcome}` });
  });
  if (response.status >= 500) throw await readError(response);
  return response;
}

/** @param {Response} response */
async function readError(response) {
  return new RequestError(response.status, await response.json().catch(() => ({})));
}

// The page of a share link. The link's secret is the fragment of its URL.
import { sleep } from "../lib/async.js";
import { adjustClusterTime, readClock } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { learnAddresses, RequestError, requestSession } from "../lib/request.js";
import { isBrowserSupported } from "../player/support.js";
import { createCard, createRefusalCard, formatSentence, isFinalRefusal } from "./cards.js";

const RETRY_DELAY_MS = 2000;
/** It leaves out punctuation that a message has put after the link. */
const SECRET_PATTERN = /[\w.]*\w/;

/** @type {(...parts: Parameters<typeof createCard>) => void} */
const showCard = (title, ...children) => document.body.replaceChildren(createCard(title, ...children));

/**
 * @param {string} errorMessage Why the previous passcode was refused, or empty.
 * @returns {Promise<string>}
 */
function askForPasscode(errorMessage) {
  const input = createElement("input", { type: "password", required: true, autocomplete: "off" });
  const button = createElement("button", { className: "primary" }, "Open");
  const form = createElement("form", { className: "stack" },
    createElement("label", {}, "Passcode", input), createElement("p", { className: "error", role: "alert" }, errorMessage), button);
  showCard("Shared video", createElement("p", {}, "Enter the passcode that you were given for this link."), form);
  input.focus();
  return new Promise((resolve) => (form.onsubmit = (event) => {
    event.preventDefault();
    button.disabled = true;
    resolve(input.value);
  }));
}

/**
 * Returns the guest's session, or undefined after it has shown why there is none.
 * @returns {Promise<import("./page.js").GuestSession | undefined>}
 */
async function openLink() {
  for (let passcode = ""; ;) {
    const requestedAt = readClock();
    try {
      const session = await requestSession("POST", "/guest-session", { secret: SECRET_PATTERN.exec(location.hash)?.[0] ?? "", passcode });
      adjustClusterTime(Date.parse(session.time), requestedAt);
      learnAddresses(session.addresses);
      return session;
    } catch (error) {
      const status = error instanceof RequestError ? error.status : 0;
      if (status === 403 || status === 429) {
        passcode = await askForPasscode(passcode && formatSentence(formatError(error)));
      } else {
        document.body.replaceChildren(createRefusalCard(error));
        if (isFinalRefusal(error)) return undefined;
        await sleep(RETRY_DELAY_MS);
      }
    }
  }
}

addEventListener("hashchange", () => location.reload());
if (!isSecureContext) {
  showCard("A secure connection is required", createElement("p", {}, "Browsers decode video only if this page, and any page around it, use HTTPS."));
} else if (!await isBrowserSupported()) {
  showCard("This browser cannot show the video", createElement("p", {}, "Open the link in a current version of Chrome, Edge or Safari."));
} else {
  const [session, { showPage }] = await Promise.all([openLink(), import("./page.js")]);
  if (session) showPage(session);
}

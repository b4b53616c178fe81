import { createElement } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { RequestError } from "../lib/request.js";

/**
 * @param {string} title
 * @param {...import("../lib/dom.js").Child} children
 */
export function createCard(title, ...children) {
  return createElement("div", { className: "card" }, createElement("h1", {}, title), ...children);
}

/** @param {string} text */
export function formatSentence(text) {
  return `${text.charAt(0).toUpperCase()}${text.slice(1).replace(/\.$/, "")}.`;
}

/**
 * Reports whether the link will never work again. A suspended one may.
 * @param {unknown} error
 */
export function isFinalRefusal(error) {
  return error instanceof RequestError && error.status === 401;
}

/** @param {unknown} error Of a request for the guest's session. */
export function createRefusalCard(error) {
  const hasReason = error instanceof RequestError && error.status > 0 && error.status < 500;
  return createCard(hasReason ? formatSentence(formatError(error)) : "The video is not available at the moment.",
    createElement("p", {}, isFinalRefusal(error) ? "Ask the person who sent it for a new link." : "This page keeps trying."));
}

// Fields in which users type camera names or unit numbers.
import { createElement } from "../lib/dom.js";
import { requestJSON } from "../lib/request.js";
import { createButton } from "./elements.js";

/** @typedef {{id: number, name: string}} NamedCamera */

const MAX_SUGGESTIONS = 5;
const SUGGESTION_DELAY_MS = 150;

/**
 * @param {Record<string, string>} query
 * @returns {Promise<NamedCamera[]>}
 */
async function listCameras(query) {
  return (await requestJSON("GET", `/cameras?${new URLSearchParams(query)}`)).cameras;
}

/**
 * Reports whether name has text as whole words and numbers, so that "214" matches "Unit 214" and not "Engine 1214".
 * @param {string} name
 * @param {string} text
 */
function hasWholeWords(name, text) {
  const joinWords = (/** @type {string} */ value) => ` ${value.toLowerCase().match(/\p{L}+|\p{N}+/gu)?.join(" ") ?? value} `;
  return joinWords(name).includes(joinWords(text));
}

/**
 * Returns the camera named text, or else all whose names have it as whole words.
 * @param {string} text
 */
export async function matchCameras(text) {
  const named = await listCameras({ name: text });
  return named.length > 0 ? named : (await listCameras({ search: text })).filter(({ name }) => hasWholeWords(name, text));
}

/**
 * Is matchCameras for a text that must match exactly one camera.
 * @param {string} text
 * @param {Error} [notFoundError]
 */
export async function findCamera(text, notFoundError) {
  const cameras = await matchCameras(text);
  if (cameras.length === 0) throw notFoundError ?? new Error(`No camera in your groups is named “${text}”.`);
  if (cameras.length === 1) return cameras[0];
  const names = cameras.slice(0, MAX_SUGGESTIONS).map(({ name }) => `“${name}”`);
  throw new Error(`“${text}” matches ${cameras.length} cameras. Type a full name, such as ${names.join(" or ")}.`);
}

/**
 * Returns a row of buttons that complete the last line of input to a camera's name.
 * @param {HTMLInputElement | HTMLTextAreaElement} input
 */
export function createCameraSuggestions(input) {
  const element = createElement("div", { className: "row suggestions", role: "group", "aria-label": "Suggestions" });
  const getLineStart = () => input.value.lastIndexOf("\n") + 1;
  const completeLine = (/** @type {string} */ name) => {
    input.value = input.value.slice(0, getLineStart()) + name;
    element.replaceChildren();
    input.focus();
  };
  const updateSuggestions = async () => {
    const { value } = input;
    const search = value.slice(getLineStart()).trim();
    // The form reports a failure when it is submitted.
    const names = (search ? await listCameras({ search, limit: "200" }).catch(() => []) : []).map(({ name }) => name);
    if (input.value !== value) return;
    names.sort((first, second) => Number(hasWholeWords(second, search)) - Number(hasWholeWords(first, search)));
    const suggestions = names.includes(search) ? [] : names.slice(0, MAX_SUGGESTIONS);
    element.replaceChildren(...suggestions.map((name) => createButton(name, () => completeLine(name))));
  };
  let timer = 0;
  input.addEventListener("input", () => {
    clearTimeout(timer);
    timer = setTimeout(updateSuggestions, SUGGESTION_DELAY_MS);
  });
  return element;
}

import { createElement } from "./dom.js";

/** A longer run of digits, such as a serial number, may be truncated. */
const NUMBER_PATTERN = /\d{1,6}(?!\d)/g;
const WORD_PATTERN = /[\p{L}\p{N}]+/gu;

/** @type {WeakMap<HTMLElement, string>} The arguments of the last setCameraName, which a tile calls 20 times a second. */
const shownKeys = new WeakMap();

/** @param {string} name */
function findNumber(name) {
  return [...name.matchAll(NUMBER_PATTERN)].sort((first, second) => first[0].length - second[0].length).at(-1);
}

/**
 * Returns the word of name that the fewest similar names have, if there are any: those with its number, or without one its first word.
 * @param {string} name
 * @param {string[]} otherNames
 */
function findDistinguishingWord(name, otherNames) {
  const number = findNumber(name)?.[0];
  const words = [...name.matchAll(WORD_PATTERN)];
  const similar = otherNames.filter((other) => other !== name && (number ? other.includes(number) && findNumber(other)?.[0] === number : other.startsWith(words[0]?.[0])))
    .map((other) => new Set(other.match(WORD_PATTERN)));
  const countSimilar = (/** @type {RegExpMatchArray} */ [word]) => similar.filter((other) => other.has(word)).length;
  return words.filter((word) => countSimilar(word) < similar.length).sort((first, second) => countSimilar(second) - countSimilar(first)).at(-1);
}

/**
 * Splits name so that the parts at odd indexes are those to keep: its longest number, and the word that tells it from otherNames.
 * @param {string} name
 * @param {string[]} otherNames
 */
function splitName(name, otherNames) {
  const kept = [findNumber(name), findDistinguishingWord(name, otherNames)].flatMap((match) => (match ? [match] : []));
  /** @type {string[]} */
  const parts = [];
  let end = 0;
  for (const { 0: text, index } of kept.sort((first, second) => first.index - second.index || second[0].length - first[0].length)) {
    if (index < end) continue;
    // A kept word keeps its separator, which would otherwise go with the truncated text.
    const start = parts.length > 0 && index > end ? index - 1 : index;
    parts.push(name.slice(end, start), name.slice(start, index) + text);
    end = index + text.length;
  }
  return [...parts, name.slice(end)];
}

/**
 * @param {string} name
 * @param {string[]} [formerNames]
 */
export function appendFormerNames(name, formerNames = []) {
  return formerNames.length > 0 ? `${name} (formerly ${formerNames.join("; ")})` : name;
}

/**
 * Shows name in element. If it does not fit, the text around its unit number and its distinguishing word is truncated.
 * @param {HTMLElement} element
 * @param {string} name
 * @param {string[]} [otherNames] The names that are shown beside it.
 */
export function setCameraName(element, name, otherNames = []) {
  const key = [name, ...otherNames].join("\n");
  if (shownKeys.get(element) === key) return element;
  shownKeys.set(element, key);
  const parts = splitName(name, otherNames);
  if (parts.join("\n") !== [...element.children].map((child) => child.textContent).join("\n") || element.textContent !== name) {
    element.classList.add("camera-name");
    element.replaceChildren(...parts.map((part) => createElement("span", {}, part)));
  }
  return element;
}

/**
 * Shortens name to about maxLength characters that include its unit number and its distinguishing word.
 * @param {string} name
 * @param {number} maxLength
 * @param {string[]} [otherNames]
 */
export function shortenName(name, maxLength, otherNames = []) {
  if (name.length <= maxLength) return name;
  const parts = splitName(name, otherNames);
  let freeLength = maxLength - parts.filter((_, index) => index % 2 === 1).join("").length;
  return parts.map((part, index) => {
    if (index % 2 === 1) return part;
    const kept = part.slice(0, Math.max(freeLength, 0));
    freeLength -= kept.length;
    return kept.length < part.length ? `${kept}…` : kept;
  }).join("");
}

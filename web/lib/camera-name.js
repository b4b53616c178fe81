import { createElement } from "./dom.js";

/** A longer run of digits, such as a serial number, may be truncated. */
const NUMBER_PATTERN = /\d{1,6}(?!\d)/g;

/**
 * Returns the text before the longest number of name, that number, and the text after it.
 * @param {string} name
 */
function splitName(name) {
  const number = [...name.matchAll(NUMBER_PATTERN)].sort((first, second) => first[0].length - second[0].length).at(-1);
  return number ? [name.slice(0, number.index), number[0], name.slice(number.index + number[0].length)] : [name, "", ""];
}

/**
 * @param {string} name
 * @param {string[]} [formerNames]
 */
export function appendFormerNames(name, formerNames = []) {
  return formerNames.length > 0 ? `${name} (formerly ${formerNames.join("; ")})` : name;
}

/**
 * Shows name in element. If it does not fit, the text around its unit number is truncated.
 * @param {HTMLElement} element
 * @param {string} name
 */
export function setCameraName(element, name) {
  if (element.textContent !== name) {
    element.classList.add("camera-name");
    element.replaceChildren(...splitName(name).map((part) => createElement("span", {}, part)));
  }
  return element;
}

/**
 * Shortens name to about maxLength characters that include its unit number.
 * @param {string} name
 * @param {number} maxLength
 */
export function shortenName(name, maxLength) {
  if (name.length <= maxLength) return name;
  const [before, number, after] = splitName(name);
  if (before.length + number.length <= maxLength) return `${name.slice(0, maxLength)}…`;
  return `${before.slice(0, maxLength - number.length)}…${number}${after && "…"}`;
}

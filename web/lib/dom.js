/** @typedef {Node | string | false | null | undefined} Child */

/**
 * Writes each character that would reorder the displayed text as its code point.
 * @param {string} text
 */
function escapeBidiControls(text) {
  return text.replace(/[\u202a-\u202e\u2066-\u2069]/g, (control) => `[U+${control.charCodeAt(0).toString(16).toUpperCase()}]`);
}

/**
 * Creates an element. A property whose name has a hyphen, such as "aria-label", is set as an
 * attribute. String children become text nodes, never markup; empty children are left out.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]> & {[attribute: `${string}-${string}`]: string}} [properties]
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  for (const child of children) if (child) element.append(typeof child === "string" ? escapeBidiControls(child) : child);
  for (const [name, value] of Object.entries(properties ?? {})) {
    if (name.includes("-")) element.setAttribute(name, String(value));
    else Reflect.set(element, name, name === "title" && value ? escapeBidiControls(String(value)) : value);
  }
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string>} attributes
 * @param {...Node} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * Sets an element's text only if it differs, which avoids a layout and a screen reader announcement.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  const escaped = escapeBidiControls(text);
  if (element.textContent !== escaped) element.textContent = escaped;
}

/**
 * Opens a modal dialog, which is removed when it closes. The browser's Back button acts as Escape.
 * @param {string} title
 * @param {...Child} children
 */
export function openDialog(title, ...children) {
  const dialog = createElement("dialog", { "aria-label": title }, createElement("h2", {}, title), ...children);
  const cancel = () => dialog.dispatchEvent(new Event("cancel", { cancelable: true })) && dialog.close();
  addEventListener("popstate", cancel);
  dialog.addEventListener("close", () => {
    removeEventListener("popstate", cancel);
    dialog.remove();
  });
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Keeps Escape and Back from closing dialog, and has the browser ask before it leaves the page.
 * @param {HTMLDialogElement} dialog
 * @returns {() => void} Ends the lock.
 */
export function lockDialog(dialog) {
  const controller = new AbortController();
  const { signal } = controller;
  const preventDefault = (/** @type {Event} */ event) => dialog.isConnected && event.preventDefault();
  dialog.addEventListener("cancel", preventDefault, { signal });
  addEventListener("beforeunload", preventDefault, { signal });
  // Browsers let a page refuse only one "cancel" event in a row.
  addEventListener("keydown", (event) => event.key === "Escape" && preventDefault(event), { signal });
  dialog.addEventListener("close", () => controller.abort(), { signal });
  return () => controller.abort();
}

/**
 * Converts a length to CSS pixels. The root font size grows with the display.
 * @param {number} rem
 */
export function convertRem(rem) {
  return rem * parseFloat(getComputedStyle(document.documentElement).fontSize);
}

const TOAST_DURATION_MS = 5000;

/**
 * Shows a short message in place of the previous one.
 * @param {string} message
 */
export function showToast(message) {
  document.querySelector(".toast")?.remove();
  const toast = createElement("div", { className: "toast", role: "status" }, message);
  document.body.append(toast);
  setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}

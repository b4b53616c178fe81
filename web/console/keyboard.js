import { createElement, openDialog } from "../lib/dom.js";

/** @import { Command } from "./commands.js" */

/** @type {Record<string, string>} */
const KEY_LABELS = { " ": "Space", arrowleft: "←", arrowright: "→", escape: "Esc" };

/** @param {string} key */
export function formatKey(key) {
  return KEY_LABELS[key] ?? key.toUpperCase();
}

/**
 * Runs commands on their keys, except while the user types or a dialog is open.
 * @param {Record<string, Command>} commands
 * @param {import("./wall-layout.js").WallLayout} layout
 */
export function bindKeys(commands, layout) {
  const commandsByKey = new Map(Object.values(commands).map((command) => [command.key, command]));
  document.addEventListener("keydown", (event) => {
    const target = /** @type {Element} */ (event.target);
    const hasModifier = (event.ctrlKey || event.metaKey || event.altKey) && !event.getModifierState("AltGraph");
    if (hasModifier || target.closest("input, select, dialog") || (event.key === " " && target.closest("button"))) return;
    if (/^[1-9]$/.test(event.key)) layout.update({ selectedId: layout.listShownIds()[Number(event.key) - 1] });
    const command = commandsByKey.get(event.key.toLowerCase());
    if (!command) return;
    event.preventDefault();
    if (!event.repeat || !command.ignoresRepeats) command.run();
  });
}

/** @param {Command[]} commands */
export function openKeyboardHelp(commands) {
  const rows = [{ label: "Select a feed", key: "1–9" }, ...commands].map(({ label, key }) =>
    createElement("li", {}, label, createElement("kbd", {}, formatKey(key))));
  openDialog("Keyboard shortcuts",
    createElement("ul", { className: "shortcuts" }, ...rows),
    createElement("form", { method: "dialog", className: "actions" }, createElement("button", {}, "Close")));
}

/**
 * Gives the keys back to the shortcuts after a choice with the mouse. A keyboard user keeps the focus.
 * @param {HTMLSelectElement} select
 */
export function blurAfterMouseChoice(select) {
  let isMouse = false;
  select.addEventListener("pointerdown", () => (isMouse = true));
  select.addEventListener("keydown", () => (isMouse = false));
  select.addEventListener("change", () => isMouse && select.blur());
}

/**
 * After a mouse click, Space must pause the video and not press button again.
 * @param {HTMLButtonElement} button
 */
export function blurAfterMouseClick(button) {
  button.addEventListener("click", (event) => event.detail > 0 && button.blur());
}

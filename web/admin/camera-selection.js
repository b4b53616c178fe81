import { createElement, setText, showToast } from "../lib/dom.js";
import { formatCount, formatError } from "../lib/format.js";
import { createButton } from "./elements.js";

/** @typedef {import("./cameras.js").Camera} Camera */

/**
 * Returns the selection of a list of cameras, which may span its pages, and the bar with its actions.
 * @param {() => Promise<Camera[]>} listMatches Fetches all pages.
 * @param {Record<string, (cameras: Camera[]) => void>} actions By the text of their buttons.
 * @param {(isEmpty: boolean) => void} onChange
 */
export function createSelection(listMatches, actions, onChange) {
  /** @type {Map<number, Camera>} */
  const selected = new Map();
  /** @type {Map<number, HTMLInputElement>} The checkboxes of the page that is shown. */
  const checkboxes = new Map();
  /** Counts the clearings, so that the late answer to Select all selects nothing under another filter. */
  let clearCount = 0;
  const count = createElement("strong", { role: "status" });
  const bar = createElement("div", { className: "row", role: "group", "aria-label": "Selected cameras", hidden: true }, count,
    ...Object.entries(actions).map(([text, run]) => createButton(text, () => run([...selected.values()]))), createButton("Clear", clear));
  const selectAllButton = createButton("", () => selectAll().catch((error) => showToast(formatError(error))));
  selectAllButton.hidden = true;

  function showSelection() {
    for (const [id, checkbox] of checkboxes) checkbox.checked = selected.has(id);
    setText(count, `${formatCount(selected.size, "camera")} selected`);
    bar.hidden = selected.size === 0;
    onChange(bar.hidden);
  }

  function clear() {
    clearCount++;
    selected.clear();
    showSelection();
  }

  async function selectAll() {
    const startCount = clearCount;
    const cameras = await listMatches();
    if (clearCount !== startCount) return;
    for (const camera of cameras) selected.set(camera.id, camera);
    showSelection();
  }

  /**
   * Starts a new page of the list.
   * @param {number} totalCount
   */
  function startPage(totalCount) {
    checkboxes.clear();
    setText(selectAllButton, `Select all ${totalCount.toLocaleString()}`);
    selectAllButton.hidden = totalCount === 0;
  }

  /** @param {Camera} camera */
  function createCheckbox(camera) {
    const onchange = () => {
      if (checkbox.checked) selected.set(camera.id, camera);
      else selected.delete(camera.id);
      showSelection();
    };
    const checkbox = createElement("input", { type: "checkbox", "aria-label": `Select ${camera.name}`, checked: selected.has(camera.id), onchange });
    // An action applies to the state that the page shows.
    if (checkbox.checked) selected.set(camera.id, camera);
    checkboxes.set(camera.id, checkbox);
    return checkbox;
  }

  return { element: createElement("div", { className: "row selection" }, selectAllButton, bar), clear, startPage, createCheckbox };
}

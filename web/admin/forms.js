import { createElement, lockDialog, openDialog, showToast } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { RequestError } from "../lib/request.js";
import { createActions, createButton, createErrorText, createTable } from "./elements.js";

/** @typedef {import("../lib/dom.js").Child} Child */

/**
 * @param {string} label
 * @param {Node} control
 * @param {string} [hint]
 */
export function createField(label, control, hint) {
  return createElement("label", {}, label, control, hint && createElement("small", {}, hint));
}

/**
 * @param {Record<string, string>} labelByValue
 * @param {string} [selectedValue]
 */
export function createSelect(labelByValue, selectedValue) {
  return createElement("select", {},
    ...Object.entries(labelByValue).map(([value, label]) => new Option(label, value, false, value === selectedValue)));
}

/**
 * @param {string} text
 * @param {string} separator
 */
export function splitList(text, separator) {
  return text.split(separator).map((item) => item.trim()).filter(Boolean);
}

/**
 * Returns a function that gives only the values that were edited since this call. Sending the others
 * would undo what someone else has changed since the page was loaded.
 * @template {Record<string, unknown>} Values
 * @param {() => Values} readValues
 * @returns {() => Partial<Values>}
 */
export function trackEdits(readValues) {
  const initial = readValues();
  const isEdited = (/** @type {[string, unknown]} */ [name, value]) => JSON.stringify(value) !== JSON.stringify(initial[name]);
  return () => /** @type {Partial<Values>} */ (Object.fromEntries(Object.entries(readValues()).filter(isEdited)));
}

/**
 * Shows an error with the invalid rows that it lists.
 * @param {unknown} error
 */
export function createErrorReport(error) {
  const rows = error instanceof RequestError ? error.rows : [];
  return createElement("div", {}, createErrorText(error),
    rows.length > 0 && createTable(rows, "", { Row: ({ row }) => String(row), Problem: ({ message }) => message }));
}

/**
 * Opens a form that stays open, showing the error, until submit succeeds.
 * @param {{title: string, submitText: string, isDestructive?: boolean, isDismissible?: boolean,
 *   submit: (dismissal: AbortSignal) => Promise<unknown>}} options A request that was sent cannot be withdrawn, so only
 *   a form with isDismissible can be closed during submit. That aborts dismissal, and a toast gives the outcome.
 * @param {...Child} fields
 * @returns {HTMLButtonElement} The submit button.
 */
export function openForm({ title, submitText, isDestructive, isDismissible = false, submit }, ...fields) {
  const errorRegion = createElement("div", { hidden: true });
  const submitButton = createElement("button", { className: isDestructive ? "danger" : "primary" }, submitText);
  const cancelButton = createButton("Cancel", () => dialog.close());
  const form = createElement("form", { className: "stack", autocomplete: "off" },
    ...fields, errorRegion, createActions(cancelButton, submitButton));
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(title, form);
  const dismissal = new AbortController();
  dialog.addEventListener("close", () => dismissal.abort());
  form.onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    cancelButton.disabled = !isDismissible;
    const unlock = isDismissible ? undefined : lockDialog(dialog);
    try {
      await submit(dismissal.signal);
      if (!dialog.open) showToast(`${title}: the request had already been sent, and has taken effect.`);
      dialog.close();
    } catch (error) {
      if (!dialog.open && error !== dismissal.signal.reason) showToast(`${title}: ${formatError(error)}`);
      errorRegion.replaceChildren(createErrorReport(error));
      errorRegion.hidden = submitButton.disabled = cancelButton.disabled = false;
      if (!dialog.contains(document.activeElement)) submitButton.focus();
    }
    unlock?.();
  };
  return submitButton;
}

/**
 * Shows a secret that the cluster does not keep. Closing it asks for confirmation until it is copied or downloaded.
 * @param {{title: string, description: string, secret: string, fileName: string}} options
 */
export function showSecret({ title, description, secret, fileName }) {
  const fileUrl = URL.createObjectURL(new Blob([secret, "\n"], { type: "application/octet-stream" }));
  const isSingleLine = !secret.includes("\n");
  let isSaved = false;
  const markSaved = () => {
    isSaved = true;
    unlock();
  };
  const downloadButton = createButton("Download", () => {
    markSaved();
    createElement("a", { href: fileUrl, download: fileName }).click();
  }, "primary");
  const confirmDiscard = () => openForm(
    { title: "Close without saving?", submitText: "Discard", isDestructive: true, submit: async () => dialog.close() },
    "This is the only copy, and it has not been downloaded. If you discard it, you must issue a replacement.");
  const copyButton = createButton("Copy", async () => {
    await navigator.clipboard.writeText(secret);
    copyButton.textContent = "Copied";
    markSaved();
  });
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(title, createElement("div", { className: "stack" },
    createElement("p", {}, description),
    isSingleLine && createElement("code", { className: "secret", oncopy: markSaved }, secret),
    createActions(
      isSingleLine && copyButton,
      downloadButton,
      createButton("Done", () => (isSaved ? dialog.close() : confirmDiscard())))));
  const unlock = lockDialog(dialog);
  dialog.onclose = () => URL.revokeObjectURL(fileUrl);
}

import { createElement, openDialog } from "../lib/dom.js";
import { RequestError } from "../lib/request.js";
import { createActions, createButton, createErrorText, createTable } from "./elements.js";

/** @typedef {import("../lib/dom.js").Child} Child */

export const TIME_ZONE = new Intl.DateTimeFormat().resolvedOptions().timeZone;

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
  return createElement("select", {}, ...Object.entries(labelByValue).map(([value, label]) => new Option(label, value, false, value === selectedValue)));
}

/**
 * Returns the RFC 3339 time of a datetime-local input, or "" if it is empty.
 * @param {HTMLInputElement} input
 */
export function readTime(input) {
  return input.value && new Date(input.value).toISOString();
}

/**
 * @param {string} text
 * @param {string} separator
 */
export function splitList(text, separator) {
  return text.split(separator).map((item) => item.trim()).filter(Boolean);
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
 * @param {{title: string, submitText: string, isDestructive?: boolean, submit: () => Promise<unknown>}} options
 * @param {...Child} fields
 * @returns {HTMLButtonElement} The submit button.
 */
export function openForm({ title, submitText, isDestructive, submit }, ...fields) {
  const errorRegion = createElement("div", { hidden: true });
  const submitButton = createElement("button", { className: isDestructive ? "danger" : "primary" }, submitText);
  const form = createElement("form", { className: "stack", autocomplete: "off" },
    ...fields, errorRegion, createActions(createButton("Cancel", () => dialog.close()), submitButton));
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(title, form);
  form.onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      await submit();
      dialog.close();
    } catch (error) {
      errorRegion.replaceChildren(createErrorReport(error));
      errorRegion.hidden = submitButton.disabled = false;
    }
  };
  return submitButton;
}

/**
 * Shows a secret that the cluster does not keep. Escape does not close the dialog.
 * @param {{title: string, description: string, secret: string, fileName: string}} options
 */
export function showSecret({ title, description, secret, fileName }) {
  const fileUrl = URL.createObjectURL(new Blob([secret, "\n"], { type: "application/octet-stream" }));
  const isSingleLine = !secret.includes("\n");
  const copyButton = createButton("Copy", async () => {
    await navigator.clipboard.writeText(secret);
    copyButton.textContent = "Copied";
  });
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(title, createElement("div", { className: "stack" },
    createElement("p", {}, description),
    isSingleLine && createElement("code", { className: "secret" }, secret),
    createActions(
      isSingleLine && copyButton,
      createButton("Download", () => createElement("a", { href: fileUrl, download: fileName }).click(), "primary"),
      createButton("Done", () => dialog.close()))));
  dialog.oncancel = (event) => event.preventDefault();
  dialog.onclose = () => URL.revokeObjectURL(fileUrl);
}

import { createElement } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createErrorReport, createField, openForm, showSecret } from "./forms.js";

/**
 * @typedef {object} ImportResult
 * @property {{id: number, name: string, group: string, stream_key: string}[]} added
 * @property {number} updated_count
 * @property {number} unchanged_count
 * @property {string[]} [new_groups]
 * @property {string[]} [ignored_columns]
 * @property {string} [interrupted]
 */

/**
 * Opens the form that checks a spreadsheet and then imports it.
 * @param {() => void} onChange
 */
export function openImportForm(onChange) {
  const input = createElement("input", { type: "file", accept: ".csv,.tsv,.txt" });
  const preview = createElement("div", { hidden: true });
  const submit = async () => {
    /** @type {ImportResult} */
    const result = await requestJSON("POST", "/cameras/import", input.files?.[0]);
    onChange();
    if (result.added.length > 0) showStreamKeys(result.added);
    if (result.interrupted) throw new Error(result.interrupted);
  };
  const submitButton = openForm({ title: "Import cameras", submitText: "Import", submit },
    createField("CSV file", input, "One row per camera, under the headings “name” and “group”. Cameras that exist keep their keys."), preview);
  submitButton.disabled = true;

  // Choosing the same file again after correcting it fires no change event unless it is cleared.
  input.onclick = () => {
    input.value = "";
    submitButton.disabled = preview.hidden = true;
  };
  input.onchange = async () => {
    const content = await requestJSON("POST", "/cameras/import?dry_run=true", input.files?.[0]).then((result) => {
      submitButton.disabled = false;
      return createSummary(result);
    }, createErrorReport);
    preview.replaceChildren(content);
    preview.hidden = false;
  };
}

/** @param {ImportResult} result */
function createSummary({ added, updated_count: updatedCount, unchanged_count: unchangedCount, new_groups: newGroups, ignored_columns: ignoredColumns }) {
  return createElement("p", { role: "status" },
    `${formatCount(added.length, "new camera")}, ${updatedCount.toLocaleString()} to move to another group, ${unchangedCount.toLocaleString()} unchanged.`,
    newGroups && ` New groups: ${newGroups.join(", ")}.`,
    ignoredColumns && ` Ignored columns: ${ignoredColumns.join(", ")}.`);
}

/**
 * Names and groups need no formula escape: the registry refuses those that start like a formula.
 * @param {ImportResult["added"]} keys
 */
function showStreamKeys(keys) {
  const rows = [["id", "name", "group", "stream_key"], ...keys.map((key) => [String(key.id), key.name, key.group, key.stream_key])];
  showSecret({
    title: `Added ${formatCount(keys.length, "camera")}`,
    description: "Download the stream keys now and store the file safely. They are not shown again.",
    secret: `\uFEFF${rows.map((fields) => fields.map((field) => `"${field.replaceAll("\"", "\"\"")}"`).join(",")).join("\n")}`,
    fileName: "stream-keys.csv",
  });
}

import { createElement, showToast } from "../lib/dom.js";
import { formatCount, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createButton, createPagedRegion, createTable, PAGE_SIZE } from "./elements.js";
import { createErrorReport, createField, openForm, showSecret } from "./forms.js";

/**
 * @typedef {object} ImportResult
 * @property {{id: number, name: string, group: string, stream_key: string}[]} added
 * @property {{name: string, old_group: string, group: string}[]} [moved]
 * @property {string} [preview_digest]
 * @property {number[]} [unused_key_cameras]
 * @property {number} updated_count
 * @property {number} unchanged_count
 * @property {string[]} [new_groups]
 * @property {string[]} [ignored_columns]
 * @property {string} [interrupted]
 */

const MAX_REISSUED_KEYS = 5000;

/**
 * Opens the form that checks a spreadsheet and then imports it.
 * @param {() => void} onChange
 */
export function openImportForm(onChange) {
  const input = createElement("input", { type: "file", accept: ".csv,.tsv,.txt" });
  const preview = createElement("div", { className: "stack", hidden: true });
  let previewDigest = "";
  /** @type {Set<string> | undefined} The names of the cameras that the latest preview adds, or undefined if it failed. */
  let previewedNames;
  /** @type {Set<string>} The cameras that a request was to add, and whose keys have not arrived. */
  const awaitedNames = new Set();
  const showPreview = async () => {
    const file = input.files?.[0];
    const result = await requestJSON("POST", "/cameras/import?dry_run=true", file).catch((error) => ({ error }));
    if (file !== input.files?.[0]) return;
    previewDigest = result.preview_digest ?? previewDigest;
    previewedNames = result.added && new Set(result.added.map((/** @type {{name: string}} */ { name }) => name));
    preview.replaceChildren(...result.error ? [createErrorReport(result.error)] : createPreview(result));
    preview.hidden = false;
    submitButton.disabled = Boolean(result.error);
  };
  const importFile = async () => {
    for (const name of previewedNames ?? []) awaitedNames.add(name);
    /** @type {ImportResult} */
    const result = await requestJSON("POST", `/cameras/import?preview_digest=${previewDigest}`, input.files?.[0]);
    for (const { name } of result.added) awaitedNames.delete(name);
    showStreamKeys(result.added);
    if (result.interrupted) throw new Error(result.interrupted);
  };
  // After a failure the preview shows what is left to do, and offers new keys if the answer was lost.
  const reportFailure = async (/** @type {unknown} */ error) => {
    await showPreview();
    if (!previewedNames) throw new Error(`${formatError(error)} Select Import again to check whether the cameras were added.`);
    const undeliveredCount = [...awaitedNames].filter((name) => !previewedNames?.has(name)).length;
    if (undeliveredCount === 0) throw error;
    throw new Error(`The registry now has ${formatCount(undeliveredCount, "new camera")} of this file whose stream keys did not reach this page. `
      + "Unless someone else has imported them, reissue the unused keys.");
  };
  const submit = () => importFile().catch(reportFailure).finally(onChange);
  const hint = "One row per camera, under the headings “name” and “group”. Cameras that exist keep their keys.";
  const submitButton = openForm({ title: "Import cameras", submitText: "Import", submit }, createField("CSV file", input, hint), preview);
  submitButton.disabled = true;

  // Choosing the same file again after correcting it fires no change event unless it is cleared.
  input.onclick = () => {
    input.value = "";
    awaitedNames.clear();
    submitButton.disabled = preview.hidden = true;
  };
  input.onchange = showPreview;
}

/** @param {ImportResult} result */
function createPreview(result) {
  const { added, moved = [], new_groups: newGroups, ignored_columns: ignoredColumns, unused_key_cameras: unusedIds } = result;
  /** @type {{name: string, old_group?: string, group: string}[]} */
  const changes = [...moved, ...added];
  const changeList = createPagedRegion("change", async (offset) => ({
    totalCount: changes.length,
    table: createTable(changes.slice(offset, offset + PAGE_SIZE), "The file changes nothing.", {
      Camera: (change) => change.name,
      Change: (change) => (change.old_group ? `Move from ${change.old_group} to ${change.group}` : `Add to ${change.group}`),
    }),
  }));
  const summary = createElement("p", { role: "status" },
    `${formatCount(added.length, "new camera")}, ${moved.length.toLocaleString()} to move to another group, `,
    `${result.unchanged_count.toLocaleString()} unchanged.`,
    newGroups && ` New groups: ${newGroups.join(", ")}.`,
    ignoredColumns && ` Ignored columns: ${ignoredColumns.join(", ")}.`);
  if (!unusedIds) return [summary, changeList.element];
  return [summary, createButton(`Reissue ${formatCount(unusedIds.length, "unused key")}`, () => openReissueForm(unusedIds)),
    changeList.element];
}

/**
 * Offers new keys for the cameras that match filters and have never connected.
 * @param {string} filters The query of the list that is shown.
 */
export async function openUnusedKeysForm(filters) {
  try {
    /** @type {{cameras: {id: number, state: string}[]}} */
    const list = await requestJSON("GET", `/cameras?${filters}`);
    const cameras = list.cameras.filter(({ state }) => state === "never_connected");
    if (cameras.length === 0) throw new Error("Keys are reissued for cameras that have never connected, and the list has none.");
    openReissueForm(cameras.map((camera) => camera.id));
  } catch (error) {
    showToast(formatError(error));
  }
}

/** @param {number[]} cameraIds */
function openReissueForm(cameraIds) {
  let remainingIds = cameraIds;
  const submit = async () => {
    /** @type {ImportResult["added"]} */
    const keys = [];
    try {
      for (let offset = 0; offset < remainingIds.length; offset += MAX_REISSUED_KEYS) {
        const result = await requestJSON("POST", "/cameras/reissue-keys",
          { cameras: remainingIds.slice(offset, offset + MAX_REISSUED_KEYS) });
        keys.push(...result.keys);
        if (result.interrupted) throw new Error(result.interrupted);
      }
      if (keys.length === 0) throw new Error("No key was replaced: all of them are now used or revoked.");
    } finally {
      // Another attempt must not replace the keys that are shown now.
      const issuedIds = new Set(keys.map((key) => key.id));
      remainingIds = remainingIds.filter((id) => !issuedIds.has(id));
      showStreamKeys(keys);
    }
  };
  openForm({ title: `Reissue ${formatCount(cameraIds.length, "key")}`, submitText: "Issue keys", isDestructive: true, submit },
    "Use this if the keys were lost. Each key that no device has used is replaced, "
    + "even if it is installed on one that has yet to connect.");
}

/**
 * Names and groups need no formula escape: the registry refuses those that start like a formula.
 * @param {ImportResult["added"]} keys
 */
function showStreamKeys(keys) {
  if (keys.length === 0) return;
  const rows = [["id", "name", "group", "stream_key"], ...keys.map((key) => [String(key.id), key.name, key.group, key.stream_key])];
  showSecret({
    title: `Stream keys of ${formatCount(keys.length, "camera")}`,
    description: "Download the stream keys now and store the file safely. They are not shown again.",
    secret: `\uFEFF${rows.map((fields) => fields.map((field) => `"${field.replaceAll("\"", "\"\"")}"`).join(",")).join("\n")}`,
    fileName: "stream-keys.csv",
  });
}

import { pollRepeatedly } from "../lib/async.js";
import { createElement, showToast } from "../lib/dom.js";
import { formatCount, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { listGroups } from "./camera-groups.js";
import { awaitKeys, isKeyAwaited, openReissueForm, showStreamKeys } from "./camera-keys.js";
import { createButton, createPagedRegion, createProgress, createTable, PAGE_SIZE } from "./elements.js";
import { createErrorReport, createField, openForm } from "./forms.js";

/**
 * @typedef {object} ImportResult
 * @property {{id: number, name: string, group: string, stream_key: string}[]} added
 * @property {{name: string, old_group: string, group: string}[]} [moved]
 * @property {string} [preview_digest]
 * @property {number[]} [unused_key_cameras]
 * @property {number} updated_count
 * @property {number} [external_id_count]
 * @property {number} unchanged_count
 * @property {string[]} [new_groups]
 * @property {string[]} [ignored_columns]
 * @property {string} [interrupted]
 */

const PROGRESS_INTERVAL_MS = 500;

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
  /** @type {Set<string>} The cameras of this file that a request was to add. */
  const requestedNames = new Set();
  const progress = createProgress("added");
  const showPreview = async () => {
    const file = input.files?.[0];
    const result = await requestJSON("POST", "/cameras/import?dry_run=true", file).catch((error) => ({ error }));
    if (file !== input.files?.[0]) return;
    previewDigest = result.preview_digest ?? previewDigest;
    previewedNames = result.added && new Set(result.added.map((/** @type {{name: string}} */ { name }) => name));
    preview.replaceChildren(...result.error ? [createErrorReport(result.error)] : createPreview(result, onChange));
    preview.hidden = false;
    submitButton.disabled = Boolean(result.error);
  };
  const importFile = async () => {
    const names = [...previewedNames ?? []];
    const polling = new AbortController();
    if (names.length > 0) followProgress(progress, await countCameras(), names.length, polling.signal);
    for (const name of names) requestedNames.add(name);
    const stopAwaiting = awaitKeys(names);
    /** @type {ImportResult} */
    const result = await requestJSON("POST", `/cameras/import?preview_digest=${previewDigest}`, input.files?.[0]).catch((error) => {
      if (error.status >= 400 && error.status < 500) stopAwaiting();
      throw error;
    }).finally(() => polling.abort());
    showStreamKeys(result.added);
    if (result.interrupted) throw new Error(result.interrupted);
  };
  // After a failure the preview shows what is left to do, and offers new keys if the answer was lost.
  const reportFailure = async (/** @type {unknown} */ error) => {
    await showPreview();
    if (!previewedNames) throw new Error(`${formatError(error)} Select Import again to check whether the cameras were added.`);
    const undeliveredCount = [...requestedNames].filter((name) => isKeyAwaited(name) && !previewedNames?.has(name)).length;
    if (undeliveredCount === 0) throw error;
    throw new Error(`The registry now has ${formatCount(undeliveredCount, "new camera")} of this file whose stream keys did not reach this page. `
      + "Import the rest, or cancel. The Cameras page then offers to reissue only those keys.");
  };
  const submit = () => importFile().catch(reportFailure).finally(onChange);
  const hint = "One row per camera, under the headings “name”, “group” and, optionally, “external ID”. Cameras that exist keep their keys.";
  const submitButton = openForm({ title: "Import cameras", submitText: "Import", submit }, createField("CSV file", input, hint), preview, progress.element);
  submitButton.disabled = true;

  // Choosing the same file again after correcting it fires no change event unless it is cleared.
  input.onclick = () => {
    input.value = "";
    requestedNames.clear();
    submitButton.disabled = preview.hidden = true;
  };
  input.onchange = showPreview;
}

/**
 * @param {ImportResult} result
 * @param {() => void} onChange
 */
function createPreview(result, onChange) {
  const { added, moved = [], new_groups: newGroups, ignored_columns: ignoredColumns, unused_key_cameras: unusedIds } = result;
  /** @type {{name: string, old_group?: string, group: string}[]} */
  const changes = [...moved, ...added];
  const changeList = createPagedRegion("change", async (offset) => ({
    totalCount: changes.length,
    table: createTable(changes.slice(offset, offset + PAGE_SIZE), result.external_id_count ? "The file changes only external IDs." : "The file changes nothing.", {
      Camera: (change) => change.name,
      Change: (change) => (change.old_group ? `Move from ${change.old_group} to ${change.group}` : `Add to ${change.group}`),
    }),
  }));
  const summary = createElement("p", { role: "status" },
    `${formatCount(added.length, "new camera")}, ${moved.length.toLocaleString()} to move to another group, `,
    result.external_id_count ? `${result.external_id_count.toLocaleString()} with a new external ID, ` : "",
    `${result.unchanged_count.toLocaleString()} unchanged.`,
    newGroups && ` New groups: ${newGroups.join(", ")}.`,
    ignoredColumns && ` Ignored columns: ${ignoredColumns.join(", ")}.`);
  if (!unusedIds) return [summary, changeList.element];
  const reissueKeys = () => openUnusedKeysForm(unusedIds, onChange).catch((error) => showToast(formatError(error)));
  return [summary, createButton(`Reissue ${formatCount(unusedIds.length, "unused key")}`, reissueKeys), changeList.element];
}

/**
 * @param {number[]} ids
 * @param {() => void} onChange
 */
async function openUnusedKeysForm(ids, onChange) {
  const unusedIds = new Set(ids);
  /** @type {{cameras: {id: number, group: string}[]}} */
  const { cameras } = await requestJSON("GET", "/cameras?state=never_connected,offline");
  openReissueForm(cameras.filter(({ id }) => unusedIds.has(id)), onChange);
}

/** Returns the number of cameras in the caller's groups. */
async function countCameras() {
  return (await listGroups()).reduce((sum, group) => sum + group.camera_count, 0);
}

/**
 * Shows how many of addedCount cameras the registry has gained, until signal aborts. An import is one request, with a commit for each batch.
 * @param {{element: HTMLElement, show: (doneCount: number, totalCount: number) => void}} progress
 * @param {number} startCount
 * @param {number} addedCount
 * @param {AbortSignal} signal
 */
function followProgress(progress, startCount, addedCount, signal) {
  const poll = async () => {
    const count = await countCameras();
    if (!signal.aborted) progress.show(Math.min(Math.max(0, count - startCount), addedCount), addedCount);
  };
  progress.show(0, addedCount);
  signal.addEventListener("abort", () => progress.element.hidden = true);
  pollRepeatedly(poll, { getIntervalMs: () => PROGRESS_INTERVAL_MS, onError: () => {}, signal });
}

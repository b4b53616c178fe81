import { getClusterTime } from "../lib/clock.js";
import { createElement, openDialog, showToast } from "../lib/dom.js";
import { startDownload } from "../lib/download.js";
import { formatBytes, formatError } from "../lib/format.js";
import { describeMissingVideo } from "../lib/missing-video.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { createPeriodPreview, createTimeInput, parsePeriodInputs, TIME_ZONE } from "../lib/typed-time.js";

/** @import { TimeRange } from "../lib/time-range.js" */

/** With no selection on the timeline, the range extends this far to both sides of the wall's time. */
const DEFAULT_MARGIN_MS = 60_000;

/**
 * Opens the form that downloads the wall's cameras as a signed archive.
 * @param {import("./console.js").Model} model
 * @param {TimeRange | undefined} selection
 */
export function openExportDialog({ directory, layout, playback }, selection) {
  const start = createTimeInput(selection?.start ?? playback.getTime() - DEFAULT_MARGIN_MS);
  const end = createTimeInput(selection?.end ?? Math.min(playback.getTime() + DEFAULT_MARGIN_MS, getClusterTime()));
  const checkboxes = layout.cameraIds.map((id) => createElement("input", { type: "checkbox", value: String(id), checked: true }));
  const caseNumber = createElement("input", { autocomplete: "off" });
  const errorText = createElement("p", { className: "error", role: "alert" });
  const missingList = createElement("div", { className: "missing-video", role: "status", hidden: true });
  const submitButton = createElement("button", { className: "primary" }, "Download");
  const form = createElement("form", { className: "stack" },
    createElement("fieldset", { className: "columns" }, createElement("legend", {}, "Cameras"),
      ...checkboxes.map((checkbox) => createElement("label", { className: "inline" },
        checkbox, createElement("span", { className: "truncate" }, directory.getName(Number(checkbox.value)))))),
    createElement("div", { className: "columns" },
      createElement("label", {}, `Start (${TIME_ZONE})`, start), createElement("label", {}, "End", end)),
    createPeriodPreview(start, end),
    createElement("label", {}, "Case number (optional)", caseNumber),
    createElement("p", { className: "muted" },
      "The ZIP file has one MP4 per camera and a signed manifest of hashes, capture times and gaps. The export is recorded in the audit log."),
    missingList, errorText,
    createElement("div", { className: "actions" }, createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel"), submitButton));
  /** @type {HTMLDialogElement} */
  const dialog = openDialog("Export video", form);

  /** Shows what is missing, and reports whether the user has already seen that for this request. */
  const confirmMissingVideo = async (/** @type {number[]} */ cameraIds, /** @type {TimeRange} */ range) => {
    if (!missingList.hidden) return true;
    const sentences = await describeMissingVideo(cameraIds.map((id) => ({ id, name: directory.getName(id) })), range);
    showMissingVideo(sentences);
    return sentences.length === 0;
  };
  /** @param {string[]} sentences */
  const showMissingVideo = (sentences) => {
    missingList.replaceChildren(...sentences.map((sentence) => createElement("p", {}, sentence)));
    missingList.hidden = sentences.length === 0;
    submitButton.textContent = missingList.hidden ? "Download" : "Download anyway";
  };
  form.oninput = () => showMissingVideo([]);
  const submitExport = async () => {
    const range = parseRange(await parsePeriodInputs(start, end));
    if (!(range.start < range.end)) throw new Error("The end must be after the start.");
    if (range.start > getClusterTime()) throw new Error("The start is in the future.");
    const cameraIds = checkboxes.filter((checkbox) => checkbox.checked).map((checkbox) => Number(checkbox.value));
    if (cameraIds.length === 0) throw new Error("Select at least one camera.");
    const query = encodeRange(range);
    for (const id of cameraIds) query.append("camera", String(id));
    if (caseNumber.value.trim()) query.set("case_number", caseNumber.value.trim());
    if (!await confirmMissingVideo(cameraIds, range) || !dialog.open) return;
    await downloadExport(query);
    dialog.close();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    errorText.textContent = await submitExport().then(() => "", formatError);
    submitButton.disabled = false;
    submitButton.focus();
  };
}

/** @param {URLSearchParams} query */
async function downloadExport(query) {
  const estimatedBytes = await startDownload(`/export?${query}`);
  showToast(`Downloading about ${formatBytes(estimatedBytes)}. Your browser's download list shows the progress.`);
}

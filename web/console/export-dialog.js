import { getClusterTime } from "../lib/clock.js";
import { createElement, openDialog, showToast } from "../lib/dom.js";
import { startDownload } from "../lib/download.js";
import { formatBytes, formatError, formatInputTime } from "../lib/format.js";
import { encodeRange } from "../lib/time-range.js";

/** With no selection on the timeline, the range extends this far to both sides of the wall's time. */
const DEFAULT_MARGIN_MS = 60_000;

/**
 * Opens the form that downloads the wall's cameras as a signed archive.
 * @param {import("./console.js").Model} model
 * @param {import("../lib/time-range.js").TimeRange | undefined} selection
 */
export function openExportDialog({ directory, layout, playback }, selection) {
  const start = createTimeField("Start", selection?.start ?? playback.getTime() - DEFAULT_MARGIN_MS);
  const end = createTimeField("End", selection?.end ?? Math.min(playback.getTime() + DEFAULT_MARGIN_MS, getClusterTime()));
  const checkboxes = layout.cameraIds.map((id) => createElement("input", { type: "checkbox", value: String(id), checked: true }));
  const caseNumber = createElement("input", { autocomplete: "off" });
  const errorText = createElement("p", { className: "error", role: "alert" });
  const submitButton = createElement("button", { className: "primary" }, "Download");
  const form = createElement("form", { className: "stack" },
    createElement("fieldset", { className: "columns" }, createElement("legend", {}, "Cameras"),
      ...checkboxes.map((checkbox) => createElement("label", { className: "inline" },
        checkbox, createElement("span", { className: "truncate" }, directory.getName(Number(checkbox.value)))))),
    createElement("div", { className: "columns" }, start.element, end.element),
    createElement("label", {}, "Case number (optional)", caseNumber),
    createElement("p", { className: "muted" },
      "The ZIP file has one MP4 per camera and a signed manifest of hashes, capture times and gaps. The export is recorded in the audit log."),
    errorText,
    createElement("div", { className: "actions" }, createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel"), submitButton));
  /** @type {HTMLDialogElement} */
  const dialog = openDialog("Export video", form);

  const buildQuery = () => {
    const range = { start: start.getTime(), end: end.getTime() };
    if (!(range.start < range.end)) throw new Error("The end must be after the start.");
    const query = encodeRange(range);
    for (const checkbox of checkboxes) if (checkbox.checked) query.append("camera", checkbox.value);
    if (!query.has("camera")) throw new Error("Select at least one camera.");
    if (caseNumber.value.trim()) query.set("case_number", caseNumber.value.trim());
    return query;
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      await downloadExport(buildQuery());
      dialog.close();
    } catch (error) {
      errorText.textContent = formatError(error);
      submitButton.disabled = false;
    }
  };
}

/**
 * @param {string} label
 * @param {number} initialTime
 */
function createTimeField(label, initialTime) {
  const input = createElement("input", { type: "datetime-local", step: "1", required: true, value: formatInputTime(initialTime) });
  const initialValue = input.value;
  return {
    element: createElement("label", {}, `${label} (${new Intl.DateTimeFormat().resolvedOptions().timeZone})`, input),
    // A local time is ambiguous when daylight saving time ends, so an unedited one is not parsed.
    getTime: () => (input.value === initialValue ? initialTime : Date.parse(input.value)),
  };
}

/** @param {URLSearchParams} query */
async function downloadExport(query) {
  const estimatedBytes = await startDownload(`/export?${query}`);
  showToast(`Downloading about ${formatBytes(estimatedBytes)}. Your browser's download list shows the progress.`);
}

import { setCameraName } from "../lib/camera-name.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement, openDialog, showToast } from "../lib/dom.js";
import { startDownload } from "../lib/download.js";
import { describeProgress, requestFootage, waitForFootage } from "../lib/footage-requests.js";
import { formatBytes, formatError } from "../lib/format.js";
import { describeMissingVideo } from "../lib/missing-video.js";
import { requestJSON } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { createPeriodPreview, createTimeInput, parsePeriodInputs, TIME_ZONE } from "../lib/typed-time.js";

/** @import { TimeRange } from "../lib/time-range.js" */

/**
 * Opens the form that downloads the footage of cameras as a signed archive.
 * @param {{id: number, name: string}[]} cameras
 * @param {TimeRange} initialRange
 */
export function openExportDialog(cameras, initialRange) {
  const [start, end] = [initialRange.start, initialRange.end].map(createTimeInput);
  const checkboxes = cameras.map(({ id }) => createElement("input", { type: "checkbox", value: String(id), checked: true }));
  const includeAudio = createElement("input", { type: "checkbox", checked: true });
  const caseNumber = createElement("input", { autocomplete: "off" });
  const errorText = createElement("p", { className: "error", role: "alert" });
  const missingList = createElement("div", { className: "missing-video", role: "status", hidden: true });
  const queueText = createElement("p", { role: "status", hidden: true });
  const submitButton = createElement("button", { className: "primary" }, "Download");
  const waitButton = createElement("button", { hidden: true }, "Fetch and download");
  const form = createElement("form", { className: "stack" },
    createElement("fieldset", { className: "columns camera-choice" }, createElement("legend", {}, "Cameras"),
      ...checkboxes.map((checkbox, index) => createElement("label", { className: "inline" },
        checkbox, setCameraName(createElement("span"), cameras[index].name)))),
    createElement("div", { className: "columns" },
      createElement("label", {}, `Start (${TIME_ZONE})`, start), createElement("label", {}, "End", end)),
    createPeriodPreview(start, end),
    createElement("label", {}, "Case number (optional)", caseNumber),
    createElement("label", { className: "inline" }, includeAudio, "Include sound"),
    createHandoverHelp(),
    missingList, queueText, errorText,
    createElement("div", { className: "actions" }, createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel"), submitButton, waitButton));
  /** @type {HTMLDialogElement} */
  const dialog = openDialog("Export video", form);

  /** Ends the wait for footage or a turn, whose period or cameras may no longer be those of the form. Footage requests stay open. */
  let waiting = new AbortController();
  dialog.addEventListener("close", () => waiting.abort());

  /** Shows what is missing, and reports whether the user has already seen that for this request. */
  const confirmMissingVideo = async (/** @type {number[]} */ cameraIds, /** @type {TimeRange} */ range) => {
    if (!missingList.hidden) return true;
    let isOnCamera = false;
    const sentences = await describeMissingVideo(cameras.filter(({ id }) => cameraIds.includes(id)), range, () => (isOnCamera = true));
    showMissingVideo(sentences, isOnCamera);
    return sentences.length === 0;
  };
  /** Has the cameras upload range, and shows the progress until they have. */
  const fetchMissingVideo = async (/** @type {number[]} */ cameraIds, /** @type {TimeRange} */ range) => {
    const { signal } = waiting = new AbortController();
    const requests = await Promise.all(cameraIds.map((id) => requestFootage(id, Object.fromEntries(encodeRange(range)))));
    await waitForFootage(requests, (current) => {
      if (!signal.aborted) showMissingVideo(current.map((request) => `${request.camera_name}: ${describeProgress(request)}`));
    }, signal).finally(() => showMissingVideo([]));
    signal.throwIfAborted();
  };
  /** @param {string[]} sentences */
  const showMissingVideo = (sentences, isOnCamera = false) => {
    waitButton.hidden = !isOnCamera;
    missingList.replaceChildren(...sentences.map((sentence) => createElement("p", {}, sentence)));
    missingList.hidden = sentences.length === 0;
    submitButton.textContent = missingList.hidden ? "Download" : "Download anyway";
  };
  form.oninput = () => {
    waiting.abort();
    showMissingVideo([]);
  };
  const submitExport = async (/** @type {boolean} */ waits) => {
    const range = parseRange(await parsePeriodInputs(start, end));
    if (!(range.start < range.end)) throw new Error("The end must be after the start.");
    if (range.start > getClusterTime()) throw new Error("The start is in the future.");
    const cameraIds = checkboxes.filter((checkbox) => checkbox.checked).map((checkbox) => Number(checkbox.value));
    if (cameraIds.length === 0) throw new Error("Select at least one camera.");
    const query = encodeRange(range);
    for (const id of cameraIds) query.append("camera", String(id));
    query.set("zone", TIME_ZONE);
    if (!includeAudio.checked) query.set("omit_audio", "true");
    if (caseNumber.value.trim()) query.set("case_number", caseNumber.value.trim());
    if (waits) await fetchMissingVideo(cameraIds, range);
    if (!await confirmMissingVideo(cameraIds, range) || !dialog.open) return;
    const { signal } = waiting = new AbortController();
    const onQueued = (/** @type {number} */ position) => {
      queueText.textContent = `The servers are busy with other exports. This one is number ${position} in the queue, and starts by itself while this window is open.`;
      queueText.hidden = false;
    };
    const estimatedBytes = await startDownload(`/export?${query}`, { signal, onQueued }).finally(() => (queueText.hidden = true));
    showToast(`Downloading about ${formatBytes(estimatedBytes)}. Your browser's download list shows the progress.`);
    dialog.close();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = waitButton.disabled = true;
    errorText.textContent = await submitExport(event.submitter === waitButton)
      .then(() => "", (error) => (error === waiting.signal.reason ? "" : formatError(error)));
    submitButton.disabled = waitButton.disabled = false;
    submitButton.focus();
  };
}

function createHandoverHelp() {
  const fingerprint = createElement("code");
  const ontoggle = async () => (fingerprint.textContent = await requestJSON("GET", "/export-key").then((key) => key.fingerprint, formatError));
  return createElement("div", { className: "muted" },
    "The ZIP file has the videos and a signed, printable report of times, gaps and events. The export is recorded in the audit log.",
    createElement("details", { ontoggle }, createElement("summary", {}, "How a recipient verifies it"),
      createElement("p", {}, "Give them ", createElement("a", { href: "/fieldcam-verify.html", download: "" }, "the verification page"),
        " and this key fingerprint, separately from the ZIP file:"), fingerprint));
}

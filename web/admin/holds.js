import { appendFormerNames } from "../lib/camera-name.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement, openDialog } from "../lib/dom.js";
import { formatDateTime } from "../lib/format.js";
import { describeMissingVideo } from "../lib/missing-video.js";
import { requestJSON } from "../lib/request.js";
import { parseRange } from "../lib/time-range.js";
import { createPeriodPreview, createTimeInput, parsePeriodInputs, TIME_ZONE } from "../lib/typed-time.js";
import { createCameraSuggestions, findCamera } from "./camera-input.js";
import { requestPolicyChange } from "./deletion.js";
import { createActions, createButton, createHeading, createPagedRegion, createTable, createTime, PAGE_SIZE } from "./elements.js";
import { restoreFilters } from "./filters.js";
import { createField, openForm, splitList } from "./forms.js";

/**
 * @typedef {Record<"id" | "case_number" | "start" | "end" | "created_by", string>
 *   & {cameras: number[], camera_names: string[], former_camera_names?: string[][],
 *   note?: string, partial?: boolean, expired_before?: string}} Hold
 */

const DEFAULT_LENGTH_MS = 3_600_000;

/** @param {Hold} hold */
function formatCameraNames(hold) {
  return hold.camera_names.map((name, index) => appendFormerNames(name, hold.former_camera_names?.[index])).join(", ");
}

export function createHoldsPage() {
  const search = createElement("input", { type: "search", placeholder: "Case number, camera or note" });
  const saveFilters = restoreFilters({ search });
  const { element, refresh, showFirstPage } = createPagedRegion("hold", async (offset, signal) => {
    /** @type {{holds: Hold[]}} */
    const { holds } = await requestJSON("GET", `/holds?${new URLSearchParams({ search: search.value })}`, undefined, signal);
    const table = createTable(holds.slice(offset, offset + PAGE_SIZE), search.value ? "No hold matches." : "No legal holds.", {
      Case: (hold) => createElement("span", { className: "nowrap" }, hold.case_number),
      Cameras: (hold) => formatCameraNames(hold) + (hold.partial ? ", and cameras of other groups" : ""),
      Start: (hold) => createTime(hold.start),
      End: (hold) => createTime(hold.end),
      Note: (hold) => hold.note,
      By: (hold) => hold.created_by,
      "": (hold) => !hold.partial && createActions(createButton("Release", () => openReleaseForm(hold, refresh), "danger")),
    });
    return { table, totalCount: holds.length };
  });
  search.oninput = saveFilters;
  return [
    createHeading("Legal holds", "Held footage outlasts retention until its hold is released.",
      createButton("Add hold", () => openHoldForm({ start: getClusterTime() - DEFAULT_LENGTH_MS, end: getClusterTime() }, refresh), "primary")),
    createElement("div", { className: "row filters", oninput: showFirstPage }, createField("Search", search)),
    element,
  ];
}

/**
 * @param {import("../lib/time-range.js").TimeRange} initialRange
 * @param {() => void} onChange
 * @param {import("./camera-input.js").NamedCamera[]} [givenCameras] Without them, the form asks for names.
 */
export function openHoldForm(initialRange, onChange, givenCameras) {
  const caseNumber = createElement("input", { required: true });
  const names = createElement("textarea", { required: true, rows: 3 });
  const [start, end] = [initialRange.start, initialRange.end].map(createTimeInput);
  const note = createElement("input");
  const submit = async (/** @type {AbortSignal} */ dismissal) => {
    const selected = givenCameras ?? await Promise.all(splitList(names.value, "\n").map((name) => findCamera(name)));
    const cameras = selected.map(({ id }) => id);
    const range = await parsePeriodInputs(start, end);
    if (!range.start || !range.end) throw new Error("A hold needs a start and an end.");
    dismissal.throwIfAborted();
    const hold = await requestJSON("POST", "/holds", { case_number: caseNumber.value.trim(), cameras, ...range, note: note.value });
    onChange();
    await warnOfMissingVideo(hold);
  };
  openForm({ title: "Add legal hold", submitText: "Add", isDismissible: true, submit },
    createField("Case number", caseNumber),
    ...givenCameras
      ? [createElement("p", {}, `Cameras: ${givenCameras.map(({ name }) => name).join(", ")}`)]
      : [createField("Cameras", names, "One camera name or unit number per line."), createCameraSuggestions(names)],
    createElement("div", { className: "field-pair" }, createField(`Start (${TIME_ZONE})`, start), createField(`End (${TIME_ZONE})`, end)),
    createPeriodPreview(start, end), createField("Note (optional)", note));
}

/** @param {Hold} hold */
async function warnOfMissingVideo(hold) {
  const cameras = hold.cameras.map((id, index) => ({ id, name: hold.camera_names[index] }));
  const warnings = await describeMissingVideo(cameras, parseRange(hold));
  if (hold.expired_before) {
    warnings.unshift(`Footage before ${formatDateTime(hold.expired_before)} is past its retention period. The hold cannot restore what is already deleted.`);
  }
  if (warnings.length === 0) return;
  /** @type {HTMLDialogElement} */
  const dialog = openDialog("The hold was added, but footage is missing", createElement("div", { className: "stack" },
    ...warnings.map((warning) => createElement("p", {}, warning)),
    createElement("p", { className: "muted" }, "The hold also keeps footage of this period that arrives later."),
    createActions(createButton("Close", () => dialog.close(), "primary"))));
}

/**
 * @param {Hold} hold
 * @param {() => void} onChange
 */
function openReleaseForm(hold, onChange) {
  const submit = () => requestPolicyChange({ method: "DELETE", path: `/holds/${encodeURIComponent(hold.id)}` }, onChange);
  openForm({ title: `Release a hold of case ${hold.case_number}`, submitText: "Release hold", isDestructive: true, submit },
    createElement("p", {}, `${formatCameraNames(hold)}, from ${formatDateTime(hold.start)} until ${formatDateTime(hold.end)}.`),
    createElement("p", {}, `Added by ${hold.created_by}${hold.note ? `: “${hold.note}”` : "."}`),
    "Its footage is deleted permanently if it is past retention and no other hold covers it.");
}

import { getClusterTime } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";
import { formatCount, formatInputTime } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { findCameraId } from "./cameras.js";
import { createActions, createButton, createHeading, createRegion, createTable, createTime } from "./elements.js";
import { createField, openForm, readTime, splitList, TIME_ZONE } from "./forms.js";

/** @typedef {{id: string, case_number: string, camera_names: string[], start: string, end: string, note?: string, created_by: string}} Hold */

const MAX_ROWS = 200;
const DEFAULT_LENGTH_MS = 3_600_000;

export function createHoldsPage() {
  const search = createElement("input", { type: "search", placeholder: "Case number" });
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{holds: Hold[]}} */
    const { holds } = await requestJSON("GET", "/holds", undefined, signal);
    const matches = holds.filter((hold) => hold.case_number.toLowerCase().includes(search.value.trim().toLowerCase()));
    return [createTable(matches.slice(0, MAX_ROWS), "No legal holds.", {
      Case: (hold) => createElement("span", { className: "nowrap" }, hold.case_number),
      Cameras: (hold) => hold.camera_names.join(", "),
      Start: (hold) => createTime(hold.start),
      End: (hold) => createTime(hold.end),
      Note: (hold) => hold.note,
      By: (hold) => hold.created_by,
      "": (hold) => createActions(createButton("Release", () => openReleaseForm(hold, refresh), "danger")),
    }), createActions(createElement("span", { className: "muted" }, `Showing ${Math.min(matches.length, MAX_ROWS)} of ${formatCount(matches.length, "hold")}`))];
  });
  return [
    createHeading("Legal holds", "Held footage outlasts retention until its hold is released.", createButton("Add hold", () => openAddForm(refresh), "primary")),
    createElement("div", { className: "row filters", oninput: refresh }, createField("Search", search)),
    element,
  ];
}

/** @param {() => void} onChange */
function openAddForm(onChange) {
  const caseNumber = createElement("input", { required: true });
  const names = createElement("textarea", { required: true, rows: 3 });
  const [start, end] = [getClusterTime() - DEFAULT_LENGTH_MS, getClusterTime()]
    .map((time) => createElement("input", { type: "datetime-local", step: "1", required: true, value: formatInputTime(time) }));
  const note = createElement("input");
  const submit = async () => {
    const cameras = await Promise.all(splitList(names.value, "\n").map(findCameraId));
    await requestJSON("POST", "/holds", { case_number: caseNumber.value.trim(), cameras, start: readTime(start), end: readTime(end), note: note.value });
    onChange();
  };
  openForm({ title: "Add legal hold", submitText: "Add", submit },
    createField("Case number", caseNumber), createField("Cameras", names, "One camera name per line."),
    createElement("div", { className: "field-pair" }, createField(`Start (${TIME_ZONE})`, start), createField(`End (${TIME_ZONE})`, end)),
    createField("Note (optional)", note));
}

/**
 * @param {Hold} hold
 * @param {() => void} onChange
 */
function openReleaseForm(hold, onChange) {
  const submit = () => requestJSON("DELETE", `/holds/${encodeURIComponent(hold.id)}`).then(onChange);
  openForm({ title: `Release a hold of case ${hold.case_number}`, submitText: "Release hold", isDestructive: true, submit },
    "Its footage is deleted permanently if it is past retention and no other hold covers it.");
}

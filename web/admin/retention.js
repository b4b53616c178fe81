import { createElement } from "../lib/dom.js";
import { formatCount, formatDuration } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { parseRetention } from "../lib/typed-time.js";
import { createActions, createButton, createHeading, createRegion, createTable } from "./elements.js";
import { createField, openForm } from "./forms.js";

/** @typedef {{name: string, camera_count: number, retention_s: number}} Group */

const SECONDS_PER_DAY = 86_400;

/** @param {import("./main.js").PageContext} context */
export function createRetentionPage({ isAdministrator }) {
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{groups: Group[]}} */
    const { groups } = await requestJSON("GET", "/groups", undefined, signal);
    /** @type {{alarms: {kind: string, message: string}[]}} */
    const { alarms } = await requestJSON("GET", "/alarms", undefined, signal);
    const resumeButtons = alarms.filter((alarm) => alarm.kind === "deletion_paused")
      .map((alarm) => createActions(createButton("Resume deletion", () => openResumeForm(alarm.message, refresh), "danger")));
    return [...resumeButtons, createTable(groups, "No camera groups yet. A group exists once it has a camera.", {
      Group: (group) => group.name,
      Cameras: (group) => group.camera_count.toLocaleString(),
      "Footage is deleted": (group) => formatRetention(group.retention_s),
      "": (group) => isAdministrator && createActions(createButton("Change", () => openRetentionForm(group, refresh))),
    })];
  });
  return [createHeading("Retention", "Nothing is deleted until a group has a retention period. Footage under a legal hold is always kept."), element];
}

/**
 * @param {string} reason Why deletion is paused.
 * @param {() => void} onChange
 */
function openResumeForm(reason, onChange) {
  const submit = () => requestJSON("POST", "/retention/confirm").then(onChange);
  openForm({ title: "Resume deletion", submitText: "Resume", isDestructive: true, submit }, createElement("p", {}, reason),
    "First check the clock above, the retention periods and the legal holds, and start every node that still has its disks.");
}

/** @param {number} seconds */
function formatRetention(seconds) {
  if (seconds === 0) return "Never";
  return `After ${seconds < SECONDS_PER_DAY ? formatDuration(seconds * 1000) : formatCount(seconds / SECONDS_PER_DAY, "day")}`;
}

/**
 * @param {Group} group
 * @param {() => void} onChange
 */
function openRetentionForm(group, onChange) {
  const seconds = group.retention_s;
  const current = seconds % SECONDS_PER_DAY === 0 ? `${seconds / SECONDS_PER_DAY} days` : `${seconds} seconds`;
  const period = createElement("input", { defaultValue: seconds === 0 ? "" : current });
  const submit = async () => {
    // An unedited value may be older, and shorter, than what another administrator has set since.
    if (period.value !== period.defaultValue) {
      await requestJSON("PUT", `/groups/${encodeURIComponent(group.name)}/retention`, { retention_s: await parsePeriod(period.value) });
    }
    onChange();
  };
  openForm({ title: `Retention of ${group.name}`, submitText: "Apply", isDestructive: true, submit },
    createField("Days to keep footage", period, "Or a period such as “2 weeks” or “7 years”. Leave this empty to keep all footage."),
    `Older footage of ${formatCount(group.camera_count, "camera")} is deleted permanently, starting now, unless a legal hold covers it.`);
}

/** @param {string} text A period, a number of days, or "" or "forever" for 0. */
function parsePeriod(text) {
  if (/^\s*(forever)?\s*$/i.test(text)) return 0;
  return parseRetention(Number.isNaN(Number(text)) ? text : `${text} days`);
}

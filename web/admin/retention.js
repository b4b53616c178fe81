import { createElement } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { parseRetention } from "../lib/typed-time.js";
import { requestPolicyChange } from "./deletion.js";
import { createActions, createButton, createHeading, createRegion, createTable } from "./elements.js";
import { createField, openForm } from "./forms.js";

/** @typedef {{name: string, camera_count: number, former_camera_count?: number, retention_s: number}} Group */

const SECONDS_BY_UNIT = Object.entries({ day: 86_400, hour: 3600, minute: 60 });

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
      "Footage is deleted": (group) => (group.retention_s === 0 ? "Never" : `After ${formatPeriod(group.retention_s)}`),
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
  const submit = () => requestPolicyChange({ method: "POST", path: "/retention/confirm" }, onChange);
  openForm({ title: "Resume deletion", submitText: "Resume", isDestructive: true, submit }, createElement("p", {}, reason),
    "First check the clock above, the retention periods and the legal holds, and start every node that still has its disks.");
}

/**
 * Formats seconds exactly, in the largest unit that needs at most one decimal.
 * @param {number} seconds
 * @param {(count: number, unit: string) => string} format
 */
export function formatPeriod(seconds, format = formatCount) {
  const [unit, length] = SECONDS_BY_UNIT.find(([, size]) => seconds >= size && (10 * seconds) % size === 0) ?? ["second", 1];
  return format(seconds / length, unit);
}

/**
 * @param {Group} group
 * @param {() => void} onChange
 */
function openRetentionForm(group, onChange) {
  const seconds = group.retention_s;
  const cameraCount = group.camera_count + (group.former_camera_count ?? 0);
  // The parser reads no localized numbers.
  const period = createElement("input", { defaultValue: seconds === 0 ? "" : formatPeriod(seconds, (count, unit) => `${count} ${unit}s`) });
  const submit = async () => {
    // An unedited value may be older, and shorter, than what another administrator has set since.
    if (period.value === period.defaultValue) return onChange();
    const body = { retention_s: await parsePeriod(period.value) };
    return requestPolicyChange({ method: "PUT", path: `/groups/${encodeURIComponent(group.name)}/retention`, body }, onChange);
  };
  openForm({ title: `Retention of ${group.name}`, submitText: "Apply", isDestructive: true, submit },
    createField("Days to keep footage", period, "Or a period such as “2 weeks” or “7 years”. Leave this empty to keep all footage."),
    `Older footage of ${formatCount(cameraCount, "camera")} is deleted permanently, starting now, unless a legal hold covers it.`);
}

/** @param {string} text A period, a number of days, or "" for 0. */
function parsePeriod(text) {
  if (!text.trim()) return 0;
  return parseRetention(Number.isNaN(Number(text)) ? text : `${text} days`);
}

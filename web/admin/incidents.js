import { openExportDialog } from "../console/export-dialog.js";
import { sleep } from "../lib/async.js";
import { appendFormerNames } from "../lib/camera-name.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";
import { requestJSON } from "../lib/request.js";
import { includesRole } from "../lib/roles.js";
import { INCIDENT_HASH } from "../lib/saved-view.js";
import { createPeriodPreview, createTimeInput, parsePeriodInputs } from "../lib/typed-time.js";
import { createCameraSuggestions, matchCameras } from "./camera-input.js";
import {
  createActions, createBadge, createButton, createCursorRegion, createHeading, createIncompleteWarnings, createTable, createTime,
} from "./elements.js";
import { restoreFilters } from "./filters.js";
import { createField, createSelect } from "./forms.js";
import { openHoldForm } from "./holds.js";

/**
 * @typedef {Record<"id" | "time" | "kind" | "camera_name", string> & {camera: number, footage_expired?: boolean, hold_cases?: string[]}
 *   & Partial<Record<"text" | "created_by" | "acknowledged_by" | "acknowledged_at" | "press_id" | "current_camera_name", string>>} IncidentEvent
 */

/** A hold or an export starts with this much footage on either side of its event. */
const MARGIN_MS = 300_000;
/** The least time between two searches that changes of the open alerts cause. */
const REFRESH_INTERVAL_MS = 1000;

/** @param {import("./main.js").PageContext} context */
export function createIncidentsPage({ session, signal: pageSignal }) {
  const text = createElement("input", { type: "search", placeholder: "Words of a note, unit or author" });
  const unit = createElement("input", { type: "text", autocomplete: "off" });
  const kind = createSelect({ "": "All", alert: "Alerts", bookmark: "Bookmarks" });
  const since = createTimeInput();
  const until = createTimeInput();
  const saveFilters = restoreFilters({ text, unit, kind, since, until });
  const buildQuery = async () => {
    const { start, end } = await parsePeriodInputs(since, until);
    const query = new URLSearchParams({ text: text.value, kind: kind.value, since: start, until: end });
    const name = unit.value.trim();
    if (!name) return query;
    // The node adds the cameras that had this name, and reports if there is none at all.
    query.set("camera_name", name);
    for (const { id } of await matchCameras(name)) query.append("camera", String(id));
    return query;
  };
  const { element, refresh, showFirstPage } = createCursorRegion(buildQuery, async (query, signal) => {
    /** @type {{events: IncidentEvent[], related_events?: IncidentEvent[], next?: string, unreachable_nodes?: string[], indexing?: boolean}} */
    const page = await requestJSON("GET", `/events?${query}`, undefined, signal);
    const warnings = createIncompleteWarnings(page.unreachable_nodes);
    if (page.indexing) {
      warnings.push(createElement("p", { className: "error", role: "status" }, "The result may be incomplete: events from before the upgrade are still being indexed."));
    }
    const events = [...page.events, ...page.related_events ?? []];
    return { content: [...warnings, createIncidentTable(events, includesRole(session.user.role, "supervisor"), () => void refresh())], next: page.next };
  });
  followAlertChanges(refresh, pageSignal);
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => {
    event.preventDefault();
    saveFilters();
    showFirstPage();
  };
  return [
    createHeading("Incident log", "Alerts and bookmarks, newest first. Select a time to replay it."),
    createElement("form", { className: "row filters", onsubmit },
      createField("Text", text), createField("Unit", unit), createField("From", since), createField("To", until), createField("Kind", kind),
      createElement("button", { className: "primary" }, "Search")),
    createCameraSuggestions(unit), createPeriodPreview(since, until), element,
  ];
}

/**
 * Calls refresh after the open alerts have changed. Calls never overlap, so that a burst of alerts cannot cancel every one.
 * @param {() => Promise<void>} refresh
 * @param {AbortSignal} signal
 */
function followAlertChanges(refresh, signal) {
  let isQueued = false;
  /** @type {Promise<unknown>} */
  let previous = Promise.resolve();
  addEventListener("alertschange", () => {
    if (isQueued) return;
    isQueued = true;
    previous = previous.then(async () => {
      isQueued = false;
      await refresh();
      await sleep(REFRESH_INTERVAL_MS);
    });
  }, { signal });
}

/** @param {IncidentEvent} event */
function formatCameraName({ camera_name: name, current_camera_name: currentName }) {
  return currentName ? appendFormerNames(currentName, [name]) : name;
}

/**
 * The events of one press of a vehicle's button share a row.
 * @param {IncidentEvent[]} events
 * @param {boolean} isSupervisor
 * @param {() => void} onHold
 */
function createIncidentTable(events, isSupervisor, onHold) {
  const getKey = (/** @type {IncidentEvent} */ event) => event.press_id ?? event;
  const rows = [...new Set(events.map(getKey))].map((key) => events.filter((event) => getKey(event) === key));
  return createTable(rows, "No alert or bookmark matches.", {
    Time: (row) => createElement("a", {
      href: `/?cameras=${row.map(({ camera }) => camera)}&time=${row[0].time}${row[0].kind === "bookmark" ? "&paused" : ""}${INCIDENT_HASH}`,
    }, createTime(row[0].time)),
    Unit: (row) => row.map(formatCameraName).join(", "),
    Event: (row) => createElement("p", {},
      row[0].kind === "alert" ? createBadge("Alert", "danger") : createBadge("Bookmark"), row[0].text,
      ...[...new Set(row.flatMap((event) => event.hold_cases ?? []))].map((caseNumber) =>
        createFootageBadge(`Held: ${caseNumber}`, "success", row.map((event) => event.hold_cases?.includes(caseNumber)))),
      createFootageBadge("Footage expired", "warning", row.map((event) => event.footage_expired))),
    "Raised by": ([event]) => event.created_by ?? "The unit",
    Acknowledged: ([event]) => event.kind === "alert" && (event.acknowledged_at
      ? createElement("div", {}, createElement("p", {}, event.acknowledged_by), createElement("small", { className: "muted" }, createTime(event.acknowledged_at)))
      : createBadge("Not yet", "warning")),
    "": (row) => isSupervisor && createIncidentActions(row, onHold),
  });
}

/**
 * @param {string} text
 * @param {"success" | "warning"} severity
 * @param {(boolean | undefined)[]} conditions Whether text applies, for each camera of a row.
 */
function createFootageBadge(text, severity, conditions) {
  return conditions.some(Boolean) && createBadge(conditions.every(Boolean) ? text : `${text} (some cameras)`, severity);
}

/**
 * @param {IncidentEvent[]} row
 * @param {() => void} onHold
 */
function createIncidentActions(row, onHold) {
  const cameras = row.map((event) => ({ id: event.camera, name: formatCameraName(event) }));
  const [start, end] = [-MARGIN_MS, MARGIN_MS].map((offset) => Date.parse(row[0].time) + offset);
  return createActions(
    createButton("Hold", () => openHoldForm({ start, end }, onHold, cameras)),
    createButton("Export", () => openExportDialog(cameras, { start, end: Math.min(end, getClusterTime()) })));
}

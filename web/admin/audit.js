import { createElement, showToast } from "../lib/dom.js";
import { startDownload } from "../lib/download.js";
import { formatError, localizeTimes } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createPeriodPreview, createTimeInput, parsePeriodInputs } from "../lib/typed-time.js";
import { createCameraSuggestions, findCamera } from "./camera-input.js";
import { createButton, createCursorRegion, createHeading, createIncompleteWarnings, createTable, createTime } from "./elements.js";
import { restoreFilters } from "./filters.js";
import { createField, createSelect } from "./forms.js";

/**
 * @typedef {Record<"time" | "actor" | "action" | "source", string> & {unfinished?: boolean}
 *   & Partial<Record<"camera_name" | "group" | "detail" | "until", string>>} AuditEvent
 */

export function createAuditPage() {
  const text = createElement("input", { type: "search", placeholder: "Any text" });
  const actor = createElement("input", { type: "text" });
  const camera = createElement("input", { type: "text" });
  const action = createSelect({ "": "All actions" });
  const since = createTimeInput();
  const until = createTimeInput();
  const saveFilters = restoreFilters({ text, actor, camera, action, since, until });

  const buildQuery = async () => {
    const { start, end } = await parsePeriodInputs(since, until);
    await completeCameraName(camera);
    return new URLSearchParams({ text: text.value, actor: actor.value, action: action.value, camera_name: camera.value, since: start, until: end });
  };
  const { element, showFirstPage, getQuery } = createCursorRegion(buildQuery, async (query, signal) => {
    /** @type {{events: AuditEvent[], next?: string, action_labels: Record<string, string>, unreachable_nodes?: string[]}} */
    const page = await requestJSON("GET", `/audit?${query}`, undefined, signal);
    showActions(page.action_labels);
    const emptyText = page.next ? "No match so far. Select “Older” to continue the search." : "No event matches.";
    const table = createEventTable(page.events, page.action_labels, emptyText);
    return { content: [...createIncompleteWarnings(page.unreachable_nodes), table], next: page.next };
  });

  /** @param {Record<string, string>} labels */
  function showActions(labels) {
    const selected = action.value;
    action.replaceChildren(...createSelect({ "": "All actions", ...labels }).options);
    action.value = selected;
  }

  const search = () => {
    saveFilters();
    showFirstPage();
  };
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => {
    event.preventDefault();
    search();
  };
  // The file and the table come from one query, also if the filters were edited since the last search.
  const exportEvents = () => {
    search();
    getQuery().then(downloadEvents).catch((error) => showToast(formatError(error)));
  };
  return [
    createHeading("Audit log", "Who viewed, replayed, exported or changed what.",
      createButton("Export CSV", exportEvents)),
    createElement("form", { className: "row filters", onsubmit },
      createField("Text", text), createField("User", actor), createField("Camera", camera), createField("Action", action),
      createElement("div", { className: "row" }, createField("From", since), createField("To", until)),
      createElement("button", { className: "primary" }, "Search")),
    createCameraSuggestions(camera), createPeriodPreview(since, until),
    element,
  ];
}

/**
 * Replaces a unit number in input by its camera's name. A present or former name stays.
 * @param {HTMLInputElement} input
 */
async function completeCameraName(input) {
  const text = input.value.trim();
  if (!text) return;
  await requestJSON("GET", `/audit?${new URLSearchParams({ camera_name: text, limit: "1" })}`).catch(async (error) => {
    if (error.status !== 404) throw error;
    const { name } = await findCamera(text, error);
    if (input.value.trim() === text) input.value = name;
  });
}

/**
 * @param {AuditEvent[]} events
 * @param {Record<string, string>} actionLabels
 * @param {string} emptyText
 */
function createEventTable(events, actionLabels, emptyText) {
  return createTable(events, emptyText, {
    Time: (event) => createTime(event.time),
    Until: (event) => event.until && createElement("span", {}, createTime(event.until), event.unfinished && " or later"),
    User: (event) => event.actor,
    Action: (event) => createElement("span", { className: "nowrap", title: event.action }, actionLabels[event.action] ?? event.action),
    Camera: (event) => event.camera_name,
    Group: (event) => event.group,
    Detail: (event) => localizeTimes(event.detail ?? ""),
    Address: (event) => event.source,
  });
}

/** @param {URLSearchParams} query */
async function downloadEvents(query) {
  const filters = new URLSearchParams([...query].filter(([, value]) => value));
  await startDownload(`/audit.csv?${filters}`);
}

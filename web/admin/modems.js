import { getClusterTime } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";
import { formatBytes } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import {
  createButton, createHeading, createIncompleteWarnings, createPagedRegion, createRegion, createTable, PAGE_SIZE,
} from "./elements.js";
import { restoreFilters } from "./filters.js";
import { createField, createSelect } from "./forms.js";
import { createModemCharts } from "./modem-charts.js";

/**
 * @typedef {{month: string, sent_bytes: number, received_bytes: number}} ModemMonth
 * @typedef {{name: string, months: ModemMonth[], minutes: import("./modem-charts.js").Minute[]}} ModemHistory
 */

const MONTH_COUNT = 13;
const MS_PER_HOUR = 3_600_000;

/** @type {Record<string, (usage: ModemMonth) => HTMLElement>} */
const BYTE_COLUMNS = {
  Sent: (usage) => createElement("span", { className: "nowrap" }, formatBytes(usage.sent_bytes)),
  Received: (usage) => createElement("span", { className: "nowrap" }, formatBytes(usage.received_bytes)),
};

/** Shows one camera's history if the URL names a camera, and otherwise the data use of all. */
export function createModemsPage() {
  const camera = createElement("input", { type: "hidden" });
  restoreFilters({ camera });
  return camera.value ? createHistoryPage(Number(camera.value)) : createUsagePage();
}

function listMonths() {
  const now = new Date(getClusterTime());
  const starts = Array.from({ length: MONTH_COUNT }, (_, age) => Date.UTC(now.getUTCFullYear(), now.getUTCMonth() - age));
  return starts.map((start) => new Date(start).toISOString().slice(0, "2027-01".length));
}

function createUsagePage() {
  const search = createElement("input", { type: "search", placeholder: "Name or group" });
  const month = createSelect(Object.fromEntries(listMonths().map((text) => [text, text])));
  const saveFilters = restoreFilters({ search, month });
  const { element, refresh, showFirstPage } = createPagedRegion("modem", async (offset, signal) => {
    const query = new URLSearchParams({ search: search.value, month: month.value, offset: String(offset), limit: String(PAGE_SIZE) });
    /**
     * @type {{total_count: number, total_bytes: number,
     *   modems: (ModemMonth & {camera: number, camera_name: string, group: string, modem: string})[]}}
     */
    const list = await requestJSON("GET", `/modem-usage?${query}`, undefined, signal);
    const table = createTable(list.modems, "No modem has reported traffic in this month.", {
      Camera: (usage) => createElement("a", { href: `#modems?camera=${usage.camera}` }, usage.camera_name),
      Group: (usage) => usage.group,
      Modem: (usage) => usage.modem,
      ...BYTE_COLUMNS,
    });
    const total = createElement("p", { className: "muted" }, `${formatBytes(list.total_bytes)} in total`);
    return { table: createElement("div", { className: "stack" }, total, table), totalCount: list.total_count };
  });
  const filters = createElement("div", { className: "row filters", oninput: showFirstPage },
    createField("Search", search), createField("Month (UTC)", month));
  filters.addEventListener("input", saveFilters);
  const description = "Data use of each modem. Select a camera for its link quality in the last 24 hours.";
  return [createHeading("Modems", description, createButton("Refresh", refresh)), filters, element];
}

/** @param {number} cameraId */
function createHistoryPage(cameraId) {
  const hours = createSelect({ 1: "Last hour", 6: "Last 6 hours", 24: "Last 24 hours" }, "24");
  hours.ariaLabel = "Period";
  const zoom = createElement("input", { type: "hidden" });
  const saveFilters = restoreFilters({ camera: createElement("input", { type: "hidden" }), hours, zoom });
  const zoomOutButton = createButton("Zoom out", () => setZoom(undefined));
  const { element, refresh } = createRegion(async (signal) => {
    const [camera, history] = await Promise.all(["", "/modems"]
      .map((suffix) => requestJSON("GET", `/cameras/${cameraId}${suffix}`, undefined, signal)));
    const [start, end] = zoom.value.split("-").map(Number);
    const range = start < end ? { start, end } : { start: getClusterTime() - Number(hours.value) * MS_PER_HOUR, end: getClusterTime() };
    zoomOutButton.disabled = !zoom.value;
    const sections = history.modems.map((/** @type {ModemHistory} */ modem) => createElement("section", { className: "stack" },
      createElement("h2", {}, `${camera.name}: ${modem.name}`),
      createModemCharts(modem.minutes, range, setZoom),
      createTable(modem.months.toReversed(), "The agent has reported no byte counts.",
        { Month: (usage) => usage.month, ...BYTE_COLUMNS })));
    const placeholder = createElement("p", { className: "muted" }, `${camera.name} has not reported any modem.`);
    return [...createIncompleteWarnings(history.unreachable_nodes), ...sections.length > 0 ? sections : [placeholder]];
  });

  /** @param {import("../lib/time-range.js").TimeRange | undefined} range */
  function setZoom(range) {
    zoom.value = range ? `${range.start}-${range.end}` : "";
    saveFilters();
    refresh();
  }

  hours.oninput = () => setZoom(undefined);
  const description = "Time without contact counts as down. Point at a chart for the figures of one minute. Drag across it to zoom in.";
  return [createHeading("Modem history", description, hours, zoomOutButton, createButton("Refresh", refresh)), element];
}

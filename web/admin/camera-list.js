import { createElement } from "../lib/dom.js";
import { requestList } from "../lib/request.js";
import { listGroups } from "./camera-groups.js";
import { createSelection } from "./camera-selection.js";
import { createPagedRegion, createTable, PAGE_SIZE } from "./elements.js";
import { restoreFilters } from "./filters.js";
import { createField, createSelect } from "./forms.js";

/** @typedef {import("./cameras.js").Camera} Camera */

const REFRESH_INTERVAL_MS = 2000;

/**
 * Returns a list of cameras with filters, pages and a selection. The URL keeps its filters.
 * @param {object} options
 * @param {Record<string, string>} options.filters Labels by query.
 * @param {Record<string, [label: string, control: HTMLInputElement | HTMLSelectElement]>} options.parameters Further fields, by query parameter.
 * @param {Record<string, (camera: Camera) => import("../lib/dom.js").Child>} options.columns They include Name.
 * @param {Record<string, (cameras: Camera[]) => void>} options.actions Those of the selection, by the text of their buttons.
 * @param {(isEmpty: boolean) => void} [options.onSelectionChange]
 * @param {(camera: Camera) => boolean} [options.isChanging] The list refreshes itself while it shows such a camera.
 */
export function createCameraList({ filters, parameters, columns, actions, onSelectionChange = () => {}, isChanging = () => false }) {
  const search = createElement("input", { type: "search", placeholder: "Name, group or external ID" });
  const group = createSelect({ "": "All groups" });
  const filter = createSelect(filters);
  const page = createElement("input", { type: "hidden" });
  const others = Object.fromEntries(Object.entries(parameters).map(([name, [, control]]) => [name, control]));
  const saveFilters = restoreFilters({ search, group, filter, ...others, page });
  const listParameters = () => Object.entries({ search, group, ...others }).map(([name, { value }]) => [name, value]).filter(([, value]) => value);
  const formatFilters = () => `${new URLSearchParams(listParameters())}&${filter.value}`;
  /** @returns {Promise<Camera[]>} */
  const listMatches = async () => (await requestList(`/cameras?${formatFilters()}`, "cameras")).cameras;
  const selection = createSelection(listMatches, actions, onSelectionChange);
  /** @param {Camera} camera */
  const createNameCell = (camera) => createElement("div", { className: "selectable" }, selection.createCheckbox(camera), columns.Name(camera),
    camera.external_id && createElement("small", { className: "muted", title: "External ID" }, camera.external_id));
  const list = createPagedRegion("camera", async (offset, signal) => {
    page.value = offset > 0 ? String(offset / PAGE_SIZE + 1) : "";
    if (list.element.isConnected) saveFilters();
    const query = new URLSearchParams({ offset: String(offset), limit: String(PAGE_SIZE) });
    /** @type {{cameras: Camera[], total_count: number}} */
    const { cameras, total_count: totalCount } = await requestList(`/cameras?${query}&${formatFilters()}`, "cameras", signal);
    signal.throwIfAborted();
    selection.startPage(totalCount);
    if (cameras.some(isChanging)) setTimeout(() => !signal.aborted && list.element.isConnected && list.refresh(), REFRESH_INTERVAL_MS);
    const isFiltered = filter.value || listParameters().some(([name]) => name !== "sort");
    const emptyText = isFiltered ? "No camera matches." : "No cameras yet. Add one, or import a spreadsheet.";
    return { table: createTable(cameras, emptyText, { ...columns, Name: createNameCell }), totalCount };
  }, /^[1-9]\d{0,3}$/.test(page.value) ? (Number(page.value) - 1) * PAGE_SIZE : 0);
  const oninput = () => {
    selection.clear();
    list.showFirstPage();
  };

  async function showGroups() {
    const names = (await listGroups().catch(() => [])).map(({ name }) => name);
    const selected = group.value;
    const options = [...new Set([...names, selected])].filter(Boolean).sort((a, b) => a.localeCompare(b, undefined, { numeric: true }));
    group.replaceChildren(group.options[0], ...options.map((name) => new Option(name, name)));
    group.value = selected;
  }

  showGroups();
  const fields = createElement("div", { className: "row filters", oninput },
    createField("Search", search), createField("Group", group), createField("Show", filter),
    ...Object.values(parameters).map(([label, control]) => createField(label, control)));
  return { elements: [fields, selection.element, list.element], refresh: list.refresh, showGroups, clearSelection: selection.clear, listMatches };
}

import { hasOpenAlert } from "../lib/alerts.js";
import { setCameraName } from "../lib/camera-name.js";
import { createElement, setText } from "../lib/dom.js";
import { formatBytes, formatCount, formatDistance } from "../lib/format.js";
import { createIconButton } from "../lib/icons.js";
import { getDistance, hasBacklog, MIN_BACKLOG_BYTES } from "./camera-search.js";
import { appendFixAge, CAMERA_STATES, describeCause, describeState, isConnected } from "./camera-state.js";
import { VirtualList } from "./virtual-list.js";

/** @import { Camera } from "./camera-search.js" */

const MAX_SEARCH_LENGTH = 200;
/** After this time without a result, keys edit the search again. */
const TYPE_AHEAD_TIMEOUT_MS = 2000;
const STATUS_SUFFIXES = { loading: "", current: "", partial: " · only this node's cameras are up to date", outdated: " · not up to date" };

/** @param {import("./camera-directory.js").Filter} filter */
const formatFilter = ({ words, group, state, min_backlog_bytes: backlog, near }) => JSON.stringify([words, group, state, backlog, near].map((value) => value || ""));

/** The list of cameras. The server searches, and sends the page that is in view. */
export class CameraPanel {
  #directory;
  #layout;
  #playback;
  /** @type {string[]} Those of the page. */
  #names = [];
  /** The camera by whose distance the list is sorted, or 0. */
  #originId = 0;
  /** The filter of the rows in the list, as formatFilter gives it. */
  #shownFilter = "";
  /** @type {(() => void)[]} Keys that were pressed before the result of the typed search arrived. */
  #pendingActions = [];
  #typeAheadUntil = 0;
  #list = new VirtualList({
    id: "camera-list", label: "Cameras",
    renderRow: (row, /** @type {Camera} */ camera) => this.#renderRow(row, camera),
    onActivate: ({ id }, clickCount) =>
      (this.#layout.cameraIds.includes(id) && clickCount < 2 ? this.#layout.removeCamera(id) : this.#layout.addCameras([id])),
    onRangeChange: () => this.#requestPage(),
  });

  #search = createElement("input", {
    type: "search", placeholder: "Search cameras  ( / )", role: "combobox", autocomplete: "off", spellcheck: false, maxLength: MAX_SEARCH_LENGTH,
    "aria-label": "Search cameras", "aria-controls": "camera-list", "aria-expanded": "true", "aria-activedescendant": this.#list.activeRowId,
    oninput: () => this.#applyFilter(0),
    onkeydown: (event) => this.#handleSearchKey(event),
  });

  #group = createElement("select", { "aria-label": "Group", onchange: () => this.#applyFilter(this.#originId) }, new Option("All groups", ""));
  #state = createElement("select", { "aria-label": "State", onchange: () => this.#applyFilter(this.#originId) },
    new Option("All states", ""),
    ...Object.entries(CAMERA_STATES).map(([state, { label }]) => new Option(label, state)),
    new Option("Upload backlog", "backlog"));

  #summary = createElement("span", { className: "truncate", role: "status" }, "Loading cameras…");
  #sortByNameButton = createIconButton("close", "Sort by name", () => this.#applyFilter(0));

  /** @param {import("./console.js").Model} model */
  constructor({ directory, layout, playback }) {
    this.#playback = playback;
    this.#directory = directory;
    this.#layout = layout;
    this.element = createElement("aside", { className: "camera-panel", tabIndex: -1 },
      createElement("div", { className: "camera-filter" }, this.#search, this.#group, this.#state),
      createElement("div", { className: "camera-summary" }, this.#summary, this.#sortByNameButton),
      this.#list.element);
    directory.addObserver(() => {
      this.#renderGroups();
      this.#renderList();
    });
    layout.addObserver(() => this.#renderList());
    addEventListener("alertschange", () => this.#renderList());
    this.#requestPage();
  }

  /** @param {HTMLButtonElement} button It goes below the list. */
  addButton(button) {
    this.element.append(button);
  }

  focusSearch() {
    this.#search.focus();
    this.#search.select();
  }

  /** @param {number} cameraId Lists all cameras by their distance from this one. */
  showNearest(cameraId) {
    this.#search.value = this.#group.value = this.#state.value = "";
    this.#applyFilter(cameraId);
  }

  /** @param {number} originId */
  #applyFilter(originId) {
    this.#originId = originId;
    this.#pendingActions = [];
    this.#list.moveActiveRow(-Infinity);
  }

  #readFilter() {
    const state = this.#state.value;
    return {
      words: this.#search.value.trim(), group: this.#group.value, near: this.#originId,
      ...state === "backlog" ? { min_backlog_bytes: MIN_BACKLOG_BYTES } : { state },
    };
  }

  #requestPage() {
    this.#directory.setSearch({ ...this.#readFilter(), ...this.#list.getPageRange() });
    this.#list.element.ariaBusy = String(this.#shownFilter !== formatFilter(this.#readFilter()));
  }

  /** @param {KeyboardEvent} event */
  #handleSearchKey(event) {
    if (performance.now() < this.#typeAheadUntil && !event.ctrlKey && !event.metaKey && !event.altKey) {
      // A key that follows Enter is meant for the feed that Enter adds.
      event.preventDefault();
      this.#runOnResult(() => document.activeElement !== this.#search && document.body.dispatchEvent(new KeyboardEvent("keydown", event)));
    } else if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      event.preventDefault();
      this.#runOnResult(() => this.#list.moveActiveRow(event.key === "ArrowDown" ? 1 : -1));
    } else if (event.key === "Enter") {
      this.#typeAheadUntil = event.shiftKey ? 0 : performance.now() + TYPE_AHEAD_TIMEOUT_MS;
      this.#runOnResult(() => {
        this.#typeAheadUntil = 0;
        const camera = this.#list.getActiveItem();
        if (camera) this.#layout.addCameras([camera.id]);
        if (camera && !event.shiftKey) this.#search.blur();
      });
    } else if (event.key === "Escape" && !this.#search.value) {
      this.#search.blur();
    }
  }

  /** @param {() => void} action Runs once the list shows what was typed, so that it never takes a camera of an earlier search. */
  #runOnResult(action) {
    if (this.#shownFilter === formatFilter(this.#readFilter())) action();
    else this.#pendingActions.push(action);
  }

  #renderGroups() {
    const selected = this.#group.value;
    const groups = [...new Set(["", selected, ...this.#directory.content.groups])].sort();
    if (groups.join() === [...this.#group.options].map((option) => option.value).join()) return;
    this.#group.replaceChildren(...groups.map((group) => new Option(group || "All groups", group, false, group === selected)));
  }

  #renderList() {
    const { content: { page }, status } = this.#directory;
    const origin = this.#directory.getCamera(page?.search.near ?? 0);
    let summary = status === "outdated" ? "The list is unavailable" : "Loading cameras…";
    if (page) summary = (page.match_count < page.total_count ? `${page.match_count.toLocaleString()} of ` : "") + formatCount(page.total_count, "camera");
    if (origin?.position) summary = appendFixAge(`Nearest to ${origin.name}${this.#playback.position === undefined ? "" : " now, not in the replay"}`, origin);
    setText(this.#summary, summary + STATUS_SUFFIXES[status]);
    this.#sortByNameButton.hidden = !origin?.position;
    this.#list.element.classList.toggle("outdated", status === "outdated");
    if (!page) return;
    const cameras = page.ids.flatMap((id) => this.#directory.getCamera(id) ?? []);
    this.#names = cameras.map(({ name }) => name);
    this.#list.setPage(cameras, page.search.offset ?? 0, page.match_count);
    if (this.#shownFilter !== formatFilter(page.search)) {
      this.#shownFilter = formatFilter(page.search);
      this.#list.moveActiveRow(-Infinity);
    }
    for (const action of this.#pendingActions.splice(0)) this.#runOnResult(action);
  }

  /**
   * @param {Element} row
   * @param {Camera} camera
   */
  #renderRow(row, camera) {
    const distance = getDistance(this.#directory.getCamera(this.#originId)?.position, camera.position);
    const cause = describeCause(camera);
    const { label } = describeState(camera);
    const details = [
      cause !== label && cause,
      distance < Infinity && camera.id !== this.#originId && appendFixAge(formatDistance(distance), camera),
      camera.group,
      hasBacklog(camera) && `${formatBytes(camera.backlog_bytes ?? 0)} ${camera.upload_deferred ? "only on the camera (one copy)" : "to upload"}`
      + (isConnected(camera) ? "" : " at last contact"),
      camera.spool_full && "storage full",
      camera.provisional && "unapproved device",
    ];
    row.ariaSelected = String(this.#layout.cameraIds.includes(camera.id));
    row.setAttribute("title", `${camera.name}\n${cause}`.trim());
    row.replaceChildren(
      setCameraName(createElement("strong"), camera.name, this.#names),
      createElement("span", { className: "camera-state", "data-state": camera.state }, label),
      createElement("small", { className: "truncate muted" },
        hasOpenAlert(camera.id) && createElement("span", { className: "alert-badge" }, "Alert"), details.filter(Boolean).join(" · ")));
  }
}

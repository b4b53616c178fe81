import { hasOpenAlert } from "../lib/alerts.js";
import { setCameraName } from "../lib/camera-name.js";
import { createElement, setText } from "../lib/dom.js";
import { formatBytes, formatCount, formatDistance } from "../lib/format.js";
import { createIconButton } from "../lib/icons.js";
import { getDistance, hasBacklog, searchCameras, sortByDistance } from "./camera-search.js";
import { appendFixAge, CAMERA_STATES, describeCause, describeState, isConnected } from "./camera-state.js";
import { VirtualList } from "./virtual-list.js";

/** @import { Camera } from "./camera-search.js" */

/** The searchable list of cameras. */
export class CameraPanel {
  #directory;
  #layout;
  /** The camera by whose distance the list is sorted, or 0. */
  #originId = 0;
  #list = new VirtualList({
    id: "camera-list", label: "Cameras",
    renderRow: (row, /** @type {Camera} */ camera) => this.#renderRow(row, camera),
    onActivate: ({ id }, clickCount) =>
      (this.#layout.cameraIds.includes(id) && clickCount < 2 ? this.#layout.removeCamera(id) : this.#layout.addCameras([id])),
  });

  #search = createElement("input", {
    type: "search", placeholder: "Search cameras  ( / )", role: "combobox", autocomplete: "off", spellcheck: false,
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
  constructor({ directory, layout }) {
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
    this.#renderList();
    this.#list.moveActiveRow(-Infinity);
  }

  /** @param {KeyboardEvent} event */
  #handleSearchKey(event) {
    const camera = this.#list.getActiveItem();
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      event.preventDefault();
      this.#list.moveActiveRow(event.key === "ArrowDown" ? 1 : -1);
    } else if (event.key === "Enter" && camera) {
      this.#layout.addCameras([camera.id]);
      if (!event.shiftKey) this.#search.blur();
    } else if (event.key === "Escape" && !this.#search.value) {
      this.#search.blur();
    }
  }

  #renderGroups() {
    const selected = this.#group.value;
    const groups = [...new Set(["", selected, ...this.#directory.cameras.map((camera) => camera.group)])].sort();
    if (groups.join() === [...this.#group.options].map((option) => option.value).join()) return;
    this.#group.replaceChildren(...groups.map((group) => new Option(group || "All groups", group, false, group === selected)));
  }

  #renderList() {
    const { cameras, status } = this.#directory;
    const origin = this.#directory.getCamera(this.#originId);
    let matches = searchCameras(cameras, { query: this.#search.value, group: this.#group.value, state: this.#state.value });
    let summary = formatCount(cameras.length, "camera");
    if (cameras.length === 0 && status === "outdated") summary = "The list is unavailable";
    if (matches.length < cameras.length) summary = `${matches.length.toLocaleString()} of ${summary}`;
    if (origin?.position) {
      matches = sortByDistance(matches, origin.position);
      summary = appendFixAge(`Nearest to ${origin.name}`, origin);
    }
    setText(this.#summary, { loading: "Loading cameras…", current: summary, outdated: `${summary} · not up to date` }[status]);
    this.#sortByNameButton.hidden = !origin?.position;
    this.#list.element.classList.toggle("outdated", status === "outdated");
    this.#list.setItems(matches);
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
      hasBacklog(camera) && `${formatBytes(camera.backlog_bytes ?? 0)} to upload${isConnected(camera) ? "" : " at last contact"}`,
      camera.spool_full && "storage full",
      camera.provisional && "unapproved device",
    ];
    row.ariaSelected = String(this.#layout.cameraIds.includes(camera.id));
    row.setAttribute("title", `${camera.name}\n${cause}`.trim());
    row.replaceChildren(
      setCameraName(createElement("strong"), camera.name),
      createElement("span", { className: "camera-state", "data-state": camera.state }, label),
      createElement("small", { className: "truncate muted" },
        hasOpenAlert(camera.id) && createElement("span", { className: "alert-badge" }, "Alert"), details.filter(Boolean).join(" · ")));
  }
}

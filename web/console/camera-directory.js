import { listAlertedCameraIds } from "../lib/alerts.js";
import { LiveSocket } from "../stream/live-socket.js";
import { Observable } from "./observable.js";

/**
 * @import { Camera } from "./camera-search.js"
 * @typedef {{west: number, south: number, east: number, north: number}} Area
 * @typedef {{words?: string, group?: string, state?: string, min_backlog_bytes?: number, near?: number}} Filter
 * @typedef {Filter & {offset?: number, limit: number}} Search
 * @typedef {{search: Search, ids: number[], match_count: number, total_count: number}} Page
 * @typedef {import("./camera-search.js").Position & {speed_mps: number, heading_degrees: number}} Fix
 * @typedef {{id: number, name: string, state: Camera["state"], position: Fix, fixTime: number}} ReportedUnit
 * @typedef {[latitude: number, longitude: number, count: number, connectedCount: number]} Cell
 */

/** Three of the server's heartbeat intervals. */
const MIN_SILENCE_TIMEOUT_MS = 750;
const MAX_SILENCE_TIMEOUT_MS = 12_000;
/** A connection that is replaced sooner doubles the silence timeout, since one update may take that long on a slow link. */
const STABLE_CONNECTION_MS = 20_000;
/** Longer than a move to another node takes. */
const OUTAGE_TIMEOUT_MS = 3000;
const REFRESH_INTERVAL_MS = 1000;
const MIN_REQUEST_INTERVAL_MS = 50;
const MAX_ALERTED_COUNT = 500;

/** What one connection has received. */
class ViewContent {
  /** @type {Map<number, Camera>} */
  cameras = new Map();
  /** @type {Map<number, ReportedUnit>} */
  units = new Map();
  /** @type {Cell[]} */
  cells = [];
  /** @type {string[]} */
  groups = [];
  /** @type {Page | undefined} */
  page;
  /** @type {number[]} The followed cameras that a share link shows. */
  sharedIds = [];

  /** @param {any} update A message of docs/camera-view.md. */
  applyUpdate(update) {
    for (const id of update.removed_cameras ?? []) this.cameras.delete(id);
    for (const camera of update.cameras ?? []) this.cameras.set(camera.id, camera);
    for (const id of update.removed_units ?? []) this.units.delete(id);
    for (const [id, latitude, longitude, speed, heading, fixTime, state, name = this.units.get(id)?.name] of update.units ?? []) {
      this.units.set(id, { id, name, state, fixTime, position: { latitude, longitude, speed_mps: speed, heading_degrees: heading } });
    }
    this.cells = update.cells ?? this.cells;
    this.groups = update.groups ?? this.groups;
    this.sharedIds = update.shared_cameras ?? this.sharedIds;
    this.page = update.page ?? this.page;
  }
}

/** The cameras that the console shows, kept current: those on the wall or with an alert, one page of the list, and one area of the map. */
export class CameraDirectory extends Observable {
  content = new ViewContent();
  /** @type {"loading" | "current" | "partial" | "outdated"} A partial one has only the cameras of the console's node. */
  status = "loading";
  /** That of the present connection. It replaces content once it is complete. */
  #received = this.content;
  /** @type {{cameras: number[], list?: Search, area?: Area}} */
  #view = { cameras: [] };
  #layout;
  #sentText = "";
  #requestTimer = 0;
  #isCutOff = false;
  #openedAt = -Infinity;
  #receivedAt = performance.now();
  #socketOptions = { path: "/camera-view", protocol: "fieldcam.view.v1", silenceTimeoutMs: MIN_SILENCE_TIMEOUT_MS };
  #socket = new LiveSocket({ onOpen: () => this.#handleOpen(), onMessage: (text) => this.#handleUpdate(JSON.parse(text)) }, this.#socketOptions);

  /** @param {import("./wall-layout.js").WallLayout} layout */
  constructor(layout) {
    super();
    this.#layout = layout;
    layout.addObserver(() => this.#scheduleRequest());
    addEventListener("alertschange", () => this.#scheduleRequest());
    // The ages of positions advance without any update.
    setInterval(() => {
      if (performance.now() - this.#receivedAt > OUTAGE_TIMEOUT_MS) this.status = "outdated";
      if (this.#isCutOff) this.#socket.probeOtherNode("/alarms");
      this.notifyObservers();
    }, REFRESH_INTERVAL_MS);
  }

  /** @param {number} cameraId */
  getCamera(cameraId) {
    return this.content.cameras.get(cameraId);
  }

  /** @param {number} cameraId */
  getName(cameraId) {
    return (this.getCamera(cameraId) ?? this.content.units.get(cameraId))?.name ?? `Camera ${cameraId}`;
  }

  listWallNames() {
    return this.#layout.cameraIds.map((id) => this.getName(id));
  }

  /** @param {Camera[]} cameras Results of a search that go on the wall. They serve until the node sends them. */
  addCameras(cameras) {
    for (const camera of cameras) if (!this.getCamera(camera.id)) this.content.cameras.set(camera.id, camera);
  }

  /** Returns the IDs of the cameras that are followed wherever they are. */
  listFollowedIds() {
    return [...new Set([...this.#layout.cameraIds, this.#view.list?.near ?? 0, ...listAlertedCameraIds().slice(-MAX_ALERTED_COUNT)])].filter(Boolean);
  }

  /** @param {Search} search */
  setSearch(search) {
    this.#view.list = search;
    this.#scheduleRequest();
  }

  /** @param {Area | undefined} area */
  setArea(area) {
    if (JSON.stringify(area) === JSON.stringify(this.#view.area)) return;
    this.#view.area = area;
    this.#scheduleRequest();
  }

  /** Sends the first change at once, and the following ones together. */
  #scheduleRequest() {
    if (this.#requestTimer || !this.#sendRequest()) return;
    this.#requestTimer = setTimeout(() => {
      this.#requestTimer = 0;
      this.#scheduleRequest();
    }, MIN_REQUEST_INTERVAL_MS);
  }

  /** Reports whether the view had changed. */
  #sendRequest() {
    this.#view.cameras = this.listFollowedIds();
    const text = JSON.stringify(this.#view);
    if (text === this.#sentText) return false;
    this.#sentText = text;
    this.#socket.sendText(text);
    return true;
  }

  #handleOpen() {
    const isRepeated = performance.now() - this.#openedAt < STABLE_CONNECTION_MS;
    this.#socketOptions.silenceTimeoutMs = isRepeated ? Math.min(2 * this.#socketOptions.silenceTimeoutMs, MAX_SILENCE_TIMEOUT_MS) : MIN_SILENCE_TIMEOUT_MS;
    this.#openedAt = performance.now();
    this.#received = new ViewContent();
    this.#sentText = "";
    this.#sendRequest();
  }

  /** @param {any} update */
  #handleUpdate(update) {
    const { partial: isPartial, no_quorum: lacksQuorum, ...changes } = update;
    this.#isCutOff = Boolean(lacksQuorum || isPartial);
    this.#received.applyUpdate(changes);
    if (changes.complete) this.content = this.#received;
    if (this.content !== this.#received) return;
    this.#receivedAt = performance.now();
    const status = isPartial ? "partial" : "current";
    if (status === this.status && Object.keys(changes).length === 0) return;
    this.status = status;
    this.notifyObservers();
  }
}

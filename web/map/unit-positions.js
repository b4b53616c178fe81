import { isConnected } from "../console/camera-state.js";
import { Observable } from "../console/observable.js";
import { pollRepeatedly } from "../lib/async.js";
import { formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { projectPosition } from "./viewport.js";

/**
 * @typedef {import("../console/camera-search.js").Position & {speed_mps: number, heading_degrees: number}} Fix
 * @typedef {object} UnitFields
 * @property {number} id
 * @property {string} name
 * @property {Fix} position
 * @property {import("./unit-layer.js").UnitColor} color
 * @property {boolean} isCurrent False for the last known position of a camera that is out of contact.
 * @typedef {UnitFields & import("./viewport.js").Point} Unit
 */

const POLL_INTERVAL_MS = 500;
/** Each search is an audit event, so a running replay moves the units in steps of this length. */
const REPLAY_STEP_MS = 5000;
/** In replay, a unit is shown at its last fix if that is no older than this. */
const MAX_FIX_AGE_MS = 15_000;
/** @type {Record<string, import("./unit-layer.js").UnitColor>} */
const STATE_COLORS = { live: "success", weak_link: "warning", no_video: "warning", revoked: "danger" };

/**
 * Returns each camera's last recorded position in an area and a period.
 * @param {Record<string, string>} area The query parameters of a position search.
 * @param {number} start Unix milliseconds.
 * @param {number} end
 * @returns {Promise<Unit[]>}
 */
export async function searchUnits(area, start, end) {
  const query = new URLSearchParams({ ...area, start: new Date(start).toISOString(), end: new Date(end).toISOString() });
  /** @type {{features: {geometry: {coordinates: number[]}, properties: Fix & {camera: number, name: string}}[]}} */
  const { features } = await requestJSON("GET", `/positions/search?${query}`);
  return features.map(({ geometry: { coordinates: [longitude, latitude] }, properties }) => {
    const position = { ...properties, latitude, longitude };
    return { id: properties.camera, name: properties.name, position, color: "accent", isCurrent: true, ...projectPosition(position) };
  });
}

/** Where the cameras are at the time that the wall shows. */
export class UnitPositions extends Observable {
  /** @type {Unit[]} */
  units = [];
  /** Why the units are not those of the wall's time, or empty. */
  warning = "";
  /** @type {number | undefined} The replay time of the units. */
  time;
  #model;

  /**
   * @param {import("../console/console.js").Model} model
   * @param {() => boolean} isShown
   */
  constructor(model, isShown) {
    super();
    this.#model = model;
    const { directory, playback } = model;
    directory.addObserver(() => playback.position === undefined && this.#showLatest());
    let seekCount = playback.seekCount;
    playback.addObserver(() => {
      if (seekCount === playback.seekCount) return;
      seekCount = playback.seekCount;
      if (playback.position === undefined) this.#showLatest();
      else if (this.#measureOffset() > MAX_FIX_AGE_MS) this.#setUnits([], "Loading the recorded positions");
    });
    pollRepeatedly(async () => (isShown() ? this.#followReplay() : undefined), {
      getIntervalMs: () => POLL_INTERVAL_MS,
      onError: (error) => playback.position !== undefined && this.#setUnits([], formatError(error)),
    });
  }

  #measureOffset() {
    return Math.abs(this.#model.playback.getTime() - (this.time ?? Infinity));
  }

  #showLatest() {
    const { cameras, status } = this.#model.directory;
    const units = cameras.filter((camera) => camera.position).map((camera) => {
      const position = /** @type {Fix} */ (camera.position);
      const color = STATE_COLORS[camera.state] ?? "text-muted";
      return { id: camera.id, name: camera.name, position, color, isCurrent: isConnected(camera), ...projectPosition(position) };
    });
    this.#setUnits(units, status === "outdated" ? "Positions are not being updated" : "");
  }

  async #followReplay() {
    const { playback } = this.#model;
    const { position: time, seekCount } = playback;
    if (time === undefined || this.#measureOffset() < (playback.isPaused ? POLL_INTERVAL_MS : REPLAY_STEP_MS)) return;
    const units = await searchUnits({ bbox: "-180,-90,180,90" }, time - MAX_FIX_AGE_MS, time);
    if (seekCount === playback.seekCount) this.#setUnits(units, "", time);
  }

  /**
   * @param {Unit[]} units
   * @param {string} warning
   * @param {number} [time]
   */
  #setUnits(units, warning, time) {
    Object.assign(this, { units, warning, time });
    this.notifyObservers();
  }
}

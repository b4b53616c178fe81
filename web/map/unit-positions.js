import { getDistance } from "../console/camera-search.js";
import { describeState, formatFixAge, MAX_FIX_AGE_MS } from "../console/camera-state.js";
import { Observable } from "../console/observable.js";
import { pollRepeatedly } from "../lib/async.js";
import { formatCount, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { projectPosition } from "./viewport.js";

/**
 * @import { Area, Fix, ReportedUnit } from "../console/camera-directory.js"
 * @typedef {object} UnitFields
 * @property {number} id
 * @property {string} name
 * @property {string} fixAge The age of a last known position in words, or "" for a current one.
 * @property {Fix} position
 * @property {number} fixTime Unix milliseconds.
 * @property {import("./unit-layer.js").UnitColor} color
 * @typedef {UnitFields & import("./viewport.js").Point} Unit
 * @typedef {import("./viewport.js").Point & {count: number, connectedCount: number}} UnitCell
 * @typedef {{camera: number, name: string, reason: keyof typeof INCOMPLETE_LABELS}} IncompleteCamera
 * @typedef {Fix & {camera: number, name: string, time: string, closest_distance_m?: number, closest_time?: string}} Sighting
 */

const POLL_INTERVAL_MS = 500;
/** Each search is an audit event, so a running replay moves the units in steps of this length. */
const REPLAY_STEP_MS = 5000;
/** The most by which the latest fixes of one vehicle's connected cameras differ in time. */
const MAX_REPORT_OFFSET_MS = 5000;
/** Covers the scatter of fixes and a change of speed between them. */
const SPEED_ERROR_MPS = 5;
/** The check for incomplete cameras covers the whole fleet, so a running replay repeats it only after this much of its time. */
const INCOMPLETE_CHECK_INTERVAL_MS = 30_000;
const STATUS_WARNINGS = {
  loading: "", current: "", partial: "Only the positions of this node's cameras are being updated", outdated: "Positions are not being updated",
};
const INCOMPLETE_LABELS = {
  not_uploaded: "still uploading", no_contact: "out of contact", expired: "with expired positions",
  lost: "with lost positions", unavailable: "stored in an archive or on nodes that do not answer", no_fix: "without a GPS fix",
};

/**
 * Returns each camera's last recorded position in an area and a period, by closest approach.
 * @param {Record<string, string>} area The query parameters of a position search.
 * @param {number} start Unix milliseconds.
 * @param {number} end
 * @param {"nearest" | "none"} mode Which incomplete cameras to name. counts has the number of all by reason, unless it is none.
 * @returns {Promise<{sightings: Sighting[], incomplete: IncompleteCamera[], counts: Record<string, number>}>}
 */
export async function searchPositions(area, start, end, mode) {
  const query = new URLSearchParams({ ...area, incomplete: mode, start: new Date(start).toISOString(), end: new Date(end).toISOString() });
  /** @type {{features: {geometry: {coordinates: number[]}, properties: Sighting}[], incomplete?: IncompleteCamera[], incomplete_counts?: {}}} */
  const { features, incomplete = [], incomplete_counts: counts = {} } = await requestJSON("GET", `/positions/search?${query}`);
  const sightings = features.map(({ geometry: { coordinates: [longitude, latitude] }, properties }) => ({ ...properties, latitude, longitude }));
  return { sightings, incomplete, counts };
}

/**
 * Returns a sentence on the cameras whose positions a search may lack, or "".
 * @param {IncompleteCamera[]} incomplete
 * @param {Record<string, number>} counts
 * @param {number} maxNameCount The number of cameras to name for each reason.
 */
export function describeIncomplete(incomplete, counts, maxNameCount) {
  const parts = Object.entries(INCOMPLETE_LABELS).flatMap(([reason, label]) => {
    const names = incomplete.filter((camera) => camera.reason === reason).map((camera) => camera.name);
    const nameList = maxNameCount > 0 ? ` (${names.slice(0, maxNameCount).join(", ")}${counts[reason] > maxNameCount ? ", …" : ""})` : "";
    return counts[reason] > 0 ? `${formatCount(counts[reason], "camera")} ${label}${nameList}` : [];
  });
  return parts.length > 0 ? `Incomplete: ${parts.join("; ")}.` : "";
}

/**
 * Reports whether two units may be cameras of one vehicle. Each camera reports on its own, so their fixes can be of different moments.
 * @param {Unit} first
 * @param {Unit} second
 */
export function mayShareVehicle(first, second) {
  const offsetMs = Math.abs(first.fixTime - second.fixTime);
  const speed = Math.max(first.position.speed_mps, second.position.speed_mps) + SPEED_ERROR_MPS;
  return getDistance(first.position, second.position) <= (offsetMs <= MAX_REPORT_OFFSET_MS ? speed * offsetMs / 1000 : 0);
}

/**
 * @param {ReportedUnit} reported
 * @returns {Unit}
 */
function createUnit(reported) {
  const { id, name, position, fixTime } = reported;
  const { isConnected, color } = describeState(reported);
  const fixAge = formatFixAge(fixTime, reported);
  const { x, y } = projectPosition(position);
  return { id, name, position, fixTime, color: fixAge && isConnected ? "text-muted" : color, fixAge, x, y };
}

/** Where the cameras in the map's area are at the time that the wall shows. */
export class UnitPositions extends Observable {
  /** @type {Unit[]} */
  units = [];
  /** @type {UnitCell[]} What stands for the units of an area that has too many. */
  cells = [];
  /** Why the units are incomplete or not those of the wall's time, or empty. */
  warning = "";
  /** @type {number | undefined} The replay time of the units. */
  time;
  #model;
  /** @type {Area | undefined} None while the map is hidden. */
  #area;
  /** The area of the recorded positions, as the parameter bbox. */
  #searchedBox = "";
  #incompleteCheck = { seekCount: -1, time: 0, warning: "" };

  /** @param {import("../console/console.js").Model} model */
  constructor(model) {
    super();
    this.#model = model;
    const { directory, playback } = model;
    directory.addObserver(() => playback.position === undefined && this.#showLatest());
    let seekCount = playback.seekCount;
    playback.addObserver(() => {
      if (seekCount === playback.seekCount) return;
      seekCount = playback.seekCount;
      this.setArea(this.#area);
      if (playback.position === undefined) this.#showLatest();
      else if (this.#measureOffset() > MAX_FIX_AGE_MS) this.#setUnits([], "Loading the recorded positions");
    });
    pollRepeatedly(() => this.#followReplay(), {
      getIntervalMs: () => POLL_INTERVAL_MS,
      onError: (error) => playback.position !== undefined && this.#setUnits([], formatError(error)),
    });
  }

  /** @param {Area | undefined} area */
  setArea(area) {
    this.#area = area;
    this.#model.directory.setArea(this.#model.playback.position === undefined ? area : undefined);
  }

  #measureOffset() {
    return Math.abs(this.#model.playback.getTime() - (this.time ?? Infinity));
  }

  #showLatest() {
    const { directory } = this.#model;
    const { content, status } = directory;
    const reported = [...content.units.values()];
    // The cameras on the wall and those with an alert are also shown among cells.
    for (const { id, name, state, position, position_time: time = "" } of directory.listFollowedIds().flatMap((key) => directory.getCamera(key) ?? [])) {
      if (position && !content.units.has(id)) reported.push({ id, name, state, position: /** @type {Fix} */ (position), fixTime: Date.parse(time) });
    }
    const cells = content.cells.map(([latitude, longitude, count, connectedCount]) => ({ count, connectedCount, ...projectPosition({ latitude, longitude }) }));
    this.#setUnits(reported.map(createUnit), STATUS_WARNINGS[status], undefined, cells);
  }

  async #followReplay() {
    const { playback } = this.#model;
    const { position: time, seekCount } = playback;
    if (time === undefined || !this.#area) return;
    const { west, south, east, north } = this.#area;
    const bbox = [west, south, east, north].map((degrees) => degrees.toFixed(5)).join();
    if (bbox === this.#searchedBox && this.#measureOffset() < (playback.isPaused ? POLL_INTERVAL_MS : REPLAY_STEP_MS)) return;
    const check = this.#incompleteCheck;
    const isChecked = !playback.isPaused && check.seekCount === seekCount && Math.abs(time - check.time) < INCOMPLETE_CHECK_INTERVAL_MS;
    const { sightings, incomplete, counts } = await searchPositions({ bbox }, time - MAX_FIX_AGE_MS, time, isChecked ? "none" : "nearest");
    if (!isChecked) this.#incompleteCheck = { seekCount, time, warning: describeIncomplete(incomplete, counts, 0) };
    this.#searchedBox = bbox;
    /** @type {Unit[]} */
    const units = sightings.map((position) =>
      ({ id: position.camera, name: position.name, position, fixTime: Date.parse(position.time), color: "accent", fixAge: "", ...projectPosition(position) }));
    if (seekCount === playback.seekCount) this.#setUnits(units, this.#incompleteCheck.warning, time);
  }

  /**
   * @param {Unit[]} units
   * @param {string} warning
   * @param {number} [time]
   * @param {UnitCell[]} [cells]
   */
  #setUnits(units, warning, time, cells = []) {
    Object.assign(this, { units, warning, time, cells });
    this.notifyObservers();
  }
}

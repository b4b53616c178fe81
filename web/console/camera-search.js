/**
 * @typedef {{latitude: number, longitude: number}} Position
 * @typedef {object} Camera
 * @property {number} id
 * @property {string} name
 * @property {string} group
 * @property {keyof typeof import("./camera-state.js").CAMERA_STATES} state
 * @property {Position} [position]
 * @property {string} [position_time]
 * @property {number} [backlog_bytes]
 * @property {boolean} [spool_full]
 * @property {boolean} [provisional]
 * @property {boolean} [awaiting_key]
 * @property {boolean} [awaiting_approval]
 * @property {string} [source_error]
 * @property {string} [agent_version]
 * @property {number} [rate_limit_kbps]
 * @typedef {Camera & {nameKey: string, groupKey: string, rank: number}} IndexedCamera
 */

const EARTH_RADIUS_METERS = 6_371_000;
/** A connected camera always has a second or two of unacknowledged video; that is not a backlog. */
const MIN_BACKLOG_BYTES = 2_000_000;
const collator = new Intl.Collator(undefined, { numeric: true });

/**
 * Removes case, accents and punctuation, so that "unit214" finds "Unit-214".
 * @param {string} text
 */
function normalizeText(text) {
  return text.normalize("NFKD").toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");
}

/**
 * Sorts cameras by name, with numbers in numeric order, and adds their search keys, in place.
 * @param {Camera[]} cameras
 * @param {Map<number, IndexedCamera>} [previousById] An earlier result, whose keys and order are reused: with a large
 *   fleet, computing them blocks the thread that forwards the live frames.
 * @returns {IndexedCamera[]}
 */
export function indexCameras(cameras, previousById = new Map()) {
  const indexed = /** @type {IndexedCamera[]} */ (cameras);
  let hasNewName = false;
  for (const camera of indexed) {
    const previous = previousById.get(camera.id);
    hasNewName ||= previous?.name !== camera.name;
    camera.nameKey = previous?.name === camera.name ? previous.nameKey : normalizeText(camera.name);
    camera.groupKey = previous?.group === camera.group ? previous.groupKey : normalizeText(camera.group);
    camera.rank = previous?.rank ?? 0;
  }
  if (!hasNewName) return indexed.sort((first, second) => first.rank - second.rank);
  indexed.sort((first, second) => collator.compare(first.name, second.name)).forEach((camera, rank) => (camera.rank = rank));
  return indexed;
}

/** @param {Camera} camera */
export function hasBacklog(camera) {
  return (camera.backlog_bytes ?? 0) >= MIN_BACKLOG_BYTES;
}

/**
 * Returns the cameras whose name or group contains every word of the query. Names that have the
 * query's numbers whole come first, so "214" puts "Unit 214" before "Engine 1214".
 * @param {IndexedCamera[]} cameras
 * @param {{query: string, group: string, state: string}} filter Empty values match all; state may be "backlog".
 */
export function searchCameras(cameras, { query, group, state }) {
  const words = query.split(/\s+/).map(normalizeText).filter(Boolean);
  const matches = cameras.filter((camera) => (!group || camera.group === group)
    && (!state || camera.state === state || (state === "backlog" && hasBacklog(camera)))
    && words.every((word) => camera.nameKey.includes(word) || camera.groupKey.includes(word)));
  const wholeNumbers = (query.match(/\d+/g) ?? []).map((digits) => new RegExp(`(?<!\\d)0*${digits}(?!\\d)`));
  if (wholeNumbers.length === 0) return matches;
  /** @param {Camera} camera */
  const hasWholeNumbers = (camera) => wholeNumbers.every((pattern) => pattern.test(camera.name));
  return [...matches.filter(hasWholeNumbers), ...matches.filter((camera) => !hasWholeNumbers(camera))];
}

/**
 * Returns the great-circle distance in meters, or Infinity if a position is unknown.
 * @param {Position | undefined} from
 * @param {Position | undefined} to
 */
export function getDistance(from, to) {
  if (!from || !to) return Infinity;
  const radiansPerDegree = Math.PI / 180;
  /** @param {number} degrees */
  const getHaversine = (degrees) => Math.sin(degrees * radiansPerDegree / 2) ** 2;
  const longitudeWeight = Math.cos(from.latitude * radiansPerDegree) * Math.cos(to.latitude * radiansPerDegree);
  const haversine = getHaversine(to.latitude - from.latitude) + longitudeWeight * getHaversine(to.longitude - from.longitude);
  return 2 * EARTH_RADIUS_METERS * Math.asin(Math.sqrt(Math.min(haversine, 1)));
}

/**
 * Returns the cameras that have a position, the nearest to origin first.
 * @template {{position?: Position}} T
 * @param {T[]} cameras
 * @param {Position} origin
 */
export function sortByDistance(cameras, origin) {
  return cameras
    .filter((camera) => camera.position)
    .map((camera) => ({ camera, distance: getDistance(origin, camera.position) }))
    .sort((first, second) => first.distance - second.distance)
    .map(({ camera }) => camera);
}

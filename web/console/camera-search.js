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
 * @property {{kind: string}} [gateway]
 * @property {boolean} [source_delay_unknown]
 * @property {{created_by?: string, expires_at: string, bound: boolean, ended_at?: string}} [caller]
 * @property {number} [rate_limit_kbps]
 * @property {"policy" | "budget"} [upload_deferred]
 */

const EARTH_RADIUS_METERS = 6_371_000;
/** A connected camera always has a second or two of unacknowledged video; that is not a backlog. */
export const MIN_BACKLOG_BYTES = 2_000_000;

/** @param {Camera} camera */
export function hasBacklog(camera) {
  return (camera.backlog_bytes ?? 0) >= MIN_BACKLOG_BYTES;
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

// The words in which the console describes a camera's state.
import { getClusterTime } from "../lib/clock.js";
import { formatDuration } from "../lib/format.js";
import { sortByDistance } from "./camera-search.js";

/** @import { Camera, Position } from "./camera-search.js" */

/** An older fix is only the last known position. The API has the same limit. */
export const MAX_FIX_AGE_MS = 15_000;

/** Every state of the API. color is the theme color of the camera's marker on the map. */
export const CAMERA_STATES = /** @type {const} */ ({
  live: { label: "Live", isConnected: true, color: "success" },
  weak_link: { label: "Weak link", isConnected: true, color: "warning" },
  rate_limited: { label: "Upload slowed", isConnected: true, color: "success" },
  no_video: { label: "No video", isConnected: true, color: "warning" },
  unknown: { label: "Status unknown", isConnected: true, color: "warning" },
  offline: { label: "Offline", isConnected: false, color: "text-muted" },
  never_connected: { label: "Never connected", isConnected: false, color: "text-muted" },
  revoked: { label: "Revoked", isConnected: false, color: "danger" },
});

/**
 * A page that stays open through an upgrade of the nodes can receive a state that it does not know.
 * @param {Pick<Camera, "state">} camera
 */
export function describeState({ state }) {
  return CAMERA_STATES[state] ?? { ...CAMERA_STATES.weak_link, label: state };
}

/** @param {Pick<Camera, "state">} camera */
export function isConnected(camera) {
  return describeState(camera).isConnected;
}

/**
 * Returns the age of a position that is not current, as in "last known 11 min ago", or "".
 * @param {Camera} camera
 */
export function describeFixAge(camera) {
  const ageMs = Math.max(getClusterTime() - Date.parse(camera.position_time ?? ""), 0);
  return camera.position && (ageMs > MAX_FIX_AGE_MS || !isConnected(camera)) ? `last known ${formatDuration(ageMs)} ago` : "";
}

/**
 * Returns text, followed by the age of the camera's position if that is not current.
 * @param {string} text
 * @param {Camera} camera
 */
export function appendFixAge(text, camera) {
  const age = describeFixAge(camera);
  return age ? `${text}, ${age}` : text;
}

/**
 * Returns the count connected cameras nearest to origin. Last known positions rank after all current ones.
 * @param {Camera[]} cameras
 * @param {Position} origin
 * @param {number} count
 */
export function selectNearest(cameras, origin, count) {
  const sorted = sortByDistance(cameras.filter(isConnected), origin);
  return [...sorted.filter((camera) => !describeFixAge(camera)), ...sorted.filter(describeFixAge)].slice(0, count);
}

/**
 * Returns what the cluster knows of why a camera's video is missing or late, or "".
 * @param {Camera | undefined} camera
 */
export function describeCause(camera) {
  if (camera?.awaiting_key) return "Waiting for its new key";
  if (camera?.awaiting_approval) return "Its new device needs approval, because nodes are unreachable";
  if (!camera || !isConnected(camera)) return "";
  if (camera.source_error) return `${camera.source_error} (agent ${camera.agent_version})`;
  if (camera.rate_limit_kbps) return "Upload waits: watched cameras need the capacity";
  return camera.state === "weak_link" ? CAMERA_STATES.weak_link.label : "";
}

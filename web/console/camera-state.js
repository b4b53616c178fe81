// The words in which the console describes a camera's state.
import { getClusterTime } from "../lib/clock.js";
import { formatDuration } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { sortByDistance } from "./camera-search.js";

/** @import { Camera, Position } from "./camera-search.js" */

/** An older fix is only the last known position. The API has the same limit. */
export const MAX_FIX_AGE_MS = 15_000;
const MAX_LAST_KNOWN_COUNT = 20;

/** Every state of the API. color is the theme color of the camera's marker on the map. */
export const CAMERA_STATES = /** @type {const} */ ({
  live: { label: "Live", isConnected: true, color: "success" },
  standby: { label: "On demand", isConnected: true, color: "success" },
  weak_link: { label: "Weak link", isConnected: true, color: "warning" },
  rate_limited: { label: "Upload slowed", isConnected: true, color: "success" },
  no_video: { label: "No video", isConnected: true, color: "warning" },
  unknown: { label: "Status unknown", isConnected: true, color: "warning" },
  offline: { label: "Offline", isConnected: false, color: "text-muted" },
  never_connected: { label: "Never connected", isConnected: false, color: "text-muted" },
  revoked: { label: "Revoked", isConnected: false, color: "danger" },
  ended: { label: "Ended call", isConnected: false, color: "text-muted" },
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
  return camera.position ? formatFixAge(Date.parse(camera.position_time ?? ""), camera) : "";
}

/**
 * Like describeFixAge, for a fix at a time in Unix milliseconds.
 * @param {number} fixTime
 * @param {Pick<Camera, "state">} camera
 */
export function formatFixAge(fixTime, camera) {
  const ageMs = Math.max(getClusterTime() - fixTime, 0);
  return ageMs > MAX_FIX_AGE_MS || !isConnected(camera) ? `last known ${formatDuration(ageMs)} ago` : "";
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
 * Searches the connected cameras on the server.
 * @param {Record<string, string>} filter Further parameters of the camera list.
 * @returns {Promise<Camera[]>}
 */
export async function searchConnected(filter) {
  const state = Object.entries(CAMERA_STATES).filter(([, description]) => description.isConnected).map(([name]) => name).join();
  return (await requestJSON("GET", `/cameras?${new URLSearchParams({ state, ...filter })}`)).cameras;
}

/**
 * Returns as selected the count connected cameras nearest to origin. Last known positions rank after all current ones.
 * nearby has those, and up to MAX_LAST_KNOWN_COUNT whose last known position is nearer than one of them, by distance.
 * @param {Position} origin
 * @param {number} count
 * @param {number} [excludedId]
 */
export async function findNearest(origin, count, excludedId) {
  const near = `${origin.latitude},${origin.longitude}`;
  const results = await Promise.all([
    searchConnected({ near, limit: String(count + 1), position_since: new Date(getClusterTime() - MAX_FIX_AGE_MS).toISOString() }),
    searchConnected({ near, limit: String(count + MAX_LAST_KNOWN_COUNT) }),
  ]);
  const sorted = sortByDistance([...new Map(results.flat().map((camera) => [camera.id, camera])).values()].filter(({ id }) => id !== excludedId), origin);
  const selected = [...sorted.filter((camera) => !describeFixAge(camera)), ...sorted.filter(describeFixAge)].slice(0, count);
  return { selected, nearby: sorted.slice(0, sorted.findLastIndex((camera) => selected.includes(camera)) + 1) };
}

/**
 * Returns what the cluster knows of why a camera's video is missing or late, or "".
 * @param {Camera | undefined} camera
 */
export function describeCause(camera) {
  if (camera?.caller) return camera.state === "live" ? "" : describeCall(camera);
  if (camera?.awaiting_key) return "Waiting for its new key";
  if (camera?.awaiting_approval) return "Its new device needs approval, because nodes are unreachable";
  if (!camera || !isConnected(camera)) return "";
  if (camera.source_error) return camera.gateway ? camera.source_error : `${camera.source_error} (agent ${camera.agent_version})`;
  if (camera.rate_limit_kbps) return "Upload waits: watched cameras need the capacity";
  return camera.state === "weak_link" ? CAMERA_STATES.weak_link.label : "";
}

/**
 * Returns why a caller's camera has no video, or "" for another camera.
 * @param {Camera | undefined} camera
 */
export function describeCall(camera) {
  const link = camera?.caller;
  if (!link) return "";
  if (link.ended_at) return Date.parse(link.ended_at) >= Date.parse(link.expires_at) ? "The link has expired" : "The link was ended";
  return link.bound ? "Waiting for the caller's phone" : "Waiting for the caller to open the link";
}

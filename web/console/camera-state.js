// The words in which the console describes a camera's state.

/** @import { Camera } from "./camera-search.js" */

export const STATE_LABELS = {
  live: "Live",
  weak_link: "Weak link",
  no_video: "No video",
  offline: "Offline",
  never_connected: "Never connected",
  revoked: "Revoked",
};

/** @param {Camera} camera */
export function isConnected({ state }) {
  return state === "live" || state === "weak_link" || state === "no_video";
}

/**
 * Returns what the cluster knows of why a camera's video is missing or late, or "".
 * @param {Camera | undefined} camera
 */
export function describeCause(camera) {
  if (camera?.awaiting_key) return "Waiting for its new key";
  if (!camera || !isConnected(camera)) return "";
  if (camera.source_error) return `${camera.source_error} (agent ${camera.agent_version})`;
  if (camera.rate_limit_kbps) return "Upload waits: a watched camera nearby needs the cell";
  return camera.state === "weak_link" ? STATE_LABELS.weak_link : "";
}

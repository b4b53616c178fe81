import { sleep } from "./async.js";
import { formatBytes, formatDuration } from "./format.js";
import { RequestError, requestJSON } from "./request.js";

/**
 * @typedef {object} FootageRequest
 * @property {number} id
 * @property {number} camera_id
 * @property {string} camera_name
 * @property {string} start
 * @property {string} end
 * @property {string} origin
 * @property {string} requested_by
 * @property {keyof typeof STATE_LABELS} state
 * @property {number} [remaining_bytes]
 * @property {number} [total_bytes]
 * @property {number} [remaining_s]
 */

export const PROGRESS_INTERVAL_MS = 1000;
const STATE_LABELS = {
  waiting_for_camera: "Waiting for the camera to connect",
  uploading: "Uploading",
  unprioritized: "Uploading with the rest of the backlog, because the agent is too old for requests",
  blocked: "The rest is withheld, refused or unreadable",
  complete: "Complete",
};

/** @param {FootageRequest} request */
export function describeProgress({ state, remaining_bytes: remainingBytes, total_bytes: totalBytes = 0, remaining_s: seconds }) {
  return [
    STATE_LABELS[state],
    remainingBytes !== undefined && `${formatBytes(remainingBytes)} of ${formatBytes(totalBytes)} left`,
    seconds && `about ${formatDuration(seconds * 1000)}`,
  ].filter(Boolean).join(" · ");
}

/** @param {FootageRequest} request */
export function formatRequestPath(request) {
  return `/cameras/${request.camera_id}/footage-requests/${request.id}`;
}

/**
 * @param {number} cameraId
 * @param {{start?: string, end?: string}} period RFC 3339.
 * @returns {Promise<FootageRequest>}
 */
export function requestFootage(cameraId, { start, end }) {
  return requestJSON("POST", `/cameras/${cameraId}/footage-requests`, { start, end });
}

/**
 * Resolves once each of requests is complete or blocked. It outlasts the failure of any nodes.
 * @param {FootageRequest[]} requests
 * @param {(requests: FootageRequest[]) => void} onProgress
 * @param {AbortSignal} signal
 */
export async function waitForFootage(requests, onProgress, signal) {
  const isSettled = (/** @type {FootageRequest} */ { state }) => state === "complete" || state === "blocked";
  const refresh = (/** @type {FootageRequest} */ request) => requestJSON("GET", formatRequestPath(request), undefined, signal).catch((error) => {
    if (error instanceof RequestError && error.status >= 400 && error.status < 500) throw error;
    return request;
  });
  while (!requests.every(isSettled)) {
    onProgress(requests);
    await sleep(PROGRESS_INTERVAL_MS);
    signal.throwIfAborted();
    requests = await Promise.all(requests.map((request) => (isSettled(request) ? request : refresh(request))));
  }
}

import { describeProgress } from "../lib/footage-requests.js";
import { formatBytes, formatTime } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";

/**
 * Returns the timeline's text on a camera's footage that is not uploaded: the progress of a request, or else how much has one copy.
 * @param {number} cameraId
 * @param {{backlog_bytes?: number, upload_deferred?: string} | undefined} camera
 * @param {AbortSignal} signal
 */
export async function describeUpload(cameraId, camera, signal) {
  /** @type {{requests: import("../lib/footage-requests.js").FootageRequest[]}} */
  const { requests: [request] } = await requestJSON("GET", `/footage-requests?camera=${cameraId}&limit=1`, undefined, signal);
  if (request && request.state !== "complete") return `Fetching from ${formatTime(Date.parse(request.start))}: ${describeProgress(request)}`;
  if (!camera?.upload_deferred) return "";
  return `${formatBytes(camera.backlog_bytes ?? 0)} has one copy, on the camera. Replay a time to fetch it.`;
}

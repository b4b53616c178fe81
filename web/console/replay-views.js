import { API_PREFIX, getAddresses, getToken } from "../lib/request.js";
import { encodeRange } from "../lib/time-range.js";
import { PLAYER_ID, requestReplay } from "../stream/replay-request.js";

/** The audit log takes a view to last for at most this long after its latest request. */
const KEEPALIVE_INTERVAL_MS = 10_000;

/**
 * Tells the audit log for how long each camera's replay is on the wall. A paused one would otherwise make no request.
 * @param {import("./console.js").Model} model
 */
export function reportReplayViews({ layout, playback }) {
  /** @type {number[]} */
  let cameraIds = [];
  /** @param {number[]} nextIds */
  const setCameras = (nextIds) => {
    for (const id of cameraIds) if (!nextIds.includes(id)) endView(id);
    cameraIds = nextIds;
  };
  for (const subject of [layout, playback]) subject.addObserver(() => setCameras(playback.position === undefined ? [] : layout.cameraIds));
  addEventListener("pagehide", () => cameraIds.forEach(endView));
  setInterval(() => {
    const start = playback.getTime();
    const query = encodeRange({ start, end: start + 1 });
    query.set("track", "event"); // The response then has no pictures.
    // The feed reports a node's failure.
    for (const id of cameraIds) requestReplay(id, query).then((response) => response.arrayBuffer()).catch(() => {});
  }, KEEPALIVE_INTERVAL_MS);
}

/**
 * A node that does not get this request ends the view after its idle timeout.
 * @param {number} cameraId
 */
function endView(cameraId) {
  const request = { method: "DELETE", headers: { Authorization: `Bearer ${getToken()}` }, keepalive: true };
  fetch(`${getAddresses()[0]}${API_PREFIX}/cameras/${cameraId}/replay-view?player=${PLAYER_ID}`, request).catch(() => {});
}

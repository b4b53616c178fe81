// The view in the URL: ?cameras=3,1,7&enlarged=3&time=2030-01-02T03:04:05.678Z&paused
import { raceAddresses } from "../lib/async.js";
import { getAddresses } from "../lib/request.js";
import { INCIDENT_HASH, saveViewUrl, WATCH_HASH_PREFIX } from "../lib/saved-view.js";

/** @import { Model } from "./console.js" */

const MAX_CAMERA_ID = 2 ** 32 - 1;
const REPLAY_UPDATE_INTERVAL_MS = 1000;
/** Browsers allow a write to the clipboard for about 5 s after a click. */
const PROBE_OPTIONS = { delayMs: 300, timeoutMs: 2000 };

/**
 * Returns the path and query of the current view.
 * @param {Model} model
 */
function formatViewUrl({ layout, playback }) {
  const parameters = [
    layout.cameraIds.length > 0 && `cameras=${layout.cameraIds.join(",")}`,
    layout.enlargedId && `enlarged=${layout.enlargedId}`,
    playback.position !== undefined && `time=${new Date(Math.ceil(playback.position)).toISOString()}`,
    playback.isPaused && "paused",
  ];
  const url = new URL(location.pathname, location.origin);
  url.search = parameters.filter(Boolean).join("&");
  return url.pathname + url.search;
}

/**
 * Returns a link to the current view on a node that is ready now. The page's own address is preferred.
 * @param {Model} model
 */
export async function createViewLink(model) {
  const view = formatViewUrl(model);
  const { address } = await raceAddresses([...new Set([location.origin, ...getAddresses()])], async (candidate, signal) => {
    const { ok, status } = await fetch(`${candidate}/readyz`, { method: "HEAD", signal });
    if (!ok) throw new Error(`${candidate} answered with HTTP status ${status}`);
  }, PROBE_OPTIONS).catch(() => ({ address: getAddresses()[0] }));
  return address + view;
}

/** @param {string} text */
function parseCameraIds(text) {
  return text.split(",").map(Number).filter((id) => Number.isInteger(id) && id > 0 && id <= MAX_CAMERA_ID);
}

/**
 * Opens the view of the page's URL, ignoring invalid values, and keeps the URL current from then on.
 * @param {Model} model
 */
export function bindUrl(model) {
  const { layout, playback } = model;
  const parameters = new URLSearchParams(location.search);
  const time = Date.parse(parameters.get("time") ?? "");
  if (time > 0) {
    // Unlike seekTo, this does not depend on the cluster time, which is not known yet.
    playback.pauseAt(time);
    if (!parameters.has("paused")) playback.resume();
  }
  layout.update({ cameraIds: parseCameraIds(parameters.get("cameras") ?? ""), enlargedId: Number(parameters.get("enlarged")) });

  const { hash } = location;
  const isIncident = hash === INCIDENT_HASH;
  const saveView = () => isIncident || saveViewUrl(formatViewUrl(model));
  const updateUrl = () => {
    history.replaceState(null, "", formatViewUrl(model) + (isIncident ? hash : ""));
    saveView();
  };
  saveView();
  layout.addObserver(updateUrl);
  if (hash.startsWith(WATCH_HASH_PREFIX)) dispatchEvent(new CustomEvent("watchcameras", { detail: parseCameraIds(hash.slice(WATCH_HASH_PREFIX.length)) }));
  // Browsers limit the rate of history updates, so a running replay is recorded when it starts and then at intervals.
  setInterval(() => playback.position !== undefined && !playback.isPaused && updateUrl(), REPLAY_UPDATE_INTERVAL_MS);
  let recordedSeekCount = -1;
  playback.addObserver(() => {
    if (playback.isPaused || playback.seekCount !== recordedSeekCount) updateUrl();
    recordedSeekCount = playback.isPaused ? -1 : playback.seekCount;
  });
}

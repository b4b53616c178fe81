import { Playback } from "../console/playback.js";
import { refreshTiles } from "../console/tile-refresh.js";
import { pollRepeatedly } from "../lib/async.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";
import { formatDateTime } from "../lib/format.js";
import { createIcon, createIconButton } from "../lib/icons.js";
import { requestJSON } from "../lib/request.js";
import { parseRange } from "../lib/time-range.js";
import { LiveViewer } from "../stream/live-viewer.js";
import { GuestTile } from "./tile.js";

/**
 * @import { TimeRange } from "../lib/time-range.js"
 * @typedef {{title?: string, cameras: number[], period?: {start: string, end: string}, omit_live?: boolean, audio?: boolean, expires_at: string}} GuestSession
 */

/** The nodes end the streams themselves. This check removes the last picture, and follows changes of the link's cameras. */
const CHECK_INTERVAL_MS = 1000;
/** A replay stays this far behind the present, at which Playback would return to live. */
const LIVE_MARGIN_MS = 2000;

/** @param {GuestSession} session */
export function showPage(session) {
  const playback = new Playback();
  const period = playback.period = session.period && parseRange(session.period);
  if (period && session.omit_live) {
    playback.pauseAt(period.start);
    playback.resume();
  }
  const model = { playback, viewer: session.omit_live ? undefined : new LiveViewer() };
  /** @type {Map<number, GuestTile>} */
  const tiles = new Map();
  const grid = createElement("main", { className: "guest-tiles" });
  const placeholder = createElement("p", { className: "card" }, "This link shows no camera at the moment.");
  /** @param {number[]} cameraIds */
  const showCameras = (cameraIds) => {
    for (const [id, tile] of tiles) {
      if (cameraIds.includes(id) && !tile.hasEnded) continue;
      tile.close();
      tiles.delete(id);
    }
    for (const id of cameraIds.filter((other) => !tiles.has(other))) {
      const number = Math.max(session.cameras.indexOf(id), 0) + 1;
      const tile = new GuestTile(id, model, { name: session.cameras.length > 1 ? `Camera ${number}` : "", hasSound: Boolean(session.audio) });
      tiles.set(id, tile);
      grid.append(tile.element);
    }
    if (tiles.size === 0) grid.append(placeholder);
    else placeholder.remove();
  };
  document.title = session.title || document.title;
  document.body.replaceChildren(
    createElement("header", { className: "guest-header" }, createElement("h1", {}, document.title),
      createElement("span", { className: "muted" }, `Shared until ${formatDateTime(session.expires_at)}`)),
    grid, ...period ? [createControls(playback, period, !session.omit_live)] : [], refreshTiles(tiles, playback));
  showCameras(session.cameras);
  // A refusal with status 401 reloads the page, which then says why.
  pollRepeatedly(async () => showCameras((await requestJSON("GET", "/guest-session")).cameras), { getIntervalMs: () => CHECK_INTERVAL_MS, onError: () => {} });
}

/**
 * @param {Playback} playback
 * @param {TimeRange} period
 * @param {boolean} hasLive
 */
function createControls(playback, period, hasLive) {
  const getEnd = () => Math.max(period.start, Math.min(period.end, getClusterTime() - LIVE_MARGIN_MS));
  /** @param {number} time */
  const playFrom = (time) => {
    playback.seekTo(Math.min(time, getEnd() - 1));
    playback.resume();
  };
  const icons = { pause: createIcon("pause"), play: createIcon("play") };
  const playButton = createIconButton("play", "Play or pause the recording", () => {
    if (playback.position === undefined || playback.position >= period.end) playFrom(period.start);
    else if (playback.isPaused) playback.resume();
    else playback.pauseAt(playback.position);
  });
  const slider = createElement("input", { type: "range", step: "1000", min: String(period.start), ariaLabel: "Time in the recording" });
  let isDragged = false;
  slider.oninput = () => (isDragged = true);
  slider.onchange = () => {
    isDragged = false;
    playFrom(slider.valueAsNumber);
  };
  const liveButton = createElement("button", { type: "button", hidden: !hasLive, onclick: () => playback.returnToLive() }, "Live");
  const renderState = () => {
    const { position, isPaused } = playback;
    if (position !== undefined && position >= period.end && !isPaused) return playback.pauseAt(position);
    const icon = position === undefined || isPaused ? icons.play : icons.pause;
    if (playButton.firstChild !== icon) playButton.replaceChildren(icon);
    liveButton.disabled = position === undefined;
    slider.max = String(getEnd());
    if (!isDragged) slider.valueAsNumber = position ?? getEnd();
  };
  playback.addObserver(renderState);
  slider.onpointerdown = renderState;
  renderState();
  return createElement("footer", { className: "guest-controls" }, playButton, slider, liveButton,
    createElement("p", { className: "muted" }, `Recording from ${formatDateTime(period.start)} to ${formatDateTime(period.end)}`));
}

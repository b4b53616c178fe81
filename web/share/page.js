import { Playback } from "../console/playback.js";
import { refreshTiles } from "../console/tile-refresh.js";
import { pollRepeatedly } from "../lib/async.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";
import { formatDateTime } from "../lib/format.js";
import { createIcon, createIconButton } from "../lib/icons.js";
import { endSession, RequestError, requestJSON } from "../lib/request.js";
import { parseRange } from "../lib/time-range.js";
import { LiveViewer } from "../stream/live-viewer.js";
import { createCard, createRefusalCard, isFinalRefusal } from "./cards.js";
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
  /** Each camera keeps its number and its position while others leave the link and return. */
  let knownIds = session.cameras;
  let card = createCard("");
  /**
   * @param {number[]} cameraIds
   * @param {HTMLDivElement} [emptyCard] Says why there are none.
   */
  const showCameras = (cameraIds, emptyCard = createCard("This link shows no camera at the moment.")) => {
    knownIds = [...new Set([...knownIds, ...cameraIds])];
    for (const [id, tile] of tiles) {
      if (cameraIds.includes(id) && !tile.hasEnded) continue;
      tile.close();
      tiles.delete(id);
    }
    for (const id of cameraIds.filter((other) => !tiles.has(other))) {
      const index = knownIds.indexOf(id);
      const tile = new GuestTile(id, model, { name: knownIds.length > 1 ? `Camera ${index + 1}` : "", hasSound: Boolean(session.audio) });
      grid.insertBefore(tile.element, knownIds.slice(index).map((later) => tiles.get(later)?.element).find(Boolean) ?? null);
      tiles.set(id, tile);
    }
    card.remove();
    if (tiles.size === 0) grid.append(card = emptyCard);
  };
  document.title = session.title || document.title;
  document.body.replaceChildren(
    createElement("header", { className: "guest-header" }, createElement("h1", {}, document.title),
      createElement("span", { className: "muted" }, `Shared until ${formatDateTime(session.expires_at)}`)),
    grid, ...period ? [createControls(playback, period, !session.omit_live)] : [], refreshTiles(tiles, playback));
  showCameras(session.cameras);
  const polling = new AbortController();
  pollRepeatedly(async () => showCameras((await requestJSON("GET", "/guest-session")).cameras), {
    signal: polling.signal,
    getIntervalMs: () => CHECK_INTERVAL_MS,
    onError: (error) => {
      // While no node answers, the marks say how old the pictures are.
      if (error instanceof RequestError && error.status > 0) showCameras([], createRefusalCard(error));
      if (!isFinalRefusal(error)) return;
      polling.abort();
      endSession();
      document.body.replaceChildren(card);
    },
  });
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

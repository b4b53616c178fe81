import { createElement } from "../lib/dom.js";

const STATUS_INTERVAL_MS = 50;
/** A page whose scripts have not run for this long is covered by a warning. */
const WATCHDOG_TIMEOUT_MS = 1000;

/**
 * Keeps tiles in step with playback and their marks current. It returns that warning, which must lie over the tiles.
 * @param {Map<number, {followPlayback: () => void, renderStatus: () => void}>} tiles
 * @param {import("./playback.js").Playback} playback
 */
export function refreshTiles(tiles, playback) {
  const cover = createElement("div", { className: "wall-watchdog", "aria-hidden": "true" }, "Not live: this page is not responding");
  // The compositor runs this animation, so it ends even if a blocked main thread freezes the marks.
  const watchdog = cover.animate({ opacity: [0, 1] }, { duration: WATCHDOG_TIMEOUT_MS, easing: "step-end", fill: "forwards" });
  setInterval(() => (watchdog.currentTime = 0), WATCHDOG_TIMEOUT_MS / 4);
  const renderStatuses = () => tiles.forEach((tile) => tile.renderStatus());
  setInterval(renderStatuses, STATUS_INTERVAL_MS);
  document.addEventListener("visibilitychange", renderStatuses);
  playback.addObserver(() => tiles.forEach((tile) => tile.followPlayback()));
  return cover;
}

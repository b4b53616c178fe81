// The two sources of a tile's pictures, and the rules for their marks.
import { readClock } from "../lib/clock.js";
import { formatCount, formatDuration } from "../lib/format.js";
import { ReplayReader } from "../stream/replay-reader.js";

/** @import { Player } from "../player/player.js" */

/**
 * @typedef {object} FeedStatus
 * @property {"live" | "degraded" | "offline" | "replay"} mark
 * @property {string} warning Why the picture is not the expected one, or empty.
 * @property {string} detail
 * @property {number} [liveUntil] Of a live mark: the time on readClock() by which it must be gone, unless a newer picture is drawn.
 */

/** The promised 1.5 s, less a margin for showing the mark. The Go client uses the same value. */
const MAX_LIVE_AGE_MS = 1400;
/** If the main thread has not removed a live mark by this age, the compositor covers it. */
const MARK_EXPIRY_AGE_MS = 1450;
/** A replayed picture that is this much before the position gets a warning. */
const MAX_REPLAY_LAG_MS = 1500;
/** A seek that is faster than this shows no warning in between. */
const SEEK_WARNING_DELAY_MS = 300;

/** @type {Record<string, string>} */
export const RECORDING_STATE_LABELS = {
  saved: "Saved",
  not_uploaded: "Still uploading",
  never_captured: "Not recorded",
  expired: "Expired",
  unavailable: "Storage unavailable",
};

export class LiveFeed {
  #viewer;
  #player;
  #subscription;

  /**
   * @param {import("../stream/live-viewer.js").LiveViewer} viewer
   * @param {number} cameraId
   * @param {Player} player
   */
  constructor(viewer, cameraId, player) {
    this.#viewer = viewer;
    this.#player = player;
    player.start();
    this.#subscription = viewer.subscribe(cameraId, (frame) => player.addFrame(frame));
  }

  /**
   * The mark depends on the picture that was drawn, not on what the socket delivered, so it also
   * covers a slow decoder. A hidden page is never live: its timers may stop at any time.
   * @returns {FeedStatus}
   */
  getStatus() {
    const { isOffline, endReason, gapCount } = this.#subscription;
    const earliestCapture = this.#player.picture?.earliestCapture ?? -Infinity;
    const age = Math.max(0, readClock() - earliestCapture);
    const gaps = formatCount(gapCount, "gap");
    if (age <= MAX_LIVE_AGE_MS && !document.hidden) {
      return { mark: "live", warning: "", detail: `Delay ${(Math.ceil(age / 100) / 10).toFixed(1)} s · ${gaps}`, liveUntil: earliestCapture + MARK_EXPIRY_AGE_MS };
    }
    const cause = endReason || describeDecodingError(this.#player) || (isOffline ? "Camera offline" : "");
    const ageText = age < Infinity ? `Picture is ${formatDuration(age)} old` : "";
    const warning = [cause, ageText].filter(Boolean).join("\n") || "Waiting for video";
    return { mark: isOffline ? "offline" : "degraded", warning, detail: gaps };
  }

  close() {
    this.#viewer.unsubscribe(this.#subscription);
  }
}

export class ReplayFeed {
  #playback;
  #player;
  #reader;
  #startedAt = readClock();

  /**
   * @param {import("./playback.js").Playback} playback
   * @param {number} cameraId
   * @param {Player} player
   */
  constructor(playback, cameraId, player) {
    this.#playback = playback;
    this.#player = player;
    player.start(playback.getTime());
    this.#reader = new ReplayReader(cameraId, playback.getTime(), (frame) => player.addFrame(frame));
  }

  followPlayback() {
    this.#reader.setPosition(this.#playback.getTime());
    this.#player.setPosition(this.#playback.getTime());
  }

  getNextPictureTime() {
    return this.#reader.getNextPictureTime();
  }

  /** @returns {FeedStatus} */
  getStatus() {
    const { isPaused, speed } = this.#playback;
    const lag = this.#playback.getTime() - (this.#player.picture?.time ?? -Infinity);
    const cause = RECORDING_STATE_LABELS[this.#reader.getGapReason() ?? ""] || this.#reader.errorMessage || describeDecodingError(this.#player);
    const isLate = lag > MAX_REPLAY_LAG_MS * (cause ? 1 : Math.max(speed, 1)) && readClock() - this.#startedAt > SEEK_WARNING_DELAY_MS;
    return { mark: "replay", warning: isLate ? cause || "Loading the recording" : "", detail: isPaused ? "Paused" : `${speed}× speed` };
  }

  close() {
    this.#reader.close();
  }
}

/** @param {Player} player */
function describeDecodingError({ errorMessage }) {
  return errorMessage && `Cannot decode the video (${errorMessage})`;
}

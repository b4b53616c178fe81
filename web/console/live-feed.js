import { readClock } from "../lib/clock.js";
import { formatCount, formatDuration } from "../lib/format.js";
import { DecoderBudget, DecoderLoad } from "../player/decoder-load.js";
import { LivePlayout } from "../player/live-playout.js";
import { describeDecodingError, describeSound, UNSUPPORTED_CODEC_MESSAGE } from "./feeds.js";

/** @import { Frame } from "../stream/records.js" */

/** The promised 1.5 s, less a margin for showing the mark. The Go client uses the same value. */
const MAX_LIVE_AGE_MS = 1400;
/** If the main thread has not removed a live mark by this age, the compositor covers it. */
const MARK_EXPIRY_AGE_MS = 1450;
/** @type {Record<string, string>} By the subscription's bandwidthLimit. */
const BANDWIDTH_MESSAGES = {
  keyframes: "Too many viewers: still pictures only",
  refused: "Too many viewers: video starts when the server has bandwidth",
};

const decoderBudget = new DecoderBudget();

/** A tile's live pictures and sound, and the rule for its mark. */
export class LiveFeed {
  #viewer;
  #player;
  #subscription;
  #decoderLoad = new DecoderLoad(decoderBudget);
  #playout = new LivePlayout((frame) => this.#submitFrame(frame));

  /**
   * @param {import("../stream/live-viewer.js").LiveViewer} viewer
   * @param {number} cameraId
   * @param {import("../player/player.js").Player} player
   */
  constructor(viewer, cameraId, player) {
    this.#viewer = viewer;
    this.#player = player;
    player.start();
    player.onPicture = (picture) => {
      this.#playout.recordDrawDuration(readClock() - (picture.submittedAt ?? Infinity));
      this.#decoderLoad.recordPicture(readClock(), picture);
      viewer.setOptions(this.#subscription, { isDecoderLimited: this.#decoderLoad.isLimited });
    };
    this.#subscription = viewer.subscribe(cameraId, (frame) => this.#playout.addFrame(frame));
    player.onCodecsChange = () => viewer.setOptions(this.#subscription, { codecs: player.codecs });
    player.onCodecsChange();
  }

  /** Whether the node has refused or ended the subscription. */
  get hasEnded() {
    return this.#subscription.endReason !== "";
  }

  /**
   * @param {boolean} isAudible
   * @param {boolean} hasLowestDelay
   */
  followPlayback(isAudible, hasLowestDelay) {
    this.#playout.setOptions({ isAudible, hasLowestDelay });
    this.#viewer.setOptions(this.#subscription, { hasAudio: isAudible });
  }

  /**
   * The mark depends on the picture that was drawn, not on what the socket delivered, so it also
   * covers a slow decoder. A hidden page is never live: its timers may stop at any time.
   * @returns {import("./feeds.js").FeedStatus}
   */
  getStatus() {
    const { isOffline, endReason, gapCount, hasUnsupportedCodec, bandwidthLimit = "" } = this.#subscription;
    const earliestCapture = this.#player.picture?.earliestCapture ?? -Infinity;
    const age = Math.max(0, readClock() - earliestCapture);
    const sound = describeSound(this.#playout.audio);
    const gaps = formatCount(gapCount, "gap");
    if (age <= MAX_LIVE_AGE_MS && !document.hidden) {
      const detail = `${hasUnsupportedCodec ? "No H.265 decoder · " : ""}${sound}Delay ${(Math.ceil(age / 100) / 10).toFixed(1)} s · ${gaps}`;
      return { mark: "live", warning: "", detail, liveUntil: earliestCapture + MARK_EXPIRY_AGE_MS };
    }
    const cause = endReason || describeDecodingError(this.#player) || (isOffline ? "Camera offline" : "") || BANDWIDTH_MESSAGES[bandwidthLimit]
      || (hasUnsupportedCodec && !this.#subscription.isOnLowRate ? UNSUPPORTED_CODEC_MESSAGE : "");
    const ageText = age < Infinity ? `Picture is ${formatDuration(age)} old` : "";
    const warning = [cause, ageText].filter(Boolean).join("\n") || "Waiting for video";
    return { mark: isOffline ? "offline" : "degraded", warning, detail: sound + gaps };
  }

  close() {
    this.#player.onPicture = this.#player.onCodecsChange = undefined;
    this.#playout.close();
    this.#viewer.unsubscribe(this.#subscription);
  }

  /** @param {Frame} frame */
  #submitFrame(frame) {
    frame.picture.submittedAt = readClock();
    this.#player.addFrame(frame);
  }
}

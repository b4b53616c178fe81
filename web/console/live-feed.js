import { readClock } from "../lib/clock.js";
import { formatCount, formatDuration } from "../lib/format.js";
import { DecoderBudget, DecoderLoad } from "../player/decoder-load.js";
import { LivePlayout } from "../player/live-playout.js";
import { describeDecodingError, describeSound, MAX_KEYFRAME_AGE_MS, UNSUPPORTED_CODEC_MESSAGE } from "./feeds.js";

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
  /** @type {import("./tile-size.js").PictureSize} */
  #size = "large";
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
      this.#chooseVideo();
    };
    this.#subscription = viewer.subscribe(cameraId, (frame) => this.#playout.addFrame(frame));
    player.onCodecsChange = () => viewer.setOptions(this.#subscription, { codecs: player.codecs });
    player.onCodecsChange();
  }

  /** Whether the node has refused or ended the subscription. */
  get hasEnded() {
    return this.#subscription.endReason !== "";
  }

  /** @param {import("./feeds.js").FeedOptions} options */
  followPlayback({ isAudible, hasLowestDelay, size }) {
    this.#size = size;
    this.#chooseVideo();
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
    const { isKeyframesOnly } = this.#subscription.options;
    // Such a feed would be live for a moment after each keyframe, so its mark would flash.
    if (isKeyframesOnly && age <= MAX_KEYFRAME_AGE_MS && !isOffline && !document.hidden) return { mark: "degraded", warning: "", detail: sound + gaps, isKeyframesOnly };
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

  /** A small picture takes the low rate. If the camera has none, and this computer is too slow for its main video, it takes keyframes. */
  #chooseVideo() {
    const { isLimited } = this.#decoderLoad;
    this.#viewer.setOptions(this.#subscription, {
      isDecoderLimited: isLimited || this.#size !== "large",
      isKeyframesOnly: this.#size === "hidden" || (this.#size === "small" && isLimited && !this.#subscription.isOnLowRate),
    });
  }

  /** @param {Frame} frame */
  #submitFrame(frame) {
    frame.picture.submittedAt = readClock();
    this.#player.addFrame(frame);
  }
}

// What the live and the replayed feed of a tile have in common.
import { DECODABLE_CODECS } from "../player/codecs.js";

/**
 * @typedef {object} FeedStatus
 * @property {"live" | "degraded" | "offline" | "replay"} mark
 * @property {string} warning Why the picture is not the expected one, or empty.
 * @property {string} detail
 * @property {boolean} [isKeyframesOnly] The feed leaves out the pictures between keyframes, to save decoding time.
 * @property {number} [liveUntil] Of a live mark: the time on readClock() by which it must be gone, unless a newer picture is drawn.
 */

/**
 * @typedef {object} FeedOptions
 * @property {boolean} isAudible
 * @property {boolean} hasLowestDelay
 * @property {import("./tile-size.js").PictureSize} size
 */

/** The age up to which the picture of a feed of keyframes needs no warning beside its mark. */
export const MAX_KEYFRAME_AGE_MS = 10_000;

export const UNSUPPORTED_CODEC_MESSAGE = DECODABLE_CODECS.includes("h265")
  ? "This browser cannot decode this camera's H.265 profile or size. Have the camera set to H.265 Main, 8-bit 4:2:0, or to H.264."
  : "This browser cannot decode H.265. Use Chrome or Edge on a computer with an H.265 decoder, or have the camera's main or low-rate video set to H.264.";

/** @type {Record<string, string>} */
export const RECORDING_STATE_LABELS = {
  saved: "Saved",
  low_rate: "Low quality only",
  not_uploaded: "Not uploaded yet",
  never_captured: "Not recorded",
  never_connected: "Never connected",
  lost: "Lost",
  unknown: "No footage",
  expired: "Expired",
  unavailable: "Storage unavailable",
};

/**
 * Returns the prefix of a feed's detail that says why an audible feed is silent, or "".
 * @param {import("../player/audio-player.js").AudioPlayer | undefined} audio
 */
export function describeSound(audio) {
  if (!audio || audio.isPlaying) return "";
  return audio.errorMessage ? `Cannot play the sound (${audio.errorMessage}) · ` : "No sound · ";
}

/** @param {import("../player/player.js").Player} player */
export function describeDecodingError({ errorMessage }) {
  return errorMessage && `Cannot decode the video (${errorMessage}). Set the encoder to H.264 Main or High profile or to H.265 Main, 8-bit 4:2:0.`;
}

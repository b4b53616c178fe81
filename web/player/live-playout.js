import { readClock } from "../lib/clock.js";
import { AudioPlayer } from "./audio-player.js";

/** @import { Frame } from "../stream/records.js" */

const RELEASE_INTERVAL_MS = 10;
/** The delay exceeds the age of arriving frames by this much, for jitter and the audio device's latency. */
const MARGIN_MS = 200;
/** The delay leaves room below the age at which a picture is no longer live. */
const MAX_DELAY_MS = 1100;
/** How fast the delay shrinks, as a share of real time. The audio follows by resampling, so none is skipped. */
const DECAY_RATE = 0.02;
/** The typical time to decode and draw a picture. */
const DRAW_DURATION_MS = 25;

/**
 * The jitter buffer of the feed that is listened to. Sound needs a steady delay, so pictures wait for the same.
 * Its clock is that of Picture.earliestCapture.
 */
export class LivePlayout {
  audio = new AudioPlayer(() => readClock() - Math.max(this.#delayMs, this.#audioDelayMs));
  #onVideoFrame;
  /** @type {Frame[]} */
  #heldFrames = [];
  #delayMs = 0;
  /** What the audio alone needs. It has no limit: sound that is too late for a live picture still plays. */
  #audioDelayMs = 0;
  #decayedAt = readClock();
  #newestPictureAt = readClock() - MAX_DELAY_MS;
  #timer = setInterval(() => this.#releaseFrames(), RELEASE_INTERVAL_MS);

  /** @param {(frame: Frame) => void} onVideoFrame */
  constructor(onVideoFrame) {
    this.#onVideoFrame = onVideoFrame;
  }

  /** @param {Frame} frame */
  addFrame(frame) {
    const capturedAt = frame.picture.earliestCapture ?? 0;
    const requiredDelayMs = readClock() - capturedAt + MARGIN_MS;
    // A track starts with cached frames, which are old without being late.
    const isCached = capturedAt <= this.#newestPictureAt - (frame.track === "audio" ? 2 * MARGIN_MS : 0);
    if (!isCached) this.#delayMs = Math.min(Math.max(this.#delayMs, requiredDelayMs), MAX_DELAY_MS);
    if (frame.track === "audio") {
      if (!isCached) this.#audioDelayMs = Math.min(Math.max(this.#audioDelayMs, requiredDelayMs - MARGIN_MS / 2), requiredDelayMs + MARGIN_MS);
      this.audio.addPacket(capturedAt, frame.payload);
    } else {
      this.#newestPictureAt = Math.max(this.#newestPictureAt, capturedAt);
      this.#heldFrames.push(frame);
    }
    this.#releaseFrames();
  }

  /** Stops the sound and releases the pictures that wait. */
  close() {
    clearInterval(this.#timer);
    this.audio.close();
    for (const frame of this.#heldFrames.splice(0)) this.#onVideoFrame(frame);
  }

  #releaseFrames() {
    const now = readClock();
    this.#delayMs -= (now - this.#decayedAt) * DECAY_RATE;
    this.#audioDelayMs -= (now - this.#decayedAt) * DECAY_RATE;
    this.#decayedAt = now;
    const dueTime = now - this.#delayMs + DRAW_DURATION_MS;
    while ((this.#heldFrames[0]?.picture.earliestCapture ?? Infinity) <= dueTime) this.#onVideoFrame(this.#heldFrames.splice(0, 1)[0]);
  }
}

import { readClock } from "../lib/clock.js";
import { AudioPlayer } from "./audio-player.js";

/** @import { Frame } from "../stream/records.js" */

const RELEASE_INTERVAL_MS = 10;
/** The delay exceeds the age of arriving frames by this much, for jitter and the audio device's latency. */
const MARGIN_MS = 200;
/** The delay includes Picture.sourceDelayMs, and leaves room below the age at which a picture is no longer live. */
const MAX_DELAY_MS = 1300;
/** Pictures that are late for less than this, as at a change of rate, catch up without a pause in the sound. */
const LATENESS_WINDOW_MS = 500;
/** A stream starts with its last cached packet, which is not played if it is older than this. */
const MAX_AUDIO_AGE_MS = 3000;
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
  /** What the audio alone needs. It may exceed MAX_DELAY_MS: sound that is too late for a live picture still plays. */
  #audioDelayMs = 0;
  #decayedAt = readClock();
  /** The least delay that the pictures since start have needed. */
  #window = { start: Infinity, minDelayMs: Infinity };
  #timer = setInterval(() => this.#releaseFrames(), RELEASE_INTERVAL_MS);

  /** @param {(frame: Frame) => void} onVideoFrame */
  constructor(onVideoFrame) {
    this.#onVideoFrame = onVideoFrame;
  }

  /** @param {Frame} frame */
  addFrame(frame) {
    const now = readClock();
    const capturedAt = frame.picture.earliestCapture ?? 0;
    const requiredDelayMs = now - capturedAt + MARGIN_MS;
    if (frame.isVideo) {
      this.#heldFrames.push(frame);
      this.#window = { start: Math.min(this.#window.start, now), minDelayMs: Math.min(this.#window.minDelayMs, requiredDelayMs) };
    } else if (now - capturedAt < MAX_AUDIO_AGE_MS + (frame.picture.sourceDelayMs ?? 0)) {
      this.#raiseDelay(requiredDelayMs);
      this.#audioDelayMs = Math.min(Math.max(this.#audioDelayMs, requiredDelayMs - MARGIN_MS / 2), requiredDelayMs + MARGIN_MS);
      this.audio.addPacket(capturedAt, frame.payload);
    }
    if (now - this.#window.start >= LATENESS_WINDOW_MS) {
      this.#raiseDelay(this.#window.minDelayMs);
      this.#window = { start: Infinity, minDelayMs: Infinity };
    }
    this.#releaseFrames();
  }

  /** Stops the sound and releases the pictures that wait. */
  close() {
    clearInterval(this.#timer);
    this.audio.close();
    for (const frame of this.#heldFrames.splice(0)) this.#onVideoFrame(frame);
  }

  /** @param {number} requiredDelayMs */
  #raiseDelay(requiredDelayMs) {
    this.#delayMs = Math.min(Math.max(this.#delayMs, requiredDelayMs), MAX_DELAY_MS);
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

import { readClock } from "../lib/clock.js";
import { AudioPlayer } from "./audio-player.js";
import { MAX_AGE_DECAY, MAX_PLAYOUT_AGE_MS, Playout } from "./playout.js";

/** @import { Frame } from "../stream/records.js" */

/** Sound is due this long after it arrives, for its jitter and the audio device's latency. Half of it is the minimum. */
const AUDIO_MARGIN_MS = 175;
/** A stream starts with its last cached packet, which is not played if it is older than this. */
const MAX_AUDIO_AGE_MS = 3000;
/** The typical time to decode and draw a picture. */
const DRAW_DURATION_MS = 25;
/** The factor by which the peak of that time shrinks with each picture. */
const PEAK_DECAY_FACTOR = 0.99;

/** One live feed's jitter buffer. It holds encoded frames until Playout says that they are due, and plays the sound in step. */
export class LivePlayout {
  /** @type {AudioPlayer | undefined} It exists while the feed is audible. */
  audio;
  #onVideoFrame;
  #playout = new Playout();
  #hasLowestDelay = false;
  /** @type {{frame: Frame, dueTime: number, ageMs: number}[]} In order of dueTime. */
  #heldFrames = [];
  /** The age at which sound plays. It may exceed the limit for pictures: sound that is too late for them still plays. */
  #audioAge = { ageMs: 0, updatedAt: 0 };
  #peakDrawDurationMs = 0;
  /** The earliestCapture of the last picture that was released. */
  #releasedCapture = Infinity;
  #timer = 0;

  /** @param {(frame: Frame) => void} onVideoFrame */
  constructor(onVideoFrame) {
    this.#onVideoFrame = onVideoFrame;
  }

  /** @param {{isAudible: boolean, hasLowestDelay: boolean}} options With hasLowestDelay, no picture waits. */
  setOptions({ isAudible, hasLowestDelay }) {
    if (hasLowestDelay !== this.#hasLowestDelay) this.#audioAge.ageMs = 0;
    this.#hasLowestDelay = hasLowestDelay;
    if (!isAudible) this.audio?.close();
    this.audio = isAudible ? this.audio ?? new AudioPlayer(() => readClock() - this.#getAudioAge() - DRAW_DURATION_MS) : undefined;
    this.#releaseFrames();
  }

  /** @param {Frame} frame */
  addFrame(frame) {
    if (frame.isVideo) this.#holdPicture(frame);
    else if (frame.track === "audio") this.#addAudio(frame);
    this.#releaseFrames();
  }

  /**
   * Pictures wait less at the limit of their age if this computer is slow, so that they are still live when drawn.
   * @param {number} durationMs From a picture's release to its drawing.
   */
  recordDrawDuration(durationMs) {
    this.#peakDrawDurationMs = Math.max(durationMs, this.#peakDrawDurationMs * PEAK_DECAY_FACTOR);
  }

  close() {
    clearTimeout(this.#timer);
    this.audio?.close();
  }

  /** @param {Frame} frame */
  #holdPicture(frame) {
    const displayTime = this.#playout.schedulePicture(frame.picture);
    frame.picture.isHidden = displayTime === undefined;
    // A hidden frame waits only for its own track, so that the decoder has caught up when the first picture is due.
    const dueTime = displayTime ?? this.#heldFrames.findLast((held) => held.frame.track === frame.track)?.dueTime ?? -Infinity;
    const ageMs = Math.min((displayTime ?? -Infinity) - (frame.picture.earliestCapture ?? 0), this.#playout.ageMs);
    this.#heldFrames.splice(this.#heldFrames.findLastIndex((held) => held.dueTime <= dueTime) + 1, 0, { frame, dueTime, ageMs });
  }

  /** @param {Frame} frame */
  #addAudio({ payload, picture: { earliestCapture = 0, receivedAt = 0, sourceDelayMs = 0 } }) {
    const ageMs = receivedAt - earliestCapture;
    if (!this.audio || ageMs >= MAX_AUDIO_AGE_MS + sourceDelayMs) return;
    this.#playout.raiseAge(ageMs + AUDIO_MARGIN_MS);
    this.#limitAudioAge(ageMs + AUDIO_MARGIN_MS / 2, Math.max(ageMs, this.#hasLowestDelay ? 0 : this.#playout.ageMs) + AUDIO_MARGIN_MS);
    this.audio.addPacket(earliestCapture, payload);
  }

  #getAudioAge() {
    return this.#audioAge.ageMs - (readClock() - this.#audioAge.updatedAt) * MAX_AGE_DECAY;
  }

  /**
   * @param {number} minAgeMs
   * @param {number} maxAgeMs
   */
  #limitAudioAge(minAgeMs, maxAgeMs) {
    this.#audioAge = { ageMs: Math.min(Math.max(this.#getAudioAge(), minAgeMs), maxAgeMs), updatedAt: readClock() };
  }

  #releaseFrames() {
    clearTimeout(this.#timer);
    while (this.#heldFrames.length > 0) {
      const [{ frame, dueTime, ageMs }] = this.#heldFrames;
      const { earliestCapture = 0, isHidden } = frame.picture;
      if (!this.#hasLowestDelay) {
        const waitMs = Math.ceil(Math.min(dueTime, this.#releasedCapture + MAX_PLAYOUT_AGE_MS - this.#peakDrawDurationMs) - readClock());
        if (waitMs > 0) {
          this.#timer = setTimeout(() => this.#releaseFrames(), waitMs);
          return;
        }
        this.#limitAudioAge(Math.min(ageMs, readClock() - earliestCapture), Infinity);
      }
      if (!isHidden) this.#releasedCapture = earliestCapture;
      this.#heldFrames.shift();
      this.#onVideoFrame(frame);
    }
  }
}

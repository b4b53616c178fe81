// The rules of docs/viewer-protocol.md that decide whether and when a live picture is shown.

/** @import { Picture } from "../stream/records.js" */

/** 100 ms below the age at which a picture is no longer marked live. */
export const MAX_PLAYOUT_AGE_MS = 1300;
/** Of the moving averages of the ages at arrival. */
const MEAN_TIME_CONSTANT_MS = 1000;
const VARIANCE_TIME_CONSTANT_MS = 5000;
/** The distance of the target age from the mean age at arrival. */
const DEVIATION_COUNT = 3.5;
/** The further distance on the low rate. */
const RESERVE_DEVIATION_COUNT = 8;
/** The playout age changes by at most these shares of the capture time that passes. */
const MAX_AGE_GROWTH = 0.25;
export const MAX_AGE_DECAY = 0.04;
/** Spreads a gap in the capture times, as at a change of track, over several pictures. */
const MAX_INTERVAL_EXTENSION_MS = 60;

/**
 * A picture of the other track that may be older than the screen is not shown.
 * @param {Picture} picture
 * @param {Picture | undefined} displayed
 */
export function replacesPicture(picture, displayed) {
  const { earliestCapture = 0, sourceDelayMs = 0 } = picture;
  if (!displayed || picture.isLowRate === displayed.isLowRate || earliestCapture > (displayed.receivedAt ?? Infinity)) return true;
  const leadMs = Math.min(picture.time - displayed.time, earliestCapture - (displayed.earliestCapture ?? 0));
  return picture.run === displayed.run && picture.isTimeSettled && displayed.isTimeSettled && leadMs >= sourceDelayMs;
}

/**
 * The schedule of one feed's jitter buffer. Ages count from Picture.earliestCapture. internal/media/playout.go is the
 * same rule, and its test vectors hold both to it.
 */
export class Playout {
  /** The age at which frames are due. */
  ageMs = 0;
  /** @type {Picture | undefined} */
  #newest;
  #isJoined = false;
  #firstArrival = 0;
  #displayTime = 0;
  #captureIntervalMs = 0;
  #meanAgeMs = 0;
  /** It counts only the ages above the mean. */
  #upperVariance = 0;

  /**
   * Returns the time at which to show picture, or undefined if it is only decoded.
   * @param {Picture} picture
   */
  schedulePicture(picture) {
    const previous = this.#newest;
    if (!replacesPicture(picture, previous)) return undefined;
    this.#newest = picture;
    const { earliestCapture = 0, receivedAt = 0, sourceDelayMs = 0 } = picture;
    const { earliestCapture: previousCapture = 0, receivedAt: previousArrival = -Infinity } = previous ?? {};
    // After an outage that outlasts the averages, the feed resumes with a cached GOP, as at a join.
    if (receivedAt - previousArrival > VARIANCE_TIME_CONSTANT_MS) {
      this.#isJoined = false;
      this.ageMs = this.#captureIntervalMs = this.#meanAgeMs = this.#upperVariance = 0;
      return (this.#firstArrival = this.#displayTime = receivedAt);
    }
    const intervalMs = Math.max(earliestCapture - previousCapture, 0);
    // Ages fall until the cached GOP, and the frames that queued behind it, have arrived.
    this.#isJoined ||= earliestCapture + sourceDelayMs > this.#firstArrival && receivedAt - previousArrival >= intervalMs;
    if (this.#isJoined) this.#updateAge(picture, intervalMs);
    const dueTime = Math.min(
      earliestCapture + this.ageMs,
      previousCapture + MAX_PLAYOUT_AGE_MS,
      this.#displayTime + Math.min(intervalMs, this.#captureIntervalMs) + MAX_INTERVAL_EXTENSION_MS);
    this.#captureIntervalMs = intervalMs;
    this.#displayTime = Math.max(dueTime, receivedAt, this.#displayTime);
    return this.#displayTime;
  }

  /** @param {number} minAgeMs */
  raiseAge(minAgeMs) {
    this.ageMs = Math.min(Math.max(this.ageMs, minAgeMs), MAX_PLAYOUT_AGE_MS);
  }

  /**
   * @param {Picture} picture
   * @param {number} intervalMs
   */
  #updateAge({ earliestCapture = 0, receivedAt = 0, sourceDelayMs = 0, isLowRate }, intervalMs) {
    const arrivalAgeMs = Math.min(receivedAt - earliestCapture, MAX_PLAYOUT_AGE_MS);
    this.#meanAgeMs ||= arrivalAgeMs;
    this.#meanAgeMs += (arrivalAgeMs - this.#meanAgeMs) * Math.min(intervalMs / MEAN_TIME_CONSTANT_MS, 1);
    const excessMs = Math.max(arrivalAgeMs - this.#meanAgeMs, 0);
    this.#upperVariance += (excessMs ** 2 - this.#upperVariance) * Math.min(intervalMs / VARIANCE_TIME_CONSTANT_MS, 1);
    const deviationMs = Math.sqrt(this.#upperVariance);
    // replacesPicture skips sourceDelayMs of video on the return to the main rate.
    const reserveMs = isLowRate ? Math.min(RESERVE_DEVIATION_COUNT * deviationMs, sourceDelayMs) : 0;
    const changeMs = this.#meanAgeMs + DEVIATION_COUNT * deviationMs + reserveMs - this.ageMs;
    this.ageMs += Math.min(Math.max(changeMs, -MAX_AGE_DECAY * intervalMs), MAX_AGE_GROWTH * intervalMs);
    this.raiseAge(arrivalAgeMs);
  }
}

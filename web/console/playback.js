import { getClusterTime } from "../lib/clock.js";
import { Observable } from "./observable.js";

export const SPEEDS = [0.5, 1, 2, 4, 8];
/** Fast replay returns to live this close to the present, where the recording ends. */
const LIVE_EDGE_MS = 2000;
/** The most that one animation frame advances, so that replay waits while the page is hidden. */
const MAX_TICK_MS = 500;

/** The one clock that every feed on the wall follows, so that replays stay in step. */
export class Playback extends Observable {
  /** @type {number | undefined} The replay position in Unix milliseconds, or undefined when live. */
  position;
  speed = 1;
  isPaused = false;
  /** Rises whenever feeds must restart. In between, the position only moves forward. */
  seekCount = 0;
  /** The one camera whose sound plays, or 0. */
  audibleId = 0;
  /** @type {Set<number>} The cameras whose live pictures skip the jitter buffer. */
  lowestDelayIds = new Set();
  /** @type {import("../lib/time-range.js").TimeRange | undefined} The only recording that may be requested, on the page of a share link. */
  period;
  #animationFrame = 0;

  /** Returns the time that the wall shows. */
  getTime() {
    return this.position ?? getClusterTime();
  }

  /** @param {number} time Unix milliseconds. The present or later returns to live. */
  seekTo(time) {
    if (time >= getClusterTime()) return this.returnToLive();
    this.position = Math.max(time, 0);
    this.seekCount++;
    this.#applyChange();
  }

  returnToLive() {
    if (this.position !== undefined) this.seekCount++;
    this.position = undefined;
    this.speed = 1;
    this.isPaused = false;
    this.#applyChange();
  }

  /**
   * Pauses at time. A step forward keeps the frames that the feeds have read.
   * @param {number} time
   */
  pauseAt(time) {
    this.isPaused = true;
    if (this.position === undefined || time < this.position) this.seekCount++;
    this.position = time;
    this.#applyChange();
  }

  resume() {
    this.isPaused = false;
    this.#applyChange();
  }

  /** @param {number | undefined} speed One of SPEEDS. It has no effect when live or undefined. */
  setSpeed(speed) {
    if (speed && this.position !== undefined) this.speed = speed;
    this.notifyObservers();
  }

  /** @param {number} cameraId */
  toggleSound(cameraId) {
    this.audibleId = this.audibleId === cameraId ? 0 : cameraId;
    this.notifyObservers();
  }

  /** @param {number} cameraId */
  toggleLowestDelay(cameraId) {
    if (!this.lowestDelayIds.delete(cameraId)) this.lowestDelayIds.add(cameraId);
    this.notifyObservers();
  }

  #applyChange() {
    cancelAnimationFrame(this.#animationFrame);
    const { position } = this;
    const changedAt = performance.now();
    if (position !== undefined && !this.isPaused) {
      this.#animationFrame = requestAnimationFrame(() => {
        this.position = position + Math.min(performance.now() - changedAt, MAX_TICK_MS) * this.speed;
        if (this.speed > 1 && this.position > getClusterTime() - LIVE_EDGE_MS) this.returnToLive();
        else this.#applyChange();
      });
    }
    this.notifyObservers();
  }
}

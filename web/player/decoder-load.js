/** @import { Picture } from "../stream/records.js" */

/** A decoder is overloaded when its pictures take longer than this to reach the screen, for OVERLOAD_DURATION_MS. */
const MAX_DECODE_DELAY_MS = 400;
const OVERLOAD_DURATION_MS = 300;
/** A track starts with a burst of up to one GOP, whose delay is no sign of overload. */
const START_DURATION_MS = 1000;
/** The time from an overload to the next trial of the main video doubles, between these limits, while trials fail. */
const MIN_BACKOFF_MS = 15_000;
const MAX_BACKOFF_MS = 240_000;
/** The time between the trials of two feeds. */
const TRIAL_INTERVAL_MS = 4000;

/** Lets a page's limited feeds try their main video one at a time, since they share its processor. */
export class DecoderBudget {
  #backoffMs = MIN_BACKOFF_MS;
  #nextTrialAt = 0;
  #lastTrialAt = -Infinity;

  /** @param {number} now */
  recordOverload(now) {
    if (now - this.#lastTrialAt < MIN_BACKOFF_MS) this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
    else if (now - this.#nextTrialAt > MAX_BACKOFF_MS) this.#backoffMs = MIN_BACKOFF_MS;
    this.#lastTrialAt = -Infinity;
    this.#nextTrialAt = now + this.#backoffMs;
  }

  /**
   * Returns whether a feed may try now.
   * @param {number} now
   */
  claimTrial(now) {
    if (now < this.#nextTrialAt) return false;
    this.#lastTrialAt = now;
    this.#nextTrialAt = now + TRIAL_INTERVAL_MS;
    return true;
  }
}

/** Decides whether this computer is too slow for one feed's main video. */
export class DecoderLoad {
  isLimited = false;
  #budget;
  #mainStartedAt = Infinity;
  #lateSince = Infinity;

  /** @param {DecoderBudget} budget */
  constructor(budget) {
    this.#budget = budget;
  }

  /**
   * @param {number} now
   * @param {Picture} picture It has just been drawn.
   */
  recordPicture(now, { isLowRate, submittedAt = now }) {
    this.#mainStartedAt = isLowRate ? Infinity : Math.min(this.#mainStartedAt, submittedAt);
    const isLate = now - submittedAt > MAX_DECODE_DELAY_MS && submittedAt - this.#mainStartedAt > START_DURATION_MS;
    this.#lateSince = isLate ? Math.min(this.#lateSince, now) : Infinity;
    if (this.isLimited) {
      this.isLimited = !this.#budget.claimTrial(now);
    } else if (now - this.#lateSince >= OVERLOAD_DURATION_MS) {
      this.isLimited = true;
      this.#budget.recordOverload(now);
    }
  }
}

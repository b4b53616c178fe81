import { readClock } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";

/** Exceeds the longest time for which a picture is live. */
const ANIMATION_DURATION_MS = 2000;
/** The deadline moves later only by this much at a time, or when it is this near: each move costs a commit to the compositor. */
const RENEWAL_STEP_MS = 250;

/**
 * Covers a live mark with a degraded one at a deadline. The compositor runs the animation, so this
 * happens even while the main thread is blocked and cannot change the mark itself.
 */
export class MarkExpiry {
  element = createElement("span", { className: "mark-expiry", "aria-hidden": "true" });
  #animation = new Animation(new KeyframeEffect(this.element, { opacity: [0, 1] }, { duration: ANIMATION_DURATION_MS, easing: "step-end", fill: "forwards" }));
  #deadline = Infinity;

  /** @param {number} deadline On readClock(), or Infinity if the mark is not live. */
  setDeadline(deadline) {
    const now = readClock();
    const extension = deadline - this.#deadline;
    if (deadline === this.#deadline || (extension > 0 && extension < RENEWAL_STEP_MS && this.#deadline - now > RENEWAL_STEP_MS)) return;
    this.#deadline = deadline;
    if (deadline === Infinity) this.#animation.cancel();
    else this.#animation.startTime = performance.now() + (deadline - now) - ANIMATION_DURATION_MS;
  }
}

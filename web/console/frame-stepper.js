import { sleep } from "../lib/async.js";
import { getClusterTime } from "../lib/clock.js";
import { requestJSON } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { FrameBuffer } from "../stream/frame-buffer.js";
import { readReplay } from "../stream/replay-request.js";

/** Pictures are listed this far to both sides of a time. */
const WINDOW_MS = 2000;
/** A step crosses a gap of up to this duration. */
const MAX_GAP_MS = 86_400_000;
/** A picture that was shown live is in the recording within this time, which is polled meanwhile. */
const COMMIT_TIMEOUT_MS = 4000;
const COMMIT_POLL_INTERVAL_MS = 250;
const STATES_WITH_PICTURES = ["saved", "low_rate"];

/** Moves the paused wall to a camera's previous or next picture. Steps queue, so that each key press counts. */
export class FrameStepper {
  #playback;
  /** @type {Promise<unknown>} */
  #lastStep = Promise.resolve();
  /** The consecutive picture times that the last step read, and where it ended. */
  #cache = { cameraId: 0, position: NaN, times: /** @type {number[]} */ ([]) };

  /** @param {import("./playback.js").Playback} playback */
  constructor(playback) {
    this.#playback = playback;
  }

  /**
   * @param {number} cameraId
   * @param {1 | -1} direction
   */
  stepFrame(cameraId, direction) {
    const step = this.#lastStep.then(() => this.#runStep(cameraId, direction));
    this.#lastStep = step.catch(() => {});
    return step;
  }

  /**
   * @param {number} cameraId
   * @param {1 | -1} direction
   */
  async #runStep(cameraId, direction) {
    const { position, isPaused } = this.#playback;
    if (!cameraId || position === undefined || !isPaused) return;
    let times = this.#cache.cameraId === cameraId && this.#cache.position === position ? this.#cache.times : [];
    const findTarget = () => findAdjacentTime(times, position, direction);
    while (findTarget() === undefined) {
      times = await listPictureTimes(cameraId, position);
      if (times.some((time) => time > position) || Math.abs(getClusterTime() - position) > COMMIT_TIMEOUT_MS) break;
      times = [];
      await sleep(COMMIT_POLL_INTERVAL_MS);
    }
    if (findTarget() === undefined) {
      const edge = await findFootageBeyond(cameraId, position + direction * WINDOW_MS, direction);
      times = [...new Set([...times, ...await listPictureTimes(cameraId, edge)])].sort((first, second) => first - second);
    }
    const target = findTarget();
    if (target === undefined || this.#playback.position !== position) return;
    this.#cache = { cameraId, position: target, times };
    this.#playback.pauseAt(target);
  }
}

/**
 * @param {number[]} times In rising order.
 * @param {number} position
 * @param {1 | -1} direction
 * @returns {number | undefined}
 */
function findAdjacentTime(times, position, direction) {
  const index = times.findLastIndex((time) => time <= position);
  const isInGap = position - times[index] > WINDOW_MS / 2;
  return times[direction < 0 && isInGap ? index : index + direction];
}

/**
 * @param {number} cameraId
 * @param {number} time
 */
async function listPictureTimes(cameraId, time) {
  const buffer = new FrameBuffer();
  await readReplay({ cameraId, onFrames: (frames) => frames.forEach((frame) => buffer.addFrame(frame)) },
    { start: time - WINDOW_MS, end: time + WINDOW_MS });
  return buffer.listVideoFrames().flatMap(({ picture }) => (picture.isHidden ? [] : picture.time)).sort((first, second) => first - second);
}

/**
 * Returns the nearest time with footage in a direction.
 * @param {number} cameraId
 * @param {number} time
 * @param {1 | -1} direction
 */
async function findFootageBeyond(cameraId, time, direction) {
  const query = encodeRange(direction > 0 ? { start: time, end: time + MAX_GAP_MS } : { start: time - MAX_GAP_MS, end: time });
  /** @type {{ranges: {start: string, end: string, state: string}[]}} */
  const { ranges } = await requestJSON("GET", `/cameras/${cameraId}/timeline?tracks=low_video&${query}`);
  const footage = ranges.map(parseRange).filter(({ state }) => STATES_WITH_PICTURES.includes(state));
  const edge = direction > 0 ? footage[0]?.start : footage.at(-1)?.end;
  if (edge === undefined) throw new Error(`The recording has no ${direction > 0 ? "later" : "earlier"} picture within 24 hours.`);
  return edge;
}

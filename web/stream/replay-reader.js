import { pollRepeatedly } from "../lib/async.js";
import { getClusterTime, readClock } from "../lib/clock.js";
import { formatError } from "../lib/format.js";
import { readReplay } from "./replay-request.js";

/** @import { Gap, ReplayTarget } from "./replay-request.js" */

/**
 * Each response is short and is read to its end. Responses left open would use up the browser's six
 * connections to a node and block the other feeds. The first is shorter, since a seek may follow.
 */
const RANGE_DURATION_MS = 20_000;
const FIRST_RANGE_DURATION_MS = 5000;
/** The next range is requested when the position is this close to the end of the previous one. */
const READ_AHEAD_MS = 4000;
/** With B-frames, the picture at a time may belong to the GOP before the keyframe at that time. */
export const REORDER_MARGIN_MS = 250;
/** Footage newer than this may still be on its way to the disks, so its absence is not final. */
export const COMMIT_MARGIN_MS = 10_000;
const CHECK_INTERVAL_MS = 50;
/** The time before a failed request, or one for footage that may still arrive, is repeated. */
const RETRY_DELAY_MS = 1500;

/** Reads one camera's recording just ahead of a position that only moves forward, and again where it was incomplete. */
export class ReplayReader {
  /** Why the last request failed, or empty. */
  errorMessage = "";
  /** Unix milliseconds. */
  position;
  /** @type {ReplayTarget} */
  #target;
  /** The time up to which the frames and gaps have been read. */
  #readUntil;
  #rangeDurationMs = FIRST_RANGE_DURATION_MS;
  #newestFrameTime = -Infinity;
  #retryAt = 0;
  /** @type {Gap[]} */
  #gaps = [];
  #controller = new AbortController();

  /** @param {Omit<ReplayTarget, "signal"> & {position: number, hasAudio: boolean}} options */
  constructor({ cameraId, position, hasAudio, codecs, period, isKeyframesOnly, onFrames }) {
    const { signal } = this.#controller;
    this.#target = {
      cameraId,
      hasAudio,
      codecs,
      period,
      isKeyframesOnly,
      signal,
      onFrames: (frames) => {
        this.#newestFrameTime = frames.findLast(({ track }) => track === "video")?.picture.time ?? this.#newestFrameTime;
        onFrames(frames);
      },
    };
    this.position = position;
    this.#readUntil = position - REORDER_MARGIN_MS;
    pollRepeatedly(() => this.#readNextRange(), {
      signal,
      getIntervalMs: () => (this.errorMessage ? RETRY_DELAY_MS : CHECK_INTERVAL_MS),
      onError: (error) => (this.errorMessage = formatError(error)),
    });
  }

  /**
   * Returns why the position has no frames of track, if it is known to have none.
   * @param {string} track
   */
  getGapReason(track) {
    return this.#gaps.findLast((gap) => gap.track === track && gap.start <= this.position && this.position < gap.end)?.reason;
  }

  close() {
    this.#controller.abort();
  }

  async #readNextRange() {
    const needed = { start: this.position - REORDER_MARGIN_MS, end: this.position + READ_AHEAD_MS };
    const start = Math.max(this.#readUntil, needed.start);
    const committedUntil = getClusterTime() - COMMIT_MARGIN_MS;
    const mayRetry = readClock() >= this.#retryAt;
    this.#gaps = this.#gaps.filter((gap) => gap.end > needed.start);
    // A device can upload footage for a time that read as lost or never captured.
    const openGaps = this.#gaps.filter((gap) => gap.start < Math.min(start, needed.end) && !["expired", "unsupported_codec"].includes(gap.reason));
    if (start <= needed.end && (mayRetry || start < committedUntil - RETRY_DELAY_MS)) {
      const end = start + this.#rangeDurationMs;
      await this.#readRange({ start, end });
      this.#readUntil = Math.max(start, Math.min(end, Math.max(committedUntil, this.#newestFrameTime - REORDER_MARGIN_MS)));
      this.#rangeDurationMs = RANGE_DURATION_MS;
    }
    if (mayRetry && openGaps.length > 0) {
      const end = Math.min(Math.max(...openGaps.map((gap) => gap.end)), needed.end) + REORDER_MARGIN_MS;
      await this.#readRange({ start: Math.max(Math.min(...openGaps.map((gap) => gap.start)), needed.start), end });
    }
  }

  /** @param {import("../lib/time-range.js").TimeRange} range */
  async #readRange(range) {
    const onQueued = (/** @type {number} */ position) => (this.errorMessage = `The servers are busy. This replay is number ${position} in the queue.`);
    const gaps = await readReplay({ ...this.#target, onQueued }, range);
    const before = this.#gaps.map((gap) => ({ ...gap, end: Math.min(gap.end, range.start) }));
    const after = this.#gaps.map((gap) => ({ ...gap, start: Math.max(gap.start, range.end) }));
    this.#gaps = [...before, ...gaps, ...after].filter((gap) => gap.start < gap.end);
    this.errorMessage = "";
    this.#retryAt = readClock() + RETRY_DELAY_MS;
  }
}

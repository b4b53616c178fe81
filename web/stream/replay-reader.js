import { sleep } from "../lib/async.js";
import { getClusterTime } from "../lib/clock.js";
import { formatError } from "../lib/format.js";
import { sendRequest } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { parseFrame, parseJSON, RecordParser } from "./records.js";

const RECORD_FRAME = 1;
const RECORD_GAP = 2;
const RECORD_END = 3;
const RECORD_ERROR = 4;
/**
 * Each response is short and is read to its end. Responses left open would use up the browser's six
 * connections to a node and block the other feeds. The first is shorter, since a seek may follow.
 */
const RANGE_DURATION_MS = 20_000;
const FIRST_RANGE_DURATION_MS = 5000;
const REQUEST_TIMEOUT_MS = 15_000;
/** The next range is requested when the position is this close to the end of the previous one. */
const READ_AHEAD_MS = 4000;
/** With B-frames, the picture at a time may belong to the GOP before the keyframe at that time. */
const REORDER_MARGIN_MS = 250;
/** Footage newer than this may still be on its way to the disks, so its absence is not final. */
const COMMIT_MARGIN_MS = 10_000;
const RETRY_DELAY_MS = 1000;

/** Reads one camera's recording from a time on, just ahead of a position that only moves forward. */
export class ReplayReader {
  /** Why the last request failed, or empty. */
  errorMessage = "";
  #cameraId;
  #onFrame;
  #position;
  /** The time up to which all frames have been read. */
  #readUntil;
  #lastSequence = 0n;
  /** Whether the sequence has jumped since the last video frame. */
  #hasJump = false;
  #isDecodable = false;
  /** @type {number[]} Times of the pictures that were read and are after the position. */
  #upcomingTimes = [];
  /** @type {{start: number, end: number, reason: string}[]} */
  #gaps = [];
  #controller = new AbortController();
  #resumeReading = () => {};

  /**
   * @param {number} cameraId
   * @param {number} position Unix milliseconds.
   * @param {(frame: import("./records.js").Frame) => void} onFrame Gets decodable video frames.
   */
  constructor(cameraId, position, onFrame) {
    this.#cameraId = cameraId;
    this.#onFrame = onFrame;
    this.#position = position;
    this.#readUntil = position - REORDER_MARGIN_MS;
    this.#readRecording();
  }

  /** @param {number} position */
  setPosition(position) {
    this.#position = position;
    this.#upcomingTimes = this.#upcomingTimes.filter((time) => time > position);
    this.#gaps = this.#gaps.filter((gap) => gap.end > position);
    this.#resumeReading();
  }

  /** Returns the time of the first picture after the position, or Infinity if none has been read. */
  getNextPictureTime() {
    return Math.min(...this.#upcomingTimes);
  }

  /** Returns why the position has no footage, if it is known to have none. */
  getGapReason() {
    return this.#gaps.findLast((gap) => gap.start <= this.#position)?.reason;
  }

  close() {
    this.#controller.abort();
    this.#resumeReading();
  }

  async #readRecording() {
    for (let durationMs = FIRST_RANGE_DURATION_MS; !this.#controller.signal.aborted; durationMs = RANGE_DURATION_MS) {
      try {
        await this.#waitForDemand();
        const start = Math.max(this.#readUntil, this.#position - REORDER_MARGIN_MS);
        const end = start + durationMs;
        const committedUntil = getClusterTime() - COMMIT_MARGIN_MS;
        await this.#readRange({ start, end });
        this.#readUntil = Math.max(this.#readUntil, Math.min(end, committedUntil));
        if (end > committedUntil) await sleep(RETRY_DELAY_MS);
      } catch (error) {
        this.errorMessage = formatError(error);
        await sleep(RETRY_DELAY_MS);
      }
    }
  }

  async #waitForDemand() {
    while (this.#readUntil > this.#position + READ_AHEAD_MS && !this.#controller.signal.aborted) {
      await new Promise((resolve) => {
        this.#resumeReading = () => resolve(undefined);
      });
    }
    this.#controller.signal.throwIfAborted();
  }

  /** @param {import("../lib/time-range.js").TimeRange} range */
  async #readRange(range) {
    const signal = AbortSignal.any([this.#controller.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
    const response = await sendRequest("GET", `/cameras/${this.#cameraId}/replay?${encodeRange(range)}`, undefined, signal);
    const reader = /** @type {ReadableStream<Uint8Array>} */ (response.body).getReader();
    const parser = new RecordParser();
    this.errorMessage = "";
    this.#gaps = this.#gaps.map((gap) => ({ ...gap, end: Math.min(gap.end, range.start) }));
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      signal.throwIfAborted();
      for (const { type, body } of parser.parseChunk(chunk.value)) {
        if (type === RECORD_END) return;
        this.#handleRecord(type, body);
      }
    }
    throw new Error("The replay response was truncated.");
  }

  /**
   * @param {number} type
   * @param {ArrayBuffer} body
   */
  #handleRecord(type, body) {
    if (type === RECORD_ERROR) throw new Error(parseJSON(body).message);
    if (type === RECORD_GAP) this.#gaps.push(parseRange(/** @type {{start: string, end: string, reason: string}} */ (parseJSON(body))));
    if (type !== RECORD_FRAME) return;
    const frame = parseFrame(body, 0);
    // Each response starts at a keyframe, so it overlaps the previous one.
    if (frame.sequence <= this.#lastSequence) return;
    this.#hasJump ||= frame.sequence !== this.#lastSequence + 1n;
    this.#lastSequence = frame.sequence;
    this.#readUntil = Math.max(this.#readUntil, frame.picture.time - REORDER_MARGIN_MS);
    if (!frame.isVideo) return;
    this.#isDecodable = frame.isKeyframe || (this.#isDecodable && (!this.#hasJump || frame.isContinuous));
    this.#hasJump = false;
    if (this.#isDecodable) {
      if (frame.picture.time > this.#position) this.#upcomingTimes.push(frame.picture.time);
      this.#onFrame(frame);
    }
  }
}

import { sendRequest } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { parseFrame, parseJSON, RecordParser } from "./records.js";

/** @import { TimeRange } from "../lib/time-range.js" */
/**
 * @typedef {TimeRange & {reason: string}} Gap
 * @typedef {object} ReplayTarget
 * @property {number} cameraId
 * @property {boolean} [hasAudio]
 * @property {AbortSignal} [signal]
 * @property {(frames: import("./records.js").Frame[]) => void} onFrames
 */

const RECORD_FRAME = 1;
const RECORD_GAP = 2;
const RECORD_END = 3;
const RECORD_ERROR = 4;
const REQUEST_TIMEOUT_MS = 15_000;

/**
 * Reads range from the keyframe at or before its start, with the low rate where the main video is missing.
 * @param {ReplayTarget} target
 * @param {TimeRange} range
 * @returns {Promise<Gap[]>} The gaps of the main video.
 */
export async function readReplay({ cameraId, hasAudio, signal: targetSignal, onFrames }, range) {
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const signal = AbortSignal.any([timeout, targetSignal ?? timeout]);
  const query = encodeRange(range);
  query.set("tracks", hasAudio ? "low_video,audio" : "low_video");
  const response = await sendRequest("GET", `/cameras/${cameraId}/replay?${query}`, undefined, signal);
  const reader = /** @type {ReadableStream<Uint8Array>} */ (response.body).getReader();
  const parser = new RecordParser();
  const gaps = [];
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    signal.throwIfAborted();
    const records = [...parser.parseChunk(chunk.value)];
    onFrames(records.filter(({ type }) => type === RECORD_FRAME).map(({ body }) => parseFrame(body, 0)));
    for (const { type, body } of records) {
      if (type === RECORD_GAP) gaps.push(parseRange(/** @type {{start: string, end: string, reason: string}} */ (parseJSON(body))));
      if (type === RECORD_ERROR) throw new Error(parseJSON(body).message);
      if (type === RECORD_END) return gaps;
    }
  }
  throw new Error("The replay response was truncated.");
}

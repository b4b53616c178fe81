import { sendRequest } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { parseFrame, parseJSON, RecordParser } from "./records.js";

/** @import { TimeRange } from "../lib/time-range.js" */
/**
 * @typedef {TimeRange & {reason: string}} Gap
 * @typedef {{cameraId: number, signal?: AbortSignal, onFrames: (frames: import("./records.js").Frame[]) => void}} ReplayTarget
 */

const RECORD_FRAME = 1;
const RECORD_GAP = 2;
const RECORD_END = 3;
const RECORD_ERROR = 4;
const REQUEST_TIMEOUT_MS = 15_000;

/**
 * Reads the main video of range, and the low rate where that has gaps. Returns the gaps of the main video.
 * @param {ReplayTarget} target
 * @param {TimeRange} range
 */
export async function readVideo(target, range) {
  const gaps = await readTrack(target, range, "video");
  const start = Math.max(range.start, gaps[0]?.start ?? Infinity);
  const end = Math.min(range.end, gaps.at(-1)?.end ?? -Infinity);
  if (end - start >= 1) await readTrack(target, { start, end }, "low_video");
  return gaps;
}

/**
 * Reads one track from the keyframe at or before the start of range, and returns its gaps.
 * @param {ReplayTarget} target
 * @param {TimeRange} range
 * @param {string} track
 * @returns {Promise<Gap[]>}
 */
export async function readTrack({ cameraId, signal: targetSignal, onFrames }, range, track) {
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const signal = AbortSignal.any([timeout, targetSignal ?? timeout]);
  const query = encodeRange(range);
  if (track !== "video") query.set("track", track);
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

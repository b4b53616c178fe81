import { sendQueuedRequest } from "../lib/queued-request.js";
import { getAddresses, selectNode } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { DECODABLE_CODECS } from "../player/codecs.js";
import { parseFrame, parseJSON, RecordParser } from "./records.js";

/** @import { TimeRange } from "../lib/time-range.js" */
/**
 * @typedef {TimeRange & {reason: string, track: string}} Gap
 * @typedef {object} ReplayTarget
 * @property {number} cameraId
 * @property {boolean} [hasAudio]
 * @property {string[]} [codecs] The video codecs to accept, if fewer than DECODABLE_CODECS.
 * @property {boolean} [isKeyframesOnly]
 * @property {TimeRange} [period] Nothing outside it is requested.
 * @property {AbortSignal} [signal]
 * @property {(position: number) => void} [onQueued] Called while the request waits for its turn.
 * @property {(frames: import("./records.js").Frame[]) => void} onFrames
 */

const RECORD_FRAME = 1;
const RECORD_GAP = 2;
const RECORD_END = 3;
const RECORD_ERROR = 4;
const REQUEST_TIMEOUT_MS = 15_000;
/** After this time without data, the other nodes are tried. */
const SILENCE_TIMEOUT_MS = 1000;
const MAX_PRESENTATION_OFFSET_MS = 250;
/** The audit log joins this page's requests for contiguous footage into one view. */
export const PLAYER_ID = crypto.getRandomValues(new BigUint64Array(1))[0].toString(16);

/**
 * @param {number} cameraId
 * @param {URLSearchParams} query
 * @param {AbortSignal} [signal]
 * @param {string[]} [codecs]
 * @param {(position: number) => void} [onQueued]
 */
export function requestReplay(cameraId, query, signal, codecs = DECODABLE_CODECS, onQueued = undefined) {
  const accept = `application/vnd.fieldcam.replay.v1; player=${PLAYER_ID}; codecs=${codecs.join("+")}`; // Quotes would need a CORS preflight.
  return sendQueuedRequest("GET", `/cameras/${cameraId}/replay?${query}`, undefined, { accept, signal, onQueued });
}

/**
 * Reads range from the keyframe at or before its start, with the low rate where the main video is missing or in an unsupported codec.
 * @param {ReplayTarget} target
 * @param {TimeRange} range
 * @returns {Promise<Gap[]>} The gaps of every requested track.
 */
export async function readReplay(target, range) {
  const { gaps, keyframe } = await readResponse(target, range);
  // With intra refresh, the pictures after a keyframe are complete only together with the previous GOP.
  if (keyframe?.coding.recoveryCount && keyframe.picture.time <= range.start + MAX_PRESENTATION_OFFSET_MS) {
    await readResponse(target, { start: keyframe.picture.time - MAX_PRESENTATION_OFFSET_MS, end: keyframe.picture.time });
  } else if (keyframe && keyframe.decodeTime <= range.start && keyframe.picture.time > range.start + MAX_PRESENTATION_OFFSET_MS) {
    // The pictures that are shown between those two times are of the previous GOP, or refer to it.
    await readResponse(target, { start: keyframe.decodeTime - 1, end: keyframe.decodeTime });
  }
  const withheld = gaps.filter(({ track, reason }) => track === "video" && reason === "unsupported_codec");
  if (withheld.length > 0) await readResponse(target, { start: withheld[0].start, end: Math.max(...withheld.map(({ end }) => end)) }, true);
  return gaps;
}

/**
 * @param {ReplayTarget} target
 * @param {TimeRange} range
 * @param {boolean} [isLowRateOnly]
 */
async function readResponse({ cameraId, hasAudio, codecs, period, isKeyframesOnly, signal: targetSignal, onQueued, onFrames }, range, isLowRateOnly) {
  if (period && (range.end <= period.start || range.start >= period.end)) return { gaps: [] };
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const failover = new AbortController();
  const signal = AbortSignal.any([timeout, failover.signal, targetSignal ?? timeout]);
  const query = encodeRange(range);
  if (isLowRateOnly) query.set("track", "low_video");
  else query.set("tracks", hasAudio ? "low_video,audio,speech" : "low_video");
  if (isKeyframesOnly) query.set("keyframes_only", "true");
  const response = await requestReplay(cameraId, query, signal, codecs, onQueued);
  const reader = /** @type {ReadableStream<Uint8Array>} */ (response.body).getReader();
  const [address] = getAddresses();
  // Slow storage also pauses a response, so it is abandoned only if its node loses a race with the others.
  const checkNode = () => selectNode(signal).then(() => {
    if (getAddresses()[0] !== address) failover.abort(new Error(`The server at ${address} stopped answering.`));
  }, () => {});
  const readChunk = () => {
    const timer = setInterval(checkNode, SILENCE_TIMEOUT_MS);
    return reader.read().finally(() => clearInterval(timer));
  };
  const parser = new RecordParser();
  const gaps = [];
  let keyframe, firstMainFrame, firstMainKeyframe;
  for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
    signal.throwIfAborted();
    const records = [...parser.parseChunk(chunk.value)];
    const frames = records.filter(({ type }) => type === RECORD_FRAME).map(({ body }) => parseFrame(body, 0));
    keyframe ??= frames.find(({ isVideo }) => isVideo);
    firstMainFrame ??= frames.find(({ track }) => track === "video");
    firstMainKeyframe ??= frames.find(({ track, isKeyframe }) => track === "video" && isKeyframe);
    onFrames(frames);
    for (const { type, body } of records) {
      if (type === RECORD_GAP) gaps.push({ track: "video", ...parseRange(/** @type {Record<"start" | "end" | "reason", string>} */ (parseJSON(body))) });
      if (type === RECORD_ERROR) throw new Error(parseJSON(body).message);
      if (type !== RECORD_END) continue;
      // The response lists no gap before range.start, although one there leaves the rest of its GOP undecodable.
      if (firstMainFrame !== firstMainKeyframe) {
        gaps.unshift({ track: "video", reason: "no_reference", start: range.start, end: firstMainKeyframe?.picture.time ?? range.end });
      }
      return { gaps, keyframe };
    }
  }
  throw new Error("The replay response was truncated.");
}

// The record framing and frame encoding that the live and replay streams share.
import { parseCoding as parseH264 } from "../player/h264.js";
import { parseCoding as parseH265 } from "../player/h265.js";

const RECORD_HEADER_SIZE = 5;
const FRAME_HEADER_SIZE = 42;
/** The largest frame payload and room for its headers. */
const MAX_BODY_SIZE = (4 << 20) + 1024;
const TRACK_NAMES = ["video", "position", "low_video", "audio", "event", "speech"];
const SETTLED_UNCERTAINTY_MS = 750;
const FLAG_KEYFRAME = 1;
const FLAG_ESTIMATED_TIME = 2;
const FLAG_PROVISIONAL = 4;
const FLAG_CONTINUOUS = 16;
const FLAG_DAMAGED = 32;
const FLAG_H265 = 64;

/**
 * @typedef {object} Picture What the console shows beside a frame.
 * @property {number} time Presentation time in Unix milliseconds.
 * @property {boolean} isTimeEstimated
 * @property {boolean} isTimeSettled False if the agent may have stepped its clock since it set time.
 * @property {bigint} run The agent run.
 * @property {boolean} isProvisional
 * @property {boolean} isLowRate
 * @property {import("../player/nal.js").Orientation} [orientation] The decoder sets it.
 * @property {boolean} [isHidden] It is decoded only as a reference for other pictures.
 * @property {number} [submittedAt] Of a live frame: when it went to its decoder, on readClock().
 * @property {number} [earliestCapture] Of a live frame: a lower bound on its capture, on readClock().
 * @property {number} [sourceDelayMs] Of a live frame: the allowance in earliestCapture for the time from the sensor to the agent.
 * @property {number} [receivedAt] Of a live frame: its arrival, on the same clock. A worker's clock has another origin.
 */

/**
 * @typedef {object} Frame
 * @property {bigint} sequence
 * @property {string} track Its name in the API.
 * @property {boolean} isVideo
 * @property {boolean} isDamaged A reference of this picture is missing, so it must not be shown.
 * @property {boolean} isKeyframe
 * @property {boolean} isContinuous Of a replayed frame: the jump in sequence before it omits nothing that decoding needs.
 * @property {boolean} [startsRun] Pictures are missing before this keyframe.
 * @property {import("../player/nal.js").Coding} coding Empty unless isVideo is set.
 * @property {number} decodeTime Unix milliseconds. With B-frames, it is before picture.time.
 * @property {Picture} picture
 * @property {Uint8Array<ArrayBuffer>} payload
 */

/** Reassembles records from chunks that may split them anywhere. */
export class RecordParser {
  #header = new Uint8Array(RECORD_HEADER_SIZE);
  #target = this.#header;
  #filledSize = 0;

  /**
   * Yields the records that chunk completes. Each body has its own buffer, which can be transferred.
   * @param {Uint8Array} chunk
   * @returns {Generator<{type: number, body: ArrayBuffer}>}
   */
  * parseChunk(chunk) {
    for (let offset = 0; ;) {
      const part = chunk.subarray(offset, offset + this.#target.length - this.#filledSize);
      this.#target.set(part, this.#filledSize);
      this.#filledSize += part.length;
      offset += part.length;
      if (this.#filledSize < this.#target.length) return;
      this.#filledSize = 0;
      if (this.#target === this.#header) {
        const bodySize = new DataView(this.#header.buffer).getUint32(1);
        if (bodySize > MAX_BODY_SIZE) throw new RangeError(`record size ${bodySize} exceeds the limit of ${MAX_BODY_SIZE}`);
        this.#target = new Uint8Array(bodySize);
      } else {
        const body = this.#target.buffer;
        this.#target = this.#header;
        yield { type: this.#header[0], body };
      }
    }
  }
}

/**
 * Decodes the frame that starts at offset. docs/viewer-protocol.md gives the layout.
 * @param {ArrayBuffer} body
 * @param {number} offset
 * @returns {Frame}
 */
export function parseFrame(body, offset) {
  const header = new DataView(body, offset, FRAME_HEADER_SIZE);
  const flags = header.getUint8(5);
  const track = TRACK_NAMES[header.getUint8(4)] ?? "";
  const isVideo = track === "video" || track === "low_video";
  const payload = new Uint8Array(body, offset + FRAME_HEADER_SIZE, header.getUint32(38));
  return {
    sequence: header.getBigUint64(6),
    track,
    isVideo,
    coding: isVideo ? (flags & FLAG_H265 ? parseH265 : parseH264)(payload) : {},
    isDamaged: (flags & FLAG_DAMAGED) !== 0,
    isKeyframe: (flags & FLAG_KEYFRAME) !== 0,
    isContinuous: (flags & FLAG_CONTINUOUS) !== 0,
    decodeTime: Number(header.getBigInt64(22)) / 1000,
    picture: {
      time: (Number(header.getBigInt64(22)) + header.getInt32(34)) / 1000,
      isTimeEstimated: (flags & FLAG_ESTIMATED_TIME) !== 0,
      isTimeSettled: (flags & FLAG_ESTIMATED_TIME) === 0 && header.getUint32(30) <= SETTLED_UNCERTAINTY_MS,
      run: header.getBigUint64(14),
      isProvisional: (flags & FLAG_PROVISIONAL) !== 0,
      isLowRate: track === "low_video",
    },
    payload,
  };
}

/** @param {ArrayBuffer} body */
export function parseJSON(body) {
  return JSON.parse(new TextDecoder().decode(body));
}

// What H.264 and H.265 share: the framing of NAL units, and SEI messages.
import { BitReader, removeEmulationPrevention } from "./bit-reader.js";

const LENGTH_SIZE = 4;
const START_CODE = [0, 0, 0, 1];
const SEI_RECOVERY_POINT = 6;
const SEI_DISPLAY_ORIENTATION = 47;
const QUARTER_TURN = 1 << 14;

/**
 * @typedef {{isMirrored: boolean, quarterTurns: number}} Orientation A horizontal flip, then an anticlockwise rotation.
 * @typedef {object} Coding What an access unit's headers say.
 * @property {boolean} [isH265]
 * @property {string} [codec] The WebCodecs codec string, if it has an SPS.
 * @property {boolean} [isIdr] It resets the decoder, as an H.265 BLA picture also does.
 * @property {boolean} [isReference] It counts toward recoveryCount.
 * @property {boolean} [refersBeforeKeyframe] It is an H.265 RASL picture, which needs the GOP before its keyframe.
 * @property {number} [recoveryCount] The reference pictures after which the output is correct, if decoding starts here.
 * @property {boolean} [isBrokenLink] The preceding pictures are not those that the encoder referred to.
 * @property {Orientation} [orientation]
 */

/**
 * Yields the NAL units of an access unit, which alias it. A length that exceeds the payload truncates its unit.
 * @param {Uint8Array} payload
 */
export function* splitUnits(payload) {
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  for (let start = LENGTH_SIZE; start <= payload.length;) {
    const size = view.getUint32(start - LENGTH_SIZE);
    if (size > 0) yield payload.subarray(start, start + size);
    start += size + LENGTH_SIZE;
  }
}

/**
 * Yields the type of each message of an SEI unit, and a reader of it.
 * @param {Uint8Array} unit
 */
function* splitMessages(unit) {
  const bytes = removeEmulationPrevention(unit);
  let offset = 0;
  const readField = () => {
    let value = 0;
    for (; bytes[offset] === 0xff; offset++) value += 0xff;
    return value + bytes[offset++];
  };
  while (offset + 1 < bytes.length) {
    const [type, size] = [readField(), readField()];
    yield { type, reader: new BitReader(bytes.subarray(offset, offset + size)) };
    offset += size;
  }
}

/**
 * Reads a recovery point or a display orientation (H.264 sections D.1.8 and D.1.27, H.265 sections D.2.8 and D.2.17).
 * @param {{type: number, reader: BitReader}} message
 * @returns {Coding}
 */
function parseMessage({ type, reader }) {
  if (type === SEI_RECOVERY_POINT) return { recoveryCount: reader.readGolomb(), isBrokenLink: (reader.readBits(2) & 1) === 1 };
  if (type !== SEI_DISPLAY_ORIENTATION) return {};
  if (reader.readBits()) return { orientation: { isMirrored: false, quarterTurns: 0 } };
  const [horizontalFlip, verticalFlip] = [reader.readBits(), reader.readBits()];
  const quarterTurns = (Math.round(reader.readBits(16) / QUARTER_TURN) + 2 * verticalFlip) % 4;
  return { orientation: { isMirrored: horizontalFlip !== verticalFlip, quarterTurns } };
}

/**
 * Returns what the messages of an SEI unit say.
 * @param {Uint8Array} unit From the last byte of its header on.
 * @returns {Coding}
 */
export function parseMessages(unit) {
  return Object.assign({}, ...[...splitMessages(unit)].map(parseMessage));
}

/**
 * Returns an access unit with start codes. In that form (Annex B) a decoder takes its parameter sets from
 * the stream, so they may change at any keyframe.
 * @param {Uint8Array} payload
 */
export function convertToAnnexB(payload) {
  return joinUnits([...splitUnits(payload)]);
}

/** @param {Uint8Array[]} units */
export function joinUnits(units) {
  const output = new Uint8Array(units.reduce((size, unit) => size + START_CODE.length + unit.length, 0));
  let offset = 0;
  for (const part of units.flatMap((unit) => [START_CODE, unit])) {
    output.set(part, offset);
    offset += part.length;
  }
  return output;
}

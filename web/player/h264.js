import { BitReader, removeEmulationPrevention } from "./bit-reader.js";
import { buildPrimer } from "./h264-primer.js";

const LENGTH_SIZE = 4;
const START_CODE = [0, 0, 0, 1];
const NAL_TYPE_MASK = 0x1f;
const NAL_REFERENCE_MASK = 0x60;
const NAL_TYPE_IDR = 5;
const NAL_TYPE_SEI = 6;
const NAL_TYPE_SPS = 7;
const NAL_TYPE_PPS = 8;
const SEI_RECOVERY_POINT = 6;
const SEI_DISPLAY_ORIENTATION = 47;
/** Chromium refuses level 1b in a codec string. The next level includes it. */
const LEVEL_1B = 9;
const LEVEL_1_1 = 11;
const QUARTER_TURN = 1 << 14;

/**
 * @typedef {{isMirrored: boolean, quarterTurns: number}} Orientation A horizontal flip, then an anticlockwise rotation.
 * @typedef {object} Coding What an access unit's headers say.
 * @property {string} [codec] The WebCodecs codec string, if it has an SPS.
 * @property {boolean} [isIdr]
 * @property {boolean} [isReference]
 * @property {number} [recoveryCount] The reference pictures after which the output is correct, if decoding starts here.
 * @property {boolean} [isBrokenLink] The preceding pictures are not those that the encoder referred to.
 * @property {Orientation} [orientation]
 */

/**
 * Yields the NAL units of an access unit, which alias it. A length that exceeds the payload truncates its unit.
 * @param {Uint8Array} payload
 */
function* splitUnits(payload) {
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
 * Reads a recovery point or a display orientation (H.264 sections D.1.8 and D.1.27).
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

/** @param {Uint8Array} unit */
function isSlice([header]) {
  return (header & NAL_TYPE_MASK) > 0 && (header & NAL_TYPE_MASK) <= NAL_TYPE_IDR;
}

/**
 * @param {Uint8Array} payload
 * @returns {Coding}
 */
export function parseCoding(payload) {
  /** @type {Coding} */
  const coding = {};
  for (const unit of splitUnits(payload)) {
    const type = unit[0] & NAL_TYPE_MASK;
    if (type === NAL_TYPE_SPS) {
      // The three bytes after the NAL header are the profile, its constraints and the level.
      const level = unit[3] === LEVEL_1B ? LEVEL_1_1 : unit[3];
      coding.codec = `avc1.${Array.from(Uint8Array.of(unit[1], unit[2], level), (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
    } else if (type === NAL_TYPE_SEI) {
      for (const message of splitMessages(unit)) Object.assign(coding, parseMessage(message));
    } else if (isSlice(unit)) {
      return { ...coding, isIdr: type === NAL_TYPE_IDR, isReference: (unit[0] & NAL_REFERENCE_MASK) !== 0 };
    }
  }
  return coding;
}

/**
 * Returns an access unit with start codes. In that form (Annex B) a decoder takes its parameter sets from
 * the stream, so they may change at any keyframe.
 * @param {Uint8Array} payload
 */
export function convertToAnnexB(payload) {
  return joinUnits([...splitUnits(payload)]);
}

/**
 * Returns the access units, with start codes, that let decoding start at a keyframe which is not an IDR picture.
 * @param {Uint8Array} keyframe
 * @param {Uint8Array} [nextReference] The first reference picture that is shown after the keyframe of an open GOP.
 */
export function listPrimerFrames(keyframe, nextReference) {
  const units = [...splitUnits(keyframe)];
  const sps = units.findLast(([header]) => (header & NAL_TYPE_MASK) === NAL_TYPE_SPS);
  const slice = units.find(isSlice);
  const pictureSets = units.filter(([header]) => (header & NAL_TYPE_MASK) === NAL_TYPE_PPS);
  const nextSlice = nextReference && [...splitUnits(nextReference)].find(isSlice);
  return sps && slice ? buildPrimer(sps, pictureSets, slice, nextSlice).map(joinUnits) : [];
}

/** @param {Uint8Array[]} units */
function joinUnits(units) {
  const output = new Uint8Array(units.reduce((size, unit) => size + START_CODE.length + unit.length, 0));
  let offset = 0;
  for (const part of units.flatMap((unit) => [START_CODE, unit])) {
    output.set(part, offset);
    offset += part.length;
  }
  return output;
}

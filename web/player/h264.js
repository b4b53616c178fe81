import { buildPrimer } from "./h264-primer.js";
import { joinUnits, parseMessages, splitUnits } from "./nal.js";

/** @import { Coding } from "./nal.js" */

const NAL_TYPE_MASK = 0x1f;
const NAL_REFERENCE_MASK = 0x60;
const NAL_TYPE_IDR = 5;
const NAL_TYPE_SEI = 6;
const NAL_TYPE_SPS = 7;
const NAL_TYPE_PPS = 8;
/** Chromium refuses level 1b in a codec string. The next level includes it. */
const LEVEL_1B = 9;
const LEVEL_1_1 = 11;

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
      Object.assign(coding, parseMessages(unit));
    } else if (isSlice(unit)) {
      return { ...coding, isIdr: type === NAL_TYPE_IDR, isReference: (unit[0] & NAL_REFERENCE_MASK) !== 0 };
    }
  }
  return coding;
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

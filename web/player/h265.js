import { BitReader, removeEmulationPrevention } from "./bit-reader.js";
import { parseMessages, splitUnits } from "./nal.js";

/** @import { Coding } from "./nal.js" */

const NAL_TYPE_RASL_N = 8;
const NAL_TYPE_RASL_R = 9;
const NAL_TYPE_BLA_W_LP = 16;
const NAL_TYPE_CRA = 21;
const NAL_TYPE_SPS = 33;
const NAL_TYPE_PREFIX_SEI = 39;
const CONSTRAINT_BYTE_COUNT = 6;

/**
 * Returns the codec string of ISO/IEC 14496-15 annex E.3.
 * @param {Uint8Array} sps
 */
function formatCodec(sps) {
  const reader = new BitReader(removeEmulationPrevention(sps.subarray(1)));
  reader.readBits(8); // the VPS's identifier and the sub-layers
  const [profileSpace, isHighTier, profile] = [reader.readBits(2), reader.readBits(), reader.readBits(5)];
  let compatibility = 0;
  for (let index = 0; index < 32; index++) compatibility += reader.readBits() * 2 ** index;
  const constraints = Array.from({ length: CONSTRAINT_BYTE_COUNT }, () => reader.readBits(8));
  const fields = [
    `${["", "A", "B", "C"][profileSpace]}${profile}`,
    compatibility.toString(16),
    `${isHighTier ? "H" : "L"}${reader.readBits(8)}`,
    ...constraints.slice(0, Math.max(1, constraints.findLastIndex(Boolean) + 1)).map((byte) => byte.toString(16).padStart(2, "0")),
  ];
  return `hev1.${fields.join(".").toUpperCase()}`;
}

/**
 * Only an IDR, BLA or CRA picture is a keyframe, and it is complete by itself, so the result has no recoveryCount.
 * @param {Uint8Array} payload
 * @returns {Coding}
 */
export function parseCoding(payload) {
  /** @type {Coding} */
  const coding = { isH265: true };
  for (const unit of splitUnits(payload)) {
    const isBaseLayer = (unit[0] & 1) === 0 && unit[1] >> 3 === 0;
    if (!isBaseLayer) continue;
    const type = unit[0] >> 1;
    if (type === NAL_TYPE_SPS) {
      coding.codec = formatCodec(unit);
    } else if (type === NAL_TYPE_PREFIX_SEI) {
      Object.assign(coding, parseMessages(unit.subarray(1)), { recoveryCount: undefined });
    } else if (type <= NAL_TYPE_CRA) {
      return {
        ...coding,
        isIdr: type >= NAL_TYPE_BLA_W_LP && type < NAL_TYPE_CRA,
        isBrokenLink: type === NAL_TYPE_BLA_W_LP || (type === NAL_TYPE_CRA && coding.isBrokenLink),
        refersBeforeKeyframe: type === NAL_TYPE_RASL_N || type === NAL_TYPE_RASL_R,
      };
    }
  }
  return coding;
}

// The fields of parameter sets and slice headers that concern reference pictures.
import { BitReader, removeEmulationPrevention } from "./bit-reader.js";

const HIGH_PROFILES = [100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135];
/** Covers an SPS with every scaling list. */
const MAX_HEADER_SIZE = 1024;
/** The limits of H.264 level 6.2. */
const MAX_MACROBLOCK_COUNT = 139_264;
const MAX_REFERENCE_COUNT = 16;
const MAX_COUNTER_BITS = 16;
/** By slice_type: P, B, I, SP and SI. */
const REFERENCE_LIST_COUNTS = [1, 2, 0, 1, 0];
/** By memory_management_control_operation. */
const OPERAND_COUNTS = [0, 1, 1, 2, 1, 0, 1];
export const OPERATION_RELEASE = 1;

/** @typedef {ReturnType<typeof parseSps>} Sps */

/** @param {Uint8Array} unit */
function openHeader(unit) {
  return new BitReader(removeEmulationPrevention(unit.subarray(0, MAX_HEADER_SIZE)));
}

/**
 * @param {BitReader} reader
 * @param {number} listCount
 */
function skipScalingLists(reader, listCount) {
  for (let listIndex = 0; listIndex < listCount; listIndex++) {
    const size = reader.readBits() * (listIndex < 6 ? 16 : 64);
    for (let index = 0, scale = 8; index < size && scale !== 0; index++) {
      const code = reader.readGolomb();
      scale = (scale + (code % 2 ? (code + 1) / 2 : -code / 2)) & 0xff;
    }
  }
}

/** @param {Uint8Array} unit An SPS (H.264 section 7.3.2.1.1). */
export function parseSps(unit) {
  const reader = openHeader(unit);
  const isHighProfile = HIGH_PROFILES.includes(reader.readBits(24) >> 16);
  const id = reader.readGolomb();
  const chromaFormat = isHighProfile ? reader.readGolomb() : 1;
  if (isHighProfile) {
    reader.readBits(chromaFormat === 3 ? 1 : 0); // separate_colour_plane_flag
    reader.readGolomb(); // bit_depth_luma_minus8
    reader.readGolomb(); // bit_depth_chroma_minus8
    if (reader.readBits(2) & 1) skipScalingLists(reader, chromaFormat === 3 ? 12 : 8);
  }
  const frameNumberBits = reader.readGolomb() + 4;
  const orderType = reader.readGolomb();
  const orderBits = orderType === 0 ? reader.readGolomb() + 4 : 0;
  const hasOrderDelta = orderType === 1 && !reader.readBits();
  if (orderType === 1) {
    reader.readGolomb(); // offset_for_non_ref_pic
    reader.readGolomb(); // offset_for_top_to_bottom_field
    reader.skipGolombs(reader.readGolomb() & 0xff);
  }
  const referenceCount = reader.readGolomb();
  reader.readBits(); // gaps_in_frame_num_value_allowed_flag
  const mapUnitCount = (reader.readGolomb() + 1) * (reader.readGolomb() + 1);
  const isInterlaced = !reader.readBits();
  const hasMacroblockPairs = isInterlaced && reader.readBits() === 1;
  if (mapUnitCount > MAX_MACROBLOCK_COUNT || referenceCount > MAX_REFERENCE_COUNT
    || Math.max(frameNumberBits, orderBits) > MAX_COUNTER_BITS) {
    throw new RangeError(`an SPS with ${mapUnitCount} macroblocks and ${referenceCount} references exceeds the limits of H.264`);
  }
  return { id, chromaFormat, frameNumberBits, orderBits, hasOrderDelta, referenceCount, mapUnitCount, isInterlaced, hasMacroblockPairs };
}

/** @param {Uint8Array} unit A PPS (H.264 section 7.3.2.2) with one slice group: no browser decodes more. */
export function parsePps(unit) {
  const reader = openHeader(unit);
  return {
    id: reader.readGolomb(),
    spsId: reader.readGolomb(),
    hasBottomFieldOrder: reader.readBits(2) & 1,
    sliceGroupCount: reader.readGolomb() + 1,
    listSizes: [reader.readGolomb() + 1, reader.readGolomb() + 1],
    hasWeightsByListCount: [false, reader.readBits() === 1, reader.readBits(2) === 1],
  };
}

/**
 * @param {BitReader} reader At ref_pic_list_modification.
 * @param {number[]} listSizes
 * @param {{hasWeights: boolean, hasChroma: boolean}} options
 */
function skipReferenceLists(reader, listSizes, { hasWeights, hasChroma }) {
  const endOfModifications = 3;
  for (const size of listSizes) {
    if (!reader.readBits()) continue;
    for (let index = 0; index <= size && reader.readGolomb() !== endOfModifications; index++) reader.skipGolombs(1);
  }
  if (!hasWeights) return;
  reader.skipGolombs(hasChroma ? 2 : 1);
  for (let count = listSizes.reduce((sum, size) => sum + size); count > 0; count--) {
    if (reader.readBits()) reader.skipGolombs(2);
    if (hasChroma && reader.readBits()) reader.skipGolombs(4);
  }
}

/**
 * Returns how far back, in frame numbers, each reference is that the picture releases.
 * @param {BitReader} reader At dec_ref_pic_marking.
 */
function readReleasedDistances(reader) {
  const distances = [];
  for (let operation = reader.readBits() && reader.readGolomb(); operation > 0; operation = reader.readGolomb()) {
    if (operation >= OPERAND_COUNTS.length) throw new RangeError(`memory management operation ${operation} is unknown`);
    if (operation === OPERATION_RELEASE) distances.push(reader.readGolomb() + 1);
    else reader.skipGolombs(OPERAND_COUNTS[operation]);
  }
  return distances;
}

/**
 * @param {Uint8Array} unit A slice of a reference picture that is not an IDR picture (H.264 section 7.3.3).
 * @param {Sps} sps
 * @param {ReturnType<typeof parsePps>[]} pictureSets
 */
export function parseSliceHeader(unit, sps, pictureSets) {
  const reader = openHeader(unit);
  const [, sliceType, ppsId] = [reader.readGolomb(), reader.readGolomb(), reader.readGolomb()];
  const pps = pictureSets.find(({ id }) => id === ppsId);
  if (!pps) throw new RangeError(`a slice refers to PPS ${ppsId}, which its keyframe lacks`);
  const frameNumber = reader.readBits(sps.frameNumberBits);
  const isField = sps.isInterlaced && reader.readBits();
  if (isField) reader.readBits(); // bottom_field_flag
  const order = reader.readBits(sps.orderBits);
  if (sps.hasOrderDelta) reader.skipGolombs(1);
  if (!isField && (sps.orderBits || sps.hasOrderDelta)) reader.skipGolombs(pps.hasBottomFieldOrder);
  const listCount = REFERENCE_LIST_COUNTS[sliceType % 5];
  // A B slice has direct_spatial_mv_pred_flag before num_ref_idx_active_override_flag.
  const overridesSizes = reader.readBits(listCount) & 1;
  const listSizes = pps.listSizes.slice(0, listCount)
    .map((size) => Math.min(overridesSizes ? reader.readGolomb() + 1 : size, 2 * MAX_REFERENCE_COUNT));
  skipReferenceLists(reader, listSizes, { hasWeights: pps.hasWeightsByListCount[listCount], hasChroma: sps.chromaFormat !== 0 });
  return { frameNumber, order, releasedDistances: readReleasedDistances(reader) };
}

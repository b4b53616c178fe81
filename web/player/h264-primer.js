// Chromium's decoder fails on a reference that it has never had. Before decoding starts at a keyframe that is not
// an IDR picture, it is therefore given gray pictures that take the place of the missing ones.
import { OPERATION_RELEASE, parsePps, parseSliceHeader, parseSps } from "./h264-headers.js";

/** I_16x16 with DC prediction. A chroma prediction mode, a QP delta and an empty residual follow, one bit each. */
const GRAY_MACROBLOCK_TYPE = 3;
const MAX_REFERENCE_DISTANCE = 64;
const SLICE_TYPE_P = 5;
const SLICE_TYPE_I = 7;
const NAL_HEADERS = { pps: 0x68, idr: 0x65, reference: 0x41 };

/**
 * Returns the low bitCount bits of value as binary digits.
 * @param {number} value
 * @param {number} bitCount
 */
function formatBits(value, bitCount) {
  return (value & (2 ** bitCount - 1)).toString(2).padStart(bitCount, "0");
}

/** @param {number} value */
function formatGolomb(value) {
  const digits = (value + 1).toString(2);
  return digits.padStart(2 * digits.length - 1, "0");
}

/**
 * @param {number} header
 * @param {(string | false)[]} fields Binary digits.
 */
function buildUnit(header, fields) {
  const bytes = [header];
  for (const [digits] of `${fields.filter(Boolean).join("")}1`.matchAll(/.{1,8}/g)) {
    const byte = parseInt(digits.padEnd(8, "0"), 2);
    if (byte <= 3 && bytes.at(-1) === 0 && bytes.at(-2) === 0) bytes.push(3);
    bytes.push(byte);
  }
  return Uint8Array.from(bytes);
}

/**
 * Returns a gray IDR picture, or a copy of the previous picture.
 * @param {import("./h264-headers.js").Sps} sps
 * @param {{isIdr?: boolean, frameNumber: number, order: number, releasedDistances?: number[]}} picture
 */
function buildSlice(sps, { isIdr = false, frameNumber, order, releasedDistances = [] }) {
  const macroblock = formatGolomb(GRAY_MACROBLOCK_TYPE) + ([1, 2].includes(sps.chromaFormat) ? "111" : "11");
  const macroblocksPerUnit = sps.isInterlaced ? 2 : 1;
  const mapUnit = (sps.hasMacroblockPairs ? "0" : "") + macroblock.repeat(macroblocksPerUnit);
  const operations = releasedDistances.map((distance) => formatGolomb(OPERATION_RELEASE) + formatGolomb(distance - 1)).join("");
  const header = [
    ...[0, isIdr ? SLICE_TYPE_I : SLICE_TYPE_P, 0].map(formatGolomb),
    formatBits(frameNumber, sps.frameNumberBits),
    sps.isInterlaced && "0", // field_pic_flag
    isIdr && "1", // idr_pic_id
    sps.orderBits > 0 && formatBits(order, sps.orderBits),
    sps.hasOrderDelta && "1",
  ];
  // The remaining fields select the default marking or reference list, and no QP delta.
  if (isIdr) return buildUnit(NAL_HEADERS.idr, [...header, "001", mapUnit.repeat(sps.mapUnitCount)]);
  const skipRun = formatGolomb(macroblocksPerUnit * sps.mapUnitCount);
  return buildUnit(NAL_HEADERS.reference, [...header, "00", operations ? `1${operations}1` : "0", "1", skipRun]);
}

/**
 * Returns what each copy releases, so that the decoder ends with the references at keptDistances before the keyframe.
 * @param {number[]} keptDistances If it is empty, the decoder keeps the last referenceCount copies.
 * @param {number} referenceCount
 * @returns {number[][]}
 */
function planCopies(keptDistances, referenceCount) {
  const farthest = Math.max(0, ...keptDistances);
  const allDistances = Array.from({ length: referenceCount }, (_, index) => index + 1);
  return [...allDistances.map(() => []), ...Array.from({ length: farthest }, (_, index) => {
    if (index === 0) return allDistances;
    return keptDistances.includes(farthest - index + 1) ? [] : [1];
  })];
}

/**
 * Returns the access units to decode before a keyframe. The keyframe's own PPS then replaces theirs.
 * @param {Uint8Array} spsUnit
 * @param {Uint8Array[]} ppsUnits
 * @param {Uint8Array} slice Of the keyframe.
 * @param {Uint8Array} [nextSlice] Of the next reference picture of an open GOP, which releases those before the keyframe.
 */
export function buildPrimer(spsUnit, ppsUnits, slice, nextSlice) {
  const sps = parseSps(spsUnit);
  const keyframe = parseSliceHeader(slice, sps, ppsUnits.map(parsePps));
  const keptDistances = (nextSlice ? [keyframe, parseSliceHeader(nextSlice, sps, ppsUnits.map(parsePps))] : [])
    .flatMap(({ frameNumber, releasedDistances }) =>
      releasedDistances.map((distance) => distance - ((frameNumber - keyframe.frameNumber) & (2 ** sps.frameNumberBits - 1))))
    .filter((distance) => distance <= MAX_REFERENCE_DISTANCE);
  const copies = planCopies(keptDistances, sps.referenceCount);
  const isFirstCopyNumberZero = (keyframe.frameNumber - copies.length) % 2 ** sps.frameNumberBits === 0;
  if (isFirstCopyNumberZero) copies.shift(); // The IDR picture has that number.
  // CAVLC, one slice group, one reference, and no optional field.
  const pps = buildUnit(NAL_HEADERS.pps, [formatGolomb(0), formatGolomb(sps.id), "00111000111000"]);
  const idr = buildSlice(sps, { isIdr: true, frameNumber: 0, order: keyframe.order - 2 * (copies.length + 1) });
  return [[spsUnit, pps, idr], ...copies.map((releasedDistances, index) => {
    const distance = copies.length - index;
    return [buildSlice(sps, { frameNumber: keyframe.frameNumber - distance, order: keyframe.order - 2 * distance, releasedDistances })];
  })];
}

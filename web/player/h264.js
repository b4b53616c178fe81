const LENGTH_SIZE = 4;
const START_CODE = 1;
const NAL_TYPE_MASK = 0x1f;
const NAL_TYPE_SPS = 7;

/**
 * Replaces the NAL unit lengths of an access unit with start codes, in place. In that form (Annex B)
 * a decoder takes its parameter sets from the stream, so they may change at any keyframe.
 * @param {Uint8Array} payload
 * @returns {string | undefined} The WebCodecs codec string, if the access unit has an SPS.
 */
export function convertToAnnexB(payload) {
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  let codec;
  for (let start = LENGTH_SIZE; start <= payload.length;) {
    const size = view.getUint32(start - LENGTH_SIZE);
    if (start + size > payload.length) throw new RangeError(`NAL unit size ${size} exceeds the remaining ${payload.length - start} bytes`);
    view.setUint32(start - LENGTH_SIZE, START_CODE);
    if ((payload[start] & NAL_TYPE_MASK) === NAL_TYPE_SPS && size >= 4) {
      // The three bytes after the NAL header are the profile, its constraints and the level.
      codec = `avc1.${(view.getUint32(start) & 0xffffff).toString(16).padStart(6, "0")}`;
    }
    start += size + LENGTH_SIZE;
  }
  return codec;
}

/**
 * Returns the bytes after the header of a NAL unit, without the escapes.
 * @param {Uint8Array} unit
 */
export function removeEmulationPrevention(unit) {
  return unit.filter((byte, index) => index > 0 && !(byte === 3 && unit[index - 1] === 0 && unit[index - 2] === 0));
}

/** Reads zeros past the end. */
export class BitReader {
  #bytes;
  #position = 0;

  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.#bytes = bytes;
  }

  readBits(bitCount = 1) {
    let value = 0;
    for (const end = this.#position + bitCount; this.#position < end; this.#position++) {
      value = 2 * value + ((this.#bytes[this.#position >> 3] >> (7 - (this.#position & 7))) & 1);
    }
    return value;
  }

  /** @param {number} count */
  skipGolombs(count) {
    for (let index = 0; index < count; index++) this.readGolomb();
  }

  readGolomb() {
    let zeroCount = 0;
    while (zeroCount < 32 && !this.readBits()) zeroCount++;
    return 2 ** zeroCount - 1 + this.readBits(zeroCount);
  }
}

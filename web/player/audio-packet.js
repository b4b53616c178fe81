// The payload of an audio frame. docs/viewer-protocol.md gives the layout.

const HEADER_SIZE = 6;
/** The WebCodecs names, by codec number. An AAC decoder takes its profile from the description. */
const CODEC_NAMES = ["", "mp4a.40.2", "opus", "ulaw", "alaw"];
const FULL_SCALE = 32768;

/** @type {Record<string, (byte: number) => number>} The expansions of ITU-T G.711 to 16 bits. */
const G711_EXPANSIONS = {
  ulaw: (byte) => {
    const magnitude = ((((~byte & 15) << 3) + 132) << ((~byte >> 4) & 7)) - 132;
    return byte & 128 ? magnitude : -magnitude;
  },
  alaw: (byte) => {
    const exponent = ((byte ^ 0x55) >> 4) & 7;
    const mantissa = (((byte ^ 0x55) & 15) << 4) + 8;
    const magnitude = exponent === 0 ? mantissa : (mantissa + 256) << (exponent - 1);
    return byte & 128 ? magnitude : -magnitude;
  },
};

/**
 * @param {Uint8Array} payload
 * @returns {{config: AudioDecoderConfig, data: Uint8Array}}
 */
export function parseAudioPacket(payload) {
  const dataOffset = HEADER_SIZE + payload[5];
  if (!(dataOffset <= payload.length)) throw new RangeError(`audio packet of ${payload.length} bytes is shorter than its header`);
  if (!CODEC_NAMES[payload[0]]) throw new RangeError(`audio codec ${payload[0]} is unknown`);
  const config = {
    codec: CODEC_NAMES[payload[0]],
    numberOfChannels: payload[1],
    sampleRate: (payload[2] << 16) | (payload[3] << 8) | payload[4],
    description: dataOffset > HEADER_SIZE ? payload.subarray(HEADER_SIZE, dataOffset) : undefined,
  };
  return { config, data: payload.subarray(dataOffset) };
}

/**
 * Returns the samples of each channel, or undefined for another codec. Not every browser decodes G.711.
 * @param {ReturnType<typeof parseAudioPacket>} packet
 */
export function decodeG711({ config: { codec, numberOfChannels }, data }) {
  const expand = G711_EXPANSIONS[codec];
  if (!expand) return undefined;
  return Array.from({ length: numberOfChannels }, (_, channel) =>
    Float32Array.from(data.filter((_byte, index) => index % numberOfChannels === channel), (byte) => expand(byte) / FULL_SCALE));
}

import { decodeG711, parseAudioPacket } from "./audio-packet.js";

/** @typedef {{time: number, sampleRate: number, channels: Float32Array[]}} Block Decoded audio. */

const PUMP_INTERVAL_MS = 20;
const DECODE_AHEAD_MS = 500;
/** Audio that has been given to the device no longer follows the clock, so little is given ahead. */
const SCHEDULE_AHEAD_MS = 120;
/** An error against the clock above this is removed by resampling, and one above MAX_ERROR_MS by a skip or a silence. */
const TOLERATED_ERROR_MS = 20;
const MAX_ERROR_MS = 70;
/** Exceeds the rate at which a live feed's delay shrinks, so that no sound is skipped. */
const RESAMPLING_STEP = 0.05;

/** Plays one feed's audio in step with the clock by which its pictures are shown. */
export class AudioPlayer {
  /** Why the last packet could not be played, or empty. */
  errorMessage = "";
  #readTime;
  /** @type {{time: number, payload: Uint8Array}[]} */
  #packets = [];
  /** @type {number[]} Of the packets in the decoder, whose own timestamps ignore gaps. */
  #pendingTimes = [];
  /** @type {Block[]} */
  #blocks = [];
  /** @type {AudioDecoder | undefined} */
  #decoder;
  #decoderFormat = "";
  /** @type {AudioContext | undefined} It runs at the stream's sample rate, so that blocks join without a click. */
  #context;
  /** The context's sample index at which the scheduled audio ends. */
  #endSample = 0;
  #timer = setInterval(() => this.#pump(), PUMP_INTERVAL_MS);

  /** @param {() => number | undefined} readTime Returns the time on screen in milliseconds, or undefined for silence. */
  constructor(readTime) {
    this.#readTime = readTime;
  }

  /** Whether audio was played within the last second. */
  get isPlaying() {
    return this.#context !== undefined && this.#context.currentTime < this.#endSample / this.#context.sampleRate + 1;
  }

  /**
   * @param {number} time Of the first sample, on the clock of readTime.
   * @param {Uint8Array} payload
   */
  addPacket(time, payload) {
    this.#packets.push({ time, payload });
  }

  close() {
    clearInterval(this.#timer);
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.#context?.close();
  }

  #pump() {
    const time = this.#readTime();
    if (time === undefined) return;
    try {
      while (this.#packets[0]?.time < time + DECODE_AHEAD_MS) {
        const [packet] = this.#packets.splice(0, 1);
        if (packet.time > time - DECODE_AHEAD_MS) this.#decodePacket(packet.time, parseAudioPacket(packet.payload));
      }
      const outputTime = time + 1000 * ((this.#context?.baseLatency ?? 0) + (this.#context?.outputLatency ?? 0));
      while (this.#blocks[0]?.time < outputTime + SCHEDULE_AHEAD_MS) {
        const [block] = this.#blocks.splice(0, 1);
        this.#scheduleBlock(block, block.time - outputTime);
      }
    } catch (error) {
      this.errorMessage = String(error);
    }
  }

  /**
   * @param {number} time
   * @param {ReturnType<typeof parseAudioPacket>} packet
   */
  #decodePacket(time, packet) {
    const channels = decodeG711(packet);
    if (channels) {
      this.#blocks.push({ time, sampleRate: packet.config.sampleRate, channels });
      return;
    }
    const format = JSON.stringify(packet.config);
    if (this.#decoder?.state !== "configured" || format !== this.#decoderFormat) {
      if (this.#decoder?.state === "configured") this.#decoder.close();
      this.#decoderFormat = format;
      this.#pendingTimes = [];
      this.#decoder = new AudioDecoder({
        output: (data) => this.#handleOutput(data),
        error: (error) => (this.errorMessage = String(error)),
      });
      this.#decoder.configure(packet.config);
    }
    this.#pendingTimes.push(time);
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.round(time * 1000), data: packet.data }));
  }

  /** @param {AudioData} data */
  #handleOutput(data) {
    const channels = Array.from({ length: data.numberOfChannels }, () => new Float32Array(data.numberOfFrames));
    channels.forEach((samples, planeIndex) => data.copyTo(samples, { planeIndex, format: "f32-planar" }));
    this.#blocks.push({ time: this.#pendingTimes.shift() ?? data.timestamp / 1000, sampleRate: data.sampleRate, channels });
    data.close();
  }

  /**
   * @param {Block} block
   * @param {number} delayMs The time until it is due.
   */
  #scheduleBlock({ sampleRate, channels }, delayMs) {
    if (this.#context?.sampleRate !== sampleRate) {
      this.#context?.close();
      this.#context = new AudioContext({ sampleRate });
      this.#endSample = 0;
    }
    const context = this.#context;
    if (context.state !== "running") return;
    const currentSample = Math.ceil(context.currentTime * sampleRate);
    const dueSample = currentSample + Math.round(delayMs * sampleRate / 1000);
    const followsSilence = this.#endSample < Math.max(currentSample, dueSample - MAX_ERROR_MS * sampleRate / 1000);
    const startSample = followsSilence ? Math.max(dueSample, currentSample) : this.#endSample;
    const errorMs = (startSample - dueSample) * 1000 / sampleRate;
    if (errorMs > MAX_ERROR_MS) return;
    const scale = Math.abs(errorMs) > TOLERATED_ERROR_MS ? 1 - Math.sign(errorMs) * RESAMPLING_STEP : 1;
    const buffer = context.createBuffer(channels.length, Math.round(channels[0].length * scale), sampleRate);
    channels.forEach((samples, index) => resampleLinearly(samples, buffer.getChannelData(index)));
    const source = new AudioBufferSourceNode(context, { buffer });
    source.connect(context.destination);
    source.start(startSample / sampleRate);
    this.#endSample = startSample + buffer.length;
    this.errorMessage = "";
  }
}

/**
 * @param {Float32Array} input
 * @param {Float32Array} output
 */
function resampleLinearly(input, output) {
  for (let index = 0; index < output.length; index++) {
    const position = index * input.length / output.length;
    const before = input[Math.floor(position)];
    output[index] = before + ((input[Math.ceil(position)] ?? before) - before) * (position % 1);
  }
}

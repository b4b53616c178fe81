import { readClock } from "../lib/clock.js";

/** @typedef {{capturedAt: number, data: Uint8Array}} SpokenPacket An Opus packet, and the time of its first sample on readClock(). */

const BITRATE = 24_000;
/** The device stays open this long after a talk, because opening it can take longer than a word. Nothing is encoded meanwhile. */
const LINGER_MS = 30_000;
/** The audio clock advances in steps, so only a larger change of its offset shows that it has stalled. */
const CLOCK_TOLERANCE_MS = 80;

/** @type {Record<string, string>} */
const ERROR_MESSAGES = {
  NotAllowedError: "The browser does not allow this page to use the microphone. Allow it in the address bar.",
  NotFoundError: "This computer has no microphone.",
  NotReadableError: "The microphone does not work, or another program is using it.",
};

async function openDevice() {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { channelCount: 1 } }).catch((error) => {
    throw new Error(ERROR_MESSAGES[error.name] ?? `The microphone cannot be opened: ${error.message}`);
  });
  const context = new AudioContext();
  const close = () => {
    for (const track of stream.getTracks()) track.stop();
    context.close();
  };
  try {
    await context.audioWorklet.addModule(new URL("./capture-worklet.js", import.meta.url));
    const node = new AudioWorkletNode(context, "capture", { channelCount: 1, channelCountMode: "explicit" });
    const source = context.createMediaStreamSource(stream);
    source.connect(node).connect(context.destination); // The node's output is silent, and keeps it running.
    return { stream, source, context, port: node.port, close };
  } catch (error) {
    close();
    throw error;
  }
}

/** Encodes the microphone's sound while a talk lasts. */
export class Microphone {
  /** @type {ReturnType<typeof openDevice> | undefined} */
  #device;
  #lingerTimer = 0;

  /**
   * Resolves once sound is being encoded, with the function that ends that. Only one capture may run at a time.
   * @param {(packet: SpokenPacket) => void} onPacket
   * @param {(error: Error) => void} onError
   * @returns {Promise<() => Promise<void>>}
   */
  async startCapture(onPacket, onError) {
    clearTimeout(this.#lingerTimer);
    const previous = await this.#device?.catch(() => undefined);
    if (!previous?.stream.active) {
      previous?.close();
      this.#device = openDevice();
    }
    const { context, port, close } = await /** @type {ReturnType<typeof openDevice>} */ (this.#device);
    const { sampleRate } = context;
    let clockOffset = -Infinity;
    /** The context's time of the next packet's first sample. The encoder's timestamps differ among browsers. */
    let packetTimeMs = NaN;
    const encoder = new AudioEncoder({
      output: (chunk) => {
        const offset = readClock() - 1000 * context.currentTime;
        if (Math.abs(offset - clockOffset) > CLOCK_TOLERANCE_MS) clockOffset = offset;
        const data = new Uint8Array(chunk.byteLength);
        chunk.copyTo(data);
        onPacket({ capturedAt: clockOffset + packetTimeMs, data });
        packetTimeMs += 20;
      },
      error: onError,
    });
    encoder.configure({ codec: "opus", sampleRate, numberOfChannels: 1, bitrate: BITRATE, opus: { frameDuration: 20_000 } });
    let nextTimeMs = NaN;
    port.onmessage = ({ data: { samples, timeMs } }) => {
      if (encoder.state !== "configured") return;
      packetTimeMs = Number.isNaN(nextTimeMs) ? timeMs : packetTimeMs + timeMs - nextTimeMs;
      nextTimeMs = timeMs + 1000 * samples.length / sampleRate;
      const block = new AudioData({ format: "f32-planar", sampleRate, numberOfChannels: 1, numberOfFrames: samples.length, timestamp: Math.round(1000 * timeMs), data: samples });
      encoder.encode(block);
      block.close();
    };
    return async () => {
      port.onmessage = () => {}; // Without a handler, the port would keep the blocks for the next talk.
      this.#lingerTimer = setTimeout(close, LINGER_MS);
      if (encoder.state === "configured") await encoder.flush().then(() => encoder.close(), () => {}); // onError has had the failure.
    };
  }
}

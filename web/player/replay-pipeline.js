import { Decoder } from "./decoder.js";

/** Hardware decoders have few output buffers, so few pictures are decoded ahead. */
const DECODE_AHEAD_COUNT = 2;
const MAX_DECODER_QUEUE_SIZE = 3;
/** Decoding that lags the position by more than this skips to the last keyframe that is due. */
const MAX_LAG_MS = 500;
/** A due picture is shown after this time even if the footage ends with it or the decoder lags. */
const SUCCESSOR_TIMEOUT_MS = 300;

/** Shows the last recorded picture at or before a position that only moves forward. */
export class ReplayPipeline {
  #renderer;
  #decoder;
  #position;
  /** @type {import("../stream/records.js").Frame[]} In decoding order. */
  #encoded = [];
  /** @type {import("./decoder.js").DecodedPicture[]} In presentation order. */
  #decoded = [];
  #successorTimer = 0;

  /**
   * @param {import("./renderer.js").Renderer} renderer
   * @param {(error: unknown) => void} onError
   * @param {number} position Unix milliseconds.
   */
  constructor(renderer, onError, position) {
    this.#renderer = renderer;
    this.#position = position;
    this.#decoder = new Decoder({
      onError,
      onDequeue: () => this.#decodeAhead(),
      onPicture: (decoded) => {
        this.#decoded.push(decoded);
        this.setPosition(this.#position);
      },
    });
  }

  /** @param {import("../stream/records.js").Frame} frame */
  addFrame(frame) {
    this.#encoded.push(frame);
    this.#decodeAhead();
  }

  /** @param {number} position */
  setPosition(position) {
    this.#position = position;
    const dueCount = this.#decoded.findLastIndex(({ picture }) => picture.time <= position) + 1;
    if (dueCount > 0) {
      for (const { image } of this.#decoded.splice(0, dueCount - 1)) image.close();
      // Only its successor proves a picture to be the one at the position, and not one on the way there.
      if (this.#decoded.length > 1) this.#showFirstPicture();
      else this.#successorTimer ||= setTimeout(() => this.#showFirstPicture(), SUCCESSOR_TIMEOUT_MS);
    }
    this.#decodeAhead();
  }

  close() {
    clearTimeout(this.#successorTimer);
    this.#encoded = [];
    this.#decoder.reset();
    for (const { image } of this.#decoded.splice(0)) image.close();
  }

  #showFirstPicture() {
    clearTimeout(this.#successorTimer);
    this.#successorTimer = 0;
    const [first] = this.#decoded.splice(0, 1);
    this.#renderer.showPicture(first);
  }

  #decodeAhead() {
    if (this.#encoded[0]?.picture.time < this.#position - MAX_LAG_MS) {
      const keyframeIndex = this.#encoded.findLastIndex((frame) => frame.isKeyframe && frame.picture.time <= this.#position);
      if (keyframeIndex > 0) {
        this.#encoded.splice(0, keyframeIndex);
        this.#decoder.reset();
      }
    }
    while (this.#decoded.length < DECODE_AHEAD_COUNT && this.#decoder.queueSize < MAX_DECODER_QUEUE_SIZE) {
      const frame = this.#encoded.shift();
      if (!frame) return;
      this.#decoder.decodeFrame(frame);
    }
  }
}

import { Decoder } from "./decoder.js";
import { replacesPicture } from "./playout.js";

/** @import { Frame, Picture } from "../stream/records.js" */

/** With more frames than this in the queue, the decoder is working through a backlog. */
const BACKLOG_FRAME_COUNT = 3;
/** During a backlog, drawing is limited to one picture in this time. */
const BACKLOG_DRAW_INTERVAL_MS = 250;
/** A keyframe replaces a queue that is longer than this. */
const SKIP_FRAME_COUNT = 15;
/** A queue that is longer than this is discarded even without a keyframe. */
const MAX_QUEUE_SIZE = 2000;

/** Shows each live frame as soon as it is decoded. Each video track has a decoder, since it may resume in mid-GOP. */
export class LivePipeline {
  #renderer;
  #mainDecoder;
  #lowDecoder;
  /** @type {Picture | undefined} */
  #displayed;
  #lastShownAt = -Infinity;

  /**
   * @param {import("./renderer.js").Renderer} renderer
   * @param {(error: unknown) => void} onError
   */
  constructor(renderer, onError) {
    const listener = { onError, onPicture: this.#handlePicture.bind(this) };
    this.#renderer = renderer;
    this.#mainDecoder = new Decoder(listener);
    this.#lowDecoder = new Decoder(listener);
  }

  /** @param {Frame} frame */
  addFrame(frame) {
    const decoder = this.#selectDecoder(frame.picture);
    if (decoder.queueSize > (frame.isKeyframe ? SKIP_FRAME_COUNT : MAX_QUEUE_SIZE)) decoder.reset();
    decoder.decodeFrame(frame);
  }

  close() {
    this.#mainDecoder.reset();
    this.#lowDecoder.reset();
  }

  /**
   * @param {Picture} picture
   * @returns {Decoder}
   */
  #selectDecoder({ isLowRate }) {
    return isLowRate ? this.#lowDecoder : this.#mainDecoder;
  }

  /** @param {import("./decoder.js").DecodedPicture} decoded */
  #handlePicture(decoded) {
    const now = performance.now();
    const hasBacklog = this.#selectDecoder(decoded.picture).queueSize > BACKLOG_FRAME_COUNT;
    if ((hasBacklog && now - this.#lastShownAt < BACKLOG_DRAW_INTERVAL_MS) || !replacesPicture(decoded.picture, this.#displayed)) {
      decoded.image.close();
    } else {
      this.#lastShownAt = now;
      this.#displayed = decoded.picture;
      this.#renderer.showPicture(decoded);
    }
  }
}

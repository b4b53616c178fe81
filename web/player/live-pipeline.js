import { Decoder } from "./decoder.js";

/** With more frames than this in the queue, the decoder is working through a backlog. */
const BACKLOG_FRAME_COUNT = 3;
/** During a backlog, drawing is limited to one picture in this time. */
const BACKLOG_DRAW_INTERVAL_MS = 250;
/** A keyframe replaces a queue that is longer than this. */
const SKIP_FRAME_COUNT = 15;
/** A queue that is longer than this is discarded even without a keyframe. */
const MAX_QUEUE_SIZE = 2000;

/** Shows each live frame as soon as it is decoded, with no playout delay. */
export class LivePipeline {
  #decoder;
  #lastShownAt = -Infinity;

  /**
   * @param {import("./renderer.js").Renderer} renderer
   * @param {(error: unknown) => void} onError
   */
  constructor(renderer, onError) {
    this.#decoder = new Decoder({
      onError,
      onPicture: (decoded) => {
        const now = performance.now();
        if (this.#decoder.queueSize > BACKLOG_FRAME_COUNT && now - this.#lastShownAt < BACKLOG_DRAW_INTERVAL_MS) {
          decoded.image.close();
        } else {
          this.#lastShownAt = now;
          renderer.showPicture(decoded);
        }
      },
    });
  }

  /** @param {import("../stream/records.js").Frame} frame */
  addFrame(frame) {
    if (this.#decoder.queueSize > (frame.isKeyframe ? SKIP_FRAME_COUNT : MAX_QUEUE_SIZE)) this.#decoder.reset();
    this.#decoder.decodeFrame(frame);
  }

  close() {
    this.#decoder.reset();
  }
}

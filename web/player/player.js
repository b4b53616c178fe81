import { DECODABLE_CODECS } from "./codecs.js";

/** @import { Frame, Picture } from "../stream/records.js" */
/** @import { PlayerCommand, PlayerReport } from "./worker.js" */

const MAX_WORKER_COUNT = 4;

/** Workers start with the page: the node that serves their scripts may be down when a feed opens. */
const workers = Array.from({ length: Math.min(navigator.hardwareConcurrency, MAX_WORKER_COUNT) }, () => ({
  worker: new Worker(new URL("./worker.js", import.meta.url), { type: "module" }),
  playerCount: 0,
}));

/** The page's handle on a canvas that a worker draws. */
export class Player {
  /** @type {Picture | undefined} The picture on the canvas, if it belongs to the current source. */
  picture;
  /** Why decoding has failed since the last picture, or empty. */
  errorMessage = "";
  /** @type {((picture: Picture) => void) | undefined} Called after each draw. */
  onPicture;
  /** The video codecs to request. H.265 is removed when the browser refuses a stream of it. */
  codecs = DECODABLE_CODECS;
  /** @type {(() => void) | undefined} Called after codecs has changed. */
  onCodecsChange;
  #host = workers.reduce((best, other) => (other.playerCount < best.playerCount ? other : best));
  #port;
  /** Tells the reports of the current source from those of earlier ones. */
  #generation = 0;

  /**
   * @param {HTMLCanvasElement} canvas It gets a "picture" event, with the Picture as its detail, after each draw.
   */
  constructor(canvas) {
    const { port1, port2 } = new MessageChannel();
    const offscreenCanvas = canvas.transferControlToOffscreen();
    this.#host.playerCount++;
    this.#host.worker.postMessage(offscreenCanvas, [offscreenCanvas, port2]);
    this.#port = port1;
    this.#port.onmessage = (/** @type {MessageEvent<PlayerReport>} */ { data: report }) => {
      if (report.generation !== this.#generation) return;
      if (report.isH265Unsupported) return this.#removeH265();
      this.errorMessage = report.error ?? "";
      if (!report.picture) return;
      this.picture = report.picture;
      this.onPicture?.(report.picture);
      canvas.dispatchEvent(new CustomEvent("picture", { detail: report.picture, bubbles: true }));
    };
  }

  /**
   * Discards all frames and prepares for a new source.
   * @param {number} [position] The replay position in Unix milliseconds, or undefined for live.
   * @param {boolean} [keepsPicture] Whether the picture on the canvas counts as one of the new source.
   */
  start(position, keepsPicture) {
    if (!keepsPicture) this.picture = undefined;
    this.errorMessage = "";
    this.#sendCommand({ type: "start", generation: ++this.#generation, position });
  }

  /** @param {Frame} frame Its payload is transferred. */
  addFrame(frame) {
    this.#sendCommand({ type: "frame", frame }, [frame.payload.buffer]);
  }

  /** @param {number} position */
  setPosition(position) {
    this.#sendCommand({ type: "position", position });
  }

  /**
   * Returns a copy of the canvas with the picture that it shows, or undefined if that is none of the current source.
   * @returns {Promise<{image: ImageBitmap, picture: Picture} | undefined>}
   */
  async takeSnapshot() {
    if (!this.picture) return undefined;
    const { port1, port2 } = new MessageChannel();
    this.#sendCommand({ type: "snapshot", replyPort: port2 }, [port2]);
    return new Promise((resolve) => (port1.onmessage = ({ data }) => resolve(data))).finally(() => port1.close());
  }

  close() {
    this.#host.playerCount--;
    this.#sendCommand({ type: "close" });
    this.#port.onmessage = null;
  }

  #removeH265() {
    if (!this.codecs.includes("h265")) return;
    this.codecs = ["h264"];
    this.onCodecsChange?.();
  }

  /**
   * @param {PlayerCommand} command
   * @param {Transferable[]} transfer
   */
  #sendCommand(command, transfer = []) {
    this.#port.postMessage(command, transfer);
  }
}

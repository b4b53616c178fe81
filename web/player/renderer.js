/** @import { DecodedPicture } from "./decoder.js" */

/**
 * Draws the newest picture once per display refresh. A hidden page has no refreshes, so it reports
 * no picture as drawn, and its feeds stop being marked live.
 */
export class Renderer {
  /** @type {(picture: import("../stream/records.js").Picture) => void} */
  onDrawn = () => {};
  #context;
  /** @type {DecodedPicture | undefined} */
  #pending;
  /** @type {number | undefined} Of the main video. A low-rate stream shows the same view, often in other proportions. */
  #aspectRatio;

  /** @param {OffscreenCanvas} canvas */
  constructor(canvas) {
    this.#context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d", { alpha: false }));
  }

  /** @param {DecodedPicture} decoded */
  showPicture(decoded) {
    if (!this.#pending) requestAnimationFrame(() => this.#drawPending());
    this.discardPending();
    this.#pending = decoded;
  }

  discardPending() {
    this.#pending?.image.close();
    this.#pending = undefined;
  }

  #drawPending() {
    if (!this.#pending) return;
    const { image, picture } = this.#pending;
    const { canvas } = this.#context;
    if (!picture.isLowRate) this.#aspectRatio = image.displayWidth / image.displayHeight;
    const width = this.#aspectRatio ? Math.round(image.displayHeight * this.#aspectRatio) : image.displayWidth;
    if (canvas.width !== width || canvas.height !== image.displayHeight) {
      canvas.width = width;
      canvas.height = image.displayHeight;
    }
    this.#context.drawImage(image, 0, 0, canvas.width, canvas.height);
    this.discardPending();
    // After a GPU reset, drawing does nothing and raises no error.
    if (!this.#context.isContextLost?.()) this.onDrawn(picture);
  }
}

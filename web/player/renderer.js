/** @import { DecodedPicture } from "./decoder.js" */

/**
 * Draws the newest picture once per display refresh. A hidden page has no refreshes, so it reports
 * no picture as drawn, and its feeds stop being marked live.
 */
export class Renderer {
  /** @type {(picture: import("../stream/records.js").Picture) => void} */
  onDrawn = () => {};
  /** @type {import("../stream/records.js").Picture | undefined} The one on the canvas. */
  drawnPicture;
  #context;
  /** @type {DecodedPicture | undefined} */
  #pending;
  /** @type {number | undefined} Of the main video. A low-rate stream shows the same view, often in other proportions. */
  #aspectRatio;

  /** @param {OffscreenCanvas | HTMLCanvasElement} canvas */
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
    const { picture } = this.#pending;
    this.drawPicture(this.#pending);
    this.discardPending();
    // After a GPU reset, drawing does nothing and raises no error.
    if (!this.#context.isContextLost?.()) this.onDrawn(picture);
  }

  /** @param {DecodedPicture} decoded It is drawn at once, and stays open. */
  drawPicture({ image, picture }) {
    this.drawnPicture = picture;
    const { canvas } = this.#context;
    const { isMirrored = false, quarterTurns = 0 } = picture.orientation ?? {};
    if (!picture.isLowRate) this.#aspectRatio = image.displayWidth / image.displayHeight;
    const height = image.displayHeight;
    const width = this.#aspectRatio ? Math.round(height * this.#aspectRatio) : image.displayWidth;
    const size = quarterTurns % 2 === 0 ? { width, height } : { width: height, height: width };
    if (canvas.width !== size.width || canvas.height !== size.height) Object.assign(canvas, size);
    const center = new DOMMatrix().translate(size.width / 2, size.height / 2);
    this.#context.setTransform(center.rotate(-90 * quarterTurns).scale(isMirrored ? -1 : 1, 1));
    this.#context.drawImage(image, -width / 2, -height / 2, width, height);
  }
}

import { convertRem } from "../lib/dom.js";

/** A narrower picture shows no more than a low-rate stream has. */
const SMALL_PICTURE_WIDTH_REM = 23;
const PICTURE_ASPECT_RATIO = 16 / 9;

/** @typedef {"large" | "small" | "hidden"} PictureSize */

/** Follows how large the picture of a tile is on the screen. */
export class TileSize {
  #isInView = true;
  #widthRem = Infinity;
  #observers;

  /**
   * @param {HTMLElement} picture
   * @param {() => void} onChange
   */
  constructor(picture, onChange) {
    this.#observers = [
      new IntersectionObserver((entries) => {
        this.#isInView = entries[entries.length - 1].isIntersecting;
        onChange();
      }),
      new ResizeObserver(([{ contentRect: { width, height } }]) => {
        this.#widthRem = Math.min(width, height * PICTURE_ASPECT_RATIO) / convertRem(1);
        onChange();
      }),
    ];
    for (const observer of this.#observers) observer.observe(picture);
  }

  /**
   * @param {number} zoom
   * @returns {PictureSize}
   */
  getSize(zoom) {
    if (document.hidden || !this.#isInView) return "hidden";
    return this.#widthRem * zoom < SMALL_PICTURE_WIDTH_REM ? "small" : "large";
  }

  close() {
    for (const observer of this.#observers) observer.disconnect();
  }
}

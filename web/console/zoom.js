import { createElement, setText } from "../lib/dom.js";
import { bindPointers } from "../map/gestures.js";
import { blurAfterMouseClick } from "./keyboard.js";

const MAX_SCALE = 8;
const WHEEL_PIXELS_PER_LEVEL = 300;

/** The digital zoom of one picture. It enlarges the canvas, so it changes neither the camera nor the recording. */
export class Zoom {
  scale = 1;
  /** Shows the scale while it is above 1, and resets it. */
  button = createElement("button", { type: "button", className: "tile-zoom", hidden: true, title: "Digital zoom. Drag to move, and click here to see the whole picture." });
  /** The top left corner of the visible part, as shares of the canvas. */
  #origin = { x: 0, y: 0 };
  #frame;
  #canvas;

  /**
   * @param {HTMLElement} frame Has the size of the canvas at a scale of 1.
   * @param {HTMLCanvasElement} canvas
   */
  constructor(frame, canvas) {
    this.#frame = frame;
    this.#canvas = canvas;
    // The canvas is transformed, so the pointer's positions are taken on an element that is not.
    const surface = createElement("div", { className: "tile-gestures" });
    canvas.after(surface);
    frame.append(this.button);
    this.button.onclick = () => this.reset();
    this.button.ondblclick = (event) => event.stopPropagation();
    blurAfterMouseClick(this.button);
    bindPointers(surface, this);
    surface.onwheel = (event) => {
      const scroller = frame.closest(".wall, main");
      // The wheel scrolls a wall that is too high. Browsers report a pinch on a touchpad with ctrlKey.
      if (!event.ctrlKey && this.scale === 1 && scroller && scroller.scrollHeight > scroller.clientHeight) return;
      event.preventDefault();
      this.zoomBy(-event.deltaY / WHEEL_PIXELS_PER_LEVEL, { x: event.offsetX, y: event.offsetY });
    };
  }

  /**
   * @param {number} levels Each doubles the scale.
   * @param {import("../map/viewport.js").Point} [anchor] The point of the frame that stays in its position. The default is the center.
   */
  zoomBy(levels, anchor) {
    const x = anchor ? anchor.x / this.#frame.clientWidth : 0.5;
    const y = anchor ? anchor.y / this.#frame.clientHeight : 0.5;
    const previous = this.scale;
    this.scale = Math.min(Math.max(previous * 2 ** levels, 1), MAX_SCALE);
    const shrinkage = 1 / previous - 1 / this.scale;
    this.#moveOrigin(x * shrinkage, y * shrinkage);
  }

  /**
   * @param {number} x In pixels of the screen.
   * @param {number} y
   */
  panBy(x, y) {
    this.#moveOrigin(x / this.#frame.clientWidth / this.scale, y / this.#frame.clientHeight / this.scale);
  }

  reset() {
    this.zoomBy(-Infinity);
  }

  /**
   * @param {number} x
   * @param {number} y
   */
  #moveOrigin(x, y) {
    const clampShare = (/** @type {number} */ share) => Math.min(Math.max(share || 0, 0), 1 - 1 / this.scale);
    const origin = this.#origin = { x: clampShare(this.#origin.x + x), y: clampShare(this.#origin.y + y) };
    this.#canvas.style.transform = this.scale > 1 ? `scale(${this.scale}) translate(${-100 * origin.x}%, ${-100 * origin.y}%)` : "";
    this.#frame.classList.toggle("zoomed", this.scale > 1);
    this.button.hidden = this.scale === 1;
    setText(this.button, `Zoom ${this.scale.toFixed(1)}×`);
  }
}

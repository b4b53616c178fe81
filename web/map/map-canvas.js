import { createElement } from "../lib/dom.js";
import { Viewport } from "./viewport.js";

/**
 * @typedef {object} Theme
 * @property {number} fontSize In CSS pixels. Markers scale with it.
 * @property {(name: string) => string} getColor Returns a custom property of the page's theme.
 */

/** A canvas that follows its element's size and its viewport, and draws at most once per animation frame. */
export class MapCanvas {
  element = createElement("canvas", {
    tabIndex: 0,
    role: "application",
    "aria-label": "Map. Arrow keys pan, plus and minus zoom, and Enter picks the center.",
  });

  viewport = new Viewport();
  fontSize = 0;
  #draw;
  #isScheduled = false;

  /** @param {(context: CanvasRenderingContext2D, theme: Theme) => void} draw */
  constructor(draw) {
    this.#draw = draw;
    this.viewport.addObserver(() => this.requestFrame());
    new ResizeObserver(([{ contentRect: { width, height } }]) => {
      Object.assign(this.viewport, { width, height });
      Object.assign(this.element, { width: width * devicePixelRatio, height: height * devicePixelRatio });
      this.#drawFrame();
    }).observe(this.element);
  }

  requestFrame() {
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    requestAnimationFrame(() => {
      this.#isScheduled = false;
      this.#drawFrame();
    });
  }

  #drawFrame() {
    const { width, height } = this.viewport;
    if (width === 0 || height === 0) return;
    const context = /** @type {CanvasRenderingContext2D} */ (this.element.getContext("2d", { alpha: false }));
    const style = getComputedStyle(this.element);
    this.fontSize = parseFloat(style.fontSize);
    context.setTransform(this.element.width / width, 0, 0, this.element.height / height, 0, 0);
    context.font = `${style.fontSize} ${style.fontFamily}`;
    context.textBaseline = "middle";
    context.fillStyle = style.getPropertyValue("--surface");
    context.fillRect(0, 0, width, height);
    this.#draw(context, { fontSize: this.fontSize, getColor: (name) => style.getPropertyValue(`--${name}`) });
  }
}

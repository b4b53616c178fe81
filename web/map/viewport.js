// Web Mercator. World coordinates run from 0 to 1, eastward and southward.
import { Observable } from "../console/observable.js";

/**
 * @import { Position } from "../console/camera-search.js"
 * @typedef {{x: number, y: number}} Point
 */

export const TILE_SIZE = 256;
const MIN_ZOOM = 2;
const MAX_ZOOM = 19;
const MAX_FIT_ZOOM = 15;
/** An area's sides are multiples of a step, of which the view spans at least this many. */
const AREA_STEP_COUNT = 4;
/** The share of the view that fitted points take. */
const FIT_RATIO = 0.7;
const MAX_LATITUDE = 85.05;

/**
 * @param {number} value
 * @param {number} minimum
 * @param {number} maximum
 */
const clampValue = (value, minimum, maximum) => Math.min(Math.max(value, minimum), maximum);

/**
 * @param {Position} position
 * @returns {Point}
 */
export function projectPosition({ latitude, longitude }) {
  const radians = clampValue(latitude, -MAX_LATITUDE, MAX_LATITUDE) * Math.PI / 180;
  return { x: longitude / 360 + 0.5, y: 0.5 - Math.asinh(Math.tan(radians)) / (2 * Math.PI) };
}

/**
 * @param {Point} point
 * @returns {Position}
 */
export function unprojectPoint({ x, y }) {
  return { latitude: Math.atan(Math.sinh((0.5 - y) * 2 * Math.PI)) * 180 / Math.PI, longitude: (clampValue(x, 0, 1) - 0.5) * 360 };
}

/** The part of the world that the map shows. Screen coordinates are CSS pixels. */
export class Viewport extends Observable {
  center = { x: 0.5, y: 0.5 };
  zoom = MIN_ZOOM;
  /** Screen pixels per world unit. */
  scale = TILE_SIZE * 2 ** MIN_ZOOM;
  width = 0;
  height = 0;

  /** @param {Point} point */
  toScreen({ x, y }) {
    return { x: (x - this.center.x) * this.scale + this.width / 2, y: (y - this.center.y) * this.scale + this.height / 2 };
  }

  /** @param {Point} point */
  toWorld({ x, y }) {
    return { x: (x - this.width / 2) / this.scale + this.center.x, y: (y - this.height / 2) / this.scale + this.center.y };
  }

  /** Returns the top left and bottom right corners in world coordinates. */
  getCorners() {
    return [this.toWorld({ x: 0, y: 0 }), this.toWorld({ x: this.width, y: this.height })];
  }

  /**
   * @param {Point} center
   * @param {number} [zoom]
   */
  moveTo({ x, y }, zoom = this.zoom) {
    this.center = { x: clampValue(x, 0, 1), y: clampValue(y, 0, 1) };
    this.zoom = clampValue(zoom, MIN_ZOOM, MAX_ZOOM);
    this.scale = TILE_SIZE * 2 ** this.zoom;
    this.notifyObservers();
  }

  /**
   * Moves the view by screen pixels.
   * @param {number} deltaX
   * @param {number} deltaY
   */
  panBy(deltaX, deltaY) {
    this.moveTo({ x: this.center.x + deltaX / this.scale, y: this.center.y + deltaY / this.scale });
  }

  /**
   * @param {number} levelCount
   * @param {Point} [anchor] The screen point that stays fixed.
   */
  zoomBy(levelCount, anchor = { x: this.width / 2, y: this.height / 2 }) {
    const fixed = this.toWorld(anchor);
    this.moveTo(this.center, this.zoom + levelCount);
    const moved = this.toScreen(fixed);
    this.panBy(moved.x - anchor.x, moved.y - anchor.y);
  }

  /**
   * Returns the view, widened to whole steps of a power of two. It therefore stays the same through a small movement, and
   * consoles with similar views share it.
   * @returns {import("../console/camera-directory.js").Area}
   */
  getArea() {
    const step = 2 ** Math.floor(Math.log2(Math.max(this.width, this.height) / this.scale / AREA_STEP_COUNT));
    const [first, last] = this.getCorners();
    const { longitude: west, latitude: north } = unprojectPoint({ x: Math.floor(first.x / step) * step, y: Math.floor(first.y / step) * step });
    const { longitude: east, latitude: south } = unprojectPoint({ x: Math.ceil(last.x / step) * step, y: Math.ceil(last.y / step) * step });
    return { west, south, east, north };
  }

  /**
   * @param {import("../console/camera-directory.js").Area} area
   * @param {Record<"top" | "right" | "bottom", number>} covered The pixels at each edge that controls cover.
   */
  fitArea({ west, south, east, north }, covered) {
    const { x: left, y: top } = projectPosition({ longitude: west, latitude: north });
    const { x: right, y: bottom } = projectPosition({ longitude: east, latitude: south });
    const [width, height] = [this.width - covered.right, this.height - covered.top - covered.bottom].map((length) => Math.max(length, 1));
    const scale = FIT_RATIO * Math.min(width / (right - left), height / (bottom - top));
    this.moveTo({ x: (left + right) / 2, y: (top + bottom) / 2 }, Math.min(Math.log2(scale / TILE_SIZE), MAX_FIT_ZOOM));
    // A single point stays at the center, which the keyboard picks.
    if (left < right || top < bottom) this.panBy(covered.right / 2, (covered.bottom - covered.top) / 2);
  }
}

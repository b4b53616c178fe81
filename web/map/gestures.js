/** @import { Point, Viewport } from "./viewport.js" */

/** A press that moves less than this is a click. */
const MAX_CLICK_DISTANCE = 5;
const WHEEL_PIXELS_PER_LEVEL = 200;
const KEY_PAN_DISTANCE = 80;

/**
 * Pans and zooms viewport by mouse, touch and keyboard. Enter clicks the center.
 * @param {HTMLElement} element
 * @param {Viewport} viewport
 * @param {{onClick: (point: Point) => void, onHover: (point: Point) => void}} handlers
 */
export function bindGestures(element, viewport, { onClick, onHover }) {
  bindPointers(element, viewport, { onClick, onHover });
  element.onwheel = (event) => {
    event.preventDefault();
    viewport.zoomBy(-event.deltaY / WHEEL_PIXELS_PER_LEVEL, getPoint(event));
  };

  /** @type {Record<string, () => void>} */
  const keyActions = {
    ArrowLeft: () => viewport.panBy(-KEY_PAN_DISTANCE, 0),
    ArrowRight: () => viewport.panBy(KEY_PAN_DISTANCE, 0),
    ArrowUp: () => viewport.panBy(0, -KEY_PAN_DISTANCE),
    ArrowDown: () => viewport.panBy(0, KEY_PAN_DISTANCE),
    "+": () => viewport.zoomBy(1),
    "-": () => viewport.zoomBy(-1),
    Enter: () => onClick(viewport.toScreen(viewport.center)),
  };
  element.onkeydown = (event) => {
    if (!Object.hasOwn(keyActions, event.key) || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    event.stopPropagation();
    keyActions[event.key]();
  };
}

/**
 * Pans viewport by a drag, and zooms it by a pinch.
 * @param {HTMLElement} element
 * @param {Pick<Viewport, "panBy" | "zoomBy">} viewport
 * @param {{onClick?: (point: Point) => void, onHover?: (point: Point) => void}} [handlers]
 */
export function bindPointers(element, viewport, { onClick, onHover } = {}) {
  /** @type {Map<number, Point>} */
  const pointers = new Map();
  let dragDistance = 0;

  element.onpointerdown = (event) => {
    if (event.button !== 0) return;
    element.setPointerCapture(event.pointerId);
    dragDistance = pointers.size === 0 ? 0 : Infinity;
    pointers.set(event.pointerId, getPoint(event));
  };
  element.onpointermove = (event) => {
    const previous = pointers.get(event.pointerId);
    const point = getPoint(event);
    if (!previous) return onHover?.(point);
    pointers.set(event.pointerId, point);
    dragDistance += measureDistance(previous, point);
    const other = [...pointers.values()].find((candidate) => candidate !== point);
    if (other) viewport.zoomBy(Math.log2((measureDistance(point, other) + 1) / (measureDistance(previous, other) + 1)), other);
    else viewport.panBy(previous.x - point.x, previous.y - point.y);
  };
  element.onpointerup = (event) => pointers.has(event.pointerId) && dragDistance < MAX_CLICK_DISTANCE && onClick?.(getPoint(event));
  element.onlostpointercapture = (event) => pointers.delete(event.pointerId);
}

/** @param {MouseEvent} event */
function getPoint(event) {
  return { x: event.offsetX, y: event.offsetY };
}

/**
 * @param {Point} first
 * @param {Point} second
 */
export function measureDistance(first, second) {
  return Math.hypot(first.x - second.x, first.y - second.y);
}

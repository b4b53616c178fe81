import { hasOpenAlert } from "../lib/alerts.js";
import { shortenName } from "../lib/camera-name.js";
import { formatCount } from "../lib/format.js";
import { measureDistance } from "./gestures.js";

/**
 * @import { Theme } from "./map-canvas.js"
 * @import { Unit } from "./unit-positions.js"
 * @import { Point, Viewport } from "./viewport.js"
 */

/** With more units in view, only those on the wall or with an alert are named, and dots replace arrows. */
const MAX_DETAILED_UNITS = 300;
const MAX_LABEL_LENGTH = 24;
const MIN_LABEL_LENGTH = 8;
/** The map's buttons cover this width at its right edge. */
const BUTTON_COLUMN_EMS = 4;
const MIN_MOVING_SPEED_MPS = 1;
/** Theme colors from the bottom layer to the top. */
const COLOR_ORDER = /** @type {const} */ (["text-muted", "danger", "warning", "success", "accent"]);

/** @typedef {typeof COLOR_ORDER[number]} UnitColor */
/** @typedef {{text: string, left: number, y: number, width: number, background: string, color: string}} Label */

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {Theme} theme
 * @param {Unit[]} units
 * @param {number[]} watchedIds
 */
export function drawUnits(context, viewport, theme, units, watchedIds) {
  const { fontSize, getColor } = theme;
  const [first, last] = viewport.getCorners();
  const visible = units.filter(({ x, y }) => first.x <= x && x <= last.x && first.y <= y && y <= last.y);
  const isDetailed = visible.length <= MAX_DETAILED_UNITS;
  const radius = fontSize * (isDetailed ? 0.45 : 0.2);
  const watched = visible.filter((unit) => watchedIds.includes(unit.id));
  const alerted = visible.filter((unit) => hasOpenAlert(unit.id));
  const named = [...new Set([...alerted, ...watched, ...isDetailed ? visible : []])];
  const names = named.map(({ name }) => name);
  const markers = visible.map((unit) => viewport.toScreen(unit));
  const labels = named.map((unit) => createNameLabel(context, viewport, fontSize, unit, names, markers));
  labels.splice(alerted.length, 0, ...createCountLabels(context, viewport, fontSize, visible));
  drawLabels(context, viewport, theme, labels);
  context.fillStyle = getColor("alert");
  for (const { x, y } of alerted.map((unit) => viewport.toScreen(unit))) {
    context.beginPath();
    context.arc(x, y, 1.3 * fontSize, 0, 2 * Math.PI);
    context.fill();
  }
  context.strokeStyle = getColor("background");
  context.lineWidth = fontSize / 8;
  for (const color of COLOR_ORDER) {
    context.fillStyle = getColor(color);
    for (const unit of visible) {
      if (unit.color !== color) continue;
      const point = viewport.toScreen(unit);
      if (isDetailed) drawMarker(context, point, radius, unit);
      else context.fillRect(point.x - radius, point.y - radius, 2 * radius, 2 * radius);
    }
  }
  for (const { x, y } of watched.map((unit) => viewport.toScreen(unit))) {
    context.beginPath();
    context.arc(x, y, fontSize, 0, 2 * Math.PI);
    // A light ring on a wider dark one shows on any tile.
    Object.assign(context, { strokeStyle: getColor("background"), lineWidth: fontSize / 2.5 }).stroke();
    Object.assign(context, { strokeStyle: getColor("text"), lineWidth: fontSize / 8 }).stroke();
  }
}

/**
 * Draws a disc for each cell, whose area grows with its cameras, and whose green part is their connected share.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {Theme} theme
 * @param {import("./unit-positions.js").UnitCell[]} cells
 */
export function drawCells(context, viewport, { fontSize, getColor }, cells) {
  const maxCount = Math.max(...cells.map(({ count }) => count));
  for (const color of ["text-muted", "success"]) {
    context.fillStyle = getColor(color);
    context.beginPath();
    for (const cell of cells) {
      const { x, y } = viewport.toScreen(cell);
      const share = color === "success" ? cell.connectedCount / cell.count : 1;
      const radius = fontSize * (0.12 + 0.33 * Math.sqrt(cell.count / maxCount)) * Math.sqrt(share);
      context.moveTo(x + radius, y);
      context.arc(x, y, radius, 0, 2 * Math.PI);
    }
    context.fill();
  }
}

/**
 * Draws an arrow for a moving unit, and a circle for any other.
 * @param {CanvasRenderingContext2D} context
 * @param {Point} point
 * @param {number} radius
 * @param {Unit} unit
 */
function drawMarker(context, { x, y }, radius, { position, fixAge }) {
  context.beginPath();
  if (!fixAge && position.speed_mps >= MIN_MOVING_SPEED_MPS) {
    for (const [degrees, length] of [[0, 1.7], [140, 1.5], [180, 0.6], [220, 1.5]]) {
      const angle = (position.heading_degrees + degrees) * Math.PI / 180;
      context.lineTo(x + length * radius * Math.sin(angle), y - length * radius * Math.cos(angle));
    }
    context.closePath();
  } else {
    context.arc(x, y, radius, 0, 2 * Math.PI);
  }
  context.stroke();
  context.fill();
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {number} fontSize
 * @param {string} text
 */
const measureLabel = (context, fontSize, text) => context.measureText(text).width + 2 * fontSize / 3;

/**
 * Returns the label beside a unit's marker, shortened until it fits on one side.
 * Markers are drawn over labels, so that no unit is hidden. If both sides fit, the label takes the one with fewer markers.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {number} fontSize
 * @param {Unit} unit
 * @param {string[]} otherNames
 * @param {Point[]} markers
 * @returns {Label}
 */
function createNameLabel(context, viewport, fontSize, unit, otherNames, markers) {
  const { x, y } = viewport.toScreen(unit);
  const offset = 4 * fontSize / 3;
  const rowMarkers = markers.filter((marker) => Math.abs(marker.y - y) < fontSize);
  for (let length = MAX_LABEL_LENGTH; ; length--) {
    const text = [shortenName(unit.name, length, otherNames), unit.fixAge].filter(Boolean).join(", ");
    const width = measureLabel(context, fontSize, text);
    const countMarkers = (/** @type {number} */ start) => rowMarkers.filter((marker) => start <= marker.x && marker.x <= start + width).length;
    const [leftSide, rightSide] = [x - offset - width, x + offset];
    const fitsRight = rightSide + width < viewport.width - BUTTON_COLUMN_EMS * fontSize;
    const left = !fitsRight || (leftSide >= 0 && countMarkers(leftSide) < countMarkers(rightSide)) ? leftSide : rightSide;
    if (left < 0 && length > MIN_LABEL_LENGTH) continue;
    return { text, left, y, width, background: hasOpenAlert(unit.id) ? "alert" : "background", color: unit.fixAge ? "text-muted" : "text" };
  }
}

/**
 * Returns a count above each group of overlapping markers, largest first, or none for over MAX_DETAILED_UNITS groups.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {number} fontSize
 * @param {Unit[]} units
 * @returns {Label[]}
 */
function createCountLabels(context, viewport, fontSize, units) {
  /** @type {(Point & {count: number})[]} */
  const groups = [];
  for (const unit of units) {
    const { x, y } = viewport.toScreen(unit);
    const group = groups.find((other) => Math.abs(other.x - x) < fontSize / 2 && Math.abs(other.y - y) < fontSize / 2);
    if (group) group.count++;
    else if (groups.push({ x, y, count: 1 }) > MAX_DETAILED_UNITS) return [];
  }
  return groups.filter(({ count }) => count > 1).sort((first, second) => second.count - first.count).map(({ x, y, count }) => {
    const text = formatCount(count, "camera");
    const width = measureLabel(context, fontSize, text);
    return { text, left: x - width / 2, y: y - 2.1 * fontSize, width, background: "text", color: "background" };
  });
}

/**
 * Draws each label that overlaps no earlier one, within the viewport.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {Theme} theme
 * @param {Label[]} labels
 */
function drawLabels(context, viewport, { fontSize, getColor }, labels) {
  const height = fontSize * 1.5;
  /** @type {{left: number, right: number, y: number}[]} */
  const boxes = [];
  for (const label of labels) {
    const left = Math.max(0, Math.min(label.left, viewport.width - label.width));
    const y = Math.max(height / 2, Math.min(label.y, viewport.height - height / 2));
    const right = left + label.width;
    if (boxes.some((box) => Math.abs(box.y - y) < height && box.left < right && left < box.right)) continue;
    boxes.push({ left, right, y });
    context.fillStyle = getColor(label.background);
    context.fillRect(left, y - height / 2, label.width, height);
    context.fillStyle = getColor(label.color);
    context.fillText(label.text, left + fontSize / 3, y);
  }
}

/**
 * Returns the unit nearest to a screen point, if one is within maxDistance pixels.
 * @param {Viewport} viewport
 * @param {Unit[]} units
 * @param {Point} point
 * @param {number} maxDistance
 */
export function findUnitAt(viewport, units, point, maxDistance) {
  const target = viewport.toWorld(point);
  return units
    .filter((unit) => measureDistance(unit, target) * viewport.scale <= maxDistance)
    .sort((first, second) => measureDistance(first, target) - measureDistance(second, target))
    .at(0);
}

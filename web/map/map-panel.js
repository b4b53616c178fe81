import { pollRepeatedly } from "../lib/async.js";
import { createElement, setText, showToast } from "../lib/dom.js";
import { formatError, formatTime } from "../lib/format.js";
import { createIconButton } from "../lib/icons.js";
import { requestJSON } from "../lib/request.js";
import { bindGestures } from "./gestures.js";
import { drawGrid } from "./grid-layer.js";
import { MapCanvas } from "./map-canvas.js";
import { PlaceCard, SEARCH_RADIUS_METERS } from "./place-card.js";
import { PlaceSearch } from "./place-search.js";
import { TileLayer } from "./tile-layer.js";
import { drawCells, drawUnits, findUnitAt } from "./unit-layer.js";
import { mayShareVehicle, UnitPositions } from "./unit-positions.js";
import { projectPosition, unprojectPoint } from "./viewport.js";

/**
 * @import { Theme } from "./map-canvas.js"
 * @import { Point } from "./viewport.js"
 */

const VISIBILITY_KEY = "fieldcam.map";
/** Until the user has chosen, the map is shown on windows of this width. */
const MIN_DEFAULT_WINDOW_WIDTH = 1500;
const PLACE_ZOOM = 15;
const SETTINGS_INTERVAL_MS = 60_000;
/** The map waits for the first position of any camera, in order to show all units. */
const EXTENT_INTERVAL_MS = 2000;
const EQUATOR_METERS = 40_075_017;

/** The map beside the wall. */
export class MapPanel {
  element = createElement("section", { className: "map", "aria-label": "Map" });
  #canvas = new MapCanvas((context, theme) => this.#drawMap(context, theme));
  #status = createElement("p", { className: "map-status" });
  #attribution = createElement("p", { className: "map-attribution" });
  /** @type {TileLayer | undefined} */
  #tiles;
  #hasMoved = false;
  #nextExtentAt = 0;
  #layout;
  #positions;
  #card;

  /** @param {import("../console/console.js").Model} model */
  constructor(model) {
    const { viewport, element: canvas } = this.#canvas;
    const requestFrame = () => this.#canvas.requestFrame();
    this.#layout = model.layout;
    this.#positions = new UnitPositions(model);
    this.#card = new PlaceCard(model, requestFrame);
    const search = new PlaceSearch((place) => {
      viewport.moveTo(projectPosition(place), Math.max(viewport.zoom, PLACE_ZOOM));
      this.#card.setPlace(place);
      this.#card.focusButton();
    });
    const buttons = createElement("div", { className: "map-buttons" },
      createIconButton("plus", "Zoom the map in", () => viewport.zoomBy(1)),
      createIconButton("minus", "Zoom the map out", () => viewport.zoomBy(-1)),
      createIconButton("location", "Show all units", () => this.#showAllUnits(() => true).catch((error) => showToast(formatError(error)))));
    this.element.append(canvas, search.element, buttons,
      createElement("div", { className: "map-footer" }, this.#status, this.#card.element, this.#attribution));
    this.element.hidden = (localStorage.getItem(VISIBILITY_KEY) ?? String(innerWidth >= MIN_DEFAULT_WINDOW_WIDTH)) !== "true";

    bindGestures(canvas, viewport, {
      onClick: (point) => this.#handleClick(point),
      onHover: (point) => (canvas.title = this.#findUnits(point).map(({ name, fixAge }) => [name, fixAge].filter(Boolean).join(", ")).join("\n")),
    });
    viewport.addObserver(() => (this.#hasMoved = true));
    this.#positions.addObserver(requestFrame);
    model.layout.addObserver(requestFrame);
    addEventListener("alertschange", requestFrame);
    pollRepeatedly(async () => {
      const settings = await requestJSON("GET", "/map");
      this.#tiles = settings.has_tiles ? this.#tiles ?? new TileLayer(requestFrame) : undefined;
      search.setGeocoderAvailable(settings.has_geocoder);
      setText(this.#attribution, settings.attribution);
      requestFrame();
    }, { getIntervalMs: () => SETTINGS_INTERVAL_MS, onError: requestFrame });
  }

  toggleVisibility() {
    this.element.hidden = !this.element.hidden;
    localStorage.setItem(VISIBILITY_KEY, String(!this.element.hidden));
    if (this.element.hidden) this.#positions.setArea(undefined);
  }

  /** @param {() => boolean} isStillExpected */
  async #showAllUnits(isStillExpected) {
    const { area } = await requestJSON("GET", "/positions/extent");
    if (!area || this.element.hidden || !isStillExpected()) return;
    const [map, search, buttons, card] = [this.element, ...this.element.querySelectorAll(".map-search input, .map-buttons, .map-card")]
      .map((part) => part.getBoundingClientRect());
    this.#canvas.viewport.fitArea(area, { top: search.bottom - map.top, right: map.right - buttons.left, bottom: card.height && map.bottom - card.top });
  }

  /** Shows all units once there are any, unless the user has moved the map. */
  async #showFirstUnits() {
    if (this.#hasMoved || performance.now() < this.#nextExtentAt) return;
    this.#nextExtentAt = Infinity;
    await this.#showAllUnits(() => !this.#hasMoved).catch(() => {}); // A later frame tries again.
    this.#nextExtentAt = performance.now() + EXTENT_INTERVAL_MS;
    this.#canvas.requestFrame();
  }

  /**
   * Returns the cameras at a screen point: several if they share a vehicle's position.
   * @param {Point} point
   */
  #findUnits(point) {
    const { units } = this.#positions;
    const nearest = findUnitAt(this.#canvas.viewport, units, point, this.#canvas.fontSize);
    return nearest ? units.filter((unit) => mayShareVehicle(unit, nearest)) : [];
  }

  /** @param {Point} point */
  #handleClick(point) {
    const units = this.#findUnits(point);
    if (units.length > 0) this.#layout.addCameras(units.map((unit) => unit.id));
    else this.#card.setPlace(unprojectPoint(this.#canvas.viewport.toWorld(point)));
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {Theme} theme
   */
  #drawMap(context, theme) {
    const { viewport } = this.#canvas;
    const { units, cells, warning, time } = this.#positions;
    this.#showFirstUnits();
    if (!this.element.hidden && (this.#hasMoved || this.#nextExtentAt < Infinity)) this.#positions.setArea(viewport.getArea());
    drawGrid(context, viewport, theme);
    this.#tiles?.drawTiles(context, viewport);
    this.#drawPlace(context, theme);
    drawCells(context, viewport, theme, cells);
    drawUnits(context, viewport, theme, units, this.#layout.cameraIds);
    const timeText = time === undefined ? "" : `Positions at ${formatTime(time)}`;
    setText(this.#status, [timeText, cells.length > 0 && "Zoom in to see single units", warning, this.#tiles?.errorMessage].filter(Boolean).join(" · "));
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {Theme} theme
   */
  #drawPlace(context, { fontSize, getColor }) {
    const { place } = this.#card;
    if (!place) return;
    const { viewport } = this.#canvas;
    const { x, y } = viewport.toScreen(projectPosition(place));
    const searchRadius = SEARCH_RADIUS_METERS * viewport.scale / (EQUATOR_METERS * Math.cos(place.latitude * Math.PI / 180));
    context.fillStyle = getColor("accent-fill");
    for (const [radius, opacity] of [[searchRadius, 0.2], [fontSize / 2, 1]]) {
      context.globalAlpha = opacity;
      context.beginPath();
      context.arc(x, y, radius, 0, 2 * Math.PI);
      context.fill();
    }
  }
}

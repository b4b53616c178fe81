import { createElement, setText } from "../lib/dom.js";
import { createIconButton } from "../lib/icons.js";
import { requestJSON } from "../lib/request.js";
import { bindGestures } from "../map/gestures.js";
import { drawGrid } from "../map/grid-layer.js";
import { MapCanvas } from "../map/map-canvas.js";
import { parseCoordinates, PlaceSearch } from "../map/place-search.js";
import { TileLayer } from "../map/tile-layer.js";
import { projectPosition, unprojectPoint } from "../map/viewport.js";
import { createField } from "./forms.js";

/** @import { Position } from "../console/camera-search.js" */

const STREET_ZOOM = 16;

/**
 * Returns the fields in which a position is typed, found by its address, or picked on the map.
 * @param {Position | undefined} initial
 */
export function createPositionField(initial) {
  const input = createElement("input", { placeholder: "Latitude, longitude", value: initial ? `${initial.latitude}, ${initial.longitude}` : "" });
  const attribution = createElement("p", { className: "map-attribution" });
  /** @type {TileLayer | undefined} */
  let tiles;

  /** Returns undefined if the field is empty. */
  const readPosition = () => {
    const position = parseCoordinates(input.value);
    if (!position && input.value.trim()) throw new Error("Type the position as latitude and longitude in degrees, such as 39.83, -98.58.");
    return position;
  };
  const readValidPosition = () => {
    try {
      return readPosition();
    } catch {
      return undefined; // It is still being typed.
    }
  };
  const canvas = new MapCanvas((context, theme) => {
    drawGrid(context, viewport, theme);
    tiles?.drawTiles(context, viewport);
    const position = readValidPosition();
    if (!position) return;
    const { x, y } = viewport.toScreen(projectPosition(position));
    context.fillStyle = theme.getColor("accent-fill");
    context.beginPath();
    context.arc(x, y, theme.fontSize / 2, 0, 2 * Math.PI);
    context.fill();
  });
  const { viewport } = canvas;
  const showPosition = () => {
    const position = readValidPosition();
    if (position) viewport.moveTo(projectPosition(position), Math.max(viewport.zoom, STREET_ZOOM));
    canvas.requestFrame();
  };
  const setPosition = (/** @type {Position} */ { latitude, longitude }) => {
    input.value = `${latitude.toFixed(5)}, ${longitude.toFixed(5)}`;
    canvas.requestFrame();
  };
  input.oninput = showPosition;
  bindGestures(canvas.element, viewport, { onClick: (point) => setPosition(unprojectPoint(viewport.toWorld(point))), onHover: () => {} });
  const search = new PlaceSearch((place) => {
    setPosition(place);
    showPosition();
  });
  search.element.hidden = true;

  const loadMap = async () => {
    const [settings, { area }] = await Promise.all([requestJSON("GET", "/map"), requestJSON("GET", "/positions/extent")]);
    if (settings.has_tiles) tiles = new TileLayer(() => canvas.requestFrame());
    search.setGeocoderAvailable(settings.has_geocoder);
    search.element.hidden = !settings.has_geocoder;
    setText(attribution, settings.attribution);
    if (area && !input.value) viewport.fitArea(area, { top: 0, right: 0, bottom: 0 });
    canvas.requestFrame();
  };
  showPosition();
  loadMap().catch(() => {}); // The position can still be typed.
  // The search is a form inside the dialog's form.
  search.element.addEventListener("submit", (event) => event.stopPropagation());
  const map = createElement("div", { className: "map position-map" }, canvas.element, search.element,
    createElement("div", { className: "map-buttons" },
      createIconButton("plus", "Zoom the map in", () => viewport.zoomBy(1)), createIconButton("minus", "Zoom the map out", () => viewport.zoomBy(-1))),
    createElement("div", { className: "map-footer" }, attribution));
  return { fields: [createField("Fixed position (optional)", input, "Type it, or click the map."), map], readPosition };
}

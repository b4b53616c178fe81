import { getDistance, sortByDistance } from "../console/camera-search.js";
import { createElement, setText } from "../lib/dom.js";
import { formatCount, formatError, formatTime } from "../lib/format.js";
import { createIconButton } from "../lib/icons.js";
import { searchUnits } from "./unit-positions.js";

/** @import { Place } from "./place-search.js" */

export const SEARCH_RADIUS_METERS = 300;
const SEARCH_MARGIN_MS = 120_000;
const NEAREST_CAMERA_COUNT = 4;

/** The point that the user has picked, and the button that puts the cameras around it on the wall. */
export class PlaceCard {
  /** @type {Place | undefined} */
  place;
  #title = createElement("strong", { className: "truncate" });
  #result = createElement("p", { className: "muted", role: "status" });
  #button = createElement("button", { className: "primary", onclick: () => this.#openCameras() });
  element = createElement("div", { className: "map-card", hidden: true },
    this.#title, createIconButton("close", "Remove the point", () => this.setPlace(undefined)), this.#button, this.#result);

  #model;
  #positions;
  #onChange;

  /**
   * @param {import("../console/console.js").Model} model
   * @param {import("./unit-positions.js").UnitPositions} positions
   * @param {() => void} onChange
   */
  constructor(model, positions, onChange) {
    this.#model = model;
    this.#positions = positions;
    this.#onChange = onChange;
    const nameButton = () => setText(this.#button, model.playback.position === undefined ? "Watch the nearest" : "Who was here then?");
    model.playback.addObserver(nameButton);
    nameButton();
  }

  /** @param {Place | undefined} place */
  setPlace(place) {
    this.place = place;
    this.element.hidden = !place;
    if (place) this.#title.title = this.#title.textContent = place.name ?? `${place.latitude.toFixed(5)}, ${place.longitude.toFixed(5)}`;
    this.#result.textContent = "";
    this.#onChange();
  }

  focusButton() {
    this.#button.focus();
  }

  async #openCameras() {
    const place = /** @type {Place} */ (this.place);
    const time = this.#model.playback.position;
    this.#result.textContent = time === undefined ? this.#watchNearest(place) : await this.#replayVisitors(place, time).catch(formatError);
  }

  /** @param {Place} place */
  #watchNearest(place) {
    const nearest = sortByDistance(this.#positions.units.filter((unit) => unit.isCurrent), place).slice(0, NEAREST_CAMERA_COUNT);
    if (nearest.length === 0) return "No connected camera has reported its position.";
    this.#model.layout.addCameras(nearest.map((unit) => unit.id));
    return `The nearest is ${nearest[0].name}, ${Math.round(getDistance(place, nearest[0].position)).toLocaleString()} m away.`;
  }

  /**
   * @param {Place} place
   * @param {number} time
   */
  async #replayVisitors(place, time) {
    const area = { latitude: String(place.latitude), longitude: String(place.longitude), radius_m: String(SEARCH_RADIUS_METERS) };
    const [start, end] = [time - SEARCH_MARGIN_MS, time + SEARCH_MARGIN_MS];
    const cameraIds = sortByDistance(await searchUnits(area, start, end), place).map((unit) => unit.id);
    if (cameraIds.length > 0) this.#model.layout.update({ cameraIds });
    return `${formatCount(cameraIds.length, "camera")} within ${SEARCH_RADIUS_METERS} m from ${formatTime(start)} to ${formatTime(end)}.`;
  }
}

import { createElement } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { requestJSON, sendRequest } from "../lib/request.js";

/** @typedef {import("../console/camera-search.js").Position & {name?: string}} Place */

const COORDINATES_PATTERN = /^\(?([+-]?\d+(?:\.\d+)?)°? ?([ns])?[,; ]+([+-]?\d+(?:\.\d+)?)°? ?([ew])?\)?$/;

/**
 * Returns the position that text gives in decimal degrees, latitude first, or undefined for other text.
 * @param {string} text
 * @returns {Place | undefined}
 */
export function parseCoordinates(text) {
  const match = COORDINATES_PATTERN.exec(text.toLowerCase().replaceAll("−", "-").replace(/\s+/g, " ").trim());
  if (!match) return undefined;
  const latitude = match[2] === "s" ? -Math.abs(Number(match[1])) : Number(match[1]);
  const longitude = match[4] === "w" ? -Math.abs(Number(match[3])) : Number(match[3]);
  if (Math.abs(latitude) > 90 || Math.abs(longitude) > 180) {
    throw new Error(`Latitude ${latitude} or longitude ${longitude} is out of range. Type the latitude first.`);
  }
  return { latitude, longitude };
}

/** A form for an address or coordinates. The user chooses among several matches. */
export class PlaceSearch {
  #input = createElement("input", { type: "search", required: true, maxLength: 200, "aria-label": "Find a place" });
  #results = createElement("div", { className: "map-results", role: "status" });
  element = createElement("form", { className: "map-search" }, this.#input, this.#results);
  #hasGeocoder = false;
  #search = new AbortController();

  /** @param {(place: Place) => void} onPick */
  constructor(onPick) {
    this.setGeocoderAvailable(false);
    this.#input.oninput = () => this.#results.replaceChildren();
    /** @param {Place} place */
    const pickPlace = (place) => {
      this.#results.replaceChildren();
      onPick(place);
    };
    this.element.onsubmit = async (event) => {
      event.preventDefault();
      this.#search.abort();
      const { signal } = this.#search = new AbortController();
      try {
        const places = await this.#findPlaces(this.#input.value, signal);
        if (places.length === 1) return pickPlace(places[0]);
        const buttons = places.map((place) => createElement("button", { type: "button", onclick: () => pickPlace(place) }, place.name));
        this.#results.replaceChildren(...buttons);
        buttons[0].focus();
      } catch (error) {
        if (!signal.aborted) this.#results.replaceChildren(createElement("p", { className: "error" }, formatError(error)));
      }
    };
  }

  /** @param {boolean} isAvailable */
  setGeocoderAvailable(isAvailable) {
    this.#hasGeocoder = isAvailable;
    this.#input.placeholder = isAvailable ? "Address or coordinates" : "Latitude, longitude";
  }

  /**
   * @param {string} text
   * @param {AbortSignal} signal
   * @returns {Promise<Place[]>} At least one place.
   */
  async #findPlaces(text, signal) {
    const position = parseCoordinates(text);
    if (position) return [position];
    if (!this.#hasGeocoder) throw new Error("Address search is not set up. Type coordinates, such as 39.83, -98.58, or click the map.");
    this.#results.replaceChildren(createElement("p", {}, "Searching…"));
    // All nodes query the same geocoder, so a second node would only repeat a slow query. The first request
    // selects a node that answers, and the second goes to that node alone.
    await requestJSON("GET", "/map", undefined, signal);
    const { places } = await sendRequest("GET", `/map/places?${new URLSearchParams({ address: text })}`, undefined, signal, { isIdempotent: false })
      .then((response) => response.json()).catch((cause) => {
        throw cause.status >= 500 ? new Error("The address service did not answer. Try again, type coordinates, or click the map.") : cause;
      });
    if (places.length === 0) throw new Error(`No address matches “${text}”.`);
    return places;
  }
}

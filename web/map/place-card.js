import { getDistance } from "../console/camera-search.js";
import { appendFixAge, describeFixAge, findNearest, MAX_FIX_AGE_MS, searchConnected } from "../console/camera-state.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement, setText } from "../lib/dom.js";
import { formatCount, formatDistance, formatError, formatTime } from "../lib/format.js";
import { createIconButton } from "../lib/icons.js";
import { describeIncomplete, searchPositions } from "./unit-positions.js";

/** @import { Place } from "./place-search.js" */

export const SEARCH_RADIUS_METERS = 300;
const SEARCH_MARGIN_MS = 120_000;
const NEAREST_CAMERA_COUNT = 4;
const INCOMPLETE_NAME_COUNT = 3;

/** @typedef {{summary: string, rows?: {id: number, name: string, detail: string}[]}} Result */

/** The point that the user has picked, and the button that puts the cameras around it on the wall. */
export class PlaceCard {
  /** @type {Place | undefined} */
  place;
  #title = createElement("strong", { className: "truncate" });
  #result = createElement("p", { className: "muted", role: "status" });
  #rows = createElement("ol", { "aria-label": "Cameras at this point" });
  #button = createElement("button", { className: "primary", onclick: () => this.#openCameras() });
  element = createElement("div", { className: "map-card", hidden: true },
    this.#title, createIconButton("close", "Remove the point", () => this.setPlace(undefined)), this.#button, this.#result, this.#rows);

  #model;
  #onChange;
  /** Rises with each question and with each change of the place or the time, which makes earlier answers obsolete. */
  #questionCount = 0;

  /**
   * @param {import("../console/console.js").Model} model
   * @param {() => void} onChange
   */
  constructor(model, onChange) {
    this.#model = model;
    this.#onChange = onChange;
    const nameButton = () => setText(this.#button, model.playback.position === undefined ? "Watch the nearest" : "Who was here then?");
    model.playback.addObserver(nameButton);
    nameButton();
    let { seekCount } = model.playback;
    model.playback.addObserver(() => {
      if (seekCount !== model.playback.seekCount) this.#clearResult();
      ({ seekCount } = model.playback);
    });
  }

  /** @param {Place | undefined} place */
  setPlace(place) {
    this.place = place;
    this.element.hidden = !place;
    if (place) this.#title.title = this.#title.textContent = place.name ?? `${place.latitude.toFixed(5)}, ${place.longitude.toFixed(5)}`;
    this.#clearResult();
    this.#onChange();
  }

  #clearResult() {
    this.#questionCount++;
    this.#showResult({ summary: "" });
  }

  focusButton() {
    this.#button.focus();
  }

  async #openCameras() {
    const place = /** @type {Place} */ (this.place);
    const time = this.#model.playback.position;
    const question = ++this.#questionCount;
    const isCurrent = () => question === this.#questionCount;
    const answer = time === undefined ? this.#watchNearest(place, isCurrent) : this.#replayVisitors(place, time, isCurrent);
    const result = await answer.catch((error) => ({ summary: formatError(error) }));
    if (isCurrent()) this.#showResult(result);
  }

  /** @param {Result} result */
  #showResult({ summary, rows = [] }) {
    this.#result.textContent = summary;
    this.#rows.replaceChildren(...rows.map(({ id, name, detail }) => createElement("li", {},
      createElement("button", { onclick: () => this.#model.layout.showCameras([id]) },
        name, " ", createElement("small", { className: "muted" }, detail)))));
    // A card that has to scroll shows the answer rather than the question.
    this.element.scrollTop = summary ? this.#result.offsetTop - this.#title.offsetTop : 0;
  }

  /**
   * Also lists the connected cameras whose last known position is nearer than one that it opens.
   * @param {Place} place
   * @param {() => boolean} isCurrent
   * @returns {Promise<Result>}
   */
  async #watchNearest(place, isCurrent) {
    const { directory, layout } = this.#model;
    const { selected: nearest, nearby } = await findNearest(place, NEAREST_CAMERA_COUNT);
    if (nearest.length === 0) return { summary: "No connected camera has reported its position." };
    if (isCurrent()) {
      directory.addCameras(nearest);
      layout.showCameras(nearest.map((camera) => camera.id));
    }
    const rows = nearby.map((camera) => ({ ...camera, detail: appendFixAge(formatDistance(getDistance(place, camera.position)), camera) }));
    const summary = describeFixAge(nearest[0])
      ? "No connected camera has a current position."
      : `The nearest is ${nearest[0].name}, ${formatDistance(getDistance(place, nearest[0].position))} away.`;
    return { summary: `${summary} As of ${formatTime(getClusterTime())}.`, rows };
  }

  /**
   * @param {Place} place
   * @param {number} time
   * @param {() => boolean} isCurrent
   * @returns {Promise<Result>}
   */
  async #replayVisitors(place, time, isCurrent) {
    const { layout } = this.#model;
    const area = { latitude: String(place.latitude), longitude: String(place.longitude), radius_m: String(SEARCH_RADIUS_METERS) };
    const [start, end] = [time - SEARCH_MARGIN_MS, Math.max(time, Math.min(time + SEARCH_MARGIN_MS, getClusterTime()))];
    const [{ sightings, incomplete, counts }, withoutFix] = await Promise.all([
      searchPositions(area, start, end, "nearest"),
      searchConnected({ no_position_since: new Date(end - MAX_FIX_AGE_MS).toISOString() }),
    ]);
    const rows = sightings.map(({ camera: id, name, closest_distance_m: meters = 0, closest_time: closestTime }) =>
      ({ id, name, detail: closestTime ? `${formatDistance(meters)} at ${formatTime(Date.parse(closestTime))}` : "" }));
    if (rows.length > 0 && isCurrent()) layout.update({ cameraIds: rows.map((row) => row.id) });
    const listedIds = new Set([...sightings, ...incomplete].map(({ camera }) => camera));
    // The cameras that are named are those whose latest positions are nearest.
    const unlisted = withoutFix.filter(({ id }) => !listedIds.has(id)).sort((first, second) => getDistance(place, first.position) - getDistance(place, second.position));
    for (const { id, name } of unlisted) incomplete.push({ camera: id, name, reason: "no_fix" });
    const count = rows.length === 0 && incomplete.length > 0 ? "No stored position" : formatCount(rows.length, "camera");
    const sentences = [
      `${count} within ${SEARCH_RADIUS_METERS} m from ${formatTime(start)} to ${formatTime(end)}.`,
      rows.length > layout.cameraIds.length && `The wall has the closest ${layout.cameraIds.length}.`,
      describeIncomplete(incomplete, { ...counts, no_fix: unlisted.length }, INCOMPLETE_NAME_COUNT),
    ];
    return { summary: sentences.filter(Boolean).join(" "), rows };
  }
}

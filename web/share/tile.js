import { TileFeed } from "../console/tile-feed.js";
import { createElement, setText } from "../lib/dom.js";
import { formatDateTime } from "../lib/format.js";
import { createIconButton } from "../lib/icons.js";

/** One camera of a share link: its picture, mark and time. */
export class GuestTile {
  #feed;
  #soundButton;
  #cameraId;
  #playback;
  #time = createElement("time");

  /**
   * @param {number} cameraId
   * @param {import("../console/tile-feed.js").FeedModel} model
   * @param {{name: string, hasSound: boolean}} options
   */
  constructor(cameraId, model, { name, hasSound }) {
    this.#cameraId = cameraId;
    this.#playback = model.playback;
    this.element = createElement("article", { className: "tile" });
    this.#feed = new TileFeed(cameraId, model, this.element);
    this.#soundButton = createIconButton("sound", "Sound", () => model.playback.toggleSound(cameraId));
    this.#soundButton.classList.add("tile-toggle");
    this.#soundButton.hidden = !hasSound;
    this.element.append(
      createElement("header", {}, ...this.#feed.markElements, createElement("h3", {}, name)),
      this.#feed.pictureElement,
      createElement("footer", {}, this.#time, createElement("span", { className: "tile-detail" }), this.#soundButton));
    this.followPlayback();
    this.renderStatus();
  }

  get hasEnded() {
    return this.#feed.hasEnded;
  }

  followPlayback() {
    this.#soundButton.ariaPressed = String(this.#playback.audibleId === this.#cameraId);
    this.#feed.followPlayback();
  }

  renderStatus() {
    this.#feed.renderStatus(this.#feed.getStatus());
    const { picture } = this.#feed.player;
    setText(this.#time, picture ? formatDateTime(picture.time) + (picture.isTimeEstimated ? " (estimated)" : "") : "");
  }

  close() {
    this.#feed.close();
    this.element.remove();
  }
}

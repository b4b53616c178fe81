import { createElement, setText } from "../lib/dom.js";
import { Player } from "../player/player.js";
import { LiveFeed } from "./live-feed.js";
import { MarkExpiry } from "./mark-expiry.js";
import { ReplayFeed } from "./replay-feed.js";

/**
 * @typedef {object} FeedModel The part of a page's state that its feeds follow.
 * @property {import("./playback.js").Playback} playback
 * @property {import("../stream/live-viewer.js").LiveViewer} [viewer] Absent on a page that only replays.
 */

/** What the tiles of the console and of a share link have in common: a live or replayed feed, with its picture, mark and warning. */
export class TileFeed {
  #cameraId;
  #model;
  #tileElement;
  /** @type {LiveFeed | ReplayFeed} */
  #feed;
  #seekCount;
  #mark = createElement("span", { className: "mark", role: "status" });
  #markExpiry = new MarkExpiry();
  #warning = createElement("p", { className: "tile-warning" });
  canvas = createElement("canvas");
  player = new Player(this.canvas);
  markElements = [this.#mark, this.#markExpiry.element];
  pictureElement = createElement("div", { className: "tile-picture" }, this.canvas, this.#warning);

  /**
   * @param {number} cameraId
   * @param {FeedModel} model
   * @param {HTMLElement} tileElement
   */
  constructor(cameraId, model, tileElement) {
    this.#cameraId = cameraId;
    this.#model = model;
    this.#tileElement = tileElement;
    this.#feed = this.#openFeed();
    this.#seekCount = model.playback.seekCount;
  }

  /** Whether the node has refused or ended the live subscription. */
  get hasEnded() {
    return this.#feed instanceof LiveFeed && this.#feed.hasEnded;
  }

  getStatus() {
    return this.#feed.getStatus();
  }

  followPlayback() {
    const { seekCount, audibleId, lowestDelayIds } = this.#model.playback;
    if (this.#seekCount !== seekCount) return this.reopen();
    this.#feed.followPlayback(audibleId === this.#cameraId, lowestDelayIds.has(this.#cameraId));
  }

  reopen() {
    this.#seekCount = this.#model.playback.seekCount;
    this.#feed.close();
    this.#feed = this.#openFeed();
    this.renderStatus(this.getStatus());
    this.followPlayback();
  }

  /**
   * @param {import("./feeds.js").FeedStatus} status
   * @param {{markText: string, warningText: string}} [texts] Replace those of status.
   */
  renderStatus({ mark, warning, liveUntil = Infinity }, { markText, warningText } = { markText: mark, warningText: warning }) {
    const element = this.#tileElement;
    this.#markExpiry.setDeadline(liveUntil);
    if (element.dataset.mark !== mark) element.dataset.mark = mark;
    element.classList.toggle("has-warning", warning !== "");
    element.classList.toggle("has-picture", this.player.picture !== undefined);
    setText(this.#mark, markText);
    setText(this.#warning, warningText);
  }

  close() {
    if (this.#model.playback.audibleId === this.#cameraId) this.#model.playback.toggleSound(this.#cameraId);
    this.#feed.close();
    this.player.close();
    this.#markExpiry.setDeadline(Infinity);
  }

  #openFeed() {
    const { playback, viewer } = this.#model;
    return viewer && playback.position === undefined ? new LiveFeed(viewer, this.#cameraId, this.player) : new ReplayFeed(this.#model, this.#cameraId, this.player);
  }
}

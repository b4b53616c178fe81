import { createElement, setText } from "../lib/dom.js";
import { Player } from "../player/player.js";
import { LiveFeed } from "./live-feed.js";
import { MarkExpiry } from "./mark-expiry.js";
import { ReplayFeed } from "./replay-feed.js";
import { TileSize } from "./tile-size.js";
import { Zoom } from "./zoom.js";

/** A recording has the low rate only where the main video is missing, so on a fuller wall the small tiles replay keyframes. */
const MAX_FULL_REPLAY_COUNT = 16;

/**
 * @typedef {object} FeedModel The part of a page's state that its feeds follow.
 * @property {import("./playback.js").Playback} playback
 * @property {{cameraIds: number[]}} [layout]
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
  zoom = new Zoom(this.pictureElement, this.canvas);
  #tileSize = new TileSize(this.pictureElement, () => this.#followSize());
  /** @type {import("./tile-size.js").PictureSize} */
  size = "large";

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
    this.#followSize(); // The zoom and the page's visibility may have changed it.
    return this.#feed.getStatus();
  }

  followPlayback() {
    const { seekCount, audibleId, lowestDelayIds } = this.#model.playback;
    if (this.#seekCount !== seekCount || (this.#feed instanceof ReplayFeed && this.#feed.isKeyframesOnly !== this.#replaysKeyframes())) return this.reopen();
    this.#feed.followPlayback({ isAudible: audibleId === this.#cameraId, hasLowestDelay: lowestDelayIds.has(this.#cameraId), size: this.size });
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
    this.#tileSize.close();
    this.#markExpiry.setDeadline(Infinity);
  }

  #followSize() {
    const previous = this.size;
    this.size = this.#tileSize.getSize(this.zoom.scale);
    if (this.size !== previous) this.followPlayback();
  }

  /** A pause shows every visible tile's exact picture. */
  #replaysKeyframes() {
    const { playback, layout } = this.#model;
    return (layout?.cameraIds.length ?? 0) > MAX_FULL_REPLAY_COUNT && this.size !== "large" && (!playback.isPaused || this.size === "hidden");
  }

  #openFeed() {
    const { playback, viewer } = this.#model;
    if (viewer && playback.position === undefined) return new LiveFeed(viewer, this.#cameraId, this.player);
    return new ReplayFeed(this.#model, this.#cameraId, this.player, this.#replaysKeyframes());
  }
}

import { hasOpenAlert } from "../lib/alerts.js";
import { setCameraName } from "../lib/camera-name.js";
import { createElement, setText } from "../lib/dom.js";
import { formatTime, splitDateTime } from "../lib/format.js";
import { Player } from "../player/player.js";
import { openCallerDialog } from "./caller-link.js";
import { describeCause } from "./camera-state.js";
import { createCommandButton } from "./controls.js";
import { LinkCharts } from "./link-charts.js";
import { LiveFeed } from "./live-feed.js";
import { MarkExpiry } from "./mark-expiry.js";
import { ReplayFeed } from "./replay-feed.js";

/**
 * @typedef {"toggleSound" | "toggleLowestDelay" | "addNearest" | "toggleCharts" | "toggleEnlarged" | "toggleFeedFullscreen" | "removeFeed"} TileCommandName
 * @typedef {Record<TileCommandName, import("./commands.js").Command>} TileCommands
 */

const ACCESS_CHECK_INTERVAL_MS = 2000;

/**
 * A tap makes a tile match :hover, which shows its hidden buttons before the browser chooses the target of
 * the click. A click therefore reaches buttons only if its press began on them.
 * @param {HTMLElement} tile
 * @param {HTMLElement} buttons
 */
function ignoreRevealingTap(tile, buttons) {
  let isPressOutside = false;
  tile.addEventListener("pointerdown", (event) => (isPressOutside = !event.composedPath().includes(buttons)));
  // A click by keyboard has a detail of 0.
  buttons.addEventListener("click", (event) => isPressOutside && event.detail > 0 && event.stopPropagation(), { capture: true });
}

/** One camera on the wall: its picture, mark, figures and buttons. */
export class Tile {
  #cameraId;
  #model;
  #player;
  /** @type {LiveFeed | ReplayFeed} */
  #feed;
  #seekCount;
  /** @type {LinkCharts | undefined} */
  #charts;
  #mark = createElement("span", { className: "mark", role: "status" });
  #markExpiry = new MarkExpiry();
  #quality = createElement("span", { className: "quality", hidden: true });
  #alertBadge = createElement("span", { className: "alert-badge", hidden: true }, "Alert");
  #soundButton;
  #delayButton;
  #callerButton = createElement("button", { type: "button", className: "tile-caller", hidden: true });
  #accessTimer = setInterval(() => this.#retryRefusedFeed(), ACCESS_CHECK_INTERVAL_MS);
  #name = createElement("h3");
  #warning = createElement("p", { className: "tile-warning" });
  #date = createElement("span", { className: "tile-date truncate" });
  #timeOfDay = createElement("span", { className: "tile-clock" });
  #zone = createElement("span", { className: "tile-zone truncate" });
  #time = createElement("time", {}, this.#date, this.#timeOfDay, this.#zone);
  #provisional = createElement("strong", { className: "provisional", hidden: true }, "Unapproved device");
  #detail = createElement("span", { className: "tile-detail truncate" });

  /**
   * @param {number} cameraId
   * @param {import("./console.js").Model} model
   * @param {TileCommands} commands
   */
  constructor(cameraId, model, commands) {
    const canvas = createElement("canvas");
    this.#cameraId = cameraId;
    this.#model = model;
    this.#player = new Player(canvas);
    this.#feed = this.#openFeed();
    this.#seekCount = model.playback.seekCount;
    this.#soundButton = createCommandButton("sound", commands.toggleSound);
    this.#delayButton = createCommandButton("lightning", commands.toggleLowestDelay);
    for (const button of [this.#soundButton, this.#delayButton]) button.classList.add("tile-toggle");
    this.#delayButton.classList.add("live-only");
    this.#callerButton.onclick = () => openCallerDialog(model, cameraId);
    const buttons = createElement("div", { className: "tile-buttons" },
      createCommandButton("location", commands.addNearest), createCommandButton("chart", commands.toggleCharts),
      createCommandButton("enlarge", commands.toggleEnlarged), createCommandButton("fullscreen", commands.toggleFeedFullscreen),
      createCommandButton("close", commands.removeFeed));
    this.element = createElement("article", { className: "tile", "data-camera": String(cameraId) },
      createElement("header", {}, this.#mark, this.#markExpiry.element, this.#quality, this.#name, buttons),
      createElement("div", { className: "tile-picture", ondblclick: commands.toggleFeedFullscreen.run }, canvas, this.#warning, this.#alertBadge),
      createElement("footer", {}, this.#time, this.#provisional, this.#detail, this.#callerButton, this.#delayButton, this.#soundButton));
    // Capturing selects the tile before a button runs its command on the selected camera.
    this.element.addEventListener("click", () => model.layout.update({ selectedId: cameraId }), { capture: true });
    ignoreRevealingTap(this.element, buttons);
    this.followPlayback();
    this.renderStatus();
  }

  /** Returns the time of the picture on the screen, if there is one. */
  getPictureTime() {
    return this.#player.picture?.time;
  }

  followPlayback() {
    const { seekCount, audibleId, lowestDelayIds, speed } = this.#model.playback;
    if (this.#seekCount !== seekCount) {
      this.#seekCount = seekCount;
      this.#reopenFeed();
    }
    const isAudible = audibleId === this.#cameraId;
    const pressedState = isAudible && speed !== 1 ? "mixed" : String(isAudible);
    if (this.#soundButton.ariaPressed !== pressedState) this.#soundButton.ariaPressed = pressedState;
    const hasLowestDelay = lowestDelayIds.has(this.#cameraId);
    if (this.#delayButton.ariaPressed !== String(hasLowestDelay)) this.#delayButton.ariaPressed = String(hasLowestDelay);
    this.#feed.followPlayback(isAudible, hasLowestDelay);
  }

  renderStatus() {
    const { mark, warning, detail, liveUntil = Infinity } = this.#feed.getStatus();
    this.#markExpiry.setDeadline(liveUntil);
    const { picture } = this.#player;
    const [dateText, timeText] = picture && mark !== "live" ? splitDateTime(picture.time) : ["", picture ? formatTime(picture.time) : ""];
    if (this.element.dataset.mark !== mark) this.element.dataset.mark = mark;
    this.element.classList.toggle("has-warning", warning !== "");
    this.element.classList.toggle("has-picture", picture !== undefined);
    this.#provisional.toggleAttribute("hidden", !picture?.isProvisional);
    this.#alertBadge.toggleAttribute("hidden", !hasOpenAlert(this.#cameraId));
    const camera = this.#model.directory.getCamera(this.#cameraId);
    const isRevoked = mark === "offline" && camera?.state === "revoked";
    // A caller's tile has no fault to show before the caller consents, or after the link has ended.
    const callStage = mark === "replay" || mark === "live" || !camera?.caller ? "" : camera.caller.ended_at ? "ended" : camera.caller.bound ? "" : "waiting";
    this.element.classList.toggle("is-idle", callStage !== "");
    this.#callerButton.toggleAttribute("hidden", !camera?.caller || Boolean(camera.caller.ended_at));
    setText(this.#callerButton, camera?.caller?.bound ? "End…" : "Link…");
    const qualifiers = [mark === "live" && camera?.source_delay_unknown && "delay not known", picture?.isLowRate && "low quality"].filter(Boolean);
    this.#quality.toggleAttribute("hidden", qualifiers.length === 0);
    setText(this.#quality, qualifiers.join(" · "));
    setText(this.#mark, isRevoked ? "revoked" : callStage || mark);
    setCameraName(this.#name, this.#model.directory.getName(this.#cameraId), this.#model.directory.listWallNames());
    const cause = warning && mark !== "replay" ? describeCause(camera) : "";
    setText(this.#warning, isRevoked ? "Key revoked" : callStage ? cause : `${cause}\n${warning}`.trim());
    setText(this.#date, dateText);
    const [, clockText, zoneText] = /^(.*:\d\d)?(.*)$/s.exec(timeText) ?? [];
    setText(this.#timeOfDay, clockText ?? "");
    this.#timeOfDay.classList.toggle("estimated", Boolean(picture?.isTimeEstimated));
    setText(this.#zone, picture?.isTimeEstimated ? `${zoneText} (estimated)` : zoneText);
    setText(this.#detail, camera?.source_delay_unknown && mark === "live" ? detail.replace("Delay", "Since the gateway") : detail);
  }

  toggleCharts() {
    this.#charts?.close();
    this.#charts = this.#charts ? undefined : new LinkCharts(this.#cameraId);
    if (this.#charts) this.#warning.before(this.#charts.element);
  }

  close() {
    if (this.#model.playback.audibleId === this.#cameraId) this.#model.playback.toggleSound(this.#cameraId);
    clearInterval(this.#accessTimer);
    this.#charts?.close();
    this.#feed.close();
    this.#player.close();
    this.#markExpiry.setDeadline(Infinity);
    this.element.remove();
  }

  #openFeed() {
    const Feed = this.#model.playback.position === undefined ? LiveFeed : ReplayFeed;
    return new Feed(this.#model, this.#cameraId, this.#player);
  }

  #reopenFeed() {
    this.#feed.close();
    this.#feed = this.#openFeed();
    this.renderStatus();
  }

  /** The directory lists exactly the cameras that the user may see. */
  #retryRefusedFeed() {
    if (!(this.#feed instanceof LiveFeed && this.#feed.hasEnded && this.#model.directory.getCamera(this.#cameraId))) return;
    this.#reopenFeed();
    this.followPlayback();
  }
}

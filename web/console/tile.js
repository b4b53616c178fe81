import { hasOpenAlert } from "../lib/alerts.js";
import { setCameraName } from "../lib/camera-name.js";
import { createElement, setText } from "../lib/dom.js";
import { formatTime, splitDateTime } from "../lib/format.js";
import { openCallerDialog } from "./caller-link.js";
import { describeCause } from "./camera-state.js";
import { createCommandButton } from "./controls.js";
import { LinkCharts } from "./link-charts.js";
import { saveSnapshot } from "./snapshot.js";
import { TileFeed } from "./tile-feed.js";

/**
 * @typedef {"toggleSound" | "toggleLowestDelay" | "addNearest" | "toggleCharts" | "toggleEnlarged" | "toggleFeedFullscreen" | "removeFeed" | "listShareLinks" | "saveSnapshot"} TileCommandName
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
  #feed;
  /** @type {LinkCharts | undefined} */
  #charts;
  #quality = createElement("span", { className: "quality", hidden: true });
  #alertBadge = createElement("span", { className: "alert-badge", hidden: true }, "Alert");
  #soundButton;
  #delayButton;
  #callerButton = createElement("button", { type: "button", className: "tile-caller", hidden: true });
  #sharedButton = createElement("button", { type: "button", className: "tile-shared", hidden: true, title: "A share link shows this camera to people without an account" }, "Shared");
  #accessTimer = setInterval(() => this.#retryRefusedFeed(), ACCESS_CHECK_INTERVAL_MS);
  #name = createElement("h3");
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
    this.#cameraId = cameraId;
    this.#model = model;
    this.element = createElement("article", { className: "tile", "data-camera": String(cameraId) });
    this.#feed = new TileFeed(cameraId, model, this.element);
    this.#feed.pictureElement.ondblclick = commands.toggleFeedFullscreen.run;
    this.#feed.pictureElement.append(this.#alertBadge);
    this.#sharedButton.onclick = commands.listShareLinks.run;
    this.#soundButton = createCommandButton("sound", commands.toggleSound);
    this.#delayButton = createCommandButton("lightning", commands.toggleLowestDelay);
    for (const button of [this.#soundButton, this.#delayButton]) button.classList.add("tile-toggle");
    this.#delayButton.classList.add("live-only");
    this.#callerButton.onclick = () => openCallerDialog(model, cameraId);
    const buttons = createElement("div", { className: "tile-buttons" },
      createCommandButton("location", commands.addNearest), createCommandButton("chart", commands.toggleCharts), createCommandButton("camera", commands.saveSnapshot),
      createCommandButton("enlarge", commands.toggleEnlarged), createCommandButton("fullscreen", commands.toggleFeedFullscreen),
      createCommandButton("close", commands.removeFeed));
    this.element.append(
      createElement("header", {}, ...this.#feed.markElements, this.#quality, this.#name, this.#sharedButton, buttons),
      this.#feed.pictureElement,
      createElement("footer", {}, this.#time, this.#provisional, this.#detail, this.#callerButton, this.#delayButton, this.#soundButton));
    // Capturing selects the tile before a button runs its command on the selected camera.
    this.element.addEventListener("click", () => model.layout.update({ selectedId: cameraId }), { capture: true });
    ignoreRevealingTap(this.element, buttons);
    this.followPlayback();
    this.renderStatus();
  }

  get zoom() {
    return this.#feed.zoom;
  }

  saveSnapshot() {
    return saveSnapshot({ id: this.#cameraId, name: this.#model.directory.getName(this.#cameraId) }, this.#feed.player);
  }

  /** Returns the time of the picture on the screen, if there is one. */
  getPictureTime() {
    return this.#feed.player.picture?.time;
  }

  followPlayback() {
    const { audibleId, lowestDelayIds, speed } = this.#model.playback;
    const isAudible = audibleId === this.#cameraId;
    const pressedState = isAudible && speed !== 1 ? "mixed" : String(isAudible);
    if (this.#soundButton.ariaPressed !== pressedState) this.#soundButton.ariaPressed = pressedState;
    const hasLowestDelay = lowestDelayIds.has(this.#cameraId);
    if (this.#delayButton.ariaPressed !== String(hasLowestDelay)) this.#delayButton.ariaPressed = String(hasLowestDelay);
    this.#feed.followPlayback();
  }

  renderStatus() {
    const status = this.#feed.getStatus();
    const { mark, warning, detail } = status;
    const { picture } = this.#feed.player;
    const [dateText, timeText] = picture && mark !== "live" ? splitDateTime(picture.time) : ["", picture ? formatTime(picture.time) : ""];
    this.#provisional.toggleAttribute("hidden", !picture?.isProvisional);
    this.#alertBadge.toggleAttribute("hidden", !hasOpenAlert(this.#cameraId));
    this.#sharedButton.toggleAttribute("hidden", !this.#model.directory.content.sharedIds.includes(this.#cameraId));
    const camera = this.#model.directory.getCamera(this.#cameraId);
    const isRevoked = mark === "offline" && camera?.state === "revoked";
    // A caller's tile has no fault to show before the caller consents, or after the link has ended.
    const callStage = mark === "replay" || mark === "live" || !camera?.caller ? "" : camera.caller.ended_at ? "ended" : camera.caller.bound ? "" : "waiting";
    this.element.classList.toggle("is-idle", callStage !== "");
    this.#callerButton.toggleAttribute("hidden", !camera?.caller || Boolean(camera.caller.ended_at));
    setText(this.#callerButton, camera?.caller?.bound ? "End…" : "Link…");
    const qualifiers = [mark === "live" && camera?.source_delay_unknown && "delay not known", status.isKeyframesOnly ? "keyframes" : picture?.isLowRate && this.#feed.size === "large" && "low quality"].filter(Boolean);
    this.#quality.toggleAttribute("hidden", qualifiers.length === 0);
    setText(this.#quality, qualifiers.join(" · "));
    setCameraName(this.#name, this.#model.directory.getName(this.#cameraId), this.#model.directory.listWallNames());
    const cause = warning && mark !== "replay" ? describeCause(camera) : "";
    this.#feed.renderStatus(status, {
      markText: isRevoked ? "revoked" : callStage || mark,
      warningText: isRevoked ? "Key revoked" : callStage ? cause : `${cause}\n${warning}`.trim(),
    });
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
    if (this.#charts) this.#feed.zoom.button.before(this.#charts.element);
  }

  close() {
    clearInterval(this.#accessTimer);
    this.#charts?.close();
    this.#feed.close();
    this.element.remove();
  }

  /** The directory lists exactly the cameras that the user may see. */
  #retryRefusedFeed() {
    if (this.#feed.hasEnded && this.#model.directory.getCamera(this.#cameraId)) this.#feed.reopen();
  }
}

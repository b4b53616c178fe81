import { getAlertKey, listCameraIds } from "./alert-stream.js";
import { createElement, setText, showToast } from "./dom.js";
import { formatCount, formatDateTime, formatError } from "./format.js";
import { sendRequest } from "./request.js";
import { getSavedViewUrl, WATCH_HASH_PREFIX } from "./saved-view.js";

/** @import { CameraEvent } from "./alert-stream.js" */

/** A click within this time after a change of the screen may have been aimed at the earlier content. */
const REACTION_TIME_MS = 1000;
const MAX_WATCHED_CAMERA_COUNT = 4;

/**
 * The open alerts of one camera or vehicle. "Watch" sends the window a cancelable "watchcameras" event
 * with their camera IDs, and opens the video wall unless a listener cancels that.
 */
export class AlertRow {
  /** @type {CameraEvent[]} Empty once the row is cleared. */
  alerts = [];
  /** @type {number[]} */
  #cameraIds = [];
  /** @type {Set<string>} The keys of the alerts that arrived within REACTION_TIME_MS, which a click leaves open. */
  #recentKeys = new Set();
  #disabledTimer = 0;
  #isSending = false;
  #hasFailed = false;
  #name = createElement("strong");
  #text = createElement("span");
  #time = createElement("time");
  #button = createElement("button", { className: "acknowledge", onclick: () => this.#acknowledgeAlerts() });

  /** @param {boolean} canAcknowledge */
  constructor(canAcknowledge) {
    this.#button.hidden = !canAcknowledge;
    this.element = createElement("p", {},
      this.#name, this.#text, this.#time, createElement("button", { onclick: () => this.#watchCameras() }, "Watch"), this.#button);
  }

  /** @param {CameraEvent[]} alerts */
  setAlerts(alerts) {
    const knownKeys = new Set(this.alerts.map(getAlertKey));
    const addedKeys = alerts.map(getAlertKey).filter((key) => !knownKeys.has(key));
    for (const key of addedKeys) this.#recentKeys.add(key);
    setTimeout(() => addedKeys.forEach((key) => this.#recentKeys.delete(key)), REACTION_TIME_MS);
    this.alerts = alerts;
    if (alerts.length > 0) this.#cameraIds = [...new Set(alerts.flatMap(listCameraIds))];
    this.#renderContent();
  }

  getButtonOffset() {
    return this.#button.getBoundingClientRect().top;
  }

  disableBriefly() {
    clearTimeout(this.#disabledTimer);
    this.#disabledTimer = setTimeout(() => {
      this.#disabledTimer = 0;
      this.#renderContent();
    }, REACTION_TIME_MS);
    this.#renderContent();
  }

  /** A cleared row keeps its text, and so its height. */
  #renderContent() {
    const [first] = this.alerts;
    // Unlike the disabled attribute, this keeps the keyboard focus.
    this.#button.ariaDisabled = String(!first || this.#isSending || this.#disabledTimer !== 0);
    this.element.classList.toggle("cleared", !first);
    if (!first) return setText(this.#button, "Cleared");
    setText(this.#button, this.#isSending ? "Sending…" : this.#hasFailed ? "Failed: retry" : "Acknowledge");
    const otherCount = this.#cameraIds.length - 1;
    const texts = [...new Set(this.alerts.map((alert) => alert.text ?? "Alert").reverse())];
    this.element.dataset.camera = String(first.camera);
    setText(this.#name, first.camera_name + (otherCount > 0 ? ` + ${formatCount(otherCount, "camera")}` : ""));
    setText(this.#text, texts.join("; ") + (this.alerts.length > 1 ? ` (${this.alerts.length} alerts)` : ""));
    // The newest text comes first, and so has the row's time.
    const { time } = this.alerts[this.alerts.length - 1];
    this.#time.dateTime = time;
    setText(this.#time, formatDateTime(time));
  }

  #watchCameras() {
    const detail = this.#cameraIds.slice(0, MAX_WATCHED_CAMERA_COUNT);
    if (dispatchEvent(new CustomEvent("watchcameras", { detail, cancelable: true }))) location.assign(getSavedViewUrl() + WATCH_HASH_PREFIX + detail);
  }

  async #acknowledgeAlerts() {
    if (this.#button.ariaDisabled === "true") return;
    this.#isSending = true;
    this.#hasFailed = false;
    this.#renderContent();
    try {
      for (const { camera, id } of this.alerts.filter((alert) => !this.#recentKeys.has(getAlertKey(alert)))) {
        await sendRequest("POST", `/cameras/${camera}/events/${id}/acknowledge`, undefined, undefined, { isIdempotent: true });
      }
    } catch (error) {
      this.#hasFailed = true;
      showToast(`The alert is not acknowledged. ${formatError(error)}`);
    }
    this.#isSending = false;
    this.#renderContent();
  }
}

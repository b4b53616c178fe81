import { followAlerts } from "./alert-stream.js";
import { createElement, showToast } from "./dom.js";
import { formatDateTime, formatError } from "./format.js";
import { createIcon } from "./icons.js";
import { sendRequest } from "./request.js";

/** @typedef {import("./alert-stream.js").CameraEvent} CameraEvent */

const SOUND_INTERVAL_MS = 3000;
const TONE_DURATION_S = 0.15;
const TONES_HZ = [880, 660, 880];
const VOLUME = 0.3;

/**
 * Returns the banner of unacknowledged alerts, which sounds while it has one. Its "Watch" button sends the window
 * a cancelable "watchcamera" event with the camera's ID, and opens the video wall unless a listener cancels that.
 */
export function createAlertBanner() {
  const rows = createElement("div", { role: "alert" });
  const soundButton = createElement("button", { hidden: true }, "Turn on the alert sound");
  const banner = createElement("section", { className: "alerts", hidden: true, "aria-label": "Alerts" }, rows, soundButton);
  const playSound = createSound(soundButton);
  /** @type {Set<string>} */
  let knownKeys = new Set();
  followAlerts((alerts) => {
    const keys = alerts.map((alert) => `${alert.camera} ${alert.id}`);
    updateRows(rows, alerts);
    banner.hidden = alerts.length === 0;
    if (keys.some((key) => !knownKeys.has(key))) playSound();
    knownKeys = new Set(keys);
  });
  setInterval(() => banner.hidden || playSound(), SOUND_INTERVAL_MS);
  return banner;
}

/**
 * Shows one row for each camera. Rows keep their order, so that a click never lands on an alert that has just arrived.
 * @param {HTMLElement} container
 * @param {CameraEvent[]} alerts
 */
function updateRows(container, alerts) {
  /** @type {Map<string, CameraEvent[]>} */
  const byCamera = new Map();
  for (const alert of alerts) byCamera.set(String(alert.camera), [...byCamera.get(String(alert.camera)) ?? [], alert]);
  for (const row of /** @type {HTMLElement[]} */ ([...container.children])) {
    const camera = row.dataset.camera ?? "";
    const cameraAlerts = byCamera.get(camera);
    const replacement = cameraAlerts && createRow(cameraAlerts);
    if (!replacement) row.remove();
    else if (replacement.dataset.ids !== row.dataset.ids) row.replaceWith(replacement);
    byCamera.delete(camera);
  }
  container.append(...[...byCamera.values()].map(createRow));
}

/** @param {CameraEvent[]} alerts The alerts of one camera. */
function createRow(alerts) {
  const [{ camera, camera_name: name, time }] = alerts;
  const texts = [...new Set(alerts.map((alert) => alert.text ?? "Alert"))].join("; ");
  const watchCamera = () => {
    if (dispatchEvent(new CustomEvent("watchcamera", { detail: camera, cancelable: true }))) location.assign(`/?cameras=${camera}`);
  };
  const acknowledgeAll = () => Promise.all(alerts.map(({ id }) => sendRequest("POST", `/cameras/${camera}/events/${id}/acknowledge`)))
    .catch((error) => showToast(formatError(error)));
  return createElement("p", { "data-camera": String(camera), "data-ids": alerts.map((alert) => alert.id).join() },
    createIcon("warning"), createElement("strong", {}, name),
    createElement("span", {}, texts, alerts.length > 1 && ` (${alerts.length} alerts)`),
    createElement("time", { dateTime: time }, formatDateTime(time)),
    createElement("button", { onclick: watchCamera }, "Watch"), createElement("button", { onclick: acknowledgeAll }, "Acknowledge"));
}

/**
 * Returns a function that plays the alert sound. A browser may block sound until the user's first click or key.
 * @param {HTMLElement} blockedNotice Shown while it does.
 */
function createSound(blockedNotice) {
  /** @type {AudioContext | undefined} */
  let context;
  for (const type of ["click", "keydown"]) addEventListener(type, () => context?.resume(), { capture: true });
  return () => {
    const audio = context ??= new AudioContext();
    audio.onstatechange = () => blockedNotice.toggleAttribute("hidden", audio.state === "running");
    // A suspended context keeps one sound for when it starts.
    if (audio.state !== "running" && !blockedNotice.hidden) return;
    blockedNotice.hidden = audio.state === "running";
    const oscillator = new OscillatorNode(audio, { type: "triangle" });
    TONES_HZ.forEach((frequency, index) => oscillator.frequency.setValueAtTime(frequency, audio.currentTime + index * TONE_DURATION_S));
    oscillator.connect(new GainNode(audio, { gain: VOLUME })).connect(audio.destination);
    oscillator.start();
    oscillator.stop(audio.currentTime + TONES_HZ.length * TONE_DURATION_S);
  };
}

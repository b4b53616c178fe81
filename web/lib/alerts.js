import { AlertList } from "./alert-list.js";
import { createSound } from "./alert-sound.js";
import { followAlerts, getAlertKey, listCameraIds } from "./alert-stream.js";
import { setCameraName } from "./camera-name.js";
import { createElement, setText } from "./dom.js";
import { formatCount } from "./format.js";
import { createIcon } from "./icons.js";
import { isUsingNodeWithoutQuorum } from "./request.js";
import { includesRole } from "./roles.js";

const SOUND_INTERVAL_MS = 3000;

/** @type {Set<number>} */
let alertedCameraIds = new Set();

/**
 * The window gets an "alertschange" event when the result may have changed.
 * @param {number} cameraId
 */
export function hasOpenAlert(cameraId) {
  return alertedCameraIds.has(cameraId);
}

export function listAlertedCameraIds() {
  return [...alertedCameraIds];
}

/**
 * Returns the banner of unacknowledged alerts, which sounds while it has one, and a warning that shows while no node sends them.
 * @param {import("./sign-in.js").Session["user"]} user
 */
export function createAlertBanners(user) {
  const count = createElement("b");
  const newest = createElement("span");
  const soundButton = createElement("button", { hidden: true, "aria-label": "Turn on the alert sound" }, "Turn on sound");
  const banner = createElement("section", { className: "alerts", hidden: true, "aria-label": "Alerts" },
    createElement("header", {}, createIcon("warning"), count, newest, soundButton));
  const list = new AlertList({ canAcknowledge: includesRole(user.role, "supervisor") || !user.name.startsWith("token:"), onEmpty: () => (banner.hidden = true) });
  banner.append(list.element);
  keepUncovered(banner);

  const warningText = createElement("span");
  const warning = createElement("div", { className: "alarms", role: "status", hidden: true },
    createElement("p", {}, createIcon("warning"), warningText));
  const showStatus = (/** @type {boolean} */ isReceiving) => {
    warning.hidden = isReceiving && !isUsingNodeWithoutQuorum();
    setText(warningText, isReceiving
      ? "Alerts and lists may be incomplete: this console's node is out of contact with most of the cluster. It keeps trying the others."
      : "This console is not receiving alerts. It keeps trying.");
  };

  const playSound = createSound(soundButton);
  /** @type {Set<string>} */
  let knownKeys = new Set();
  followAlerts((alerts) => {
    const keys = alerts.map(getAlertKey);
    if (alerts.length > 0) banner.hidden = false;
    setText(count, formatCount(alerts.length, "open alert"));
    const hasSeveralCameras = alerts.some(({ camera }) => camera !== alerts[0].camera);
    setCameraName(newest, hasSeveralCameras ? `Newest: ${alerts[alerts.length - 1].camera_name}` : "");
    list.setAlerts(alerts);
    if (keys.some((key) => !knownKeys.has(key))) playSound();
    knownKeys = new Set(keys);
    alertedCameraIds = new Set(alerts.flatMap(listCameraIds));
    dispatchEvent(new Event("alertschange"));
  }, showStatus);
  setInterval(() => knownKeys.size > 0 && playSound(), SOUND_INTERVAL_MS);
  return [banner, warning];
}

/**
 * A modal dialog covers, and makes inert, everything but its own descendants. The banner therefore moves into the topmost one.
 * @param {HTMLElement} banner
 */
function keepUncovered(banner) {
  new MutationObserver(() => {
    // A page that signs out removes its main element with the banner, which must then stay removed.
    const parent = [...document.querySelectorAll("dialog[open]")].at(-1) ?? document.querySelector("main")?.parentElement;
    if (banner.parentElement !== parent) parent?.append(banner);
  }).observe(document.body, { childList: true });
  new ResizeObserver(() => document.documentElement.style.setProperty("--alerts-height", `${banner.offsetHeight}px`)).observe(banner);
}

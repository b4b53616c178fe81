import { createElement, createSvgElement } from "./dom.js";

/** Stroked paths on a 24 by 24 grid. */
const ICON_PATHS = {
  bookmark: "M6 4h12v17l-6-4-6 4z",
  camera: "M3 8h4l2-3h6l2 3h4v11H3zM9 13a3 3 0 106 0 3 3 0 10-6 0",
  chart: "M5 20v-5M10 20v-9M15 20V8M20 20V4",
  close: "M6 6l12 12M18 6L6 18",
  download: "M12 4v11M7 11l5 5 5-5M5 20h14",
  enlarge: "M3 5h18v14H3zM15 5v14M15 12h6",
  forward: "M4 6l8 6-8 6zM13 6l8 6-8 6z",
  fullscreen: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5",
  grid: "M4 4h7v7H4zM13 4h7v7h-7zM4 13h7v7H4zM13 13h7v7h-7z",
  keyboard: "M2 6h20v12H2zM6 10h.1M10 10h.1M14 10h.1M18 10h.1M8 14h8",
  lightning: "M13 3L5 14h6l-1 7 8-11h-6z",
  link: "M9 15l6-6M11 6l1-1a4.9 4.9 0 017 7l-1 1M13 18l-1 1a4.9 4.9 0 01-7-7l1-1",
  location: "M12 21c-4-4-7-7-7-11a7 7 0 0114 0c0 4-3 7-7 11zM10 10a2 2 0 104 0 2 2 0 10-4 0",
  map: "M3 6l6-2 6 2 6-2v14l-6 2-6-2-6 2zM9 4v14M15 6v14",
  microphone: "M9 6a3 3 0 016 0v5a3 3 0 01-6 0zM5.5 11a6.5 6.5 0 0013 0M12 17.5V21",
  minus: "M5 12h14",
  pause: "M8 5v14M16 5v14",
  phone: "M8 2h8a1.5 1.5 0 011.5 1.5v17A1.5 1.5 0 0116 22H8a1.5 1.5 0 01-1.5-1.5v-17A1.5 1.5 0 018 2zM11 18h2",
  play: "M7 5l12 7-12 7z",
  plus: "M5 12h14M12 5v14",
  rewind: "M20 6l-8 6 8 6zM11 6l-8 6 8 6z",
  search: "M4 10a6 6 0 1012 0 6 6 0 10-12 0M15 15l5 5",
  share: "M12 15V3M8 7l4-4 4 4M8 11H5v10h14V11h-3",
  sound: "M4 9v6h4l5 4V5L8 9zM16.5 9a4 4 0 010 6M19 6a8 8 0 010 12",
  stepBack: "M6 6v12M18 6l-8 6 8 6z",
  stepForward: "M18 6v12M6 6l8 6-8 6z",
  warning: "M12 3l10 18H2zM12 10v4M12 17.5v.1",
};

/** @typedef {keyof typeof ICON_PATHS} IconName */

/** @param {IconName} name */
export function createIcon(name) {
  const path = createSvgElement("path", { d: ICON_PATHS[name] });
  return createSvgElement("svg", { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true" }, path);
}

/**
 * @param {IconName} icon
 * @param {string} label The tooltip and accessible name.
 * @param {() => void} onclick
 * @param {string} [text] Shown beside the icon.
 */
export function createIconButton(icon, label, onclick, text) {
  const className = text ? "" : "icon-button";
  return createElement("button", { type: "button", className, title: label, "aria-label": label, onclick }, createIcon(icon), text);
}

import { createElement } from "../lib/dom.js";
import { formatInputTime } from "../lib/format.js";
import { createIcon, createIconButton } from "../lib/icons.js";
import { formatKey } from "./keyboard.js";
import { SPEEDS } from "./playback.js";

const TIME_INPUT_INTERVAL_MS = 250;

/**
 * @param {import("../lib/icons.js").IconName} icon
 * @param {import("./commands.js").Command} command
 * @param {string} [text]
 */
export function createCommandButton(icon, { label, key, run }, text) {
  const button = createIconButton(icon, label, run, text);
  button.title = `${label} (${formatKey(key)})`;
  // After a mouse click, Space must pause the video and not press this button again.
  button.addEventListener("click", (event) => event.detail > 0 && button.blur());
  return button;
}

/**
 * Returns the bar of playback and sharing controls.
 * @param {import("./console.js").Model} model
 * @param {import("./commands.js").Commands} commands
 */
export function createControls({ playback }, commands) {
  const pauseButton = createCommandButton("pause", commands.togglePause);
  const icons = { pause: createIcon("pause"), play: createIcon("play") };
  const liveButton = createCommandButton("stepForward", commands.returnToLive, "Back to live");
  const speedSelect = createElement("select", { "aria-label": "Speed" }, ...SPEEDS.map((speed) => new Option(`${speed}×`, String(speed))));
  speedSelect.onchange = () => {
    playback.setSpeed(Number(speedSelect.value));
    speedSelect.blur();
  };
  const renderState = () => {
    const isLive = playback.position === undefined;
    const icon = playback.isPaused ? icons.play : icons.pause;
    if (pauseButton.firstChild !== icon) pauseButton.replaceChildren(icon);
    if (speedSelect.value !== String(playback.speed)) speedSelect.value = String(playback.speed);
    speedSelect.disabled = liveButton.disabled = isLive;
    liveButton.classList.toggle("primary", !isLive);
  };
  playback.addObserver(renderState);
  renderState();
  return createElement("div", { className: "controls" },
    createElement("div", { className: "row" },
      createCommandButton("rewind", commands.rewind, "30 s"), createCommandButton("stepBack", commands.stepBack), pauseButton,
      createCommandButton("stepForward", commands.stepForward), createCommandButton("forward", commands.advance, "30 s"),
      speedSelect, createTimeForm(playback), liveButton),
    createElement("div", { className: "row" },
      createCommandButton("map", commands.toggleMap, "Map"),
      createCommandButton("link", commands.copyLink, "Copy link"), createCommandButton("download", commands.exportVideo, "Export"),
      createCommandButton("fullscreen", commands.toggleWallFullscreen), createCommandButton("keyboard", commands.showHelp)));
}

/**
 * Returns a form that shows the wall's time until the user edits it, and seeks on submission.
 * @param {import("./playback.js").Playback} playback
 */
function createTimeForm(playback) {
  const input = createElement("input", { type: "datetime-local", step: "1", required: true, "aria-label": "Local date and time" });
  const button = createElement("button", { title: "Replay from this time" }, "Go");
  const form = createElement("form", { className: "time-form" }, input, button);
  form.onsubmit = (event) => {
    event.preventDefault();
    const time = Date.parse(input.value);
    if (!Number.isNaN(time)) playback.seekTo(time);
    input.blur();
    button.blur();
  };
  setInterval(() => {
    const value = formatInputTime(playback.getTime());
    if (input.value !== value && !form.matches(":focus-within, :active")) input.value = value;
  }, TIME_INPUT_INTERVAL_MS);
  return form;
}

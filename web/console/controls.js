import { getClusterTime } from "../lib/clock.js";
import { createElement, showToast } from "../lib/dom.js";
import { formatDateTime, formatError } from "../lib/format.js";
import { createIcon, createIconButton } from "../lib/icons.js";
import { createTimeInput, parseTimeInput, setTimeInput } from "../lib/typed-time.js";
import { blurAfterMouseChoice, blurAfterMouseClick, formatKey } from "./keyboard.js";
import { SPEEDS } from "./playback.js";

const TIME_INPUT_INTERVAL_MS = 250;
/** A node's "now" can be this much later than the page's. */
const MAX_CLOCK_ERROR_MS = 2000;

/**
 * @param {import("../lib/icons.js").IconName} icon
 * @param {import("./commands.js").Command} command
 * @param {string} [text]
 */
export function createCommandButton(icon, { label, key, run }, text) {
  const button = createIconButton(icon, label, run, text);
  button.title = `${label} (${formatKey(key)})`;
  blurAfterMouseClick(button);
  return button;
}

/**
 * Returns the bar of playback and sharing controls.
 * @param {import("./console.js").Model} model
 * @param {import("./commands.js").Commands} commands
 * @param {HTMLElement} talkButton
 */
export function createControls({ playback }, commands, talkButton) {
  const pauseButton = createCommandButton("pause", commands.togglePause);
  const icons = { pause: createIcon("pause"), play: createIcon("play") };
  const liveButton = createCommandButton("stepForward", commands.returnToLive, "Back to live");
  const speedSelect = createElement("select", { "aria-label": "Speed" }, ...SPEEDS.map((speed) => new Option(`${speed}×`, String(speed))));
  speedSelect.onchange = () => playback.setSpeed(Number(speedSelect.value));
  blurAfterMouseChoice(speedSelect);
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
      createCommandButton("search", commands.focusSearch), createCommandButton("map", commands.toggleMap),
      createCommandButton("rewind", commands.rewind, "30 s"), createCommandButton("stepBack", commands.stepBack), pauseButton,
      createCommandButton("stepForward", commands.stepForward), createCommandButton("forward", commands.advance, "30 s"),
      speedSelect, createTimeForm(playback), liveButton),
    createElement("div", { className: "row" },
      talkButton, createCommandButton("grid", commands.openLayouts), createCommandButton("bookmark", commands.addBookmark),
      createCommandButton("link", commands.copyLink, "Copy link"), createCommandButton("share", commands.shareCameras, "Share"),
      createCommandButton("download", commands.exportVideo, "Export"),
      createCommandButton("fullscreen", commands.toggleWallFullscreen), createCommandButton("keyboard", commands.showHelp)));
}

export function focusTimeInput() {
  const input = /** @type {HTMLElement} */ (document.querySelector(".time-form input"));
  // Full screen hides the bar unless this field has the focus, which a hidden element cannot take.
  input.closest(".playback")?.classList.add("revealed");
  input.focus();
  input.closest(".playback")?.classList.remove("revealed");
}

/**
 * Returns a form that shows the wall's time until the user edits it, and seeks on submission.
 * @param {import("./playback.js").Playback} playback
 */
function createTimeForm(playback) {
  const input = Object.assign(createTimeInput(), { required: true, ariaLabel: "Local date and time" });
  const button = createElement("button", { title: "Replay from this time" }, "Go");
  const form = createElement("form", { className: "time-form" }, input, button);
  input.onfocus = () => input.select();
  input.onmousedown = (event) => {
    if (document.activeElement === input) return;
    event.preventDefault(); // The default action would replace the selection by a caret.
    input.focus();
  };
  input.onkeydown = (event) => {
    if (event.key === "Escape") input.blur();
  };
  /** @type {{text: string, seekCount: number} | undefined} */
  let refused;
  playback.addObserver(() => {
    if (!refused || refused.seekCount === playback.seekCount) return;
    if (input.value === refused.text) input.blur();
    refused = undefined;
  });
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      const time = Date.parse(await parseTimeInput(input));
      if (time > getClusterTime() + MAX_CLOCK_ERROR_MS) throw new Error(`${formatDateTime(time)} is in the future.`);
      playback.seekTo(time);
      input.blur();
      button.blur();
    } catch (error) {
      showToast(formatError(error));
      refused = { text: input.value, seekCount: playback.seekCount };
      input.focus();
    }
  };
  setInterval(() => form.matches(":focus-within, :active") || setTimeInput(input, playback.getTime()), TIME_INPUT_INTERVAL_MS);
  return form;
}

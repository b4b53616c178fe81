import { pollRepeatedly } from "../lib/async.js";
import { setCameraName } from "../lib/camera-name.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement, setText } from "../lib/dom.js";
import { formatDateTime, formatDuration, formatError, formatTime } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { COMMIT_MARGIN_MS } from "../stream/replay-reader.js";
import { describeCause } from "./camera-state.js";
import { RECORDING_STATE_LABELS } from "./feeds.js";
import { blurAfterMouseChoice, blurAfterMouseClick } from "./keyboard.js";
import { Thumbnail } from "./thumbnail.js";
import { listTicks, SCALES } from "./timeline-axis.js";
import { describeUpload } from "./upload-note.js";

/** @import { TimeRange } from "../lib/time-range.js" */

const PLAYHEAD_INTERVAL_MS = 250;
const MIN_POLL_INTERVAL_MS = 2000;
const MAX_POLL_INTERVAL_MS = 30_000;
/** Between those limits, the ranges are fetched this many times per visible duration. */
const POLLS_PER_DURATION = 1000;
/** A pointer that moves fewer pixels than this has clicked and not dragged. */
const DRAG_THRESHOLD = 5;
/** Where the playhead is put, as a share of the width, when the visible range moves. */
const LIVE_PLAYHEAD_SHARE = 0.9;
const REPLAY_PLAYHEAD_SHARE = 0.5;
const KEY_STEPS_PER_DURATION = 24;
const MISSING_STATES = ["not_uploaded", "low_rate"];
const HINT = "Click to replay. Drag to select a range to export.";

/** The selected camera's recording over time. */
export class Timeline {
  /** @type {TimeRange | undefined} The range that the user has dragged over. */
  selection;
  #isExported = false;
  #model;
  #cameraId = 0;
  #visible = { start: 0, end: 0 };
  /** @type {(TimeRange & {state: string})[]} */
  #recording = [];
  #pollController = new AbortController();
  /** @type {PointerEvent | undefined} */
  #dragStart;
  #title = createElement("strong");
  #hint = createElement("span", { className: "timeline-hint truncate muted" }, HINT);
  #uploadNote = createElement("span", { className: "timeline-upload truncate", role: "status" });
  #legend = createElement("div", { className: "timeline-legend" });
  #ranges = createElement("div", { className: "timeline-ranges" });
  #selectionBox = createElement("div", { className: "timeline-selection", hidden: true });
  #playhead = createElement("div", { className: "timeline-playhead" });
  #thumbnail = new Thumbnail();
  #events = createElement("div", { className: "timeline-events" });
  #axis = createElement("div", { className: "timeline-axis", "aria-hidden": "true" });
  #scale = createElement("select", { "aria-label": "Timeline span" }, ...SCALES.map(({ label }) => new Option(label)));
  #track = createElement("div", {
    className: "timeline-track",
    role: "slider",
    tabIndex: 0,
    "aria-label": "Timeline. Arrow keys seek, and with Shift select a range to export.",
    onkeydown: (event) => this.#handleKey(event),
    onlostpointercapture: () => (this.#dragStart = undefined),
    onpointerdown: (event) => this.#handlePointerDown(event),
    onpointermove: (event) => this.#handlePointerMove(event),
    onpointerup: (event) => this.#handlePointerUp(event),
    onpointerleave: () => {
      this.#thumbnail.hide();
      this.#renderSelection();
    },
  }, this.#ranges, this.#selectionBox, this.#playhead);

  /** @param {import("./console.js").Model} model */
  constructor(model) {
    this.#model = model;
    this.element = createElement("div", { className: "timeline" },
      createElement("div", { className: "timeline-header" }, this.#title, this.#hint, this.#uploadNote, this.#legend, this.#scale),
      this.#thumbnail.element, this.#events, this.#track, this.#axis);
    this.#scale.onchange = () => this.#moveVisibleRange();
    blurAfterMouseChoice(this.#scale);
    model.layout.addObserver(() => this.#followModel());
    model.playback.addObserver(() => this.#followModel());
    setInterval(() => this.#followModel(), PLAYHEAD_INTERVAL_MS);
  }

  #followModel() {
    const { layout, playback, directory } = this.#model;
    const time = playback.getTime();
    const hasCameraChanged = this.#cameraId !== layout.selectedId;
    this.#cameraId = layout.selectedId;
    if (hasCameraChanged) this.#recording = [];
    if (hasCameraChanged) this.#thumbnail.hide();
    if (hasCameraChanged) this.#showUploadNote("");
    // The range stays while the pointer is down, so that a drag means the times that the user saw.
    if (!this.#dragStart && (time < this.#visible.start || time > this.#visible.end)) this.#moveVisibleRange();
    else if (hasCameraChanged) this.restartPolling();
    setCameraName(this.#title, this.#cameraId ? directory.getName(this.#cameraId) : "No camera selected", directory.listWallNames());
    this.#positionElement(this.#playhead, time);
    this.#track.ariaValueText = playback.position === undefined ? "Live" : formatTime(time);
  }

  #moveVisibleRange() {
    const { durationMs } = SCALES[this.#scale.selectedIndex];
    const start = Math.min(this.#model.playback.getTime() - durationMs * REPLAY_PLAYHEAD_SHARE,
      Math.max(getClusterTime(), this.#model.playback.getTime()) - durationMs * LIVE_PLAYHEAD_SHARE);
    this.#visible = { start, end: start + durationMs };
    this.#axis.replaceChildren(...listTicks(this.#visible, this.#scale.selectedIndex)
      .map(({ time, label }) => this.#positionElement(createElement("span", {}, label), time)));
    if (this.#isExported && this.selection && (this.selection.end <= start || this.selection.start >= this.#visible.end)) this.selection = undefined;
    this.#renderSelection();
    this.restartPolling();
  }

  restartPolling() {
    this.#renderRecording();
    this.#events.replaceChildren();
    this.#pollController.abort();
    if (!this.#cameraId) return;
    this.#pollController = new AbortController();
    const { signal } = this.#pollController;
    const { start, end } = this.#visible;
    pollRepeatedly(async () => {
      const query = encodeRange({ start, end: Math.min(end, getClusterTime()) });
      /** @type {{ranges: {start: string, end: string, state: string}[]}} */
      const { ranges } = await requestJSON("GET", `/cameras/${this.#cameraId}/timeline?${query}&tracks=low_video`, undefined, signal);
      this.#recording = ranges.map(parseRange);
      this.#renderRecording();
      this.#renderEvents((await requestJSON("GET", `/cameras/${this.#cameraId}/events?${query}`, undefined, signal)).events);
      const isUploaded = !this.#recording.some((range) => MISSING_STATES.includes(range.state) && range.start < getClusterTime() - COMMIT_MARGIN_MS);
      this.#showUploadNote(isUploaded ? "" : await describeUpload(this.#cameraId, this.#model.directory.getCamera(this.#cameraId), signal));
    }, {
      signal,
      getIntervalMs: () => Math.min(Math.max((end - start) / POLLS_PER_DURATION, MIN_POLL_INTERVAL_MS), MAX_POLL_INTERVAL_MS),
      onError: (error) => this.#ranges.replaceChildren(createElement("p", { className: "error truncate" }, formatError(error))),
    });
  }

  /** @param {string} text */
  #showUploadNote(text) {
    setText(this.#uploadNote, this.#uploadNote.title = text);
  }

  #renderRecording() {
    this.#ranges.replaceChildren();
    for (const { start, end, state } of this.#recording) {
      this.#ranges.append(this.#positionElement(createElement("div", { "data-recording": state }), start, end));
    }
    this.#legend.replaceChildren(...Object.entries(RECORDING_STATE_LABELS)
      .filter(([state]) => this.#recording.some((range) => range.state === state))
      .flatMap(([state, label]) => [createElement("i", { "data-recording": state }), label]));
  }

  /** @param {import("../lib/alert-stream.js").CameraEvent[]} events Alerts and bookmarks. None is ever removed. */
  #renderEvents(events) {
    if (events.length === this.#events.children.length) return;
    this.#events.replaceChildren(...events.map(({ time, kind, text }) => {
      const title = [kind === "alert" ? "Alert" : "Bookmark", formatDateTime(time), text].filter(Boolean).join(" · ");
      const button = createElement("button", { title, "data-kind": kind, onclick: () => this.#openEvent(kind, Date.parse(time)) });
      blurAfterMouseClick(button);
      return this.#positionElement(button, Date.parse(time));
    }));
  }

  /**
   * A bookmark marks one picture, and an alert the start of something.
   * @param {string} kind
   * @param {number} time
   */
  #openEvent(kind, time) {
    const { playback } = this.#model;
    playback.seekTo(time);
    if (kind === "bookmark" && playback.position !== undefined) playback.pauseAt(playback.position);
  }

  #renderSelection() {
    const { selection } = this;
    this.#selectionBox.hidden = !selection;
    if (selection) this.#positionElement(this.#selectionBox, selection.start, selection.end);
    setText(this.#hint, selection ? `Selected for export: ${formatDuration(selection.end - selection.start)} from ${formatTime(selection.start)}` : HINT);
  }

  /** Returns the selection for an export. From then on it ends when it leaves the view, so that it does not become the next export's. */
  takeSelection() {
    this.#isExported = true;
    return this.selection;
  }

  /** @param {number[] | undefined} bounds The two ends of the range to export, in any order. */
  setSelection(bounds) {
    const start = Math.min(...bounds ?? []);
    const end = Math.min(Math.max(...bounds ?? []), getClusterTime());
    this.selection = start < end ? { start, end } : undefined;
    this.#isExported = false;
    this.#renderSelection();
  }

  /**
   * Shift with an arrow key extends the selection, which starts at the playhead.
   * @param {KeyboardEvent} event
   */
  #handleKey(event) {
    if (!event.shiftKey || (event.key !== "ArrowLeft" && event.key !== "ArrowRight")) return;
    event.stopPropagation();
    const time = this.#model.playback.getTime();
    const { start, end } = this.selection ?? { start: time, end: time };
    const step = (this.#visible.end - this.#visible.start) / KEY_STEPS_PER_DURATION;
    this.setSelection(event.key === "ArrowLeft" ? [start - step, end] : [start, end + step]);
  }

  /** @param {PointerEvent} event */
  #handlePointerDown(event) {
    if (event.button !== 0) return;
    this.#track.setPointerCapture(event.pointerId);
    this.#dragStart = event;
    this.setSelection(undefined);
  }

  /** @param {PointerEvent} event */
  #handlePointerMove(event) {
    const time = this.#getPointerTime(event);
    const state = this.#recording.find(({ start, end }) => start <= time && time < end)?.state;
    if (state === "saved" || state === "low_rate") this.#thumbnail.show(this.#cameraId, time, (time - this.#visible.start) / (this.#visible.end - this.#visible.start));
    else this.#thumbnail.hide();
    if (!this.#dragStart) {
      const cause = state === "not_uploaded" && describeCause(this.#model.directory.getCamera(this.#cameraId));
      setText(this.#hint, [formatDateTime(time), state && RECORDING_STATE_LABELS[state], cause].filter(Boolean).join(" · "));
    } else if (this.selection || Math.abs(event.clientX - this.#dragStart.clientX) >= DRAG_THRESHOLD) {
      this.setSelection([time, this.#getPointerTime(this.#dragStart)]);
    }
  }

  /** @param {PointerEvent} event */
  #handlePointerUp(event) {
    if (this.#dragStart && !this.selection) this.#model.playback.seekTo(this.#getPointerTime(event));
  }

  /** @param {PointerEvent} event */
  #getPointerTime({ clientX }) {
    const { left, width } = this.#track.getBoundingClientRect();
    const { start, end } = this.#visible;
    return start + Math.min(Math.max((clientX - left) / width, 0), 1) * (end - start);
  }

  /**
   * @param {HTMLElement} element
   * @param {number} start
   * @param {number} [end] Sets the width too.
   */
  #positionElement(element, start, end) {
    const percentPerMs = 100 / (this.#visible.end - this.#visible.start);
    element.style.left = `${(start - this.#visible.start) * percentPerMs}%`;
    if (end !== undefined) element.style.width = `${(end - start) * percentPerMs}%`;
    return element;
  }
}

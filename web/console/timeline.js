import { pollRepeatedly } from "../lib/async.js";
import { getClusterTime } from "../lib/clock.js";
import { createElement, setText } from "../lib/dom.js";
import { formatDateTime, formatDuration, formatError, formatTime } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { encodeRange, parseRange } from "../lib/time-range.js";
import { RECORDING_STATE_LABELS } from "./feeds.js";
import { listTicks, SCALES } from "./timeline-axis.js";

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
const HINT = "Click to replay. Drag to select a range to export.";

/** The selected camera's recording over time. */
export class Timeline {
  /** @type {TimeRange | undefined} The range that the user has dragged over. */
  selection;
  #model;
  #cameraId = 0;
  #visible = { start: 0, end: 0 };
  /** @type {(TimeRange & {state: string})[]} */
  #recording = [];
  #pollController = new AbortController();
  /** @type {PointerEvent | undefined} */
  #dragStart;
  #title = createElement("strong", { className: "truncate" });
  #hint = createElement("span", { className: "timeline-hint truncate muted" }, HINT);
  #ranges = createElement("div", { className: "timeline-ranges" });
  #selectionBox = createElement("div", { className: "timeline-selection", hidden: true });
  #playhead = createElement("div", { className: "timeline-playhead" });
  #axis = createElement("div", { className: "timeline-axis", "aria-hidden": "true" });
  #scale = createElement("select", { "aria-label": "Timeline span" }, ...SCALES.map(({ label }) => new Option(label)));
  #track = createElement("div", {
    className: "timeline-track",
    onpointerdown: (event) => this.#handlePointerDown(event),
    onpointermove: (event) => this.#handlePointerMove(event),
    onpointerup: (event) => this.#handlePointerUp(event),
    onpointerleave: () => this.#renderSelection(),
  }, this.#ranges, this.#selectionBox, this.#playhead);

  /** @param {import("./console.js").Model} model */
  constructor(model) {
    this.#model = model;
    const legend = Object.entries(RECORDING_STATE_LABELS).map(([state, label]) =>
      createElement("span", { className: "timeline-legend" }, createElement("i", { "data-recording": state }), label));
    this.element = createElement("div", { className: "timeline" },
      createElement("div", { className: "timeline-header" }, this.#title, this.#hint, ...legend, this.#scale), this.#track, this.#axis);
    this.#scale.onchange = () => {
      this.#scale.blur();
      this.#moveVisibleRange();
    };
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
    if (time < this.#visible.start || time > this.#visible.end) this.#moveVisibleRange();
    else if (hasCameraChanged) this.#restartPolling();
    setText(this.#title, this.#cameraId ? directory.getName(this.#cameraId) : "No camera selected");
    this.#positionElement(this.#playhead, time);
  }

  #moveVisibleRange() {
    const { durationMs } = SCALES[this.#scale.selectedIndex];
    const start = Math.min(this.#model.playback.getTime() - durationMs * REPLAY_PLAYHEAD_SHARE,
      Math.max(getClusterTime(), this.#model.playback.getTime()) - durationMs * LIVE_PLAYHEAD_SHARE);
    this.#visible = { start, end: start + durationMs };
    this.#axis.replaceChildren(...listTicks(this.#visible, this.#scale.selectedIndex)
      .map(({ time, label }) => this.#positionElement(createElement("span", {}, label), time)));
    this.#renderSelection();
    this.#restartPolling();
  }

  #restartPolling() {
    this.#renderRecording();
    this.#pollController.abort();
    if (!this.#cameraId) return;
    this.#pollController = new AbortController();
    const { signal } = this.#pollController;
    const { start, end } = this.#visible;
    pollRepeatedly(async () => {
      const query = encodeRange({ start, end: Math.min(end, getClusterTime()) });
      /** @type {{ranges: {start: string, end: string, state: string}[]}} */
      const { ranges } = await requestJSON("GET", `/cameras/${this.#cameraId}/timeline?${query}`, undefined, signal);
      this.#recording = ranges.map(parseRange);
      this.#renderRecording();
    }, {
      signal,
      getIntervalMs: () => Math.min(Math.max((end - start) / POLLS_PER_DURATION, MIN_POLL_INTERVAL_MS), MAX_POLL_INTERVAL_MS),
      onError: (error) => this.#ranges.replaceChildren(createElement("p", { className: "error truncate" }, formatError(error))),
    });
  }

  #renderRecording() {
    this.#ranges.replaceChildren();
    for (const { start, end, state } of this.#recording) {
      this.#ranges.append(this.#positionElement(createElement("div", { "data-recording": state }), start, end));
    }
  }

  #renderSelection() {
    const { selection } = this;
    this.#selectionBox.hidden = !selection;
    if (selection) this.#positionElement(this.#selectionBox, selection.start, selection.end);
    setText(this.#hint, selection ? `Selected for export: ${formatDuration(selection.end - selection.start)} from ${formatTime(selection.start)}` : HINT);
  }

  /** @param {PointerEvent} event */
  #handlePointerDown(event) {
    if (event.button !== 0) return;
    this.#track.setPointerCapture(event.pointerId);
    this.#dragStart = event;
    this.selection = undefined;
    this.#renderSelection();
  }

  /** @param {PointerEvent} event */
  #handlePointerMove(event) {
    const time = this.#getPointerTime(event);
    if (!this.#dragStart || event.buttons === 0) {
      const state = this.#recording.find(({ start, end }) => start <= time && time < end)?.state;
      setText(this.#hint, formatDateTime(time) + (state ? ` · ${RECORDING_STATE_LABELS[state]}` : ""));
    } else if (this.selection || Math.abs(event.clientX - this.#dragStart.clientX) >= DRAG_THRESHOLD) {
      const bounds = [time, this.#getPointerTime(this.#dragStart)].map((bound) => Math.min(bound, getClusterTime()));
      this.selection = { start: Math.min(...bounds), end: Math.max(...bounds) };
      this.#renderSelection();
    }
  }

  /** @param {PointerEvent} event */
  #handlePointerUp(event) {
    if (this.#dragStart && !this.selection) this.#model.playback.seekTo(this.#getPointerTime(event));
    this.#dragStart = undefined;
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

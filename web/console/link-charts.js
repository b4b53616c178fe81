import { pollRepeatedly } from "../lib/async.js";
import { createElement, createSvgElement } from "../lib/dom.js";
import { formatBytes, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { isConnected } from "./camera-state.js";

const POLL_INTERVAL_MS = 1000;
const SAMPLE_COUNT = 60;
/** The least full-scale values, so that noise on an idle link does not fill a chart. */
const MIN_SCALE_KBPS = 1000;
const MIN_SCALE_BYTES = 2_000_000;

/**
 * @typedef {{name: string, state: string, rate_kbps: number, estimate_kbps: number, rtt_ms: number, loss: number, transport?: string}} Modem
 * @typedef {import("./camera-search.js").Camera & {modems?: Modem[]}} Sample
 */

/** Charts of the last minute of one camera's modems and upload backlog. */
export class LinkCharts {
  element = createElement("div", { className: "link-charts" });
  /** @type {Sample[]} */
  #samples = [];
  #controller = new AbortController();
  #rows = createElement("div");

  /** @param {number} cameraId */
  constructor(cameraId) {
    const { signal } = this.#controller;
    this.element.append(this.#rows, createElement("a", { href: `/admin/#modems?camera=${cameraId}` }, "Modem history"));
    pollRepeatedly(async () => this.#addSample(await requestJSON("GET", `/cameras/${cameraId}`, undefined, signal)), {
      signal,
      getIntervalMs: () => POLL_INTERVAL_MS,
      onError: (error) => this.#rows.replaceChildren(createElement("p", { className: "error" }, formatError(error))),
    });
  }

  close() {
    this.#controller.abort();
    this.element.remove();
  }

  /** @param {Sample} camera */
  #addSample(camera) {
    // The figures of a camera that is out of contact are those of its last report.
    const modems = isConnected(camera) ? camera.modems ?? [] : [];
    this.#samples = [...this.#samples, { ...camera, modems }].slice(-SAMPLE_COUNT);
    const allModems = this.#samples.flatMap((sample) => sample.modems ?? []);
    const scaleKbps = Math.max(MIN_SCALE_KBPS, ...allModems.flatMap((modem) => [modem.rate_kbps, modem.estimate_kbps]));
    const backlogs = this.#samples.map((sample) => sample.backlog_bytes ?? 0);
    const backlogNote = isConnected(camera) ? "to upload" : "at last contact";
    this.#rows.replaceChildren(
      ...modems.map((modem) => this.#createModemRow(modem, scaleKbps)),
      createRow("Backlog", createChart("Upload backlog", Math.max(MIN_SCALE_BYTES, ...backlogs), { backlog: backlogs }),
        formatBytes(camera.backlog_bytes ?? 0), camera.spool_full ? "storage full" : backlogNote));
  }

  /**
   * @param {Modem} modem
   * @param {number} scaleKbps
   */
  #createModemRow(modem, scaleKbps) {
    const reports = this.#samples.map((sample) => sample.modems?.find(({ name }) => name === modem.name));
    const chart = createChart("Sending rate (solid) and estimated capacity (dashed)", scaleKbps, {
      estimate: reports.map((report) => report?.estimate_kbps ?? 0),
      rate: reports.map((report) => report?.rate_kbps ?? 0),
    });
    return createRow(modem.name, chart, `${(modem.rate_kbps / 1000).toFixed(1)} Mbit/s`,
      `${modem.state}${modem.transport === "tls" ? " over TLS" : ""} · ${modem.rtt_ms} ms · ${Math.round(modem.loss * 100)}% loss`);
  }
}

/**
 * @param {string} name
 * @param {Node} chart
 * @param {string} value
 * @param {string} note
 */
function createRow(name, chart, value, note) {
  return createElement("div", {},
    createElement("strong", { className: "truncate" }, name), chart,
    createElement("span", {}, value), createElement("span", { className: "muted" }, note));
}

/**
 * @param {string} title
 * @param {number} scale The value at the top of the chart.
 * @param {Record<string, number[]>} series Values by CSS class, the newest last.
 */
function createChart(title, scale, series) {
  const lines = Object.entries(series).map(([className, values]) => createSvgElement("polyline", {
    class: className,
    points: values.map((value, index) => `${SAMPLE_COUNT - values.length + index},${1 - value / scale}`).join(" "),
  }));
  return createSvgElement("svg", { viewBox: `0 -0.1 ${SAMPLE_COUNT - 1} 1.2`, preserveAspectRatio: "none", role: "img" },
    createSvgElement("title", {}, new Text(title)), ...lines);
}

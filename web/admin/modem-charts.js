import { createElement, createSvgElement, setText } from "../lib/dom.js";
import { formatDateTime, formatDuration } from "../lib/format.js";

/**
 * @typedef {"up_share" | "loss" | "rate_kbps" | "capacity_kbps" | "min_capacity_kbps" | "rtt_ms" | "max_rtt_ms"} Figure
 * @typedef {{start: string, cluster_fault?: boolean} & Record<Figure, number>} Minute
 * @typedef {{title: string, minScale: number, formatValue: (value: number) => string, lines: [string, Figure][]}} Chart
 * @typedef {import("../lib/time-range.js").TimeRange} TimeRange
 */

const MS_PER_MINUTE = 60_000;
/** A pointer that moves fewer pixels than this has clicked and not dragged. */
const DRAG_THRESHOLD = 10;
const axisFormat = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", hourCycle: "h23" });

/** @param {number} time */
const floorToMinute = (time) => Math.floor(time / MS_PER_MINUTE) * MS_PER_MINUTE;

/** @param {number} share */
const formatShare = (share) => `${(100 * share).toFixed(1)}%`;

/**
 * A minute without uptime has no other figure.
 * @param {Minute} minute
 * @param {Figure} figure
 */
const hasFigure = (minute, figure) => figure === "up_share" || minute.up_share > 0;

/** @type {Chart[]} minScale keeps noise on a good link from filling a chart. */
const CHARTS = [
  {
    title: "Capacity",
    minScale: 1000,
    formatValue: (kbps) => `${(kbps / 1000).toFixed(2)} Mbit/s`,
    lines: [["mean", "capacity_kbps"], ["lowest", "min_capacity_kbps"], ["used", "rate_kbps"]],
  },
  { title: "Round trip", minScale: 100, formatValue: formatDuration, lines: [["mean", "rtt_ms"], ["highest", "max_rtt_ms"]] },
  { title: "Packet loss", minScale: 0.05, formatValue: formatShare, lines: [["mean", "loss"]] },
  { title: "Availability", minScale: 1, formatValue: formatShare, lines: [["up", "up_share"]] },
];

/**
 * Returns the charts of one modem. Their legends show the minute under the pointer, or else the latest.
 * @param {Minute[]} allMinutes
 * @param {TimeRange} period Is extended to whole minutes.
 * @param {(range: TimeRange) => void} onZoom Receives the range that the user has dragged across.
 */
export function createModemCharts(allMinutes, period, onZoom) {
  const range = { start: floorToMinute(period.start), end: floorToMinute(period.end - 1) + MS_PER_MINUTE };
  const minutes = allMinutes.filter((minute) => range.start <= Date.parse(minute.start) && Date.parse(minute.start) < range.end);
  if (minutes.length === 0) return createElement("p", { className: "muted" }, "No report in this period.");
  const charts = CHARTS.map((chart) => createChart(chart, minutes.filter((minute) => hasFigure(minute, chart.lines[0][1])), range));
  const showMinute = (/** @type {Minute | undefined} */ minute) => charts.forEach((chart) => chart.showLegend(minute));
  for (const { plot } of charts) {
    const getPointerMinute = (/** @type {PointerEvent} */ { clientX }) => {
      const { left, width } = plot.getBoundingClientRect();
      return floorToMinute(Math.min(range.start + (range.end - range.start) * Math.max(clientX - left, 0) / (width - 1), range.end - 1));
    };
    const showPointerMinute = (/** @type {PointerEvent} */ event) => {
      const time = getPointerMinute(event);
      showMinute(minutes.find((minute) => Date.parse(minute.start) === time));
    };
    plot.onpointermove = showPointerMinute;
    plot.onlostpointercapture = () => (plot.onpointerup = null);
    plot.onpointerdown = (press) => {
      showPointerMinute(press);
      plot.setPointerCapture(press.pointerId);
      plot.onpointerup = (release) => {
        if (Math.abs(release.clientX - press.clientX) < DRAG_THRESHOLD) return;
        const bounds = [press, release].map(getPointerMinute);
        onZoom({ start: Math.min(...bounds), end: Math.max(...bounds) + MS_PER_MINUTE });
      };
    };
  }
  showMinute(minutes.at(-1));
  return createElement("div", { className: "modem-charts" }, ...charts.map((chart) => chart.element));
}

/**
 * @param {Chart} chart
 * @param {Minute[]} minutes
 * @param {TimeRange} range
 */
function createChart({ title, minScale, formatValue, lines }, minutes, range) {
  const scale = Math.max(minScale, ...minutes.flatMap((minute) => lines.map(([, figure]) => minute[figure])));
  const offsets = minutes.map((minute) => (Date.parse(minute.start) - range.start) / MS_PER_MINUTE);
  const paths = lines.map(([, figure], lineIndex) => createSvgElement("path", {
    class: `line-${lineIndex}`,
    d: minutes.map((minute, index) => {
      const isAdjacent = Math.round(offsets[index] - offsets[index - 1]) === 1;
      return `${isAdjacent ? "L" : "M"}${offsets[index]} ${1 - minute[figure] / scale}h1`;
    }).join(""),
  }));
  const viewBox = `0 -0.02 ${(range.end - range.start) / MS_PER_MINUTE} 1.04`;
  const plot = createSvgElement("svg", { viewBox, preserveAspectRatio: "none", role: "img", "aria-label": title }, ...paths.toReversed());
  const time = createElement("span", { className: "muted" });
  const legends = lines.map((_, index) => createElement("span", { className: `line-${index}` }));
  const axisTimes = [range.start, (range.start + range.end) / 2, range.end];
  const element = createElement("div", { className: "panel" },
    createElement("div", { className: "row" }, createElement("strong", {}, title), `0 to ${formatValue(scale)}`),
    createElement("small", { className: "row" }, time, ...legends),
    plot,
    createElement("small", { className: "axis muted" }, ...axisTimes.map((axisTime) => createElement("span", {}, axisFormat.format(axisTime)))));

  /** @param {Minute | undefined} minute */
  const showLegend = (minute) => {
    setText(time, minute ? formatDateTime(minute.start) + (minute.cluster_fault ? " (cluster fault)" : "") : "No data");
    lines.forEach(([label, figure], index) =>
      setText(legends[index], minute && hasFigure(minute, figure) ? `${label} ${formatValue(minute[figure])}` : ""));
  };
  return { element, plot, showLegend };
}

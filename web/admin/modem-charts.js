import { createElement, createSvgElement, setText } from "../lib/dom.js";
import { formatDuration, formatTime } from "../lib/format.js";

/**
 * @typedef {"up_share" | "loss" | "rate_kbps" | "capacity_kbps" | "min_capacity_kbps" | "rtt_ms" | "max_rtt_ms"} Figure
 * @typedef {{start: string} & Record<Figure, number>} Minute
 * @typedef {{title: string, minScale: number, formatValue: (value: number) => string, lines: [string, Figure][]}} Chart
 * @typedef {import("../lib/time-range.js").TimeRange} TimeRange
 */

const MS_PER_MINUTE = 60_000;
/** How far from the pointer a minute is still selected, as a share of the chart's width. */
const POINTER_TOLERANCE = 0.01;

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
 * @param {TimeRange} range
 */
export function createModemCharts(allMinutes, range) {
  const minutes = allMinutes.filter((minute) => Date.parse(minute.start) >= range.start);
  if (minutes.length === 0) return createElement("p", { className: "muted" }, "No report in this period.");
  const charts = CHARTS.map((chart) => createChart(chart, minutes.filter((minute) => hasFigure(minute, chart.lines[0][1])), range));
  const showMinute = (/** @type {Minute | undefined} */ minute) => charts.forEach((chart) => chart.showLegend(minute));
  const length = range.end - range.start;
  for (const { plot } of charts) {
    plot.onpointermove = plot.onpointerdown = (event) => {
      const { left, width } = plot.getBoundingClientRect();
      const time = range.start + length * (event.clientX - left) / width - MS_PER_MINUTE / 2;
      const computeDistance = (/** @type {Minute} */ minute) => Math.abs(Date.parse(minute.start) - time);
      const nearest = minutes.reduce((best, minute) => (computeDistance(minute) < computeDistance(best) ? minute : best));
      showMinute(computeDistance(nearest) <= length * POINTER_TOLERANCE ? nearest : undefined);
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
  const viewBox = `0 -0.02 ${(range.end - range.start) / MS_PER_MINUTE + 1} 1.04`;
  const plot = createSvgElement("svg", { viewBox, preserveAspectRatio: "none", role: "img", "aria-label": title }, ...paths.toReversed());
  const time = createElement("span", { className: "muted" });
  const legends = lines.map((_, index) => createElement("span", { className: `line-${index}` }));
  const axisTimes = [range.start, (range.start + range.end) / 2, range.end];
  const element = createElement("div", { className: "panel" },
    createElement("div", { className: "row" }, createElement("strong", {}, title), `0 to ${formatValue(scale)}`),
    createElement("small", { className: "row" }, time, ...legends),
    plot,
    createElement("small", { className: "axis muted" }, ...axisTimes.map((axisTime) => createElement("span", {}, formatTime(axisTime)))));

  /** @param {Minute | undefined} minute */
  const showLegend = (minute) => {
    setText(time, minute ? formatTime(Date.parse(minute.start)) : "No data");
    lines.forEach(([label, figure], index) =>
      setText(legends[index], minute && hasFigure(minute, figure) ? `${label} ${formatValue(minute[figure])}` : ""));
  };
  return { element, plot, showLegend };
}

const SECOND = 1000;
const MINUTE = 60 * SECOND;
const HOUR = 60 * MINUTE;

/**
 * The zoom levels of the timeline.
 * @type {{label: string, durationMs: number, tickMs: number, format: Intl.DateTimeFormatOptions}[]}
 */
export const SCALES = [
  { label: "2 minutes", durationMs: 2 * MINUTE, tickMs: 15 * SECOND, format: { second: "2-digit" } },
  { label: "10 minutes", durationMs: 10 * MINUTE, tickMs: MINUTE, format: {} },
  { label: "1 hour", durationMs: HOUR, tickMs: 10 * MINUTE, format: {} },
  { label: "6 hours", durationMs: 6 * HOUR, tickMs: HOUR, format: {} },
  { label: "24 hours", durationMs: 24 * HOUR, tickMs: 3 * HOUR, format: { weekday: "short" } },
  { label: "3 days", durationMs: 72 * HOUR, tickMs: 12 * HOUR, format: { weekday: "short" } },
];

const tickFormats = SCALES.map(({ format }) => new Intl.DateTimeFormat(undefined, { hour: "2-digit", minute: "2-digit", hourCycle: "h23", ...format }));

/**
 * Returns the labelled ticks in range, at round local times.
 * @param {import("../lib/time-range.js").TimeRange} range
 * @param {number} scaleIndex
 */
export function listTicks({ start, end }, scaleIndex) {
  const { tickMs } = SCALES[scaleIndex];
  const zoneOffset = new Date(start).getTimezoneOffset() * MINUTE;
  const ticks = [];
  for (let time = Math.ceil((start - zoneOffset) / tickMs) * tickMs + zoneOffset; time < end; time += tickMs) {
    ticks.push({ time, label: tickFormats[scaleIndex].format(time) });
  }
  return ticks;
}

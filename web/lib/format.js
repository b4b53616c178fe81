/** @type {Intl.DateTimeFormatOptions} */
const TIME_OPTIONS = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23", timeZoneName: "short" };
const timeFormat = new Intl.DateTimeFormat(undefined, TIME_OPTIONS);
const dateTimeFormat = new Intl.DateTimeFormat(undefined, { ...TIME_OPTIONS, year: "numeric", month: "short", day: "numeric" });
/** toLocaleString is several times slower, and each tile formats a count 20 times a second. */
const countFormat = new Intl.NumberFormat();
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

/**
 * Formats the local time of day with its zone.
 * @param {number} time Unix milliseconds.
 */
export function formatTime(time) {
  return timeFormat.format(time);
}

/**
 * Formats the local date and time with its zone.
 * @param {number | string} time Unix milliseconds or RFC 3339.
 */
export function formatDateTime(time) {
  return dateTimeFormat.format(new Date(time));
}

/**
 * Returns formatDateTime in two parts: the text before the time of day, and the rest.
 * @param {number} time Unix milliseconds.
 */
export function splitDateTime(time) {
  const parts = dateTimeFormat.formatToParts(time);
  const hourIndex = parts.findIndex(({ type }) => type === "hour");
  return [parts.slice(0, hourIndex), parts.slice(hourIndex)].map((half) => half.map(({ value }) => value).join(""));
}

/**
 * Formats the value of a datetime-local input.
 * @param {number} time Unix milliseconds.
 */
export function formatInputTime(time) {
  return new Date(time - new Date(time).getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = durationMs / 1000;
  if (seconds < 1) return `${Math.round(durationMs)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${Math.round(seconds / 3600)} h`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), BYTE_UNITS.length - 1);
  const value = byteCount / 1000 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

/**
 * @param {number} count
 * @param {string} noun A singular whose plural ends in "s".
 */
export function formatCount(count, noun) {
  return `${countFormat.format(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Rewrites the UTC times in a text of the API as local ones. A quoted time is the user's own, and stays.
 * @param {string} text
 */
export function localizeTimes(text) {
  return text.replace(/(?<!")\d{4}-\d\d-\d\dT[\d:.]+Z/g, (time) => (Number.isNaN(Date.parse(time)) ? time : formatDateTime(time)));
}

/** @param {unknown} error */
export function formatError(error) {
  return localizeTimes(error instanceof Error ? error.message : String(error));
}

/** @param {number} meters */
export function formatDistance(meters) {
  return meters < 1000 ? `${Math.round(meters)} m` : `${(meters / 1000).toFixed(1)} km`;
}

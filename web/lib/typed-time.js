import { createElement } from "./dom.js";
import { formatInputTime } from "./format.js";
import { requestJSON } from "./request.js";

export const TIME_ZONE = new Intl.DateTimeFormat().resolvedOptions().timeZone;

/**
 * Returns a field for a time in any form that the commands accept.
 * @param {number} [time] The initial value, in Unix milliseconds.
 */
export function createTimeInput(time) {
  const input = createElement("input", { type: "text", className: "time-input", placeholder: "yesterday 14:00", spellcheck: false });
  if (time !== undefined) setTimeInput(input, time);
  return input;
}

/**
 * @param {HTMLInputElement} input
 * @param {number} time Unix milliseconds.
 */
export function setTimeInput(input, time) {
  input.value = input.defaultValue = formatInputTime(time).replace("T", " ");
  input.dataset.defaultTime = new Date(time).toISOString();
}

/**
 * Returns the RFC 3339 time of a field, or "" if it is empty. It throws the reason why a text is invalid or ambiguous.
 * @param {HTMLInputElement} input
 * @param {{isStart?: boolean, signal?: AbortSignal}} [options] A start without a date must not be in the future.
 * @returns {Promise<string>}
 */
export async function parseTimeInput(input, { isStart = false, signal } = {}) {
  if (!input.value.trim()) return "";
  // The text of the initial value is ambiguous in the hour that a daylight saving change repeats.
  if (input.value === input.defaultValue && input.dataset.defaultTime) return input.dataset.defaultTime;
  const query = new URLSearchParams({ input: input.value, zone: TIME_ZONE, is_start: String(isStart) });
  return (await requestJSON("GET", `/parse/time?${query}`, undefined, signal)).time;
}

/**
 * Returns the seconds of a retention period such as "30 days" or "7 years".
 * @param {string} text
 * @returns {Promise<number>}
 */
export async function parseRetention(text) {
  return (await requestJSON("GET", `/parse/retention?${new URLSearchParams({ input: text })}`)).retention_s;
}

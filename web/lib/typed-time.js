import { createElement } from "./dom.js";
import { formatDateTime, formatDuration, formatError, formatInputTime } from "./format.js";
import { requestJSON } from "./request.js";

export const TIME_ZONE = new Intl.DateTimeFormat().resolvedOptions().timeZone;
const PREVIEW_DELAY_MS = 200;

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
 * @param {Record<string, string>} [parameters] Further parameters of /parse/time.
 * @returns {Promise<string>}
 */
export async function parseTimeInput(input, parameters) {
  if (!input.value.trim()) return "";
  // The text of the initial value is ambiguous in the hour that a daylight saving change repeats.
  if (input.value === input.defaultValue && input.dataset.defaultTime) return input.dataset.defaultTime;
  const query = new URLSearchParams({ input: input.value, zone: TIME_ZONE, ...parameters });
  return (await requestJSON("GET", `/parse/time?${query}`)).time;
}

/**
 * Is parseTimeInput for a time that is ahead, for which a duration alone counts from now on.
 * @param {HTMLInputElement} input
 */
export function parseFutureInput(input) {
  return parseTimeInput(input, { input: `in ${input.value}` }).catch((error) => (error.status === 400 ? parseTimeInput(input) : Promise.reject(error)));
}

/**
 * Is parseTimeInput for a period, in which an end date includes its day and an end time follows the start.
 * @param {HTMLInputElement} startInput
 * @param {HTMLInputElement} endInput
 */
export async function parsePeriodInputs(startInput, endInput) {
  const start = await parseTimeInput(startInput, { is_start: "true" });
  return { start, end: await parseTimeInput(endInput, { is_end: "true", period_start: start }) };
}

/**
 * Returns an element that shows how two fields are read as a period, or why they are not.
 * @param {HTMLInputElement} startInput
 * @param {HTMLInputElement} endInput
 */
export function createPeriodPreview(startInput, endInput) {
  return createPreview([startInput, endInput], async () => {
    const { start, end } = await parsePeriodInputs(startInput, endInput);
    const lengthMs = Date.parse(end) - Date.parse(start);
    return [start && `from ${formatDateTime(start)}`, end && `until ${formatDateTime(end)}`, lengthMs > 0 && `(${formatDuration(lengthMs)})`]
      .filter(Boolean).join(" ");
  });
}

/**
 * Is createPeriodPreview for parseFutureInput.
 * @param {HTMLInputElement} input
 */
export function createFuturePreview(input) {
  return createPreview([input], () => parseFutureInput(input).then((time) => time && formatDateTime(time)));
}

/**
 * @param {HTMLInputElement[]} inputs
 * @param {() => Promise<string>} describeInputs
 */
function createPreview(inputs, describeInputs) {
  const preview = createElement("p", { className: "muted", ariaLive: "polite" });
  let timer = 0;
  const updatePreview = async () => {
    const ownTimer = timer;
    const text = await describeInputs().then((reading) => reading && `Read as: ${reading}`, formatError);
    if (timer === ownTimer) preview.textContent = text;
  };
  const scheduleUpdate = () => {
    clearTimeout(timer);
    timer = setTimeout(updatePreview, PREVIEW_DELAY_MS);
  };
  for (const input of inputs) input.addEventListener("input", scheduleUpdate);
  // Default values need no request, so their text precedes the first paint and causes no layout shift.
  queueMicrotask(updatePreview);
  return preview;
}

/**
 * Returns the seconds of a retention period such as "30 days" or "7 years".
 * @param {string} text
 * @returns {Promise<number>}
 */
export async function parseRetention(text) {
  return (await requestJSON("GET", `/parse/retention?${new URLSearchParams({ input: text })}`)).retention_s;
}

import { getClusterTime } from "./clock.js";
import { formatDuration, formatError } from "./format.js";
import { requestJSON } from "./request.js";
import { encodeRange, parseRange } from "./time-range.js";

/** @type {Record<string, string>} */
const STATE_LABELS = {
  not_uploaded: "not uploaded yet",
  never_captured: "not recorded",
  never_connected: "before its first connection",
  low_rate: "at the low rate only",
  unavailable: "on nodes that do not answer",
  unknown: "without a recording",
};

/**
 * Returns a sentence for each camera whose video of range is not all saved.
 * @param {{id: number, name: string}[]} cameras
 * @param {import("./time-range.js").TimeRange} range
 */
export async function describeMissingVideo(cameras, range) {
  const past = { start: range.start, end: Math.min(range.end, getClusterTime()) };
  if (past.start >= past.end) return [];
  const query = `${encodeRange(past)}&tracks=low_video`;
  const sentences = await Promise.all(cameras.map(({ id, name }) => requestJSON("GET", `/cameras/${id}/timeline?${query}`)
    .then(({ ranges }) => describeTimeline(name, ranges), (error) => `${name} may lack video: ${formatError(error)}`)));
  return sentences.filter(Boolean);
}

/**
 * @param {string} name
 * @param {{start: string, end: string, state: string}[]} ranges
 */
function describeTimeline(name, ranges) {
  /** @type {Map<string, number>} */
  const durations = new Map();
  for (const { start, end, state } of ranges.map(parseRange)) durations.set(state, (durations.get(state) ?? 0) + end - start);
  const summary = durations.delete("saved") || durations.has("low_rate") ? "is missing video" : "has no video in this period";
  const parts = [...durations].map(([state, duration]) => `${formatDuration(duration)} ${STATE_LABELS[state] ?? state}`);
  return parts.length === 0 ? "" : `${name} ${summary}: ${parts.join(", ")}.`;
}

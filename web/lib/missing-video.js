import { getClusterTime } from "./clock.js";
import { formatDuration, formatError } from "./format.js";
import { requestJSON } from "./request.js";
import { encodeRange, parseRange } from "./time-range.js";

/** @typedef {Record<"start" | "end" | "reason" | "track", string>} Gap */

/** @type {Record<string, string>} */
const TRACK_LABELS = { video: "video", position: "positions", low_video: "low-rate video", audio: "audio", event: "events", speech: "speech" };
/** @type {Record<string, string>} */
const STATE_LABELS = {
  saved: "saved",
  lost: "lost",
  expired: "expired",
  not_uploaded: "not uploaded yet",
  never_captured: "not recorded",
  never_connected: "before its first connection",
  low_rate: "at the low rate only",
  unavailable: "in an archive or on nodes that do not answer",
  unknown: "without a recording",
};

/**
 * Returns a sentence for each camera whose video or audio of range is not all saved.
 * @param {{id: number, name: string}[]} cameras
 * @param {import("./time-range.js").TimeRange} range
 * @param {() => void} [onNotUploaded] Is called if a camera may still have some of it.
 */
export async function describeMissingVideo(cameras, range, onNotUploaded) {
  const past = { start: range.start, end: Math.min(range.end, getClusterTime()) };
  if (past.start >= past.end) return [];
  const query = `${encodeRange(past)}&tracks=${Object.keys(TRACK_LABELS).join()}`;
  const sentences = await Promise.all(cameras.map(({ id, name }) => requestJSON("GET", `/cameras/${id}/timeline?${query}`)
    .then((timeline) => describeTimeline(name, timeline, onNotUploaded), (error) => `${name} may lack video: ${formatError(error)}`)));
  return sentences.filter(Boolean);
}

/**
 * @param {string} name
 * @param {{ranges: Record<"start" | "end" | "state", string>[], track_gaps?: Gap[]}} timeline
 * @param {() => void} [onNotUploaded]
 */
function describeTimeline(name, { ranges, track_gaps: trackGaps = [] }, onNotUploaded) {
  const hasVideo = ranges.some(({ state }) => state === "saved" || state === "low_rate");
  const videoGaps = ranges.filter(({ state }) => state !== "saved").map((range) => ({ ...range, reason: range.state, track: "video" }));
  const gaps = [...videoGaps, ...trackGaps];
  if (gaps.some(({ reason }) => reason === "not_uploaded" || reason === "low_rate")) onNotUploaded?.();
  const clauses = [...new Set(gaps.map(({ track }) => track))].map((track) => {
    const summary = track === "video" && !hasVideo ? "has no video in this period" : `is missing ${TRACK_LABELS[track] ?? track}`;
    return `${summary}: ${formatGapDurations(gaps.filter((gap) => gap.track === track))}`;
  });
  return clauses.length === 0 ? "" : `${name} ${clauses.join("; it ")}.`;
}

/** @param {Gap[]} gaps */
function formatGapDurations(gaps) {
  /** @type {Map<string, number>} */
  const durations = new Map();
  for (const { start, end, reason } of gaps.map(parseRange)) durations.set(reason, (durations.get(reason) ?? 0) + end - start);
  return [...durations].map(([state, duration]) => `${formatDuration(duration)} ${STATE_LABELS[state] ?? state}`).join(", ");
}

/** @typedef {{start: number, end: number}} TimeRange A half-open range of Unix milliseconds. */

/**
 * Returns the API's query parameters for range.
 * @param {TimeRange} range
 */
export function encodeRange({ start, end }) {
  return new URLSearchParams({ start: new Date(start).toISOString(), end: new Date(end).toISOString() });
}

/**
 * Converts the RFC 3339 bounds of an API object and keeps its other properties.
 * @template {{start: string, end: string}} T
 * @param {T} range
 * @returns {Omit<T, "start" | "end"> & TimeRange}
 */
export function parseRange(range) {
  return { ...range, start: Date.parse(range.start), end: Date.parse(range.end) };
}

// Finds the cameras that were nearest to another at a time of a replay.
import { formatDistance, formatTime } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { encodeRange } from "../lib/time-range.js";
import { describeIncomplete, searchPositions } from "../map/unit-positions.js";
import { getDistance } from "./camera-search.js";
import { MAX_FIX_AGE_MS } from "./camera-state.js";

/** A search is audited under every camera that it returns, so a wider one follows only if this one had too few. */
const RADII_METERS = [1000, 10_000, 100_000, 1_000_000];
const INCOMPLETE_NAME_COUNT = 3;

/**
 * Returns up to count cameras by the distance of their last fixes before time, and a sentence on them.
 * @param {{id: number, name: string}} origin
 * @param {number} time Unix milliseconds.
 * @param {number} count
 */
export async function findNearestRecorded(origin, time, count) {
  const start = time - MAX_FIX_AGE_MS;
  const fix = (await requestJSON("GET", `/cameras/${origin.id}/positions?${encodeRange({ start, end: time })}`)).features.at(-1);
  if (!fix) throw new Error(`${origin.name} has no recorded position at ${formatTime(time)}.`);
  const [longitude, latitude] = fix.geometry.coordinates;
  for (let index = 0; ; index++) {
    const area = { latitude: String(latitude), longitude: String(longitude), radius_m: String(RADII_METERS[index]) };
    const { sightings, incomplete, counts } = await searchPositions(area, start, time, "nearest");
    const nearest = sightings.filter(({ camera }) => camera !== origin.id)
      .map((sighting) => ({ id: sighting.camera, name: sighting.name, meters: getDistance({ latitude, longitude }, sighting) }))
      .sort((first, second) => first.meters - second.meters).slice(0, count);
    if (nearest.length < count && index + 1 < RADII_METERS.length) continue;
    const names = nearest.map(({ name, meters }) => `${name}, ${formatDistance(meters)}`).join("; ") || "no other camera has a recorded position";
    return { nearest, summary: `Nearest at ${formatTime(time)}: ${names}. ${describeIncomplete(incomplete, counts, INCOMPLETE_NAME_COUNT)}`.trim() };
  }
}

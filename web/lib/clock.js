/** Differences between the two system clocks below this are rounding or slewing. */
const STEP_THRESHOLD_MS = 20;

let previousWallOffset = Date.now() - performance.now();
let suspendedMs = 0;
let clusterOffset = previousWallOffset;

/**
 * Reads a monotonic clock, in milliseconds, that never runs slower than real time.
 * performance.now() stops during system sleep on some platforms, so forward steps of the wall clock
 * are added to it. A step that was not sleep makes pictures look older, which is the safe error.
 */
export function readClock() {
  const monotonicTime = performance.now();
  const wallOffset = Date.now() - monotonicTime;
  if (wallOffset - previousWallOffset > STEP_THRESHOLD_MS) suspendedMs += wallOffset - previousWallOffset;
  previousWallOffset = wallOffset;
  return monotonicTime + suspendedMs;
}

/** Returns the cluster's time in Unix milliseconds. Recordings use it; this computer's may be wrong. */
export function getClusterTime() {
  return readClock() + clusterOffset;
}

/**
 * Moves the estimate of cluster time as little as a response requires, so a slow one does no harm.
 * @param {number} time The cluster time in the response that has just arrived, in Unix milliseconds.
 * @param {number} requestedAt The value of readClock() when its request was sent.
 */
export function adjustClusterTime(time, requestedAt) {
  clusterOffset = Math.min(Math.max(clusterOffset, time - readClock()), time - requestedAt);
}

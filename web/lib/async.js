/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Calls poll, and again after each interval, until signal aborts. Calls never overlap.
 * @param {() => Promise<void>} poll
 * @param {{getIntervalMs: () => number, onError: (error: unknown) => void, signal?: AbortSignal}} options
 */
export async function pollRepeatedly(poll, { getIntervalMs, onError, signal }) {
  while (!signal?.aborted) {
    await poll().catch((error) => signal?.aborted || onError(error));
    await sleep(getIntervalMs());
  }
}

/** The time that the last address has to answer before a fallback result is used. */
const FALLBACK_DELAY_MS = 1000;

/**
 * Attempts the addresses in order, starting the next after a failure or delayMs, and resolves with
 * the first success. The other attempts are aborted. If all fail, it rejects with the last error that has an
 * HTTP status, since that states a reason, or else with the last error.
 * @template T
 * @param {string[]} addresses
 * @param {(address: string, signal: AbortSignal) => Promise<T>} attempt
 * @param {{delayMs: number, timeoutMs: number, getPenalty?: (result: T) => number}} options timeoutMs applies to each attempt.
 *   A result with a positive penalty is a fallback: the one with the lowest is used if no address gives a result without.
 * @returns {Promise<{address: string, result: T}>}
 */
export function raceAddresses(addresses, attempt, { delayMs, timeoutMs, getPenalty = () => 0 }) {
  return new Promise((resolve, reject) => {
    const remaining = [...addresses];
    /** @type {Map<string, AbortController>} */
    const controllers = new Map();
    let pendingCount = addresses.length;
    let delayTimer = 0;
    /** @type {{address: string, result: T} | undefined} */
    let best;
    /** @type {Error & {queue?: object} | undefined} */
    let responseError;
    const resolveBest = () => {
      if (!best) return;
      pendingCount = 0;
      clearTimeout(delayTimer);
      for (const [address, controller] of controllers) if (address !== best.address) controller.abort();
      resolve(best);
    };
    const startNext = async () => {
      clearTimeout(delayTimer);
      const address = remaining.shift();
      if (address === undefined) {
        if (best) delayTimer = setTimeout(resolveBest, FALLBACK_DELAY_MS);
        return;
      }
      if (remaining.length > 0) delayTimer = setTimeout(startNext, delayMs);
      else startNext();
      const controller = new AbortController();
      const timeoutTimer = setTimeout(() => controller.abort(), timeoutMs);
      controllers.set(address, controller);
      try {
        const result = await attempt(address, controller.signal);
        if (!best || getPenalty(result) < getPenalty(best.result)) best = { address, result };
      } catch (error) {
        // A position in one node's queue counts for more than another node's failure.
        if (error instanceof Error && "status" in error && error.status && !responseError?.queue) responseError = error;
        if (pendingCount === 1 && !best) reject(responseError ?? error);
      }
      clearTimeout(timeoutTimer);
      if (pendingCount === 0) return;
      if (--pendingCount === 0 || (best && getPenalty(best.result) === 0)) resolveBest();
      else startNext();
    };
    startNext();
  });
}

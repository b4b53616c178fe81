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

/**
 * Attempts the addresses in order, starting the next after a failure or delayMs, and resolves with
 * the first success. The other attempts are aborted. If all fail, it rejects with the last error that has an
 * HTTP status, since that states a reason, or else with the last error.
 * @template T
 * @param {string[]} addresses
 * @param {(address: string, signal: AbortSignal) => Promise<T>} attempt
 * @param {{delayMs: number, timeoutMs: number}} options timeoutMs applies to each attempt.
 * @returns {Promise<{address: string, result: T}>}
 */
export function raceAddresses(addresses, attempt, { delayMs, timeoutMs }) {
  return new Promise((resolve, reject) => {
    const remaining = [...addresses];
    /** @type {Set<AbortController>} */
    const running = new Set();
    let delayTimer = 0;
    /** @type {unknown} */
    let responseError;
    const startNext = async () => {
      clearTimeout(delayTimer);
      const address = remaining.shift();
      if (address === undefined) return;
      delayTimer = setTimeout(startNext, delayMs);
      const controller = new AbortController();
      const timeoutTimer = setTimeout(() => controller.abort(), timeoutMs);
      running.add(controller);
      try {
        resolve({ address, result: await attempt(address, controller.signal) });
        remaining.length = 0;
        running.delete(controller);
        for (const other of running) other.abort();
      } catch (error) {
        running.delete(controller);
        if (error instanceof Error && "status" in error && error.status) responseError = error;
        if (running.size + remaining.length === 0) reject(responseError ?? error);
      }
      clearTimeout(timeoutTimer);
      startNext();
    };
    startNext();
  });
}

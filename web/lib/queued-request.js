import { RequestError, sendRequest } from "./request.js";

/** How long a queued request waits between two reports of its position. */
const POLL_SECONDS = 2;

/**
 * Sends a request for a replay or an export. If no node has a free slot, it waits in their queues.
 * @param {string} method
 * @param {string} path
 * @param {object | undefined} body
 * @param {{accept: string, signal?: AbortSignal, onQueued?: (position: number) => void}} options
 */
export async function sendQueuedRequest(method, path, body, { accept, signal, onQueued }) {
  for (let parameters = "wait=0"; ;) {
    try {
      return await sendRequest(method, path, body, signal, { accept: `${accept}; ${parameters}`, isIdempotent: true });
    } catch (error) {
      signal?.throwIfAborted();
      if (!(error instanceof RequestError) || !error.queue) throw error;
      onQueued?.(error.queue.position);
      parameters = `wait=${POLL_SECONDS}; queued_at=${error.queue.queued_at}`;
    }
  }
}

import { createElement } from "./dom.js";
import { sendQueuedRequest } from "./queued-request.js";
import { API_PREFIX } from "./request.js";

const URL_LIFETIME_MS = 60_000;

/**
 * @param {Blob} blob
 * @param {string} fileName
 */
export function saveBlob(blob, fileName) {
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), URL_LIFETIME_MS);
}

/**
 * Passes an API resource to the browser's download manager, which streams it to disk and shows progress.
 * The link is to the first node that can serve it.
 * @param {string} path The part after /api/v1, with any query.
 * @param {{signal?: AbortSignal, onQueued?: (position: number) => void}} [options] They apply while an export waits for its turn.
 * @returns {Promise<number>} The estimated size in bytes, if the resource is an export.
 */
export async function startDownload(path, options) {
  const response = await sendQueuedRequest("POST", "/download-links", { path: API_PREFIX + path }, { accept: "application/json", ...options });
  const link = await response.json();
  createElement("a", { href: new URL(link.url, response.url).href, download: "", target: "_blank" }).click();
  return link.estimated_bytes;
}

// Loads the console's files from another node while the node of the page's address does not answer. It stores nothing.
// This is a classic script, because some supported browsers cannot run a module as a service worker.

/** @typedef {Event & {request: Request, respondWith: (response: Promise<Response>) => void}} FetchEvent */

const FALLBACK_DELAY_MS = 700;
const FILE_PATH_PATTERN = /^\/(admin\/?)?$|\.(html|js|css|svg)$/;
const addresses = new URLSearchParams(location.search).getAll("node");
let preferredAddress = location.origin;

addEventListener("install", () => Reflect.get(self, "skipWaiting").call(self));
addEventListener("fetch", (event) => {
  const fetchEvent = /** @type {FetchEvent} */ (event);
  const { origin, pathname } = new URL(fetchEvent.request.url);
  if (origin === location.origin && !pathname.startsWith("/api/") && FILE_PATH_PATTERN.test(pathname)) {
    fetchEvent.respondWith(fetchFromAnyNode(pathname));
  }
});

/** @param {string} path */
async function fetchFromAnyNode(path) {
  const others = addresses.filter((address) => address !== preferredAddress);
  const first = fetchFile(preferredAddress, path);
  /** @type {Promise<undefined>} */
  const delay = new Promise((resolve) => setTimeout(resolve, FALLBACK_DELAY_MS));
  const { address, response } = await Promise.race([first.catch(() => undefined), delay])
    ?? await Promise.any([first, ...others.map((other) => fetchFile(other, path))]);
  preferredAddress = address;
  return response;
}

/**
 * @param {string} address
 * @param {string} path
 */
async function fetchFile(address, path) {
  const response = await fetch(address + path);
  if (!response.ok && response.status !== 404) throw new Error(`${address} answered with HTTP status ${response.status}`);
  // A new response has no URL, so the page and its imports keep their own origin.
  return { address, response: new Response(await response.blob(), response) };
}

import { pollRepeatedly } from "./async.js";
import { createElement } from "./dom.js";
import { createIcon } from "./icons.js";
import { getAddresses, requestJSON } from "./request.js";

const PROBE_TIMEOUT_MS = 10_000;
const CHECK_INTERVAL_MS = 60_000;
const RECHECK_INTERVAL_MS = 5000;
/** A check takes the nodes to which the page would move first, and as many others, so that a node's load does not grow with the cluster. */
const PROBE_COUNT = 3;

/** @type {string[]} Base URLs of the nodes that are up, but to which this browser cannot connect. */
let unusableAddresses = [];

/** Keeps the page ready for the loss of its node, and returns a banner that names the nodes that it could not move to. */
export function startFailoverChecks() {
  const banner = createElement("div", { className: "alarms failover-warning", role: "status" });
  pollRepeatedly(async () => {
    registerServiceWorker();
    const addresses = await findUnusableAddresses();
    if (addresses.join() === unusableAddresses.join()) return;
    unusableAddresses = addresses;
    banner.replaceChildren(...addresses.length > 0 ? [createWarning(addresses)] : []);
  }, {
    getIntervalMs: () => (unusableAddresses.length > 0 ? RECHECK_INTERVAL_MS : CHECK_INTERVAL_MS),
    onError: () => {}, // The last finding stays, since it may explain why no node answers.
  });
  return banner;
}

/** Explains why no node answers. */
export function describeOutage() {
  const cause = unusableAddresses.length > 0
    ? `The node of this page does not answer, and this browser cannot connect to ${unusableAddresses.join(", ")}.`
    : "No node answers. Either the nodes are down or this computer has lost its network.";
  return `${cause} The console keeps trying.`;
}

/** A changed URL installs the worker again, with a content security policy that allows the present nodes. */
function registerServiceWorker() {
  const query = new URLSearchParams(getAddresses().toSorted().map((address) => ["node", address]));
  // Browsers refuse a worker under a certificate that was only accepted as an exception. The page works without one.
  navigator.serviceWorker?.register(`/service-worker.js?${query}`).catch(() => {});
}

async function findUnusableAddresses() {
  const others = getAddresses().slice(PROBE_COUNT);
  const sample = Array.from({ length: Math.min(PROBE_COUNT, others.length) }, () => others.splice(Math.random() * others.length, 1)[0]);
  const addresses = getAddresses().filter((address, index) => index < PROBE_COUNT || [...sample, ...unusableAddresses].includes(address)).sort();
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  const probes = await Promise.allSettled(addresses.map((address) => fetch(`${address}/livez`, { method: "HEAD", signal })));
  const failed = addresses.filter((_, index) => probes[index].status === "rejected");
  if (failed.length === 0) return [];
  /** @type {{nodes: {address: string, reachable: boolean}[]}} */
  const { nodes } = await requestJSON("GET", "/status");
  return failed.filter((address) => nodes.some((node) => node.address === address && node.reachable));
}

/** @param {string[]} addresses */
function createWarning(addresses) {
  const links = addresses.flatMap((address) => [" ", createElement("a", { href: `${address}/livez`, target: "_blank" }, address)]);
  return createElement("p", {}, createIcon("warning"), createElement("span", {},
    "This browser cannot connect to every node, so video may stop if one fails. Have it trust the cluster's certificate, ",
    "or open each address and accept its certificate, then reload:", ...links));
}

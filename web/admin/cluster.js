import { pollRepeatedly } from "../lib/async.js";
import { createElement } from "../lib/dom.js";
import { formatBytes, formatCount, formatDuration } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { CAMERA_COLUMNS } from "./cameras.js";
import { createBadge, createErrorText, createHeading, createTable } from "./elements.js";

/**
 * @typedef {{name: string, address: string, failure_domain?: string, failed_disk_count?: number}
 *   & Record<"owned_camera_count" | "used_bytes" | "free_bytes", number>
 *   & Partial<Record<"reachable" | "voter" | "voter_only" | "draining" | "evacuated" | "degraded", boolean>>
 *   & Partial<Record<"disk_full" | "disk_stalled", boolean>>} NodeStatus
 * @typedef {{days_left?: number, checked_at?: string, repair_complete: boolean}
 *   & Record<"used_bytes" | "free_bytes" | "under_replicated_bytes" | "unavailable_bytes" | "repair_progress", number>} StorageStatus
 * @typedef {Record<"bytes" | "object_count" | "pending_bytes" | "lag_s" | "missing_object_count", number>} ArchiveStatus
 */

/**
 * @typedef {object} Status
 * @property {string} version
 * @property {boolean} has_quorum
 * @property {NodeStatus[]} nodes
 * @property {Record<string, number>} camera_counts
 * @property {number} backlog_bytes
 * @property {number} full_spool_count
 * @property {import("./cameras.js").Camera[]} largest_backlogs
 * @property {StorageStatus} storage
 * @property {ArchiveStatus} [archive]
 */

const POLL_INTERVAL_MS = 2000;
const MS_PER_DAY = 86_400_000;

/** @param {import("./main.js").PageContext} context */
export function createClusterPage({ signal }) {
  const content = createElement("div", { className: "stack" });
  pollRepeatedly(async () => {
    /** @type {Status} */
    const status = await requestJSON("GET", "/status", undefined, signal);
    content.replaceChildren(
      createFigures(status),
      createElement("h2", {}, "Nodes"), createNodeTable(status.nodes),
      createElement("h2", {}, "Largest upload backlogs"), createTable(status.largest_backlogs, "No camera has reported a backlog.", CAMERA_COLUMNS),
      createElement("p", { className: "muted" }, `fieldcam ${status.version}`));
  }, { signal, getIntervalMs: () => POLL_INTERVAL_MS, onError: (error) => content.replaceChildren(createErrorText(error)) });
  return [createHeading("Cluster", "Nodes, storage and repair. This page updates itself."), content];
}

/** @param {Status} status */
function createFigures(status) {
  const { nodes, storage, archive, camera_counts: counts } = status;
  const cameraCount = Object.values(counts).reduce((sum, count) => sum + count);
  const figures = [
    ["Nodes up", `${nodes.filter((node) => node.reachable).length} of ${nodes.length}`, status.has_quorum ? "Quorum is available" : "Quorum is lost"],
    ["Cameras live", `${counts.live.toLocaleString()} of ${cameraCount.toLocaleString()}`,
      `${counts.weak_link} on weak links, ${counts.rate_limited} slowed, ${counts.no_video} without video, ${counts.offline} offline`
      + (counts.unknown ? `, ${counts.unknown} unknown` : "")],
    ["Upload backlog", formatBytes(status.backlog_bytes), `${formatCount(status.full_spool_count, "full spool")}, as last reported`],
    ["Disk time left", formatDaysLeft(storage.days_left), `${formatBytes(storage.used_bytes)} used, ${formatBytes(storage.free_bytes)} free`],
    ["Under-replicated", isRedundancyKnown(storage) ? formatBytes(storage.under_replicated_bytes) : "Unknown", formatRepair(status)],
  ];
  if (archive) {
    figures.push(
      ["Archive size", formatBytes(archive.bytes), formatCount(archive.object_count, "object")
      + (archive.missing_object_count ? `, ${archive.missing_object_count.toLocaleString()} missing or damaged` : "")],
      ["Archive lag", formatDuration(archive.lag_s * 1000), `${formatBytes(archive.pending_bytes)} not archived yet`]);
  }
  return createElement("div", { className: "figures" }, ...figures.map(([label, value, detail]) => createElement("div", { className: "panel" },
    createElement("span", { className: "muted" }, label), createElement("strong", {}, value), createElement("small", { className: "muted" }, detail))));
}

/** @param {number | undefined} daysLeft */
function formatDaysLeft(daysLeft) {
  if (daysLeft === undefined) return "No estimate";
  return daysLeft < 3 ? formatDuration(daysLeft * MS_PER_DAY) : formatCount(Math.floor(daysLeft), "day");
}

/**
 * After a change of nodes, the sizes are zero until the next comparison.
 * @param {StorageStatus} storage
 */
function isRedundancyKnown(storage) {
  return Boolean(storage.checked_at) && (storage.repair_complete || storage.under_replicated_bytes + storage.unavailable_bytes > 0);
}

/** @param {Status} status */
function formatRepair({ storage, archive }) {
  if (!isRedundancyKnown(storage)) return "Copies are being compared";
  if (storage.unavailable_bytes > 0) return `${formatBytes(storage.unavailable_bytes)} is on no running node`;
  if (!storage.repair_complete) return `Repair is at ${Math.floor(100 * storage.repair_progress)}%`;
  return archive ? "All footage has two copies or is archived" : "All footage has two copies";
}

/** @param {NodeStatus} node */
function createDiskUse({ used_bytes: usedBytes, free_bytes: freeBytes }) {
  if (usedBytes + freeBytes === 0) return "Unknown";
  return createElement("div", { className: "row" },
    createElement("meter", { value: usedBytes / (usedBytes + freeBytes), low: 0.8, high: 0.95, optimum: 0, "aria-label": "Disk use" }),
    `${formatBytes(usedBytes)} used, ${formatBytes(freeBytes)} free`);
}

/** @param {NodeStatus[]} nodes */
function createNodeTable(nodes) {
  return createTable(nodes, "", {
    Name: (node) => node.name,
    State: (node) => createElement("div", { className: "row" },
      node.reachable ? createBadge("Up", "success") : createBadge("Down", "danger"),
      node.draining && createBadge(node.evacuated ? "Drained" : "Draining", "warning"),
      node.degraded && createBadge("Degraded", "warning"),
      node.disk_full && createBadge("Disk full", "danger"),
      node.disk_stalled && createBadge("Disk stalled", "danger"),
      Boolean(node.failed_disk_count) && createBadge("Disk failed", "danger")),
    Voter: (node) => (node.voter ? "Yes" : "No") + (node.voter_only ? ", takes no cameras" : ""),
    "Failure domain": (node) => node.failure_domain ?? "–",
    Cameras: (node) => node.owned_camera_count.toLocaleString(),
    Disk: (node) => !node.voter_only && createDiskUse(node),
    Address: (node) => node.address,
  });
}

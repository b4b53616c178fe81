import { CAMERA_STATES } from "../console/camera-state.js";
import { showPageAlarms } from "../lib/alarms.js";
import { pollRepeatedly } from "../lib/async.js";
import { createElement } from "../lib/dom.js";
import { formatBytes, formatCount, formatDuration } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { CAMERA_COLUMNS } from "./cameras.js";
import { createBadge, createErrorText, createHeading, createTable } from "./elements.js";
import { trackFocus } from "./focus.js";
import { loadRestoreSteps } from "./restore.js";

/**
 * @typedef {{name: string, address: string, failure_domain?: string, failed_disk_count?: number}
 *   & Record<"subcluster" | "owned_camera_count" | "used_bytes" | "free_bytes", number>
 *   & Partial<Record<"reachable" | "voter" | "voter_only" | "index" | "draining" | "evacuated" | "degraded" | "stalling" | "behind_cut_link", boolean>>
 *   & Partial<Record<"disk_full" | "disk_stalled", boolean>>} NodeStatus
 * @typedef {{days_left?: number, checked_at?: string, repair_complete: boolean, single_domain_bytes?: number, repair_deferred_bytes?: number}
 *   & Record<"used_bytes" | "free_bytes" | "under_replicated_bytes" | "unavailable_bytes" | "repair_progress", number>} StorageStatus
 * @typedef {Record<"bytes" | "object_count" | "pending_bytes" | "lag_s" | "missing_object_count", number>} ArchiveStatus
 */

/**
 * @typedef {object} Status
 * @property {string} version
 * @property {boolean} has_quorum
 * @property {{kind: string, message: string}[]} alarms
 * @property {string[]} [advice]
 * @property {NodeStatus[]} nodes
 * @property {Record<string, number>} camera_counts
 * @property {number} backlog_bytes
 * @property {number} full_spool_count
 * @property {number} [deferring_count]
 * @property {number} [deferred_bytes]
 * @property {import("./cameras.js").Camera[]} largest_backlogs
 * @property {StorageStatus} storage
 * @property {ArchiveStatus} [archive]
 */

const POLL_INTERVAL_MS = 2000;
const MS_PER_DAY = 86_400_000;

/** @param {import("./main.js").PageContext} context */
export function createClusterPage({ signal }) {
  const content = createElement("div", { className: "stack" });
  const restoreFocus = trackFocus(content);
  signal.addEventListener("abort", () => showPageAlarms(undefined));
  const showError = (/** @type {unknown} */ error) => {
    showPageAlarms(undefined);
    content.replaceChildren(createErrorText(error));
  };
  pollRepeatedly(async () => {
    /** @type {Status} */
    const status = await requestJSON("GET", "/status", undefined, signal);
    const restoreSteps = await loadRestoreSteps(status.alarms, signal);
    if (signal.aborted) return;
    showPageAlarms(status.alarms);
    content.replaceChildren(
      ...restoreSteps, createFigures(status),
      ...(status.advice ?? []).map((sentence) => createElement("p", { className: "muted" }, sentence)),
      ...createNodeSections(status.nodes),
      createElement("h2", {}, "Largest upload backlogs"), createTable(status.largest_backlogs, "No camera has reported a backlog.", CAMERA_COLUMNS),
      createElement("p", { className: "muted" }, `fieldcam ${status.version}`));
    restoreFocus();
  }, { signal, getIntervalMs: () => POLL_INTERVAL_MS, onError: showError });
  return [createHeading("Cluster", "Nodes, storage and repair. This page updates itself."), content];
}

/** @param {Status} status */
function createFigures(status) {
  const { nodes, storage, archive, camera_counts: counts } = status;
  const cameraCount = Object.values(counts).reduce((sum, count) => sum + count);
  const figures = [
    ["Nodes up", `${nodes.filter((node) => node.reachable || node.behind_cut_link).length} of ${nodes.length}`, status.has_quorum ? "Quorum is available" : "Quorum is lost"],
    ["Cameras live", `${counts.live.toLocaleString()} of ${cameraCount.toLocaleString()}`, formatOtherCameras(counts)],
    ["Upload backlog", formatBytes(status.backlog_bytes), `${formatCount(status.full_spool_count, "full spool")}, as last reported`],
    ["Disk time left", formatDaysLeft(storage.days_left), `${formatBytes(storage.used_bytes)} used, ${formatBytes(storage.free_bytes)} free`],
    ["Under-replicated", isRedundancyKnown(storage) ? formatBytes(storage.under_replicated_bytes) : "Unknown", formatRepair(status)],
  ];
  if (status.deferring_count) {
    figures.push(["Has one copy", formatBytes(status.deferred_bytes ?? 0), `On ${formatCount(status.deferring_count, "camera")} with upload on demand`]);
  }
  if (archive) {
    figures.push(
      ["Archive size", formatBytes(archive.bytes), formatCount(archive.object_count, "object")
      + (archive.missing_object_count ? `, ${archive.missing_object_count.toLocaleString()} missing or damaged` : "")],
      ["Archive lag", formatDuration(archive.lag_s * 1000), `${formatBytes(archive.pending_bytes)} not archived yet`]);
  }
  return createElement("div", { className: "figures" }, ...figures.map(([label, value, detail]) => createElement("div", { className: "panel" },
    createElement("span", { className: "muted" }, label), createElement("strong", {}, value), createElement("small", { className: "muted" }, detail))));
}

/** @param {Record<string, number>} counts Every camera that is not live is in the result. */
function formatOtherCameras(counts) {
  const others = Object.entries(CAMERA_STATES).filter(([state]) => state !== "live" && counts[state] > 0);
  return others.map(([state, { label }]) => `${counts[state].toLocaleString()} ${label.toLowerCase()}`).join(", ") || "No other cameras";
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
  if (storage.repair_deferred_bytes) return `${formatBytes(storage.repair_deferred_bytes)} waits for the nodes that are down, since new video needs the space`;
  if (!storage.repair_complete) return `Repair is at ${Math.floor(100 * storage.repair_progress)}%`;
  if (storage.single_domain_bytes) return `${formatBytes(storage.single_domain_bytes)} has both copies in one failure domain`;
  return archive ? "All footage has two copies or is archived" : "All footage has two copies";
}

/** @param {NodeStatus} node */
function createDiskUse({ used_bytes: usedBytes, free_bytes: freeBytes }) {
  if (usedBytes + freeBytes === 0) return "Unknown";
  return createElement("div", { className: "row" },
    createElement("meter", { value: usedBytes / (usedBytes + freeBytes), low: 0.8, high: 0.95, optimum: 0, "aria-label": "Disk use" }),
    `${formatBytes(usedBytes)} used, ${formatBytes(freeBytes)} free`);
}

/**
 * Returns a section for each failure domain once one has several nodes, and otherwise a single one.
 * @param {NodeStatus[]} nodes
 */
function createNodeSections(nodes) {
  const columns = { hasIndexRole: nodes.some((node) => !node.index), isDivided: nodes.some((node) => node.subcluster !== nodes[0].subcluster) };
  const domains = [...new Set(nodes.map((node) => node.failure_domain ?? ""))].sort();
  const listMembers = (/** @type {string} */ domain) => nodes.filter((node) => (node.failure_domain ?? "") === domain);
  if (!domains.some((domain) => domain && listMembers(domain).length > 1)) {
    return [createElement("h2", {}, "Nodes"), createNodeTable(nodes, { ...columns, hasDomain: true })];
  }
  return domains.flatMap((domain) => {
    const members = listMembers(domain).sort((first, second) => first.subcluster - second.subcluster);
    const cameraCount = members.reduce((sum, node) => sum + node.owned_camera_count, 0);
    const upCount = members.filter((node) => node.reachable || node.behind_cut_link).length;
    return [
      createElement("h2", {}, `${domain || "No failure domain"}: ${upCount} of ${formatCount(members.length, "node")} up, ${formatCount(cameraCount, "camera")}`),
      createNodeTable(members, { ...columns, hasDomain: false }),
    ];
  });
}

/**
 * @param {NodeStatus[]} nodes
 * @param {Record<"hasIndexRole" | "isDivided" | "hasDomain", boolean>} columns
 */
function createNodeTable(nodes, { hasIndexRole, isDivided, hasDomain }) {
  return createTable(nodes, "", {
    Name: (node) => node.name,
    State: (node) => createElement("div", { className: "row" },
      node.reachable || node.behind_cut_link ? createBadge("Up", "success") : createBadge("Down", "danger"),
      node.behind_cut_link && createBadge("Link cut", "danger"),
      node.stalling && createBadge("Stalling", "warning"),
      node.draining && createBadge(node.evacuated ? "Drained" : "Draining", "warning"),
      node.degraded && createBadge("Degraded", "warning"),
      node.disk_full && createBadge("Disk full", "danger"),
      node.disk_stalled && createBadge("Disk stalled", "danger"),
      Boolean(node.failed_disk_count) && createBadge("Disk failed", "danger")),
    Voter: (node) => (node.voter ? "Yes" : "No") + (node.voter_only ? ", takes no cameras" : ""),
    ...hasIndexRole && { "Index node": (node) => (node.index ? "Yes" : "No") },
    ...isDivided && { Subcluster: (node) => String(node.subcluster) },
    ...hasDomain && { "Failure domain": (node) => node.failure_domain ?? "–" },
    Cameras: (node) => node.owned_camera_count.toLocaleString(),
    Disk: (node) => !node.voter_only && createDiskUse(node),
    Address: (node) => node.address,
  });
}

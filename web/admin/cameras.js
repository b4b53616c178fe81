import { CAMERA_STATES, describeState, isConnected } from "../console/camera-state.js";
import { createElement, showToast } from "../lib/dom.js";
import { formatBytes, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { openAddForm, openDeleteForm, openDeviceApproval, openEditForm, openFootageApproval, openRevokeForm,
  openRotateForm } from "./camera-forms.js";
import { openImportForm, openUnusedKeysForm } from "./camera-import.js";
import {
  createActions, createBadge, createButton, createHeading, createPagedRegion, createTable, createTime, PAGE_SIZE,
} from "./elements.js";
import { restoreFilters } from "./filters.js";
import { createField, createSelect } from "./forms.js";
import { openCameraUploadForm } from "./upload-forms.js";

/**
 * @typedef {object} Camera
 * @property {number} id
 * @property {string} name
 * @property {string} group
 * @property {keyof typeof CAMERA_STATES} state
 * @property {boolean} [awaiting_key]
 * @property {boolean} [awaiting_approval]
 * @property {string} [source_error]
 * @property {string} [low_source_error]
 * @property {string} [audio_error]
 * @property {number} [rate_limit_kbps]
 * @property {boolean} [low_rate]
 * @property {string} [agent_version]
 * @property {string} [last_contact]
 * @property {number} [backlog_bytes]
 * @property {number} [backlog_orphaned_on]
 * @property {boolean} [spool_full]
 * @property {string} [upload_deferred]
 * @property {keyof typeof OVERRIDE_LABELS} [upload_override]
 * @property {boolean} [policy_unsupported]
 * @property {string[]} [modems_over_budget]
 * @property {string[]} [provisional_devices]
 * @property {{start: string, end: string}[]} [withheld]
 */

/** @param {Camera} camera */
function createStateBadge(camera) {
  const { label, color } = describeState(camera);
  return createBadge(label, color === "text-muted" ? "" : color);
}

const OVERRIDE_LABELS = {
  upload_within: "footage is older than its limit", spool_half_full: "the spool is half full",
  disk_failing: "the disk is failing", upload_only: "the agent runs only to upload",
};

/** Labels by query parameter. */
const FILTERS = {
  "": "All cameras",
  ...Object.fromEntries(Object.entries(CAMERA_STATES).map(([state, { label }]) => [`state=${state}`, label])),
  "silent_for=24h": "No contact for 24 h",
  "spool_full=true": "Spool full",
  "needs_approval=true": "Needs approval",
};

/** @type {Record<string, (camera: Camera) => import("../lib/dom.js").Child>} */
export const CAMERA_COLUMNS = {
  Name: (camera) => createElement("a", { href: `/?cameras=${camera.id}`, title: `Watch camera ${camera.id}` }, camera.name),
  Group: (camera) => camera.group,
  State: (camera) => createElement("div", { className: "row" },
    createStateBadge(camera), camera.spool_full && createBadge("Spool full", "danger"),
    camera.awaiting_approval && createBadge("Refused until approved", "warning"),
    camera.awaiting_key && createBadge("Waiting for its new key", "warning"),
    camera.modems_over_budget && createBadge(`Past its budget: ${camera.modems_over_budget.join(", ")}`, "warning"),
    camera.policy_unsupported && createElement("small", { className: "error" }, "The agent is too old for its upload policy, and uploads everything."),
    camera.upload_override && createElement("small", { className: "muted" }, `Uploads despite its policy: ${OVERRIDE_LABELS[camera.upload_override]}.`),
    Boolean(camera.rate_limit_kbps) && createElement("small", { className: "muted" },
      `Limited to ${camera.rate_limit_kbps} kbit/s: watched cameras need the capacity. Footage is kept on the camera.`),
    camera.low_rate && createElement("small", { className: "muted" }, "Live at low quality; full quality uploads later."),
    Boolean(camera.backlog_orphaned_on) && createElement("small", { className: "error" },
      `Backlog left on the device of camera ${camera.backlog_orphaned_on}, which no longer has this camera's key.`),
    camera.source_error && createElement("small", { className: "error" }, `Source: ${camera.source_error}`),
    camera.audio_error && createElement("small", { className: "error" }, `Audio: ${camera.audio_error}`),
    camera.low_source_error && createElement("small", { className: "error" }, `Low-rate source: ${camera.low_source_error}`)),
  Agent: (camera) => camera.agent_version,
  "Last contact": (camera) => createTime(camera.last_contact),
  Backlog: (camera) => camera.last_contact && formatBytes(camera.backlog_bytes ?? 0)
  + (camera.upload_deferred && camera.backlog_bytes ? " only on the camera (one copy)" : "") + (isConnected(camera) ? "" : " at last contact"),
};

/** @param {import("./main.js").PageContext} context */
export function createCamerasPage({ isAdministrator }) {
  const search = createElement("input", { type: "search", placeholder: "Name or group" });
  const filter = createSelect(FILTERS);
  const sort = createSelect({ name: "Name", last_contact: "Oldest contact", backlog: "Largest backlog" });
  const saveFilters = restoreFilters({ search, filter, sort });
  const formatFilters = () => `${new URLSearchParams({ search: search.value })}&${filter.value}`;
  const { element, refresh, showFirstPage } = createPagedRegion("camera", async (offset, signal) => {
    const query = new URLSearchParams({ sort: sort.value, offset: String(offset), limit: String(PAGE_SIZE) });
    /** @type {{cameras: Camera[], total_count: number}} */
    const list = await requestJSON("GET", `/cameras?${query}&${formatFilters()}`, undefined, signal);
    const emptyText = search.value || filter.value ? "No camera matches." : "No cameras yet. Add one, or import a spreadsheet.";
    return { table: createTable(list.cameras, emptyText, { ...CAMERA_COLUMNS, "": createCameraActions }), totalCount: list.total_count };
  });
  const oninput = () => {
    saveFilters();
    showFirstPage();
  };

  /**
   * @param {Camera} camera
   * @returns {HTMLElement}
   */
  function createCameraActions(camera) {
    const isRevoked = camera.state === "revoked";
    return createActions(
      camera.last_contact && createElement("a", { href: `#modems?camera=${camera.id}` }, "Modem history"),
      !isRevoked && camera.provisional_devices && createButton("Approve device", () => openDeviceApproval(camera, refresh), "primary"),
      !isRevoked && camera.withheld && createButton("Approve footage", () => openFootageApproval(camera, refresh), "primary"),
      isAdministrator && createButton("Edit", () => openEditForm(camera, refresh)),
      isAdministrator && createButton("Upload", () => openCameraUploadForm(camera, refresh).catch((error) => showToast(formatError(error)))),
      isAdministrator && createButton("New key", () => openRotateForm(camera, refresh)),
      !isRevoked && createButton("Revoke", () => openRevokeForm(camera, refresh), "danger"),
      isRevoked && isAdministrator && createButton("Delete", () => openDeleteForm(camera, refresh), "danger"));
  }

  return [
    createHeading("Cameras", "Each camera streams with its own key and belongs to one group.",
      createButton("Refresh", refresh),
      isAdministrator && createButton("Reissue keys", () => openUnusedKeysForm(formatFilters())),
      isAdministrator && createButton("Import CSV", () => openImportForm(refresh)),
      isAdministrator && createButton("Add camera", () => openAddForm(refresh), "primary")),
    createElement("div", { className: "row filters", oninput },
      createField("Search", search), createField("Show", filter), createField("Sort by", sort)),
    element,
  ];
}

import { CAMERA_STATES, describeState, isConnected } from "../console/camera-state.js";
import { createElement, showToast } from "../lib/dom.js";
import { formatBytes, formatError } from "../lib/format.js";
import { openDeleteForm, openMoveForm, openRevokeForm } from "./camera-batches.js";
import { openAddForm, openDeviceApproval, openEditForm, openFootageApproval, openRotateForm } from "./camera-forms.js";
import { openImportForm } from "./camera-import.js";
import { createUndeliveredWarning, openReissueForm } from "./camera-keys.js";
import { createCameraList } from "./camera-list.js";
import { createActions, createBadge, createButton, createHeading, createTime } from "./elements.js";
import { createSelect } from "./forms.js";
import { openSourceForm } from "./source-forms.js";
import { openCameraUploadForm } from "./upload-forms.js";

/**
 * @import { Position } from "../console/camera-search.js"
 * @typedef {object} Camera
 * @property {number} id
 * @property {string} revision That of the list from which it is.
 * @property {string} name
 * @property {string} [external_id]
 * @property {string} group
 * @property {keyof typeof CAMERA_STATES} state
 * @property {{kind: keyof typeof SOURCE_LABELS, holder?: string, source_delay?: string, position?: Position}} [gateway]
 * @property {boolean} [awaiting_key]
 * @property {boolean} [awaiting_approval]
 * @property {string} [source_error]
 * @property {string} [low_source_error]
 * @property {string} [audio_error]
 * @property {string} [spool_error]
 * @property {number} [rate_limit_kbps]
 * @property {boolean} [low_rate]
 * @property {string} [agent_version]
 * @property {"supported" | "unsupported" | "gateway"} [management]
 * @property {import("./agent-settings.js").SettingsStatus} [settings]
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

const SOURCE_LABELS = { push: "Pushes to", pull: "Pulled by", caller: "Phone, through" };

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
    camera.spool_error && createElement("small", { className: "error" }, `Spool: ${camera.spool_error}`),
    camera.low_source_error && createElement("small", { className: "error" }, `Low-rate source: ${camera.low_source_error}`)),
  Agent: ({ gateway, agent_version: version }) => (gateway ? `${SOURCE_LABELS[gateway.kind]} ${gateway.holder ?? "a gateway"}` : version),
  "Last contact": (camera) => createTime(camera.last_contact),
  Backlog: (camera) => camera.last_contact && formatBytes(camera.backlog_bytes ?? 0)
  + (camera.upload_deferred && camera.backlog_bytes ? " only on the camera (one copy)" : "") + (isConnected(camera) ? "" : " at last contact"),
};

/** @param {import("./main.js").PageContext} context */
export function createCamerasPage({ isAdministrator }) {
  const warning = createUndeliveredWarning();
  const reissueButton = createButton("Reissue keys", () => list.listMatches().then(reissueUnusedKeys).catch((error) => showToast(formatError(error))));
  const sort = createSelect({ name: "Name", last_contact: "Oldest contact", backlog: "Largest backlog" });
  const list = createCameraList({
    filters: FILTERS,
    parameters: { sort: ["Sort by", sort] },
    columns: { ...CAMERA_COLUMNS, "": createCameraActions },
    actions: {
      ...isAdministrator && { Move: (cameras) => openMoveForm(cameras, refreshAfterAction), "Reissue keys": reissueUnusedKeys },
      Revoke: (cameras) => openRevokeForm(cameras, refreshAfterAction),
      ...isAdministrator && { Delete: (cameras) => openDeleteForm(cameras, refreshAfterAction) },
    },
    onSelectionChange: (isEmpty) => reissueButton.hidden = !isEmpty,
  });

  function refresh() {
    list.refresh();
    list.showGroups();
    warning.refresh();
  }

  function refreshAfterAction() {
    list.clearSelection();
    refresh();
  }

  /** @param {Camera[]} cameras */
  function reissueUnusedKeys(cameras) {
    const unused = cameras.filter(({ state, gateway }) => state === "never_connected" && !gateway);
    if (unused.length > 0) openReissueForm(unused, refreshAfterAction);
    else showToast("Keys are reissued for cameras that have never connected, and the list has none.");
  }

  /**
   * @param {Camera} camera
   * @returns {HTMLElement}
   */
  function createCameraActions(camera) {
    const isRevoked = camera.state === "revoked";
    const kind = camera.gateway?.kind;
    const rotateText = kind ? { push: "New URLs", pull: isRevoked && "Resume", caller: "" }[kind] : "New key";
    const showError = (/** @type {unknown} */ error) => showToast(formatError(error));
    return createActions(
      !kind && camera.last_contact && createElement("a", { href: `#modems?camera=${camera.id}` }, "Modem history"),
      !isRevoked && camera.provisional_devices && createButton("Approve device", () => openDeviceApproval(camera, refresh), "primary"),
      !isRevoked && camera.withheld && createButton("Approve footage", () => openFootageApproval(camera, refresh), "primary"),
      isAdministrator && createButton("Edit", () => openEditForm(camera, refresh)),
      isAdministrator && kind && kind !== "caller" && createButton("Source", () => openSourceForm(camera, refresh).catch(showError)),
      isAdministrator && kind !== "caller" && createButton("Upload", () => openCameraUploadForm(camera, refresh).catch(showError)),
      isAdministrator && rotateText && createButton(rotateText, () => openRotateForm(camera, refresh)),
      !isRevoked && createButton("Revoke", () => openRevokeForm([camera], refresh), "danger"),
      isRevoked && isAdministrator && createButton("Delete", () => openDeleteForm([camera], refresh), "danger"));
  }

  return [
    createHeading("Cameras", "Each camera has its own key or secret, and belongs to one group.",
      createButton("Refresh", refresh),
      isAdministrator && reissueButton,
      isAdministrator && createButton("Import CSV", () => openImportForm(refresh)),
      isAdministrator && createButton("Add camera", () => openAddForm(refresh), "primary")),
    warning.element,
    ...list.elements,
  ];
}

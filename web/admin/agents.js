import { isConnected } from "../console/camera-state.js";
import { createElement, showToast } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { openLogDialog, openReportForm } from "./agent-diagnosis.js";
import { openKeyRotationForm } from "./agent-keys.js";
import { createSettingsStatus, openSettingsForm } from "./agent-settings.js";
import { createCameraList } from "./camera-list.js";
import { CAMERA_COLUMNS } from "./cameras.js";
import { createActions, createButton, createHeading } from "./elements.js";
import { openRolloutForm } from "./rollout-forms.js";

/** @typedef {import("./cameras.js").Camera} Camera */

/** Labels by query. */
const FILTERS = {
  "": "All cameras",
  "has_error=true": "With an error",
  "state=offline": "Offline",
  "settings=pending,trial,deferred": "Settings not applied yet",
  "settings=undone,refused": "Settings undone or refused",
  "settings=partial,ahead": "Other settings than desired",
  "settings=applied": "Settings applied",
  "management=unsupported": "Too old to be managed",
};

const UNMANAGEABLE_LABELS = { unsupported: "The agent is too old to be managed.", gateway: "A gateway's camera has no agent." };

/** @param {Camera} camera */
function explainUnmanageable({ management, state }) {
  if (management === "unsupported" || management === "gateway") return UNMANAGEABLE_LABELS[management];
  return state === "revoked" ? "A revoked device cannot be managed." : "";
}

export function createAgentsPage() {
  const showError = (/** @type {unknown} */ error) => showToast(formatError(error));
  /** @param {Camera[]} cameras */
  const changeSettings = (cameras) => openSettingsForm(cameras, () => list.refresh()).catch(showError);
  /** @param {Camera[]} cameras */
  const rotateKeys = (cameras) => openKeyRotationForm(cameras, () => list.refresh());
  /** @param {Camera} camera */
  const createAgentActions = (camera) => !explainUnmanageable(camera) && createActions(
    isConnected(camera) && createButton("Log", () => openLogDialog(camera)),
    isConnected(camera) && createButton("Report", () => openReportForm([camera])),
    isConnected(camera) && createButton("Rotate key", () => rotateKeys([camera])),
    createButton("Settings", () => changeSettings([camera])));
  const { Name, Group, State, Agent } = CAMERA_COLUMNS;
  const list = createCameraList({
    filters: FILTERS,
    parameters: {
      agent_version: ["Version", createElement("input", { type: "text", placeholder: "Any", title: "A whole version. With ! before it, any other." })],
      error: ["Error contains", createElement("input", { type: "text" })],
    },
    columns: {
      Name, Group, State, Agent,
      Settings: (camera) => (explainUnmanageable(camera)
        ? createElement("small", { className: "muted" }, explainUnmanageable(camera))
        : createSettingsStatus(camera.settings)),
      "": createAgentActions,
    },
    actions: { "Support reports": openReportForm, "Rotate keys": rotateKeys, "Change settings": changeSettings,
      Upgrade: (cameras) => openRolloutForm({ cameras }, () => location.hash = "#upgrades").catch(showError) },
    isChanging: (camera) => camera.settings?.state === "trial" || (camera.settings?.state === "pending" && isConnected(camera)),
  });
  return [
    createHeading("Agents", "Read the logs of the vehicles' agents, rotate their keys and change their settings, over their own connections.", createButton("Refresh", () => list.refresh())),
    ...list.elements,
  ];
}

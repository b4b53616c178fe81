import { createElement, showToast } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { createSettingsStatus, openSettingsForm } from "./agent-settings.js";
import { createCameraList } from "./camera-list.js";
import { CAMERA_COLUMNS } from "./cameras.js";
import { createActions, createButton, createHeading } from "./elements.js";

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
  /** @param {Camera} camera */
  const createAgentActions = (camera) => !explainUnmanageable(camera) && createActions(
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
    actions: { "Change settings": changeSettings },
  });
  return [
    createHeading("Agents", "Manage the vehicles' agents over their own connections.", createButton("Refresh", () => list.refresh())),
    ...list.elements,
  ];
}

import { createElement } from "../lib/dom.js";
import { formatBytes } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createActions, createBadge, createButton, createHeading, createRegion, createTable, createTime } from "./elements.js";
import { createField, openForm, showSecret } from "./forms.js";

/**
 * @typedef {object} Gateway
 * @property {string} name
 * @property {keyof typeof STATES} state
 * @property {string} [version]
 * @property {string} [last_contact]
 * @property {Record<string, string>} endpoints
 * @property {string[]} [pull_networks]
 * @property {number} camera_count
 * @property {number} backlog_bytes
 */

const STATES = /** @type {const} */ ({ online: ["Online", "success"], offline: ["Offline", "danger"], awaiting_enrolment: ["Not enrolled yet", ""] });

/** @param {string[]} lines */
const createLines = (lines) => createElement("div", {}, ...lines.map((line) => createElement("div", { className: "wrap-anywhere" }, line)));

export function createGatewaysPage() {
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{gateways: Gateway[]}} */
    const { gateways } = await requestJSON("GET", "/gateways", undefined, signal);
    return [createTable(gateways, "No gateways. Add one to take video from callers' phones, drones and fixed cameras.", {
      Name: (gateway) => gateway.name,
      State: ({ state }) => createBadge(STATES[state]?.[0] ?? state, STATES[state]?.[1]),
      Addresses: (gateway) => createLines(Object.values(gateway.endpoints)),
      "Pulls from": (gateway) => createLines(gateway.pull_networks ?? []),
      Cameras: (gateway) => gateway.last_contact && gateway.camera_count.toLocaleString(),
      Backlog: (gateway) => gateway.last_contact && formatBytes(gateway.backlog_bytes),
      Version: (gateway) => gateway.version,
      "Last contact": (gateway) => createTime(gateway.last_contact),
      "": (gateway) => createActions(createButton("Revoke", () => openRevokeForm(gateway, refresh), "danger")),
    })];
  });
  return [
    createHeading("Gateways", "A gateway takes video from cameras that have no agent. With two or more, one can fail.",
      createButton("Refresh", refresh), createButton("Add gateway", () => openAddForm(refresh), "primary")),
    element,
  ];
}

/** @param {() => void} onChange */
function openAddForm(onChange) {
  const name = createElement("input", { required: true, autocapitalize: "none" });
  const submit = async () => {
    const gateway = await requestJSON("POST", "/gateways", { name: name.value });
    const description = "Give this token to “fieldcam gateway” on its host. It enrolls one gateway, and is not shown again.";
    showSecret({ title: `Token of gateway ${gateway.name}`, description, secret: gateway.enrolment_token, fileName: `${gateway.name}.token` });
    onChange();
  };
  openForm({ title: "Add gateway", submitText: "Add", submit }, createField("Name", name));
}

/**
 * @param {Gateway} gateway
 * @param {() => void} onChange
 */
function openRevokeForm(gateway, onChange) {
  const submit = async () => {
    const { pending } = await requestJSON("DELETE", `/gateways/${encodeURIComponent(gateway.name)}`).finally(onChange);
    if (pending.length > 0) throw new Error("The revocation is pending: every reachable node refuses the gateway, but an unreachable node may not. Try again to check.");
  };
  openForm({ title: `Revoke gateway ${gateway.name}`, submitText: "Revoke gateway", isDestructive: true, submit },
    "The cluster refuses this gateway at once, and the others take its cameras. Footage that it has not uploaded stays on it.");
}

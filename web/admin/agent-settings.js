import { createElement, showToast } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestFromOneNode, requestJSON } from "../lib/request.js";
import { openBatchForm } from "./camera-batches.js";
import { createBadge, createTable } from "./elements.js";
import { createSelect } from "./forms.js";

/**
 * @typedef {import("./cameras.js").Camera} Camera
 * @typedef {{state: keyof typeof SETTINGS_STATES, desired_revision: number, applied_revision: number, detail?: string}} SettingsStatus
 * @typedef {{name: string, desired?: string, effective?: string, origin?: keyof typeof ORIGIN_LABELS}} Setting
 * @typedef {{status?: SettingsStatus, settings: Setting[], agent_error?: string}} CameraSettings
 */

export const SETTINGS_STATES = /** @type {const} */ ({
  pending: ["Pending", ""], trial: ["On trial", "warning"], deferred: ["Deferred", "warning"], applied: ["Applied", "success"],
  partial: ["Partly applied", "warning"], undone: ["Undone", "danger"], refused: ["Refused", "danger"], ahead: ["Newer on the vehicle", "warning"],
});

const ORIGIN_LABELS = { vehicle: "from the vehicle", locked: "locked on the vehicle", cluster: "from the cluster", other_camera: "from another camera" };

/** The label of each setting, with an example of its value or the labels of its choices. */
const FIELDS = /** @type {Record<string, [string, string | Record<string, string>]>} */ ({
  source: ["Source", "rtsp://user:password@host/main"],
  low_source: ["Low-rate source", "rtsp://host/sub, or none"],
  no_audio: ["Sound", { "": "", false: "Record sound", true: "No sound" }],
  source_delay: ["Source delay", "300ms"],
  min_bitrate_kbps: ["Lowest bitrate, kbit/s", "300"],
  max_bitrate_kbps: ["Highest bitrate, kbit/s", "1500"],
  modems: ["Modems", "wwan0,wwan1:20GB,wlan0:unmetered"],
  spool_limit: ["Spool limit", "32GB"],
  dscp: ["DSCP", "34"],
  gpsd: ["gpsd", "localhost:2947, or none"],
});

/** @param {SettingsStatus | undefined} status */
export function createSettingsStatus(status) {
  if (!status) return createElement("span", { className: "muted" }, "The vehicle's own");
  const [label, severity] = SETTINGS_STATES[status.state] ?? [status.state];
  return createElement("div", { className: "row settings-status" }, createBadge(label, severity),
    createElement("small", { className: "muted" }, `Revision ${status.desired_revision} desired, ${status.applied_revision || "none"} applied`),
    status.detail && createElement("small", { className: severity === "danger" ? "error" : "muted" }, status.detail));
}

/** @param {string} name @param {string | undefined} value */
function formatValue(name, value) {
  const [, choices] = FIELDS[name];
  return typeof choices === "string" ? value : choices[value ?? ""];
}

/** @param {string} name @param {Setting} [current] Absent for several cameras. */
function createRow(name, current) {
  const [label, example] = FIELDS[name];
  const input = typeof example === "string"
    ? createElement("input", { placeholder: `e.g. ${example}`, spellcheck: false, autocapitalize: "none" })
    : createSelect(example);
  const reset = createElement("input", { type: "checkbox", "aria-label": `Reset ${label}`, onchange: () => input.disabled = reset.checked || isLocked });
  const isLocked = current?.origin === "locked";
  input.ariaLabel = label;
  input.disabled = isLocked;
  return { name, label, current, input, reset };
}

/**
 * Opens the form that changes the settings of cameras. For one camera, it shows the desired values and those in effect.
 * @param {Camera[]} cameras
 * @param {() => void} onChange
 */
export async function openSettingsForm(cameras, onChange) {
  /** @type {CameraSettings | undefined} */
  const shown = cameras.length === 1 ? await requestFromOneNode(`/cameras/${cameras[0].id}/settings`) : undefined;
  const rows = Object.keys(FIELDS).map((name) => createRow(name, shown?.settings.find((setting) => setting.name === name)));
  const interrupt = createElement("input", { type: "checkbox" });
  let changedCount = 0;
  /** @param {number[]} ids */
  const send = async (ids) => {
    const filled = rows.filter(({ input }) => !input.disabled && input.value.trim());
    const set = Object.fromEntries(filled.map(({ name, input }) => [name, input.value.trim()]));
    const reset = rows.filter((row) => row.reset.checked).map(({ name }) => name);
    if (filled.length + reset.length === 0 && cameras.every(({ settings }) => !settings || settings.state === "applied")) {
      throw new Error("Nothing to change. Enter a new value, or reset a setting.");
    }
    const { changed } = await requestJSON("POST", "/agents/settings", { cameras: ids, set, reset, interrupt: interrupt.checked });
    changedCount += changed.length;
    const skippedCount = cameras.length - changedCount;
    if (ids.at(-1) === cameras.at(-1)?.id) {
      showToast(`The change is stored for ${formatCount(changedCount, "camera")}.${skippedCount > 0 ? ` ${skippedCount} cannot be managed.` : ""}`);
    }
  };
  const table = createTable(rows, "", {
    Setting: ({ label }) => label,
    ...shown && {
      "In effect": ({ name, current }) => current?.origin && createElement("div", {}, formatValue(name, current.effective), " ",
        createElement("small", { className: "muted" }, ORIGIN_LABELS[current.origin])),
      Desired: ({ name, current }) => formatValue(name, current?.desired),
    },
    "New value": ({ input }) => input,
    Reset: ({ reset, current }) => (!current || Boolean(current.desired)) && reset,
  });
  table.classList.add("settings-table");
  const title = `Settings of ${shown ? cameras[0].name : formatCount(cameras.length, "camera")}`;
  openBatchForm({ title, submitText: "Apply", cameras, send, onChange },
    shown?.status && createSettingsStatus(shown.status),
    shown?.agent_error && createElement("p", { className: "muted" }, `The values in effect are unknown: ${shown.agent_error}.`),
    table,
    createElement("label", { className: "inline" }, interrupt, "Interrupt the video even while it is watched or has an open alert"),
    createElement("p", { className: "muted" }, "An empty field keeps its value, and Reset returns to the vehicle's own. The last four settings apply to all cameras of a vehicle. "
    + "An agent undoes a change that loses its connection or video; Apply with no new value makes it try again."));
}

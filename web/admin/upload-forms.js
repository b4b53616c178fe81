import { getClusterTime } from "../lib/clock.js";
import { createElement } from "../lib/dom.js";
import { requestFootage } from "../lib/footage-requests.js";
import { requestJSON } from "../lib/request.js";
import { createPeriodPreview, createTimeInput, parsePeriodInputs, parseRetention, TIME_ZONE } from "../lib/typed-time.js";
import { createCameraSuggestions, findCamera } from "./camera-input.js";
import { createField, createSelect, openForm, trackEdits } from "./forms.js";
import { formatPeriod } from "./retention.js";

/**
 * @typedef {{policy?: string, upload_within_s?: number, modem_budget_bytes?: number}} UploadSettings
 * @typedef {{settings: UploadSettings, effective: Required<UploadSettings>}} UploadConfiguration
 * @typedef {{name: string, camera_count: number, upload: UploadConfiguration}} Group
 */

/** @type {Record<string, string>} */
export const POLICY_LABELS = { continuous: "Continuous", on_demand: "On demand" };
const DEFAULT_REQUEST_MS = 5 * 60_000;
const BYTES_PER_GB = 1e9;

/** @param {Group} group @param {() => void} onChange */
export function openGroupUploadForm(group, onChange) {
  const readSettings = async () => {
    /** @type {{groups: Group[]}} */
    const { groups } = await requestJSON("GET", "/groups");
    return groups.find(({ name }) => name === group.name)?.upload.settings ?? {};
  };
  openSettingsForm({
    title: `Upload of group ${group.name}`, path: `/groups/${encodeURIComponent(group.name)}/upload`, settings: group.upload.settings, readSettings,
    policyLabels: POLICY_LABELS, defaults: { within: "24 hours", budget: "no limit" },
  }, onChange);
}

/** @param {{id: number, name: string}} camera @param {() => void} onChange */
export async function openCameraUploadForm(camera, onChange) {
  const path = `/cameras/${camera.id}/upload`;
  /** @type {() => Promise<UploadSettings>} */
  const readSettings = async () => (await requestJSON("GET", path)).settings;
  openSettingsForm({
    title: `Upload of ${camera.name}`, path, settings: await readSettings(), readSettings,
    policyLabels: { "": "As its group", ...POLICY_LABELS }, defaults: { within: "the group's value", budget: "the group's value" },
  }, onChange);
}

/**
 * @param {{title: string, path: string, settings: UploadSettings, readSettings: () => Promise<UploadSettings>,
 *   policyLabels: Record<string, string>, defaults: {within: string, budget: string}}} options
 * @param {() => void} onChange
 */
function openSettingsForm({ title, path, settings, readSettings, policyLabels, defaults }, onChange) {
  const { upload_within_s: seconds, modem_budget_bytes: budgetBytes } = settings;
  const policy = createSelect(policyLabels, settings.policy);
  // The parsers read no localized numbers.
  const within = createElement("input", { value: seconds ? formatPeriod(seconds, (count, unit) => `${count} ${unit}s`) : "" });
  const budget = createElement("input", { value: budgetBytes === 0 ? "none" : budgetBytes ? `${budgetBytes / BYTES_PER_GB} GB` : "" });
  const readEdits = trackEdits(() => ({ policy: policy.value, within: within.value.trim(), budget: budget.value.trim() }));
  const submit = async () => {
    const edits = readEdits();
    const body = await readSettings();
    if (edits.policy !== undefined) body.policy = edits.policy || undefined;
    if (edits.within !== undefined) body.upload_within_s = edits.within ? await parseUploadWithin(edits.within) : undefined;
    if (edits.budget !== undefined) body.modem_budget_bytes = edits.budget ? await parseBudget(edits.budget) : undefined;
    await requestJSON("PUT", path, body);
    onChange();
  };
  openForm({ title, submitText: "Apply", submit },
    createField("Policy", policy, "On demand, a camera uploads what someone watches or requests, and the rest over an unmetered link. Until then, the rest has one copy."),
    createField("Upload within", within, `Older footage uploads over cellular too. Leave this empty for ${defaults.within}.`),
    createField("Monthly budget of each modem", budget, `Such as “50 GB” or “none”. Past it, the camera uploads on demand. Leave this empty for ${defaults.budget}.`));
}

/** @param {string} text A period, or a number of hours. */
async function parseUploadWithin(text) {
  const seconds = await parseRetention(Number.isNaN(Number(text)) ? text : `${text} hours`);
  if (seconds === 0) throw new Error("Footage cannot stay on a camera for ever. Give a period such as “12 hours”.");
  return seconds;
}

/** @param {string} input @returns {Promise<number>} */
async function parseBudget(input) {
  return (await requestJSON("GET", `/parse/budget?${new URLSearchParams({ input })}`)).bytes;
}

/** @param {() => void} onChange */
export function openRequestForm(onChange) {
  const name = createElement("input", { required: true });
  const [start, end] = [getClusterTime() - DEFAULT_REQUEST_MS, getClusterTime()].map(createTimeInput);
  const submit = async () => {
    const camera = await findCamera(name.value);
    const period = await parsePeriodInputs(start, end);
    if (!period.start || !period.end) throw new Error("A request needs a start and an end.");
    await requestFootage(camera.id, period);
    onChange();
  };
  openForm({ title: "Request footage", submitText: "Request", submit },
    createField("Camera", name), createCameraSuggestions(name),
    createElement("div", { className: "field-pair" }, createField(`Start (${TIME_ZONE})`, start), createField(`End (${TIME_ZONE})`, end)),
    createPeriodPreview(start, end));
}

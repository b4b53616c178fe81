import { sleep } from "../lib/async.js";
import { createElement, openDialog, showToast } from "../lib/dom.js";
import { formatBytes, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createActions, createBadge, createButton, createHeading, createPagedRegion, createRegion, createTable, createTime, PAGE_SIZE } from "./elements.js";
import { createField, createSelect, openForm } from "./forms.js";
import { openReleaseForm, openResumeForm, openRolloutForm } from "./rollout-forms.js";

/**
 * @typedef {{version: string, platform: string, bytes: number, key_id: string, added_at: string, added_by: string, missing?: boolean}} Release
 * @typedef {{id: number, name: string, stage: number, phase: keyof typeof PHASES, agent_version?: string, connected: boolean,
 *   percent?: number, detail?: string}} RolloutCamera
 * @typedef {object} Rollout
 * @property {string} id
 * @property {string} version
 * @property {keyof typeof STATES} state
 * @property {string} [reason]
 * @property {number[]} stage_sizes
 * @property {number} stage
 * @property {Record<string, number>} counts
 * @property {boolean} allow_metered
 * @property {number} max_failure_percent
 * @property {string} started_at
 * @property {string} started_by
 */

const REFRESH_INTERVAL_MS = 3000;
const CLICK_POLL_INTERVAL_MS = 100;

const STATES = /** @type {const} */ ({
  running: ["Running", "success"], paused: ["Paused", "warning"], stopped: ["Stopped", "danger"], complete: ["Complete", ""], canceled: ["Canceled", ""],
});

const PHASES = /** @type {const} */ ({
  scheduled: ["Scheduled", ""], pending: ["Pending", ""], downloading: ["Downloading", ""], waiting: ["Waiting", "warning"],
  trial: ["On trial", "warning"], upgraded: ["Upgraded", "success"], skipped: ["Skipped", ""], failed: ["Failed", "danger"],
});

/** @param {unknown} error */
const showError = (error) => showToast(formatError(error));

/** @param {Rollout} rollout */
function createState({ state, reason }) {
  const [label, severity] = STATES[state];
  return createElement("div", { className: "row" }, createBadge(label, severity),
    reason && createElement("small", { className: `wrap-anywhere ${state === "stopped" ? "error" : "muted"}` }, reason));
}

/** @param {Rollout} rollout */
function formatCounts({ counts }) {
  return Object.entries(PHASES).filter(([phase]) => counts[phase]).map(([phase, [label]]) => `${counts[phase].toLocaleString()} ${label.toLowerCase()}`).join(", ");
}

/**
 * @param {Rollout} rollout
 * @param {() => void} onChange
 */
function createRolloutActions(rollout, onChange) {
  const send = (/** @type {string} */ action) => requestJSON("POST", `/rollouts/${rollout.id}/${action}`).finally(onChange);
  const [isRunning, hasEnded] = [rollout.state === "running", ["complete", "canceled"].includes(rollout.state)];
  const openAdvanceForm = () => openForm({ title: `Next stage of ${rollout.version}`, submitText: "Begin stage", submit: () => send("advance") },
    `The release is offered to ${rollout.stage_sizes[rollout.stage].toLocaleString()} cameras in all, although the present stage has not finished.`);
  const openCancelForm = () => openForm({ title: `End the rollout of ${rollout.version}`, submitText: "End rollout", isDestructive: true, submit: () => send("cancel") },
    "No further agent switches. Trials that have begun go on, and upgraded agents keep the release.");
  return createActions(createButton("Cameras", () => openCameraList(rollout)),
    isRunning && createButton("Pause", () => send("pause").catch(showError)),
    isRunning && rollout.stage < rollout.stage_sizes.length && createButton("Next stage", openAdvanceForm),
    !hasEnded && createButton(isRunning ? "Options" : "Resume", () => openResumeForm(rollout, onChange)),
    !hasEnded && createButton("End", openCancelForm, "danger"));
}

/** @param {RolloutCamera} camera */
function createPhase({ phase, percent = 0, detail }) {
  const [label, severity] = PHASES[phase];
  return createElement("div", { className: "row" }, createBadge(percent > 0 && percent < 100 ? `${label}, ${percent}%` : label, severity),
    detail && createElement("small", { className: `wrap-anywhere ${phase === "failed" ? "error" : "muted"}` }, detail));
}

/** @param {Rollout} rollout */
function openCameraList(rollout) {
  const phase = createSelect({ "": "All", ...Object.fromEntries(Object.entries(PHASES).map(([name, [label]]) => [name, label])) });
  const list = createPagedRegion("camera", async (offset, signal) => {
    const query = new URLSearchParams({ offset: String(offset), limit: String(PAGE_SIZE), ...phase.value && { phase: phase.value } });
    /** @type {{cameras: RolloutCamera[], total: number}} */
    const { cameras, total } = await requestJSON("GET", `/rollouts/${rollout.id}/cameras?${query}`, undefined, signal);
    return { totalCount: total, table: createTable(cameras, "No camera is in this phase.", {
      Name: (camera) => camera.name || `ID ${camera.id}`,
      Stage: (camera) => String(camera.stage),
      Agent: (camera) => createElement("div", {}, camera.agent_version, !camera.connected && createElement("small", { className: "muted" }, " offline")),
      Phase: createPhase,
    }) };
  });
  phase.onchange = list.showFirstPage;
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(`Cameras of the rollout of ${rollout.version}`, createElement("div", { className: "stack" },
    createField("Phase", phase), list.element, createActions(createButton("Refresh", list.refresh), createButton("Close", () => dialog.close()))));
}

/**
 * @param {Release} release
 * @param {() => void} onChange
 */
function createReleaseActions({ version }, onChange) {
  const submit = () => requestJSON("DELETE", `/releases/${encodeURIComponent(version)}`).finally(onChange);
  return createActions(createButton("Roll out", () => openRolloutForm({ version }, onChange).catch(showError)),
    createButton("Delete", () => openForm({ title: `Delete release ${version}`, submitText: "Delete release", isDestructive: true, submit },
      "The files of all its platforms are deleted from the cluster. Agents that run it keep it."), "danger"));
}

/** @param {import("./main.js").PageContext} context */
export function createUpgradesPage({ signal: pageSignal }) {
  let isLoading = false;
  const { element, refresh } = createRegion(async (signal) => {
    isLoading = true;
    /** @type {[{rollouts: Rollout[]}, {releases: Release[]}]} */
    const [{ rollouts }, { releases }] = await Promise.all([requestJSON("GET", "/rollouts", undefined, signal), requestJSON("GET", "/releases", undefined, signal)])
      .finally(() => isLoading = false);
    // The result replaces the buttons, which would lose a click that has begun.
    while (element.querySelector(":active")) await sleep(CLICK_POLL_INTERVAL_MS);
    return [
      createElement("h2", {}, "Rollouts"),
      createTable(rollouts, "No rollouts. Start one from a release.", {
        Version: (rollout) => rollout.version,
        State: createState,
        Stage: (rollout) => createElement("span", { className: "nowrap" }, `${rollout.stage} of ${rollout.stage_sizes.length}`),
        Cameras: formatCounts,
        Started: (rollout) => createElement("div", {}, createTime(rollout.started_at), ` by ${rollout.started_by}`),
        "": (rollout) => createRolloutActions(rollout, refresh),
      }),
      createElement("h2", {}, "Releases"),
      createTable(releases, "No releases. Add one that your publisher has signed.", {
        Version: (release) => release.version,
        Platform: (release) => release.platform,
        Size: (release) => createElement("div", { className: "row" }, formatBytes(release.bytes), release.missing && createBadge("Not on this node yet", "warning")),
        Key: (release) => createElement("code", {}, release.key_id),
        Added: (release) => createElement("div", {}, createTime(release.added_at), ` by ${release.added_by}`),
        "": (release) => createReleaseActions(release, refresh),
      }),
    ];
  });
  const timer = setInterval(() => !isLoading && !document.hidden && refresh(), REFRESH_INTERVAL_MS);
  pageSignal.addEventListener("abort", () => clearInterval(timer));
  return [
    createHeading("Upgrades", "Agents take signed releases in stages, and return to the previous one if the new one does not stream.",
      createButton("Add release", () => openReleaseForm(refresh), "primary")),
    element,
  ];
}

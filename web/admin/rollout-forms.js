import { createElement, showToast } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createGroupSummary, listGroups } from "./camera-groups.js";
import { createField, createSelect, openForm, splitList } from "./forms.js";

/** @typedef {import("./rollouts.js").Rollout} Rollout */
/** @typedef {import("./rollouts.js").Release} Release */

/** @param {Pick<Rollout, "allow_metered" | "max_failure_percent">} current */
function createOptionFields(current) {
  const percent = createElement("input", { type: "number", min: "0", max: "100", required: true, value: String(current.max_failure_percent) });
  const metered = createElement("input", { type: "checkbox", checked: current.allow_metered });
  return {
    fields: [createField("Failures that are tolerated, %", percent, "Above this share of the finished upgrades, the rollout stops."),
      createElement("label", { className: "inline" }, metered, "Download over metered modems too")],
    readValues: () => ({ max_failure_percent: percent.valueAsNumber, allow_metered: metered.checked }),
  };
}

/**
 * Opens the form that starts a rollout: to cameras, or without them to a group or to all.
 * @param {{cameras?: {id: number, group: string}[], version?: string}} target
 * @param {() => void} onStart
 */
export async function openRolloutForm({ cameras, version }, onStart) {
  /** @type {[{releases: Release[]}, {name: string}[]]} */
  const [{ releases }, groups] = await Promise.all([requestJSON("GET", "/releases"), cameras ? [] : listGroups()]);
  if (releases.length === 0) throw new Error("The cluster has no release. Add one on the Upgrades page.");
  const release = createSelect(Object.fromEntries(releases.map((entry) => [entry.version, entry.version])), version);
  const group = createSelect({ "": "All cameras" });
  group.append(...groups.map(({ name }) => new Option(`Group ${name}`, name)));
  const stages = createElement("input", { required: true, value: "1, 10, 50, 100", pattern: "\\s*\\d+(\\s*,\\s*\\d+)*\\s*" });
  const trial = createElement("input", { type: "number", min: "1", max: "1440", required: true, value: "5" });
  const { fields, readValues } = createOptionFields({ allow_metered: false, max_failure_percent: 5 });
  const submit = async () => {
    const selection = cameras ? { cameras: cameras.map(({ id }) => id) } : group.value ? { filter: { group: group.value } } : { all: true };
    const started = await requestJSON("POST", "/rollouts",
      { ...selection, ...readValues(), version: release.value, stage_percents: splitList(stages.value, ",").map(Number), trial_s: 60 * trial.valueAsNumber });
    const omittedCount = started.current_count + started.unsupported_count;
    showToast(`The rollout to ${formatCount(started.stage_sizes.at(-1), "camera")} has begun.${
      omittedCount > 0 ? ` It leaves out ${started.current_count} that are up to date and ${started.unsupported_count} that cannot be managed.` : ""}`);
    onStart();
  };
  openForm({ title: cameras ? `Upgrade ${formatCount(cameras.length, "camera")}` : "Start a rollout", submitText: "Start", submit },
    cameras ? createGroupSummary(cameras) : createField("Cameras", group, "For other selections, use the Agents page."), createField("Release", release),
    createField("Stages, % of the cameras", stages, "A stage begins when 80% of the cameras before it have finished."),
    createField("Trial, minutes", trial, "An agent keeps the release once it has streamed for this long."), ...fields,
    createElement("p", { className: "muted" }, "The recording has a short gap when an agent switches. It never does so while watched or alerting."));
}

/**
 * @param {Rollout} rollout
 * @param {() => void} onChange
 */
export function openResumeForm(rollout, onChange) {
  const { fields, readValues } = createOptionFields(rollout);
  const submit = () => requestJSON("POST", `/rollouts/${rollout.id}/resume`, readValues()).then(onChange);
  const [title, submitText] = rollout.state === "running" ? ["Options of", "Save"] : ["Resume", "Resume"];
  openForm({ title: `${title} the rollout of ${rollout.version}`, submitText, submit }, ...fields,
    rollout.state === "stopped" && createElement("p", { className: "muted" }, "The cameras that have failed try again."));
}

/** @param {() => void} onChange */
export function openReleaseForm(onChange) {
  const input = createElement("input", { type: "file", required: true, multiple: true, accept: ".release" });
  const submit = async () => {
    for (const file of input.files ?? []) await requestJSON("POST", "/releases", file).then(onChange);
  };
  openForm({ title: "Add release", submitText: "Add", submit },
    createField("Signed files", input, "fieldcam release sign makes one for each platform. Only the vehicles can check its signature."));
}

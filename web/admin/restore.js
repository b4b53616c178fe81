import { createElement } from "../lib/dom.js";
import { requestJSON } from "../lib/request.js";
import { createActions, createButton } from "./elements.js";
import { openForm } from "./forms.js";

/**
 * Returns the steps that a restore has left to an administrator, if alarms name any.
 * @param {{kind: string}[]} alarms
 * @param {AbortSignal} signal
 */
export async function loadRestoreSteps(alarms, signal) {
  if (!alarms.some(({ kind }) => kind === "quarantine" || kind === "unapplied_changes")) return [];
  /** @type {{quarantined: boolean, unapplied_changes: string[]} | undefined} */
  const status = await requestJSON("GET", "/restore", undefined, signal).catch(() => undefined); // Only an administrator of all groups may.
  const steps = [];
  if (status?.quarantined) steps.push(createActions(createButton("Promote this cluster", openPromotionForm, "danger")));
  if (status?.unapplied_changes.length) {
    steps.push(createElement("h2", {}, "Changes after the backup that were not applied"),
      createElement("ul", {}, ...status.unapplied_changes.map((description) => createElement("li", {}, description))),
      createActions(createButton("Dismiss these changes", openDismissalForm)));
  }
  return steps;
}

function openPromotionForm() {
  openForm({ title: "Promote this cluster", submitText: "Promote", isDestructive: true, submit: () => requestJSON("POST", "/restore/promote") },
    "It becomes the real cluster: it saves video, writes to the archive, and the old cluster’s nodes follow it. Do not promote a drill.");
}

function openDismissalForm() {
  openForm({ title: "Dismiss these changes", submitText: "Dismiss", submit: () => requestJSON("DELETE", "/restore/unapplied-changes") },
    "First repeat those that you still want. They are not listed again.");
}

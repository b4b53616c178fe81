import { createElement, openDialog } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { BATCH_SIZE } from "./camera-batches.js";
import { createGroupSummary } from "./camera-groups.js";
import { createActions, createButton, createPagedRegion, createProgress, createTable, PAGE_SIZE } from "./elements.js";
import { openForm } from "./forms.js";

/**
 * @typedef {import("./cameras.js").Camera} Camera
 * @typedef {{id: number, name: string, outcome: "rotated" | "unconfirmed" | "failed" | "not_started", error?: string, pending?: boolean}} Rotation
 */

/**
 * A second attempt continues with the cameras that have no result.
 * @param {Camera[]} cameras
 * @param {() => void} onChange
 */
export function openKeyRotationForm(cameras, onChange) {
  const progress = createProgress("done");
  /** @type {Map<number, Rotation>} */
  const rotations = new Map();
  const rotateKeys = async () => {
    while (rotations.size < cameras.length) {
      const ids = cameras.map(({ id }) => id).filter((id) => !rotations.has(id)).slice(0, BATCH_SIZE);
      progress.show(rotations.size, cameras.length);
      /** @type {{results: Rotation[]}} */
      const { results } = await requestJSON("POST", "/agents/rotate-keys", { cameras: ids });
      const finished = results.filter(({ outcome }) => outcome !== "not_started");
      if (finished.length === 0) throw new Error("The node started no rotation. Try again.");
      for (const rotation of finished) rotations.set(rotation.id, rotation);
    }
    showRotations([...rotations.values()]);
  };
  const [title, submitText] = cameras.length === 1
    ? [`Rotate the key of ${cameras[0].name}`, "Rotate key"]
    : [`Rotate the keys of ${formatCount(cameras.length, "camera")}`, "Rotate keys"];
  openForm({ title, submitText, submit: () => rotateKeys().finally(onChange) },
    createGroupSummary(cameras),
    createElement("p", {}, "Each connected agent makes a new key and reconnects with it. "
    + "The key in the vehicle's file then works only together with the agent's spool directory. For a lost or stolen device, revoke the key instead."),
    progress.element);
}

/** @param {Rotation} rotation */
function describeProblem({ outcome, error, pending }) {
  if (outcome === "failed") return error;
  return [outcome === "unconfirmed" && "The key is replaced, and the agent has not reconnected yet.",
    pending && "An unreachable node may still accept the previous key."].filter(Boolean).join(" ");
}

/** @param {Rotation[]} rotations */
function showRotations(rotations) {
  const problems = rotations.filter(describeProblem);
  const rotatedCount = rotations.filter(({ outcome }) => outcome !== "failed").length;
  const list = createPagedRegion("camera", async (offset) => ({
    table: createTable(problems.slice(offset, offset + PAGE_SIZE), "", { Camera: ({ name }) => name, Problem: describeProblem }), totalCount: problems.length,
  }));
  /** @type {HTMLDialogElement} */
  const dialog = openDialog("Key rotation", createElement("div", { className: "stack" },
    createElement("p", {}, `Keys replaced: ${rotatedCount.toLocaleString()} of ${rotations.length.toLocaleString()}.`),
    problems.length > 0 && list.element,
    createActions(createButton("Close", () => dialog.close(), "primary"))));
}

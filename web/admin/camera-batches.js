import { createElement } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestChange, requestJSON } from "../lib/request.js";
import { createGroupField, createGroupSummary } from "./camera-groups.js";
import { createProgress } from "./elements.js";
import { openForm } from "./forms.js";

/** @typedef {import("./cameras.js").Camera} Camera */

/** The most cameras that one request changes. */
export const BATCH_SIZE = 5000;

/**
 * Opens a form that sends one request for each batch of cameras. A second attempt continues after the last confirmed batch.
 * @param {{title: string, submitText: string, isDestructive?: boolean, cameras: Camera[], onChange: () => void,
 *   send: (ids: number[], revision: string) => Promise<unknown>}} options
 * @param {...import("../lib/dom.js").Child} fields
 */
export function openBatchForm({ cameras, send, onChange, ...options }, ...fields) {
  const progress = createProgress("done");
  let doneCount = 0;
  const sendBatches = async () => {
    while (doneCount < cameras.length) {
      if (cameras.length > BATCH_SIZE) progress.show(doneCount, cameras.length);
      const batch = cameras.slice(doneCount, doneCount + BATCH_SIZE);
      const oldest = batch.reduce((a, b) => (BigInt(b.revision) < BigInt(a.revision) ? b : a));
      await send(batch.map((camera) => camera.id), oldest.revision);
      doneCount += batch.length;
    }
  };
  return openForm({ ...options, submit: () => sendBatches().finally(onChange) }, createGroupSummary(cameras), ...fields, progress.element);
}

/**
 * @param {Camera[]} cameras
 * @param {() => void} onChange
 */
export function openMoveForm(cameras, onChange) {
  const { field, input } = createGroupField("New group", "");
  input.required = true;
  openBatchForm({ title: `Move ${formatCount(cameras.length, "camera")}`, submitText: "Move", cameras, onChange,
    send: (ids, revision) => requestChange("POST", "/cameras/move", { cameras: ids, group: input.value }, revision) },
  ...field, createElement("p", { className: "muted" }, "The group decides who can see a camera and how long its new footage is kept."));
}

/**
 * @param {Camera[]} cameras
 * @param {() => void} onChange
 */
export function openRevokeForm(cameras, onChange) {
  // A revocation is urgent, and applies to the camera whatever its key is now.
  const send = async (/** @type {number[]} */ ids) => {
    const { pending } = await requestJSON("POST", "/cameras/revoke", { cameras: ids });
    if (pending.length > 0) throw new Error("The revocation is pending: every reachable node refuses the key, but an unreachable node may not. Try again to check.");
  };
  const [title, submitText] = cameras.length === 1
    ? [`Revoke the key of ${cameras[0].name}`, "Revoke key"]
    : [`Revoke the keys of ${formatCount(cameras.length, "camera")}`, "Revoke keys"];
  openBatchForm({ title, submitText, isDestructive: true, cameras, onChange, send },
    "A revoked camera's video stops at once. Saved footage stays. Only an administrator can issue a new key.");
}

/**
 * @param {Camera[]} cameras
 * @param {() => void} onChange
 */
export function openDeleteForm(cameras, onChange) {
  const [title, submitText] = cameras.length === 1
    ? [`Delete ${cameras[0].name}`, "Delete camera"]
    : [`Delete ${formatCount(cameras.length, "camera")}`, "Delete cameras"];
  openBatchForm({ title, submitText, isDestructive: true, cameras, onChange,
    send: (ids, revision) => requestChange("POST", "/cameras/delete", { cameras: ids }, revision) },
  "A camera can be deleted once it is revoked or has never connected, and has no saved footage and no legal hold. "
  + "Footage that it has not uploaded can then never be read.");
}

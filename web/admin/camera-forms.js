import { createElement } from "../lib/dom.js";
import { formatDateTime } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createField, createSelect, openForm, showSecret, trackEdits } from "./forms.js";

/** @typedef {import("./cameras.js").Camera} Camera */

/** @param {{name: string, stream_key: string, pending?: boolean}} key */
function showStreamKey({ name, stream_key: secret, pending }) {
  const warning = pending ? " An unreachable node may still accept the old key." : "";
  const description = `Give this key to the camera's agent with --key-file. It is not shown again.${warning}`;
  showSecret({ title: `Stream key of ${name}`, description, secret, fileName: `${name}.key` });
}

/** @param {{name: string, group: string}} camera */
function createCameraFields(camera) {
  const name = createElement("input", { required: true, value: camera.name });
  const group = createElement("input", { value: camera.group, placeholder: camera.group || "default" });
  const suggestions = createElement("datalist", { id: "camera-groups" });
  group.setAttribute("list", suggestions.id);
  requestJSON("GET", "/groups").then(
    (/** @type {{groups: {name: string}[]}} */ list) => suggestions.append(...list.groups.map((known) => new Option(known.name))),
    () => suggestions.remove(),
  );
  return { fields: [createField("Name", name), createField("Group", group), suggestions],
    readValues: () => ({ name: name.value, group: group.value }) };
}

/** @param {() => void} onChange */
export function openAddForm(onChange) {
  const { fields, readValues } = createCameraFields({ name: "", group: "" });
  const submit = async () => {
    const { added } = await requestJSON("POST", "/cameras", { cameras: [readValues()] }).catch((error) => {
      throw new Error(error.rows?.[0]?.message ?? error.message);
    });
    showStreamKey(added[0]);
    onChange();
  };
  openForm({ title: "Add camera", submitText: "Add", submit }, ...fields);
}

/**
 * @param {Camera} camera
 * @param {() => void} onChange
 */
export function openEditForm(camera, onChange) {
  const { fields, readValues } = createCameraFields(camera);
  const readEdits = trackEdits(readValues);
  const submit = () => requestJSON("PATCH", `/cameras/${camera.id}`, readEdits()).then(onChange);
  openForm({ title: `Edit ${camera.name}`, submitText: "Save", submit }, ...fields,
    createElement("p", { className: "muted" }, "The group decides who can see this camera and how long its new footage is kept."));
}

/**
 * @param {Camera} camera
 * @param {() => void} onChange
 */
export function openRotateForm(camera, onChange) {
  const submit = () => requestJSON("POST", `/cameras/${camera.id}/rotate`).then(showStreamKey).then(onChange);
  openForm({ title: `New key for ${camera.name}`, submitText: "Issue key", submit },
    "The camera cannot stream until it has the new key. It keeps its unsent footage and uploads it then.");
}

/**
 * @param {Camera} camera
 * @param {() => void} onChange
 */
export function openRevokeForm(camera, onChange) {
  const submit = async () => {
    const { pending } = await requestJSON("POST", "/cameras/revoke", { cameras: [camera.id] });
    onChange();
    if (pending.length > 0) throw new Error("The revocation is pending: every reachable node refuses the key, but an unreachable node may not. Try again to check.");
  };
  openForm({ title: `Revoke the key of ${camera.name}`, submitText: "Revoke key", isDestructive: true, submit },
    "The camera's video stops at once. Saved footage stays. Only an administrator can issue a new key.");
}

/**
 * @param {Camera} camera
 * @param {() => void} onChange
 */
export function openDeleteForm(camera, onChange) {
  const submit = () => requestJSON("POST", "/cameras/delete", { cameras: [camera.id] }).then(onChange);
  openForm({ title: `Delete ${camera.name}`, submitText: "Delete camera", isDestructive: true, submit },
    "A camera can be deleted once it has no saved footage and no legal hold. Footage that it has not uploaded can then never be read.");
}

/**
 * @param {Camera} camera
 * @param {() => void} onChange
 */
export function openDeviceApproval(camera, onChange) {
  const device = createSelect(Object.fromEntries((camera.provisional_devices ?? []).map((id) => [id, id])));
  const submit = () => requestJSON("POST", `/cameras/${camera.id}/approve-device?device=${device.value}`).then(onChange);
  openForm({ title: `Approve a device for ${camera.name}`, submitText: "Approve", submit },
    "Another device has used this camera's key. Approve it if the camera or its disk was replaced. Otherwise the key was copied: revoke it.",
    createField("Device", device));
}

/**
 * @param {Camera} camera
 * @param {() => void} onChange
 */
export function openFootageApproval(camera, onChange) {
  const query = new URLSearchParams({ reviewed_until: camera.withheld?.at(-1)?.end ?? "" });
  const submit = () => requestJSON("POST", `/cameras/${camera.id}/approve-footage?${query}`).finally(onChange);
  openForm({ title: `Approve footage of ${camera.name}`, submitText: "Approve", submit },
    "The camera will upload what it may have captured while its key was revoked:",
    ...(camera.withheld ?? []).map(({ start, end }) => createElement("strong", {}, `${formatDateTime(start)} to ${formatDateTime(end)}`)));
}

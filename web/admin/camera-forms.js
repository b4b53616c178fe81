import { createElement, showToast } from "../lib/dom.js";
import { formatDateTime } from "../lib/format.js";
import { requestChange, requestJSON } from "../lib/request.js";
import { createGroupField } from "./camera-groups.js";
import { markKeysDelivered } from "./camera-keys.js";
import { createField, createSelect, openForm, showSecret, trackEdits } from "./forms.js";
import { addGatewayCamera, createSourceFields, showPushUrls } from "./source-forms.js";

/** @typedef {import("./cameras.js").Camera} Camera */

const SOURCE_LABELS = { agent: "Its own agent", push: "It pushes to a gateway (RTMPS, SRT, WHIP)", pull: "A gateway pulls it (RTSP)" };

/** @param {{name: string, stream_key: string, pending?: boolean}} key */
function showStreamKey({ name, stream_key: secret, pending }) {
  markKeysDelivered([{ name }]);
  const warning = pending ? " An unreachable node may still accept the old key." : "";
  const description = `Give this key to the camera's agent with --key-file. It is not shown again.${warning}`;
  showSecret({ title: `Stream key of ${name}`, description, secret, fileName: `${name}.key` });
}

/** @param {{name: string, group: string, external_id?: string}} camera */
function createCameraFields(camera) {
  const name = createElement("input", { required: true, value: camera.name });
  const { field, input: group } = createGroupField("Group", camera.group);
  group.placeholder = camera.group || "default";
  const externalId = createElement("input", { value: camera.external_id ?? "", autocapitalize: "none" });
  return {
    fields: [createField("Name", name), ...field, createField("External ID", externalId, "Optional. The unit's ID in the dispatch system.")],
    readValues: () => ({ name: name.value, group: group.value, external_id: externalId.value }),
  };
}

/** @param {() => void} onChange */
export function openAddForm(onChange) {
  const { fields, readValues } = createCameraFields({ name: "", group: "" });
  const kind = createSelect(SOURCE_LABELS);
  const sourceRegion = createElement("div", { hidden: true });
  /** @type {ReturnType<typeof createSourceFields> | undefined} */
  let source;
  kind.onchange = () => {
    sourceRegion.hidden = kind.value === "agent";
    sourceRegion.replaceChildren((source ??= createSourceFields(undefined)).element);
    source.setKind(kind.value);
  };
  const submit = async () => {
    if (kind.value !== "agent") return addGatewayCamera({ ...readValues(), ...source?.readValues() }).then(onChange);
    const { added } = await requestJSON("POST", "/cameras", { cameras: [readValues()] }).catch((error) => {
      throw new Error(error.rows?.[0]?.message ?? error.message);
    });
    showStreamKey(added[0]);
    onChange();
  };
  openForm({ title: "Add camera", submitText: "Add", submit }, ...fields, createField("Video source", kind), sourceRegion);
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
  /** @param {(key: any) => void} showKey */
  const rotateKey = (showKey) => requestChange("POST", `/cameras/${camera.id}/rotate`, undefined, camera.revision).then(showKey).finally(onChange);
  if (camera.gateway?.kind === "pull") {
    const submit = () => rotateKey(() => showToast(`A gateway connects to ${camera.name} within seconds.`));
    return openForm({ title: `Resume ${camera.name}`, submitText: "Resume", submit }, "This ends the camera's revocation, and gateways pull it again.");
  }
  if (camera.gateway) {
    return openForm({ title: `New URLs for ${camera.name}`, submitText: "Issue URLs", submit: () => rotateKey(showPushUrls) },
      camera.state === "revoked" && createElement("p", { className: "warning-text" }, "This camera is revoked. New URLs end its revocation."),
      "The present URLs stop working at once. The camera cannot stream until it has a new one.");
  }
  const submit = () => rotateKey(showStreamKey);
  openForm({ title: `New key for ${camera.name}`, submitText: "Issue key", submit },
    camera.state === "revoked" && createElement("p", { className: "warning-text" }, "This camera is revoked. A new key ends its revocation."),
    "The camera cannot stream until it has the new key. It keeps its unsent footage and uploads it then.");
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

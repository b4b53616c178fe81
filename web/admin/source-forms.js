// The forms of cameras that push their video to a gateway, or from which a gateway pulls it.
import { createElement, lockDialog, openDialog, showToast } from "../lib/dom.js";
import { requestJSON } from "../lib/request.js";
import { createActions, createButton } from "./elements.js";
import { createField, openForm, trackEdits } from "./forms.js";
import { createPositionField } from "./position-field.js";

/** @import { Camera } from "./cameras.js" */

const PROTOCOL_LABELS = { rtmps: "RTMPS", srt: "SRT", whip: "WHIP", rtmp: "RTMP (not encrypted)" };

/**
 * Shows the URLs of a camera that pushes. The cluster does not keep their secret.
 * @param {{name: string, push_urls: Record<string, string>, pending?: boolean}} key
 */
export function showPushUrls({ name, push_urls: urls, pending }) {
  let isSaved = false;
  const markSaved = () => {
    isSaved = true;
    unlock();
  };
  const rows = Object.entries(PROTOCOL_LABELS).filter(([protocol]) => urls[protocol]).map(([protocol, label]) => {
    const copyButton = createButton("Copy", async () => {
      await navigator.clipboard.writeText(urls[protocol]);
      copyButton.textContent = "Copied";
      markSaved();
    });
    copyButton.ariaLabel = `Copy the ${label} URL`;
    return createElement("div", { className: "push-url" }, createElement("span", { className: "muted" }, label),
      createElement("code", { className: "secret", oncopy: markSaved }, urls[protocol]), copyButton);
  });
  const confirmDiscard = () => openForm({ title: "Close without copying?", submitText: "Discard", isDestructive: true, submit: async () => dialog.close() },
    "These URLs are not shown again. If you discard them, you must issue new ones.");
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(`Push URLs of ${name}`, createElement("div", { className: "stack" },
    createElement("p", {}, "Give one of these to the camera or its app. Each holds the camera's secret, and is not shown again.",
      pending && " An unreachable node may still accept the old secret."),
    ...rows, createActions(createButton("Done", () => (isSaved ? dialog.close() : confirmDiscard())))));
  const unlock = lockDialog(dialog);
}

/**
 * Returns the fields of a gateway camera's source.
 * @param {Camera["gateway"]} source That of a new camera is undefined.
 */
export function createSourceFields(source) {
  const url = createElement("input", { placeholder: source ? "Unchanged" : "rtsp://user:password@10.1.2.3/stream", spellcheck: false, autocapitalize: "none" });
  const urlField = createField("RTSP URL", url, "It must be in a network that a gateway's own file allows. It is not shown again.");
  const delay = createElement("input", { placeholder: "Not known", value: source?.source_delay ?? "" });
  const position = createPositionField(source?.position);
  /** @param {string} kind */
  const setKind = (kind) => {
    urlField.hidden = kind !== "pull";
    url.required = kind === "pull" && !source;
  };
  setKind(source?.kind ?? "");
  return {
    element: createElement("div", { className: "stack" }, urlField, ...position.fields,
      createField("Longest delay before the gateway (optional)", delay,
        "If you have measured it, such as 500ms. Otherwise the tile says “delay not known”, unless the protocol bounds it.")),
    setKind,
    readValues: () => ({ url: urlField.hidden ? "" : url.value.trim(), position: position.readPosition(), source_delay: delay.value.trim() }),
  };
}

/**
 * @param {{name: string, group: string}} camera With the values of createSourceFields.
 */
export async function addGatewayCamera(camera) {
  const key = await requestJSON("POST", "/gateway-cameras", camera);
  if (key.push_urls) showPushUrls(key);
  else showToast(`Added ${key.name}. A gateway connects to it within seconds.`);
}

/**
 * @param {Camera} camera
 * @param {() => void} onChange
 */
export async function openSourceForm(camera, onChange) {
  const { gateway: source, pull_address: address } = await requestJSON("GET", `/cameras/${camera.id}`);
  const { element, readValues } = createSourceFields(source);
  const readEdits = trackEdits(readValues);
  const submit = async () => {
    const edits = readEdits();
    const removals = { ...edits.source_delay === "" && { source_delay: "unknown" }, ..."position" in edits && !edits.position && { remove_position: true } };
    await requestJSON("PATCH", `/cameras/${camera.id}/source`, { ...edits, ...removals });
    onChange();
  };
  openForm({ title: `Source of ${camera.name}`, submitText: "Save", submit },
    address && createElement("p", { className: "wrap-anywhere" }, "Gateways pull it from ", createElement("strong", {}, address), "."), element);
}

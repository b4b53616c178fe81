// The dispatcher's side of a caller's link.
import { createElement, openDialog, setText, showToast } from "../lib/dom.js";
import { formatDateTime, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { describeCall } from "./camera-state.js";

/**
 * @import { Model } from "./console.js"
 * @typedef {{camera: number, name: string, group: string, url: string, qr_code: string, expires_at: string}} CallerLink
 */

const RENDER_INTERVAL_MS = 200;

/** @type {Map<number, CallerLink>} The links that this page has made, by camera. The cluster does not keep them. */
const createdLinks = new Map();
let isCreating = false;

/**
 * Makes a link, copies it, puts its tile on the wall, and shows it until the caller consents.
 * @param {Model} model
 */
export async function createCallerLink(model) {
  if (isCreating) return;
  isCreating = true;
  /** @type {CallerLink} */
  const link = await requestJSON("POST", "/caller-links", {}).finally(() => (isCreating = false));
  const { camera: id, name, group, expires_at: expiresAt } = link;
  createdLinks.set(id, link);
  model.directory.addCameras([{ id, name, group, state: "never_connected", caller: { expires_at: expiresAt, bound: false } }]);
  model.playback.returnToLive();
  model.layout.showCameras([id]);
  openCallerDialog(model, id, true);
}

/**
 * Shows the state of a caller's link, with the button that ends it.
 * @param {Model} model
 * @param {number} cameraId
 */
export function openCallerDialog({ directory }, cameraId, copiesLink = false) {
  const wasBound = Boolean(directory.getCamera(cameraId)?.caller?.bound);
  const link = wasBound ? undefined : createdLinks.get(cameraId);
  const [state, terms] = [createElement("p", { role: "status" }), createElement("p", { className: "muted" })];
  const errorText = createElement("p", { className: "error", role: "alert" });
  const copyButton = createElement("button", { type: "button", className: "primary" }, "Copy link");
  const copyLink = () => navigator.clipboard.writeText(link?.url ?? "").then(() => setText(copyButton, "Copied"));
  copyButton.onclick = () => copyLink().catch((error) => setText(errorText, formatError(error)));
  const endButton = createElement("button", { type: "button", className: "danger" }, wasBound ? "End the caller's video" : "End the link");
  endButton.onclick = async () => {
    endButton.disabled = true;
    await requestJSON("POST", `/cameras/${cameraId}/end-link`).then(() => dialog.close(), (error) => setText(errorText, formatError(error)));
    endButton.disabled = false;
  };
  const closeButton = createElement("button", { type: "button", onclick: () => dialog.close() }, "Close");
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(directory.getName(cameraId), createElement("div", { className: "stack" },
    createElement("div", { className: "link-code" },
      link && createElement("img", { src: link.qr_code, alt: "QR code of the link" }),
      createElement("div", { className: "stack" }, state, link && createElement("code", {}, link.url), terms)),
    errorText, createElement("div", { className: "actions" }, endButton, link && copyButton, closeButton)));
  (link ? copyButton : closeButton).focus();
  if (copiesLink) copyLink().catch(() => {}); // The browser may require a click, and the button is there for that.

  const render = () => {
    const camera = directory.getCamera(cameraId);
    if (!camera?.caller) return;
    const { bound: isBound, ended_at: endedAt, expires_at: expiresAt, created_by: creator } = camera.caller;
    if (endedAt || isBound !== wasBound) {
      dialog.close(); // It would hide the picture.
      showToast(endedAt ? `${camera.name}: ${describeCall(camera)}.` : `${camera.name} has agreed to share video.`);
    }
    setText(state, link
      ? "Send this link to the caller, or let them scan the code. It works on the first phone that agrees to share."
      : isBound ? "The caller has agreed to share video." : `No caller has used the link yet. Only the page on which ${creator} made it can show it.`);
    setText(terms, `It expires at ${formatDateTime(Date.parse(expiresAt))}. Everyone with the camera group “${camera.group}” can watch.`);
  };
  const timer = setInterval(render, RENDER_INTERVAL_MS);
  dialog.addEventListener("close", () => clearInterval(timer));
  render();
}

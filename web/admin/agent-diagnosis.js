import { createElement, openDialog } from "../lib/dom.js";
import { saveBlob } from "../lib/download.js";
import { formatCount } from "../lib/format.js";
import { requestFromOneNode, sendRequest } from "../lib/request.js";
import { createGroupSummary } from "./camera-groups.js";
import { createActions, createButton, createRegion } from "./elements.js";
import { openForm } from "./forms.js";

/** @typedef {import("./cameras.js").Camera} Camera */

const LOG_LINE_COUNT = 500;

/** @param {Camera} camera */
export function openLogDialog(camera) {
  const region = createRegion(async (signal) => {
    region.element.replaceChildren(createElement("p", { className: "muted", role: "status" }, "Fetching the log from the vehicle…"));
    const { text } = await requestFromOneNode(`/cameras/${camera.id}/agent-log?lines=${LOG_LINE_COUNT}`, signal);
    const log = createElement("pre", { className: "agent-log", tabIndex: 0 }, text || "The log is empty.");
    requestAnimationFrame(() => log.scrollTop = log.scrollHeight);
    return [log];
  });
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(`Log of ${camera.name}`, createElement("div", { className: "stack" }, region.element,
    createActions(createButton("Refresh", region.refresh), createButton("Close", () => dialog.close(), "primary"))));
}

/** @param {Camera[]} cameras */
export function openReportForm(cameras) {
  const progress = createElement("p", { className: "muted", role: "status", hidden: true }, "Fetching from the vehicles…");
  /** @param {AbortSignal} dismissal */
  const download = async (dismissal) => {
    progress.hidden = false;
    const response = await sendRequest("POST", "/agents/reports", { cameras: cameras.map(({ id }) => id) }, dismissal);
    const name = /filename="?([^";]+)/.exec(response.headers.get("Content-Disposition") ?? "")?.[1];
    saveBlob(await response.blob(), name ?? "fieldcam-support.zip");
  };
  const title = cameras.length === 1 ? `Support report of ${cameras[0].name}` : `Support reports of ${formatCount(cameras.length, "camera")}`;
  openForm({ title, submitText: "Download", isDismissible: true, submit: (dismissal) => download(dismissal).finally(() => progress.hidden = true) },
    createGroupSummary(cameras),
    createElement("p", {}, "The archive has each agent's status, settings and recent log, with no keys or passwords. It also says which agents could not be reached."),
    progress);
}

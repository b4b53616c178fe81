import { sleep } from "../lib/async.js";
import { createElement } from "../lib/dom.js";
import { describeProgress, formatRequestPath } from "../lib/footage-requests.js";
import { formatBytes, formatDateTime } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { includesRole } from "../lib/roles.js";
import { createActions, createButton, createHeading, createPagedRegion, createRegion, createTable, createTime, PAGE_SIZE } from "./elements.js";
import { openForm } from "./forms.js";
import { formatPeriod } from "./retention.js";
import { openGroupUploadForm, openRequestForm, POLICY_LABELS } from "./upload-forms.js";

/** @import { FootageRequest } from "../lib/footage-requests.js" */

const REFRESH_INTERVAL_MS = 2000;
/** @type {Record<string, string>} */
const ORIGIN_LABELS = { request: "Request", export: "Export", replay: "Replay", alert: "Alert" };

/** @param {import("./main.js").PageContext} context */
export function createUploadsPage(context) {
  const requests = createRequestRegion(context);
  return [
    createHeading("Uploads", "A group's policy says when its cameras use cellular data. A camera's override is on the Cameras page."),
    createGroupRegion(context.isAdministrator),
    createElement("div", { className: "row section-heading" }, createElement("h2", {}, "Footage requests"),
      createButton("Request footage", () => openRequestForm(requests.refresh), "primary")),
    requests.element,
  ];
}

/** @param {boolean} isAdministrator */
function createGroupRegion(isAdministrator) {
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{groups: import("./upload-forms.js").Group[]}} */
    const { groups } = await requestJSON("GET", "/groups", undefined, signal);
    return [createTable(groups, "No camera groups yet. A group exists once it has a camera.", {
      Group: (group) => group.name,
      Cameras: (group) => group.camera_count.toLocaleString(),
      Policy: ({ upload }) => POLICY_LABELS[upload.effective.policy],
      "Upload within": ({ upload }) => formatPeriod(upload.effective.upload_within_s),
      "Monthly budget of each modem": ({ upload }) => (upload.effective.modem_budget_bytes ? formatBytes(upload.effective.modem_budget_bytes) : "None"),
      "": (group) => isAdministrator && createActions(createButton("Change", () => openGroupUploadForm(group, refresh))),
    })];
  });
  return element;
}

/** @param {import("./main.js").PageContext} context */
function createRequestRegion({ session, signal: pageSignal }) {
  const mayCancel = (/** @type {FootageRequest} */ request) =>
    request.state !== "complete" && (includesRole(session.user.role, "supervisor") || request.requested_by === session.user.name);
  const region = createPagedRegion("request", async (offset, signal) => {
    /** @type {{requests: FootageRequest[], total_count: number}} */
    const list = await requestJSON("GET", `/footage-requests?offset=${offset}&limit=${PAGE_SIZE}`, undefined, signal);
    const table = createTable(list.requests, "No open or recent requests. Replaying or exporting footage that is on a camera requests it too.", {
      Camera: (request) => request.camera_name,
      Start: (request) => createTime(request.start),
      End: (request) => createTime(request.end),
      By: (request) => `${request.requested_by} (${ORIGIN_LABELS[request.origin] ?? request.origin})`,
      Progress: describeProgress,
      "": (request) => mayCancel(request) && createActions(createButton("Cancel", () => openCancelForm(request, region.refresh))),
    });
    return { table, totalCount: list.total_count };
  });
  (async () => {
    for (await sleep(REFRESH_INTERVAL_MS); !pageSignal.aborted; await sleep(REFRESH_INTERVAL_MS)) await region.refresh();
  })();
  return region;
}

/** @param {FootageRequest} request @param {() => void} onChange */
function openCancelForm(request, onChange) {
  const submit = () => requestJSON("DELETE", formatRequestPath(request)).then(onChange);
  openForm({ title: `Cancel a request to ${request.camera_name}`, submitText: "Cancel request", submit },
    `The rest of ${formatDateTime(request.start)} to ${formatDateTime(request.end)} stays on the camera, and uploads with its backlog.`);
}

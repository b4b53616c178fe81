// Share links as a supervisor sees them, on the wall and under Administration.
import { createActions, createBadge, createButton, createPagedRegion, createTable, createTime, PAGE_SIZE } from "../admin/elements.js";
import { createField, openForm } from "../admin/forms.js";
import { setCameraName } from "./camera-name.js";
import { createElement, openDialog, setText } from "./dom.js";
import { formatDateTime, formatError } from "./format.js";
import { requestJSON } from "./request.js";
import { createFuturePreview, createPeriodPreview, createTimeInput, parseFutureInput, parsePeriodInputs, TIME_ZONE } from "./typed-time.js";

/**
 * @typedef {import("../share/page.js").GuestSession & {id: string, camera_names: string[], state: keyof typeof STATE_BADGES,
 *   has_passcode: boolean, created_by: string, revoked_by?: string, url: string, qr_code: string}} ShareLink
 */

const STATE_BADGES = /** @type {const} */ ({ active: ["Active", "success"], suspended: ["Suspended", "warning"], expired: ["Expired", ""], revoked: ["Revoked", "danger"] });

/** @param {ShareLink} link */
function describeContent({ omit_live: omitsLive, period, audio, has_passcode: hasPasscode }) {
  return [!omitsLive && "live", period && `recording from ${formatDateTime(period.start)} to ${formatDateTime(period.end)}`, audio && "sound", hasPasscode && "with a passcode"]
    .filter(Boolean).join(", ");
}

/**
 * Opens the form that creates a link, and then shows it.
 * @param {{id: number, name: string, isChosen: boolean}[]} cameras
 * @param {import("./time-range.js").TimeRange | undefined} period Without it, the form starts with live video only.
 */
export function openShareForm(cameras, period) {
  const createCheckbox = (/** @type {boolean} */ checked) => createElement("input", { type: "checkbox", checked });
  const createOption = (/** @type {HTMLElement} */ checkbox, /** @type {Node | string} */ text) => createElement("label", { className: "inline" }, checkbox, text);
  const checkboxes = cameras.map(({ isChosen }) => createCheckbox(isChosen));
  const [hasLive, hasRecording, hasSound] = [true, period !== undefined, false].map(createCheckbox);
  const [start, end] = [period?.start, period?.end].map(createTimeInput);
  const title = createElement("input", { maxLength: 100 });
  const expiry = Object.assign(createTimeInput(), { value: "2 hours", placeholder: "2 hours", required: true });
  const passcode = createElement("input", { minLength: 6, maxLength: 64, autocapitalize: "none", spellcheck: false });
  const periodFields = createElement("div", { className: "stack", hidden: !period },
    createElement("div", { className: "columns" }, createField(`Start (${TIME_ZONE})`, start), createField("End", end)), createPeriodPreview(start, end));
  hasRecording.onchange = () => (periodFields.hidden = !hasRecording.checked);
  const submit = async () => {
    const cameraIds = cameras.filter((_, index) => checkboxes[index].checked).map(({ id }) => id);
    if (cameraIds.length === 0) throw new Error("Select at least one camera.");
    if (!hasLive.checked && !hasRecording.checked) throw new Error("Select live video, a recording, or both.");
    const sharedPeriod = hasRecording.checked ? await parsePeriodInputs(start, end) : undefined;
    if (sharedPeriod && !(sharedPeriod.start && sharedPeriod.end)) throw new Error("Enter the start and the end of the recording.");
    showNewLink(await requestJSON("POST", "/share-links", {
      cameras: cameraIds,
      title: title.value,
      expires_at: await parseFutureInput(expiry),
      period: sharedPeriod,
      omit_live: !hasLive.checked,
      audio: hasSound.checked,
      passcode: passcode.value,
    }));
  };
  openForm({ title: "Share with someone who has no account", submitText: "Create link", submit },
    createElement("fieldset", { className: "columns camera-choice" }, createElement("legend", {}, "Cameras"),
      ...cameras.map(({ name }, index) => createOption(checkboxes[index], setCameraName(createElement("span"), name)))),
    createElement("fieldset", { className: "row" }, createElement("legend", {}, "The link shows"),
      createOption(hasLive, "Live video"), createOption(hasRecording, "A recording"), createOption(hasSound, "Sound")),
    periodFields,
    createElement("div", { className: "columns" }, createField("Ends in, or at", expiry), createField("Passcode (optional)", passcode)), createFuturePreview(expiry),
    createField("Title (optional)", title, "A guest sees only this text: no camera name, position or alert. Each use is audited."));
}

/** @param {ShareLink} link */
function showNewLink(link) {
  const errorText = createElement("p", { className: "error", role: "alert" });
  /** @type {(text: string, content: string, className?: "primary") => HTMLButtonElement} */
  const createCopyButton = (text, content, className) => {
    const button = createButton(text, () => navigator.clipboard.writeText(content)
      .then(() => setText(button, "Copied"), (error) => setText(errorText, formatError(error))), className);
    return button;
  };
  /** @type {HTMLDialogElement} */
  const dialog = openDialog("Share link", createElement("div", { className: "stack" },
    createElement("div", { className: "link-code" },
      createElement("img", { src: link.qr_code, alt: "QR code of the link" }),
      createElement("div", { className: "stack" },
        createElement("p", {}, `Send this link, or have the code scanned. It is not shown again.${link.has_passcode ? " Give the passcode separately." : ""}`),
        createElement("code", {}, link.url),
        createElement("p", { className: "muted" }, `${link.camera_names.join(", ")}: ${describeContent(link)}, until ${formatDateTime(link.expires_at)}.`))),
    errorText,
    createActions(createCopyButton("Copy HTML to embed", `<iframe src="${link.url}" width="640" height="440" title="Shared video"></iframe>`),
      createCopyButton("Copy link", link.url, "primary"), createButton("Close", () => dialog.close()))));
}

/**
 * Returns a region with a table of links, each of which can be revoked.
 * @param {number} [cameraId] Selects the working links of one camera.
 */
export function createShareLinkRegion(cameraId) {
  const { element, refresh } = createPagedRegion("link", async (offset, signal) => {
    /** @type {{links: ShareLink[]}} */
    const { links } = await requestJSON("GET", `/share-links?camera=${cameraId ?? ""}`, undefined, signal);
    const listed = links.filter(({ state }) => !cameraId || state === "active");
    const table = createTable(listed.slice(offset, offset + PAGE_SIZE), "No share links.", {
      Link: ({ id, title }) => createElement("div", {}, title && createElement("div", {}, title), createElement("code", { className: "muted" }, id)),
      ...!cameraId && { Cameras: (/** @type {ShareLink} */ link) => link.camera_names.join(", ") },
      Shows: describeContent,
      Until: (link) => createTime(link.expires_at),
      By: (link) => link.created_by,
      ...!cameraId && { State: (/** @type {ShareLink} */ { state }) => createBadge(STATE_BADGES[state][0], STATE_BADGES[state][1]) },
      "": (link) => ["active", "suspended"].includes(link.state) && createActions(createButton("Revoke", () => openRevokeForm(link, refresh), "danger")),
    });
    return { table, totalCount: listed.length };
  });
  return element;
}

/**
 * @param {ShareLink} link
 * @param {() => void} onChange
 */
function openRevokeForm(link, onChange) {
  const submit = () => requestJSON("DELETE", `/share-links/${link.id}`).finally(onChange);
  openForm({ title: `Revoke ${link.title || link.id}`, submitText: "Revoke link", isDestructive: true, submit },
    `Everyone who has this link loses the video of ${link.camera_names.join(", ") || "its cameras"} at once.`);
}

/** @param {{id: number, name: string}} camera */
export function openShareLinkList({ id, name }) {
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(`Share links of ${name}`,
    createElement("div", { className: "stack" }, createShareLinkRegion(id), createActions(Object.assign(createButton("Close", () => dialog.close()), { autofocus: true }))));
  dialog.classList.add("wide");
}

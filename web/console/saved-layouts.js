import { createActions, createButton, createErrorText, createRegion, createTable } from "../admin/elements.js";
import { createElement, openDialog, showToast } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";

/** @typedef {{name: string, cameras: number[], enlarged?: number}} SavedLayout */

/**
 * Opens the list of the account's layouts, with the form that saves the present wall.
 * @param {import("./console.js").Model} model
 */
export function openLayoutDialog({ directory, layout }) {
  const errorRegion = createElement("div");
  /** @param {unknown} error */
  const showError = (error) => errorRegion.replaceChildren(createErrorText(error));
  /** @param {SavedLayout} saved */
  const openLayout = ({ cameras, enlarged = 0 }) => {
    layout.update({ cameraIds: cameras, selectedId: enlarged || cameras[0], enlargedId: enlarged });
    dialog.close();
  };
  const name = createElement("input", { required: true, autofocus: true, maxLength: 60, ariaLabel: "Name of the layout", placeholder: "Name for the present wall" });
  const saveButton = createElement("button", { disabled: layout.cameraIds.length === 0 }, "Save");
  /** @type {SavedLayout[]} */
  let layouts = [];
  const renderButton = () => {
    saveButton.textContent = layouts.some((saved) => saved.name.toLowerCase() === name.value.trim().toLowerCase()) ? "Replace" : "Save";
  };
  name.oninput = renderButton;
  const { element, refresh } = createRegion(async (signal) => {
    ({ layouts } = await requestJSON("GET", "/layouts", undefined, signal));
    renderButton();
    return [createTable(layouts, "You have saved no layout. A layout is available wherever you sign in.", {
      Name: (saved) => saved.name,
      Feeds: (saved) => String(saved.cameras.length),
      "": (saved) => createActions(createButton("Open", () => openLayout(saved), "primary"),
        createButton("Delete", () => requestJSON("DELETE", `/layouts?${new URLSearchParams({ name: saved.name })}`).then(refresh, showError), "danger")),
    })];
  });
  const form = createElement("form", { className: "row layout-form" }, name, saveButton, createButton("Close", () => dialog.close()));
  form.onsubmit = (event) => {
    event.preventDefault();
    const cameras = layout.cameraIds.filter((id) => directory.getCamera(id));
    requestJSON("POST", "/layouts", { name: name.value, cameras, enlarged: cameras.includes(layout.enlargedId) ? layout.enlargedId : 0 }).then(() => {
      dialog.close();
      showToast(`Saved ${formatCount(cameras.length, "feed")} as “${name.value.trim()}”.`);
    }, showError);
  };
  /** @type {HTMLDialogElement} */
  const dialog = openDialog("Saved layouts", createElement("div", { className: "stack" }, element, errorRegion, form));
}

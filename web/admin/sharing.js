import { createElement } from "../lib/dom.js";
import { requestJSON } from "../lib/request.js";
import { createShareLinkRegion } from "../lib/share-links.js";
import { createActions, createButton, createHeading, createRegion, createTable, createTime } from "./elements.js";
import { createField, openForm } from "./forms.js";

/** @param {import("./main.js").PageContext} context */
export function createSharingPage({ isAdministrator }) {
  return [
    createHeading("Share links", "A link shows some cameras to someone who has no account. Create one with “Share” on the video wall. It is suspended while its creator is not a supervisor."),
    createShareLinkRegion(),
    ...isAdministrator ? createOriginSection() : [],
  ];
}

function createOriginSection() {
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{origins: {origin: string, created_by: string, created_at: string}[]}} */
    const { origins } = await requestJSON("GET", "/origins", undefined, signal);
    return [createTable(origins, "No origin is listed.", {
      Origin: ({ origin }) => origin,
      Added: (entry) => createTime(entry.created_at),
      By: (entry) => entry.created_by,
      "": ({ origin }) => createActions(createButton("Remove", () => openRemoveForm(origin, refresh), "danger")),
    })];
  });
  return [
    createHeading("Other systems' pages", "A page from one of these origins can embed a share link, and call the API with a token.",
      createButton("Add origin", () => openAddForm(refresh), "primary")),
    element,
  ];
}

/** @param {() => void} onChange */
function openAddForm(onChange) {
  const origin = createElement("input", { required: true, placeholder: "https://cad.example", autocapitalize: "none", spellcheck: false });
  const submit = () => requestJSON("POST", "/origins", { origin: origin.value }).finally(onChange);
  openForm({ title: "Add origin", submitText: "Add", submit }, createField("Origin", origin, "The scheme, host and port of the other system's page, with no path."));
}

/**
 * @param {string} origin
 * @param {() => void} onChange
 */
function openRemoveForm(origin, onChange) {
  const submit = () => requestJSON("DELETE", `/origins?${new URLSearchParams({ origin })}`).finally(onChange);
  openForm({ title: `Remove ${origin}`, submitText: "Remove origin", isDestructive: true, submit },
    "Its pages can no longer call the API or load a share link. To end a stream that is open, revoke its link or token.");
}

import { createField, openForm } from "../admin/forms.js";
import { createElement } from "./dom.js";
import { formatDateTime } from "./format.js";
import { requestJSON } from "./request.js";

const MAX_TEXT_LENGTH = 200;

/**
 * @param {{id: number, name: string}} camera
 * @param {number} time The moment to mark, in Unix milliseconds.
 * @param {() => void} onAdded
 */
export function openBookmarkForm(camera, time, onAdded) {
  const text = createElement("input", { maxLength: MAX_TEXT_LENGTH });
  const bookmark = { kind: "bookmark", time: new Date(time).toISOString(), idempotency_key: crypto.randomUUID() };
  const submit = () => requestJSON("POST", `/cameras/${camera.id}/events`, { ...bookmark, text: text.value.trim() }).then(onAdded);
  openForm({ title: `Bookmark ${camera.name}`, submitText: "Add bookmark", submit },
    formatDateTime(time), createField("Note (optional)", text));
}

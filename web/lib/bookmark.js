import { createField, openForm } from "../admin/forms.js";
import { createElement } from "./dom.js";
import { formatDateTime } from "./format.js";
import { sendRequest } from "./request.js";

const MAX_TEXT_LENGTH = 200;

/**
 * @param {{id: number, name: string}} camera
 * @param {number} time The moment to mark, in Unix milliseconds.
 * @param {() => void} onAdded
 */
export function openBookmarkForm(camera, time, onAdded) {
  const text = createElement("input", { maxLength: MAX_TEXT_LENGTH });
  /** @type {Map<string, string>} A request whose response was lost may have stored its note, so each note has its own idempotency key. */
  const keyByNote = new Map();
  const submit = async () => {
    const note = text.value.trim();
    if (!keyByNote.has(note)) keyByNote.set(note, crypto.randomUUID());
    const event = { kind: "bookmark", time: new Date(time).toISOString(), text: note, idempotency_key: keyByNote.get(note) };
    await sendRequest("POST", `/cameras/${camera.id}/events`, event, undefined, { isIdempotent: true });
    onAdded();
  };
  openForm({ title: `Bookmark ${camera.name}`, submitText: "Add bookmark", isDismissible: true, submit },
    formatDateTime(time), createField("Note (optional)", text));
}

import { createElement } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { RequestError, requestJSON } from "../lib/request.js";
import { openForm } from "./forms.js";

/**
 * Sends a change. If it would delete footage, a second form says how much and asks for confirmation.
 * @param {{method: string, path: string, body?: object}} request
 * @param {() => void} onChange
 */
export async function requestPolicyChange({ method, path, body }, onChange) {
  await requestJSON(method, path, body).then(onChange, (error) => {
    if (!(error instanceof RequestError && error.deletion)) throw error;
    const submit = () => requestJSON(method, `${path}?confirm_deletion=true`, body).then(onChange);
    // The checkbox keeps a repeated click or Enter key on the first form from confirming this one.
    openForm({ title: "This change deletes footage", submitText: "Delete footage", isDestructive: true, submit },
      createElement("p", {}, `${formatError(error).replace(/^./, (letter) => letter.toUpperCase())}.`),
      createElement("label", { className: "inline" }, createElement("input", { type: "checkbox", required: true }), "I understand that this cannot be undone"));
  });
}

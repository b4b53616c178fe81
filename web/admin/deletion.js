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
  const requestConfirmation = (/** @type {unknown} */ error) => {
    if (!(error instanceof RequestError && error.deletion)) throw error;
    // With the token, a change of the holds or periods since this estimate gives a new estimate.
    const token = "token" in error.deletion ? `&deletion_token=${error.deletion.token}` : "";
    const submit = () => requestJSON(method, `${path}?confirm_deletion=true${token}`, body).then(onChange, requestConfirmation);
    // The checkbox keeps a repeated click or Enter key on the first form from confirming this one.
    openForm({ title: "This change deletes footage", submitText: "Delete footage", isDestructive: true, submit },
      createElement("p", {}, `${formatError(error).replace(/^./, (letter) => letter.toUpperCase())}.`),
      createElement("label", { className: "inline" }, createElement("input", { type: "checkbox", required: true }), "I understand that this cannot be undone"));
  };
  await requestJSON(method, path, body).then(onChange, requestConfirmation);
}

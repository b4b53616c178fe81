import { createElement, showToast } from "../lib/dom.js";
import { requestSession } from "../lib/request.js";
import { createButton, createHeading, createTable, createTime } from "./elements.js";
import { createField, openForm } from "./forms.js";
import { ACCOUNT_COLUMNS } from "./grants.js";
import { PASSWORD_HINT } from "./users.js";

/** @param {import("./main.js").PageContext} context */
export function createAccountPage({ session }) {
  return [
    createHeading("Your account", "An administrator sets your role and camera groups.",
      session.has_password && createButton("Change password", openPasswordForm, "primary")),
    createTable([session.user], "", { ...ACCOUNT_COLUMNS, "Session ends": () => createTime(session.expires_at) }),
  ];
}

function openPasswordForm() {
  const current = createElement("input", { type: "password", autocomplete: "current-password", required: true });
  const replacement = createElement("input", { type: "password", autocomplete: "new-password", required: true });
  const confirmation = createElement("input", { type: "password", autocomplete: "new-password", required: true });
  const submit = async () => {
    if (replacement.value !== confirmation.value) throw new Error("The new password and its confirmation differ.");
    await requestSession("PUT", "/session/password", { current_password: current.value, new_password: replacement.value });
    showToast("Your password was changed, and your other sessions have ended.");
  };
  openForm({ title: "Change password", submitText: "Change", submit },
    createField("Current password", current), createField("New password", replacement, PASSWORD_HINT),
    createField("Confirmation", confirmation));
}

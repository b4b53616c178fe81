import { createElement } from "../lib/dom.js";
import { requestChange, requestJSON, requestList } from "../lib/request.js";
import { createFuturePreview, createTimeInput, parseFutureInput, TIME_ZONE } from "../lib/typed-time.js";
import { createActions, createBadge, createButton, createHeading, createRegion, createTable, createTime } from "./elements.js";
import { createField, openForm, showSecret } from "./forms.js";
import { ACCOUNT_COLUMNS, createGrantFields } from "./grants.js";

/**
 * @typedef {import("./grants.js").Grant
 *   & {name: string, created_by: string, created_at: string, expires_at?: string, expired?: boolean, revision: string}} Token
 */

/** @param {import("./main.js").PageContext} context */
export function createTokensPage({ session }) {
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{tokens: Token[]}} */
    const { tokens } = await requestList("/tokens", "tokens", signal);
    return [createTable(tokens, "No API tokens.", {
      ...ACCOUNT_COLUMNS,
      Created: (token) => createTime(token.created_at),
      By: (token) => token.created_by,
      Expires: (token) => createTime(token.expires_at) ?? "Never",
      State: (token) => (token.expired ? createBadge("Expired", "danger") : createBadge("Valid", "success")),
      "": (token) => createActions(createButton("Revoke", () => openRevokeForm(token, refresh), "danger")),
    })];
  });
  return [
    createHeading("API tokens", "A token is an account for a program. It stays valid if its creator is disabled.",
      createButton("Create token", () => openCreateForm(session.user.groups, refresh), "primary")),
    element,
  ];
}

/**
 * @param {string[]} groups The groups that the administrator may grant.
 * @param {() => void} onChange
 */
function openCreateForm(groups, onChange) {
  const name = createElement("input", { required: true, autocapitalize: "none" });
  const expiry = createTimeInput();
  expiry.placeholder = "in 90 days";
  const { fields, readGrant, announceWarning } = createGrantFields({ role: "viewer", groups });
  const submit = async () => {
    const expiresAt = await parseFutureInput(expiry) || undefined;
    const token = await requestJSON("POST", "/tokens", { name: name.value, expires_at: expiresAt, ...readGrant() });
    const description = "Store this token safely. It is not shown again.";
    showSecret({ title: `API token ${token.name}`, description, secret: token.secret, fileName: `${token.name}.token` });
    announceWarning();
    onChange();
  };
  openForm({ title: "Create token", submitText: "Create", submit },
    createField("Name", name), ...fields, createField(`Expires (optional, ${TIME_ZONE})`, expiry), createFuturePreview(expiry));
}

/**
 * @param {Token} token
 * @param {() => void} onChange
 */
function openRevokeForm(token, onChange) {
  const submit = () => requestChange("DELETE", `/tokens/${encodeURIComponent(token.name)}`, undefined, token.revision).finally(onChange);
  openForm({ title: `Revoke ${token.name}`, submitText: "Revoke token", isDestructive: true, submit },
    "Programs that use this token lose access at once.");
}

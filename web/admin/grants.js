import { createElement } from "../lib/dom.js";
import { createField, createSelect, splitList } from "./forms.js";

/** @typedef {{role: string, groups: string[]}} Grant */

const ROLE_LABELS = {
  viewer: "Viewer: live video and replay",
  supervisor: "Supervisor: also export, holds, revocation and approval",
  administrator: "Administrator: also cameras, users, retention and audit",
};

/** @type {Record<string, (account: Grant & {name: string}) => string>} */
export const ACCOUNT_COLUMNS = {
  Name: (account) => account.name,
  Role: (account) => account.role,
  "Camera groups": ({ groups }) => (groups.includes("*") ? "All groups" : groups.join(", ") || "None"),
};

/** @param {Grant} grant The initial values. */
export function createGrantFields(grant) {
  const role = createSelect(ROLE_LABELS, grant.role);
  const groups = createElement("input", { value: grant.groups.join(", ") });
  return {
    fields: [createField("Role", role), createField("Camera groups", groups, "Separate groups with commas. * means all groups; empty means no cameras.")],
    readGrant: () => ({ role: role.value, groups: splitList(groups.value, ",") }),
  };
}

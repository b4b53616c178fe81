import { createElement, setText, showToast } from "../lib/dom.js";
import { requestJSON } from "../lib/request.js";
import { createField, createSelect, splitList } from "./forms.js";

/** @typedef {{role: string, groups: string[]}} Grant */

const ROLE_LABELS = {
  viewer: "Viewer: live video and replay",
  dispatcher: "Dispatcher: also talk to units",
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
  const readGrant = () => ({ role: role.value, groups: splitList(groups.value, ",") });
  const warning = createElement("p", { className: "warning-text", role: "status" });
  /** @type {Promise<{groups: {name: string}[]} | undefined>} */
  const groupList = requestJSON("GET", "/groups").catch(() => undefined);
  // An unknown group is no error, because an account may be created before its cameras.
  const findWarning = async () => {
    const known = (await groupList)?.groups.map((group) => group.name);
    const unknown = readGrant().groups.filter((name) => known && name !== "*" && !known.includes(name.toLowerCase()));
    return unknown.map((name) => `Group “${name}” has no cameras.`).join(" ");
  };
  groups.oninput = async () => setText(warning, await findWarning());
  const hint = "Separate groups with commas. * means all groups; empty means no cameras.";
  return {
    fields: [createField("Role", role), createField("Camera groups", groups, hint), warning],
    readGrant,
    announceWarning: () => findWarning().then((text) => text && showToast(`${text} Check the spelling.`)),
  };
}

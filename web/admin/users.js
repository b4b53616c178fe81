import { createElement, showToast } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { createOutdatedError, requestChange, requestJSON, requestList } from "../lib/request.js";
import { createActions, createBadge, createButton, createHeading, createRegion, createTable } from "./elements.js";
import { createField, openForm, trackEdits } from "./forms.js";
import { ACCOUNT_COLUMNS, createGrantFields } from "./grants.js";

/** @typedef {import("./grants.js").Grant & {name: string, disabled: boolean, single_sign_on: boolean, created_at: string, revision: string}} User */

export const PASSWORD_HINT = "At least 12 characters.";

/** @param {import("./main.js").PageContext} context */
export function createUsersPage({ session }) {
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{users: User[]}} */
    const { users } = await requestList("/users", "users", signal);
    return [createTable(users, "No users.", {
      ...ACCOUNT_COLUMNS,
      "Sign-in": (user) => (user.single_sign_on ? "Single sign-on" : "Password"),
      State: (user) => (user.disabled ? createBadge("Disabled", "danger") : createBadge("Enabled", "success")),
      "": (user) => user.name !== session.user.name && createUserActions(user, refresh),
    })];
  });
  return [
    createHeading("Users", "Disabling a user ends their sessions and open feeds on every node.",
      createButton("Add user", () => openAddForm(session.user.groups, refresh), "primary")),
    element,
  ];
}

/**
 * Returns the present state of a listed user. An update keeps what others have changed in the same account, but must
 * not reach another account that has taken its name.
 * @param {User} user
 */
async function reloadUser(user) {
  /** @type {{users: User[]}} */
  const { users } = await requestList("/users", "users");
  const present = users.find(({ name, created_at: createdAt }) => name === user.name && createdAt === user.created_at);
  if (!present) throw createOutdatedError();
  return present;
}

/**
 * @param {User} user
 * @param {() => void} onChange
 */
function createUserActions(user, onChange) {
  const path = `/users/${encodeURIComponent(user.name)}`;
  /** @param {(present: User) => object} buildUpdate */
  const updateUser = (buildUpdate) => reloadUser(user).then((present) => requestChange("PATCH", path, buildUpdate(present), present.revision)).finally(onChange);
  const deleteUser = () => requestChange("DELETE", path, undefined, user.revision).finally(onChange);
  const deletionNote = user.single_sign_on
    ? "The account returns at the user's next single sign-on. Disable it to keep the user out."
    : "The user's sessions end. The audit log keeps the user's actions.";
  return createActions(
    !user.single_sign_on && createButton("Edit", () => openEditForm(user, updateUser)),
    createButton(user.disabled ? "Enable" : "Disable",
      () => updateUser(() => ({ disabled: !user.disabled })).catch((error) => showToast(formatError(error)))),
    createButton("Delete", () => openForm({ title: `Delete ${user.name}`, submitText: "Delete user", isDestructive: true,
      submit: deleteUser }, deletionNote), "danger"));
}

/**
 * @param {string[]} groups The groups that the administrator may grant.
 * @param {() => void} onChange
 */
function openAddForm(groups, onChange) {
  const name = createElement("input", { required: true, autocapitalize: "none" });
  const password = createElement("input", { type: "password", autocomplete: "new-password", required: true });
  const { fields, readGrant, announceWarning } = createGrantFields({ role: "viewer", groups });
  const submit = () => requestJSON("POST", "/users", { name: name.value, password: password.value, ...readGrant() })
    .then(announceWarning).then(onChange);
  openForm({ title: "Add user", submitText: "Add", submit }, createField("Username", name),
    createField("Password", password, PASSWORD_HINT), ...fields);
}

/**
 * @param {User} user
 * @param {(buildUpdate: (present: User) => object) => Promise<void>} updateUser
 */
function openEditForm(user, updateUser) {
  const password = createElement("input", { type: "password", autocomplete: "new-password" });
  const { fields, readGrant, announceWarning } = createGrantFields(user);
  const readEdits = trackEdits(() => ({ password: password.value, ...readGrant() }));
  let shownGroups = user.groups;
  /** @param {User} present */
  const buildUpdate = (present) => {
    const edits = readEdits();
    if (edits.groups && String(present.groups) !== String(shownGroups)) {
      shownGroups = present.groups;
      throw new Error(`Meanwhile someone has changed the camera groups to “${shownGroups.join(", ")}”. Save again to replace them with yours.`);
    }
    return edits;
  };
  const submit = () => updateUser(buildUpdate).then(announceWarning);
  openForm({ title: `Edit ${user.name}`, submitText: "Save", submit },
    ...fields, createField("New password (optional)", password, `${PASSWORD_HINT} A new password ends the user's sessions.`));
}

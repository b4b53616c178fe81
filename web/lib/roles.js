/** Each role includes the permissions of those before it. */
const ROLES_BY_RANK = ["viewer", "dispatcher", "supervisor", "administrator"];

/** @param {string} role @param {string} required */
export function includesRole(role, required) {
  return ROLES_BY_RANK.indexOf(role) >= ROLES_BY_RANK.indexOf(required);
}

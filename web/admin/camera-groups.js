import { createElement } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createField } from "./forms.js";

const MAX_NAMED_GROUPS = 12;

/**
 * Returns a paragraph that says how many of cameras each group has.
 * @param {{group: string}[]} cameras
 */
export function createGroupSummary(cameras) {
  const groups = [...Map.groupBy(cameras, (camera) => camera.group)]
    .sort(([a], [b]) => a.localeCompare(b, undefined, { numeric: true }))
    .map(([group, members]) => `${group} (${members.length.toLocaleString()})`);
  const otherCount = groups.length - MAX_NAMED_GROUPS;
  const others = otherCount > 0 ? ` and ${formatCount(otherCount, "more group")}` : "";
  return createElement("p", { className: "wrap-anywhere" }, groups.length === 1 ? "Group: " : "Groups: ",
    createElement("strong", {}, groups.slice(0, MAX_NAMED_GROUPS).join(", ") + others));
}

/** @returns {Promise<{name: string, camera_count: number}[]>} */
export async function listGroups() {
  return (await requestJSON("GET", "/groups")).groups;
}

/**
 * Returns an input that suggests the existing groups.
 * @param {string} label
 * @param {string} value
 */
export function createGroupField(label, value) {
  const input = createElement("input", { value });
  const suggestions = createElement("datalist", { id: "camera-groups" });
  input.setAttribute("list", suggestions.id);
  listGroups().then((groups) => suggestions.append(...groups.map(({ name }) => new Option(name))), () => suggestions.remove());
  return { field: [createField(label, input), suggestions], input };
}

import { createElement } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { BATCH_SIZE } from "./camera-batches.js";
import { createGroupSummary } from "./camera-groups.js";
import { createButton, createProgress, createRegion } from "./elements.js";
import { openForm, showSecret } from "./forms.js";

/** @typedef {{id: number, name: string, group: string}} NamedCamera */
/** @typedef {NamedCamera & {stream_key: string}} CameraKey */

const AWAITED_NAMES_KEY = "fieldcam.awaited-keys";

/** @type {Set<string>} The cameras that an import of this window was to add, and whose keys have not arrived. */
const awaitedNames = new Set(sessionStorage.getItem(AWAITED_NAMES_KEY)?.split("\n").filter(Boolean));

function saveAwaitedNames() {
  try {
    sessionStorage.setItem(AWAITED_NAMES_KEY, [...awaitedNames].join("\n"));
  } catch {
    // Beyond the browser's quota, the names last until the page is reloaded.
  }
}

/**
 * Notes that a request is about to add cameras.
 * @param {Iterable<string>} names
 * @returns {() => void} Undoes that, for a request that was refused.
 */
export function awaitKeys(names) {
  const added = [...names].filter((name) => !awaitedNames.has(name));
  for (const name of added) awaitedNames.add(name);
  saveAwaitedNames();
  return () => forgetNames(added);
}

/** @param {string[]} names */
function forgetNames(names) {
  for (const name of names) awaitedNames.delete(name);
  saveAwaitedNames();
}

/** @param {string} name */
export function isKeyAwaited(name) {
  return awaitedNames.has(name);
}

/** Returns a region that warns of the imported cameras whose keys have not arrived, until they are reissued or dismissed. */
export function createUndeliveredWarning() {
  const region = createRegion(async (signal) => {
    if (awaitedNames.size === 0) return [];
    /** @type {{cameras: NamedCamera[]}} */
    const list = await requestJSON("GET", "/cameras?state=never_connected", undefined, signal);
    const cameras = list.cameras.filter(({ name }) => awaitedNames.has(name));
    if (cameras.length === 0) return [];
    const dismiss = () => {
      forgetNames([...awaitedNames]);
      region.refresh();
    };
    return [createElement("div", { className: "row" },
      createElement("p", { className: "warning-text", role: "alert" },
        `An import has added ${formatCount(cameras.length, "camera")} without delivering their stream keys.`),
      createButton(`Reissue ${formatCount(cameras.length, "undelivered key")}`, () => openReissueForm(cameras, region.refresh), "primary"),
      createButton("Dismiss", dismiss))];
  });
  return region;
}

/**
 * @param {{id: number, group: string}[]} cameras
 * @param {() => void} onChange
 */
export function openReissueForm(cameras, onChange) {
  let remainingIds = cameras.map((camera) => camera.id);
  const progress = createProgress("done");
  const submit = async () => {
    /** @type {CameraKey[]} */
    const keys = [];
    try {
      for (let offset = 0; offset < remainingIds.length; offset += BATCH_SIZE) {
        if (remainingIds.length > BATCH_SIZE) progress.show(offset, remainingIds.length);
        const result = await requestJSON("POST", "/cameras/reissue-keys", { cameras: remainingIds.slice(offset, offset + BATCH_SIZE) });
        keys.push(...result.keys);
        if (result.interrupted) throw new Error(result.interrupted);
      }
      if (keys.length === 0) throw new Error("No key was replaced: all of them are now used or revoked.");
    } finally {
      // Another attempt must not replace the keys that are shown now.
      const issuedIds = new Set(keys.map((key) => key.id));
      remainingIds = remainingIds.filter((id) => !issuedIds.has(id));
      showStreamKeys(keys);
      onChange();
    }
  };
  openForm({ title: `Reissue ${formatCount(cameras.length, "key")}`, submitText: "Issue keys", isDestructive: true, submit },
    createGroupSummary(cameras),
    "Use this if the keys were lost. Each key that no device has used is replaced, even if it is installed on one that has yet to connect.",
    progress.element);
}

/**
 * Names and groups need no formula escape: the registry refuses those that start like a formula.
 * @param {CameraKey[]} keys
 */
export function showStreamKeys(keys) {
  if (keys.length === 0) return;
  markKeysDelivered(keys);
  const rows = [["id", "name", "group", "stream_key"], ...keys.map((key) => [String(key.id), key.name, key.group, key.stream_key])];
  showSecret({
    title: `Stream keys of ${formatCount(keys.length, "camera")}`,
    description: "Download the stream keys now and store the file safely. They are not shown again.",
    secret: `\uFEFF${rows.map((fields) => fields.map((field) => `"${field.replaceAll("\"", "\"\"")}"`).join(",")).join("\n")}`,
    fileName: "stream-keys.csv",
  });
}

/** @param {{name: string}[]} keys */
export function markKeysDelivered(keys) {
  forgetNames(keys.map((key) => key.name));
}

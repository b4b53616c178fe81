// The video wall's latest view in this tab, to which the other pages link back.
const VIEW_KEY = "fieldcam.view";

/** Marks a replay from the incident log, which does not replace the saved view. */
export const INCIDENT_HASH = "#incident";
/** Precedes the IDs of cameras that the wall adds to its view. */
export const WATCH_HASH_PREFIX = "#watch=";

/** @param {string} url A path and a query. */
export function saveViewUrl(url) {
  sessionStorage.setItem(VIEW_KEY, url);
}

export function getSavedViewUrl() {
  return sessionStorage.getItem(VIEW_KEY) ?? "/";
}

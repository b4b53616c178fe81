// The video wall's latest view in this tab, to which the other pages link back.
const VIEW_KEY = "fieldcam.view";

/** @param {string} url A path and a query. */
export function saveViewUrl(url) {
  sessionStorage.setItem(VIEW_KEY, url);
}

export function getSavedViewUrl() {
  return sessionStorage.getItem(VIEW_KEY) ?? "/";
}

export const IS_GUEST_PAGE = "guest" in document.documentElement.dataset;

/** @type {Map<string, string>} */
const pageValues = new Map();

/**
 * Where the page keeps its token and the nodes' addresses. The page of a share link keeps them in memory: it must neither
 * use nor replace the session of an account, and a browser may deny storage to a frame.
 * @type {Pick<Storage, "getItem" | "setItem" | "removeItem">}
 */
export const storage = IS_GUEST_PAGE
  ? { getItem: (key) => pageValues.get(key) ?? null, setItem: (key, value) => pageValues.set(key, value), removeItem: (key) => pageValues.delete(key) }
  : localStorage;

import { raceAddresses } from "./async.js";
import { readClock } from "./clock.js";
import { IS_GUEST_PAGE, storage } from "./storage.js";

export const API_PREFIX = "/api/v1";
const TOKEN_KEY = "fieldcam.token";
const ADDRESSES_KEY = "fieldcam.addresses";
const READ_OPTIONS = { delayMs: 700, timeoutMs: 10_000 };
const WRITE_OPTIONS = { delayMs: 0, timeoutMs: 60_000 };
const NO_QUORUM_HEADER = "Fieldcam-No-Quorum";
const SINGLE_COPY_HEADER = "Fieldcam-Single-Copy";
const REVISION_HEADER = "Fieldcam-Revision";
const ADDRESS_ROTATION = Math.random();
/** The addresses alternate between the sites, so these include each of three. */
const MAX_PROBED_NODES = 4;
const MAX_CHANGE_ATTEMPTS = 4;
/** A superseded change fails from this age, since its user may have decided otherwise meanwhile. */
const MAX_REPEATED_CHANGE_AGE_MS = 5000;

/** Base URLs of the nodes. The one that answered last is first. */
let addresses = [...new Set([location.origin, ...storage.getItem(ADDRESSES_KEY)?.split(" ") ?? []])];
/** The page's own copy of the stored token, so that it never acts as a user other than the one that it shows. */
let token = storage.getItem(TOKEN_KEY);
/** @type {Promise<unknown>} Settles when no request that replaces the token is in flight. */
let tokenReplacement = Promise.resolve();
/** The revision of the cluster's state in the last answer of a node with a quorum. */
let revision = "0";
let isLastAnswerMarked = false;
let isAlertStreamMarked = false;

// "pageshow" covers a page that returns from the back-forward cache.
for (const type of ["storage", "pageshow"]) {
  addEventListener(type, () => tokenReplacement.then(() => storage.getItem(TOKEN_KEY) !== token && restartPage()));
}

/** An unsuccessful response. A status of 0 means that no node answered. */
export class RequestError extends Error {
  /**
   * @param {number} status
   * @param {{code?: string, message?: string, rows?: {row: number, message: string}[], deletion?: object, superseded?: boolean,
   *   queue?: {position: number, queued_at: number}}} body
   */
  constructor(status, body) {
    super(body.message ?? `The server answered with HTTP status ${status}.`);
    this.status = status;
    this.code = body.code ?? "unavailable";
    this.rows = body.rows ?? [];
    /** Set if the request would delete footage and was not confirmed. */
    this.deletion = body.deletion;
    /** Set if a change was refused only because its object was changed after the request's revision. */
    this.isSuperseded = body.superseded === true;
    /** Set if a replay or an export has not had its turn yet. */
    this.queue = body.queue;
  }
}

export function getToken() {
  return token;
}

/**
 * Sends a request that starts a session, which every window of this address then uses.
 * @param {string} method
 * @param {string} path
 * @param {object} body
 */
export function requestSession(method, path, body) {
  const result = requestJSON(method, path, body).then((session) => {
    token = session.token;
    storage.setItem(TOKEN_KEY, session.token);
    return session;
  });
  tokenReplacement = result.catch(() => {});
  return result;
}

/** Goes on to the other nodes, so that the session ends even while a node is down or the cluster has no quorum. */
export async function signOut() {
  const request = { method: "DELETE", headers: { Authorization: `Bearer ${token}` }, keepalive: true };
  storage.removeItem(TOKEN_KEY);
  document.body.replaceChildren();
  tokenReplacement = raceAddresses(addresses, (address, signal) => fetchFromNode(address, "/session", { ...request, signal }),
    { ...READ_OPTIONS, getPenalty: getMarkPenalty }).catch(() => {});
  await tokenReplacement;
  restartPage();
}

/** Discards the token, unless another window has replaced it, and reloads the page. That of a guest stays, since its own node may be gone. */
export function endSession() {
  if (storage.getItem(TOKEN_KEY) === token) storage.removeItem(TOKEN_KEY);
  if (IS_GUEST_PAGE) token = null;
  else restartPage();
}

/** The data leaves the screen first, since a reload can be slow. */
function restartPage() {
  document.body.replaceChildren();
  location.reload();
}

export function getAddresses() {
  return addresses;
}

/** @param {string[]} announced The base URLs of the cluster's nodes. */
export function learnAddresses(announced) {
  // Each page starts at another node, so that the consoles of a failed one spread over the cluster.
  const startIndex = Math.floor(ADDRESS_ROTATION * announced.length);
  const known = [location.origin, ...announced.slice(startIndex), ...announced.slice(0, startIndex)];
  addresses = [...new Set([...addresses.filter((address) => known.includes(address)), ...known])];
  storage.setItem(ADDRESSES_KEY, known.join(" "));
}

/** @param {string} address The base URL to try first from now on. */
export function preferAddress(address) {
  addresses = [...new Set([address, ...addresses])];
}

/** @param {Response} response */
export function lacksQuorum(response) {
  return response.headers.has(NO_QUORUM_HEADER);
}

/** Reports whether the page shows alerts or an answer from a node without a quorum. */
export function isUsingNodeWithoutQuorum() {
  return isAlertStreamMarked || isLastAnswerMarked;
}

/** @param {boolean} isMarked While true, the alert stream searches for a node with a quorum, so other reads need not wait for that. */
export function setAlertStreamMarked(isMarked) {
  isAlertStreamMarked = isMarked;
}

/**
 * A marked answer comes from a node that may be cut off, so that the others may know more, or may not learn of its event.
 * @param {Response} response
 */
function getMarkPenalty(response) {
  if (!lacksQuorum(response)) return response.headers.has(SINGLE_COPY_HEADER) ? 1 : 0;
  return response.ok ? 2 : 3;
}

/**
 * Calls the API and returns a successful response, or throws a RequestError. An idempotent request moves on to other nodes
 * when one fails, is slow or marks its answer. Any other change goes to one node, which has just answered a read.
 * @param {string} method
 * @param {string} path The part after /api/v1, with any query.
 * @param {object} [body] A Blob is sent as it is, and anything else as JSON.
 * @param {AbortSignal} [signal]
 * @param {{isIdempotent?: boolean, accept?: string, seeksQuorum?: boolean, baseRevision?: string}} [options] Unless
 *   seeksQuorum is true, a successful answer is used even if it is marked. A change fails if its object was changed after baseRevision.
 * @returns {Promise<Response>}
 */
export async function sendRequest(method, path, body, signal, options = {}) {
  const isRead = method === "GET";
  const { isIdempotent = isRead, accept = isRead ? "*/*" : "application/json", seeksQuorum = !isRead || !isAlertStreamMarked, baseRevision } = options;
  if (!isRead && !isIdempotent) await selectNode(signal);
  const sentToken = token;
  const encodedBody = body === undefined || body instanceof Blob ? body : new Blob([JSON.stringify(body)], { type: "application/json" });
  const getPenalty = (/** @type {Response} */ response) => (response.ok && !seeksQuorum ? 0 : getMarkPenalty(response));
  // A change names the last known revision, so that a node that reads it late undoes no later change.
  for (let attemptCount = 1, sentRevision = baseRevision ?? revision; ; attemptCount++) {
    const sentAt = readClock();
    const headers = { Accept: isRead ? accept : `${accept}; revision=${sentRevision}`, ...sentToken && { Authorization: `Bearer ${sentToken}` } };
    const { address, result: response } = await raceAddresses(
      isIdempotent ? addresses : addresses.slice(0, 1),
      (baseUrl, attemptSignal) => fetchFromNode(baseUrl, path,
        { method, headers, body: encodedBody, signal: AbortSignal.any([attemptSignal, signal ?? attemptSignal]) }),
      { ...isIdempotent ? READ_OPTIONS : WRITE_OPTIONS, getPenalty },
    );
    preferAddress(address);
    isLastAnswerMarked = lacksQuorum(response);
    const answeredRevision = response.headers.get(REVISION_HEADER) ?? revision;
    if (!isLastAnswerMarked) revision = answeredRevision;
    if (response.ok) return response;
    if (response.status === 401 && sentToken && !IS_GUEST_PAGE) tokenReplacement.then(() => sentToken === token && endSession());
    const error = await readError(response);
    if (error.isSuperseded && baseRevision) throw createOutdatedError();
    // A prompt refusal means only that the page did not know of an earlier change.
    if (!error.isSuperseded || attemptCount === MAX_CHANGE_ATTEMPTS || readClock() - sentAt > MAX_REPEATED_CHANGE_AGE_MS) throw error;
    // A node synchronizes before this refusal, so its revision is current even if the answer is marked.
    sentRevision = answeredRevision;
  }
}

/**
 * Makes a node that answers now the first address.
 * @param {AbortSignal} [signal]
 */
export async function selectNode(signal) {
  await requestJSON("GET", "/sign-in-methods", undefined, signal);
}

/**
 * Makes a node other than a silent one the first address, if one answers with a quorum before signal aborts. Otherwise it rejects.
 * @param {string} silentAddress
 * @param {AbortSignal} signal
 */
export async function selectOtherNode(silentAddress, signal) {
  const others = addresses.filter((address) => address !== silentAddress).slice(0, MAX_PROBED_NODES);
  const address = await Promise.any(others.map(async (baseUrl) => {
    if (lacksQuorum(await fetchFromNode(baseUrl, "/sign-in-methods", { method: "GET", signal }))) throw new Error(`${baseUrl} has no quorum.`);
    return baseUrl;
  }));
  preferAddress(address);
}

/**
 * Like sendRequest, but returns the decoded body, or undefined if there is none.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export async function requestJSON(method, path, body, signal) {
  return (await exchangeJSON(method, path, body, signal)).result;
}

/**
 * Reads what a node fetches from an agent. That may be slow, and a race of nodes would repeat it over the vehicle's modems.
 * @param {string} path
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export async function requestFromOneNode(path, signal) {
  await selectNode(signal);
  return (await sendRequest("GET", path, undefined, signal, { isIdempotent: false })).json();
}

/**
 * Returns the entries of a list, each with the revision of the state that it shows, for requestChange.
 * @param {string} path
 * @param {string} field The name of the answer's array.
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export async function requestList(path, field, signal) {
  const { result, response } = await exchangeJSON("GET", path, undefined, signal);
  for (const entry of result[field]) entry.revision = response.headers.get(REVISION_HEADER) ?? "0";
  return result;
}

/**
 * Like requestJSON, for a change of an entry of requestList. It fails if someone has changed that since.
 * @param {string} method
 * @param {string} path
 * @param {object | undefined} body
 * @param {string} baseRevision
 */
export async function requestChange(method, path, body, baseRevision) {
  return (await exchangeJSON(method, path, body, undefined, baseRevision)).result;
}

export function createOutdatedError() {
  const message = "The request was refused: an entry was changed or replaced since this list was loaded. Check the list, and try again from there.";
  return new RequestError(409, { code: "conflict", message, superseded: true });
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 * @param {string} [baseRevision]
 * @returns {Promise<{result: any, response: Response}>}
 */
async function exchangeJSON(method, path, body, signal, baseRevision) {
  // This timeout also covers a node that stops in the middle of the body.
  const timeout = AbortSignal.timeout(2 * (method === "GET" ? READ_OPTIONS : WRITE_OPTIONS).timeoutMs);
  const response = await sendRequest(method, path, body, AbortSignal.any([timeout, signal ?? timeout]), { baseRevision });
  if (response.status === 204) return { result: undefined, response };
  const result = await response.json().catch(() => {
    throw new RequestError(0, { message: "The server's answer was interrupted." });
  });
  return { result, response };
}

/**
 * Throws if another node might give a better answer.
 * @param {string} baseUrl
 * @param {string} path
 * @param {RequestInit} request
 */
async function fetchFromNode(baseUrl, path, request) {
  const response = await fetch(baseUrl + API_PREFIX + path, request).catch(() => {
    const outcome = request.method === "GET" ? "" : " The request may still have taken effect.";
    throw new RequestError(0, { message: `The server at ${baseUrl} did not answer.${outcome}` });
  });
  if (response.status >= 500) throw await readError(response);
  return response;
}

/** @param {Response} response */
async function readError(response) {
  return new RequestError(response.status, await response.json().catch(() => ({})));
}

import { raceAddresses } from "./async.js";

export const API_PREFIX = "/api/v1";
const TOKEN_KEY = "fieldcam.token";
const READ_OPTIONS = { delayMs: 700, timeoutMs: 10_000 };
const WRITE_OPTIONS = { delayMs: 0, timeoutMs: 60_000 };

/** Base URLs of the nodes. The one that answered last is first. */
let addresses = [location.origin];

/** An unsuccessful response. A status of 0 means that no node answered. */
export class RequestError extends Error {
  /**
   * @param {number} status
   * @param {{code?: string, message?: string, rows?: {row: number, message: string}[]}} body
   */
  constructor(status, body) {
    super(body.message ?? `The server answered with HTTP status ${status}.`);
    this.status = status;
    this.code = body.code ?? "unavailable";
    this.rows = body.rows ?? [];
  }
}

export function getToken() {
  return localStorage.getItem(TOKEN_KEY);
}

/** @param {string} token */
export function setToken(token) {
  localStorage.setItem(TOKEN_KEY, token);
}

/** Discards the token and reloads the page, which then shows the sign-in form. */
export function endSession() {
  localStorage.removeItem(TOKEN_KEY);
  location.reload();
}

export function getAddresses() {
  return addresses;
}

/** @param {string[]} announced The base URLs of the cluster's nodes. */
export function learnAddresses(announced) {
  const known = [location.origin, ...announced];
  addresses = [...new Set([...addresses.filter((address) => known.includes(address)), ...known])];
}

/** @param {string} address The base URL to try first from now on. */
export function preferAddress(address) {
  addresses = [...new Set([address, ...addresses])];
}

/**
 * Calls the API and returns a successful response, or throws a RequestError. A GET moves on to other
 * nodes when one fails or is slow. Other methods are sent once, since they may not be idempotent.
 * @param {string} method
 * @param {string} path The part after /api/v1, with any query.
 * @param {object} [body] A Blob is sent as it is, and anything else as JSON.
 * @param {AbortSignal} [signal]
 */
export async function sendRequest(method, path, body, signal) {
  const token = getToken();
  const request = {
    method,
    headers: new Headers(token ? { Authorization: `Bearer ${token}` } : {}),
    body: body === undefined || body instanceof Blob ? body : new Blob([JSON.stringify(body)], { type: "application/json" }),
  };
  const isRead = method === "GET";
  const { address, result: response } = await raceAddresses(
    isRead ? addresses : addresses.slice(0, 1),
    (baseUrl, attemptSignal) => fetchFromNode(baseUrl, path, { ...request, signal: AbortSignal.any([attemptSignal, signal ?? attemptSignal]) }),
    isRead ? READ_OPTIONS : WRITE_OPTIONS,
  );
  preferAddress(address);
  if (response.status === 401 && token) endSession();
  if (!response.ok) throw await readError(response);
  return response;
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
  // This timeout also covers a node that stops in the middle of the body.
  const timeout = AbortSignal.timeout(2 * (method === "GET" ? READ_OPTIONS : WRITE_OPTIONS).timeoutMs);
  const response = await sendRequest(method, path, body, AbortSignal.any([timeout, signal ?? timeout]));
  return response.status === 204 ? undefined : response.json();
}

/**
 * Throws if another node might give a better answer.
 * @param {string} baseUrl
 * @param {string} path
 * @param {RequestInit} request
 */
async function fetchFromNode(baseUrl, path, request) {
  const response = await fetch(baseUrl + API_PREFIX + path, request).catch(() => {
    throw new RequestError(0, { message: `The server at ${baseUrl} did not answer.` });
  });
  if (response.status >= 500) throw await readError(response);
  return response;
}

/** @param {Response} response */
async function readError(response) {
  return new RequestError(response.status, await response.json().catch(() => ({})));
}

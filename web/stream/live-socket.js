import { raceAddresses, sleep } from "../lib/async.js";
import { API_PREFIX, getAddresses, getToken, lacksQuorum, preferAddress } from "../lib/request.js";
import { CONNECT_TIMEOUT_MS, sendRequest, StandbySocket } from "./standby-socket.js";

/** @typedef {{path: string, protocol: string, silenceTimeoutMs: number}} SocketOptions */

/** A working node sends something every 100 ms, in messages sized for the viewer's link. */
const VIDEO_OPTIONS = { path: "/live", protocol: "fieldcam.live.v2", silenceTimeoutMs: 350 };
/** The silence timeout grows by these round trips, in which TCP repairs a loss and the loss of its retransmission. */
const SILENCE_ROUND_TRIPS = 4;
const CHECK_INTERVAL_MS = 50;
const CONNECT_OPTIONS = { delayMs: 100, timeoutMs: CONNECT_TIMEOUT_MS };
const MIN_RETRY_DELAY_MS = 100;
const MAX_RETRY_DELAY_MS = 2000;
/** Stands for the standby socket in a list of addresses. */
const STANDBY_ADDRESS = "standby";

/**
 * A WebSocket to whichever node works. A suspect socket stays in use until another is open, and
 * delivers nothing after that, so no frame arrives twice.
 */
export class LiveSocket {
  /** @type {WebSocket | undefined} */
  #socket;
  #address = "";
  #lastMessageAt = -Infinity;
  #roundTripMs = 0;
  #isRedirected = false;
  #isSearchingQuorum = false;
  /** The node that the next connection tries first, or empty. */
  #targetAddress = "";
  #endCheckInterval = () => {};
  /** @type {StandbySocket | undefined} */
  #standby;
  #listener;
  #options;

  /**
   * @param {{onOpen: (standby?: import("./standby-socket.js").Connection) => void, onMessage: (message: any) => void, onPrimaryLate?: () => void}} listener
   *   A message is a Uint8Array or a string. With onPrimaryLate there is a standby socket, and onOpen gets its state when it takes over.
   * @param {SocketOptions} [options]
   */
  constructor(listener, options = VIDEO_OPTIONS) {
    this.#listener = listener;
    this.#options = options;
    if (listener.onPrimaryLate) this.#standby = new StandbySocket((address, signal) => openSocket(address, options, signal), listener.onPrimaryLate);
    this.#maintainConnection();
  }

  /** @param {import("./standby-socket.js").NodeNotice} notice */
  setNode(notice) {
    this.#standby?.setPrimary(notice);
  }

  /** @param {number} roundTripMs As the node has measured it on the current socket. */
  setRoundTrip(roundTripMs) {
    this.#roundTripMs = roundTripMs;
  }

  /**
   * Sends a request, unless no socket is open; onOpen then sends the subscriptions again.
   * @param {object} request
   */
  sendRequest(request) {
    if (this.#socket) sendRequest(this.#socket, request);
  }

  /** @param {string} text */
  sendText(text) {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(text);
  }

  /**
   * Moves to another node as soon as one accepts a connection.
   * @param {string} [targetAddress] The node to try first.
   */
  changeNode(targetAddress) {
    this.#targetAddress = targetAddress ?? this.#targetAddress;
    this.#isRedirected = true;
    this.#endCheckInterval();
  }

  /** Moves to a node with a quorum, if one answers. */
  searchQuorum() {
    return this.#searchNode(this.#orderAddresses(), requireQuorum);
  }

  /**
   * Asks one random other node, so that an outage does not multiply the requests, and moves there if its answer is not marked.
   * @param {string} path
   */
  probeOtherNode(path) {
    return this.#searchNode(this.#orderAddresses().slice(0, 1), (address, signal) => requireQuorum(address, signal, path));
  }

  /**
   * @param {string[]} addresses
   * @param {(address: string, signal: AbortSignal) => Promise<void>} probe
   */
  async #searchNode(addresses, probe) {
    if (this.#isSearchingQuorum) return;
    this.#isSearchingQuorum = true;
    const socket = this.#socket;
    const found = await raceAddresses(addresses, probe, CONNECT_OPTIONS).catch(() => undefined);
    this.#isSearchingQuorum = false;
    if (!found || found.address === this.#address || socket !== this.#socket) return;
    this.changeNode(found.address);
  }

  #isHealthy() {
    const isSilent = performance.now() - this.#lastMessageAt > this.#options.silenceTimeoutMs + SILENCE_ROUND_TRIPS * this.#roundTripMs;
    return this.#socket?.readyState === WebSocket.OPEN && !isSilent && !this.#isRedirected;
  }

  async #maintainConnection() {
    for (let retryDelayMs = MIN_RETRY_DELAY_MS; getToken();) {
      try {
        if (!this.#isHealthy()) await this.#raceSockets();
        retryDelayMs = MIN_RETRY_DELAY_MS;
        await new Promise((resolve) => {
          this.#endCheckInterval = () => resolve(undefined);
          setTimeout(resolve, CHECK_INTERVAL_MS);
        });
      } catch {
        await sleep(retryDelayMs);
        retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
      }
    }
  }

  /** Tries the standby socket first, unless another node has been named. */
  async #raceSockets() {
    const standby = this.#standby?.isOpen && !this.#targetAddress ? this.#standby : undefined;
    const { address, result: socket } = await raceAddresses([...(standby ? [STANDBY_ADDRESS] : []), ...this.#orderAddresses()],
      (candidate, signal) => (standby && candidate === STANDBY_ADDRESS ? standby.confirmNode(signal) : openSocket(candidate, this.#options, signal)),
      CONNECT_OPTIONS);
    if (address !== STANDBY_ADDRESS) {
      if (this.#isHealthy()) socket.close();
      else this.#replaceSocket(address, socket);
    } else if (!this.#isHealthy()) {
      const connection = standby?.releaseConnection();
      if (connection) this.#replaceSocket(connection.address, connection.socket, connection);
    }
  }

  /** After a failure, starts at a random other node, so that viewers spread over the cluster. */
  #orderAddresses() {
    if (!this.#address) return getAddresses();
    const others = getAddresses().filter((address) => address !== this.#address);
    const startIndex = Math.floor(Math.random() * others.length);
    const ordered = [this.#targetAddress, ...others.slice(startIndex), ...others.slice(0, startIndex), this.#address];
    return [...new Set(ordered.filter(Boolean))];
  }

  /**
   * @param {string} address
   * @param {WebSocket} socket
   * @param {import("./standby-socket.js").Connection} [standby]
   */
  #replaceSocket(address, socket, standby) {
    this.#socket?.close();
    this.#socket = socket;
    this.#address = address;
    this.#isRedirected = false;
    this.#roundTripMs = standby?.roundTripMs ?? 0;
    this.#targetAddress = "";
    this.#standby?.setPrimary(standby?.node);
    this.#lastMessageAt = performance.now();
    preferAddress(address);
    socket.onmessage = (event) => {
      this.#lastMessageAt = performance.now();
      try {
        this.#listener.onMessage(typeof event.data === "string" ? event.data : new Uint8Array(event.data));
      } catch (error) {
        socket.close();
        throw error;
      }
    };
    this.#listener.onOpen(standby);
  }
}

/**
 * @param {string} address
 * @param {SocketOptions} options
 * @param {AbortSignal} signal
 * @returns {Promise<WebSocket>}
 */
export function openSocket(address, { path, protocol }, signal) {
  return new Promise((resolve, reject) => {
    // A subprotocol is the only request header that a page can set on a WebSocket.
    const socket = new WebSocket(`${address.replace(/^http/, "ws")}${API_PREFIX}${path}`, [protocol, `fieldcam.bearer.${getToken()}`]);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => resolve(socket);
    socket.onclose = () => reject(new Error(`connection to ${address} failed`));
    signal.addEventListener("abort", () => socket.close());
  });
}

/**
 * @param {string} address
 * @param {AbortSignal} signal
 * @param {string} [path] A route that needs the session. By default an anonymous one is asked.
 */
async function requireQuorum(address, signal, path) {
  const response = await fetch(`${address}${API_PREFIX}${path ?? "/sign-in-methods"}`, { signal, headers: path ? { Authorization: `Bearer ${getToken()}` } : {} });
  if (!response.ok || lacksQuorum(response)) throw new Error(`${address} has no quorum`);
}

import { sleep } from "../lib/async.js";
import { readClock } from "../lib/clock.js";
import { parseJSON, RecordParser } from "./records.js";

export const RECORD_NOTICE = 2;
export const RECORD_ACK_REQUEST = 3;

/**
 * A standby socket is opened after half to one and a half times a delay, which doubles between these limits while nodes refuse.
 * That also keeps its TLS handshake out of a join and of a failover.
 */
const MIN_DELAY_MS = 1000;
const MAX_DELAY_MS = 16000;
/** Covers DNS, TCP, TLS and the upgrade over a geostationary satellite. */
export const CONNECT_TIMEOUT_MS = 5000;
/** A standby node sends something every second. */
const SILENCE_TIMEOUT_MS = 3500;
/** The age up to which a frame shows that the primary node works, and a notice that the standby does. */
export const RECENT_MS = 100;

/** @typedef {{node: number, addresses?: string[]}} NodeNotice */

/**
 * @typedef {object} Connection
 * @property {string} address
 * @property {WebSocket} socket
 * @property {RecordParser} parser
 * @property {NodeNotice} [node]
 * @property {number} [roundTripMs]
 * @property {number} lastMessageAt
 * @property {number} confirmedAt
 * @property {() => void} [onConfirmed]
 */

/**
 * @param {WebSocket} socket
 * @param {object} request
 */
export function sendRequest(socket, request) {
  if (socket.readyState === WebSocket.OPEN) socket.send(JSON.stringify({ ...request, clock_us: Math.floor(readClock() * 1000) }));
}

/** An idle WebSocket to another failure domain than that of the primary node, which serves the feeds. */
export class StandbySocket {
  /** @type {Connection | undefined} */
  #connection;
  /** @type {NodeNotice | undefined} */
  #primary;
  #delayMs = MIN_DELAY_MS;
  #openSocket;
  #onPrimaryLate;

  /**
   * @param {(address: string, signal: AbortSignal) => Promise<WebSocket>} openSocket
   * @param {() => void} onPrimaryLate
   */
  constructor(openSocket, onPrimaryLate) {
    this.#openSocket = openSocket;
    this.#onPrimaryLate = onPrimaryLate;
    this.#maintainConnection();
  }

  get isOpen() {
    return this.#connection?.socket.readyState === WebSocket.OPEN;
  }

  /** @param {NodeNotice | undefined} primary Undefined until the new primary node has named itself. */
  setPrimary(primary) {
    if (primary?.node !== this.#primary?.node) {
      this.#closeConnection();
      this.#delayMs = MIN_DELAY_MS;
    }
    this.#primary = primary;
  }

  /**
   * Resolves once the standby node has shown that it works.
   * @param {AbortSignal} signal
   * @returns {Promise<WebSocket>}
   */
  confirmNode(signal) {
    return new Promise((resolve, reject) => {
      const connection = this.#connection;
      const fail = () => reject(new Error("the standby node did not answer"));
      if (!connection) return fail();
      if (performance.now() - connection.confirmedAt < RECENT_MS) return resolve(connection.socket);
      connection.onConfirmed = () => resolve(connection.socket);
      connection.socket.onclose = fail;
      signal.addEventListener("abort", fail);
      sendRequest(connection.socket, { type: "standby", node: this.#primary?.node });
    });
  }

  /** Ends standing by, and passes the connection to the caller, which must replace the socket's onmessage. */
  releaseConnection() {
    const connection = this.#connection;
    this.#connection = undefined;
    if (connection) sendRequest(connection.socket, { type: "standby" });
    return connection;
  }

  #closeConnection() {
    this.#connection?.socket.close();
    this.#connection = undefined;
  }

  async #maintainConnection() {
    for (;;) {
      const primary = this.#primary;
      await sleep(this.isOpen ? MIN_DELAY_MS : this.#delayMs * (0.5 + Math.random()));
      if (this.isOpen && performance.now() - (this.#connection?.lastMessageAt ?? 0) < SILENCE_TIMEOUT_MS) {
        this.#delayMs = MIN_DELAY_MS;
        continue;
      }
      this.#closeConnection();
      const addresses = this.#primary?.addresses ?? [];
      if (!primary || primary.node !== this.#primary?.node || addresses.length === 0) continue;
      this.#delayMs = Math.min(2 * this.#delayMs, MAX_DELAY_MS);
      await this.#openConnection(addresses[Math.floor(Math.random() * addresses.length)], primary.node);
    }
  }

  /**
   * @param {string} address
   * @param {number} primaryNode
   */
  async #openConnection(address, primaryNode) {
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), CONNECT_TIMEOUT_MS);
    const socket = await this.#openSocket(address, controller.signal).catch(() => undefined);
    clearTimeout(timer);
    if (!socket || primaryNode !== this.#primary?.node) return socket?.close();
    const connection = { address, socket, parser: new RecordParser(), lastMessageAt: performance.now(), confirmedAt: -Infinity };
    socket.onmessage = (event) => this.#handleMessage(connection, new Uint8Array(event.data));
    this.#connection = connection;
    sendRequest(socket, { type: "standby", node: primaryNode });
  }

  /**
   * @param {Connection} connection
   * @param {Uint8Array} message
   */
  #handleMessage(connection, message) {
    connection.lastMessageAt = performance.now();
    for (const { type, body } of connection.parser.parseChunk(message)) {
      if (type === RECORD_ACK_REQUEST) sendRequest(connection.socket, { type: "ack" });
      const notice = type === RECORD_NOTICE ? parseJSON(body) : {};
      if (notice.type === "node") {
        connection.node = notice;
      } else if (notice.type === "round_trip") {
        connection.roundTripMs = notice.delay_ms;
      } else if (notice.type === "redirect") {
        connection.socket.close();
      } else if (notice.type === "standby" || notice.type === "primary_late") {
        connection.confirmedAt = performance.now();
        connection.onConfirmed?.();
        if (notice.type === "primary_late") this.#onPrimaryLate();
      }
    }
  }
}

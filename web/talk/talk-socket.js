// One talk, on the WebSocket that docs/talk.md specifies.
import { raceAddresses } from "../lib/async.js";
import { readClock } from "../lib/clock.js";
import { getAddresses } from "../lib/request.js";
import { openSocket } from "../stream/live-socket.js";

/** @typedef {{state: string, message: string, final?: boolean, complete?: boolean}} TalkStatus */

const PROTOCOL = "fieldcam.talk.v1";
const CONNECT_OPTIONS = { delayMs: 100, timeoutMs: 2000 };
/** A working node sends a status every 250 ms. */
const SILENCE_TIMEOUT_MS = 750;
/** After the speech no other node can help, so a slow one gets longer. */
const FINAL_STATUS_TIMEOUT_MS = 5000;
/** No node would send an older packet. */
const MAX_PACKET_AGE_MS = 1000;
const CAPTURE_OFFSET_SIZE = 4;

/** Sends speech through whichever node works, and reports each status up to a final one. */
export class TalkSocket {
  #path;
  #onStatus;
  /** @type {WebSocket | undefined} */
  #socket;
  #openedAt = 0;
  /** @type {import("./microphone.js").SpokenPacket[]} Those that wait for a connection. */
  #packets = [];
  #hasEnded = false;
  #failureCount = 0;
  #silenceTimer = 0;

  /**
   * @param {number} cameraId
   * @param {(status: TalkStatus) => void} onStatus
   */
  constructor(cameraId, onStatus) {
    this.#path = `/cameras/${cameraId}/talk`;
    this.#onStatus = onStatus;
    this.#connect(getAddresses());
  }

  /** @param {import("./microphone.js").SpokenPacket} packet */
  sendPacket(packet) {
    this.#packets = [...this.#packets.filter(({ capturedAt }) => readClock() - capturedAt < MAX_PACKET_AGE_MS), packet];
    this.#flushPackets();
  }

  end() {
    this.#hasEnded = true;
    this.#flushPackets();
  }

  #flushPackets() {
    if (this.#socket?.readyState !== WebSocket.OPEN) return;
    for (const { capturedAt, data } of this.#packets.splice(0)) {
      const message = new Uint8Array(CAPTURE_OFFSET_SIZE + data.length);
      new DataView(message.buffer).setInt32(0, Math.floor(capturedAt - this.#openedAt));
      message.set(data, CAPTURE_OFFSET_SIZE);
      this.#socket.send(message);
    }
    if (this.#hasEnded) this.#socket.send(new Uint8Array());
  }

  /** @param {string[]} addresses */
  async #connect(addresses) {
    const options = { path: this.#path, protocol: PROTOCOL, silenceTimeoutMs: SILENCE_TIMEOUT_MS };
    const found = await raceAddresses(addresses, (address, signal) => openSocket(address, options, signal), CONNECT_OPTIONS).catch(() => undefined);
    if (!found) return this.#onStatus({ state: "failed", final: true, message: "No server answers, or you may no longer talk to this unit" });
    const { address, result: socket } = found;
    const closeSocket = () => {
      clearTimeout(this.#silenceTimer);
      this.#socket = undefined;
      socket.onmessage = socket.onclose = null;
      socket.close();
    };
    const handleFailure = () => {
      closeSocket();
      const final = this.#hasEnded || ++this.#failureCount > addresses.length;
      this.#onStatus({ state: "failed", final, message: "The connection to the server broke, and the unit may have missed some of it" });
      if (!final) this.#connect([...addresses.filter((other) => other !== address), address]);
    };
    const restartTimer = () => {
      clearTimeout(this.#silenceTimer);
      this.#silenceTimer = setTimeout(() => {
        if (this.#hasEnded) this.#silenceTimer = setTimeout(handleFailure, FINAL_STATUS_TIMEOUT_MS - SILENCE_TIMEOUT_MS);
        else handleFailure();
      }, SILENCE_TIMEOUT_MS);
    };
    socket.onclose = handleFailure;
    socket.onmessage = ({ data }) => {
      /** @type {TalkStatus} */
      const status = JSON.parse(data);
      if (status.final) closeSocket();
      else restartTimer();
      if (status.complete && this.#failureCount > 0) this.#onStatus({ ...status, complete: false, message: "The talk was interrupted, and the unit may have missed some of it" });
      else this.#onStatus(status);
    };
    [this.#socket, this.#openedAt] = [socket, readClock()];
    restartTimer();
    this.#flushPackets();
  }
}

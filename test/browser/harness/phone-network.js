import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect, createServer } from "node:net";

/** The address that gateways give to phones. It stands for a NAT in front of their ports on 127.0.0.1. */
export const PUBLIC_ADDRESS = "127.0.0.2";
const HEADER_BYTES = 28;

/** The network between phones and gateways. Its conditions may change at any time. */
export class PhoneNetwork {
  /** delayMs and lossRatio apply to each direction of UDP, kbps and queueBytes to its uplink. TCP has only the delay. */
  conditions = {};
  /** The keys of the upstreams whose phones have left their network. */
  #abandonedKeys = new Set();
  #upstreams = new Map();
  #sockets = new Set();
  #relayCount = 0;
  #idleAt = 0;
  #randomState = 1;

  /** Relays UDP and TCP from the port of PUBLIC_ADDRESS to the same port of 127.0.0.1. Returns the function that closes the port. */
  async relayPort(port) {
    const relayId = ++this.#relayCount;
    const listener = this.#track(createSocket("udp4")).bind(port, PUBLIC_ADDRESS);
    listener.on("message", (packet, phone) => {
      const key = `${relayId} ${phone.address} ${phone.port}`;
      const isReachable = () => !this.#abandonedKeys.has(key) && !this.conditions.blocksUdp;
      if (!this.#upstreams.has(key)) {
        this.#upstreams.set(key, this.#track(createSocket("udp4", (reply) => {
          if (isReachable()) this.#deliverPacket(0, listener, reply, phone.port, phone.address);
        })).bind(0, "127.0.0.1"));
      }
      const { kbps = Infinity, queueBytes = Infinity } = this.conditions;
      const now = performance.now();
      if (!isReachable() || (this.#idleAt - now) * kbps / 8 > queueBytes) return;
      this.#idleAt = Math.max(this.#idleAt, now) + (packet.length + HEADER_BYTES) * 8 / kbps;
      this.#deliverPacket(this.#idleAt - now, this.#upstreams.get(key), packet, port, "127.0.0.1");
    });
    const server = this.#track(createServer((socket) => this.relayConnection(socket, port)).listen(port, PUBLIC_ADDRESS));
    await Promise.all([once(listener, "listening"), once(server, "listening")]);
    return () => [listener, server].forEach((socket) => this.#sockets.delete(socket) && socket.close());
  }

  /** Connects socket to a port of 127.0.0.1. */
  relayConnection(socket, port) {
    const upstream = connect(port, "127.0.0.1");
    for (const [from, to] of [[socket, upstream], [upstream, socket]]) {
      this.#track(from).setNoDelay().on("error", () => {})
        .on("data", (data) => this.#runDelayed(0, () => to.write(data)))
        .on("close", () => this.#runDelayed(0, () => to.end()));
    }
  }

  /** Drops all that the phones' present UDP sockets send and receive from now on, as after a move from Wi-Fi to cellular. */
  changeNetwork() {
    for (const key of this.#upstreams.keys()) this.#abandonedKeys.add(key);
  }

  close() {
    for (const socket of this.#sockets) socket[socket.destroy ? "destroy" : "close"]();
    this.#sockets.clear();
  }

  #track(socket) {
    this.#sockets.add(socket);
    return socket;
  }

  #deliverPacket(queueDelayMs, socket, packet, port, address) {
    this.#randomState = this.#randomState * 48_271 % 0x7fff_ffff;
    if (this.#randomState / 0x7fff_ffff < (this.conditions.lossRatio ?? 0)) return;
    this.#runDelayed(queueDelayMs, () => this.#sockets.has(socket) && socket.send(packet, port, address));
  }

  #runDelayed(queueDelayMs, action) {
    const delayMs = queueDelayMs + (this.conditions.delayMs ?? 0);
    if (delayMs > 0) setTimeout(action, delayMs);
    else action();
  }
}

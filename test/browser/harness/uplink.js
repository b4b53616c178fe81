import { createSocket } from "node:dgram";
import { once } from "node:events";

const RELAY_COUNT = 3;
const DELAY_MS = 20;
const QUEUE_BYTES = 150_000;
const HEADER_BYTES = 28;

/** One link of limited rate from all real agents to the nodes, which advertise its addresses as their own. */
export class Uplink {
  kbps = 50_000;
  /** The nodes' real ingest addresses. */
  targets = [];
  addresses = [];
  #sockets = new Set();
  #idleAt = 0;
  #queue = [];
  #timer = setInterval(() => {
    while (this.#queue[0]?.dueAt <= performance.now()) this.#queue.shift().send();
  }, 2);

  static async start() {
    const uplink = new Uplink();
    for (let index = 0; index < RELAY_COUNT; index++) await uplink.#addRelay(index);
    return uplink;
  }

  close() {
    clearInterval(this.#timer);
    for (const socket of this.#sockets) socket.close();
  }

  #openSocket(onMessage) {
    const socket = createSocket("udp4", onMessage).bind(0, "127.0.0.1");
    this.#sockets.add(socket);
    return socket;
  }

  async #addRelay(index) {
    const upstreams = new Map();
    const listener = this.#openSocket((packet, { port, address }) => {
      if (!upstreams.has(port)) upstreams.set(port, this.#openSocket((reply) => listener.send(reply, port, address)));
      const now = performance.now();
      if ((this.#idleAt - now) * this.kbps / 8 > QUEUE_BYTES) return;
      this.#idleAt = Math.max(this.#idleAt, now) + (packet.length + HEADER_BYTES) * 8 / this.kbps;
      const [host, targetPort] = this.targets[index].split(":");
      this.#queue.push({ dueAt: this.#idleAt + DELAY_MS, send: () => upstreams.get(port).send(packet, Number(targetPort), host) });
    });
    await once(listener, "listening");
    this.addresses.push(`127.0.0.1:${listener.address().port}`);
  }
}

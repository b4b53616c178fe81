import { spawn } from "node:child_process";
import { once } from "node:events";
import { open, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { waitUntil } from "./browser.js";
import { PhoneNetwork, PUBLIC_ADDRESS } from "./phone-network.js";

export const AGENCY = "Cedar County 911";

const parsePort = (address) => Number(address.split(":")[1]);

/** Gateway processes behind one balancer, which sends each HTTP connection to the first gateway that runs. */
export class Gateways {
  network = new PhoneNetwork();
  #cluster;
  /** Each has its configuration file, its addresses and its process. */
  #members = [];
  #balancer = createServer((socket) => this.#forwardConnection(socket));

  /** settings are added to each gateway's file. */
  static async start(cluster, count, settings = {}) {
    const gateways = new Gateways();
    gateways.#cluster = cluster;
    await once(gateways.#balancer.listen(0, "127.0.0.1"), "listening");
    gateways.url = `http://127.0.0.1:${gateways.#balancer.address().port}`;
    for (let index = 0; index < count; index++) await gateways.#addGateway(`gateway${index}`, settings);
    return gateways;
  }

  async startGateway(index) {
    const member = this.#members[index];
    member.closeRelay = await this.network.relayPort(parsePort(member.webrtcAddress));
    const log = await open(`${member.file}.log`, "a");
    member.process = spawn(this.#cluster.binary, ["gateway", "--config", member.file], { stdio: ["ignore", "ignore", log.fd] });
    member.exited = once(member.process, "exit");
    await log.close();
    await waitUntil("the gateway is ready", () => fetch(`http://${member.address}/readyz`).then((response) => response.ok, () => false));
    member.isRunning = true;
  }

  async killGateway(index, signal = "SIGKILL") {
    const member = this.#members[index];
    member.isRunning = false;
    member.process.kill(signal);
    await member.exited;
    member.closeRelay();
  }

  async stop() {
    await Promise.all(this.#members.map((_, index) => this.killGateway(index)));
    this.network.close();
    this.#balancer.close();
  }

  async #addGateway(name, settings) {
    const { enrolment_token: token } = await this.#cluster.requestJSON("POST", "/gateways", { name });
    const drawAddress = () => this.#cluster.callMethod("drawAddress");
    const [address, webrtcAddress] = [await drawAddress(), await drawAddress()];
    const stateDirectory = join(this.#cluster.directory, name);
    const file = `${stateDirectory}.yaml`;
    await writeFile(file, JSON.stringify({
      enrolment_token: token, state_directory: stateDirectory, agency: AGENCY, public_host: "127.0.0.1", public_url: this.url,
      https_listen: address, webrtc_listen: webrtcAddress, webrtc_addresses: [PUBLIC_ADDRESS],
      srt_listen: await drawAddress(), rtmp_listen: await drawAddress(), ...settings,
    }), { mode: 0o600 });
    await this.startGateway(this.#members.push({ file, address, webrtcAddress }) - 1);
  }

  #forwardConnection(socket) {
    const address = this.#members.find((member) => member.isRunning)?.address;
    if (address) this.network.relayConnection(socket, parsePort(address));
    else socket.destroy();
  }
}

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { request } from "playwright-core";
import { waitUntil } from "./browser.js";

const REPOSITORY_ROOT = new URL("../../..", import.meta.url);
// The Go tests build into the same directory. `go build` does not link a binary that is up to date.
const BINARY_DIRECTORY = fileURLToPath(new URL("bin/test/", REPOSITORY_ROOT));

export const runCommand = promisify(execFile);

/** Three node processes and six emulated cameras, "Unit 211" to "Unit 216", with IDs 1 to 6. */
export class Cluster {
  #child;
  #lines;
  #api;
  #agents = [];

  static async start(scheme = "http") {
    const cluster = new Cluster();
    cluster.directory = await mkdtemp(join(tmpdir(), "fieldcam-browser-"));
    cluster.binary = join(BINARY_DIRECTORY, "fieldcam");
    const flags = ["-buildvcs=false", "-o", BINARY_DIRECTORY];
    await runCommand("go", ["build", ...flags, "./cmd/fieldcam", "./test/browser/testcluster"], { cwd: REPOSITORY_ROOT });
    cluster.#child = spawn(join(BINARY_DIRECTORY, "testcluster"), [cluster.binary, cluster.directory, scheme], { stdio: ["pipe", "pipe", "inherit"] });
    cluster.#lines = createInterface({ input: cluster.#child.stdout })[Symbol.asyncIterator]();
    Object.assign(cluster, await cluster.callMethod("getAccess"));
    cluster.#api = await request.newContext({ ignoreHTTPSErrors: true, extraHTTPHeaders: { Authorization: `Bearer ${cluster.token}` } });
    return cluster;
  }

  /** Calls a method of the testcluster command on the node or camera at index. */
  async callMethod(method, index) {
    this.#child.stdin.write(`${JSON.stringify({ method, index })}\n`);
    const { value: line } = await this.#lines.next();
    assert.ok(line, `testcluster exited during ${method}`);
    const { result, error } = JSON.parse(line);
    assert.equal(error, "");
    return result;
  }

  /** Cuts the links of the camera at index until restoreLinks, or until the test ends. */
  cutLinks(testContext, index) {
    testContext.after(() => this.callMethod("restoreLinks", index));
    return this.callMethod("cutLinks", index);
  }

  /** Calls the HTTP API as the administrator. */
  async requestJSON(method, path, body) {
    const response = await this.#api.fetch(`${this.addresses[0]}/api/v1${path}`, { method, data: body });
    const text = await response.text();
    assert.ok(response.ok(), `${method} ${path}: ${text}`);
    return text && JSON.parse(text);
  }

  /** Registers a camera and runs `fieldcam agent` for it. Returns the camera's ID and the process. */
  async startAgent(name, ...flags) {
    const { added: [camera] } = await this.requestJSON("POST", "/cameras", { cameras: [{ name, group: "agents" }] });
    const keyFile = join(this.directory, `camera-${camera.id}.key`);
    await writeFile(keyFile, camera.stream_key, { mode: 0o600 });
    const agent = spawn(this.binary, ["agent", "--key-file", keyFile, "--spool-dir", join(this.directory, `spool-${camera.id}`), ...flags], { stdio: ["pipe", "ignore", "ignore"] });
    this.#agents.push({ agent, exited: once(agent, "exit") });
    return { cameraId: camera.id, agent };
  }

  /** Registers cameras and runs one agent for all, until they are live. Returns them and a function that presses the alert button. */
  async startVehicle(newCameras, source) {
    const { added } = await this.requestJSON("POST", "/cameras", { cameras: newCameras });
    const spoolDirectory = join(this.directory, `vehicle-${added[0].id}`);
    const cameras = added.map(({ id, stream_key: key }) => ({ name: `camera${id}`, key, source, loop: true }));
    await writeFile(`${spoolDirectory}.yaml`, JSON.stringify({ cameras }), { mode: 0o600 });
    const agent = spawn(this.binary, ["agent", "--config", `${spoolDirectory}.yaml`, "--spool-dir", spoolDirectory], { stdio: "ignore" });
    this.#agents.push({ agent, exited: once(agent, "exit") });
    for (const { id } of added) await waitUntil("the camera is live", async () => (await this.requestJSON("GET", `/cameras/${id}`)).state === "live");
    return { added, agent, raiseAlert: () => runCommand(this.binary, ["agent", "alert", "--spool-dir", spoolDirectory]) };
  }

  async stop() {
    for (const { agent } of this.#agents) agent.kill("SIGKILL");
    await this.#api.dispose();
    this.#child.stdin.end();
    await Promise.all([this.#child.exitCode ?? once(this.#child, "exit"), ...this.#agents.map(({ exited }) => exited)]);
    await rm(this.directory, { recursive: true });
  }
}

import assert from "node:assert/strict";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { extractArchive } from "./harness/export-archive.js";
import { encodeClip, hashFrames, observeSignals } from "./harness/sync-signal.js";
import { Tile } from "./harness/tile.js";

const NODES = [0, 1, 2];
const [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser()]);
after(() => Promise.all([browser.close(), cluster.stop()]));

async function encodeSource() {
  const path = join(cluster.directory, "source.mp4");
  const clip = await encodeClip(cluster.directory, { size: "320x180", frameRate: 15, kbps: 400, gopLength: 30 });
  await runCommand("ffmpeg", ["-stream_loop", 30, "-i", clip, "-c:v", "copy", "-c:a", "aac", "-ar", 16_000, path]);
  return { path, hashes: await hashFrames(clip) };
}

async function assertWholeExport(cameraId, query, sourceHashes) {
  const archive = join(cluster.directory, `export-${cameraId}.zip`);
  const headers = { Authorization: `Bearer ${cluster.token}` };
  await writeFile(archive, (await fetch(`${cluster.addresses[0]}/api/v1/export?camera=${cameraId}&${query}`, { headers })).body);
  const { public_key: publicKey } = await cluster.requestJSON("GET", "/export-key");
  await runCommand(cluster.binary, ["verify", archive, "--public-key", publicKey]);
  const directory = await extractArchive(archive);
  const manifest = JSON.parse(await readFile(join(directory, "manifest.json")));
  assert.deepEqual(manifest.cameras[0].gaps, []);
  const [movie, ...others] = (await readdir(directory)).filter((name) => name.endsWith(".mp4"));
  assert.deepEqual(others, []);
  const hashes = await hashFrames(join(directory, movie));
  assert.ok(hashes.length >= Math.floor(15 * (new Date(query.get("end")) - new Date(query.get("start"))) / 1000));
  assert.deepEqual(hashes, hashes.map((_, index) => sourceHashes[(sourceHashes.indexOf(hashes[0]) + index) % sourceHashes.length]));
}

test("video and sound return after every node is killed and one has an old disk, and their export has no gap", async (t) => {
  const source = await encodeSource();
  await cluster.callMethod("snapshotDisk", 0);
  const cameraIds = [];
  for (const name of ["Engine 1", "Engine 2"]) cameraIds.push((await cluster.startAgent(name, "--source", source.path)).cameraId);
  const page = await openTestPage(t, browser, { viewport: { width: 1000, height: 600 } });
  await signInWithLink(page, cluster, `/?cameras=${cameraIds}`);
  const tiles = cameraIds.map((cameraId) => new Tile(page, cameraId));
  const waitUntilLive = () => Promise.all(tiles.map((tile) => tile.waitForMark("live").then(() => tile.waitForMotion())));
  await waitUntilLive();
  const start = new Date();
  const takeSignals = await observeSignals(tiles[0]);
  await tiles[0].locator.hover();
  await tiles[0].locator.getByRole("button", { name: "Listen to the feed" }).click();
  await takeSignals(2);

  for (const index of NODES) await cluster.callMethod("killNode", index);
  await Promise.all(tiles.map((tile) => tile.waitForMark("degraded")));
  await cluster.callMethod("restartWithOldDisk", 0);
  await cluster.callMethod("restartNode", 1);
  await cluster.callMethod("restoreNode", 2);
  await waitUntilLive();
  await takeSignals();
  const query = new URLSearchParams({ start: start.toISOString(), end: new Date().toISOString() });
  await takeSignals(3);

  for (const cameraId of cameraIds) {
    for (const track of ["video", "audio"]) {
      await waitUntil(`the ${track} is saved`, async () => {
        const { ranges } = await cluster.requestJSON("GET", `/cameras/${cameraId}/timeline?${query}&track=${track}`);
        return ranges.every(({ state }) => state === "saved");
      });
    }
    await assertWholeExport(cameraId, query, source.hashes);
  }
});

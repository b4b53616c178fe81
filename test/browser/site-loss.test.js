import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { extractArchive } from "./harness/export-archive.js";
import { encodeClip } from "./harness/sync-signal.js";
import { Tile } from "./harness/tile.js";

const CAMERA_COUNT = 6;
process.env.TEST_NODES_PER_SITE ??= "9";
const nodeCount = 3 * Number(process.env.TEST_NODES_PER_SITE);

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const formatTime = (time) => new Date(time).toISOString();

/** Waits until each tile shows a picture from over durationMs after now, and returns the peak age of each tile's picture. */
function measurePeakAges(tiles, durationMs) {
  const end = Date.now() + durationMs;
  return Promise.all(tiles.map(async (tile) => {
    await tile.waitForPictureTime((time) => time > end);
    await tile.waitForMark("Live");
    return tile.locator.evaluate(({ recording }) => {
      const pictures = recording.pictures.splice(0, recording.pictures.length - 1);
      return Math.round(Math.max(...pictures.slice(1).map(({ drawnAt }, index) => performance.timeOrigin + drawnAt - pictures[index].time)));
    });
  }));
}

test("real agents stay live on three sites through the death and return of the page's site, and their export verifies", async (t) => {
  const clip = await encodeClip(cluster.directory, { size: "320x180", frameRate: 25, kbps: 300, gopLength: 50 });
  const cameraIds = [];
  for (let index = 0; index < CAMERA_COUNT; index++) cameraIds.push((await cluster.startAgent(`Engine ${index}`, "--source", clip, "--loop")).cameraId);
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, `/?cameras=${cameraIds.join()}`);
  const tiles = cameraIds.map((id) => new Tile(page, id));
  for (const tile of tiles) await tile.waitForMark("Live");
  for (const tile of tiles) await tile.startRecording();
  const start = Date.now();
  t.diagnostic(`peak picture ages before the fault, ms: ${await measurePeakAges(tiles, 3000)}`);

  await cluster.callMethod("killSite", 0);
  t.diagnostic(`peak picture ages after the site's death, ms: ${await measurePeakAges(tiles, 5000)}`);
  await cluster.callMethod("restartSite", 0);
  await waitUntil("all nodes are reachable", async () => {
    const status = await cluster.requestJSON("GET", "/status").catch(() => undefined);
    return status?.nodes.filter((node) => node.reachable).length === nodeCount;
  });
  t.diagnostic(`peak picture ages through its return, ms: ${await measurePeakAges(tiles, 3000)}`);

  const period = `start=${formatTime(start)}&end=${formatTime(Date.now())}`;
  for (const id of cameraIds) {
    await waitUntil("all video is saved", async () => {
      const { ranges } = await cluster.requestJSON("GET", `/cameras/${id}/timeline?${period}`);
      return ranges.every(({ state }) => state === "saved");
    });
  }
  const { url } = await cluster.requestJSON("POST", "/download-links", { path: `/api/v1/export?${period}&camera=${cameraIds.join("&camera=")}` });
  const [download] = await Promise.all([page.waitForEvent("download"), page.evaluate((href) => location.assign(href), new URL(url, cluster.addresses[0]).href)]);
  const path = join(cluster.directory, "export.zip");
  await download.saveAs(path);
  await runCommand(cluster.binary, ["verify", path, "--public-key", (await cluster.requestJSON("GET", "/export-key")).public_key]);
  const manifest = JSON.parse(await readFile(join(await extractArchive(path), "manifest.json"), "utf8"));
  assert.equal(manifest.cameras.length, CAMERA_COUNT);
  assert.deepEqual(manifest.cameras.flatMap(({ gaps }) => (gaps ?? []).filter(({ track = "video" }) => track === "video")), []);
});

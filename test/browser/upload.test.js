import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { encodeClip } from "./harness/sync-signal.js";
import { Tile } from "./harness/tile.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const formatTime = (time) => new Date(time).toISOString();

async function listStates(cameraId, start, end) {
  const { ranges } = await cluster.requestJSON("GET", `/cameras/${cameraId}/timeline?start=${formatTime(start)}&end=${formatTime(end)}`);
  return ranges.map(({ state }) => state);
}

test("a dispatcher watches an idle camera, replays its past, and exports what was still on it", async (t) => {
  const clip = await encodeClip(cluster.directory, { size: "320x180", frameRate: 25, kbps: 300, gopLength: 25 });
  const { cameraId } = await cluster.startAgent("Unit 900", "--source", clip, "--loop");
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("link", { name: "Uploads" }).click();
  await page.getByRole("row", { name: "agents" }).getByRole("button", { name: "Change" }).click();
  await page.getByLabel("Policy").selectOption("On demand");
  await page.getByLabel("Monthly budget").fill("50");
  await page.getByRole("button", { name: "Apply" }).click();
  await page.getByRole("dialog").getByText("such as 50 GB or").waitFor();
  await page.getByLabel("Monthly budget").fill("50 GB");
  await page.getByRole("button", { name: "Apply" }).click();
  await page.getByRole("row", { name: /agents.*On demand.*1 day.*50.* GB/ }).waitFor();

  await waitUntil("the camera defers its footage", async () => (await cluster.requestJSON("GET", `/cameras/${cameraId}`)).upload_deferred);
  const exportStart = Date.now() + 2000;
  const replayStart = exportStart + 4000;
  await waitUntil("the periods have passed", () => Date.now() > replayStart + 12_000);
  assert.deepEqual(await listStates(cameraId, exportStart, replayStart + 4000), ["not_uploaded"]);

  await page.goto(new URL(`/?cameras=${cameraId}`, page.url()).href);
  const tile = new Tile(page, cameraId);
  await tile.waitForMark("Live");
  await tile.waitForMotion();
  await page.getByText("has one copy, on the camera").waitFor();

  await tile.startRecording();
  await page.getByLabel("Local date and time").fill(formatTime(replayStart));
  await page.getByRole("button", { name: "Go", exact: true }).click();
  await tile.waitForPictureTime((time) => replayStart <= time && time < replayStart + 11_000);
  assert.deepEqual(await listStates(cameraId, exportStart, exportStart + 1000), ["not_uploaded"]);

  await page.getByRole("button", { name: "Export" }).click();
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel("Start").fill(formatTime(exportStart));
  await dialog.getByLabel("End").fill(formatTime(exportStart + 1000));
  await dialog.getByRole("button", { name: "Download", exact: true }).click();
  await dialog.getByText("not uploaded yet").waitFor();
  const [download] = await Promise.all([page.waitForEvent("download"), dialog.getByRole("button", { name: "Fetch and download" }).click()]);
  assert.equal(await download.failure(), null);
  assert.deepEqual(await listStates(cameraId, exportStart, exportStart + 1000), ["saved"]);

  await page.goto(new URL("/admin/#uploads", page.url()).href);
  await page.getByRole("row", { name: /Unit 900.*Replay/ }).first().waitFor();
  await page.getByRole("row", { name: /Unit 900.*Request.*Complete/ }).waitFor();
});

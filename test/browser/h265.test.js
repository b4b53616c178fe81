// H.265 from real encoders, in Firefox, which decodes it with the system's ffmpeg, and in a browser that has no decoder.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, launchFirefox, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { extractArchive, playReport } from "./harness/export-archive.js";
import { encodeH265Clip, hashPictures, listH265Sources } from "./harness/h265-sources.js";
import { Tile } from "./harness/tile.js";

const FRAME_RATE = 15;
const cluster = await Cluster.start();
const [chromium, firefox] = await Promise.all([launchBrowser(), launchFirefox()]);
after(() => Promise.all([chromium.close(), firefox.close(), cluster.stop()]));

async function startAgent(t, name, ...flags) {
  const { cameraId, agent } = await cluster.startAgent(name, ...flags);
  t.after(() => agent.kill("SIGKILL"));
  return cameraId;
}

const formatPeriod = (start, end) => `start=${new Date(start).toISOString()}&end=${new Date(end).toISOString()}`;

function waitUntilSaved(cameraId, start, end) {
  return waitUntil("the period is saved", async () => {
    const { ranges } = await cluster.requestJSON("GET", `/cameras/${cameraId}/timeline?${formatPeriod(start, end)}`);
    return ranges.at(-1).state === "saved" && ranges.every(({ state }) => state !== "not_uploaded" && state !== "unavailable");
  });
}

/** Exports a period once it is saved, verifies the archive, and returns its directory and its manifest. */
async function exportPeriod(cameraId, start, end) {
  await waitUntilSaved(cameraId, start, end);
  const archive = join(cluster.directory, `export-${cameraId}.zip`);
  const headers = { Authorization: `Bearer ${cluster.token}` };
  await writeFile(archive, (await fetch(`${cluster.addresses[0]}/api/v1/export?camera=${cameraId}&${formatPeriod(start, end)}`, { headers })).body);
  const { fingerprint } = await cluster.requestJSON("GET", "/export-key");
  await runCommand(cluster.binary, ["verify", archive, "--fingerprint", fingerprint]);
  const directory = await extractArchive(archive);
  return { directory, manifest: JSON.parse(await readFile(join(directory, "manifest.json"))) };
}

async function checkExport({ name, cameraId, referencePath, isLive }, start, end) {
  const { directory, manifest } = await exportPeriod(cameraId, start, end);
  const [{ files: allFiles, gaps }] = manifest.cameras;
  const files = allFiles.filter(({ track }) => track === "video");
  // SRT and UDP drop packets when a process of this test is starved. The agent then marks the damage.
  const hasInputLoss = /SRT|UDP/.test(name) && gaps.some(({ state }) => state === "undecodable");
  assert.ok(files.length === 1 || (hasInputLoss && files.length > 0), JSON.stringify(gaps));
  const reference = await hashPictures(referencePath);
  for (const file of files) {
    const { hashes, errors } = await hashPictures(join(directory, file.name));
    assert.deepEqual([file.video_codec, errors, hashes.length], ["h265", "", file.frame_count]);
    assert.deepEqual(hashes.filter((hash) => !reference.hashes.includes(hash)), []);
    if (hasInputLoss) continue;
    // The period can end between a picture and the B-frames that are shown before it.
    const [consecutive, offset] = [hashes.slice(0, -2), reference.hashes.indexOf(hashes[0])];
    assert.ok(consecutive.length >= FRAME_RATE * (end - start) / 2000);
    assert.deepEqual(consecutive, consecutive.map((_, index) => reference.hashes[isLive ? offset + index : (offset + index) % reference.hashes.length]));
  }
  return directory;
}

test("every kind of source is live in Firefox through a node's death, and its export decodes to the same pictures", async (t) => {
  const sources = await listH265Sources(t, cluster.directory, await cluster.callMethod("startRTSPRelay"));
  for (const source of sources) source.cameraId = await startAgent(t, source.name, ...source.flags);
  for (const { cameraId, startEncoder } of sources) {
    await waitUntil("the agent has connected", async () => (await cluster.requestJSON("GET", `/cameras/${cameraId}`)).agent_version);
    startEncoder?.();
  }
  const page = await openTestPage(t, firefox);
  await signInWithLink(page, cluster, `/?cameras=${sources.map(({ cameraId }) => cameraId)}`);
  await page.keyboard.press("p"); // Beside the map, the last tiles are out of view and get only keyframes.
  // One call at a time, and no pixels: Firefox once stopped answering during concurrent reads of its canvases.
  await page.evaluate(() => addEventListener("picture", ({ target, detail }) => (target.closest(".tile").pictureTime = detail.time)));
  const checkTiles = async () => {
    const [waiting, since] = [new Map(sources.map(({ cameraId, name }) => [cameraId, name])), Date.now() + 1000];
    await waitUntil("every tile is live with a new picture", async () => {
      const tiles = await page.evaluate(() => Array.from(document.querySelectorAll(".tile"), ({ dataset, pictureTime }) => ({ ...dataset, pictureTime })));
      for (const { camera, mark, pictureTime } of tiles) if (mark === "live" && pictureTime > since) waiting.delete(Number(camera));
      return waiting.size === 0;
    }).catch((cause) => assert.fail(new Error(`waiting for ${[...waiting.values()]}`, { cause })));
  };
  await checkTiles();
  const start = Date.now();
  // The page is connected to the first node, and the cameras' owners are spread over all three.
  await cluster.callMethod("killNode", 0);
  await checkTiles();
  const end = Date.now();
  await cluster.callMethod("restoreNode", 0);
  await page.goto("about:blank");
  let directory;
  for (const source of sources) await t.test(source.name, async () => void (directory = await checkExport(source, start, end)));
  assert.deepEqual(await playReport(page, directory), { hasVideo: true, hasAudio: false });
  await page.getByText("VLC media player").waitFor();
});

test("Firefox replays H.265 and steps through its pictures in order", async (t) => {
  // At this rate, the four RASL pictures of a CRA picture span more than the console's margin for reordering.
  const [intervalMs, gopLength] = [200, 5];
  const clip = await encodeH265Clip(join(cluster.directory, "stepped.mp4"), `:keyint=${gopLength}:min-keyint=${gopLength}:bframes=4 -r ${1000 / intervalMs}`);
  const cameraId = await startAgent(t, "Stepped", "--source", clip, "--loop");
  const page = await openTestPage(t, firefox);
  await signInWithLink(page, cluster, `/?cameras=${cameraId}`);
  const tile = new Tile(page, cameraId);
  await tile.startRecording();
  const startTime = await tile.waitForPictureTime(Boolean) + 10 * intervalMs;
  await waitUntilSaved(cameraId, startTime, startTime + 10 * intervalMs);
  await signInWithLink(page, cluster, `/?cameras=${cameraId}&time=${new Date(Math.ceil(startTime + 10)).toISOString()}&paused`);
  await tile.locator.and(page.locator(".has-picture")).waitFor();
  await tile.startRecording();
  const thumbnails = new Map();
  let index = 0;
  for (const direction of [...Array(gopLength + 2).fill(-1), ...Array(gopLength + 1).fill(1)]) {
    await page.keyboard.press(direction < 0 ? "," : ".");
    index += direction;
    await tile.waitForPictureTime((time) => Math.round((time - startTime) / intervalMs) === index);
    const thumbnail = (await tile.readThumbnail()).join();
    assert.equal(thumbnails.get(index) ?? thumbnail, thumbnail, `picture ${index}`);
    thumbnails.set(index, thumbnail);
  }
  assert.equal(new Set(thumbnails.values()).size, gopLength + 2);
});

test("a browser with no decoder shows the H.264 low rate, labeled, or else says what to do", async (t) => {
  const [mainClip, lowClip] = [await encodeH265Clip(join(cluster.directory, "fallback.mp4")), join(cluster.directory, "low.mp4")];
  await runCommand("ffmpeg", ["-i", mainClip, ..."-c:v libx264 -g 15 -bf 0 -s 128x72 -b:v 20k".split(" "), lowClip]);
  const cameraIds = [
    await startAgent(t, "With low rate", "--source", mainClip, "--low-source", lowClip, "--loop"),
    await startAgent(t, "Without low rate", "--source", mainClip, "--loop"),
  ];
  for (const refusesOnlyTheStream of [false, true]) {
    const page = await openTestPage(t, chromium);
    // The page then offers H.265, and the worker's decoder refuses it, as one without Main 10 does.
    if (refusesOnlyTheStream) await page.addInitScript(() => void (VideoDecoder.isConfigSupported = async () => ({ supported: true })));
    const [fallbackTile, emptyTile] = cameraIds.map((cameraId) => new Tile(page, cameraId));
    const checkTiles = async (mark, query) => {
      await signInWithLink(page, cluster, `/?cameras=${cameraIds}${query}`);
      await fallbackTile.waitForMark(mark);
      await fallbackTile.waitForMotion(2);
      await fallbackTile.locator.getByText("low quality").waitFor();
      await emptyTile.locator.getByText(refusesOnlyTheStream ? "this camera's H.265 profile" : "This browser cannot decode H.265").waitFor();
    };
    await checkTiles("live", "");
    await fallbackTile.locator.getByText("No H.265 decoder").waitFor();
    await fallbackTile.startRecording();
    const watchedTime = await fallbackTile.waitForPictureTime(Boolean);
    await fallbackTile.waitForPictureTime((time) => time > watchedTime + 2000);
    await checkTiles("replay", `&time=${new Date(watchedTime).toISOString()}`);
  }
});

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchBrowser, launchFirefox, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { extractArchive, measurePeak, playReport } from "./harness/export-archive.js";
import { encodeClip, hashFrames, measureSyncError, observeSignals, readSignals } from "./harness/sync-signal.js";
import { Tile } from "./harness/tile.js";
import { Uplink } from "./harness/uplink.js";

const NARROW_DURATION_S = 20;
const RTSP_FLAGS = "-c:v copy -muxdelay 0 -rtsp_transport tcp -f rtsp".split(" ");
const uplink = await Uplink.start();
process.env.TEST_INGEST_ADDRESSES = uplink.addresses.join(" ");
const cluster = await Cluster.start();
uplink.targets = cluster.ingestAddresses;
const relayUrl = await cluster.callMethod("startRTSPRelay");
const [browser, mainClip, lowClip] = await Promise.all([
  launchBrowser(),
  encodeClip(cluster.directory, { size: "480x270", frameRate: 30, kbps: 1500, gopLength: 60 }),
  encodeClip(cluster.directory, { size: "176x144", frameRate: 15, kbps: 250, gopLength: 24 }),
]);
after(() => Promise.all([browser.close(), cluster.stop(), uplink.close()]));

/** Publishes each clip under its own URL. */
function publishClips(t, name, clips, audioFlags) {
  const urls = clips.map((_, index) => `${relayUrl}/${name}-${index}`);
  const ffmpeg = spawn("ffmpeg", [
    "-v", "error", ...clips.flatMap((clip) => ["-re", "-stream_loop", -1, "-i", clip]),
    ...urls.flatMap((url, index) => ["-map", index, ...audioFlags, ...RTSP_FLAGS, url]),
  ], { stdio: ["ignore", "ignore", "inherit"] });
  t.after(() => ffmpeg.kill("SIGKILL"));
  return urls;
}

async function listenToCamera(t, name, ...flags) {
  const { cameraId, agent } = await cluster.startAgent(name, ...flags);
  t.after(() => agent.kill("SIGKILL"));
  const page = await openTestPage(t, browser, { viewport: { width: 900, height: 600 } });
  await signInWithLink(page, cluster, `/?cameras=${cameraId}`);
  const tile = new Tile(page, cameraId);
  await tile.waitForMark("live");
  await tile.waitForMotion();
  const takeSignals = await observeSignals(tile);
  await tile.locator.getByRole("button", { name: "Listen to the feed" }).click();
  return { cameraId, page, tile, takeSignals };
}

/** Exports the period in query, checks that Firefox and the tests' browser play it, and returns the path of its one MP4 file. */
async function exportAndPlay(t, cameraId, query) {
  const headers = { Authorization: `Bearer ${cluster.token}` };
  const archive = join(cluster.directory, `export-${cameraId}.zip`);
  await writeFile(archive, (await fetch(`${cluster.addresses[0]}/api/v1/export?camera=${cameraId}&${query}`, { headers })).body);
  const directory = await extractArchive(archive);
  const movies = (await readdir(directory)).filter((name) => name.endsWith(".mp4")).map((name) => join(directory, name));
  assert.equal(movies.length, 1);
  const firefox = await launchFirefox();
  const pages = await Promise.all([browser, firefox].map((player) => openTestPage(t, player)));
  t.after(() => firefox.close());
  for (const page of pages) {
    assert.deepEqual(await playReport(page, directory), { hasVideo: true, hasAudio: true });
    assert.ok(await measurePeak(page, await readFile(movies[0])) > 0.3, "the beeps are audible");
  }
  return movies[0];
}

function assertInStep(t, description, signals) {
  const errorMs = measureSyncError(signals);
  t.diagnostic(`${description}: ${signals.beeps.length} beeps, ${errorMs} ms from their flashes`);
  assert.ok(errorMs <= 100, `${description}: the sound is ${errorMs} ms from the picture`);
}

test("picture and sound stay live on a narrow link, and every main frame is exported", async (t) => {
  const [mainUrl, lowUrl] = publishClips(t, "aac", [mainClip, lowClip], ["-c:a", "aac", "-ar", 16_000, "-b:a", "32k"]);
  // The clips are encoded already, so these sources have no delay.
  const flags = ["--source", mainUrl, "--low-source", lowUrl, "--source-delay", "0s"];
  const { cameraId, page, tile, takeSignals } = await listenToCamera(t, "Dashcam", ...flags);
  const lowQuality = tile.locator.getByText("low quality");
  await tile.startRecording();
  assertInStep(t, "main video", await takeSignals(5));

  const start = new Date();
  uplink.kbps = 500;
  const narrowPeriod = setTimeout(NARROW_DURATION_S * 1000);
  await lowQuality.waitFor();
  await page.locator(".timeline-ranges > [data-recording=low_rate]").first().waitFor();
  await narrowPeriod;
  const narrow = await takeSignals();
  const query = new URLSearchParams({ start: start.toISOString(), end: new Date().toISOString() });
  assertInStep(t, "narrow link", narrow);
  t.diagnostic(`peak picture age ${Math.round(narrow.peakAgeMs)} ms`);
  assert.deepEqual(Object.keys(narrow.marks), ["live"]);
  assert.ok(narrow.beeps.length >= NARROW_DURATION_S - 2);
  assert.ok(narrow.beeps.slice(1).every((time, index) => time - narrow.beeps[index] < 1900), "no beep is missing");

  const replayTile = new Tile(await openTestPage(t, browser), cameraId);
  await signInWithLink(replayTile.page, cluster, `/?cameras=${cameraId}&time=${new Date(Date.now() - 6000).toISOString()}&paused`);
  await replayTile.locator.getByText("low quality").waitFor();
  uplink.kbps = 50_000;
  await Promise.all([lowQuality, replayTile.locator.getByText("low quality")].map((label) => label.waitFor({ state: "hidden" })));
  const recovered = await takeSignals();
  assert.equal(narrow.blackFrameCount + recovered.blackFrameCount, 0);
  assert.equal(Object.keys({ ...narrow.layouts, ...recovered.layouts }).length, 1);
  const { pictures } = await tile.getRecording();
  assert.ok(pictures.slice(1).every((picture, index) => picture.time >= pictures[index].time), "no picture is older than the previous");
  await page.close();

  const takeReplaySignals = await observeSignals(replayTile);
  for (const key of ["s", "Space"]) await replayTile.page.keyboard.press(key);
  assertInStep(t, "replay", await takeReplaySignals(5));

  await waitUntil("the main video is saved", async () =>
    (await cluster.requestJSON("GET", `/cameras/${cameraId}/timeline?${query}`)).ranges.every(({ state }) => state === "saved"));
  const movie = await exportAndPlay(t, cameraId, query);
  const [exported, source] = await Promise.all([hashFrames(movie), hashFrames(mainClip)]);
  assert.ok(exported.length >= NARROW_DURATION_S * 30);
  assert.deepEqual(exported, exported.map((_, index) => source[(source.indexOf(exported[0]) + index) % source.length]));
  assertInStep(t, "export", await readSignals(movie));
});

describe("with other cameras", () => {
  for (const [codec, sampleRate] of [["libopus", 48_000], ["pcm_mulaw", 8000], ["pcm_alaw", 8000]]) {
    test(`${codec} plays in step with the picture`, async (t) => {
      const [url] = publishClips(t, codec, [lowClip], ["-c:a", codec, "-ar", sampleRate]);
      const { cameraId, takeSignals } = await listenToCamera(t, codec, "--source", url);
      assertInStep(t, codec, await takeSignals(5));
      await exportAndPlay(t, cameraId, `start=${new Date(Date.now() - 3000).toISOString()}&end=${new Date().toISOString()}`);
    });
  }

  test("a slow decoder gets the low rate", async (t) => {
    const [mainUrl, lowUrl] = publishClips(t, "slow", [mainClip, lowClip], ["-an"]);
    const { page, tile } = await listenToCamera(t, "Drone", "--source", mainUrl, "--low-source", lowUrl);
    await tile.locator.getByText("No sound").waitFor();
    await Promise.all(page.workers().map((worker) => worker.evaluate(() => {
      const { decode } = VideoDecoder.prototype;
      let mainDecoder;
      VideoDecoder.prototype.decode = function (chunk) {
        mainDecoder ??= this;
        self.setTimeout(() => decode.call(this, chunk), this === mainDecoder ? 700 : 0);
      };
    })));
    await tile.locator.getByText("low quality").waitFor();
    await tile.waitForMark("live");
  });
});

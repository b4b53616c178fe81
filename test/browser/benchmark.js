// Measures the console in Chromium against a local cluster and prints one JSON line per result.
// Usage: npm run benchmark -- [join] [delay] [seek] [wall] [weak] [tiles] [views] [features] [recordings] [map] [alerts] [--minutes 10]
// --minutes is the duration of wall, weak and tiles, and the length of the footage of recordings.
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import { measureAlerts } from "./alert-benchmark.js";
import { measureFeatures } from "./feature-benchmark.js";
import { encodeVideo, watchBarcodes, writeFrames } from "./harness/barcode-video.js";
import { launchBrowser, openPage, signInWithLink } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { Tile } from "./harness/tile.js";
import { printResult } from "./harness/timing.js";
import { measureMap } from "./map-benchmark.js";
import { measureRecordings, measureViews } from "./view-benchmarks.js";
import { measureLargeWalls, measureWeakLinks, observeWall } from "./wall-benchmark.js";

const CLICK_COUNT = 100;
const WALL_FEED_COUNT = 9;
const VIDEO_MEASUREMENTS = { join: measureJoin, delay: measureDelay, seek: measureSeek, wall: measureWall };
const MEASUREMENTS = { ...VIDEO_MEASUREMENTS, weak: measureWeakLinks, tiles: measureLargeWalls, views: measureViews, features: measureFeatures, recordings: measureRecordings, map: measureMap, alerts: measureAlerts };

/** Returns the time from the mouse release of a click to the display refresh after the next picture. */
async function timeClick(page, click) {
  const timer = await page.evaluateHandle(() => ({
    duration: new Promise((resolve) => document.addEventListener("click", ({ timeStamp }) => {
      document.addEventListener("picture", () => requestAnimationFrame(() => resolve(performance.now() - timeStamp)), { once: true });
    }, { once: true })),
  }));
  await click();
  return timer.evaluate(({ duration }) => duration);
}

async function measureJoin({ cluster, page }) {
  await signInWithLink(page, cluster);
  const samples = [];
  for (let index = 0; index < CLICK_COUNT; index++) {
    const row = page.getByRole("option", { name: `Feed ${index % WALL_FEED_COUNT} Live` });
    samples.push(await timeClick(page, () => row.click()));
    await row.click();
    // Each camera then stays unwatched for over 3 s, so its node must subscribe to the owner again.
    await setTimeout(300);
  }
  printResult("click to first picture, 720p", samples);
}

async function measureDelay({ cluster, page, video }) {
  const { cameraId, agent } = await cluster.startAgent("encoder", "--source", "-");
  await signInWithLink(page, cluster, `/?cameras=${cameraId}`);
  const tile = new Tile(page, cameraId);
  const [outputTimes, appearances] = await Promise.all([writeFrames(video, agent.stdin), tile.waitForMark("live").then(() => watchBarcodes(tile, 25_000))]);
  printResult("encoder output to screen, 720p, loopback link", appearances.map(({ index, time }) => time - outputTimes[index]));

  await page.goto(`${cluster.addresses[0]}/?cameras=1`);
  await new Tile(page, 1).waitForMotion();
  printResult("upper bound on capture to draw, 360p, three emulated modems", (await observeWall(page, 15_000)).ages);
}

async function measureSeek({ cluster, page, cameraIds }) {
  await signInWithLink(page, cluster, `/?cameras=${cameraIds[0]}`);
  await new Tile(page, cameraIds[0]).waitForMark("live");
  await setTimeout(10_000);
  await page.keyboard.press("Space");
  const { x, y, width } = await page.evaluate(() => document.querySelector(".timeline-ranges > [data-recording=saved]").getBoundingClientRect().toJSON());
  const samples = [];
  for (let index = 0; index < CLICK_COUNT; index++) {
    const share = 0.05 + 0.9 * (index * Math.SQRT2 % 1);
    samples.push(await timeClick(page, () => page.mouse.click(x + share * width, y + 5)));
  }
  printResult("seek, 720p", samples);
}

async function measureWall({ cluster, page, cameraIds, minuteCount }) {
  await signInWithLink(page, cluster, `/?cameras=${cameraIds}`);
  for (const cameraId of cameraIds) await new Tile(page, cameraId).waitForMotion();
  for (let minute = 1; minute <= minuteCount; minute++) {
    const { ages, details } = await observeWall(page, 60_000);
    printResult("upper bound on capture to draw, nine 720p feeds", ages, { minute, ...details });
  }
}

async function startFeeds(cluster) {
  const video = await encodeVideo(cluster.directory);
  const cameraIds = [];
  for (let index = 0; index < WALL_FEED_COUNT; index++) cameraIds.push((await cluster.startAgent(`Feed ${index}`, "--source", video, "--loop")).cameraId);
  return { video, cameraIds };
}

const { positionals, values } = parseArgs({ allowPositionals: true, options: { minutes: { type: "string", default: "10" } } });
const names = positionals.length > 0 ? positionals : ["join", "delay", "seek"];
const unknownName = names.find((name) => !(name in MEASUREMENTS));
if (unknownName) throw new Error(`measurement "${unknownName}" is not one of ${Object.keys(MEASUREMENTS).join(", ")}`);

const cluster = await Cluster.start();
const browser = await launchBrowser();
try {
  const feeds = names.some((name) => name in VIDEO_MEASUREMENTS) ? await startFeeds(cluster) : {};
  for (const name of names) {
    const page = await openPage(browser, { viewport: { width: 1920, height: 1080 } });
    await MEASUREMENTS[name]({ cluster, browser, page, ...feeds, minuteCount: Number(values.minutes) });
    await page.context().close();
  }
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}

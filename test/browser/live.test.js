import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { readPixel, startScreencast } from "./harness/screencast.js";
import { Tile } from "./harness/tile.js";

const HOUR_MS = 3_600_000;
const cluster = await Cluster.start();
const browser = await launchBrowser(["--host-resolver-rules=MAP console.test 127.0.0.1"]);
after(() => Promise.all([browser.close(), cluster.stop()]));

async function openLiveTile(page, cameraId) {
  await signInWithLink(page, cluster, `/?cameras=${cameraId}`);
  const tile = new Tile(page, cameraId);
  await tile.waitForMark("live");
  await tile.startRecording();
  await tile.waitForMotion();
  return tile;
}

test("cut links mark the feed degraded, then offline, and the recording fills in afterwards", async (t) => {
  const page = await openTestPage(t, browser);
  const tile = await openLiveTile(page, 1);
  await cluster.callMethod("cutLinks", 0);
  const outageTime = Date.now() + 1000;
  await tile.waitForMark("degraded");
  await tile.locator.getByText(/Picture is .* old/).waitFor();
  await tile.waitForMark("offline");
  assert.ok((await tile.getRecording()).longestLiveFreezeMs <= 1500);
  await page.locator(".timeline-ranges > [data-recording=saved] + [data-recording=not_uploaded]").waitFor();

  await cluster.callMethod("restoreLinks", 0);
  await tile.waitForMark("live");
  await tile.locator.getByText(/[1-9]\d* gap/).waitFor();
  const getStateAtOutage = async () => {
    await page.goto(`${cluster.addresses[0]}/?cameras=1&time=${new Date(outageTime).toISOString()}&paused`);
    await page.locator(".timeline-ranges > [data-recording]").first().waitFor();
    return page.locator(".timeline-playhead").evaluate((playhead) => {
      const { x, y } = playhead.getBoundingClientRect();
      return document.elementsFromPoint(x, y + 5).find((element) => element.dataset.recording)?.dataset.recording;
    });
  };
  await waitUntil("the timeline shows the outage as saved", async () => await getStateAtOutage() === "saved");
  await tile.waitForMotion(1);
});

test("steps of the browser's wall clock never keep a frozen picture live", async (t) => {
  const page = await openTestPage(t, browser);
  await page.addInitScript(() => {
    const readWallClock = Date.now;
    window.wallClockErrorMs = 86_400_000;
    Date.now = () => readWallClock() + window.wallClockErrorMs;
  });
  const stepClock = (stepMs) => page.evaluate((step) => (window.wallClockErrorMs += step), stepMs);
  const tile = await openLiveTile(page, 2);
  for (const stepMs of [HOUR_MS, -2 * HOUR_MS]) {
    await cluster.callMethod("cutLinks", 1);
    await stepClock(stepMs);
    await tile.locator.getByText(/Picture is .* old/).waitFor();
    await cluster.callMethod("restoreLinks", 1);
    await tile.waitForMark("live");
  }
  assert.ok((await tile.getRecording()).longestLiveFreezeMs <= 1500);
  await waitUntil("the console shows cluster time", async () =>
    Math.abs(await page.getByLabel("Local date and time").evaluate((input) => Date.parse(input.value)) - Date.now()) < 5000);
});

test("a decoder that stops marks the feed degraded although frames arrive", async (t) => {
  const page = await openTestPage(t, browser);
  const tile = await openLiveTile(page, 3);
  const runInWorkers = (script) => Promise.all(page.workers().map((worker) => worker.evaluate(script)));
  await runInWorkers(() => {
    self.decode = VideoDecoder.prototype.decode;
    VideoDecoder.prototype.decode = VideoDecoder.prototype.close;
  });
  await tile.waitForMark("degraded");
  await runInWorkers(() => {
    VideoDecoder.prototype.decode = self.decode;
  });
  await tile.waitForMark("live");
});

test("a hidden page and a page that has slept are not live", async (t) => {
  const page = await openTestPage(t, browser);
  const tile = await openLiveTile(page, 3);
  const marks = await tile.locator.evaluate((element) => {
    const getMark = () => document.dispatchEvent(new Event("visibilitychange")) && element.dataset.mark;
    Object.defineProperty(document, "hidden", { value: true, configurable: true });
    const hidden = getMark();
    delete document.hidden;
    // During sleep the wall clock runs and performance.now() does not.
    const readWallClock = Date.now;
    Date.now = () => readWallClock() + 60_000;
    return { hidden, afterSleep: getMark() };
  });
  assert.deepEqual(marks, { hidden: "degraded", afterSleep: "degraded" });
  await tile.waitForMark("live");
});

test("a live mark expires on the screen while the main thread is blocked", async (t) => {
  const page = await openTestPage(t, browser, { viewport: { width: 800, height: 500 } });
  const tile = await openLiveTile(page, 3);
  const { x, y, height } = await tile.locator.locator(".mark").boundingBox();
  // The wall's own warning would hide the mark.
  await page.locator(".wall-watchdog").evaluate((cover) => cover.remove());
  const stopScreencast = await startScreencast(page);
  const { capturedAt, blockedAt, resumedAt } = await tile.locator.evaluate(async (element) => {
    const { readClock } = await import("/lib/clock.js");
    const { detail } = await new Promise((resolve) => element.addEventListener("picture", resolve, { once: true }));
    const times = { capturedAt: Date.now() - (readClock() - detail.earliestCapture), blockedAt: Date.now() };
    while (Date.now() < times.blockedAt + 3000);
    return { ...times, resumedAt: Date.now() };
  });
  const screens = (await stopScreencast()).filter(({ time }) => time < resumedAt);
  const [red] = await readPixel(page, screens.at(-1), x + 3, y + height / 2);
  assert.ok(red > 200, "the mark has the background of a degraded one");
  t.diagnostic(`blocked at a picture age of ${Math.round(blockedAt - capturedAt)} ms; the screen last changed at ${Math.round(screens.at(-1).time - capturedAt)} ms`);
  await tile.waitForMotion();
  await tile.waitForMark("live");
  await waitUntil("the mark is uncovered", () => tile.locator.locator(".mark-expiry").evaluate((cover) => getComputedStyle(cover).opacity === "0"));
});

test("a replay continues across a sequence jump only at a keyframe or a continuous frame", async (t) => {
  const [KEYFRAME, CONTINUOUS, POSITION] = [{ flags: 1 }, { flags: 16 }, { track: 1 }];
  const frames = { 1: KEYFRAME, 2: {}, 10: POSITION, 11: CONTINUOUS, 12: {}, 20: POSITION, 21: {}, 30: CONTINUOUS, 31: KEYFRAME };
  const records = Object.entries(frames).map(([sequence, { track = 0, flags = 0 }]) => Object.assign(Buffer.alloc(47), { 0: 1, 4: 42, 9: track, 10: flags, 18: sequence }));
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  await page.route(/replay\?/, (route) => route.fulfill({ body: Buffer.concat(records) }));
  const decodedSequences = await page.evaluate(async () => {
    const { ReplayReader } = await import("/stream/replay-reader.js");
    const sequences = [];
    await new Promise((resolve) => new ReplayReader(1, 0, ({ sequence }) => sequences.push(Number(sequence)) && sequence === 31n && resolve()));
    return sequences;
  });
  assert.deepEqual(decodedSequences, [1, 2, 11, 12, 31]);
});

test("an unsupported browser and plain HTTP each get instructions", async (t) => {
  const page = await openTestPage(t, browser);
  await page.goto(`http://console.test:${new URL(cluster.addresses[0]).port}`);
  await page.getByText("Open https://console.test").waitFor();
  assert.equal(await page.getByLabel("Password").count(), 0);
  await page.addInitScript(() => delete window.VideoDecoder);
  await page.goto(cluster.addresses[0]);
  await page.getByText("current version of Chrome or Edge").waitFor();
});

test("video goes on through node faults", async (t) => {
  const page = await openTestPage(t, browser);
  let servingNodeIndex;
  page.on("websocket", (socket) => socket.once("framesent", () => {
    servingNodeIndex = cluster.addresses.findIndex((address) => new URL(address).port === new URL(socket.url()).port);
  }));
  const tile = await openLiveTile(page, 4);
  const checkFault = async (method, nodeIndex) => {
    await tile.startRecording();
    await tile.waitForPictureTime(Boolean);
    await cluster.callMethod(method, nodeIndex);
    const faultTime = Date.now();
    await tile.waitForPictureTime((time) => time > faultTime + 1500);
    await tile.waitForMotion();
    await tile.waitForMark("live");
    const { pictures } = await tile.getRecording();
    assert.ok(pictures.slice(1).every((picture, index) => picture.time > pictures[index].time), "pictures are in capture order");
    const longestFreezeMs = Math.max(...pictures.slice(1).map((picture, index) => picture.drawnAt - pictures[index].drawnAt));
    t.diagnostic(`${method} ${nodeIndex}: longest freeze ${Math.round(longestFreezeMs)} ms, ${await tile.locator.locator(".tile-detail").textContent()}`);

    await page.locator(".alarms p").first().waitFor();
    await page.getByRole("option", { name: "Unit 215" }).click();
    await new Tile(page, 5).waitForMotion();
    await page.getByRole("option", { name: "Unit 215" }).click();
    await cluster.callMethod("restoreNode", nodeIndex);
  };
  // One of these nodes is the camera's owner when it is killed, and the first served the page.
  for (const nodeIndex of cluster.addresses.keys()) await checkFault("killNode", nodeIndex);
  await checkFault("pauseNode", servingNodeIndex);
  await checkFault("partitionNode", servingNodeIndex);
});

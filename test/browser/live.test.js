import assert from "node:assert/strict";
import { after, test } from "node:test";
import { parseFrame, RecordParser } from "../../web/stream/records.js";
import { IS_FIREFOX, launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { readPixel, startScreencast } from "./harness/screencast.js";
import { Tile } from "./harness/tile.js";
import { mockWebSocket } from "./harness/websocket.js";

const HOUR_MS = 3_600_000;
const MAX_FAILOVER_FREEZE_MS = 1500;
const cluster = await Cluster.start("https");
const browser = await launchBrowser();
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
  await cluster.cutLinks(t, 0);
  const outageTime = Date.now() + 2000;
  await tile.waitForMark("degraded");
  await tile.locator.getByText(/Picture is .* old/).waitFor();
  await tile.waitForMark("offline");
  assert.ok((await tile.getRecording()).longestLiveFreezeMs <= 1500);
  // After a stall the camera falls back to its low rate, so its last frames before the cut may be of that track.
  const listStates = () => page.locator(".timeline-ranges > [data-recording]:visible").evaluateAll((ranges) => ranges.map((range) => range.dataset.recording));
  await waitUntil("the timeline ends with footage and the outage", async () => /saved(,low_rate)?,not_uploaded$/.test(await listStates()));

  const pausedTile = new Tile(await openTestPage(t, browser), 1);
  const openOutage = async () => {
    await pausedTile.page.goto(`${cluster.addresses[0]}/?cameras=1&time=${new Date(outageTime).toISOString()}&paused`);
    await pausedTile.locator.getByText("Not uploaded yet").waitFor();
  };
  await signInWithLink(pausedTile.page, cluster);
  await openOutage();
  await pausedTile.page.keyboard.press(",");
  const lastLiveTime = (await tile.getRecording()).pictures.at(-1).time;
  await pausedTile.page.waitForURL((url) => Math.abs(Date.parse(url.searchParams.get("time")) - lastLiveTime) < 200);
  await openOutage();

  await cluster.callMethod("restoreLinks", 0);
  await tile.waitForMark("live");
  await tile.locator.getByText(/[1-9]\d* gap/).waitFor();
  await pausedTile.page.locator(".tile.has-picture:not(.has-warning)").waitFor();
  const getStateAtOutage = () => pausedTile.page.locator(".timeline-playhead").evaluate((playhead) => {
    const { x, y } = playhead.getBoundingClientRect();
    return document.elementsFromPoint(x, y + 5).find((element) => element.dataset.recording)?.dataset.recording;
  });
  await waitUntil("the timeline shows the outage as saved", async () => await getStateAtOutage() === "saved");
  await pausedTile.waitForMotion(1);
});

test("a stalled link raises a feed's delay, and the dispatcher can choose the lowest", async (t) => {
  const page = await openTestPage(t, browser);
  const tile = await openLiveTile(page, 1);
  async function stallLinks() {
    await tile.waitForMark("live");
    await cluster.cutLinks(t, 0);
    await tile.waitForMark("degraded");
    await cluster.callMethod("restoreLinks", 0);
  }
  await stallLinks();
  const readBufferTimeMs = () => tile.locator.evaluate((element) => new Promise((resolve) => {
    element.addEventListener("picture", ({ detail }) => resolve(detail.submittedAt - detail.receivedAt), { once: true });
  }));
  await waitUntil("pictures wait in the jitter buffer", async () => await readBufferTimeMs() > 300);
  await page.keyboard.press("d");
  await waitUntil("pictures do not wait", async () => await readBufferTimeMs() < 10);
  await tile.locator.getByRole("button", { name: "Lowest delay", pressed: true }).click();
  await stallLinks(); // The delay from the first stall decays within seconds.
  await waitUntil("pictures wait again", async () => await readBufferTimeMs() > 300);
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
    await cluster.cutLinks(t, 1);
    await stepClock(stepMs);
    await tile.locator.getByText(/Picture is .* old/).waitFor();
    await cluster.callMethod("restoreLinks", 1);
    await tile.waitForMark("live");
  }
  assert.ok((await tile.getRecording()).longestLiveFreezeMs <= 1500);
  await waitUntil("the console shows cluster time", async () =>
    Math.abs(await page.getByLabel("Local date and time").evaluate((input) => Date.parse(input.value)) - Date.now()) < 5000);
});

test("a decoder that stops marks the feed degraded although frames arrive", { skip: IS_FIREFOX && "its driver cannot reach workers" }, async (t) => {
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

test("a live mark expires on the screen while the main thread is blocked", { skip: IS_FIREFOX && "its driver has no screencast" }, async (t) => {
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

test("pausing live video and resuming at once keeps the picture and plays on", async (t) => {
  const page = await openTestPage(t, browser);
  const tile = await openLiveTile(page, 3);
  // Without the recording, only the live subscription can supply the frames that are not on the disks yet.
  await page.route(/replay\?/, (route) => route.fulfill({ body: Buffer.of(3, 0, 0, 0, 0) }));
  await page.keyboard.press("Space");
  await tile.locator.getByText("Paused").waitFor();
  assert.equal(await page.locator(".tile.has-picture:not(.has-warning)").count(), 1);
  await tile.startRecording();
  await page.keyboard.press("Space");
  await waitUntil("the replay plays", async () => (await tile.getRecording()).pictures.length > 40);
  assert.equal(await tile.locator.getAttribute("data-mark"), "replay");
});

test("a paused tile gets its picture when the keyframe is uploaded after the frames at its position", async (t) => {
  const page = await openTestPage(t, browser);
  const headers = { Authorization: `Bearer ${cluster.token}` };
  const readRecords = async (url) => [...new RecordParser().parseChunk(await (await page.request.get(url, { headers })).body())]
    .map((record) => ({ ...record, frame: record.type === 1 ? parseFrame(record.body, 0) : undefined }));
  const keyframeTime = await waitUntil("7 s from a keyframe on are saved", async () => {
    const query = new URLSearchParams({ start: new Date(Date.now() - 10_000).toISOString(), end: new Date(Date.now() - 3000).toISOString() });
    const records = await readRecords(`${cluster.addresses[0]}/api/v1/cameras/5/replay?${query}`);
    return records.every(({ type }) => type !== 2) && records.find(({ frame }) => frame?.isVideo)?.frame.picture.time;
  });
  let isUploaded = false;
  let responseCount = 0;
  await page.route(/replay\?.*low_video/, async (route) => {
    const records = await readRecords(route.request().url());
    const isSent = ({ frame }) => isUploaded || !frame || frame.picture.time > keyframeTime;
    await route.fulfill({ body: Buffer.concat(records.filter(isSent).flatMap(({ type, body }) => {
      const header = Buffer.alloc(5, type);
      header.writeUInt32BE(body.byteLength, 1);
      return [header, Buffer.from(body)];
    })) });
    responseCount++;
  });
  await signInWithLink(page, cluster, `/?cameras=5&time=${new Date(keyframeTime + 1000).toISOString()}&paused`);
  await waitUntil("the tile has read the incomplete GOP", () => responseCount > 0);
  await page.locator(".tile.has-warning:not(.has-picture)").waitFor();
  isUploaded = true;
  await page.locator(".tile.has-picture:not(.has-warning)").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a refused tile recovers when access is granted", async (t) => {
  const credentials = { username: "trainee", password: "correct horse battery" };
  await cluster.requestJSON("POST", "/users", { name: credentials.username, role: "viewer", groups: ["none"], password: credentials.password });
  const page = await openTestPage(t, browser);
  await page.goto(`${cluster.addresses[0]}/?cameras=3`);
  await page.getByLabel("Username").fill(credentials.username);
  await page.getByLabel("Password").fill(credentials.password);
  await page.keyboard.press("Enter");
  await new Tile(page, 3).waitForMark("offline");
  await cluster.requestJSON("PATCH", `/users/${credentials.username}`, { groups: ["*"] });
  await new Tile(page, 3).waitForMark("live");
});

test("a subscription resumes from the highest epoch and sequence that it received", async (t) => {
  const page = await openTestPage(t, browser);
  const encodePosition = (epoch, sequence) => Object.assign(Buffer.alloc(71), { 0: 1, 4: 66, 8: 1, 12: epoch, 33: 1, 42: sequence });
  const requests = [];
  await mockWebSocket(page, "/live", (socket) => socket.onMessage((message) => {
    requests.push(JSON.parse(message));
    socket.send(Buffer.concat([encodePosition(5, 9), encodePosition(4, 8)]));
    socket.close();
  }));
  await signInWithLink(page, cluster, "/?cameras=3");
  const resumed = await waitUntil("the viewer subscribes again", () => requests[1]);
  assert.deepEqual([resumed.epoch, resumed.after], [5, "9"]);
});

test("video goes on through node faults", async (t) => {
  const page = await openTestPage(t, browser);
  await page.addInitScript(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (message) {
      if (message.includes("subscribe")) window.servingPort = new URL(this.url).port;
      send.call(this, message);
    };
  });
  const findServingNode = async () => {
    const port = await page.evaluate(() => window.servingPort);
    return cluster.addresses.findIndex((address) => new URL(address).port === port);
  };
  const tile = await openLiveTile(page, 4);
  const checkFault = async (method, nodeIndex) => {
    await tile.startRecording();
    await tile.waitForPictureTime(Boolean);
    await cluster.callMethod(method, nodeIndex);
    const faultTime = Date.now();
    await tile.waitForPictureTime((time) => time > faultTime + 1500);
    await tile.waitForMotion();
    await tile.waitForMark("live");
    const { pictures, longestLiveFreezeMs } = await tile.getRecording();
    assert.ok(pictures.slice(1).every((picture, index) => picture.time > pictures[index].time), "pictures are in capture order");
    const longestFreezeMs = Math.max(...pictures.slice(1).map((picture, index) => picture.drawnAt - pictures[index].drawnAt));
    t.diagnostic(`${method} ${nodeIndex}: longest freeze ${Math.round(longestFreezeMs)} ms, ${await tile.locator.locator(".tile-detail").textContent()}`);
    assert.ok(longestLiveFreezeMs <= 1500, `${method} ${nodeIndex}: a picture was marked live for ${longestLiveFreezeMs} ms`);
    assert.ok(longestFreezeMs <= MAX_FAILOVER_FREEZE_MS, `${method} ${nodeIndex}: the picture froze for ${longestFreezeMs} ms`);

    await page.locator(".alarms[role=alert] p").first().waitFor();
    await page.getByRole("option", { name: "Unit 215" }).click();
    await new Tile(page, 5).waitForMotion();
    await page.getByRole("option", { name: "Unit 215" }).click();
    await cluster.callMethod("restoreNode", nodeIndex);
  };
  // One of these nodes is the camera's owner when it is killed, and the first served the page.
  for (const nodeIndex of cluster.addresses.keys()) await checkFault("killNode", nodeIndex);
  await checkFault("pauseNode", await findServingNode());
  await checkFault("partitionNode", await findServingNode());
});

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, readUrl, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { startFleet } from "./harness/fleet.js";
import { Tile } from "./harness/tile.js";

/** The pictures are tiny, so that these tests pass on any machine. `npm run benchmark -- tiles` measures real ones. */
const STREAMS = { main: { size: "160x90", frameRate: 30, kbps: 100 }, low: { size: "96x54", frameRate: 15, kbps: 30 } };
const KEYFRAME_INTERVAL_MS = 2000;
const FULL_HD = { viewport: { width: 1920, height: 1080 } };
const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));
const fleetIds = await startFleet(cluster, 36, STREAMS);

/** Waits until the tile of each camera has drawn a series of pictures that satisfies isExpected. */
async function waitForPictures(page, cameraIds, count, isExpected) {
  await page.evaluate(() => {
    window.recording?.abort();
    window.recording = new AbortController();
    window.pictures = {};
    document.addEventListener("picture", ({ detail, target }) => (window.pictures[target.closest(".tile").dataset.camera] ??= []).push(detail), window.recording);
  });
  await waitUntil(`the pictures satisfy ${isExpected}`, async () => {
    const pictures = await page.evaluate((length) => Object.entries(window.pictures).map(([id, all]) => [id, all.slice(-length)]), count).then(Object.fromEntries);
    return cameraIds.every((id) => pictures[id]?.length === count && isExpected(pictures[id]));
  });
}

const isLowRate = (pictures) => pictures.every((picture) => picture.isLowRate);
const isMainRate = (pictures) => pictures.every((picture) => !picture.isLowRate);
const listIntervals = (pictures) => pictures.slice(1).map(({ time }, index) => time - pictures[index].time);
/** Of three pictures, at least two are of one track. */
const isKeyframesOnly = (pictures) => [true, false].flatMap((isLow) => listIntervals(pictures.filter((picture) => picture.isLowRate === isLow)))
  .every((interval) => interval > 0.9 * KEYFRAME_INTERVAL_MS);
const isFullRate = (pictures) => listIntervals(pictures).some((interval) => interval > 0 && interval < KEYFRAME_INTERVAL_MS / 4);

test("36 small tiles are live on the low rate, a large one has the main video, and hidden ones have keyframes", async (t) => {
  const page = await openTestPage(t, browser, FULL_HD);
  await signInWithLink(page, cluster, `/?cameras=${fleetIds}`);
  await page.keyboard.press("p");
  await waitForPictures(page, fleetIds, 3, isLowRate);
  for (const id of fleetIds) await new Tile(page, id).waitForMark("live");
  await page.keyboard.press("f");
  await waitForPictures(page, fleetIds.slice(0, 1), 3, isMainRate);
  await waitForPictures(page, fleetIds.slice(1), 3, isKeyframesOnly);
  await page.keyboard.press("f");
  await waitForPictures(page, fleetIds, 3, isFullRate);

  await page.keyboard.press("ArrowLeft");
  await new Tile(page, fleetIds[1]).locator.getByText("keyframes").waitFor();
  await waitForPictures(page, fleetIds, 3, isKeyframesOnly);
  await page.keyboard.press("Space");
  await waitUntil("a pause shows exact pictures", async () => await page.getByText("keyframes").filter({ visible: true }).count() === 0);
});

test("a saved layout opens in another browser, for its account only", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=3,1,2&enlarged=1");
  await page.locator(".tile", { hasText: "Unit 212" }).waitFor();
  await page.getByRole("button", { name: "Saved layouts" }).click();
  await page.getByLabel("Name of the layout").fill("Night / <east>");
  await page.keyboard.press("Enter");
  await page.getByText("Saved 3 feeds").waitFor();

  const other = await openTestPage(t, browser);
  await signInWithLink(other, cluster, "/?cameras=5");
  await other.keyboard.press("y");
  await other.getByRole("row", { name: "Night / <east>" }).getByRole("button", { name: "Open" }).click();
  assert.equal((await readUrl(other)).search, "?cameras=3,1,2&enlarged=1");
  const { secret } = await cluster.requestJSON("POST", "/tokens", { name: "other", role: "viewer", groups: ["*"] });
  const response = await other.request.get(`${cluster.addresses[0]}/api/v1/layouts`, { headers: { Authorization: `Bearer ${secret}` } });
  assert.deepEqual(await response.json(), { layouts: [] });
  await other.getByRole("button", { name: "Saved layouts" }).click();
  await other.getByRole("button", { name: "Delete" }).click();
  await other.getByText("You have saved no layout").waitFor();
});

test("the wheel zooms at the pointer, a drag moves the picture within its edges, and the badge resets it", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=1");
  const tile = new Tile(page, 1);
  await tile.waitForMark("live");
  /** Returns the canvas's left edge and width, as shares of its frame. */
  const readCanvas = () => tile.locator.locator("canvas").evaluate((canvas) => {
    const [frame, zoomed] = [canvas.parentElement, canvas].map((element) => element.getBoundingClientRect());
    return [(zoomed.left - frame.left) / frame.width, zoomed.width / frame.width].map((share) => Math.round(20 * share) / 20 || 0);
  });
  const { x, y, width, height } = await tile.locator.locator(".tile-picture").boundingBox();
  await page.mouse.move(x + width / 4, y + height / 2);
  await page.mouse.wheel(0, -300);
  await page.getByRole("button", { name: "Zoom 2.0×" }).waitFor();
  assert.deepEqual(await readCanvas(), [-0.25, 2]);
  await page.mouse.down();
  await page.mouse.move(x + 0.9 * width, y + height / 2, { steps: 4 });
  await page.mouse.up();
  assert.deepEqual(await readCanvas(), [0, 2]);
  for (const key of ["i", "i"]) await page.keyboard.press(key);
  await page.getByRole("button", { name: "Zoom 4.0×" }).click();
  assert.deepEqual(await readCanvas(), [0, 1]);
});

test("a snapshot is saved only once the audit log has its digest", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=2");
  await new Tile(page, 2).waitForMark("live");
  await page.locator(".tile", { hasText: "Unit 212" }).waitFor();
  const downloads = [];
  page.on("download", (download) => downloads.push(download));
  await page.route("**/snapshots", (route) => route.fulfill({ status: 409, json: { message: "The audit log refuses." } }), { times: 1 });
  for (let count = 0; count < 3; count++) await page.keyboard.down("g"); // A held key repeats.
  await page.keyboard.up("g");
  await page.getByText("The audit log refuses.").waitFor();
  await page.getByRole("button", { name: "Save a snapshot" }).click();
  const download = await waitUntil("a file is saved", () => downloads[0]);
  assert.match(download.suggestedFilename(), /^Unit 212 \d{8}T[\d.]+Z\.png$/);
  const file = await readFile(await download.path());
  assert.ok([640, 320].includes(file.readUInt32BE(16)), "the file has the width of the camera's picture");
  const digest = createHash("sha256").update(file).digest("hex");
  const { events } = await cluster.requestJSON("GET", `/audit?action=footage.snapshot&text=${digest}`);
  assert.deepEqual([events[0].camera_name, downloads.length], ["Unit 212", 1]);
});

test("the timeline shows the recorded picture under the pointer, and the audit log has that", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=3");
  const thumbnail = page.locator(".timeline-thumbnail");
  const captions = new Set();
  await waitUntil("two times have shown different pictures", async () => {
    const range = await page.evaluate(() => [...document.querySelectorAll(".timeline-ranges > [data-recording=saved]")]
      .map((element) => element.getBoundingClientRect().toJSON()).sort((first, second) => second.width - first.width)[0]);
    if (range) await page.mouse.move(range.x + range.width * (captions.size === 0 ? 0.1 : 0.9), range.y + 5);
    if (await thumbnail.isVisible()) captions.add(await thumbnail.textContent());
    return captions.size === 2;
  });
  const colorCount = await thumbnail.locator("canvas").evaluate((canvas) => new Set(new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer)).size);
  assert.ok(colorCount > 100, `the thumbnail has ${colorCount} colors`);
  await page.mouse.move(800, 300);
  await thumbnail.waitFor({ state: "hidden" });
  await new Tile(page, 3).waitForMark("live");
  await waitUntil("the thumbnails are audited", async () => (await cluster.requestJSON("GET", "/audit?action=footage.preview&camera_id=3")).events.length > 0);
});

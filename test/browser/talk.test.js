import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { Tile } from "./harness/tile.js";

const PASSWORD = "correct horse battery";
const SAMPLE_RATE = 48_000;
/** A stall of the test machine may cost speech, or the connection. */
const ENDED_PATTERN = /The unit (played|confirmed only) \d+\.\d s of \d+\.\d s$|The talk was interrupted/;
const cluster = await Cluster.start();
const [speechPath, clipPath] = ["speech.wav", "clip.mp4"].map((name) => join(cluster.directory, name));
// Noise suppression would remove a steady tone, so this one is switched on and off like syllables.
await runCommand("ffmpeg", ["-f", "lavfi", "-i", "aevalsrc='0.5*sin(2*PI*500*t)*lt(mod(t,0.4),0.2)':s=48000:d=4", speechPath]);
await runCommand("ffmpeg", ["-f", "lavfi", "-i", "testsrc=size=160x120:duration=2", "-pix_fmt", "yuv420p", "-g", "25", clipPath]);
const browser = await launchBrowser(["--use-fake-device-for-media-stream", `--use-file-for-fake-audio-capture=${speechPath}`]);
after(() => Promise.all([browser.close(), cluster.stop()]));

async function openConsole(testContext, cameraId, { role = "dispatcher", name, permissions = ["microphone"] }) {
  const page = await openTestPage(testContext, browser, { permissions });
  await cluster.requestJSON("POST", "/users", { name, role, groups: ["*"], password: PASSWORD });
  await page.goto(`${cluster.addresses[0]}/?cameras=${cameraId}`);
  await page.getByLabel("Username").fill(name);
  await page.getByLabel("Password").fill(PASSWORD);
  await page.keyboard.press("Enter");
  await new Tile(page, cameraId).waitForMark("live");
  return page;
}

function waitForBanner(page, hasText) {
  return page.locator(".talk-banner", { hasText }).waitFor();
}

/** Returns the median frequency of the loud parts of 16-bit samples, or 0 if they are too few. */
function measureFrequency(pcm) {
  const periods = [];
  for (let index = 0, previous = 0, isLow = false; index < pcm.length >> 1; index++) {
    const sample = pcm.readInt16LE(2 * index);
    if (isLow && sample > 500) [periods[periods.length], previous, isLow] = [index - previous, index, false];
    isLow ||= sample < -500;
  }
  return periods.length < 200 ? 0 : SAMPLE_RATE / periods.sort((a, b) => a - b)[periods.length >> 1];
}

test("a dispatcher holds the key, the unit's socket has the sound, and the replay plays it", async (t) => {
  const { cameraId } = await cluster.startAgent("Unit 7", "--source", clipPath, "--loop");
  const page = await openConsole(t, cameraId, { name: "ana" });
  await page.keyboard.down("r");
  await waitForBanner(page, "The unit cannot play speech: no program listens on the agent's socket");
  await page.keyboard.up("r");

  const listener = spawn(cluster.binary, ["agent", "listen", "--spool-dir", join(cluster.directory, `spool-${cameraId}`)], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => listener.kill("SIGKILL"));
  const chunks = [];
  listener.stdout.on("data", (chunk) => chunks.push(chunk));
  const startedAt = Date.now();
  await waitUntil("the listener has connected", async () => {
    await page.keyboard.up("r");
    await page.keyboard.down("r");
    const banner = await page.waitForSelector(".talk-banner:is([data-state=receiving], [data-state=no_output])");
    return await banner.getAttribute("data-state") !== "no_output";
  });
  await waitForBanner(page, "Unit 7The unit is receiving");
  const frequency = await waitUntil("the socket has the tone", () => measureFrequency(Buffer.concat(chunks)));
  assert.ok(Math.abs(frequency - 500) < 25, `the tone has ${frequency} Hz`);
  await waitUntil("the socket has three seconds", () => Buffer.concat(chunks).length > 3 * 2 * SAMPLE_RATE);
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT });
  await page.keyboard.up("r");
  await waitForBanner(page, ENDED_PATTERN);

  const period = `start=${new Date(startedAt).toISOString()}&end=${new Date().toISOString()}`;
  await waitUntil("the speech is saved", async () =>
    (await cluster.requestJSON("GET", `/cameras/${cameraId}/timeline?${period}&track=speech`)).ranges.some(({ state }) => state === "saved"));
  await waitUntil("the replay plays the speech", async () => {
    await page.goto(`${cluster.addresses[0]}/?cameras=${cameraId}&time=${new Date(startedAt - 1000).toISOString()}`);
    await new Tile(page, cameraId).waitForMark("replay");
    await page.keyboard.press("s");
    return page.locator(".tile-detail", { hasText: "Dispatcher talking" }).waitFor({ timeout: 15_000 }).then(() => true, () => false);
  });
});

test("one person speaks at a time, and the console shows when the unit stops receiving", async (t) => {
  const [first, second] = [await openConsole(t, 1, { name: "ben" }), await openConsole(t, 1, { name: "carla" })];
  await first.getByRole("button", { name: "Hold to talk" }).hover();
  await first.mouse.down();
  await waitForBanner(first, "The unit is receiving");
  await second.keyboard.down("r");
  await waitForBanner(second, "ben is talking to this unit");
  await cluster.cutLinks(t, 0);
  await waitForBanner(first, /The unit is (not receiving|offline)/);
  await waitForBanner(first, "The unit is offline");
  await first.mouse.up();
  await waitForBanner(first, "The unit confirmed only");
  assert.equal(await first.locator(".talk-banner").getAttribute("data-outcome"), "bad");
});

test("a talk ends when the page loses the focus", async (t) => {
  const page = await openConsole(t, 2, { name: "dora" });
  await page.keyboard.down("r");
  await waitForBanner(page, "The unit is receiving");
  await page.evaluate(() => dispatchEvent(new Event("blur")));
  await waitForBanner(page, ENDED_PATTERN);
});

test("a viewer, and a browser that withholds the microphone, are told why they cannot talk", async (t) => {
  const viewer = await openConsole(t, 3, { name: "emil", role: "viewer" });
  assert.ok(await viewer.getByRole("button", { name: "Hold to talk" }).isHidden());
  await viewer.keyboard.press("r");
  await waitForBanner(viewer, "Talking to a unit needs the dispatcher role.");

  const page = await openTestPage(t, browser, { permissions: [] });
  await signInWithLink(page, cluster, "/?cameras=3");
  await new Tile(page, 3).waitForMark("live");
  await page.keyboard.down("r");
  await waitForBanner(page, "The browser does not allow this page to use the microphone");
});

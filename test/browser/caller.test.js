import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { extractArchive } from "./harness/export-archive.js";
import { AGENCY, Gateways } from "./harness/gateways.js";
import { launchPhoneBrowser, openPhone, PHONE_POSITION } from "./harness/phone.js";
import { Tile } from "./harness/tile.js";

const cluster = await Cluster.start();
const gateways = await Gateways.start(cluster, 2, { pull_networks: ["127.0.0.0/8"] });
const browser = await launchPhoneBrowser();
after(() => Promise.all([browser.close(), gateways.stop()]).then(() => cluster.stop()));

const clickButton = (scope, name) => scope.getByRole("button", { name }).click();
const getCamera = (id) => cluster.requestJSON("GET", `/cameras/${id}`);
const countLiveTracks = (phone) => phone.evaluate(() => globalThis.openedTracks.filter((track) => track.readyState === "live").length);
const isUpright = (tile) => tile.locator.locator("canvas").evaluate((canvas) => canvas.height > canvas.width);

/** Returns an ffmpeg that has the WHIP muxer of version 8. .ci/install-packages installs one. */
async function findWhipEncoder() {
  for (const program of [fileURLToPath(new URL("../../bin/ffmpeg-whip/bin/ffmpeg", import.meta.url)), "ffmpeg"]) {
    if (await runCommand(program, ["-muxers"]).then(({ stdout }) => stdout.includes(" whip "), () => false)) return program;
  }
}

/** Pushes a test pattern with sound, and starts again whenever the encoder exits, as its service would. */
function startEncoder(testContext, program, outputFlags) {
  const flags = ["-re", "-f", "lavfi", "-i", "testsrc2=size=320x180:rate=15", "-re", "-f", "lavfi", "-i", "sine=sample_rate=48000", "-ac", "2",
    "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-threads", "1", "-g", "15", ...outputFlags];
  let [encoder, isStopped] = [undefined, false];
  const running = (async () => {
    for (; !isStopped; await setTimeout(200)) await once(encoder = spawn(program, flags, { stdio: "ignore" }), "exit");
  })();
  testContext.after(() => {
    isStopped = true;
    encoder.kill("SIGKILL");
    return running;
  });
}

/** Waits until each tile is live with a picture that was captured after now. */
async function waitForNewVideo(tiles) {
  const now = Date.now();
  for (const tile of tiles) {
    await tile.waitForPictureTime((time) => time > now + 500);
    await tile.waitForMark("Live");
  }
}

/** Kills the gateway that has the camera, and then the camera's owner. Returns the time at which video had resumed. */
async function failGatewayAndNode(cameraId, tiles) {
  await gateways.killGateway(0);
  await waitForNewVideo(tiles);
  const { gateway, owner_node: ownerNode } = await getCamera(cameraId);
  assert.equal(gateway.holder, "gateway1");
  await cluster.callMethod("killNode", ownerNode - 1);
  await waitForNewVideo(tiles);
  const resumedAt = Date.now();
  await cluster.callMethod("restoreNode", ownerNode - 1);
  await gateways.startGateway(0);
  return resumedAt;
}

/** Exports the camera from start until its footage reaches savedUntil, and checks the signature, the decoding and the sound. */
async function verifyExport(cameraId, start, savedUntil) {
  const getPeriod = () => `start=${new Date(start).toISOString()}&end=${new Date().toISOString()}`;
  await waitUntil("the footage is saved", async () => (await cluster.requestJSON("GET", `/cameras/${cameraId}/timeline?${getPeriod()}`))
    .ranges.some(({ state, end }) => state === "saved" && Date.parse(end) >= savedUntil));
  const response = await fetch(`${cluster.addresses[0]}/api/v1/export?camera=${cameraId}&${getPeriod()}`, { headers: { Authorization: `Bearer ${cluster.token}` } });
  const path = join(cluster.directory, `export-${cameraId}.zip`);
  await writeFile(path, response.body);
  const { fingerprint } = await cluster.requestJSON("GET", "/export-key");
  const { stdout: summary } = await runCommand(cluster.binary, ["verify", path, "--fingerprint", fingerprint]);
  assert.match(summary, /video frames.*with audio/);
  const directory = await extractArchive(path);
  for (const [, name] of summary.matchAll(/file "(.*\.mp4)"/g)) {
    const { stderr } = await runCommand("ffmpeg", ["-v", "error", "-i", join(directory, name), "-vsync", "vfr", "-f", "null", "-"]);
    assert.equal(stderr, "", name);
    const probeFlags = ["-v", "error", "-select_streams", "v", "-show_entries", "frame=width,height", "-of", "json"];
    const { frames } = JSON.parse((await runCommand("ffprobe", [...probeFlags, join(directory, name)])).stdout);
    assert.equal(new Set(frames.map(({ width, height }) => width > height)).size, 1, `players would stretch a part of ${name}`);
  }
  return summary;
}

test("a caller's phone and ffmpeg's WHIP are live through the death of a gateway and of a node, and their exports verify", async (t) => {
  const start = Date.now();
  gateways.network.conditions = { delayMs: 60 };
  const drone = await cluster.requestJSON("POST", "/gateway-cameras", { name: "Drone" });
  const page = await openTestPage(t, browser, { permissions: ["clipboard-read", "clipboard-write"] });
  await signInWithLink(page, cluster, `/?cameras=${drone.id}`);
  const whipEncoder = await findWhipEncoder();
  if (whipEncoder) startEncoder(t, whipEncoder, ["-c:a", "libopus", "-f", "whip", drone.push_urls.whip]);

  await page.keyboard.press("v");
  await page.getByRole("button", { name: "Copied" }).waitFor();
  assert.ok(await page.getByAltText("QR code").evaluate((image) => image.decode().then(() => image.naturalWidth > 100)));
  const url = await page.evaluate(() => navigator.clipboard.readText());
  const cameraId = Number(/#(\d+)-/.exec(url)[1]);
  const tile = new Tile(page, cameraId);
  await tile.waitForMark("Waiting");

  const phone = await openPhone(t, browser, url);
  await phone.getByRole("heading", { name: AGENCY }).waitFor();
  await phone.getByText("may keep it as evidence").waitFor();
  assert.equal(await countLiveTracks(phone), 0);
  await clickButton(phone, "Allow camera");
  await phone.getByText("Live and recorded").waitFor();
  await page.getByRole("dialog").waitFor({ state: "hidden" });
  const tiles = whipEncoder ? [tile, new Tile(page, drone.id)] : [tile];
  for (const shown of tiles) {
    await shown.startRecording();
    await shown.locator.getByText(/^Delay \d/).waitFor();
  }
  assert.ok(await isUpright(tile));
  await waitUntil("the position has arrived", async () => (await getCamera(cameraId)).position?.latitude === PHONE_POSITION.latitude);
  await (await openPhone(t, browser, url)).getByText("in use on another phone").waitFor();

  // A phone that is turned sends pictures of the other shape.
  await phone.evaluate(() => (globalThis.cameraSize = { width: 640, height: 360 }));
  await clickButton(phone, "Switch camera");
  await waitUntil("the picture is wide", async () => !await isUpright(tile));

  const resumedAt = await failGatewayAndNode(cameraId, tiles);
  await gateways.killGateway(1, "SIGTERM");
  await waitForNewVideo(tiles);
  gateways.network.changeNetwork();
  await waitForNewVideo([tile]);
  await phone.reload();
  await clickButton(phone, "Allow camera");
  await waitForNewVideo([tile]);

  await clickButton(tile.locator, "End…");
  await clickButton(page.getByRole("dialog"), "End the caller's video");
  await phone.getByText("Video sharing has ended").waitFor();
  assert.equal(await countLiveTracks(phone), 0);
  await tile.waitForMark("Ended");
  const row = page.getByRole("option", { name: `Caller ${cameraId}` });
  await row.waitFor({ state: "hidden" });
  await page.getByLabel("State").selectOption("Ended call");
  await row.waitFor();

  const period = { start: new Date(start).toISOString(), end: new Date().toISOString() };
  await cluster.requestJSON("POST", "/holds", { case_number: "1", cameras: [cameraId], ...period });
  assert.match(await verifyExport(cameraId, start, resumedAt), /position frames/);
  await t.test("ffmpeg's export", { skip: !whipEncoder && "no ffmpeg has the WHIP muxer" }, () => verifyExport(drone.id, start, resumedAt).then());
  await waitUntil("the timeline expects no more footage", async () =>
    (await cluster.requestJSON("GET", `/cameras/${cameraId}/timeline?start=${period.end}&end=${new Date().toISOString()}`)).ranges.at(-1).state === "unknown");
});

test("a blocked camera leaves the link to another browser, whose caller withholds the position, changes tabs, learns of an outage and stops", async (t) => {
  const { url, camera: cameraId } = await cluster.requestJSON("POST", "/caller-links", {});
  const blocked = await openPhone(t, browser, url, []);
  await clickButton(blocked, "Allow camera");
  await blocked.getByRole("alert").getByText("try again").waitFor();

  const phone = await openPhone(t, browser, url);
  await phone.getByLabel("location").uncheck();
  await clickButton(phone, "Allow camera");
  await waitUntil("the camera is live", async () => (await getCamera(cameraId)).state === "live");
  assert.equal((await getCamera(cameraId)).position, undefined);
  await clickButton(phone, "Location off");
  await waitUntil("the position has arrived", async () => (await getCamera(cameraId)).position);

  const secondTab = await phone.context().newPage();
  await secondTab.goto(`${url}.`);
  await clickButton(secondTab, "Allow camera");
  await phone.getByText("another tab").waitFor();
  assert.equal(await countLiveTracks(phone), 0);
  await secondTab.getByText("Live and recorded").waitFor();
  for (const index of [0, 1, 2]) await cluster.callMethod("pauseNode", index);
  await secondTab.getByText("nobody can see it yet").waitFor().finally(() => cluster.callMethod("resumeNodes"));
  await secondTab.getByText("Live and recorded").waitFor();
  await clickButton(secondTab, "Stop sharing");
  await waitUntil("the link has ended", async () => (await getCamera(cameraId)).state === "ended");
  await (await openPhone(t, browser, url.slice(0, -1))).getByText("not valid").waitFor();
});

test("an administrator adds a gateway, a camera that pushes and one that is pulled, and revokes them", async (t) => {
  const page = await openTestPage(t, browser, { permissions: ["clipboard-read", "clipboard-write"] });
  const dialog = page.getByRole("dialog");
  const getRow = (name) => page.getByRole("row", { name });
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("link", { name: "Gateways" }).click();
  await clickButton(page, "Add gateway");
  await dialog.getByLabel("Name").fill("spare");
  await clickButton(dialog, "Add");
  await clickButton(dialog, "Copy");
  await clickButton(dialog, "Copied");
  await clickButton(dialog, "Done");
  await clickButton(getRow(/spare.*Not enrolled/), "Revoke");
  await clickButton(dialog, "Revoke gateway");
  await getRow("spare").waitFor({ state: "hidden" });

  await page.getByRole("link", { name: "Cameras" }).click();
  const openAddForm = async (name, kind) => {
    await clickButton(page, "Add camera");
    await dialog.getByLabel("Name").fill(name);
    await dialog.getByLabel("Video source").selectOption(kind);
  };
  await openAddForm("Bridge", "pull");
  await dialog.getByLabel("RTSP URL").fill(`rtsp://user:hunter2@${await cluster.callMethod("drawAddress")}/stream`);
  await dialog.getByLabel("Fixed position").fill("39.8, -98.5");
  await clickButton(dialog, "Add");
  await clickButton(getRow("Bridge"), "Source");
  await dialog.getByText(/pull it from rtsp:\/\/127/).waitFor();
  assert.doesNotMatch(await page.content(), /hunter2/);
  await dialog.getByRole("application").click({ position: { x: 100, y: 100 } });
  await clickButton(dialog, "Save");
  await dialog.waitFor({ state: "hidden" });
  const { cameras: [{ gateway: { position } }] } = await cluster.requestJSON("GET", "/cameras?name=Bridge");
  assert.ok(position.longitude < -98.5 && position.longitude > -98.51, `the longitude is ${position.longitude}`);

  await openAddForm("Helicopter", "push");
  await clickButton(dialog, "Add");
  await clickButton(dialog, "Copy the RTMP (not encrypted) URL");
  await dialog.getByText("Copied").waitFor();
  startEncoder(t, "ffmpeg", ["-f", "flv", await page.evaluate(() => navigator.clipboard.readText())]);
  await clickButton(dialog, "Done");
  const { cameras: [{ id }] } = await cluster.requestJSON("GET", "/cameras?name=Helicopter");
  const wall = await openTestPage(t, browser);
  await signInWithLink(wall, cluster, `/?cameras=${id}`);
  const tile = new Tile(wall, id);
  await tile.locator.getByText("delay not known").waitFor();
  await clickButton(getRow("Helicopter"), "Revoke");
  await clickButton(dialog, "Revoke key");
  await tile.waitForMark("Revoked");
  await clickButton(getRow("Helicopter"), "New URLs");
  await clickButton(dialog, "Issue URLs");
  await dialog.getByText(/^http:.*\/whip\//).waitFor();
});

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { Tile } from "./harness/tile.js";

const PHONE = { viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true };
const TRACK_POSITION = 1;
process.env.TEST_WHEP = "1";
const cluster = await Cluster.start();
const browser = await launchBrowser(["--allow-loopback-in-peer-connection"]);
/** Stands for a dispatch system. It serves an empty page, and a WHEP client by other authors. */
const otherSystem = createServer(async (request, response) => {
  const isScript = request.url === "/whep.js";
  response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
  response.end(isScript ? await readFile(new URL("../../node_modules/whip-whep/whep.js", import.meta.url)) : "<!doctype html><body>");
}).listen(0, "127.0.0.1");
await once(otherSystem, "listening");
const otherOrigin = `http://127.0.0.1:${otherSystem.address().port}`;
after(() => Promise.all([browser.close(), cluster.stop(), otherSystem.close()]));

function createLink(terms) {
  return cluster.requestJSON("POST", "/share-links", { expires_at: new Date(Date.now() + 3_600_000), ...terms });
}

/** Returns the only tile of a share link's page or frame. */
function findGuestTile(page) {
  return Object.assign(new Tile(page, 0), { locator: page.locator(".tile") });
}

async function listOrigin(testContext) {
  await cluster.requestJSON("POST", "/origins", { origin: otherOrigin });
  testContext.after(() => cluster.requestJSON("DELETE", `/origins?origin=${otherOrigin}`));
}

/** Returns the track and the payload size of each frame in the bytes of a live socket. */
function listFrames(stream) {
  const frames = [];
  for (let offset = 0; offset + 5 + 66 <= stream.length; offset += 5 + stream.readUInt32BE(offset + 1)) {
    if (stream[offset] === 1) frames.push({ track: stream[offset + 5 + 28], size: stream.readUInt32BE(offset + 5 + 62) });
  }
  return frames;
}

test("a supervisor shares one camera with a phone, sees that on its tile, and revokes the link", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=1,2");
  await page.locator(".tile", { hasText: "Unit 211" }).waitFor();
  await page.getByRole("button", { name: "Share with someone" }).click();
  await page.getByLabel("Passcode").fill("246810");
  await page.getByLabel("Title").fill("Fire on <Main> Street");
  await page.getByRole("button", { name: "Create link" }).click();
  const url = await page.getByRole("dialog", { name: "Share link" }).locator("code").textContent();
  await page.getByRole("button", { name: "Close" }).click();
  const sharedButton = page.getByRole("button", { name: "Shared" });
  await new Tile(page, 1).locator.locator(sharedButton).waitFor();
  assert.equal(await sharedButton.count(), 1);

  const phone = await openTestPage(t, browser, PHONE);
  const streams = [];
  phone.on("websocket", (socket) => {
    const chunks = streams[streams.length] = [];
    socket.on("framereceived", ({ payload }) => chunks.push(payload));
  });
  await phone.goto(url);
  await phone.getByLabel("Passcode").fill("123456");
  await phone.keyboard.press("Enter");
  await phone.getByText("The passcode is wrong.").waitFor();
  await phone.getByLabel("Passcode").fill("246810");
  await phone.keyboard.press("Enter");
  await phone.getByRole("heading", { name: "Fire on <Main> Street" }).waitFor();
  await findGuestTile(phone).waitForMark("live");
  await findGuestTile(phone).waitForMotion();
  assert.doesNotMatch(await phone.content(), /Unit 2|patrol|admin/);
  const listAllFrames = () => streams.flatMap((chunks) => listFrames(Buffer.concat(chunks)));
  await waitUntil("the camera has reported positions", () => listAllFrames().filter(({ track }) => track === TRACK_POSITION).length > 1);
  assert.deepEqual(listAllFrames().filter(({ track, size }) => track !== 0 && track !== 2 && size > 0), [], "only video has a payload");

  await sharedButton.click();
  await page.getByRole("button", { name: "Revoke" }).click();
  await page.getByRole("button", { name: "Revoke link" }).click();
  await phone.getByText("This link has been ended.").waitFor();
  await page.locator(".tile-shared:visible").waitFor({ state: "detached" });
  await page.goto(`${cluster.addresses[0]}/admin/#sharing`);
  await page.getByRole("row", { name: /Fire on <Main> Street.*Unit 211.*Revoked/ }).waitFor();
});

test("a link replays its period to the end, and leaves the browser's own session alone", async (t) => {
  const { start, end } = await waitUntil("footage is saved", async () => {
    const query = new URLSearchParams({ start: new Date(Date.now() - 600_000).toISOString(), end: new Date().toISOString() });
    const { ranges } = await cluster.requestJSON("GET", `/cameras/2/timeline?${query}`);
    return ranges.map((range) => ({ ...range, start: Date.parse(range.start) + 500, end: Date.parse(range.end) }))
      .find((range) => range.state === "saved" && range.end - range.start > 6000);
  }).then((range) => ({ start: range.start, end: range.start + 5000 }));
  const link = await createLink({ cameras: [2], omit_live: true, period: { start: new Date(start), end: new Date(end) } });
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  await page.addInitScript(() => document.addEventListener("picture", ({ detail }) => (window.pictureTimes ??= []).push(detail.time)));
  await page.goto(new URL(link.url).pathname.replace(/^/, cluster.addresses[0]) + new URL(link.url).hash);
  await page.waitForFunction((last) => window.pictureTimes?.at(-1) > last, end - 500);
  assert.deepEqual((await page.evaluate(() => window.pictureTimes)).filter((time) => time < start || time >= end), []);
  assert.deepEqual((await cluster.requestJSON("GET", `/audit?actor=share:${link.id}&action=request.deny`)).events, []);
  await page.goto(cluster.addresses[0]);
  await page.getByText("token:admin · administrator").waitFor();
});

test("a link's page ends at its expiry", async (t) => {
  const phone = await openTestPage(t, browser, PHONE);
  await phone.goto((await createLink({ cameras: [3, 4], expires_at: new Date(Date.now() + 5000) })).url);
  await phone.getByText("This link has expired.").waitFor();
  assert.equal(await phone.locator("canvas").count(), 0);
});

test("another system's page embeds a link and calls the API once its origin is listed", async (t) => {
  const { url } = await createLink({ cameras: [3] });
  const page = await openTestPage(t, browser);
  await page.goto(otherOrigin);
  const embedLink = () => page.setContent(`<iframe src="${url}" width="640" height="440"></iframe>`);
  const countCameras = () => page.evaluate(({ addresses, token }) => fetch(`${addresses[0]}/api/v1/cameras?search=Unit`, { headers: { Authorization: `Bearer ${token}` } })
    .then(async (response) => (await response.json()).cameras.length, () => "refused"), { addresses: cluster.addresses, token: cluster.token });
  await Promise.all([page.waitForEvent("console", (message) => message.text().includes("frame-ancestors")), embedLink()]);
  assert.equal(await countCameras(), "refused");

  const admin = await openTestPage(t, browser);
  await signInWithLink(admin, cluster, "/admin/");
  await admin.getByRole("link", { name: "Sharing" }).click();
  await admin.getByRole("button", { name: "Add origin" }).click();
  await admin.getByRole("textbox").fill(otherOrigin);
  await admin.keyboard.press("Enter");
  await admin.getByRole("cell", { name: otherOrigin }).waitFor();
  t.after(() => cluster.requestJSON("DELETE", `/origins?origin=${otherOrigin}`));
  await embedLink();
  await findGuestTile(page.frameLocator("iframe")).waitForMotion();
  assert.equal(await countCameras(), 6);
});

/** Starts the WHEP client on page. Returns the response to its offer. */
async function playWithWHEP(page, path, token) {
  await page.goto(otherOrigin);
  const [response] = await Promise.all([
    page.waitForResponse((candidate) => candidate.request().method() === "POST"),
    page.evaluate(async ([url, bearer]) => {
      const { WHEPClient } = await import("/whep.js");
      window.connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
      for (const kind of ["audio", "video"]) window.connection.addTransceiver(kind);
      const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true, muted: true }));
      window.connection.ontrack = ({ streams }) => (video.srcObject = streams[0]);
      window.client = new WHEPClient();
      await window.client.view(window.connection, url, bearer).catch(() => {}); // The caller checks the response.
    }, [`${cluster.addresses[0]}/api/v1/cameras/${path}`, token]),
  ]);
  return response;
}

function waitForStatistics(page, kind, isExpected) {
  return waitUntil(`the ${kind} statistics satisfy ${isExpected}`, async () => {
    const reports = await page.evaluate(async () => [...(await window.connection.getStats()).values()]);
    return reports.find((report) => report.type === "inbound-rtp" && report.kind === kind && isExpected(report));
  });
}

async function startClipAgent(name, flags) {
  const path = join(cluster.directory, `${name}.ts`);
  await runCommand("ffmpeg", ["-f", "lavfi", "-i", "testsrc2=s=320x180:d=4", "-f", "lavfi", "-i", "sine=d=4:r=48000", "-g", 25, ...flags.split(" "), path]);
  const { cameraId } = await cluster.startAgent(name, "--source", path, "--loop");
  await waitUntil("the camera is live", async () => (await cluster.requestJSON("GET", `/cameras/${cameraId}`)).state === "live");
  return cameraId;
}

test("a WHEP client by other authors plays video and sound, until its link is revoked", async (t) => {
  await listOrigin(t);
  const cameraId = await startClipAgent("opus", "-c:v libx264 -bf 0 -c:a libopus");
  const link = await createLink({ cameras: [cameraId], audio: true });
  const page = await openTestPage(t, browser);
  assert.equal((await playWithWHEP(page, `${cameraId}/whep`, link.url.split("#")[1])).status(), 201);
  await waitForStatistics(page, "video", ({ framesDecoded, frameWidth }) => framesDecoded > 50 && frameWidth === 320);
  await waitForStatistics(page, "audio", ({ packetsReceived }) => packetsReceived > 50);
  await page.waitForFunction(() => document.querySelector("video").videoWidth === 320);
  await cluster.requestJSON("DELETE", `/share-links/${link.id}`);
  await page.waitForFunction(() => window.connection.getReceivers()[0].transport.state === "closed");

  await playWithWHEP(page, "1/whep?track=low_video", cluster.token);
  await waitForStatistics(page, "video", ({ framesDecoded, frameHeight }) => framesDecoded > 20 && frameHeight === 180);
  await page.evaluate(() => window.client.stop());
  await waitUntil("both views are audited as ended", async () => {
    const { events } = await cluster.requestJSON("GET", "/audit?action=footage.view&text=WHEP");
    return events.filter(({ unfinished }) => !unfinished).length === 2;
  });
});

test("WHEP refuses what WebRTC cannot carry, and says why", async (t) => {
  await listOrigin(t);
  const [reordered, refreshed, aac] = await Promise.all([
    startClipAgent("b-frames", "-c:v libx264 -bf 2 -b_strategy 0 -an"),
    startClipAgent("intra-refresh", "-c:v libx264 -bf 0 -intra-refresh 1 -an"),
    startClipAgent("aac", "-c:v libx264 -bf 0 -c:a aac"),
  ]);
  const page = await openTestPage(t, browser);
  const response = await playWithWHEP(page, `${aac}/whep`, cluster.token);
  assert.match(response.headers()["fieldcam-warning"], /AAC/);
  await waitForStatistics(page, "video", ({ framesDecoded }) => framesDecoded > 20);
  const sendOffer = async (cameraId) => {
    const options = { data: response.request().postData(), headers: response.request().headers() };
    const answer = await page.request.post(`${cluster.addresses[0]}/api/v1/cameras/${cameraId}/whep`, options);
    return answer.status() === 409 && (await answer.json()).message;
  };
  assert.match(await sendOffer(reordered), /B-frames/);
  // A player can start in the clip's first GOP, which has an IDR picture.
  assert.match(await waitUntil("an offer is refused", () => sendOffer(refreshed)), /intra refresh/);
});

test("a link's page follows its creator's permissions, in the order of its cameras", async (t) => {
  const account = { name: "sergeant", role: "supervisor", groups: ["*"], password: "correct horse battery" };
  await cluster.requestJSON("POST", "/users", account);
  const { token } = await cluster.requestJSON("POST", "/session", { username: account.name, password: account.password });
  const phone = await openTestPage(t, browser, PHONE);
  const { added } = await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "First", group: "first" }, { name: "Second", group: "second" }] });
  const response = await phone.request.post(`${cluster.addresses[0]}/api/v1/share-links`,
    { headers: { Authorization: `Bearer ${token}` }, data: { cameras: added.map(({ id }) => id), expires_at: new Date(Date.now() + 3_600_000) } });
  await phone.goto(`${(await response.json()).url}.`); // A message may end its sentence with the link.
  const waitForNames = (expected) => waitUntil(`the tiles are ${expected}`, async () => (await phone.locator(".tile h3").allTextContents()).join() === expected);
  await waitForNames("Camera 1,Camera 2");
  await cluster.requestJSON("PATCH", "/users/sergeant", { groups: ["second"] });
  await waitForNames("Camera 2");
  await cluster.requestJSON("PATCH", "/users/sergeant", { groups: ["*"] });
  await waitForNames("Camera 1,Camera 2");
  await cluster.requestJSON("PATCH", "/users/sergeant", { disabled: true });
  await phone.getByText("This link is suspended.").waitFor();
  await waitForNames("");
  await cluster.requestJSON("PATCH", "/users/sergeant", { disabled: false });
  await waitForNames("Camera 1,Camera 2");
});

test("a link's page outlasts the node that served it, and still says that the link was revoked", async (t) => {
  const link = await createLink({ cameras: [5] });
  const phone = await openTestPage(t, browser, PHONE);
  await phone.goto(`${cluster.addresses[2]}/share/${new URL(link.url).hash}`);
  await findGuestTile(phone).waitForMotion();
  await cluster.callMethod("killNode", 2);
  await findGuestTile(phone).waitForMotion(30);
  // The dead node may have been the leader.
  await waitUntil("the link is revoked", () => cluster.requestJSON("DELETE", `/share-links/${link.id}`).catch(() => false));
  await phone.getByText("This link has been ended.").waitFor();
  assert.equal(await phone.locator("canvas").count(), 0);
});

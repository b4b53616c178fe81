import assert from "node:assert/strict";
import { appendFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { IS_FIREFOX, launchBrowser, openTestPage, readUrl, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { extractArchive, playReport, verifyInBrowser } from "./harness/export-archive.js";
import { Tile } from "./harness/tile.js";

const FRAME_RATE = 30;
const PASSWORD = "correct horse battery";
const MARKUP_NAME = "<b>Drone</b> & \"7\"";
const cluster = await Cluster.start();
const startTime = Date.now();
const browser = await launchBrowser(["--host-resolver-rules=MAP console.test 127.0.0.1"]);
after(() => Promise.all([browser.close(), cluster.stop()]));

const idleCameras = Array.from({ length: 4000 }, (_, index) => ({ name: `Body camera ${1000 + index}`, group: `precinct-${index % 8}` }));
// One commit of all can exceed its timeout on a host that also runs browsers.
for (let offset = 0; offset < idleCameras.length; offset += 250) {
  await cluster.requestJSON("POST", "/cameras", { cameras: idleCameras.slice(offset, offset + 250) });
}
await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: MARKUP_NAME }] });
await cluster.requestJSON("POST", "/users", { name: "shift-lead", role: "supervisor", groups: ["*"], password: PASSWORD });
await cluster.requestJSON("POST", "/users", { name: "dispatcher", role: "viewer", groups: ["patrol"], password: PASSWORD });

async function submitSignIn(page, username, password) {
  await page.getByLabel("Username").fill(username);
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Sign in" }).click();
}

const listTileNames = (page) => page.locator(".tile h3").allTextContents();

test("the wall outlasts a single sign-on session without a refresh token", async (t) => {
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  const { url } = await cluster.requestJSON("POST", "/sign-in-links", { lifetime_s: 600 });
  const startSession = async () => ({ ...await cluster.requestJSON("POST", "/session", { code: url.split("code=")[1] }), renew_within_s: 121 });
  // These stand for a sign-in, an extension while the provider is unreachable, and a provider that accepts the user.
  await page.route("**/api/v1/session/extension", (route) => route.fulfill({ status: 409, json: {} }));
  for (const path of ["session", "session/extension"]) {
    await page.route(`**/api/v1/${path}`, async (route) => route.fulfill({ json: await startSession() }), { times: 1 });
  }
  await page.route("**/api/v1/oidc/start", (route) => route.fulfill({ contentType: "text/html", body: `<script>location.replace("${url}")</script>` }));
  const signOn = page.waitForRequest("**/api/v1/oidc/start");
  await signInWithLink(page, cluster, "/?cameras=2,1");
  await signOn;
  await page.waitForResponse((response) => response.url().endsWith("/session") && response.request().method() === "GET");
  await page.locator(".tile", { hasText: "Unit 211" }).waitFor();
  assert.deepEqual(await listTileNames(page), ["Unit 212", "Unit 211"]);
});

test("the list filters 4,000 cameras and keeps names as text", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  const list = page.getByRole("listbox", { name: "Cameras" });
  await page.getByText("4,007 cameras").waitFor();
  assert.ok(await list.getByRole("option").count() < 50, "only the visible rows exist");
  await list.evaluate((element) => element.scrollTo(0, element.scrollHeight));
  await list.getByText("Unit 216").waitFor();
  await page.getByLabel("Group").selectOption("precinct-3");
  await page.getByText("500 of 4,007 cameras").waitFor();
  await page.getByLabel("Group").selectOption("");
  await page.getByLabel("State").selectOption("live");
  await page.getByText("6 of 4,007 cameras").waitFor();
  await page.getByLabel("State").selectOption("");
  await page.getByLabel("Search cameras").fill("drone");
  await page.keyboard.press("Enter");
  await page.getByText("Camera offline").waitFor();
  assert.deepEqual(await listTileNames(page), [MARKUP_NAME]);
});

test("the keyboard controls the wall, and the URL holds it", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=3,x,1,-4,3,2&time=never");
  await new Tile(page, 2).waitForMark("live");
  for (const key of ["2", "x", "]", "z", "m"]) await page.keyboard.press(key);
  assert.equal((await readUrl(page)).search, "?cameras=3,2&enlarged=2");
  await waitUntil("three modems and the backlog are charted", async () => await page.locator(".tile.enlarged .link-charts svg").count() === 4);
  await page.keyboard.press("f");
  await new Tile(page, 3).locator.waitFor({ state: "hidden" });
  await page.keyboard.press("?");
  await page.getByRole("dialog").getByText("Back to live").waitFor();

  await page.goto(`${cluster.addresses[0]}/?cameras=99999,${Array.from({ length: 70 }, (_, index) => 100 + index)}`);
  await page.getByText("The wall holds 64 feeds").waitFor();
  assert.equal(await page.locator(".tile").count(), 64);
  await new Tile(page, 99999).waitForMark("offline");
});

test("a dispatcher finds unit 214, adds the nearest cameras, shares the view, rewinds and exports", async (t) => {
  const page = await openTestPage(t, browser, { permissions: ["clipboard-read", "clipboard-write"] });
  await page.goto(cluster.addresses[1]);
  await submitSignIn(page, "shift-lead", "wrong password");
  await page.getByRole("alert").getByText(/password/i).waitFor();
  await submitSignIn(page, "shift-lead", PASSWORD);
  await page.getByText("4,007 cameras").waitFor();
  await page.keyboard.type("214\n");
  const tile = new Tile(page, 4);
  await tile.waitForMark("live");
  await tile.locator.getByText(/\d\d:\d\d:\d\d C[SD]T/).waitFor();
  await tile.locator.getByRole("button", { name: "Add the nearest cameras" }).click();
  await page.getByText("Nearest to Unit 214").waitFor();
  await page.locator(".tile").nth(3).waitFor();
  const names = await listTileNames(page);
  assert.deepEqual(names, (await page.locator("#camera-list strong").allTextContents()).slice(0, 4));

  await page.getByRole("button", { name: "Copy link" }).click();
  await page.getByText("Link copied").waitFor();
  const link = await page.evaluate(() => navigator.clipboard.readText());
  const colleaguePage = await openTestPage(t, browser);
  await colleaguePage.goto(link);
  await submitSignIn(colleaguePage, "dispatcher", PASSWORD);
  await new Tile(colleaguePage, 4).waitForMotion();
  await waitUntil("the colleague has the same wall", async () => String(await listTileNames(colleaguePage)) === String(names));
  await colleaguePage.getByRole("button", { name: "Export" }).click();
  await colleaguePage.getByText("needs the supervisor role").waitFor();
  await colleaguePage.getByRole("button", { name: "Sign out" }).click();
  await colleaguePage.getByLabel("Password").waitFor();

  await tile.startRecording();
  const liveTime = await tile.waitForPictureTime((time) => time > startTime + 35_000);
  await page.getByRole("button", { name: "Back 30 s" }).click();
  await tile.waitForMark("replay");
  await tile.waitForPictureTime((time) => time > liveTime - 31_000 && time < liveTime - 20_000);
  await tile.waitForMotion();

  await page.getByRole("button", { name: "Export" }).click();
  const startInput = page.getByRole("dialog").getByLabel("Start");
  const defaultStart = Date.parse(await startInput.getAttribute("data-default-time"));
  assert.ok(defaultStart > liveTime - 91_000 && defaultStart < Date.now() - 89_000, "the period starts 60 s before the replay's position");
  // The default start precedes the recording only in the cluster's first 90 s.
  if (defaultStart > startTime - 10_000) await startInput.fill(new Date(startTime - 10_000).toISOString());
  await page.getByLabel("Case number").fill("26-0042");
  await page.getByRole("button", { name: /^Download/ }).click();
  await page.getByText("Unit 214 is missing video").waitFor();
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: /^Download/ }).click()]);
  const archive = join(cluster.directory, download.suggestedFilename());
  await download.saveAs(archive);
  const { public_key: publicKey } = await cluster.requestJSON("GET", "/export-key");
  const { stdout } = await runCommand(cluster.binary, ["verify", archive, "--public-key", publicKey]);
  for (const expected of [...names, "26-0042"]) assert.ok(stdout.includes(expected), `${expected} is not in:\n${stdout}`);
  await page.getByRole("button", { name: "Back to live" }).click();
  await tile.waitForMark("live");
});

test("the incident log finds an alert, replays, holds and exports it, and a recipient verifies the export", async (t) => {
  const text = "<b>Shots</b> fired";
  const alert = await cluster.requestJSON("POST", "/cameras/4/events", { kind: "alert", text, time: new Date(startTime) });
  await cluster.requestJSON("POST", `/cameras/4/events/${alert.id}/acknowledge`);
  await cluster.requestJSON("POST", "/cameras/221/events", { kind: "bookmark", text }); // This is "Body camera 1214".
  const page = await openTestPage(t, browser, { viewport: { width: 390, height: 664 } });
  await signInWithLink(page, cluster, "/?cameras=1,2");
  await new Tile(page, 1).locator.waitFor();
  await page.getByRole("link", { name: "Incidents" }).click();
  await page.getByRole("row").filter({ hasText: "Body camera 1214" }).waitFor();
  await page.getByLabel("Unit").fill("214");
  await page.getByRole("button", { name: "Unit 214" }).waitFor();
  await page.getByLabel("Text").fill("fired shots");
  await page.keyboard.press("Enter");
  await waitUntil("one event matches", async () => await page.locator("tbody tr").count() === 1);
  assert.match(await page.locator("tbody tr").textContent(), new RegExp(`Unit 214Alert${text}${alert.created_by}${alert.created_by}`));
  assert.ok(await page.locator(".table-frame").evaluate((frame) => frame.scrollWidth <= frame.clientWidth));
  await page.locator("tbody a").click();
  await new Tile(page, 4).waitForMark("replay");
  await page.evaluate(() => history.back());

  await page.getByRole("button", { name: "Hold" }).click();
  await page.keyboard.type("27-0001\n");
  await page.getByText("Held: 27-0001").waitFor();
  await page.getByRole("button", { name: "Close" }).click(); // The held period starts before the recording.
  assert.equal(await page.getByRole("link", { name: "Wall" }).getAttribute("href"), "/?cameras=1,2");
  await page.getByRole("button", { name: "Export" }).click();
  await page.getByLabel("Include sound").uncheck();
  await page.getByText("How a recipient verifies it").click();
  const fingerprint = await page.locator("details code:not(:empty)").textContent();
  await page.getByRole("button", { name: /^Download/ }).click();
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download anyway" }).click()]);
  await download.saveAs(join(cluster.directory, "incident.zip"));

  const directory = await extractArchive(join(cluster.directory, "incident.zip"));
  const recipient = await openTestPage(t, browser);
  assert.deepEqual(await playReport(recipient, directory), { hasVideo: true, hasAudio: false });
  for (const expected of [text, "Sound was left out", /C[SD]T \(UTC-0/]) await recipient.getByText(expected).first().waitFor();
  assert.match(await verifyInBrowser(recipient, directory, fingerprint), /^Verified/);
  assert.match(await verifyInBrowser(recipient, directory, "0".repeat(64)), /^Failed.*not signed by/);
  await writeFile(join(directory, "extra.mp4"), "video");
  assert.match(await verifyInBrowser(recipient, directory, fingerprint), /^Failed.*extra.mp4” was added/);
  for (const [name, suffix] of [["report.html", " "], ["manifest.json", " "], ["manifest.json", "invalid JSON"]]) {
    await appendFile(join(directory, name), suffix);
    assert.match(await verifyInBrowser(recipient, directory, fingerprint), new RegExp(`^Failed.*${name}” was altered`));
  }
});

test("the time field takes keys, a reload keeps a replay's position, and a page follows a change of role", async (t) => {
  await cluster.requestJSON("POST", "/users", { name: "trainee", role: "viewer", groups: ["*"], password: PASSWORD });
  const page = await openTestPage(t, browser);
  await page.goto(`${cluster.addresses[0]}/?cameras=1`);
  await submitSignIn(page, "trainee", PASSWORD);
  await new Tile(page, 1).waitForMark("live");
  const timeInput = page.getByLabel("Local date and time");
  await timeInput.click();
  assert.ok(await timeInput.evaluate((input) => input.selectionStart === 0 && input.selectionEnd === input.value.length));
  for (const key of ["Escape", "t", "x", "Escape", "Space"]) await page.keyboard.press(key);
  for (const [text, expected] of [["yesterday 0744", "07:44:00"], ["midnight", "00:00:00"], ["yesterday 744am", "07:44:00"]]) {
    await page.keyboard.type(`t${text}\n`);
    await waitUntil(`"${text}" is read as ${expected}`, async () => (await timeInput.inputValue()).endsWith(expected));
  }
  for (const key of ["Space", "t"]) await page.keyboard.press(key);
  await page.keyboard.type("2020-01-01T00:00:00Z\n");
  await page.waitForFunction(() => /cameras=1&time=2020-01-01T00:00:(?!00)/.test(location.search));
  const getUrlTime = async () => Date.parse((await readUrl(page)).searchParams.get("time"));
  const replayTime = await getUrlTime();
  await page.reload();
  await new Tile(page, 1).locator.waitFor();
  assert.ok(await getUrlTime() >= replayTime);
  await page.getByRole("link", { name: "Modem use" }).click();
  await page.getByRole("heading", { name: "Modems" }).waitFor();
  await page.getByRole("link", { name: "Video wall" }).click();
  await new Tile(page, 1).locator.waitFor();
  await cluster.requestJSON("PATCH", "/users/trainee", { role: "supervisor" });
  await page.getByRole("link", { name: "Administration" }).waitFor();
});

test("replay seeks, steps by one frame, and returns to live at 8×", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=1");
  const tile = new Tile(page, 1);
  await tile.startRecording();
  const liveTime = await tile.waitForPictureTime((time) => time > startTime + 20_000);
  await page.keyboard.press("Space");
  await tile.locator.getByText("Paused").waitFor();
  await page.locator(".timeline-ranges > [data-recording=saved]").first().click();
  const seekTime = Date.parse((await readUrl(page)).searchParams.get("time"));
  assert.ok(seekTime > startTime && seekTime < liveTime);
  const pausedTime = await tile.waitForPictureTime((time) => time <= seekTime && time > seekTime - 50);

  await page.keyboard.press(".");
  assert.ok(await tile.waitForPictureTime((time) => time > pausedTime) < pausedTime + 50);
  await page.keyboard.press(",");
  await tile.waitForPictureTime((time) => time === pausedTime);
  await page.keyboard.press(",");
  assert.ok(await tile.waitForPictureTime((time) => time < pausedTime) > pausedTime - 50);
  await page.keyboard.type(",".repeat(10) + ".".repeat(11));
  await tile.waitForPictureTime((time) => time === pausedTime);
  await page.keyboard.type(",".repeat(10));
  const steppedTime = await tile.waitForPictureTime((time) => Math.round((pausedTime - time) * FRAME_RATE / 1000) === 10);
  assert.equal(Date.parse((await readUrl(page)).searchParams.get("time")), Math.ceil(steppedTime));

  const track = page.locator(".timeline-track");
  const { width } = await track.boundingBox();
  await track.dragTo(track, { sourcePosition: { x: width * 0.5, y: 10 }, targetPosition: { x: width * 0.75, y: 10 } });
  await page.getByText("Selected for export: 30 s").waitFor();

  await page.getByLabel("Speed").selectOption("8");
  await page.keyboard.press("Space");
  await tile.waitForMark("live");
  assert.equal((await readUrl(page)).search, "?cameras=1");
});

test("in full screen the search opens, and keys act on the feed that is shown", async (t) => {
  const page = await openTestPage(t, browser);
  await page.route("**/api/v1/alarms", async (route) =>
    route.fulfill({ json: { ...await (await route.fetch()).json(), alarms: [{ message: "node2 is down" }] } }));
  await signInWithLink(page, cluster, "/?cameras=1,2,3");
  await page.getByText("4,007 cameras").waitFor();
  await page.keyboard.press("w");
  await page.locator(":fullscreen").getByText("node2 is down").waitFor();
  await page.keyboard.type("/unit 216\n");
  await page.keyboard.press("f");
  await new Tile(page, 1).locator.waitFor({ state: "hidden" });
  await page.keyboard.press("]");
  assert.deepEqual(await page.locator(".tile:visible h3").allTextContents(), ["Unit 211"]);
  await page.keyboard.press("x");
  assert.equal((await readUrl(page)).search, "?cameras=2,3,6");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a drag keeps its times while the playhead leaves the timeline, and Escape clears it", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, `/?cameras=1&time=${new Date(startTime - 3_600_000).toISOString()}&paused`);
  await page.locator(".timeline-axis span").first().waitFor();
  const { x, y, width } = await page.getByRole("slider").boundingBox();
  await page.mouse.move(x + width / 4, y + 5);
  await page.mouse.down();
  await page.mouse.move(x + width / 2, y + 5);
  const hint = await page.getByText("Selected for export").textContent();
  for (const key of "jjj") await page.keyboard.press(key);
  await page.mouse.move(x + width / 2, y + 6);
  await page.mouse.up();
  assert.equal(await page.locator(".timeline-hint").textContent(), hint);
  await page.keyboard.press("Escape");
  await page.getByText("Drag to select a range").waitFor();
});

test("the keyboard alone chooses a span, selects a range and bookmarks a moment", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=1");
  await page.getByText("4,007 cameras").waitFor();
  await page.getByLabel("Timeline span").focus();
  for (const key of ["ArrowDown", "ArrowDown", "Tab", "Shift+ArrowLeft", "Shift+ArrowLeft"]) await page.keyboard.press(key);
  await page.getByText("Selected for export: 5 min").waitFor();
  await page.keyboard.press("b");
  await page.keyboard.type("Suspect leaves\n");
  await page.getByRole("button", { name: /Bookmark · .* · Suspect leaves/ }).press("Enter");
  await new Tile(page, 1).waitForMark("replay");
  await page.getByRole("button", { name: /Suspect leaves/ }).click();
  await page.waitForFunction(() => location.search.includes("paused"));
  await page.keyboard.press("Space");
  await page.waitForFunction(() => !location.search.includes("paused"));
});

test("a double click opens a camera, and a future time is refused", { skip: IS_FIREFOX && "its driver sends two single clicks" }, async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  await page.getByLabel("Search cameras").fill("unit 212");
  await page.getByRole("option", { name: "Unit 212" }).dblclick();
  assert.deepEqual(await listTileNames(page), ["Unit 212"]);
  await page.getByLabel("Local date and time").fill("2099-01-01 10:00");
  await page.keyboard.press("Enter");
  await page.getByText("is in the future").waitFor();
  await page.getByLabel("Local date and time").fill("10 minutes ago");
  await page.keyboard.press("Enter");
  await new Tile(page, 2).waitForMark("replay");
});

test("every display size shows whole marks, names and times, and usable pictures", async (t) => {
  const page = await openTestPage(t, browser, { viewport: { width: 390, height: 844 } });
  await signInWithLink(page, cluster, `/?cameras=${Array.from({ length: 16 }, (_, index) => index + 1)}`);
  const tile = new Tile(page, 1);
  await tile.locator.getByText("Unit 211").waitFor();
  await tile.locator.getByText(/\d\d:\d\d:\d\d/).waitFor();
  for (const [width, height, minMarkSize] of [[390, 844, 11], [844, 390, 11], [768, 1024, 11], [1366, 768, 11], [3840, 2160, 22]]) {
    await page.setViewportSize({ width, height });
    await waitUntil(`the layout suits ${width}x${height}`, () => tile.locator.evaluate((element, minFontSize) => {
      // This is the widest header. The tile's next status replaces it.
      element.querySelector(".mark").textContent = "degraded";
      element.querySelector(".quality").hidden = false;
      const isWhole = (part) => part.scrollWidth <= part.clientWidth;
      return [...document.querySelectorAll("html, .controls"), ...element.querySelectorAll("h3, h3 span, time, .mark")].every(isWhole)
        && element.querySelector(".tile-picture").clientHeight >= 100
        && parseFloat(getComputedStyle(element.querySelector(".mark")).fontSize) >= minFontSize;
    }, minMarkSize));
  }
});

test("an unsupported browser and plain HTTP each get instructions", { skip: IS_FIREFOX && "it has no flag that maps a host name" }, async (t) => {
  const page = await openTestPage(t, browser);
  await page.goto(`http://console.test:${new URL(cluster.addresses[0]).port}`);
  await page.getByText("Open https://console.test").waitFor();
  assert.equal(await page.getByLabel("Password").count(), 0);
  await page.addInitScript(() => delete window.VideoDecoder);
  await page.goto(cluster.addresses[0]);
  await page.getByText("current version of Chrome or Edge").waitFor();
});

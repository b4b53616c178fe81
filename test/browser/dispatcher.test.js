import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { Tile } from "./harness/tile.js";

const PASSWORD = "correct horse battery";
const MARKUP_NAME = "<b>Drone</b> & \"7\"";
const cluster = await Cluster.start();
const startTime = Date.now();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const idleCameras = Array.from({ length: 4000 }, (_, index) => ({ name: `Body camera ${1000 + index}`, group: `precinct-${index % 8}` }));
await cluster.requestJSON("POST", "/cameras", { cameras: [...idleCameras, { name: MARKUP_NAME }] });
await cluster.requestJSON("POST", "/users", { name: "shift-lead", role: "supervisor", groups: ["*"], password: PASSWORD });
await cluster.requestJSON("POST", "/users", { name: "dispatcher", role: "viewer", groups: ["patrol"], password: PASSWORD });

async function submitSignIn(page, username, password) {
  await page.getByLabel("Username").fill(username);
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Sign in" }).click();
}

const listTileNames = (page) => page.locator(".tile h3").allTextContents();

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
  assert.deepEqual(await listTileNames(page), [MARKUP_NAME]);
  await page.getByText("Camera offline").waitFor();
});

test("the keyboard controls the wall, and the URL holds it", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=3,x,1,-4,3,2&time=never");
  await new Tile(page, 2).waitForMark("live");
  for (const key of ["2", "x", "]", "z", "m"]) await page.keyboard.press(key);
  assert.equal(new URL(page.url()).search, "?cameras=3,2&enlarged=2");
  await waitUntil("three modems and the backlog are charted", async () => await page.locator(".tile.enlarged .link-charts svg").count() === 4);
  await page.keyboard.press("f");
  await page.locator(".tile[data-camera='2']:fullscreen").waitFor();
  await page.keyboard.press("?");
  await page.getByRole("dialog").getByText("Back to live").waitFor();

  await page.goto(`${cluster.addresses[0]}/?cameras=99999,${Array.from({ length: 20 }, (_, index) => 100 + index)}`);
  await page.getByText("The wall holds 16 feeds").waitFor();
  assert.equal(await page.locator(".tile").count(), 16);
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
  await page.getByLabel("Case number").fill("26-0042");
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
  const archive = join(cluster.directory, download.suggestedFilename());
  await download.saveAs(archive);
  const { public_key: publicKey } = await cluster.requestJSON("GET", "/export-key");
  const { stdout } = await runCommand(cluster.binary, ["verify", archive, "--public-key", publicKey]);
  for (const expected of [...names, "26-0042"]) assert.ok(stdout.includes(expected), `${expected} is not in:\n${stdout}`);
  await page.getByRole("button", { name: "Back to live" }).click();
  await tile.waitForMark("live");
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
  const seekTime = Date.parse(new URL(page.url()).searchParams.get("time"));
  assert.ok(seekTime > startTime && seekTime < liveTime);
  const pausedTime = await tile.waitForPictureTime((time) => time <= seekTime && time > seekTime - 50);

  await page.keyboard.press(".");
  assert.ok(await tile.waitForPictureTime((time) => time > pausedTime) < pausedTime + 50);
  await page.keyboard.press(",");
  await tile.waitForPictureTime((time) => time === pausedTime);
  await page.keyboard.press(",");
  assert.ok(await tile.waitForPictureTime((time) => time < pausedTime) > pausedTime - 50);

  const track = page.locator(".timeline-track");
  const { width } = await track.boundingBox();
  await track.dragTo(track, { sourcePosition: { x: width * 0.5, y: 10 }, targetPosition: { x: width * 0.75, y: 10 } });
  await page.getByText("Selected for export: 30 s").waitFor();

  await page.getByLabel("Speed").selectOption("8");
  await page.keyboard.press("Space");
  await tile.waitForMark("live");
  assert.equal(new URL(page.url()).search, "?cameras=1");
});

// Tests that what the console shows is current, and belongs to what the user chose.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { mockFleet } from "./harness/mock-fleet.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));
await waitUntil("every camera has a position", async () => (await cluster.requestJSON("GET", "/positions")).features.length === 6);
const recordedTime = new Date().toISOString();

const PLACE = { latitude: 39.83, longitude: -98.58, speed_mps: 20, heading_degrees: 0 };
const METERS_PER_DEGREE = 111_195;

const getButton = (scope, name) => scope.getByRole("button", { name, exact: true });
const getRow = (page, hasText) => page.getByRole("row").filter({ hasText });
const listWallIds = (page) => page.locator(".tile").evaluateAll((tiles) => tiles.map((tile) => Number(tile.dataset.camera)));

async function openConsole(testContext, path, { prepare, ...options } = {}) {
  const page = await openTestPage(testContext, browser, { serviceWorkers: "block", ...options });
  await prepare?.(page);
  await signInWithLink(page, cluster, path);
  return page;
}

async function openSection(testContext, title, path = "/admin/") {
  const page = await openConsole(testContext, path);
  await page.getByRole("link", { name: title, exact: true }).click();
  await page.getByRole("heading", { name: title }).waitFor();
  return page;
}

async function raiseAlert(testContext, cameraId, fields) {
  const alert = await cluster.requestJSON("POST", `/cameras/${cameraId}/events`, { kind: "alert", ...fields });
  testContext.after(() => cluster.requestJSON("POST", `/cameras/${cameraId}/events/${alert.id}/acknowledge`));
  return alert;
}

async function pickPlace(page) {
  await page.getByLabel("Find a place").fill(`${PLACE.latitude}, ${PLACE.longitude}`);
  await page.keyboard.press("Enter");
}

test("a replay leaves a node that stops in the middle of a response", async (t) => {
  const stallFirstReplay = () => {
    const { fetch } = window;
    window.fetch = async (url, request) => {
      const { origin } = new URL(url);
      if (origin === window.stalledOrigin) return new Promise((_, reject) => request.signal.addEventListener("abort", reject));
      if (!url.includes("/replay?")) return fetch(url, request);
      if (window.stalledOrigin) return fetch(url, request).then((response) => (window.laterResponse = response));
      window.stalledOrigin = origin;
      return new Response(new ReadableStream({
        start: (controller) => request.signal.addEventListener("abort", () => controller.error(window.abortReason = request.signal.reason)),
      }));
    };
  };
  const page = await openConsole(t, `/?cameras=1&time=${recordedTime}&paused`, { prepare: (newPage) => newPage.addInitScript(stallFirstReplay) });
  // A picture would prove nothing, because near the present the live subscription supplies one.
  assert.match(await waitUntil("the request is aborted", () => page.evaluate(() => window.abortReason?.message)), /stopped answering/);
  // A paused replay makes one request, which may be answered before a listener could be added.
  await waitUntil("another node answers", () => page.evaluate(() => window.laterResponse?.ok));
});

test("the incident log, its hold and its Unit filter have both names of a renamed camera", async (t) => {
  const { added: [{ id }] } = await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "Car 7" }] });
  await cluster.requestJSON("POST", `/cameras/${id}/events`, { kind: "bookmark", text: "Pursuit" });
  await cluster.requestJSON("PATCH", `/cameras/${id}`, { name: "Car 8" });
  const page = await openSection(t, "Incident log");
  await page.getByLabel("Unit").fill("Car 7");
  await Promise.all([page.waitForResponse(/events\?.*Car/), page.keyboard.press("Enter")]);
  await getButton(getRow(page, "Car 8 (formerly Car 7)"), "Hold").click();
  await page.keyboard.type("27-7\n");
  await getButton(page, "Close").click();
  await page.goto(`${cluster.addresses[0]}/admin/#holds`);
  await getRow(page, "27-7").getByText("Car 8 (formerly Car 7)").waitFor();
});

for (const [title, path] of [["Audit log", "audit"], ["Incident log", "events"]]) {
  test(`${title}: Older continues the search that is shown, not an edited filter`, async (t) => {
    const page = await openSection(t, title);
    await page.route(`**/api/v1/${path}?*`, (route) => route.fulfill({ json: { events: [], next: "aa", action_labels: {} } }));
    await page.getByLabel("Text").fill("shown");
    await Promise.all([page.waitForResponse(/text=shown/), page.keyboard.press("Enter")]);
    await page.getByLabel("Text").fill("edited");
    const [request] = await Promise.all([page.waitForRequest(/before=aa/), getButton(page, "Older").click()]);
    assert.equal(new URL(request.url()).searchParams.get("text"), "shown");
  });
}

test("Watch and a replay from the incident log keep the wall", async (t) => {
  await raiseAlert(t, 3, { text: "Robbery" });
  const page = await openSection(t, "Incident log", "/?cameras=1,2");
  await getButton(page, "Watch").click();
  await page.locator(".tile[data-camera='3']").waitFor();
  assert.deepEqual(await listWallIds(page), [1, 2, 3]);

  await page.getByRole("link", { name: "Incident log" }).click();
  await getRow(page, "Robbery").getByRole("link").click();
  await page.getByRole("option", { name: "Unit 215" }).click();
  await page.reload();
  await page.locator(".tile[data-camera='5']").waitFor();
  await page.getByRole("link", { name: "Video wall" }).click();
  await page.locator(".tile[data-camera='1']").waitFor();
  assert.deepEqual(await listWallIds(page), [1, 2, 3]);
});

test("the incident log follows new alerts and acknowledgements", async (t) => {
  const page = await openSection(t, "Incident log");
  await page.locator(".table-frame").waitFor();
  const { id } = await raiseAlert(t, 4, { text: "Collision" });
  await getRow(page, "Collision").getByText("Not yet").waitFor();
  await cluster.requestJSON("POST", `/cameras/4/events/${id}/acknowledge`);
  await getRow(page, "Collision").getByText("Not yet").waitFor({ state: "detached" });
});

test("a banner row has the time of its newest alert, whose text is first", async (t) => {
  await raiseAlert(t, 5, { text: "Earlier", time: new Date(Date.now() - 3_600_000) });
  const { time } = await raiseAlert(t, 5, { text: "Later" });
  const page = await openConsole(t, "/admin/");
  assert.equal(await page.locator(".alert-rows p", { hasText: "Later; Earlier" }).locator("time").getAttribute("datetime"), time);
});

test("the map's answer is dated, is cleared by a seek, and is dropped if it comes after one", async (t) => {
  const page = await openConsole(t, "/");
  const result = page.locator(".map-card [role=status]");
  await page.getByText("Unit 216").waitFor();
  await pickPlace(page);
  await getButton(page, "Watch the nearest").click();
  await result.getByText(/As of \d\d:\d\d:\d\d/).waitFor();
  const wallIds = await listWallIds(page);
  await page.keyboard.press("j");
  assert.equal(await result.textContent(), "");

  const routes = [];
  await page.route(/radius_m/, (route) => routes.push(route));
  await getButton(page, "Who was here then?").click();
  await waitUntil("the search is sent", () => routes[0]);
  await page.keyboard.press("l");
  const features = [{ geometry: { coordinates: [0, 0] }, properties: { camera: 6, name: "Unit 216" } }];
  await Promise.all([page.waitForEvent("requestfinished", (request) => request.url().includes("radius_m")), routes[0].fulfill({ json: { features } })]);
  await page.waitForResponse(/\/alarms$/);
  assert.deepEqual(await listWallIds(page), wallIds);
  assert.equal(await result.textContent(), "");
});

test("a click on a moving vehicle opens all its cameras, and a search names a camera without a fix", async (t) => {
  const placeCamera = (name, meters, ageMs) =>
    ({ name, position: { ...PLACE, latitude: PLACE.latitude + meters / METERS_PER_DEGREE }, position_time: new Date(Date.now() - ageMs) });
  const listCameras = () => [placeCamera("Front", 0, 0), placeCamera("Rear", -20, 1000), placeCamera("Other", 100, 1000), { name: "Indoors" }];
  const page = await openConsole(t, "/", { prepare: (newPage) => mockFleet(newPage, listCameras) });
  await page.getByText("Indoors").waitFor();
  await pickPlace(page);
  await waitUntil("the units are on the map", async () => {
    await page.locator(".map canvas").hover();
    return page.locator(".map canvas").getAttribute("title");
  });
  await page.locator(".map canvas").click();
  assert.deepEqual(await listWallIds(page), [1, 2]);
  await page.route(/radius_m/, (route) => route.fulfill({ json: { features: [] } }));
  await page.keyboard.press("j");
  await getButton(page, "Who was here then?").click();
  await page.getByText("1 camera without a GPS fix (Indoors)").waitFor();
});

test("an import whose answer is lost says that its keys were not delivered", async (t) => {
  const page = await openSection(t, "Cameras");
  await page.getByRole("button", { name: "Import" }).click();
  await page.getByLabel("CSV file").setInputFiles({ name: "fleet.csv", mimeType: "text/csv", buffer: Buffer.from("name,group\nBus 1,transit\nBus 2,transit\n") });
  await page.getByText("2 new cameras").waitFor();
  await page.route(/dry_run/, (route) => route.abort(), { times: 1 });
  await page.route(/preview_digest/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  const importButton = getButton(page.getByRole("dialog"), "Import");
  await importButton.click();
  await page.getByText("Select Import again").waitFor();
  await importButton.click();
  await page.getByText("2 new cameras of this file whose stream keys did not reach this page").waitFor();
  await getButton(page, "Reissue 2 unused keys").waitFor();
});

test("a duration as a token's expiry counts from now", async (t) => {
  const page = await openSection(t, "API tokens");
  await getButton(page, "Create token").click();
  await page.getByLabel("Name").fill("display");
  await page.getByLabel("Expires").fill("90d");
  const [response] = await Promise.all([page.waitForResponse((answer) => answer.request().method() === "POST"), page.keyboard.press("Enter")]);
  assert.equal(Math.round((Date.parse((await response.json()).expires_at) - Date.now()) / 86_400_000), 90);
});

test("a replay does not report a gap in the stored sound while it plays the live sound", async (t) => {
  const page = await openConsole(t, "/?cameras=1");
  await page.evaluate(async () => {
    const [{ AudioPlayer }, { ReplayReader }] = await Promise.all([import("/player/audio-player.js"), import("/stream/replay-reader.js")]);
    Object.defineProperty(AudioPlayer.prototype, "isPlaying", { get: () => !window.isAudioSilent });
    Object.defineProperty((await import("/player/speech-player.js")).SpeechPlayer.prototype, "isPlaying", { value: false });
    ReplayReader.prototype.getGapReason = (track) => (track === "audio" ? "not_uploaded" : undefined);
  });
  await page.locator(".tile").waitFor();
  for (const key of ["s", "j"]) await page.keyboard.press(key);
  // A feed's first status precedes its AudioPlayer. Only the stubbed reader has a gap that early.
  const waitForDetail = (text) => page.locator(".tile").getByText(text, { exact: true }).waitFor();
  await waitForDetail("1× speed");
  await page.evaluate(() => (window.isAudioSilent = true));
  await waitForDetail("No sound: Not uploaded yet · 1× speed");
  await page.evaluate(() => (window.isAudioSilent = false));
  await waitForDetail("1× speed");
});

test("the list's cursor stays on its camera when another leaves the list", async (t) => {
  let firstState = "live";
  const page = await openConsole(t, "/", { prepare: (newPage) => mockFleet(newPage, () => [{ name: "A", state: firstState }, { name: "B" }, { name: "C" }]) });
  await page.getByText("3 cameras").waitFor();
  await page.getByLabel("State").selectOption("live");
  await page.locator("#camera-list[aria-busy=false]").waitFor();
  await page.getByLabel("Search cameras").press("ArrowDown");
  firstState = "offline";
  await page.getByText("2 of 3 cameras").waitFor();
  await page.keyboard.press("Enter");
  assert.deepEqual(await listWallIds(page), [2]);
});

test("the time field drops a refused time at the next seek, and takes the keys in full screen", async (t) => {
  const page = await openConsole(t, "/?cameras=1");
  const input = page.getByLabel("Local date and time");
  await input.fill("in 2 days");
  await getButton(page, "Go").click();
  await page.getByText("is in the future").waitFor();
  await page.locator(".timeline-ranges").locator("..").click({ position: { x: 5, y: 5 } });
  await waitUntil("the field shows the wall's time", async () => await input.inputValue() !== "in 2 days");
  await page.keyboard.press("Space");
  await page.waitForURL(/paused/);

  await page.keyboard.press("w");
  await input.waitFor({ state: "hidden" });
  await page.keyboard.type("t2020-01-01T00:00:00Z\n");
  await page.waitForURL(/time=2020-01-01/);
  await input.waitFor({ state: "hidden" });
});

for (const [width, height, query] of [[390, 664, ""], [820, 1100, "&enlarged=1"]]) {
  test(`each replayed tile shows its time of day at a width of ${width} px`, async (t) => {
    const page = await openConsole(t, `/?cameras=1,2,3,4&time=${recordedTime}&paused${query}`, { viewport: { width, height } });
    await waitUntil("each tile has a time", async () => await page.locator(".tile time", { hasText: ":" }).count() === 4);
    const hiddenWidths = await page.locator(".tile time").evaluateAll((times) => times.map((time) => {
      const text = time.querySelector(".tile-clock").lastChild;
      const range = new Range();
      range.selectNodeContents(text);
      range.setEnd(text, text.data.lastIndexOf(":") + 3);
      return Math.max(0, Math.floor(range.getBoundingClientRect().right - text.parentElement.getBoundingClientRect().right));
    }));
    assert.deepEqual(hiddenWidths, [0, 0, 0, 0]);
  });
}

test("a single sign-on session is renewed if it later needs that", async (t) => {
  const page = await openConsole(t, "/admin/", { prepare: (newPage) => newPage.clock.install() });
  const session = await cluster.requestJSON("GET", "/session");
  await page.route("**/api/v1/session", (route) => route.fulfill({ json: { ...session, renew_within_s: 1 } }));
  await Promise.all([page.waitForRequest("**/session/extension"), page.clock.fastForward("02:01")]);
});

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { encodeVideo } from "./harness/barcode-video.js";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const { added: idleCameras } = await cluster.requestJSON("POST", "/cameras", {
  cameras: Array.from({ length: 31 }, (_, index) => ({ name: `Northeast County Sheriff Patrol Supervisor Unit ${700 + index} dashboard` })),
});
const DOUBLE_CLICK_MS = 500;
const PERIOD = `start=${new Date(Date.now() - 3_600_000).toISOString()}&end=${new Date(Date.now() + 3_600_000).toISOString()}`;

const listEvents = async (cameraId) => (await cluster.requestJSON("GET", `/cameras/${cameraId}/events?${PERIOD}`)).events;
const acknowledgeAlert = ({ camera, id }) => cluster.requestJSON("POST", `/cameras/${camera}/events/${id}/acknowledge`);
const isAcknowledged = async ({ camera, id }) => "acknowledged_by" in (await listEvents(camera)).find((event) => event.id === id);
const findRow = (page, text) => page.locator(".alerts p[data-camera]", { hasText: text });

/** Raises an alert that is acknowledged when the test ends. */
async function raiseAlert(testContext, cameraId, text) {
  const alert = await cluster.requestJSON("POST", `/cameras/${cameraId}/events`, { kind: "alert", text });
  testContext.after(() => acknowledgeAlert(alert));
  return alert;
}

/** Raises three alerts, and returns them in the order of their rows, each with the center of its enabled Acknowledge button. */
async function raiseThreeAlerts(testContext, page) {
  const alerts = await Promise.all([1, 2, 3].map((cameraId) => raiseAlert(testContext, cameraId, `Emergency ${cameraId}`)));
  for (const { text } of alerts) await findRow(page, text).waitFor();
  for (const alert of alerts) {
    const button = findRow(page, alert.text).getByRole("button", { name: "Acknowledge" });
    await waitUntil("the button is enabled", () => button.isEnabled());
    const { x, y, width, height } = await button.boundingBox();
    alert.point = [x + width / 2, y + height / 2];
  }
  return alerts.sort((first, second) => first.point[1] - second.point[1]);
}

/** Returns the list to which the ID of each alert that page acknowledges is added. */
function recordAcknowledgements(page) {
  return page.evaluateHandle(() => {
    const ids = [];
    const originalFetch = fetch;
    globalThis.fetch = (url, options) => {
      ids.push(...url.match(/\w+(?=\/acknowledge)/) ?? []);
      return originalFetch(url, options);
    };
    return ids;
  });
}

/**
 * Defers each timer over DOUBLE_CLICK_MS that starts after the removal of row, until the returned function is called.
 * To the page, the test's next step then follows the removal within that time, however slow the host is.
 */
async function deferTimersAfterRemoval(row) {
  const resolver = await row.evaluateHandle((element, limitMs) => {
    const { promise, resolve } = Promise.withResolvers();
    const originalSetTimeout = setTimeout;
    globalThis.setTimeout = (callback, delayMs) =>
      originalSetTimeout(delayMs > limitMs && !element.isConnected ? () => promise.then(callback) : callback, delayMs);
    return resolve;
  }, DOUBLE_CLICK_MS);
  return () => resolver.evaluate((resolve) => resolve());
}

const isTopmost = (locator) => locator.evaluate((element) => {
  const [{ x, y, width, height }] = element.getClientRects();
  return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
});

test("a second click or tap on Acknowledge clears no other alert", async (t) => {
  for (const hasTouch of [false, true]) {
    const page = await openTestPage(t, browser, { hasTouch });
    await signInWithLink(page, cluster);
    const alerts = await raiseThreeAlerts(t, page);
    const ids = await recordAcknowledgements(page);
    const pressButton = () => (hasTouch ? page.touchscreen.tap(...alerts[0].point) : page.mouse.click(...alerts[0].point));
    const row = findRow(page, alerts[0].text);
    const resumeTimers = await deferTimersAfterRemoval(row);
    await pressButton();
    await (hasTouch ? row : row.getByRole("button", { name: /^(Acknowledge|Sending…)$/ })).waitFor({ state: "hidden" });
    await pressButton();
    assert.deepEqual(new Set(await ids.jsonValue()), new Set([alerts[0].id]));
    await resumeTimers();
    await Promise.all(alerts.map(acknowledgeAlert));
    await page.locator(".alerts").waitFor({ state: "hidden" });
  }
});

test("the alert under the pointer stays there when another is cleared or raised", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  const [above, intended] = await raiseThreeAlerts(t, page);
  const ids = await recordAcknowledgements(page);
  await page.mouse.move(...intended.point);
  await acknowledgeAlert(above);
  await raiseAlert(t, 4, "Pursuit");
  await findRow(page, "Pursuit").waitFor();
  await page.mouse.click(...intended.point);
  assert.deepEqual(new Set(await ids.jsonValue()), new Set([intended.id]));
  await waitUntil("the alert is acknowledged", () => isAcknowledged(intended));
});

test("the newest of 31 alerts and their count show over a drawer and a dialog", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=1");
  await Promise.all(idleCameras.slice(1).map(({ id }) => raiseAlert(t, id, "Officer needs assistance at the north entrance")));
  await findRow(page, "north entrance").nth(29).scrollIntoViewIfNeeded();
  await raiseAlert(t, idleCameras[0].id, "Shots fired");
  const newest = findRow(page, "Shots fired");
  const assertVisible = async (description) => {
    for (const locator of [newest.locator("strong"), newest.getByRole("button", { name: "Acknowledge" }), page.getByText("31 open alerts")]) {
      assert.ok(await isTopmost(locator), `${locator} is covered ${description}`);
    }
  };
  for (const [width, height] of [[1366, 768], [390, 664], [844, 390]]) {
    await page.setViewportSize({ width, height });
    await page.keyboard.press("/");
    await waitUntil("the search field is uncovered", () => isTopmost(page.getByLabel("Search cameras")));
    await assertVisible(`with the camera list at ${width}`);
    await page.keyboard.press("Escape");
    await page.keyboard.press("e");
    assert.ok(await isTopmost(page.getByRole("dialog").getByRole("heading")));
    await assertVisible(`with a dialog at ${width}`);
    await page.keyboard.press("Escape");
    await page.locator("dialog").waitFor({ state: "detached" });
  }
});

test("one press on a vehicle with 16 cameras is one alert, which one click acknowledges on all", async (t) => {
  const cameras = Array.from({ length: 16 }, (_, index) => ({ name: `Bus 9 camera ${index}` }));
  const { added, agent, raiseAlert: pressButton } = await cluster.startVehicle(cameras, await encodeVideo(cluster.directory));
  t.after(() => agent.kill("SIGKILL"));
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  await pressButton();
  await findRow(page, "+ 15 cameras").waitFor();
  assert.equal(await findRow(page, "Bus 9").count(), 1);
  await page.getByText("1 open alert", { exact: true }).waitFor();
  await page.getByRole("button", { name: "Acknowledge" }).click();
  await page.locator(".alerts").waitFor({ state: "hidden" });
  for (const { id } of added) assert.deepEqual((await listEvents(id)).map((event) => event.acknowledged_by), ["token:admin"]);
});

test("the bookmark form saves a note that is corrected after a lost response", async (t) => {
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  await signInWithLink(page, cluster, "/?cameras=5");
  await page.locator(".tile").getByText("Unit 215").waitFor();
  await page.route("**/events", (route) => route.fetch().then(() => route.abort()));
  await page.keyboard.press("b");
  await page.keyboard.type("Red car");
  for (let attempt = 0; attempt < 2; attempt++) await page.getByRole("button", { name: "Add bookmark" }).click();
  await page.getByRole("button", { name: "Add bookmark", disabled: false }).waitFor();
  await page.unroute("**/events");
  await page.getByLabel("Note").fill("Blue car");
  await page.keyboard.press("Enter");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  assert.deepEqual((await listEvents(5)).map(({ text }) => text).sort(), ["Blue car", "Red car"]);
});

test("Watch adds the camera to a full wall, and its tile, list row and map marker show the alert", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, `/?cameras=${Array.from({ length: 64 }, (_, index) => idleCameras[0].id + index)}`);
  await page.getByLabel("Search cameras").fill("Unit 216");
  const hasAlertColor = () => page.locator(".map canvas").evaluate((canvas) => {
    const alertColor = 0xff2a16c4; // --alert as little-endian RGBA
    return new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer).includes(alertColor);
  });
  const alert = await raiseAlert(t, 6, "Crash");
  await findRow(page, "Crash").getByRole("button", { name: "Watch" }).click();
  assert.equal(await page.locator(".tile.selected").getAttribute("data-camera"), "6");
  assert.equal(await page.locator(".tile").count(), 64);
  const badges = [page.locator(".tile.selected"), page.getByRole("listbox")].map((parent) => parent.getByText("Alert", { exact: true }));
  for (const badge of badges) await badge.waitFor();
  assert.ok(await isTopmost(badges[0]), "the tile's badge is covered");
  await waitUntil("the map shows the alert", hasAlertColor);
  await acknowledgeAlert(alert);
  for (const badge of badges) await badge.waitFor({ state: "hidden" });
  await waitUntil("the map shows no alert", async () => !await hasAlertColor());
});

test("Acknowledge shows its progress and its failure, and passes a hung node", async (t) => {
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  await signInWithLink(page, cluster);
  const alert = await raiseAlert(t, 1, "Fire");
  await page.route("**/acknowledge", (route) => route.abort());
  await page.getByRole("button", { name: "Acknowledge" }).click();
  await page.getByText("The alert is not acknowledged").waitFor();
  await page.unroute("**/acknowledge");
  const routes = [];
  await page.route("**/acknowledge", (route) => routes.push(route));
  await page.getByRole("button", { name: "Failed: retry" }).click();
  await page.getByRole("button", { name: "Sending…" }).waitFor();
  await (await waitUntil("a second node is asked", () => routes[1])).continue();
  await waitUntil("the alert is acknowledged", () => isAcknowledged(alert));
});

test("a room display shows alerts without Acknowledge, and says when it receives none", async (t) => {
  const { secret } = await cluster.requestJSON("POST", "/tokens", { name: "display", role: "viewer", groups: ["*"] });
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  await page.addInitScript((token) => localStorage.setItem("fieldcam.token", token), secret);
  await page.route("**/api/v1/alerts", (route) => route.abort());
  await page.goto(cluster.addresses[0]);
  await raiseAlert(t, 1, "Flood");
  await page.getByText("not receiving alerts").waitFor();
  await page.unroute("**/api/v1/alerts");
  await findRow(page, "Flood").waitFor();
  await page.getByText("not receiving alerts").waitFor({ state: "hidden" });
  assert.deepEqual(await findRow(page, "Flood").getByRole("button").allTextContents(), ["Watch"]);
});

test("the console warns of missing alerts while its requests have no answer", async (t) => {
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  await page.addInitScript(() => {
    const originalFetch = fetch;
    const responses = [Promise.resolve(new Response("{}\n"))];
    // Later requests never end, so the warning cannot depend on their timeout.
    globalThis.fetch = (url, options) => (url.endsWith("/alerts") ? responses.pop() ?? new Promise(() => {}) : originalFetch(url, options));
  });
  await signInWithLink(page, cluster);
  await page.getByText("not receiving alerts").waitFor();
});

test("a replay that is paused on a gap is one audit event, from its start to its end", async (t) => {
  const [{ id }] = idleCameras;
  const searchReplays = async (query = "") => (await cluster.requestJSON("GET", `/audit?action=footage.replay&camera_id=${id}${query}`)).events;
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, `/?cameras=${id}&time=${new Date(Date.now() - 60_000).toISOString()}&paused`);
  for (let index = 0; index < 2; index++) await page.waitForResponse(/\/replay\?/);
  const pausedAt = new Date(Date.now() + 300);
  await page.waitForResponse(/\/replay\?/);
  const periodQuery = `&since=${pausedAt.toISOString()}&until=${new Date(pausedAt.getTime() + 1).toISOString()}`;
  assert.deepEqual((await searchReplays(periodQuery)).map(({ unfinished }) => unfinished), [true]);
  await page.getByRole("button", { name: "Back to live" }).click();
  await waitUntil("the view has ended", async () => !(await searchReplays(periodQuery))[0].unfinished);
  assert.equal((await searchReplays()).length, 1);
});

test("a replay that runs and then pauses is one audit event with all its footage", async (t) => {
  const page = await openTestPage(t, browser);
  const requestedEnds = [];
  page.on("request", (request) => request.url().includes("/replay?") && requestedEnds.push(Date.parse(new URL(request.url()).searchParams.get("end"))));
  await signInWithLink(page, cluster, `/?cameras=2&time=${new Date(Date.now() - 15_000).toISOString()}`);
  await waitUntil("the replay has made two requests", () => requestedEnds.length >= 2);
  await page.keyboard.press(" ");
  assert.ok((await page.waitForResponse(/track=event/)).ok(), "the paused view is kept open");
  const { events } = await cluster.requestJSON("GET", "/audit?action=footage.replay&camera_id=2");
  assert.deepEqual(events.map(({ detail, unfinished }) => [Date.parse(detail.split(" to ")[1]), unfinished]), [[Math.max(...requestedEnds), true]]);
});

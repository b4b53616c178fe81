import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, readUrl, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { mockFleet } from "./harness/mock-fleet.js";
import { mockWebSocket } from "./harness/websocket.js";

const MAX_TILE_ZOOM = 12;
/** Exceeds the delay after which the console repeats a read on another node. */
const GEOCODER_DELAY_MS = 1000;
const MARKUP_ADDRESS = "<b>1 Main Street</b>";
const { stdout: redTile } = await runCommand("ffmpeg",
  ["-f", "lavfi", "-i", "color=0xff0000:256x256,format=rgb24", "-frames:v", "1", "-c:v", "png", "-f", "image2", "-"], { encoding: "buffer" });
let failedQueryCount = 0;
const mapServer = createServer((request, response) => {
  const { pathname, searchParams } = new URL(request.url, "http://localhost");
  const places = [MARKUP_ADDRESS, "2 Main Street"].map((name) => ({ display_name: name, lat: "39.83", lon: "-98.58" }));
  if (searchParams.get("q") === "Outage") setTimeout((body) => response.writeHead(500).end(body), GEOCODER_DELAY_MS, String(++failedQueryCount));
  else if (pathname === "/search") response.end(JSON.stringify(places.filter((place) => place.display_name.includes(searchParams.get("q")))));
  else response.writeHead(Number(pathname.split("/")[1]) > MAX_TILE_ZOOM ? 404 : 200).end(redTile);
});
await once(mapServer.listen(0, "127.0.0.1"), "listening");
process.env.TEST_MAP_SERVER = `http://127.0.0.1:${mapServer.address().port}`;
const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop(), mapServer.close()]));
await waitUntil("every camera has a position", async () => (await cluster.requestJSON("GET", "/positions")).features.length === 6);
const positionTime = Date.now();

const listTileNames = (page) => page.locator(".tile h3").allTextContents();

/** Returns the canvas coordinates of one pixel of the map that has color, or undefined. */
const findPixel = (page, color) => page.locator(".map canvas").evaluate((canvas, expected) => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const index = new Uint32Array(data.buffer).indexOf(new Uint32Array(new Uint8Array([...expected, 255]).buffer)[0]);
  return index < 0 ? undefined : { x: index % canvas.width, y: Math.floor(index / canvas.width) };
}, color);

async function findPlace(page, text) {
  await page.getByLabel("Find a place").fill(text);
  await page.keyboard.press("Enter");
}

test("a click on a unit watches it, over tiles that come only through the cluster", async (t) => {
  const page = await openTestPage(t, browser);
  const origins = new Set();
  page.on("request", (request) => origins.add(new URL(request.url()).origin));
  await signInWithLink(page, cluster);
  await waitUntil("a coarser tile fills the map", () => findPixel(page, [255, 0, 0]));
  await page.locator(".map canvas").click({ position: await waitUntil("a live unit is drawn", () => findPixel(page, [0x3e, 0xcf, 0x8e])) });
  assert.equal((await listTileNames(page)).length, 1);
  assert.deepEqual([...origins].filter((origin) => !cluster.addresses.includes(origin)), []);
  await page.keyboard.press("p");
  await page.reload();
  await page.locator(".tile").waitFor();
  assert.equal(await page.locator(".map").isVisible(), false);
});

test("an address opens the nearest cameras", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  await page.getByPlaceholder("Address or coordinates").waitFor();
  await findPlace(page, "Outage");
  await page.getByText("The address service did not answer.").waitFor();
  assert.equal(failedQueryCount, 1);
  await findPlace(page, "Elm");
  await page.getByText("No address matches “Elm”.").waitFor();
  await findPlace(page, "-98.58, 39.83");
  await page.getByText("Type the latitude first.").waitFor();
  await waitUntil("the units are drawn", () => findPixel(page, [0x3e, 0xcf, 0x8e]));
  await findPlace(page, "Main");
  await page.getByRole("button", { name: MARKUP_ADDRESS }).click();
  await page.keyboard.press("Enter");
  await page.getByText("The nearest is").waitFor();
  assert.deepEqual(await listTileNames(page), ["Unit 211", "Unit 212", "Unit 213", "Unit 214"]);
});

test("an address search uses another node when the page's node stops answering", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster);
  await page.getByPlaceholder("Address or coordinates").waitFor();
  await page.route((url) => url.href.startsWith(`${cluster.addresses[0]}/api/v1/map`), (route) => route.abort());
  await findPlace(page, "Main");
  assert.equal(await page.locator(".map-results :is(button, .error)").first().textContent(), MARKUP_ADDRESS);
});

test("in replay the map shows recorded positions and finds who was at a point", async (t) => {
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, `/?cameras=5&time=${new Date(positionTime).toISOString()}&paused`);
  await page.getByText("Positions at").waitFor();
  await waitUntil("a recorded position is drawn", () => findPixel(page, [0x6e, 0xa8, 0xff]));
  assert.equal(await findPixel(page, [0x3e, 0xcf, 0x8e]), undefined);
  await findPlace(page, "39.83° N, 98.58° W");
  await page.getByRole("button", { name: "Who was here then?" }).click();
  await page.getByText("1 camera within 300 m").waitFor();
  await page.locator(".tile", { hasText: "Unit 211" }).waitFor();
  assert.deepEqual(await listTileNames(page), ["Unit 211"]);
  const listSearches = async (cameraId) =>
    (await cluster.requestJSON("GET", `/audit?action=positions.search&camera_id=${cameraId}`)).events.map((event) => event.detail);
  await waitUntil("the search is audited under the camera", async () => /within 300 m/.test(await listSearches(1)));
  assert.match(String(await listSearches(2)), /bbox/);
  assert.doesNotMatch(String(await listSearches(2)), /within 300 m/);
});

const INCIDENT = { latitude: 39.83, longitude: -98.58, speed_mps: 20, heading_degrees: 90 };
const listResults = (page) => page.locator(".map-card li").allTextContents();

/** Replaces the camera list. Each camera is `meters` north of INCIDENT, with a fix that is `ageMs` old. */
function routeCameras(page, cameras) {
  return mockFleet(page, () => cameras.map(({ meters, ageMs = 0, ...fields }) => ({
    ...fields, position: { ...INCIDENT, latitude: INCIDENT.latitude + meters / 111_195 }, position_time: new Date(Date.now() - ageMs),
  })));
}

function runClient(...parameters) {
  return runCommand(cluster.binary, [...parameters, "--server", cluster.addresses[0]], { env: { FIELDCAM_TOKEN: cluster.token, HOME: cluster.directory } });
}

test("every camera state of the OpenAPI document has a label and a filter, and connected ones count as nearest", async (t) => {
  const document = await readFile(new URL("../../docs/openapi.yaml", import.meta.url), "utf8");
  const states = document.match(/\n {4}Camera:\n[^]*? state:\s+enum:((?:\s+- \w+)+)/)[1].match(/\w+/g);
  const page = await openTestPage(t, browser);
  await routeCameras(page, states.map((state, index) => ({ name: state, state, meters: 1000 * (states.length - index) })));
  await signInWithLink(page, cluster);
  await page.getByText(`${states.length} cameras`).waitFor();
  for (const state of states) {
    const label = await page.locator(`.camera-state[data-state=${state}]`).textContent();
    assert.ok(label, `state ${state} has no label`);
    assert.equal(await page.getByLabel("State").locator(`[value=${state}]`).textContent(), label);
  }
  await findPlace(page, "39.83, -98.58");
  await page.getByRole("button", { name: "Watch the nearest" }).click();
  await page.getByText("The nearest is").waitFor();
  assert.deepEqual(await listTileNames(page), ["unknown", "no_video", "rate_limited", "weak_link"]);
});

test("figures that are unknown are not shown as zero", async (t) => {
  const page = await openTestPage(t, browser);
  await mockWebSocket(page, "/camera-view", (socket) => socket.close());
  await signInWithLink(page, cluster);
  await page.getByText("not up to date").waitFor();
  assert.doesNotMatch(await page.locator(".camera-summary").textContent(), /0 cameras/);
  const status = await cluster.requestJSON("GET", "/status");
  Object.assign(status.nodes[2], { reachable: false, used_bytes: 0, free_bytes: 0 });
  Object.assign(status.storage, { checked_at: status.time, repair_complete: false, under_replicated_bytes: 0, repair_progress: 1 });
  await page.route("**/api/v1/status", (route) => route.fulfill({ json: status }));
  await page.goto(`${cluster.addresses[0]}/admin/#cluster`);
  await page.getByText("Nodes up").waitFor();
  assert.doesNotMatch(await page.getByRole("main").textContent(), /Repair is at 100%| 0 B free/);
});

test("a connected unit with an old fix is shown as last known, with its age", async (t) => {
  const page = await openTestPage(t, browser);
  await routeCameras(page, [{ name: "Tunnel", meters: 0, ageMs: 660_000 }, { name: "Street", meters: 500, state: "weak_link" }]);
  await signInWithLink(page, cluster);
  await page.getByText("2 cameras").waitFor();
  await findPlace(page, "39.83, -98.58");
  await page.getByRole("button", { name: "Watch the nearest" }).click();
  await page.getByText("The nearest is Street, 500 m away.").waitFor();
  assert.deepEqual(await listResults(page), ["Tunnel 0 m, last known 11 min ago", "Street 500 m"]);
  await page.getByRole("button", { name: "Remove the point" }).click();
  await page.getByRole("button", { name: "Zoom the map in" }).click();
  const readTitle = () => page.locator(".map canvas").hover().then(() => page.locator(".map canvas").getAttribute("title"));
  assert.equal(await waitUntil("the unit is on the map", readTitle), "Tunnel, last known 11 min ago");
  assert.equal(await findPixel(page, [0x3e, 0xcf, 0x8e]), undefined);
  await page.keyboard.press("n");
  await page.getByRole("option", { name: "Tunnel" }).getByText("500 m, last known 11 min ago").waitFor();
});

test("units at one point show their count, and a long label and the wall's ring stay visible on a phone", async (t) => {
  const page = await openTestPage(t, browser, { viewport: { width: 390, height: 664 } });
  await page.addInitScript(() => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    window.isInsideByLabel = {};
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      window.isInsideByLabel[text] = x >= 0 && x + this.measureText(text).width <= this.canvas.clientWidth;
      fillText.call(this, text, x, y);
    };
  });
  await routeCameras(page, Array.from({ length: 36 }, (_, index) => ({ name: `Northeast County Sheriff Unit ${300 + index} dashboard`, meters: 0 })));
  await signInWithLink(page, cluster, "/?cameras=1");
  await page.getByRole("button", { name: "Show or hide the map" }).click();
  const findLabel = async (pattern) => Object.entries(await page.evaluate(() => window.isInsideByLabel)).find(([text]) => pattern.test(text));
  for (const pattern of [/^North.*300/, /^36 cameras$/]) {
    const [text, isInside] = await waitUntil(`a label matches ${pattern}`, () => findLabel(pattern));
    assert.ok(isInside, `label "${text}" crosses the map's edge`);
  }
  await waitUntil("tiles are drawn", () => findPixel(page, [255, 0, 0]));
  const redLevels = await page.locator(".map canvas").evaluate((canvas) =>
    [...canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2 + 11, 1, 10).data].filter((_, index) => index % 4 === 0));
  assert.ok(Math.min(...redLevels) < 64, `the ring has no dark outline: ${redLevels}`);
});

test("a label takes the side of its unit on which it meets no other marker", async (t) => {
  const page = await openTestPage(t, browser);
  await page.addInitScript(() => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    window.labelOffsets = {};
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      window.labelOffsets[text] = x - this.canvas.clientWidth / 2;
      fillText.call(this, text, x, y);
    };
  });
  const positionsByName = { "Western patrol car": [0, 0], "Eastern patrol car": [0, 0.002], North: [0.01, 0], South: [-0.01, 0] };
  await mockFleet(page, () => Object.entries(positionsByName).map(([name, [north, east]]) =>
    ({ name, position: { latitude: 39.83 + north, longitude: -98.58 + east, speed_mps: 0, heading_degrees: 0 }, position_time: new Date() })));
  await signInWithLink(page, cluster);
  await waitUntil("the western label is left of the center, and the eastern label is right of it", () =>
    page.evaluate(() => window.labelOffsets["Western patrol car"] < 0 && window.labelOffsets["Eastern patrol car"] > 0));
});

test("an area with too many units is drawn as cells, and zooming in shows the units", async (t) => {
  const page = await openTestPage(t, browser);
  await routeCameras(page, Array.from({ length: 2500 }, (_, index) => ({ name: `Car ${index + 1}`, meters: 20 * index })));
  await signInWithLink(page, cluster);
  await page.getByText("Zoom in to see single units").waitFor();
  await waitUntil("a cell is drawn", () => findPixel(page, [0x3e, 0xcf, 0x8e]));
  await findPlace(page, "39.83, -98.58");
  await page.getByText("Zoom in to see single units").waitFor({ state: "detached" });
  await page.locator(".map canvas").click();
  await page.locator(".tile", { hasText: "Car 1" }).waitFor();
});

test("a note's characters that would reorder text are shown as code points", async (t) => {
  const expected = "plate [U+2069][U+202E]123";
  const { id } = await cluster.requestJSON("POST", "/cameras/5/events", { kind: "alert", text: "plate \u2069\u202e123" });
  t.after(() => cluster.requestJSON("POST", `/cameras/5/events/${id}/acknowledge`));
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=5");
  assert.equal(await page.locator(".alert-rows").getByText("plate").textContent(), expected);
  await page.getByTitle(expected).waitFor();
  await page.getByRole("link", { name: "Incident log" }).click();
  await page.getByRole("row").filter({ hasText: expected }).waitFor();
});

test("a search with more matches than the wall holds lists them all", async (t) => {
  const page = await openTestPage(t, browser);
  const time = new Date(positionTime).toISOString();
  const features = Array.from({ length: 65 }, (_, index) => ({
    geometry: { coordinates: [INCIDENT.longitude, INCIDENT.latitude + (65 - index) / 40_000] },
    properties: { camera: index + 1, name: `Car ${index + 1}`, time, closest_time: time, closest_distance_m: index },
  }));
  await page.route(/radius_m/, (route) => route.fulfill({ json: { features } }));
  await signInWithLink(page, cluster, `/?time=${time}&paused`);
  await findPlace(page, "39.83, -98.58");
  await page.getByRole("button", { name: "Who was here then?" }).click();
  await page.getByText("65 cameras within 300 m").waitFor();
  const listWallIds = async () => (await readUrl(page)).searchParams.get("cameras").split(",").map(Number);
  assert.deepEqual(await listWallIds(), features.slice(0, 64).map(({ properties }) => properties.camera));
  assert.equal((await listResults(page)).length, 65);
  await page.getByRole("button", { name: "Car 65" }).click();
  assert.equal((await listWallIds()).at(-1), 65);
});

test("a search names the cameras whose positions await upload, in the console and the CLI", async (t) => {
  await cluster.cutLinks(t, 1);
  const period = ["--start", new Date(Date.now() + 1000).toISOString(), "--end", new Date(Date.now() + 4000).toISOString()];
  const searchCounty = () => runClient("position", "search", "--latitude", "39.83", "--longitude", "-98.58", "--radius", "100km", ...period);
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, `/?time=${period[1]}&paused`);
  // A click discards the answer to the previous click, so each attempt clears the result and waits for its own.
  await waitUntil("the console says that the result is incomplete", async () => {
    await findPlace(page, "10, 10");
    await page.getByRole("button", { name: "Who was here then?" }).click();
    return /Incomplete: 1 camera out of contact \(Unit 212\)/.test(await page.locator(".map-card [role=status]:not(:empty)").textContent());
  });
  await waitUntil("the CLI marks the position", async () => /Unit 212.*last known/.test((await runClient("position", "list")).stdout));
  assert.match((await runClient("camera", "show", "Unit 212")).stdout, /B at last contact[^]*Position:.*last known at[^]*LOSS\n(\S+ +down[ -]+\n)+$/);
  const { stdout, stderr } = await searchCounty();
  assert.doesNotMatch(stdout, /Unit 212/);
  assert.match(stderr, /incomplete.*out of contact: Unit 212/);

  await cluster.callMethod("restoreLinks", 1);
  // A search does not report a backlog of the last 5 s.
  await waitUntil("the period's positions are due", () => Date.now() > Date.parse(period[3]) + 5000);
  await waitUntil("the result is complete", async () => (await searchCounty()).stderr === "");
  const distances = [...(await searchCounty()).stdout.matchAll(/ (\d+) m at /g)].map((match) => Number(match[1]));
  assert.equal(distances.length, 6);
  assert.deepEqual(distances, distances.toSorted((first, second) => first - second));
});

test("a touch on a small tile's hidden buttons only shows them", async (t) => {
  const page = await openTestPage(t, browser, { viewport: { width: 390, height: 844 }, hasTouch: true, isMobile: true });
  await signInWithLink(page, cluster, "/?cameras=1,2,3");
  const button = page.locator(".tile[data-camera='2']").getByRole("button", { name: "Remove the feed" });
  const { x, y, width, height } = await button.boundingBox();
  const touchButton = () => page.touchscreen.tap(x + width / 2, y + height / 2);
  await touchButton();
  await page.locator(".tile[data-camera='2']:not(.selected)").waitFor({ state: "detached" });
  assert.equal(await page.locator(".tile").count(), 3);
  assert.equal(await button.evaluate((element) => getComputedStyle(element.parentElement).opacity), "1");
  await touchButton();
  await page.waitForURL(/cameras=1,3$/);
});

test("a modem chart shows only the minute under the pointer, zooms, and keeps its period", async (t) => {
  const page = await openTestPage(t, browser);
  const start = Date.parse("2026-03-01T18:00:00Z");
  const figures = { up_share: 1, loss: 0, rate_kbps: 0, min_capacity_kbps: 0, rtt_ms: 1, max_rtt_ms: 1 };
  const minutes = [100, 102].map((index) => ({ ...figures, start: new Date(start + index * 60_000), capacity_kbps: 10 * index }));
  minutes.unshift({ ...figures, start: new Date(start + 99 * 60_000), capacity_kbps: 0, up_share: 0, cluster_fault: true });
  await page.route("**/cameras/1/modems", (route) => route.fulfill({ json: { modems: [{ name: "wwan0", months: [], minutes }] } }));
  await signInWithLink(page, cluster);
  await page.goto(`${cluster.addresses[0]}/admin/#modems?camera=1&hours=6&zoom=${start}-${start + 200 * 60_000}`);
  const chart = page.locator(".modem-charts .panel").first();
  const { x, y, width } = await chart.locator("svg").boundingBox();
  for (const [index, legend] of [[99, "(cluster fault)"], [100, /Mar 1, 2026, 13:40:00 CST.*1\.00/], [101, "No data"], [102, /13:42:00 CST.*1\.02/]]) {
    await page.mouse.move(x + width * (index + 0.5) / 200, y + 10);
    await chart.locator("small", { hasText: legend }).waitFor();
  }
  await page.mouse.down();
  await page.mouse.move(x + width, y + 10);
  await page.mouse.up();
  await page.reload();
  await chart.getByText("Mar 1, 13:42").waitFor();
  await page.getByRole("button", { name: "Zoom out" }).click();
  assert.match((await readUrl(page)).href, /camera=1&hours=6$/);
});

test("a small tile shows its unit number, a revoked key, and that a fast replay is silent", async (t) => {
  const { added: [{ id }] } = await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "Northeast County Sheriff Unit 987 dashboard" }] });
  await cluster.requestJSON("POST", "/cameras/revoke", { cameras: [id] });
  const page = await openTestPage(t, browser, { viewport: { width: 390, height: 664 } });
  await signInWithLink(page, cluster, `/?cameras=1,${id}&enlarged=1`);
  const tile = page.locator(".tile", { hasText: "Key revoked" });
  const [outer, inner] = [await tile.boundingBox(), await tile.getByText("987", { exact: true }).boundingBox()];
  assert.ok(inner.width > 15 && inner.x + inner.width <= outer.x + outer.width);
  for (const key of ["s", "j", "+"]) await page.keyboard.press(key);
  await page.locator(".tile-toggle[aria-pressed=mixed]").waitFor();
  await page.getByText("No sound at 2× speed").waitFor({ state: "attached" });
});

test("a phone shows a whole alert, the wall, the map and the controls together", async (t) => {
  for (const cameraId of [1, 2, 3]) {
    const { id } = await cluster.requestJSON("POST", `/cameras/${cameraId}/events`, { kind: "alert", text: "Officer needs help" });
    t.after(() => cluster.requestJSON("POST", `/cameras/${cameraId}/events/${id}/acknowledge`));
  }
  const page = await openTestPage(t, browser, { viewport: { width: 390, height: 664 } });
  await signInWithLink(page, cluster, "/?cameras=1");
  await page.getByText("3 open alerts").waitFor();
  await page.getByRole("button", { name: "Show or hide the map" }).click();
  const [banner, row, wall, map, controls] = await Promise.all(
    [".alerts", ".alert-rows p", ".wall", ".map", ".controls"].map((selector) => page.locator(selector).first().boundingBox()));
  assert.ok(Math.min(wall.height, map.height) >= 180, `the wall has ${wall.height} px and the map ${map.height} px`);
  assert.ok(row.y + row.height <= banner.height && controls.y + controls.height <= 664);
});

test("a link that is copied after the page's node has died opens the view", async (t) => {
  const page = await openTestPage(t, browser, { permissions: ["clipboard-read", "clipboard-write"] });
  await signInWithLink(page, cluster, "/?cameras=4");
  const copyLink = async () => {
    await page.evaluate(() => navigator.clipboard.writeText(""));
    await page.getByRole("button", { name: "Copy link" }).click();
    return waitUntil("the link is copied", () => page.evaluate(() => navigator.clipboard.readText()));
  };
  assert.equal(await copyLink(), `${cluster.addresses[0]}/?cameras=4`);
  await cluster.callMethod("killNode", 0);
  t.after(() => cluster.callMethod("restoreNode", 0));
  const colleaguePage = await openTestPage(t, browser);
  await colleaguePage.goto(await copyLink());
  await colleaguePage.getByLabel("Password").waitFor();
  assert.equal(new URL(colleaguePage.url()).search, "?cameras=4");
});

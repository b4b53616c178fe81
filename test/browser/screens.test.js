// Tests that an action means what the screen shows, and that small screens show what the user needs.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, readUrl, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { mockFleet } from "./harness/mock-fleet.js";
import { Tile } from "./harness/tile.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));
await waitUntil("every camera has a position", async () => (await cluster.requestJSON("GET", "/positions")).features.length === 6);
const recordedTime = new Date().toISOString();

const PHONE = { width: 390, height: 664 };
const PLACE = { latitude: 39.83, longitude: -98.58, speed_mps: 0, heading_degrees: 0 };
const METERS_PER_DEGREE = 111_195;

const getButton = (scope, name) => scope.getByRole("button", { name, exact: true });
const listWallIds = (page) => page.locator(".tile").evaluateAll((tiles) => tiles.map((tile) => Number(tile.dataset.camera)));

async function openConsole(testContext, path, { prepare, ...options } = {}) {
  const page = await openTestPage(testContext, browser, { serviceWorkers: "block", ...options });
  await prepare?.(page);
  await signInWithLink(page, cluster, path);
  return page;
}

/** Returns a result of a position search that is meters north of PLACE. */
function createSighting(camera, meters) {
  return {
    geometry: { coordinates: [PLACE.longitude, PLACE.latitude + meters / METERS_PER_DEGREE] },
    properties: { camera, name: `Car ${camera}`, time: recordedTime, closest_time: recordedTime, closest_distance_m: meters },
  };
}

async function searchVisitors(page, features) {
  await page.route(/radius_m/, (route) => route.fulfill({ json: { features } }));
  await page.getByLabel("Find a place").fill(`${PLACE.latitude}, ${PLACE.longitude}`);
  await page.keyboard.press("Enter");
  await getButton(page, "Who was here then?").click();
  await page.getByText("within 300 m").waitFor();
}

/** Returns the parts of the text of locator's elements that are drawn whole, with a space for any other. */
function readVisibleText(locator) {
  return locator.evaluateAll((elements) => elements.map((element) => {
    const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
    const tile = element.closest(".tile").getBoundingClientRect();
    let text = "";
    for (let node = walker.nextNode(); node; node = walker.nextNode()) {
      const range = new Range();
      range.selectNodeContents(node);
      const limit = Math.min(node.parentElement.getBoundingClientRect().right, tile.right);
      text += range.getBoundingClientRect().right <= limit + 0.5 ? node.data : " ";
    }
    return text;
  }));
}

test("in replay, the nearest cameras are those that were nearest then", async (t) => {
  const page = await openConsole(t, `/?cameras=1&time=${recordedTime}&paused`);
  const sightings = [createSighting(1, 0), createSighting(12, 700), createSighting(11, 20), createSighting(14, 9000), createSighting(13, 4000)];
  await page.route("**/cameras/1/positions?*", (route) => route.fulfill({ json: { features: [createSighting(1, -50_000), sightings[0]] } }));
  await page.route(/radius_m/, (route) => {
    const query = new URL(route.request().url()).searchParams;
    assert.deepEqual([query.get("end"), Number(query.get("latitude"))], [recordedTime, PLACE.latitude]);
    return route.fulfill({ json: { features: sightings.filter(({ properties }) => properties.closest_distance_m <= Number(query.get("radius_m"))) } });
  });
  await page.locator(".tile", { hasText: "Unit 211" }).waitFor();
  await page.keyboard.press("n");
  await page.locator(".tile").nth(3).waitFor();
  assert.deepEqual(await listWallIds(page), [1, 11, 12, 13]);
});

test("a number key selects the tile at that position on the screen", async (t) => {
  const page = await openConsole(t, `/?cameras=1,2,3&time=${recordedTime}&paused`);
  await searchVisitors(page, [createSighting(1, 1), createSighting(3, 2), createSighting(2, 3), createSighting(4, 4)]);
  for (const enlargingKeys of ["", "3z"]) {
    for (const key of enlargingKeys) await page.keyboard.press(key);
    const shownIds = await page.locator(".tile").evaluateAll((tiles) => tiles
      .map((tile) => ({ id: Number(tile.dataset.camera), box: tile.getBoundingClientRect() }))
      .sort((first, second) => first.box.top - second.box.top || first.box.left - second.box.left).map(({ id }) => id));
    for (const key of "2x") await page.keyboard.press(key);
    assert.deepEqual((await listWallIds(page)).toSorted(), shownIds.toSpliced(1, 1).toSorted());
  }
});

test("a bookmark marks the picture of a frozen tile, and opens on that picture", async (t) => {
  const recordPictures = () => document.addEventListener("picture", ({ detail }) => (window.pictureTime = detail.time), { capture: true });
  const page = await openConsole(t, "/?cameras=6", { prepare: (newPage) => newPage.addInitScript(recordPictures) });
  await new Tile(page, 6).waitForMark("live");
  await cluster.cutLinks(t, 5);
  await page.getByText(/Picture is [2-9][.0-9]* s old/).waitFor();
  const frozenTime = await page.evaluate(() => window.pictureTime);
  await page.keyboard.press("b");
  await page.keyboard.type("Frozen\n");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  const [{ time }] = (await cluster.requestJSON("GET", "/events?text=Frozen")).events;
  assert.equal(Date.parse(time), Math.ceil(frozenTime));

  await cluster.callMethod("restoreLinks", 5);
  await page.getByRole("link", { name: "Incident log" }).click();
  await page.getByRole("row").filter({ hasText: "Frozen" }).getByRole("link").click();
  await page.locator(".tile", { hasText: "Paused" }).waitFor();
  // The frozen picture may have been of the low-rate video, whose frames have other times.
  await waitUntil("the marked picture is shown", async () => Math.abs(await page.evaluate(() => window.pictureTime) - frozenTime) < 100);

  await page.keyboard.press("l");
  await page.locator(".timeline-events [data-kind=bookmark]").click();
  assert.equal((await readUrl(page)).search, `?cameras=6&time=${new Date(time).toISOString()}&paused`);
});

test("on a phone, Watch scrolls the alert's tile into view", async (t) => {
  const page = await openConsole(t, `/?cameras=${Array.from({ length: 12 }, (_, index) => 101 + index)}`, { viewport: PHONE });
  const { id } = await cluster.requestJSON("POST", "/cameras/4/events", { kind: "alert" });
  t.after(() => cluster.requestJSON("POST", `/cameras/4/events/${id}/acknowledge`));
  const isInView = (cameraId) => page.locator(`.tile[data-camera="${cameraId}"]`).evaluate((tile) => {
    const [inner, outer] = [tile, tile.parentElement].map((element) => element.getBoundingClientRect());
    return inner.top >= outer.top - 1 && inner.bottom <= outer.bottom + 1;
  });
  await getButton(page, "Watch").click();
  assert.ok(await isInView(4));
  await page.keyboard.press("1");
  assert.ok(await isInView(101));
});

test("small tiles show the whole time and modem figures, and tell the cameras of one vehicle apart", async (t) => {
  const names = ["Patrol Unit 4417 dashcam front", "Patrol Unit 4417 dashcam rear", "Patrol Unit 4417 body camera", "Boat"];
  const recordLabels = () => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    window.labels = new Set();
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      window.labels.add(text);
      fillText.call(this, text, x, y);
    };
  };
  const prepare = (newPage) => Promise.all([newPage.addInitScript(recordLabels), mockFleet(newPage, () =>
    names.map((name, index) => ({ name, position: { ...PLACE, latitude: PLACE.latitude + index / 100 }, position_time: new Date() })))]);
  const page = await openConsole(t, "/?cameras=1,2,3,4&enlarged=4", { viewport: PHONE, prepare });
  await waitUntil("each tile has a time", async () => await page.locator(".tile time", { hasText: ":" }).count() === 4);
  await page.locator(".tile", { hasText: "rear" }).waitFor();
  for (const text of await readVisibleText(page.locator(".tile time"))) assert.match(text, /\d\d:\d\d:\d\d/);
  const labels = await readVisibleText(page.locator(".tile h3"));
  [/4417.*front/, /4417.*rear/, /4417.*(body|camera)/].forEach((pattern, index) => assert.match(labels[index], pattern));
  await page.keyboard.press("m");
  await page.locator(".link-charts").getByText("% loss").first().waitFor();
  assert.match((await readVisibleText(page.locator(".link-charts")))[0], /^(modem\d.*Mbit\/s.*ms.*loss.*){3}Backlog.*upload/);

  await page.setViewportSize({ width: 390, height: 1400 });
  await page.keyboard.press("p");
  await waitUntil("the map labels both", () => page.evaluate(() => [/4417.*front/, /4417.*rear/].every((pattern) => [...window.labels].some((text) => pattern.test(text)))));
});

for (const viewport of [PHONE, { width: 844, height: 390 }]) {
  test(`the map's controls cover no unit, and its card leaves half of it, at a width of ${viewport.width} px`, async (t) => {
    const recordRings = () => {
      const { arc, fillRect } = CanvasRenderingContext2D.prototype;
      CanvasRenderingContext2D.prototype.fillRect = function (x, y, width, height) {
        if (x === 0 && y === 0) window.centers = [];
        fillRect.call(this, x, y, width, height);
      };
      CanvasRenderingContext2D.prototype.arc = function (x, y, ...others) {
        window.centers.push({ x, y });
        arc.call(this, x, y, ...others);
      };
    };
    const offsets = [[0, 0], [0.1, 0], [0, 0.2], [0.1, 0.2]];
    const prepare = (newPage) => Promise.all([newPage.addInitScript(recordRings), mockFleet(newPage, () => offsets.map(([north, east]) =>
      ({ name: "Car", position: { ...PLACE, latitude: PLACE.latitude + north, longitude: PLACE.longitude + east }, position_time: new Date() })))]);
    const page = await openConsole(t, "/?cameras=99", { viewport, prepare });
    await page.getByRole("button", { name: "Show or hide the map" }).click();
    await waitUntil("the units are drawn", () => page.evaluate(() => window.centers?.length === 4));
    const coveredCount = await page.locator(".map").evaluate((map) => {
      const { left, top } = map.querySelector("canvas").getBoundingClientRect();
      const controls = [...map.querySelectorAll("input, .map-buttons")].map((control) => control.getBoundingClientRect());
      const radius = 6;
      return window.centers.filter(({ x, y }) => controls.some((box) =>
        left + x + radius > box.left && left + x - radius < box.right && top + y + radius > box.top && top + y - radius < box.bottom)).length;
    });
    assert.equal(coveredCount, 0);

    await page.keyboard.press("j");
    await searchVisitors(page, Array.from({ length: 12 }, (_, index) => createSighting(index + 1, index)));
    const [map, card] = await Promise.all([".map", ".map-footer"].map((selector) => page.locator(selector).boundingBox()));
    assert.ok(card.y >= map.y + map.height / 2 - 1, `the card starts ${card.y - map.y} px below the top of a map of ${map.height} px`);
    await page.getByRole("button", { name: "Car 12" }).click();
  });
}

test("an exported range is no longer selected once it has scrolled away", async (t) => {
  const page = await openConsole(t, `/?cameras=1&time=${recordedTime}&paused`);
  await page.locator(".timeline-axis span").first().waitFor();
  await page.getByRole("slider").press("Shift+ArrowLeft");
  await page.keyboard.press("e");
  await getButton(page, "Cancel").click();
  await page.getByText("Selected for export").waitFor();
  for (const key of "jjjjjjjj") await page.keyboard.press(key);
  assert.doesNotMatch(await page.locator(".timeline-hint").textContent(), /Selected for export/);
});

test("the Cluster page agrees with its banner, counts every camera, and keeps the focus", async (t) => {
  const status = await cluster.requestJSON("GET", "/status");
  Object.assign(status.camera_counts, { live: 3, offline: 2, never_connected: 40, revoked: 1, standby: 5 });
  Object.assign(status, { largest_backlogs: [{ id: 1, name: "Unit 211", group: "patrol", state: "live" }], has_quorum: false });
  let updateCount = 0;
  const prepare = (newPage) => newPage.route("**/api/v1/status", (route) =>
    route.fulfill({ json: { ...status, version: `update ${++updateCount}`, alarms: [{ message: "Quorum is lost: failover" }] } }));
  const page = await openConsole(t, "/admin/", { prepare });
  await page.getByRole("link", { name: "Cluster", exact: true }).click();
  const cameras = await page.locator(".figures .panel", { hasText: "Cameras live" }).innerText();
  const [liveCount, totalCount, ...otherCounts] = cameras.match(/\d+/g).map(Number);
  assert.equal(otherCounts.reduce((sum, count) => sum + count, liveCount), totalCount);
  assert.match(await page.getByRole("alert").first().textContent(), /Quorum is lost/);
  await page.getByRole("link", { name: "Unit 211" }).focus();
  await page.getByText(`fieldcam update ${updateCount + 1}`).waitFor();
  assert.equal(await page.evaluate(() => document.activeElement.textContent), "Unit 211");
});

test("a tile in replay shows its whole date or none of it", async (t) => {
  const page = await openConsole(t, `/?cameras=1,2,3,4&time=${recordedTime}&paused`);
  const date = page.locator(".tile-date", { hasText: /\d/ }).first();
  await date.waitFor({ state: "attached" });
  const outcomes = new Set();
  for (let width = 80; width <= 640; width += 8) {
    outcomes.add(await date.evaluate((element, tileWidth) => {
      element.closest(".tile").style.width = `${tileWidth}px`;
      const range = new Range();
      range.selectNodeContents(element);
      const [text, box] = [range.getBoundingClientRect(), element.getBoundingClientRect()];
      if (box.width === 0 || text.top >= box.bottom - 0.5) return "hidden";
      return text.right <= box.right + 0.5 ? "whole" : `truncated at ${tileWidth} px`;
    }, width));
  }
  assert.deepEqual([...outcomes], ["hidden", "whole"]);
});

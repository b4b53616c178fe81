import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";

const MAX_TILE_ZOOM = 12;
const MARKUP_ADDRESS = "<b>1 Main Street</b>";
const { stdout: redTile } = await runCommand("ffmpeg",
  ["-f", "lavfi", "-i", "color=0xff0000:256x256,format=rgb24", "-frames:v", "1", "-c:v", "png", "-f", "image2", "-"], { encoding: "buffer" });
const mapServer = createServer((request, response) => {
  const { pathname, searchParams } = new URL(request.url, "http://localhost");
  const places = [MARKUP_ADDRESS, "2 Main Street"].map((name) => ({ display_name: name, lat: "39.83", lon: "-98.58" }));
  if (pathname === "/search") response.end(JSON.stringify(places.filter((place) => place.display_name.includes(searchParams.get("q")))));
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
  await findPlace(page, "Elm");
  await page.getByText("No address matches “Elm”.").waitFor();
  await findPlace(page, "-98.58, 39.83");
  await page.getByText("Type the latitude first.").waitFor();
  await waitUntil("the units are drawn", () => findPixel(page, [0x3e, 0xcf, 0x8e]));
  await findPlace(page, "Main");
  await page.getByRole("button", { name: MARKUP_ADDRESS }).click();
  await page.keyboard.press("Enter");
  assert.deepEqual(await listTileNames(page), ["Unit 211", "Unit 212", "Unit 213", "Unit 214"]);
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
  assert.deepEqual(await listTileNames(page), ["Unit 211"]);
});

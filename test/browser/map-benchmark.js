// Measures the map's frame times while it is dragged and zoomed beside four live feeds.
import { signInWithLink } from "./harness/browser.js";
import { mockFleet } from "./harness/mock-fleet.js";
import { Tile } from "./harness/tile.js";
import { printResult } from "./harness/timing.js";

/** A fuller view is drawn as cells. */
const UNIT_COUNTS = [200, 2000];
const DURATION_MS = 10_000;

/** Returns a camera list in which the units drive in circles all over a county. The cluster has too few real cameras. */
function listMovingCameras(unitCount) {
  return Array.from({ length: unitCount }, (_, index) => {
    const angle = index + Date.now() / 30_000;
    const position = {
      latitude: 39.6 + 0.4 * (index * Math.SQRT2 % 1) + 0.003 * Math.cos(angle),
      longitude: -98.8 + 0.4 * (index * Math.E % 1) + 0.003 * Math.sin(angle),
      speed_mps: 12,
      heading_degrees: angle * 180 / Math.PI % 360,
    };
    return { id: index + 1, name: `Car ${index + 1}`, group: "patrol", state: index % 10 === 9 ? "offline" : "live", position, position_time: new Date() };
  });
}

function collectFrameTimes(page) {
  return page.evaluate(async (duration) => {
    const times = [];
    do times.push(await new Promise(requestAnimationFrame));
    while (times.at(-1) - times[0] < duration);
    return times.slice(1).map((time, index) => time - times[index]);
  }, DURATION_MS);
}

async function moveMap(page) {
  const { x, y, width, height } = await page.locator(".map canvas").boundingBox();
  await page.mouse.move(x + width / 2, y + height / 2);
  await page.mouse.down();
  for (let step = 0, end = performance.now() + DURATION_MS; performance.now() < end; step++) {
    await Promise.all([
      page.mouse.move(x + width / 2 + 100 * Math.sin(step / 20), y + height / 2 + 100 * Math.sin(step / 30)),
      page.mouse.wheel(0, -5 * Math.sin(step / 40)),
    ]);
  }
  await page.mouse.up();
}

export async function measureMap({ cluster, page }) {
  let unitCount = 0;
  await mockFleet(page, () => listMovingCameras(unitCount));
  for (unitCount of UNIT_COUNTS) {
    await page.goto(`${cluster.addresses[0]}/livez`);
    await signInWithLink(page, cluster, "/?cameras=1,2,3,4");
    await new Tile(page, 4).waitForMotion();
    const [frameTimes] = await Promise.all([collectFrameTimes(page), moveMap(page)]);
    printResult("map frame time", frameTimes, { units: unitCount, frames_per_second: Math.round(frameTimes.length * 1000 / DURATION_MS) });
  }
}

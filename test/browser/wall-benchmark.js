// The smoothness and cost of a wall of live feeds.
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { signInWithLink } from "./harness/browser.js";
import { runCommand } from "./harness/cluster.js";
import { HD_STREAMS, readScenario, startFleet, writeFleet } from "./harness/fleet.js";
import { printResult } from "./harness/timing.js";

const WEAK_FEED_COUNT = 9;
const LARGE_WALL_TILE_COUNTS = [36, 64];
const WARMUP_MS = 5000;
const FREEZE_THRESHOLD_MS = 200;

const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const roundFigure = (value) => Number(value.toFixed(2));

/** Returns the CPU time and the proportional set size of all of the browser's processes. */
async function readUsage(browser) {
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  await session.detach();
  const summaries = await Promise.all(processInfo.map(({ id }) => readFile(`/proc/${id}/smaps_rollup`, "utf8")));
  return {
    cpuSeconds: sumValues(processInfo.map(({ cpuTime }) => cpuTime)),
    memoryMiB: Math.round(sumValues(summaries.map((summary) => Number(/^Pss:\s+(\d+)/m.exec(summary)[1]))) / 1024),
  };
}

/** Returns the console's upper bound on the age of each picture that is drawn within durationMs, and the wall's figures. */
export async function observeWall(page, durationMs) {
  const before = await readUsage(page.context().browser());
  const { ages, intervals, feedCount } = await page.evaluate(async (duration) => {
    const { readClock } = await import("/lib/clock.js");
    const drawTimes = new Map([...document.querySelectorAll(".tile-picture > canvas")].map((canvas) => [canvas, readClock()]));
    const observed = { ages: [], intervals: [], feedCount: drawTimes.size };
    const endInterval = (canvas) => {
      observed.intervals.push(readClock() - drawTimes.get(canvas));
      drawTimes.set(canvas, readClock());
    };
    document.addEventListener("picture", ({ detail, target }) => {
      observed.ages.push(readClock() - detail.earliestCapture);
      endInterval(target);
    }, { signal: AbortSignal.timeout(duration) });
    await new Promise((resolve) => window.setTimeout(resolve, duration));
    for (const canvas of drawTimes.keys()) endInterval(canvas);
    return observed;
  }, durationMs);
  const after = await readUsage(page.context().browser());
  const details = {
    pictures_per_feed_second: roundFigure(1000 * ages.length / durationMs / feedCount),
    frozen_percent: roundFigure(100 * sumValues(intervals.filter((interval) => interval > FREEZE_THRESHOLD_MS)) / sumValues(intervals)),
    cores: roundFigure(1000 * (after.cpuSeconds - before.cpuSeconds) / durationMs),
    memory_mib: after.memoryMiB,
  };
  return { ages, details };
}

/** Shows nine cameras of the weak-coverage scenario, while the simulator runs on the same capacity series. */
export async function measureWeakLinks({ cluster, page, minuteCount }) {
  const getPath = (name) => join(cluster.directory, name);
  const scenario = await readScenario("weak-coverage");
  Object.assign(scenario, { warmup_s: WARMUP_MS / 1000, duration_s: 60 * minuteCount });
  Object.assign(scenario.cameras[0], { group: "weak", count: WEAK_FEED_COUNT });
  Object.assign(scenario.viewers[0], { count: 1, feeds: WEAK_FEED_COUNT });
  await writeFleet(cluster, scenario, HD_STREAMS);
  const observeFleet = async () => {
    await cluster.callMethod("startFleet");
    const warmup = setTimeout(WARMUP_MS);
    const { cameras } = await cluster.requestJSON("GET", "/cameras?group=weak");
    await Promise.all([warmup, signInWithLink(page, cluster, `/?cameras=${cameras.map(({ id }) => id)}`)]);
    return observeWall(page, 60_000 * minuteCount);
  };
  const [{ ages, details }] = await Promise.all([observeFleet(), runCommand(cluster.binary, ["sim", getPath("fleet.json"), "--report", getPath("report.json")])]);
  const { live } = JSON.parse(await readFile(getPath("report.json")));
  printResult("upper bound on capture to draw, nine 720p feeds on weak links", ages, { ...details, simulator_frozen_percent: roundFigure(100 * live.frozen_ratio) });
}

/** Returns the share of the time for which the tiles were marked live, and that of the pictures that were of the low rate. */
function observeMarks(page, durationMs) {
  return page.evaluate(async (duration) => {
    const tiles = [...document.querySelectorAll(".tile")];
    const totals = { time: 0, live: 0, pictures: 0, low: 0 };
    document.addEventListener("picture", ({ detail }) => {
      totals.pictures++;
      totals.low += Number(detail.isLowRate);
    }, { signal: AbortSignal.timeout(duration) });
    // A sample stands for the time since the previous one, and is not live if a blocked page took it late.
    for (let sampledAt = performance.now(); totals.time < duration;) {
      await new Promise((resolve) => window.setTimeout(resolve, 100));
      const interval = performance.now() - sampledAt;
      sampledAt += interval;
      totals.time += interval;
      totals.live += Math.min(interval, 250) * tiles.filter((tile) => tile.dataset.mark === "live").length / tiles.length;
    }
    return { live_percent: Number((100 * totals.live / totals.time).toFixed(3)), low_rate_percent: Number((100 * totals.low / totals.pictures).toFixed(1)) };
  }, durationMs);
}

/** Shows walls of 36 and of 64 cameras, which send 720p and a 360p low rate over the links of three-modems. */
export async function measureLargeWalls({ cluster, page, minuteCount }) {
  const cameraIds = await startFleet(cluster, Math.max(...LARGE_WALL_TILE_COUNTS), HD_STREAMS);
  for (const tileCount of LARGE_WALL_TILE_COUNTS) {
    await signInWithLink(page, cluster, `/?cameras=${cameraIds.slice(0, tileCount)}`);
    if (await page.locator(".map").isVisible()) await page.keyboard.press("p");
    await setTimeout(2 * WARMUP_MS);
    const [{ ages, details }, marks] = await Promise.all([observeWall(page, 60_000 * minuteCount), observeMarks(page, 60_000 * minuteCount)]);
    printResult(`upper bound on capture to draw, ${tileCount} tiles`, ages, { ...marks, ...details });
  }
}

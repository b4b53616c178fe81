// The smoothness and cost of a wall of live feeds.
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { signInWithLink } from "./harness/browser.js";
import { runCommand } from "./harness/cluster.js";
import { printResult } from "./harness/timing.js";

const WEAK_FEED_COUNT = 9;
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

function encodeStream(path, size, frameRate, kbps) {
  return runCommand("ffmpeg", [
    "-f", "lavfi", "-i", `testsrc2=size=${size}:rate=${frameRate}:duration=12`, "-c:v", "libx264", "-preset", "veryfast", "-bf", 0,
    "-threads", 2, "-b:v", `${kbps}k`, "-x264-params", `keyint=${2 * frameRate}:scenecut=0:aud=1`, path,
  ]);
}

/** Shows nine cameras of the weak-coverage scenario, while the simulator runs on the same capacity series. */
export async function measureWeakLinks({ cluster, page, minuteCount }) {
  const getPath = (name) => join(cluster.directory, name);
  const scenario = JSON.parse(await readFile(new URL("../../scenarios/weak-coverage.json", import.meta.url)));
  Object.assign(scenario, { warmup_s: WARMUP_MS / 1000, duration_s: 60 * minuteCount });
  Object.assign(scenario.cameras[0], { group: "weak", count: WEAK_FEED_COUNT });
  Object.assign(scenario.viewers[0], { count: 1, feeds: WEAK_FEED_COUNT });
  await Promise.all([
    writeFile(getPath("fleet.json"), JSON.stringify(scenario)),
    encodeStream(getPath("main.h264"), "1280x720", 30, 1500),
    encodeStream(getPath("low.h264"), "640x360", 15, 250),
  ]);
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

// Times each view of the console by the number of registered cameras and by the length of the recordings.
import { setTimeout } from "node:timers/promises";
import { signInWithLink } from "./harness/browser.js";
import { installProbes, printResult, timeAction } from "./harness/timing.js";

const REPEAT_COUNT = 5;
const CAMERA_COUNTS = [10, 4000, 100_000];
const CAMERAS_PER_HOLD = 20;
const RECORDED_CAMERA_IDS = [1, 2, 3, 4, 5, 6];
const ADMIN_PAGES = ["cameras", "holds", "retention", "users", "tokens", "audit", "cluster"];

/** Runs the steps in order, REPEAT_COUNT times. Each is a name and the last three arguments of timeAction. */
export async function timeSteps(page, steps, details) {
  const samples = steps.map(() => []);
  for (let repetition = 0; repetition < REPEAT_COUNT; repetition++) {
    for (const [index, [, ...step]] of steps.entries()) samples[index].push(await timeAction(page, ...step));
  }
  steps.forEach(([name], index) => printResult(name, samples[index], details));
}

export function createNavigation({ cluster, page }, path) {
  return async () => {
    // A change of the fragment alone would not load the page again.
    await page.goto(`${cluster.addresses[0]}/livez`);
    await page.goto(cluster.addresses[0] + path, { waitUntil: "commit" });
  };
}

/** Registers cameras until there are cameraCount, and a legal hold for every CAMERAS_PER_HOLD of them. */
export async function growFleet(cluster, cameraCount) {
  const period = { start: new Date(Date.now() - 3_600_000), end: new Date() };
  for (let count = (await cluster.requestJSON("GET", "/cameras?limit=1")).total_count; count < cameraCount;) {
    const cameras = Array.from({ length: Math.min(cameraCount - count, 1000) }, () => ({ name: `Car ${++count}`, group: `district ${count % 20}` }));
    const { added } = await cluster.requestJSON("POST", "/cameras", { cameras });
    await Promise.all(added.filter(({ id }) => id % CAMERAS_PER_HOLD === 10)
      .map(({ id }) => cluster.requestJSON("POST", "/holds", { case_number: `case ${id}.`, cameras: [id], ...period })));
  }
}

export async function measureViews(context) {
  const { cluster, page } = context;
  await installProbes(page);
  await signInWithLink(page, cluster);
  const pressKey = (key) => () => page.keyboard.press(key);
  const fillSearch = (text) => () => page.locator("input[type=search]").first().fill(text);
  for (const cameraCount of CAMERA_COUNTS) {
    await growFleet(cluster, cameraCount);
    const { cameras } = await cluster.requestJSON("GET", "/cameras");
    const sheet = { name: "fleet.csv", mimeType: "text/csv", buffer: Buffer.from(["name,group", ...cameras.map(({ name, group }) => `${name},${group}`)].join("\n")) };
    await timeSteps(page, [
      ...ADMIN_PAGES.map((id) => [`load /admin/#${id}`, createNavigation(context, `/admin/#${id}`), "tbody tr"]),
      ["load /admin/#account", createNavigation(context, "/admin/#account"), ".admin-page h1"],
      ["switch to holds", () => page.getByRole("link", { name: "Legal holds" }).click(), "tbody tr"],
      ["search holds", fillSearch("case 10."), "tbody tr:only-child", "case 10."],
      ["switch to cameras", () => page.locator("a[href='#cameras']").click(), "tbody a"],
      ["search cameras", fillSearch("unit 214"), "tbody tr:only-child"],
      ["check an import", () => page.getByText("Import CSV").click().then(() => page.getByLabel("CSV file").setInputFiles(sheet)), "dialog [role=status]", "unchanged"],
      ["load the camera list", createNavigation(context, "/"), "[role=option]"],
      ["load a live feed", createNavigation(context, "/?cameras=1"), "canvas.drawn"],
      ["search the list", () => page.locator("[role=option]").first().waitFor().then(fillSearch("car 1")), ".camera-summary", " of "],
      ["add the nearest cameras", () => page.locator("input[type=search]").first().blur().then(pressKey("n")), ".tile + .tile canvas.drawn"],
      ["show the modems", pressKey("m"), ".link-charts svg"],
      ["open the export form", pressKey("e"), "dialog form"],
    ], { cameras: cameraCount });

    await page.evaluate(() => (window.probes.longTasksMs = [0]));
    await setTimeout(3000);
    printResult("longest task in 3 s of list updates, or 0 below 50 ms", [await page.evaluate(() => Math.max(...window.probes.longTasksMs))], { cameras: cameraCount });
  }
}

export async function measureRecordings(context) {
  const { cluster, page, minuteCount } = context;
  for (const { name } of (await cluster.requestJSON("GET", "/groups")).groups) await cluster.requestJSON("PUT", `/groups/${name}/retention`, { retention_s: 0 });
  const { start, end } = await cluster.callMethod("writeFootage", minuteCount);
  await installProbes(page);
  await signInWithLink(page, cluster);
  const formatPath = (cameraIds, time) => `/?cameras=${cameraIds}&time=${new Date(time).toISOString()}&paused`;
  await timeSteps(page, [
    ["load /admin/#cluster", createNavigation(context, "/admin/#cluster"), "tbody tr"],
    ["load a replay of the oldest minute", createNavigation(context, formatPath(1, Date.parse(start) + 10_000)), "canvas.drawn"],
    ["load a replay of six cameras", createNavigation(context, formatPath(RECORDED_CAMERA_IDS, Date.parse(end) - 30_000)), ".wall:has(canvas):not(:has(canvas:not(.drawn)))"],
    ["load the timeline of 2 minutes", createNavigation(context, "/?cameras=1"), ".timeline-ranges > [data-recording=saved]"],
    ["widen the timeline to 3 days", () => page.getByLabel("Timeline span").selectOption("3 days"), ".timeline-ranges > :is([style^='left: 0'], [style^='left: -'], [style*='e-']):first-child"],
  ], { recorded_minutes: minuteCount });
}

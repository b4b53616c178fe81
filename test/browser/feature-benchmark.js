// Times the console's pages and dialogs for agents, gateways, callers, uploads, share links, webhooks, layouts and selections, by the number of registered cameras.
import { signInWithLink } from "./harness/browser.js";
import { Gateways } from "./harness/gateways.js";
import { installProbes } from "./harness/timing.js";
import { createNavigation, growFleet, timeSteps } from "./view-benchmarks.js";

const CAMERA_COUNTS = [10, 100_000];
/** The fleet has one share link and one footage request per CAMERAS_PER_RECORD cameras. */
const CAMERAS_PER_RECORD = 100;
const ADMIN_PAGES = ["agents", "gateways", "sharing", "uploads", "webhooks"];

async function addRecords(cluster, cameraCount) {
  const [start, end, expiry] = [-60_000, 0, 3_600_000].map((offsetMs) => new Date(Date.now() + offsetMs));
  for (let id = 7; id <= cameraCount; id += CAMERAS_PER_RECORD) {
    await Promise.all([
      cluster.requestJSON("POST", "/share-links", { cameras: [id], expires_at: expiry }),
      cluster.requestJSON("POST", `/cameras/${id}/footage-requests`, { start, end }),
    ]);
  }
}

function listSteps(context) {
  const { page } = context;
  const clickButton = (name) => () => page.getByRole("button", { name }).first().click();
  const pressKeyOnWall = (key) => async () => {
    await createNavigation(context, "/?cameras=1")();
    await page.locator(".tile", { hasText: "Unit 211" }).locator("canvas.drawn").waitFor();
    await page.keyboard.press(key);
  };
  return [
    ...ADMIN_PAGES.map((id) => [`load /admin/#${id}`, createNavigation(context, `/admin/#${id}`), "tbody tr"]),
    ["test a webhook", clickButton("Test"), "body", "The test of dispatch"],
    ["load /admin/#cameras", createNavigation(context, "/admin/#cameras"), "tbody tr"],
    ["filter by group", () => page.getByRole("combobox", { name: "Group" }).selectOption("district 7"), "tbody tr:first-child", "district 7"],
    ["select all matches", clickButton(/^Select all/), "[aria-label='Selected cameras']:not([hidden])"],
    ["open the form that moves them", () => page.getByRole("group", { name: "Selected cameras" }).getByRole("button", { name: "Move" }).click(), "dialog form"],
    ["open the saved layouts", pressKeyOnWall("y"), "dialog tbody tr"],
    ["open the share form", pressKeyOnWall("h"), "dialog .camera-choice"],
    ["create a share link", clickButton("Create link"), "dialog .link-code"],
    ["create a caller's link", pressKeyOnWall("v"), "dialog .link-code", "/call/"],
  ];
}

export async function measureFeatures(context) {
  const { cluster, page } = context;
  const gateways = await Gateways.start(cluster, 1);
  try {
    await cluster.requestJSON("POST", "/webhooks", { name: "dispatch", url: `${gateways.url}/absent`, events: ["alert.raised"] });
    await cluster.requestJSON("POST", "/layouts", { name: "night", cameras: [1, 2, 3] });
    await installProbes(page);
    await signInWithLink(page, cluster);
    for (const cameraCount of CAMERA_COUNTS) {
      await growFleet(cluster, cameraCount);
      await addRecords(cluster, cameraCount);
      await timeSteps(page, listSteps(context), { cameras: cameraCount });
    }
  } finally {
    await gateways.stop();
  }
}

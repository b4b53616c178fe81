import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { encodeClip } from "./harness/sync-signal.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const clip = await encodeClip(cluster.directory, { size: "320x180", frameRate: 25, kbps: 300, gopLength: 25 });
const cameraIds = [
  (await cluster.startAgent("Engine 1", "--source", clip, "--loop")).cameraId,
  (await cluster.startAgent("Engine 2", "--source", clip, "--loop", "--locked", "no_audio")).cameraId,
];
await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "Engine 3", group: "agents" }] });
for (const id of cameraIds) await waitUntil("the agent has reported", async () => (await cluster.requestJSON("GET", `/cameras/${id}`)).management === "supported");

const getButton = (scope, name) => scope.getByRole("button", { name, exact: true });
const getRow = (scope, name) => scope.getByRole("row", { name });

async function openAgentsPage(testContext) {
  const page = await openTestPage(testContext, browser);
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("link", { name: "Agents" }).click();
  await page.getByLabel("Search").fill("Engine");
  await getButton(page, "Select all 3").waitFor();
  return { page, dialog: page.getByRole("dialog") };
}

function waitForRow(page, pattern) {
  return waitUntil(`a row matches ${pattern}`, async () => {
    if (await getRow(page, pattern).count() > 0) return true;
    await getButton(page, "Refresh").click();
    return false;
  });
}

test("an administrator changes the settings of a filtered set, and then of one camera", async (t) => {
  const { page, dialog } = await openAgentsPage(t);
  await getButton(page, "Select all 3").click();
  await getButton(page, "Change settings").click();
  await getButton(dialog, "Apply").click();
  await dialog.getByText("Nothing to change.").waitFor();
  await dialog.getByLabel("Source", { exact: true }).fill("/etc/shadow");
  await getButton(dialog, "Apply").click();
  await dialog.getByText("only the vehicle's own configuration can name a file").waitFor();
  await dialog.getByLabel("Source", { exact: true }).fill("");
  await dialog.getByLabel("Highest bitrate, kbit/s", { exact: true }).fill("900");
  await dialog.getByLabel("Sound", { exact: true }).selectOption("No sound");
  await getButton(dialog, "Apply").click();
  await page.getByText("The change is stored for 3 cameras.").waitFor();
  await waitForRow(page, /Engine 1.*Applied Revision 1 desired, 1 applied/);
  await waitForRow(page, /Engine 2.*Partly applied.*no_audio is locked on the vehicle/);
  await waitForRow(page, /Engine 3.*Pending Revision 1 desired, none applied/);

  await page.getByLabel("Show").selectOption("Other settings than desired");
  await getButton(page, "Select all 1").waitFor();
  await getButton(page, "Settings").click();
  await getRow(dialog, /Highest bitrate.*900 from the cluster 900/).waitFor();
  await getRow(dialog, /Record sound locked on the vehicle No sound/).waitFor();
  assert.equal(await dialog.getByLabel("Sound", { exact: true }).isDisabled(), true);
  await dialog.getByLabel("Reset Sound").check();
  await getButton(dialog, "Apply").click();
  await page.getByLabel("Show").selectOption("Settings applied");
  await waitForRow(page, /Engine 2.*Applied Revision 2 desired, 2 applied/);
});

test("an administrator reads a log, downloads support reports and rotates keys", async (t) => {
  const { page, dialog } = await openAgentsPage(t);
  await getButton(getRow(page, "Engine 1"), "Log").click();
  await dialog.getByText("connected to the cluster").waitFor();
  await getButton(dialog, "Close").click();

  await getButton(page, "Select all 3").click();
  await getButton(page, "Support reports").click();
  const [download] = await Promise.all([page.waitForEvent("download"), getButton(dialog, "Download").click()]);
  assert.match(download.suggestedFilename(), /^fieldcam-support-.+\.zip$/);
  const archive = await readFile(await download.path(), "latin1");
  for (const name of ["Engine_1/agent.log", "Engine_2/report.json", "Engine_3/error.txt"]) assert.ok(archive.includes(name), name);

  await getButton(page, "Rotate keys").click();
  await getButton(dialog, "Rotate keys").click();
  await dialog.getByText("Keys replaced: 2 of 3.").waitFor();
  await getRow(dialog, "Engine 3").waitFor();
  await getButton(dialog, "Close").click();
  const { events } = await cluster.requestJSON("GET", "/audit?action=agent.rotate_key");
  assert.deepEqual(events.map((event) => event.camera_name).sort(), ["Engine 1", "Engine 2"]);

  await page.getByLabel("Version").fill("0.0.0");
  await page.getByText("No camera matches.").waitFor();
  await page.getByLabel("Version").fill("!0.0.0");
  await getButton(page, "Select all 2").waitFor();
});

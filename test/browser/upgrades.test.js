import assert from "node:assert/strict";
import { symlink } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

test("a release is added, and its rollout stops at an agent that refuses its signature", async (t) => {
  const [executable, video] = [join(cluster.directory, "fieldcam-linux"), join(cluster.directory, "video")];
  await symlink(cluster.binary, executable);
  await runCommand("mkfifo", [video]);
  for (const name of ["publisher", "stranger"]) await runCommand(cluster.binary, ["release", "create-key", "--no-password", join(cluster.directory, name)]);
  const { cameraId } = await cluster.startAgent("Medic 9", "--source", video, "--release-key-file", join(cluster.directory, "publisher.pub"));
  await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "Medic 10", group: "agents" }] });
  await runCommand(cluster.binary, ["release", "sign", "--key-file", join(cluster.directory, "stranger.key"), "--version", "99.0.0", executable]);

  await waitUntil("the agent is connected", async () => (await cluster.requestJSON("GET", `/cameras/${cameraId}`)).state === "no_video");
  const page = await openTestPage(t, browser);
  const dialog = page.getByRole("dialog");
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("link", { name: "Upgrades", exact: true }).click();
  await clickButton(page, "Add release");
  await dialog.getByLabel("Signed files").setInputFiles(join(cluster.directory, "publisher.pub"));
  await clickButton(dialog, "Add");
  await dialog.getByText("the file is not a release").waitFor();
  await dialog.getByLabel("Signed files").setInputFiles(`${executable}.release`);
  await clickButton(dialog, "Add");

  await clickButton(page, "Roll out");
  await dialog.getByLabel("Cameras", { exact: false }).first().selectOption("agents");
  await clickButton(dialog, "Start");
  const row = page.getByRole("row").filter({ hasText: "of 2" });
  await row.filter({ hasText: "Stopped" }).filter({ hasText: "1 scheduled, 1 failed" }).waitFor();
  await clickButton(row, "Cameras");
  await dialog.getByRole("row").filter({ hasText: "Medic 9" }).filter({ hasText: "no valid signature of an installed key" }).waitFor();
  await clickButton(dialog, "Close");

  await clickButton(row, "Resume");
  await dialog.getByLabel("Failures that are tolerated").fill("100");
  await clickButton(dialog, "Resume");
  await row.filter({ hasText: "2 of 2" }).filter({ hasText: "1 pending, 1 failed" }).waitFor();
  await clickButton(row, "Pause");
  await row.filter({ hasText: "Paused" }).waitFor();
  await clickButton(row, "End");
  await clickButton(dialog, "End rollout");
  await row.filter({ hasText: "Canceled" }).waitFor();
  await clickButton(page, "Delete");
  await clickButton(dialog, "Delete release");
  await page.getByText("No releases.").waitFor();
  assert.deepEqual((await cluster.requestJSON("GET", "/rollouts")).rollouts[0].counts, { pending: 1, failed: 1 });
});

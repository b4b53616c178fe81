// Tests the console of a restored cluster: the banner, the promotion and the list of unapplied changes.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

test("an administrator promotes a restored cluster and dismisses its unapplied changes", async (t) => {
  const backupFile = join(cluster.directory, "control.backup");
  const configFile = await cluster.callMethod("getConfigFile", 0);
  await runCommand(cluster.binary, ["cluster", "backup", backupFile, "--unencrypted", "--config", configFile]);
  await cluster.requestJSON("PATCH", "/cameras/1", { name: "Engine 7" });
  for (const index of [0, 1, 2]) await cluster.callMethod("killNode", index);
  await runCommand(cluster.binary, ["cluster", "restore", backupFile, "--overwrite", "--config", configFile]);
  await cluster.callMethod("restartNode", 0);
  await waitUntil("the restored node answers", () => cluster.requestJSON("GET", "/restore").catch(() => false));

  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("navigation", { name: "Administration" }).waitFor();
  await page.evaluate(() => location.hash = "#cluster");
  const banner = page.getByText("This restored cluster is in quarantine");
  const change = page.getByText("Camera \"Unit 211\" had the name \"Engine 7\".");
  await banner.waitFor();
  await change.waitFor();
  for (const [button, submit, ended] of [["Promote this cluster", "Promote", banner], ["Dismiss these changes", "Dismiss", change]]) {
    await page.getByRole("button", { name: button }).click();
    await page.getByRole("dialog").getByRole("button", { name: submit, exact: true }).click();
    await ended.waitFor({ state: "detached" });
  }
  assert.deepEqual(await cluster.requestJSON("GET", "/restore"), { quarantined: false, unapplied_changes: [] });
});

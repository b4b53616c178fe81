import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

test("the retention form counts a camera that has left the group", async (t) => {
  const { added: [camera] } = await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "Boat 1", group: "harbor" }] });
  await cluster.requestJSON("PATCH", `/cameras/${camera.id}`, { group: "river" });
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("link", { name: "Retention" }).click();
  await page.getByRole("row", { name: "harbor" }).getByRole("button", { name: "Change" }).click();
  await page.getByRole("dialog").getByText("Older footage of 1 camera is deleted").waitFor();
});

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const formatHoursAgo = (hours) => new Date(Date.now() - hours * 3_600_000).toISOString();

async function submitExport(page, startHoursAgo, endHoursAgo) {
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel("Start").fill(formatHoursAgo(startHoursAgo));
  await dialog.getByLabel("End").fill(formatHoursAgo(endHoursAgo));
  await dialog.getByRole("button", { name: "Download", exact: true }).click();
  await dialog.getByRole("button", { name: "Download anyway" }).waitFor();
}

test("the export form has its final layout when it is first painted", async (t) => {
  const page = await openTestPage(t, browser, { viewport: { width: 390, height: 664 } });
  await signInWithLink(page, cluster);
  const initialHeight = await page.evaluate(async () => {
    const { openExportDialog } = await import("/console/export-dialog.js");
    openExportDialog([{ id: 1, name: "Unit 211" }], { start: Date.now() - 60_000, end: Date.now() });
    await new Promise(requestAnimationFrame);
    return document.querySelector("dialog[open]").scrollHeight;
  });
  await page.getByRole("dialog").getByText("Read as").waitFor();
  assert.equal(await page.getByRole("dialog").evaluate((dialog) => dialog.scrollHeight), initialHeight);
});

test("the export form moves on from a busy node, and warns of a period without video and of video on nodes that are down", async (t) => {
  await waitUntil("video is saved", async () => {
    const { ranges } = await cluster.requestJSON("GET", `/cameras/4/timeline?start=${formatHoursAgo(1)}&end=${formatHoursAgo(0)}`);
    return ranges.some(({ state }) => state === "saved");
  });
  const camera = await cluster.requestJSON("GET", "/cameras/4");
  const page = await openTestPage(t, browser);
  await signInWithLink(page, cluster, "/?cameras=4");
  await page.locator(".tile").getByText("Unit 214").waitFor();
  await page.getByRole("button", { name: "Export" }).click();
  await submitExport(page, 2, 1);
  await page.getByText("Unit 214 has no video in this period").waitFor();

  const pageOrigin = new URL(page.url()).origin;
  const refuse = (route) => route.fulfill({ status: 503, json: { code: "unavailable", message: "this node is starting" } });
  await page.route("**/download-links", refuse);
  await page.getByRole("button", { name: "Download anyway" }).click();
  await page.getByText("this node is starting").waitFor();
  await page.unroute("**/download-links");
  const acceptHeaders = [];
  const reportPosition = (route) => {
    acceptHeaders.push(route.request().headers().accept);
    return route.fulfill({ status: 503, json: { code: "unavailable", message: "busy", queue: { position: 3, queued_at: 1234 } } });
  };
  await page.route("**/download-links", reportPosition);
  await page.route(`${pageOrigin}/api/v1/download-links`, refuse);
  await page.getByRole("button", { name: "Download anyway" }).click();
  await page.getByText("This one is number 3 in the queue").waitFor();
  await waitUntil("the request is repeated with its position", () => acceptHeaders.some((header) => header.includes("wait=2; queued_at=1234")));
  const [download] = await Promise.all([page.waitForEvent("download"), page.unroute("**/download-links", reportPosition)]);
  assert.notEqual(new URL(download.url()).origin, pageOrigin);
  assert.equal(await download.failure(), null);
  await page.getByRole("button", { name: "Export" }).click();

  for (const nodeId of [camera.owner_node, camera.replica_node]) await cluster.callMethod("killNode", nodeId - 1);
  await submitExport(page, 1, 0);
  await page.getByText(/Unit 214 .* on nodes that do not answer/).waitFor();
});

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text as readText } from "node:stream/consumers";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

/** Starts a receiver on loopback that accepts only the path /hook. */
async function startReceiver(testContext) {
  const accepted = [];
  const server = createServer(async (request, response) => {
    const body = await readText(request);
    if (request.url === "/hook") accepted.push({ headers: request.headers, body, ...JSON.parse(body) });
    response.writeHead(request.url === "/hook" ? 204 : 404).end();
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  testContext.after(() => server.close().closeAllConnections());
  return { accepted, origin: `http://127.0.0.1:${server.address().port}` };
}

function isSignedWith(secret, { headers, body }) {
  const signature = createHmac("sha256", Buffer.from(secret.replace("whsec_", ""), "base64"))
    .update(`${headers["webhook-id"]}.${headers["webhook-timestamp"]}.${body}`).digest("base64");
  return headers["webhook-signature"].split(" ").includes(`v1,${signature}`);
}

/** Returns the secret of the open dialog, and closes that. */
async function takeSecret(page) {
  const secret = await page.locator("code.secret").innerText();
  await Promise.all([page.waitForEvent("download"), clickButton(page, "Download")]);
  await clickButton(page, "Done");
  return secret;
}

test("a webhook shows its failure, and once corrected gets the pending alert with the camera's external ID", async (t) => {
  const { accepted, origin } = await startReceiver(t);
  const page = await openTestPage(t, browser);
  const dialog = page.getByRole("dialog");
  await signInWithLink(page, cluster, "/admin/");
  await clickButton(page, "Add camera");
  await dialog.getByLabel("Name").fill("Medic 9");
  await dialog.getByLabel("External ID").fill("CAD-0009");
  await clickButton(dialog, "Add");
  await takeSecret(page);
  await page.getByLabel("Search").fill("cad-0009");
  await page.getByRole("row").filter({ hasText: "Medic 9" }).filter({ hasText: "CAD-0009" }).waitFor();

  await page.getByRole("link", { name: "Webhooks", exact: true }).click();
  await clickButton(page, "Add webhook");
  await dialog.getByLabel("Name").fill("dispatch");
  await dialog.getByLabel("URL").fill(origin.replace("//", "//user:password@"));
  await clickButton(dialog, "Add");
  await dialog.getByText("user name or password").waitFor();
  await dialog.getByLabel("URL").fill(`${origin}/wrong`);
  await dialog.getByLabel("Cameras going offline").uncheck();
  await dialog.getByLabel("Alarms", { exact: true }).uncheck();
  await clickButton(dialog, "Add");
  const secret = await takeSecret(page);
  const row = page.getByRole("row").filter({ hasText: "dispatch" });
  await clickButton(row, "Test");
  await page.getByText("The test of dispatch failed: the receiver answered with status 404").waitFor();

  const { cameras: [camera] } = await cluster.requestJSON("GET", "/cameras?external_id=CAD-0009");
  await cluster.requestJSON("POST", `/cameras/${camera.id}/events`, { kind: "alert", text: "Shots fired" });
  await waitUntil("the failure is shown", async () => {
    await Promise.all([page.waitForEvent("requestfinished", (request) => request.url().endsWith("/webhooks")), clickButton(page, "Refresh")]);
    return /Retrying.*1 event pending.*status 404/s.test(await row.innerText());
  });
  await clickButton(row, "Edit");
  await dialog.getByLabel("URL").fill(`${origin}/hook`);
  await clickButton(dialog, "Save");
  await waitUntil("the alert arrives", () => accepted.length > 0);
  assert.deepEqual([accepted[0].type, accepted[0].data.camera.external_id, isSignedWith(secret, accepted[0])], ["alert.raised", "CAD-0009", true]);

  await clickButton(row, "New secret");
  await clickButton(dialog, "Issue secret");
  const newSecret = await takeSecret(page);
  await clickButton(row, "Test");
  await page.getByText("dispatch accepted a test message").waitFor();
  const testMessage = accepted.findLast(({ type }) => type === "webhook.test");
  assert.ok(newSecret !== secret && isSignedWith(newSecret, testMessage) && isSignedWith(secret, testMessage));

  await clickButton(row, "Delete");
  await clickButton(dialog, "Delete webhook");
  await page.getByText("No webhooks.").waitFor();
});

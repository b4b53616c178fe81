import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const PASSWORD = "correct horse battery";
const MARKUP_NAME = "<b>Drone</b> & \"7\"";
const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

async function openAdministration(testContext, pageTitle) {
  const page = await openTestPage(testContext, browser);
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("link", { name: pageTitle, exact: true }).click();
  return page;
}

function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

function getRow(page, ...texts) {
  return texts.reduce((rows, hasText) => rows.filter({ hasText }), page.getByRole("row"));
}

/** Fills each field whose label starts with a key of values. */
async function submitForm(scope, values, buttonName) {
  for (const [label, value] of Object.entries(values)) await scope.getByLabel(new RegExp(`^${label}`)).fill(value);
  await clickButton(scope, buttonName);
}

async function readDownload(page, buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, buttonName)]);
  return readFile(await download.path(), "utf8");
}

test("a camera is added, changed, revoked, given a new key and deleted", async (t) => {
  const page = await openAdministration(t, "Cameras");
  const dialog = page.getByRole("dialog");
  await clickButton(page, "Add camera");
  await submitForm(dialog, { Name: "unit 214" }, "Add");
  await dialog.getByText("already in use").waitFor();
  await submitForm(dialog, { Name: MARKUP_NAME }, "Add");
  const firstKey = await readDownload(page, "Download");
  assert.match(firstKey, /^fieldcam1_\S+\n$/);
  await clickButton(dialog, "Done");

  await clickButton(getRow(page, MARKUP_NAME), "Edit");
  await submitForm(dialog, { Name: "Drone 7", Group: "Air" }, "Save");
  await clickButton(getRow(page, "Drone 7", "air"), "Revoke");
  await clickButton(dialog, "Revoke key");
  await clickButton(getRow(page, "Drone 7", "Revoked"), "New key");
  await clickButton(dialog, "Issue key");
  assert.notEqual(await readDownload(page, "Download"), firstKey);
  await clickButton(dialog, "Done");

  await page.getByLabel("Show").selectOption("Needs approval");
  await clickButton(getRow(page, "Drone 7"), "Approve footage");
  await clickButton(dialog, "Approve");
  await page.getByText("No camera matches.").waitFor();

  await page.getByLabel("Show").selectOption("All cameras");
  await page.getByLabel("Search").fill("Drone 7");
  await clickButton(getRow(page, "Drone 7"), "Revoke");
  await clickButton(dialog, "Revoke key");
  await clickButton(getRow(page, "Drone 7", "Revoked"), "Delete");
  await clickButton(dialog, "Delete camera");
  await page.getByText("No camera matches.").waitFor();
});

test("a spreadsheet is checked, imported and paged", async (t) => {
  const page = await openAdministration(t, "Cameras");
  const sheet = ["Name;Group", ...Array.from({ length: 4000 }, (_, index) => `Body camera ${index + 1};jail`)].join("\r\n");
  const chooseFile = (text) => page.getByLabel("CSV file").setInputFiles({ name: "fleet.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
  await clickButton(page, "Import CSV");
  await chooseFile(`${sheet}\r\nbody camera 7;jail`);
  await getRow(page, "4002", "is also in row 8").waitFor();
  assert.ok(await page.getByRole("button", { name: "Import", exact: true }).isDisabled());

  await chooseFile(sheet);
  await page.getByText(/4,000 new cameras.*New groups: jail/).waitFor();
  await clickButton(page, "Import");
  assert.equal((await readDownload(page, "Download")).match(/fieldcam1_/g).length, 4000);
  await clickButton(page, "Done");
  await page.getByLabel("Search").fill("body");
  await page.getByText("1–50 of 4,000 cameras").waitFor();
  await clickButton(page, "Next");
  await getRow(page, "Body camera 51").waitFor();
});

test("a new user changes the password and is signed out when disabled", async (t) => {
  const page = await openAdministration(t, "Users");
  await clickButton(page, "Add user");
  await submitForm(page.getByRole("dialog"), { Username: "desk1", Password: PASSWORD, "Camera groups": "patrol" }, "Add");
  await getRow(page, "desk1", "viewer", "patrol").waitFor();

  const userPage = await openTestPage(t, browser);
  await userPage.goto(`${cluster.addresses[1]}/admin/#account`);
  await submitForm(userPage, { Username: "desk1", Password: PASSWORD }, "Sign in");
  await clickButton(userPage, "Change password");
  await submitForm(userPage, { "Current password": PASSWORD, "New password": "another password", Confirmation: "another password" }, "Change");
  await userPage.getByText("Your password was changed").waitFor();
  assert.deepEqual(await userPage.getByRole("navigation", { name: "Administration" }).getByRole("link").allTextContents(), ["Cluster", "Your account"]);

  await clickButton(getRow(page, "desk1"), "Disable");
  await userPage.getByRole("heading", { name: "Sign in" }).waitFor();
});

test("a token works until it is revoked", async (t) => {
  const page = await openAdministration(t, "API tokens");
  await clickButton(page, "Create token");
  await submitForm(page.getByRole("dialog"), { Name: "prometheus", "Camera groups": "" }, "Create");
  const headers = { Authorization: `Bearer ${await page.getByRole("code").textContent()}` };
  const getMetricsStatus = async () => (await fetch(`${cluster.addresses[0]}/metrics`, { headers, method: "HEAD" })).status;
  assert.equal(await getMetricsStatus(), 200);
  await clickButton(page, "Done");
  await clickButton(getRow(page, "prometheus", "None"), "Revoke");
  await clickButton(page, "Revoke token");
  await waitUntil("the token is refused", async () => await getMetricsStatus() === 401);
});

test("retention and holds are set, and the audit log finds them", async (t) => {
  const page = await openAdministration(t, "Retention");
  const dialog = page.getByRole("dialog");
  await clickButton(getRow(page, "patrol"), "Change");
  await submitForm(dialog, { Days: "30" }, "Apply");
  await getRow(page, "patrol", "After 30 days").waitFor();

  await page.getByRole("link", { name: "Legal holds" }).click();
  await clickButton(page, "Add hold");
  await submitForm(dialog, { "Case number": "27-00431", Cameras: "Unit 214\nunit 211", Note: MARKUP_NAME }, "Add");
  await clickButton(getRow(page, "27-00431", "Unit 214", MARKUP_NAME), "Release");
  await clickButton(dialog, "Release hold");
  await page.getByText("No legal holds.").waitFor();

  await page.getByRole("link", { name: "Audit log" }).click();
  await submitForm(page, { Text: "27-00431", Camera: "Unit 214" }, "Search");
  await getRow(page, "Set retention").waitFor({ state: "detached" });
  await getRow(page, "Released hold", "Unit 214").waitFor();
  assert.deepEqual((await readDownload(page, "Export CSV")).match(/hold\.\w+,4,Unit \d+/g), ["hold.release,4,Unit 214", "hold.add,4,Unit 214"]);
});

test("the cluster page shows the loss of the node that served it", async (t) => {
  const page = await openAdministration(t, "Cluster");
  await page.getByText("3 of 3").waitFor();
  await cluster.callMethod("killNode", 0);
  await getRow(page, "node1", "Down").waitFor();
  await page.getByRole("alert").getByText("Node down or unreachable: node1").waitFor();
});

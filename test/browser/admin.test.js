import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const PASSWORD = "correct horse battery";
const MARKUP_NAME = "<b>Drone</b> & \"7\"";
process.env.TEST_ARCHIVE = "1";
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
  const chooseFile = (text) => page.getByLabel("CSV file").setInputFiles({ name: "fleet.csv", mimeType: "text/csv",
    buffer: Buffer.from(text) });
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
  await submitForm(userPage, { "Current password": PASSWORD, "New password": "another password", Confirmation: "another password" },
    "Change");
  await userPage.getByText("Your password was changed").waitFor();
  assert.deepEqual(await userPage.getByRole("navigation", { name: "Administration" }).getByRole("link").allTextContents(),
    ["Cluster", "Uploads", "Modems", "Your account"]);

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
  await clickButton(page, "Discard");
  await clickButton(getRow(page, "prometheus", "None"), "Revoke");
  await clickButton(page, "Revoke token");
  await waitUntil("the token is refused", async () => await getMetricsStatus() === 401);
});

test("retention and holds are set, and the audit log finds them", async (t) => {
  const setRetentionDays = (days, query = "") => cluster.requestJSON("PUT", `/groups/patrol/retention${query}`, { retention_s: days * 86_400 });
  await waitUntil("the nodes' inventories have footage that a shorter period would delete", async () => {
    await setRetentionDays(30, "?confirm_deletion=true");
    return setRetentionDays(29).then(() => false, (error) => error.message.includes("permanently delete"));
  });
  await setRetentionDays(0);
  const page = await openAdministration(t, "Retention");
  const dialog = page.getByRole("dialog");
  await clickButton(getRow(page, "patrol"), "Change");
  await submitForm(dialog, { Days: "2w" }, "Apply");
  await dialog.getByLabel("cannot be undone").check();
  await clickButton(dialog, "Delete footage");
  await clickButton(getRow(page, "patrol", "After 14 days"), "Change");
  await setRetentionDays(30);
  await clickButton(dialog, "Apply");
  await getRow(page, "patrol", "After 30 days").waitFor();
  await clickButton(getRow(page, "patrol"), "Change");
  await submitForm(dialog, { Days: "2.5 hours" }, "Apply");
  await dialog.getByText(/permanently delete .*B .* of \d+ cameras?/).waitFor();
  const { groups } = await cluster.requestJSON("GET", "/groups");
  assert.equal(groups.find(({ name }) => name === "patrol").retention_s, 30 * 86_400);
  await dialog.getByLabel("cannot be undone").check();
  await clickButton(dialog, "Delete footage");
  await clickButton(getRow(page, "patrol", "After 2.5 hours"), "Change");
  await submitForm(dialog, { Days: "never" }, "Apply");
  await getRow(page, "patrol", "Never").waitFor();

  const cameras = ["Gate 9001", "Tower 9001", "Tower 9002"].map((name) => ({ name, group: "jail" }));
  await cluster.requestJSON("POST", "/cameras", { cameras });
  await page.getByRole("link", { name: "Legal holds" }).click();
  await clickButton(page, "Add hold");
  await submitForm(dialog, { "Case number": "27-00431", Cameras: "9001\nunit 211", Note: MARKUP_NAME }, "Add");
  await dialog.getByText("“9001” matches 2 cameras").waitFor();
  await dialog.getByLabel(/^Cameras/).fill("9002\nunit 211\nunit 21");
  await clickButton(dialog, "Unit 214");
  await clickButton(dialog, "Add");
  await dialog.getByText("Unit 214 is missing video").waitFor();
  await clickButton(dialog, "Close");
  await clickButton(getRow(page, "27-00431", "Unit 214", MARKUP_NAME), "Release");
  assert.match(await dialog.textContent(), /case 27-00431.*Unit 214.*, from .* C[SD]T until .* C[SD]T\.Added by .*Drone/);
  await clickButton(dialog, "Release hold");
  await page.getByText("No legal holds.").waitFor();

  await page.getByRole("link", { name: "Audit log" }).click();
  await page.getByLabel("From", { exact: true }).fill("yesterday 7:00");
  await page.getByLabel("To", { exact: true }).fill("7:45");
  await page.getByText(/Read as: from .* 07:00:00 .* until .* 07:45:00 .*45 min/).waitFor();
  await page.getByLabel("To", { exact: true }).fill("today");
  await submitForm(page, { Text: "27-00431", Camera: "Unit 214" }, "Search");
  await getRow(page, "Set retention").first().waitFor({ state: "detached" });
  await getRow(page, "Released hold", "Unit 214").waitFor();
  assert.deepEqual((await readDownload(page, "Export CSV")).match(/hold\.\w+,4,Unit \d+/g),
    ["hold.release,4,Unit 214", "hold.add,4,Unit 214"]);
  await submitForm(page, { Camera: "9002" }, "Search");
  await getRow(page, "Released hold", "Tower 9002").waitFor();
  await page.getByLabel(/^Camera/).fill("gate");
  await clickButton(page, "Gate 9001");
  assert.equal(await page.getByLabel(/^Camera/).inputValue(), "Gate 9001");
});

test("a form keeps what another administrator has changed in its other fields", async (t) => {
  await cluster.requestJSON("POST", "/users", { name: "desk2", password: PASSWORD, role: "administrator", groups: ["patrol", "fire"] });
  const page = await openAdministration(t, "Users");
  const dialog = page.getByRole("dialog");
  await clickButton(getRow(page, "desk2"), "Edit");
  await cluster.requestJSON("PATCH", "/users/desk2", { role: "viewer", groups: ["patrol"] });
  await submitForm(dialog, { "Camera groups": "patrol, fire, patrl" }, "Save");
  await dialog.getByText("Group “patrl” has no cameras.").waitFor();
  await dialog.getByText("someone has changed the camera groups").waitFor();
  await submitForm(dialog, { "Camera groups": "patrol, fire", "New password": "another password" }, "Save");
  await getRow(page, "desk2", /viewerpatrolPassword/).locator("button:focus", { hasText: "Edit" }).waitFor();

  const { added: [camera] } = await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "Boat 1", group: "lake" }] });
  await page.getByRole("link", { name: "Cameras", exact: true }).click();
  await page.getByLabel("Search").fill("Boat");
  await clickButton(getRow(page, "Boat 1"), "Edit");
  await cluster.requestJSON("PATCH", `/cameras/${camera.id}`, { group: "river" });
  await submitForm(dialog, { Name: "O'Brien's boat" }, "Save");
  await getRow(page, "O'Brien's boat", "river").waitFor();
  await page.getByLabel("Search").fill("O’Brien");
  await page.reload();
  await page.getByText("1 camera", { exact: true }).waitFor();
});

test("a form cannot be canceled while its request is in flight", async (t) => {
  const page = await openAdministration(t, "API tokens");
  await clickButton(page, "Create token");
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await page.goForward();

  await clickButton(page, "Create token");
  const heldRoutes = [];
  await page.route("**/tokens", (route) => (route.request().method() === "POST" ? heldRoutes.push(route) : route.continue()));
  await submitForm(page.getByRole("dialog"), { Name: "temporary", Expires: "in 2 weeks" }, "Create");
  await page.keyboard.press("Escape");
  await page.keyboard.press("Escape");
  assert.ok(await page.getByRole("button", { name: "Cancel" }).isDisabled());
  await (await waitUntil("the request is sent", () => heldRoutes[0])).continue();
  await readDownload(page, "Download");
});

test("an import lists its changes, and its keys survive Escape, Done and a lost response", async (t) => {
  const page = await openAdministration(t, "Cameras");
  const sheet = ["name,group", "Unit 216,harbor", ...Array.from({ length: 51 }, (_, index) => `Buoy ${index + 1},sea`)].join("\n");
  await clickButton(page, "Import CSV");
  await page.getByLabel("CSV file").setInputFiles({ name: "fleet.csv", mimeType: "text/csv", buffer: Buffer.from(sheet) });
  await getRow(page, "Unit 216", /Move from \w+ to harbor/).waitFor();
  await cluster.requestJSON("PATCH", "/cameras/6", { group: "air" });
  await clickButton(page, "Import");
  await page.getByText("have changed since the preview").waitFor();
  await getRow(page, "Unit 216", "Move from air to harbor").waitFor();

  await page.route("**/import?preview_digest=*", (route) => cluster.requestJSON("POST", "/cameras", {
    cameras: Array.from({ length: 51 }, (_, index) => ({ name: `Buoy ${index + 1}`, group: "sea" })),
  }).then(() => route.abort()));
  await clickButton(page, "Import");
  await clickButton(page, "Reissue 51 unused keys");
  await clickButton(page, "Issue keys");
  await page.getByRole("heading", { name: "Stream keys of 51 cameras" }).waitFor();
  for (let count = 0; count < 3; count++) await page.keyboard.press("Escape");
  await clickButton(page, "Done");
  await clickButton(page.getByRole("dialog", { name: "Close without saving?" }), "Cancel");
  assert.equal((await readDownload(page, "Download")).match(/fieldcam1_/g).length, 51);
  await clickButton(page, "Done");
  await clickButton(page, "Cancel");

  await page.getByLabel("Search").fill("buoy");
  await page.getByText("1–50 of 51 cameras").waitFor();
  await clickButton(page, "Next");
  await clickButton(getRow(page, "Buoy 51"), "Revoke");
  await clickButton(page, "Revoke key");
  await clickButton(getRow(page, "Buoy 51"), "Delete");
  await clickButton(page, "Delete camera");
  await page.getByText("50 cameras", { exact: true }).waitFor();
});

test("an audit search finds deleted cameras and labels, explains bad filters and survives a reload", async (t) => {
  const page = await openAdministration(t, "Audit log");
  await submitForm(page, { From: "1/28/2020 9:15", To: "1/27/2020 9am" }, "Search");
  await page.getByText("Jan 27, 2020, 09:00:00 CST is not after start Jan 28, 2020, 09:15:00 CST").waitFor();
  await submitForm(page, { From: "1/2/2020", To: "" }, "Search");
  await page.getByText("January 2 or February 1").waitFor();
  await submitForm(page, { From: "yesterday 14:00", Camera: "Buoy 52" }, "Search");
  await page.getByText("is or was named").waitFor();
  await page.getByLabel("Action").selectOption("Issued new key");
  await submitForm(page, { Camera: "buoy 51", Text: "Issued new" }, "Search");
  await page.reload();
  await getRow(page, "Issued new key", "Buoy 51").waitFor();
  assert.equal(await page.getByRole("row").count(), 2);
  assert.equal(await page.getByLabel("Action").inputValue(), "camera.rotate");
});

test("every window follows a sign-out and the next sign-in", async (t) => {
  await cluster.requestJSON("POST", "/users", { name: "desk3", password: PASSWORD, role: "viewer", groups: [] });
  const page = await openAdministration(t, "Users");
  const otherPage = await page.context().newPage();
  await otherPage.goto(page.url());
  await getRow(otherPage, "desk3").waitFor();
  await clickButton(page, "Sign out");
  await otherPage.getByRole("heading", { name: "Sign in" }).waitFor();
  await submitForm(page, { Username: "desk3", Password: PASSWORD }, "Sign in");
  await otherPage.getByText("desk3 · viewer").waitFor();
});

test("an alert shows and sounds on every console, also in full screen, until one acknowledges it", async (t) => {
  const [page, wallPage] = [await openAdministration(t, "Cluster"), await openTestPage(t, browser)];
  await wallPage.addInitScript(() => {
    const { start } = OscillatorNode.prototype;
    OscillatorNode.prototype.start = function () {
      window.hasSounded = true;
      start.call(this);
    };
  });
  await signInWithLink(wallPage, cluster, "/?cameras=1");
  await wallPage.getByRole("button", { name: /full.?screen/i }).first().click();
  await wallPage.waitForFunction(() => document.fullscreenElement);
  await cluster.requestJSON("POST", "/cameras/4/events", { kind: "alert", text: MARKUP_NAME });
  await page.getByRole("alert").getByText(MARKUP_NAME).waitFor();
  await wallPage.waitForFunction(() => window.hasSounded);
  await clickButton(wallPage, "Acknowledge");
  await page.getByRole("alert").getByText(MARKUP_NAME).waitFor({ state: "detached" });
});

test("a node that the browser cannot use is named at sign-in", async (t) => {
  const page = await openTestPage(t, browser);
  await page.route(`${cluster.addresses[2]}/**`, (route) => route.abort());
  await signInWithLink(page, cluster, "/admin/");
  const warning = page.getByRole("status").filter({ hasText: "cannot connect to every node" });
  assert.equal(await warning.getByRole("link").textContent(), cluster.addresses[2]);
});

test("the cluster page shows the archive's size and lag, and that its key is in no backup", async (t) => {
  const page = await openAdministration(t, "Cluster");
  await page.getByText(/^Archive size[\d.]+ [kM]B\d+ objects$/).waitFor();
  await page.getByText(/^Archive lag[\d.]+ s[\d.]+ [kM]B not archived yet$/).waitFor();
  await page.getByRole("alert").getByText("The archive's key is in no backup").waitFor();
});

test("the cluster page shows the loss of the node that served it, and loads again from another", async (t) => {
  const page = await openAdministration(t, "Cluster");
  await waitUntil("the worker is active",
    () => page.evaluate(async () => (await navigator.serviceWorker.getRegistration())?.active?.state));
  await page.getByText("3 of 3", { exact: true }).waitFor();
  await cluster.callMethod("killNode", 0);
  await getRow(page, "node1", "Down").waitFor();
  await page.getByRole("alert").getByText("Node down or unreachable: node1").waitFor();
  await page.reload();
  await getRow(page, "node1", "Down").waitFor();
  await page.goto(`${cluster.addresses[0]}/?cameras=4`);
  await page.getByText("Unit 214").first().waitFor();
});

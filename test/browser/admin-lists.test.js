// Tests that the administration lists act on the rows that they show, and on no others.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const PASSWORD = "correct horse battery";
const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const getButton = (scope, name) => scope.getByRole("button", { name, exact: true });
const getRow = (page, hasText) => page.getByRole("row").filter({ hasText });
const addCameras = async (cameras) => (await cluster.requestJSON("POST", "/cameras", { cameras })).added;
const listCameras = async (query) => (await cluster.requestJSON("GET", `/cameras?${query}`)).cameras;
const buildCameras = (count, prefix, group) => Array.from({ length: count }, (_, index) => ({ name: `${prefix} ${index + 1}`, group }));

async function openSection(testContext, hash, options) {
  const page = await openTestPage(testContext, browser, { serviceWorkers: "block", ...options });
  await signInWithLink(page, cluster, "/admin/");
  await page.getByRole("navigation", { name: "Administration" }).waitFor();
  await page.evaluate((target) => location.hash = target, hash);
  return page;
}

async function readDownload(page, buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), getButton(page, buttonName).click()]);
  return readFile(await download.path(), "utf8");
}

/** Downloads the keys that a dialog offers, closes it, and returns their cameras' names. */
async function saveKeys(page) {
  const text = await readDownload(page, "Download");
  await getButton(page, "Done").click();
  return [...text.matchAll(/^"\d+","([^"]+)"/gm)].map(([, name]) => name);
}

test("the group filter is exact, and the reissue form names the groups", async (t) => {
  await addCameras([...buildCameras(2, "Car", "district 4"), ...buildCameras(3, "Van", "district 40")]);
  const page = await openSection(t, "#cameras?search=district+4");
  await page.getByText("5 cameras", { exact: true }).waitFor();
  await getButton(page, "Reissue keys").click();
  await page.getByRole("dialog").getByText("district 4 (2), district 40 (3)").waitFor();
  await getButton(page, "Cancel").click();
  await page.getByRole("combobox", { name: "Group" }).selectOption("district 4");
  await page.getByText("2 cameras", { exact: true }).waitFor();
  await getButton(page, "Reissue keys").click();
  await getButton(page, "Issue keys").click();
  assert.deepEqual(await saveKeys(page), ["Car 1", "Car 2"]);
});

test("a selection over several pages is moved, given new keys, revoked and deleted", async (t) => {
  await addCameras(buildCameras(60, "Buoy", "sea"));
  const page = await openSection(t, "#cameras?search=buoy");
  const selection = page.getByRole("group", { name: "Selected cameras" });
  const dialog = page.getByRole("dialog");
  await page.getByLabel("Select Buoy 2", { exact: true }).check();
  await getButton(page, "Next").click();
  await page.getByLabel("Select Buoy 60").check();
  await getButton(selection, "Move").click();
  await dialog.getByText("sea (2)").waitFor();
  await dialog.getByLabel("New group").fill("harbor");
  await getButton(dialog, "Move").click();
  await getRow(page, "Buoy 60").getByText("harbor").waitFor();
  assert.deepEqual((await listCameras("group=harbor")).map(({ name }) => name), ["Buoy 2", "Buoy 60"]);

  await page.getByLabel("Select Buoy 59").check();
  await getButton(selection, "Reissue keys").click();
  await getButton(dialog, "Issue keys").click();
  assert.deepEqual(await saveKeys(page), ["Buoy 59"]);

  await page.getByLabel("Select Buoy 58").check();
  await page.getByRole("combobox", { name: "Group" }).selectOption("sea");
  await page.getByText("1–50 of 58 cameras").waitFor();
  assert.equal(await page.getByText("1 camera selected").count(), 0, "a selection outlasts its filter");
  for (const [action, submitText] of [["Revoke", "Revoke keys"], ["Delete", "Delete cameras"]]) {
    await getButton(page, "Select all 58").click();
    await getButton(selection, action).click();
    await dialog.getByText("sea (58)").waitFor();
    await getButton(dialog, submitText).click();
    await dialog.waitFor({ state: "detached" });
  }
  assert.deepEqual((await listCameras("search=buoy")).map(({ state }) => state), ["never_connected", "never_connected"]);
});

test("an old row changes no token or user that has since taken its name", async (t) => {
  const grant = { role: "viewer", groups: [] };
  for (const [list, body, actions] of [
    ["tokens", { name: "display", ...grant }, [["Revoke", "Revoke token"]]],
    ["users", { name: "desk1", password: PASSWORD, ...grant }, [["Delete", "Delete user"], ["Edit", "Save"], ["Disable"]]],
  ]) {
    await cluster.requestJSON("POST", `/${list}`, body);
    for (const [action, submitText] of actions) {
      const page = await openSection(t, `#${list}`);
      await getRow(page, body.name).waitFor();
      await cluster.requestJSON("DELETE", `/${list}/${body.name}`);
      await cluster.requestJSON("POST", `/${list}`, body);
      await getButton(getRow(page, body.name), action).click();
      if (action === "Edit") await page.getByLabel("Role").selectOption("supervisor");
      if (submitText) await getButton(page, submitText).click();
      await page.getByText("since this list was loaded").waitFor();
      const kept = (await cluster.requestJSON("GET", `/${list}`))[list].find(({ name }) => name === body.name);
      assert.deepEqual([kept.role, Boolean(kept.disabled)], ["viewer", false], action);
    }
  }
});

test("an old row neither lifts a later revocation nor deletes a camera with a later key", async (t) => {
  const [{ id }] = await addCameras([{ name: "Stolen 1" }]);
  const page = await openSection(t, "#cameras?search=stolen");
  const row = getRow(page, "Stolen 1");
  await row.getByText("Never connected").waitFor();
  await cluster.requestJSON("POST", "/cameras/revoke", { cameras: [id] });
  await getButton(row, "New key").click();
  await getButton(page, "Issue key").click();
  await page.getByText("since this list was loaded").waitFor();
  await getButton(page, "Cancel").click();
  await row.getByText("Revoked").waitFor();

  await getButton(row, "New key").click();
  await page.getByText("ends its revocation").waitFor();
  await getButton(page, "Issue key").click();
  await saveKeys(page);
  await getButton(row, "Revoke").click();
  await getButton(page, "Revoke key").click();
  await getButton(row, "Delete").click();
  await cluster.requestJSON("POST", `/cameras/${id}/rotate`);
  await getButton(page, "Delete camera").click();
  await page.getByText("since this list was loaded").waitFor();
  assert.equal((await listCameras("search=stolen")).length, 1);
});

test("the warning about undelivered keys outlasts a second import and a reload, and reissues only those", async (t) => {
  const cameras = buildCameras(5, "Bus", "transit");
  await addCameras(cameras.slice(0, 1));
  const page = await openSection(t, "#cameras");
  await getButton(page, "Import CSV").click();
  const sheet = ["name,group", ...cameras.map(({ name, group }) => `${name},${group}`)].join("\n");
  await page.getByLabel("CSV file").setInputFiles({ name: "fleet.csv", mimeType: "text/csv", buffer: Buffer.from(sheet) });
  await page.getByText("4 new cameras").waitFor();
  // The node commits half of the file and dies.
  const heldRoutes = [];
  await page.route(/preview_digest/, (route) => heldRoutes.push(route), { times: 1 });
  await getButton(page.getByRole("dialog"), "Import").click();
  const route = await waitUntil("the import is sent", () => heldRoutes[0]);
  await addCameras(cameras.slice(1, 3));
  await page.getByText("2 of 4 cameras added").waitFor();
  await route.abort();
  await page.getByRole("dialog").getByText("did not reach this page").waitFor();
  await getButton(page.getByRole("dialog"), "Import").click();
  assert.deepEqual(await saveKeys(page), ["Bus 4", "Bus 5"]);
  await getButton(page, "Reissue 2 undelivered keys").waitFor();

  await page.reload();
  await getButton(page, "Reissue 2 undelivered keys").click();
  await getButton(page, "Issue keys").click();
  assert.deepEqual(await saveKeys(page), ["Bus 2", "Bus 3"]);
  await getButton(page, "Reissue 2 undelivered keys").waitFor({ state: "detached" });
});

test("the audit log's table and its export have the same events", async (t) => {
  await addCameras([{ name: "Tower 1" }, { name: "Gate 1" }]);
  const page = await openSection(t, "#audit?text=tower");
  await getRow(page, "Tower 1").waitFor();
  await page.getByLabel("Text").fill("gate");
  assert.deepEqual((await readDownload(page, "Export CSV")).match(/Tower 1|Gate 1/g), ["Gate 1"]);
  await getRow(page, "Gate 1").waitFor();
  assert.equal(await getRow(page, "Tower 1").count(), 0);
});

test("the next page of cameras starts at its top, survives a reload, and has its buttons beside a long group name", async (t) => {
  await addCameras(buildCameras(120, "Post", "w".repeat(64)));
  const page = await openSection(t, "#cameras?search=post", { viewport: { width: 1280, height: 720 } });
  const isInViewport = (locator) => locator.evaluate((element) => {
    const { top, bottom, right } = element.getBoundingClientRect();
    return top >= 0 && bottom <= innerHeight && right <= innerWidth;
  });
  await getButton(page, "Next").click();
  await page.getByText("51–100 of 120 cameras").waitFor();
  assert.ok(await isInViewport(getRow(page, "Post 51").getByRole("link")), "the first row is not shown");
  assert.ok(await isInViewport(getButton(getRow(page, "Post 51"), "Revoke")), "the last button is not shown");
  await page.reload();
  await page.getByText("51–100 of 120 cameras").waitFor();
});

test("the user form can be saved after a conflict has shown the present groups", async (t) => {
  await cluster.requestJSON("POST", "/users", { name: "desk2", password: PASSWORD, role: "viewer", groups: ["patrol"] });
  const page = await openSection(t, "#users");
  await getButton(getRow(page, "desk2"), "Edit").click();
  await cluster.requestJSON("PATCH", "/users/desk2", { groups: ["fire"] });
  await page.getByLabel("Camera groups").fill("patrol, jail");
  await getButton(page, "Save").click();
  await page.getByText("to “fire”").waitFor();
  await getButton(page, "Save").click();
  await getRow(page, "desk2").getByText("patrol, jail").waitFor();
});

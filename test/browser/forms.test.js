// Tests that an action applies to what the page showed.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { encodeVideo } from "./harness/barcode-video.js";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const getButton = (scope, name) => scope.getByRole("button", { name, exact: true });

async function openConsole(testContext, path, options) {
  const page = await openTestPage(testContext, browser, { serviceWorkers: "block", ...options });
  await signInWithLink(page, cluster, path);
  return page;
}

async function openSection(testContext, title) {
  const page = await openConsole(testContext, "/admin/");
  await page.getByRole("link", { name: title, exact: true }).click();
  return page;
}

const getRow = (page, hasText) => page.getByRole("row").filter({ hasText });

test("a double click or a held Enter key on Disable does not reach Enable", async (t) => {
  await cluster.requestJSON("POST", "/users", { name: "desk1", password: "correct horse battery", role: "viewer", groups: [] });
  const page = await openSection(t, "Users");
  const row = getRow(page, "desk1");
  const clickedLabels = await page.evaluateHandle(() => {
    const labels = [];
    document.addEventListener("click", ({ target }) => labels.push(target.textContent));
    return labels;
  });
  await getButton(row, "Disable").click();
  await getButton(row, "Enable").waitFor();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.deepEqual(await clickedLabels.jsonValue(), ["Disable"]);

  await getButton(row, "Enable").focus();
  await page.keyboard.down("Enter");
  await row.locator("button:focus", { hasText: "Disable" }).waitFor();
  await page.keyboard.down("Enter");
  assert.deepEqual(await clickedLabels.jsonValue(), ["Disable", "Enable"]);
});

test("Reissue keys applies only to the listed cameras", async (t) => {
  await cluster.requestJSON("POST", "/cameras", { cameras: [{ name: "Spare 1" }] });
  const page = await openSection(t, "Cameras");
  await page.getByLabel("Show").selectOption("state=revoked");
  await getButton(page, "Reissue keys").click();
  assert.match(await page.locator(".toast, dialog").textContent(), /the list has none/);
  await page.getByLabel("Show").selectOption("state=never_connected");
  await page.getByLabel("Search").fill("Spare");
  await getButton(page, "Reissue keys").click();
  await page.getByRole("dialog", { name: "Reissue 1 key" }).waitFor();
});

test("a vehicle's alert is held on all its cameras, also if the search matches one", async (t) => {
  const cameras = [{ name: "Van front", group: "vans" }, { name: "Van rear", group: "vans" }, { name: "Van cell", group: "jail" }];
  const { added, agent, raiseAlert } = await cluster.startVehicle(cameras, await encodeVideo(cluster.directory));
  t.after(() => agent.kill("SIGKILL"));
  await raiseAlert();
  await waitUntil("each camera has the alert", async () => (await cluster.requestJSON("GET", "/events?text=van")).events.length === 3);
  const page = await openSection(t, "Incident log");
  await page.getByLabel("Text").fill("rear");
  await page.keyboard.press("Enter");
  await page.reload();
  await getButton(page, "Hold").click();
  await page.keyboard.type("27-3\n");
  await page.getByText("Held: 27-3", { exact: true }).waitFor();
  const { holds } = await cluster.requestJSON("GET", "/holds?search=27-3");
  assert.deepEqual(holds[0].cameras, added.map(({ id }) => id));

  const { secret } = await cluster.requestJSON("POST", "/tokens", { name: "vans", role: "supervisor", groups: ["vans"] });
  const response = await fetch(`${cluster.addresses[0]}/api/v1/events?limit=1`, { headers: { Authorization: `Bearer ${secret}` } });
  const { events, related_events: related } = await response.json();
  assert.deepEqual([...events, ...related].map((event) => event.camera_name).sort(), ["Van front", "Van rear"]);
  await cluster.requestJSON("POST", `/cameras/${events[0].camera}/events/${events[0].id}/acknowledge`);
});

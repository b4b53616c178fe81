// Tests of the console's choice of a node.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { mockWebSocket } from "./harness/websocket.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

const getButton = (scope, name) => scope.getByRole("button", { name, exact: true });

async function openConsole(testContext, path, options) {
  const page = await openTestPage(testContext, browser, { serviceWorkers: "block", ...options });
  await signInWithLink(page, cluster, path);
  return page;
}

const listNotes = async (text) => (await cluster.requestJSON("GET", `/events?text=${text}`)).events.map((event) => event.text);

async function submitBookmark(page, note) {
  await page.locator(".tile").getByText("Unit 21").waitFor();
  await page.keyboard.press("b");
  await page.keyboard.type(`${note}\n`);
}

test("a node without a quorum serves labeled alerts until a node with a quorum answers", async (t) => {
  const page = await openConsole(t, "/admin/");
  const raiseAlert = (index, text) => fetch(`${cluster.addresses[index]}/api/v1/cameras/1/events`,
    { method: "POST", headers: { Authorization: `Bearer ${cluster.token}`, "Content-Type": "application/json" }, body: JSON.stringify({ kind: "alert", text }) });
  const isOtherNode = (url) => url.origin !== cluster.addresses[0];
  await page.route(isOtherNode, (route) => route.abort());
  await cluster.callMethod("partitionNode", 0);
  t.after(() => cluster.callMethod("restoreNode", 0));
  const warning = page.getByText("Alerts and lists may be incomplete");
  await warning.waitFor();
  await Promise.all([raiseAlert(0, "Minority"), raiseAlert(1, "Majority")]);
  await page.locator(".alerts").getByText("Minority").waitFor();
  await page.unroute(isOtherNode);
  await page.locator(".alerts").getByText("Majority").waitFor();
  await warning.waitFor({ state: "hidden" });
});

test("an alert stream that falls silent moves to a node that answers", async (t) => {
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  await page.addInitScript((addresses) => {
    localStorage.setItem("fieldcam.addresses", addresses.join(" "));
    // The stream of the page's own node has only its first line, and the timeout for silence never ends it.
    const [fetchFromServer, setRealTimeout] = [window.fetch, window.setTimeout];
    window.setTimeout = (callback, delayMs) => setRealTimeout(callback, delayMs === 1500 ? 1e6 : delayMs);
    window.fetch = (url, options) => {
      if (url !== `${location.origin}/api/v1/alerts`) return fetchFromServer(url, options);
      const body = new ReadableStream({ start(controller) {
        controller.enqueue(new TextEncoder().encode("{}\n"));
        options.signal.addEventListener("abort", () => controller.error(options.signal.reason));
      } });
      return Promise.resolve(Object.defineProperty(new Response(body), "url", { value: url }));
    };
  }, cluster.addresses);
  await signInWithLink(page, cluster, "/admin/");
  await cluster.requestJSON("POST", "/cameras/1/events", { kind: "alert", text: "Behind the silence" });
  await page.locator(".alerts").getByText("Behind the silence").waitFor();
});

test("live video moves after a no_quorum notice only if another node has a quorum", async (t) => {
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  /** The sockets that the page has used. It closes the others of a staggered attempt unused. */
  const sockets = [];
  await mockWebSocket(page, "/live", (socket) => {
    const body = Buffer.from(JSON.stringify({ type: "no_quorum" }));
    const timer = setInterval(() => socket.send(Buffer.from([2, 0, 0, 0, body.length, ...body])), 50);
    t.after(() => clearInterval(timer));
    socket.onMessage(() => sockets.includes(socket) || sockets.push(socket));
  });
  await page.addInitScript((addresses) => {
    localStorage.setItem("fieldcam.addresses", addresses.join(" "));
    performance.now = () => 0; // A slow machine must not look like a silent node.
  }, cluster.addresses);
  let quorumOrigin = "";
  let probeCount = 0;
  await page.route("**/sign-in-methods", (route) => {
    if (sockets.length > 0) probeCount++;
    const mark = new URL(route.request().url()).origin === quorumOrigin ? {} : { "Fieldcam-No-Quorum": "true" };
    return route.fulfill({ json: {}, headers: { ...mark, "Access-Control-Expose-Headers": "*" } });
  });
  await signInWithLink(page, cluster, "/?cameras=1");
  await waitUntil("every node was probed several times", () => probeCount > 4 * cluster.addresses.length);
  assert.equal(sockets.length, 1);
  const getHost = (address) => new URL(address).host;
  quorumOrigin = cluster.addresses.find((address) => getHost(address) !== getHost(sockets[0].url()));
  await waitUntil("the page uses the node with a quorum", () => getHost(sockets.at(-1).url()) === getHost(quorumOrigin));
});

for (const header of ["Fieldcam-No-Quorum", "Fieldcam-Single-Copy"]) {
  test(`a bookmark that is confirmed with ${header} is also sent to another node`, async (t) => {
    const page = await openConsole(t, "/?cameras=2");
    const keys = [];
    await page.route("**/events", (route) => (keys.push(route.request().postDataJSON().idempotency_key) > 1
      ? route.continue()
      : route.fulfill({ json: {}, headers: { [header]: "true", "Access-Control-Expose-Headers": "*" } })));
    await submitBookmark(page, header);
    await page.getByRole("dialog").waitFor({ state: "detached" });
    assert.deepEqual(await listNotes(header), [header]);
    assert.equal(new Set(keys).size, 1);
  });
}

test("a change names the last revision, and is repeated only after a prompt refusal", async (t) => {
  const page = await openConsole(t, "/admin/");
  const revisions = [];
  await page.route("**/cameras/revoke", async (route) => {
    revisions.push(route.request().headers().accept.split("revision=")[1]);
    if (revisions.length === 2) await page.evaluate(() => (Date.now = () => new Date().getTime() + 6000));
    const headers = { "Fieldcam-Revision": String(900_000 + revisions.length), "Access-Control-Expose-Headers": "*" };
    await route.fulfill({ status: 409, headers, json: { message: "the key has changed", superseded: true } });
  });
  await getButton(page, "Revoke").first().click();
  await getButton(page, "Revoke key").click();
  await page.getByText("the key has changed").waitFor();
  assert.deepEqual(revisions.slice(1), ["900001"]);
  assert.ok(Number(revisions[0]) > 0, `the first request names revision ${revisions[0]}`);
});

test("a superseded change is repeated with the revision of a marked node", async (t) => {
  const page = await openConsole(t, "/admin/");
  const revisions = [];
  await page.route("**/cameras/revoke", (route) => {
    revisions.push(route.request().headers().accept.split("revision=")[1]);
    const headers = { "Fieldcam-Revision": "900000", "Fieldcam-No-Quorum": "true", "Access-Control-Expose-Headers": "*" };
    return route.fulfill({ status: 409, headers, json: { message: "the key has changed", superseded: revisions.at(-1) !== "900000" } });
  });
  await getButton(page, "Revoke").first().click();
  await getButton(page, "Revoke key").click();
  await page.getByText("the key has changed").waitFor();
  assert.equal(revisions.at(-1), "900000");
});

test("Bookmark and Hold pass a node that stops answering, and Hold can be closed while it waits", async (t) => {
  const page = await openConsole(t, "/?cameras=3");
  /** The next node that gets a request with pattern in its URL answers no such request. */
  const stallNextNode = async (pattern) => {
    let stalledOrigin;
    await page.route(pattern, (route) => {
      const { origin } = new URL(route.request().url());
      return origin === (stalledOrigin ??= origin) || route.continue();
    });
  };
  await stallNextNode(/events$/);
  await submitBookmark(page, "Stalled");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  assert.deepEqual(await listNotes("Stalled"), ["Stalled"]);

  await page.getByRole("link", { name: "Incident log" }).click();
  await stallNextNode(/(holds|sign-in-methods)$/);
  await getButton(page, "Hold").first().click();
  await page.keyboard.type("27-4\n");
  await page.getByText("Held: 27-4").waitFor();
  await getButton(page, "Close").click();

  const routes = [];
  await page.route("**/holds", (route) => routes.push(route));
  await getButton(page, "Hold").first().click();
  await page.keyboard.type("27-5\n");
  await waitUntil("the request is sent", () => routes[0]);
  await getButton(page, "Cancel").click();
  await routes[0].continue();
  await getButton(page, "Close").click();
  await page.getByText("Held: 27-5").waitFor();
});

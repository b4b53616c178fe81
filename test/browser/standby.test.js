// Tests of the console's second connection for live video. The nodes' side of it is a mock, so no test depends on timing.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { encodeNotice, mockWebSocket } from "./harness/websocket.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

/** Opens a feed on mock nodes, each of which names the next for a standby connection. Returns the page's connections. */
async function openFeed(testContext) {
  const page = await openTestPage(testContext, browser, { serviceWorkers: "block" });
  const connections = [];
  await mockWebSocket(page, "/live", (socket) => {
    const index = cluster.addresses.findIndex((address) => new URL(address).host === new URL(socket.url()).host);
    const connection = { index, socket, requests: [], sendNotice: (notice) => socket.send(encodeNotice(notice)) };
    connections.push(connection);
    socket.onClose(() => (connection.isClosed = true));
    socket.onMessage((text) => {
      const request = JSON.parse(text);
      if (connection.requests.push(request) === 1) {
        connection.sendNotice({ type: "node", node: index + 1, addresses: [cluster.addresses[(index + 1) % cluster.addresses.length]] });
      }
      if (request.type === "standby" && request.node) connection.sendNotice({ type: "standby" });
    });
  });
  await page.addInitScript(() => {
    performance.now = () => 0; // A slow machine must not look like a silent node.
  });
  await signInWithLink(page, cluster, "/?cameras=1");
  return connections;
}

const hasSubscribed = ({ requests }) => requests.some(({ type }) => type === "subscribe");

async function waitForStandby(connections, primary) {
  const standby = await waitUntil("a connection stands by", () => connections.find(({ requests }) => requests[0]?.node === primary.index + 1));
  assert.equal(standby.index, (primary.index + 1) % cluster.addresses.length);
  assert.ok(!hasSubscribed(standby));
  return standby;
}

test("feeds move to the standby connection when its node misses the primary, and again when that connection closes", async (t) => {
  const connections = await openFeed(t);
  const first = await waitUntil("the feed is open", () => connections.find(hasSubscribed));
  const second = await waitForStandby(connections, first);
  await waitUntil("the feed has moved", () => hasSubscribed(second) || second.sendNotice({ type: "primary_late" }));
  await waitUntil("the first connection is closed", () => first.isClosed);
  const third = await waitForStandby(connections, second);
  await second.socket.close();
  await waitUntil("the feed has moved again", () => connections.some((connection) => connection !== first && connection !== second && hasSubscribed(connection)));
  assert.ok(hasSubscribed(third));
});

test("a redirect that names a node is followed there, and not to the standby connection", async (t) => {
  const connections = await openFeed(t);
  const first = await waitUntil("the feed is open", () => connections.find(hasSubscribed));
  assert.ok(first.requests.find(({ type }) => type === "subscribe").follows_moves);
  const standby = await waitForStandby(connections, first);
  const connectionCount = connections.length;
  const targetIndex = (first.index + 2) % cluster.addresses.length;
  first.sendNotice({ type: "redirect", addresses: [cluster.addresses[targetIndex]] });
  await waitUntil("the feed has moved", () => connections.slice(connectionCount).some(hasSubscribed));
  assert.equal(connections[connectionCount].index, targetIndex);
  assert.ok(!hasSubscribed(standby));
});

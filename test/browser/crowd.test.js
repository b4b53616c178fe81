// Tests of how the console follows a node's notices about its bandwidth and round trip. The node is a mock, and the test sets the clock.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink, waitUntil } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { encodeNotice, mockWebSocket } from "./harness/websocket.js";

const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

test("a refused feed says why, and a long round trip lengthens the silence timeout", async (t) => {
  const page = await openTestPage(t, browser, { serviceWorkers: "block" });
  const subscribed = [];
  await mockWebSocket(page, "/live", (socket) => socket.onMessage((text) => {
    const { type, subscription } = JSON.parse(text);
    if (type === "subscribe") subscribed.push({ socket, subscription });
  }));
  await page.addInitScript(() => {
    window.testTimeMs = 0;
    performance.now = () => window.testTimeMs;
  });
  await signInWithLink(page, cluster, "/?cameras=1");
  const { socket, subscription } = await waitUntil("the feed is open", () => subscribed.at(-1));
  const showLimit = async (limit, text) => {
    socket.send(encodeNotice({ type: "state", subscription, bandwidth_limit: limit }));
    await page.getByText(text).waitFor();
  };
  socket.send(encodeNotice({ type: "round_trip", delay_ms: 600 }));
  await showLimit("refused", "Too many viewers: video starts when the server has bandwidth");

  const subscriptionCount = subscribed.length;
  await page.evaluate(async () => {
    window.testTimeMs = 2000;
    // Timers fire in order, so the socket has been checked at this time.
    await new Promise((resolve) => setTimeout(resolve, 300));
  });
  await showLimit("keyframes", "Too many viewers: still pictures only");
  assert.equal(subscribed.length, subscriptionCount);
  await page.evaluate(() => (window.testTimeMs += 3000));
  await waitUntil("the feed has left the silent node", () => subscribed.length > subscriptionCount);
});

// Measures the time from an emergency button in a vehicle to the banner on a screen.
import { once } from "node:events";
import { get, request } from "node:http";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { encodeVideo } from "./harness/barcode-video.js";
import { signInWithLink } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { Tile } from "./harness/tile.js";
import { printResult } from "./harness/timing.js";
import { Uplink } from "./harness/uplink.js";

const CONSOLE_COUNT = 600;
const ALERT_COUNT = 100;
const LINK_RATES_KBPS = [5000, 400];

/** Opens the alert streams of all consoles but the one in the browser. */
function openOtherConsoles({ addresses, token }) {
  return Promise.all(Array.from({ length: CONSOLE_COUNT - 1 }, async (_, index) => {
    const stream = get(`${addresses[index % addresses.length]}/api/v1/alerts`, { headers: { Authorization: `Bearer ${token}` } });
    const [response] = await once(stream, "response");
    if (response.statusCode !== 200) throw new Error(`the alert stream of console ${index} has status ${response.statusCode}`);
    return response.resume();
  }));
}

async function timeAlert(page, socketPath) {
  const timer = await page.locator(".alerts").evaluateHandle((banner) => ({
    shownAt: new Promise((resolve) => {
      const checkBanner = () => banner.hidden ? requestAnimationFrame(checkBanner) : resolve(Date.now());
      checkBanner();
    }),
  }));
  const raisedAt = Date.now();
  request({ socketPath, method: "POST", path: "/v1/events" }).end();
  const delayMs = await timer.evaluate(({ shownAt }) => shownAt) - raisedAt;
  await page.getByRole("button", { name: "Acknowledge" }).click();
  await page.locator(".alerts").waitFor({ state: "hidden" });
  return delayMs;
}

export async function measureAlerts({ page }) {
  const uplink = await Uplink.start();
  process.env.TEST_INGEST_ADDRESSES = uplink.addresses.join(" ");
  const cluster = await Cluster.start();
  uplink.targets = cluster.ingestAddresses;
  let consoles = [];
  try {
    const { cameraId } = await cluster.startAgent("Unit 900", "--source", await encodeVideo(cluster.directory), "--loop");
    consoles = await openOtherConsoles(cluster);
    await signInWithLink(page, cluster, `/?cameras=${cameraId}`);
    await new Tile(page, cameraId).waitForMark("live");
    for (uplink.kbps of LINK_RATES_KBPS) {
      const samples = [];
      for (let index = 0; index < ALERT_COUNT; index++) {
        await setTimeout(100);
        samples.push(await timeAlert(page, join(cluster.directory, `spool-${cameraId}`, "agent.sock")));
      }
      printResult(`button to screen, ${CONSOLE_COUNT} consoles, 1,500 kbit/s of video on a link of ${uplink.kbps} kbit/s`, samples);
    }
  } finally {
    for (const response of consoles) response.destroy();
    uplink.close();
    await cluster.stop();
  }
}

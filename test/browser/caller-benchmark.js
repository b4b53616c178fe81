// Measures a caller's link on emulated networks, and prints one JSON line per result. Usage: node test/browser/caller-benchmark.js [NAME...]
// The phone's pictures show their capture time, so the age on the wall is measured from pixels.
import { setTimeout } from "node:timers/promises";
import { launchBrowser, openPage, signInWithLink } from "./harness/browser.js";
import { Cluster } from "./harness/cluster.js";
import { Gateways } from "./harness/gateways.js";
import { launchPhoneBrowser, openPhone } from "./harness/phone.js";
import { Tile } from "./harness/tile.js";
import { printResult } from "./harness/timing.js";

const CONSENT_COUNT = 20;
const OBSERVATION_MS = 40_000;
const MAX_LIVE_AGE_MS = 1500;
const BARCODE = { bitCount: 12, unitMs: 10 };
const CELLULAR = { delayMs: 40, kbps: 3000, queueBytes: 300_000 };
/** Each condition replaces CELLULAR once the video is live. */
const CONDITIONS = {
  "3 Mbit/s": () => {},
  "2% loss": (network) => (network.conditions.lossRatio = 0.02),
  "10% loss": (network) => (network.conditions.lossRatio = 0.1),
  "falls to 300 kbit/s": (network) => (network.conditions.kbps = 300),
  "delay grows to 1.8 s": ({ conditions }) => {
    const timer = setInterval(() => (conditions.delayMs += 10) >= 1800 && clearInterval(timer), 125);
  },
  "change of network": (network) => network.changeNetwork(),
  "UDP is blocked": (network) => (network.conditions.blocksUdp = true),
  "gateway dies": () => gateways.killGateway(0),
};

/** Runs in the phone. It replaces the camera by 720p pictures with moving detail and the time. */
function installBarcodeCamera({ bitCount, unitMs }) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 720, height: 1280 });
  const context = canvas.getContext("2d");
  setInterval(() => {
    const time = Math.floor(Date.now() / unitMs);
    for (let cell = 0; cell < 576; cell++) {
      context.fillStyle = `hsl(${cell * 97 % 360} 60% ${30 + cell * 13 % 40}%)`;
      context.fillRect((cell % 18 * 40 + time * (1 + cell % 3) / 2) % 760 - 40, Math.floor(cell / 18) * 40, 40, 40);
    }
    for (let bit = 0; bit < bitCount; bit++) {
      context.fillStyle = time >> bit & 1 ? "#fff" : "#000";
      context.fillRect(bit * canvas.width / bitCount, 0, canvas.width / bitCount, 160);
    }
  }, 33);
  navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
}

/** Runs on the wall. Returns the mark and the true age of the picture at each display refresh. */
async function sampleAges(tile, { bitCount, unitMs, durationMs }) {
  const [canvas, samples, periodMs] = [tile.querySelector("canvas"), [], unitMs << bitCount];
  const context = new OffscreenCanvas(bitCount, 1).getContext("2d", { willReadFrequently: true });
  context.imageSmoothingEnabled = false;
  for (const end = Date.now() + durationMs; Date.now() < end; await new Promise(requestAnimationFrame)) {
    context.drawImage(canvas, 0, 0, canvas.width, canvas.height / 8, 0, 0, bitCount, 1);
    const { data } = context.getImageData(0, 0, bitCount, 1);
    let time = 0;
    for (let bit = 0; bit < bitCount; bit++) time |= (data[4 * bit] >> 7) << bit;
    samples.push({ isLive: tile.dataset.mark === "live", ageMs: (Date.now() - time * unitMs) % periodMs });
  }
  return samples;
}

/** Opens a link on the wall and on a phone, and calls measure with the button of the phone's consent. */
async function runCall(measure, hasBarcode) {
  const { url, camera } = await cluster.requestJSON("POST", "/caller-links", {});
  const cleanups = [];
  await page.goto(`${cluster.addresses[0]}/?cameras=${camera}`);
  const tile = new Tile(page, camera);
  await tile.waitForMark("Waiting");
  const phone = await openPhone({ after: (cleanup) => cleanups.push(cleanup) }, phoneBrowser, url);
  await phone.evaluate(hasBarcode ? installBarcodeCamera : () => (globalThis.cameraSize = { width: 720, height: 1280 }), BARCODE);
  const button = phone.getByRole("button", { name: "Allow camera" });
  await button.waitFor();
  await measure(button, tile);
  await cluster.requestJSON("POST", `/cameras/${camera}/end-link`);
  await cleanups[0]();
}

async function measureConsent(name, conditions) {
  const samples = [];
  gateways.network.conditions = conditions;
  while (samples.length < CONSENT_COUNT) {
    await runCall(async (button, tile) => {
      const drawn = tile.locator.evaluate((element) => new Promise((resolve) => element.addEventListener("picture", () => resolve(Date.now()))));
      const clickedAt = await button.evaluate((element) => [Date.now(), element.click()][0]);
      samples.push(await drawn - clickedAt);
    });
  }
  printResult(`consent to first picture, ${name}`, samples);
}

function measureAges(name, applyCondition) {
  gateways.network.conditions = { ...CELLULAR };
  return runCall(async (button, tile) => {
    await button.click();
    await tile.waitForMark("Live");
    await setTimeout(5000); // The bitrate rises meanwhile.
    await applyCondition(gateways.network);
    const samples = await tile.locator.evaluate(sampleAges, { ...BARCODE, durationMs: OBSERVATION_MS });
    const live = samples.filter(({ isLive }) => isLive);
    printResult(`age on the wall, ${name}`, samples.map(({ ageMs }) => ageMs), {
      live_percent: Math.round(1000 * live.length / samples.length) / 10, wrongly_live_count: live.filter(({ ageMs }) => ageMs > MAX_LIVE_AGE_MS).length,
    });
  }, true);
}

const isSelected = (name) => process.argv.length === 2 || process.argv.slice(2).some((word) => name.includes(word));
const cluster = await Cluster.start();
const gateways = await Gateways.start(cluster, 2);
const [wallBrowser, phoneBrowser] = [await launchBrowser(), await launchPhoneBrowser()];
const page = await openPage(wallBrowser);
try {
  await signInWithLink(page, cluster);
  if (isSelected("consent")) {
    await measureConsent("loopback", {});
    await measureConsent("round trip of 80 ms", CELLULAR);
    await measureConsent("round trip of 200 ms, 1 Mbit/s, 2% loss", { delayMs: 100, kbps: 1000, queueBytes: 100_000, lossRatio: 0.02 });
  }
  for (const [name, applyCondition] of Object.entries(CONDITIONS)) if (isSelected(name)) await measureAges(name, applyCondition);
} finally {
  await Promise.all([wallBrowser.close(), phoneBrowser.close(), gateways.stop()]);
  await cluster.stop();
}

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, openTestPage, signInWithLink } from "./harness/browser.js";
import { Cluster, runCommand } from "./harness/cluster.js";
import { Tile } from "./harness/tile.js";

const CLIP_DURATION_MS = 2000;
const cluster = await Cluster.start();
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), cluster.stop()]));

/** Returns the SHA-256 of each picture of the clip, as ffmpeg decodes it, in presentation order. */
async function hashReferencePictures(path) {
  const { stdout } = await runCommand("ffmpeg", ["-i", path, "-map", "0:v", "-autoscale", "0", "-fps_mode", "passthrough", "-f", "framehash", "-"]);
  return stdout.match(/\b[0-9a-f]{64}$/gm);
}

/** Runs in a worker, and hashes the pixels of each image that it draws. H.264 decoding is bit-exact. */
function interceptDrawing() {
  const { drawImage } = OffscreenCanvasRenderingContext2D.prototype;
  const hashImage = async (image) => {
    const pixels = new Uint8Array(image.allocationSize());
    await image.copyTo(pixels);
    image.close();
    return [...new Uint8Array(await crypto.subtle.digest("SHA-256", pixels))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
  };
  self.drawnHashes = [];
  OffscreenCanvasRenderingContext2D.prototype.drawImage = function (image, ...rectangle) {
    self.drawnHashes.push(hashImage(image.clone()));
    drawImage.call(this, image, ...rectangle);
  };
}

test("each H.264 form gives the same pictures as in ffmpeg, live and in replay", async (t) => {
  const page = await openTestPage(t, browser);
  const clips = [];
  for (const [name, path] of Object.entries(await cluster.callMethod("generateForms"))) {
    clips.push({ name, path, ...await cluster.startAgent(name, "--source", path, "--loop") });
  }
  await signInWithLink(page, cluster);
  await page.getByLabel("Group").selectOption("agents");
  await Promise.all(page.workers().map((worker) => worker.evaluate(interceptDrawing)));

  for (const { name, path, cameraId, agent } of clips) {
    await t.test(name, async (formTest) => {
      formTest.after(() => agent.kill());
      const expectedHashes = await hashReferencePictures(path);
      await page.getByRole("listbox").getByTitle(name, { exact: true }).click();
      const tile = new Tile(page, cameraId);
      try {
        await tile.waitForMark("live");
        await tile.startRecording();
        const startTime = await tile.waitForPictureTime((time) => time > Date.now() - CLIP_DURATION_MS);
        await tile.waitForMotion();
        await tile.waitForPictureTime((time) => time > startTime + CLIP_DURATION_MS);
        await page.keyboard.press("ArrowLeft");
        await tile.startRecording();
        const replayTime = await tile.waitForPictureTime(Boolean);
        await tile.waitForPictureTime((time) => time > replayTime + CLIP_DURATION_MS / 4);
      } finally {
        for (const key of ["x", "l"]) await page.keyboard.press(key);
      }
      const hashes = await Promise.all(page.workers().map((worker) => worker.evaluate(() => Promise.all(self.drawnHashes.splice(0)))));
      const indexes = hashes.flat().map((hash) => expectedHashes.indexOf(hash));
      formTest.diagnostic(`${new Set(indexes).size} of ${expectedHashes.length} pictures drawn`);
      assert.ok(indexes.length >= 5 && !indexes.includes(-1), `drawn pictures, by index in the clip: ${indexes}`);
    });
  }
});

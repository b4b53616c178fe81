// Opens an export as its recipient does: from local files, with no account.
import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { IS_FIREFOX } from "./browser.js";
import { runCommand } from "./cluster.js";

/** Extracts the ZIP archive at path, and returns the directory. */
export async function extractArchive(path) {
  await runCommand("unzip", ["-q", path, "-d", `${path}.extracted`]);
  return `${path}.extracted`;
}

/** Plays the first video of the report in directory. Returns whether the browser decoded its pictures and its audio. */
export async function playReport(page, directory) {
  await page.goto(pathToFileURL(join(directory, "report.html")).href);
  const video = await page.locator("video").first().elementHandle();
  await video.evaluate((element) => Object.assign(element, { muted: true }).play());
  await page.waitForFunction((element) => element.currentTime > 0.5 || element.error, video);
  return video.evaluate((element) => ({
    hasVideo: !element.error && element.videoWidth > 0, hasAudio: element.mozHasAudio ?? element.webkitAudioDecodedByteCount > 0,
  }));
}

/** Returns the peak amplitude of the audio that the browser decodes from the bytes of an MP4 file. */
export function measurePeak(page, bytes) {
  return page.evaluate(async (encoded) => {
    const { buffer } = Uint8Array.from(atob(encoded), (character) => character.charCodeAt(0));
    const decoded = await new OfflineAudioContext(1, 1, 48_000).decodeAudioData(buffer);
    return decoded.getChannelData(0).reduce((peak, sample) => Math.max(peak, sample));
  }, bytes.toString("base64"));
}

/** Returns the verdict of the verification page on directory. */
export async function verifyInBrowser(page, directory, fingerprint) {
  await page.goto(new URL("../../../web/fieldcam-verify.html", import.meta.url).href);
  await page.getByLabel("fingerprint").fill(fingerprint);
  const input = page.getByLabel("folder");
  // Firefox's driver cannot select a directory.
  if (IS_FIREFOX) await input.evaluate((element) => void Object.assign(element, { webkitdirectory: false, multiple: true }));
  await input.setInputFiles(IS_FIREFOX ? (await readdir(directory)).map((name) => join(directory, name)) : directory);
  return page.locator(".success, .failure").textContent();
}

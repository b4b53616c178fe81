// Decoding that starts in mid-stream, in Chromium but with no cluster.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { launchBrowser, openPage } from "./harness/browser.js";

const GOP_LENGTH = 24;
const GOP_COUNT = 10;
const FRAME_COUNT = GOP_COUNT * GOP_LENGTH;
const FORMS = {
  "intra refresh": "bframes=0:intra-refresh=1",
  "intra refresh with B-frames": "bframes=2:b-adapt=0:intra-refresh=1",
  "intra refresh in the baseline profile": "bframes=0:cabac=0:8x8dct=0:weightp=0:intra-refresh=1",
  "open GOP": "bframes=1:b-adapt=0:open-gop=1",
  "open GOP with a B-pyramid": "bframes=3:b-adapt=0:open-gop=1",
  "open GOP with many references": "bframes=4:b-adapt=0:ref=6:open-gop=1",
  "open GOP with a shorter last group": "bframes=3:b-adapt=0:open-gop=1:keyint=22",
  "open GOP with adaptive B-frames": "bframes=5:b-adapt=2:b-bias=30:ref=5:open-gop=1:cqm=jvt",
  "interlaced open GOP": "bframes=3:b-adapt=0:open-gop=1:keyint=21:interlaced=1",
};
const directory = mkdtempSync(join(tmpdir(), "fieldcam-entry-"));
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), rmSync(directory, { recursive: true })]));
const page = await openPage(browser);
await page.route("**/*", (route) => {
  const { pathname } = new URL(route.request().url());
  return route.fulfill(pathname === "/" ? { contentType: "text/html" } : { path: fileURLToPath(new URL(`../../web${pathname}`, import.meta.url)) });
});
await page.goto("https://console.test/");

const runTool = (tool, flags) => String(execFileSync(tool, ["-v", "error", ...flags.split(" ")], { cwd: directory }));

/** Returns the frames of a new clip in decoding order, each with its presentation index as its time. */
function encodeFrames(flags) {
  runTool("ffmpeg", `-y -f lavfi -i testsrc2=s=160x96 -c:v libx264 -threads 1 -g ${GOP_LENGTH} ${flags} clip.mp4`);
  const clip = readFileSync(join(directory, "clip.mp4"));
  return JSON.parse(runTool("ffprobe", "-show_packets -of json clip.mp4")).packets.map(({ pos, size, pts, duration, flags: packetFlags }) => ({
    bytes: clip.subarray(Number(pos), Number(pos) + Number(size)).toString("latin1"),
    isKeyframe: packetFlags.startsWith("K"),
    picture: { time: pts / duration },
  }));
}

/** Runs in the page. Returns the hash of each picture that the decoder outputs up to lastTime, by its time. */
async function decodeFrames({ frames, lastTime }) {
  const [{ Decoder }, { parseCoding }] = await Promise.all([import("/player/decoder.js"), import("/player/h264.js")]);
  const hashPicture = async ({ image, picture }) => {
    const pixels = new Uint8Array(image.allocationSize());
    await image.copyTo(pixels);
    image.close();
    const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", pixels));
    return [picture.time, Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("")];
  };
  const entries = [];
  const { promise, resolve, reject } = Promise.withResolvers();
  const onPicture = (decoded) => entries.push(hashPicture(decoded)) && decoded.picture.time >= lastTime && resolve();
  const decoder = new Decoder({ onPicture, onError: reject });
  for (const frame of frames) {
    const payload = Uint8Array.from(frame.bytes, (character) => character.charCodeAt(0));
    decoder.decodeFrame({ ...frame, payload, coding: parseCoding(payload) });
  }
  setTimeout(() => reject(new Error(`only ${entries.length} pictures within 20 s`)), 20_000);
  await promise.finally(() => decoder.reset());
  return Promise.all(entries);
}

for (const [name, parameters] of Object.entries(FORMS)) {
  test(`${name} gives only ffmpeg's pictures after a join and after a gap`, async () => {
    const frames = encodeFrames(`-frames:v ${FRAME_COUNT} -x264-params repeat-headers=1:${parameters}`);
    const expected = runTool("ffmpeg", "-i clip.mp4 -f framehash -").match(/\b[0-9a-f]{64}$/gm);
    const starts = frames.flatMap((frame, index) => (frame.isKeyframe ? index : []));
    assert.ok(starts.length >= 9);
    const sliceRun = (gopIndex) => frames.slice(starts[gopIndex], starts[gopIndex + 2] + 5).map((frame, index) => ({ ...frame, startsRun: !index }));
    for (let gopIndex = 1; gopIndex + 5 < starts.length; gopIndex++) {
      const recoveredTimes = [starts[gopIndex + 1] + 10, starts[gopIndex + 4] + 10];
      const input = { frames: [...sliceRun(gopIndex), ...sliceRun(gopIndex + 3)], lastTime: recoveredTimes[1] };
      const hashes = new Map(await page.evaluate(decodeFrames, input));
      assert.deepEqual([...hashes.keys()].filter((time) => hashes.get(time) !== expected[time]), [], `from GOP ${gopIndex}`);
      assert.ok(recoveredTimes.every((time) => hashes.has(time)), `from GOP ${gopIndex}: ${[...hashes.keys()]}`);
    }
  });
}

test("a picture is drawn in the orientation that its stream gives", async () => {
  const expectedCorners = { "rotate=0": [160, 0], "rotate=90": [96, 2], "rotate=180": [160, 3], "rotate=-90": [96, 1], "flip=horizontal": [160, 1] };
  for (const [orientation, expected] of Object.entries(expectedCorners)) {
    const whiteCorner = "-bf 0 -x264-params repeat-headers=1 -vf drawbox=t=fill,drawbox=w=80:h=48:t=fill:c=white";
    const [encoded] = encodeFrames(`-frames:v 1 ${whiteCorner} -bsf:v h264_metadata=display_orientation=insert:${orientation}`);
    const widthAndCorner = await page.evaluate(async (frame) => {
      const modules = await Promise.all(["decoder", "h264", "renderer"].map((name) => import(`/player/${name}.js`)));
      const { Decoder, parseCoding, Renderer } = Object.assign({}, ...modules);
      const canvas = new OffscreenCanvas(1, 1);
      const renderer = new Renderer(canvas);
      const payload = Uint8Array.from(frame.bytes, (character) => character.charCodeAt(0));
      await new Promise((resolve, onError) => {
        renderer.onDrawn = resolve;
        new Decoder({ onPicture: (decoded) => renderer.showPicture(decoded), onError }).decodeFrame({ ...frame, payload, coding: parseCoding(payload) });
      });
      const context = new OffscreenCanvas(2, 2).getContext("2d");
      context.drawImage(canvas, 0, 0, 2, 2);
      return [canvas.width, [0, 1, 2, 3].find((index) => context.getImageData(0, 0, 2, 2).data[4 * index] > 128)];
    }, encoded);
    assert.deepEqual(widthAndCorner, expected, orientation);
  }
});

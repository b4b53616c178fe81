// H.265 decoding that starts in mid-stream, in Firefox but with no cluster.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { parseCoding } from "../../web/player/h265.js";
import { FrameBuffer } from "../../web/stream/frame-buffer.js";
import { launchFirefox, openPage } from "./harness/browser.js";

const GOP_LENGTH = 16;
const FORMS = {
  "CRA and RASL pictures": "bframes=3",
  "IDR and RADL pictures": "bframes=3:open-gop=0:radl=2",
  "Main 10 with sub-layers and a short order count": "bframes=5:temporal-layers=1:log2-max-poc-lsb=4 -pix_fmt yuv420p10le",
};
const directory = mkdtempSync(join(tmpdir(), "fieldcam-entry-"));
const server = createServer(({ url }, response) => {
  if (!url.endsWith(".js")) return response.setHeader("Content-Type", "text/html").end();
  response.setHeader("Content-Type", "text/javascript").end(readFileSync(new URL(`../../web${url}`, import.meta.url)));
}).listen(0, "127.0.0.1");
const browser = await launchFirefox();
after(() => Promise.all([browser.close(), server.close(), rmSync(directory, { recursive: true })]));
const page = await openPage(browser);
await page.goto(`http://127.0.0.1:${server.address().port}/`);

const runTool = (tool, flags) => String(execFileSync(tool, ["-v", "error", ...flags.split(" ")], { cwd: directory }));

/** Returns the frames of a new clip in decoding order, each with its presentation index as its time. */
function encodeFrames(options, gopCount) {
  const parameters = `log-level=none:info=0:repeat-headers=1:keyint=${GOP_LENGTH}:min-keyint=${GOP_LENGTH}:scenecut=0:b-adapt=0`;
  runTool("ffmpeg", `-y -f lavfi -i testsrc2=s=160x96 -frames:v ${gopCount * GOP_LENGTH} -c:v libx265 -preset veryfast -x265-params ${parameters}:${options} clip.mp4`);
  const clip = readFileSync(join(directory, "clip.mp4"));
  return JSON.parse(runTool("ffprobe", "-show_packets -of json clip.mp4")).packets.map(({ pos, size, pts, duration, flags }, index) => {
    const payload = clip.subarray(Number(pos), Number(pos) + Number(size));
    return { bytes: payload.toString("latin1"), coding: parseCoding(payload), isKeyframe: flags.startsWith("K"), picture: { time: pts / duration }, index };
  });
}

/** Runs in the page. Returns the time and the hash of each picture that the decoder outputs up to lastTime. */
async function decodeFrames({ frames, lastTime }) {
  const { Decoder } = await import("/player/decoder.js");
  const context = new OffscreenCanvas(160, 96).getContext("2d", { willReadFrequently: true });
  const entries = [];
  const { promise, resolve, reject } = Promise.withResolvers();
  const onPicture = ({ image, picture }) => {
    context.drawImage(image, 0, 0);
    image.close();
    entries.push([picture.time, context.getImageData(0, 0, 160, 96).data.reduce((hash, byte) => (Math.imul(hash, 31) + byte) | 0, 0)]);
    if (picture.time >= lastTime) resolve([...entries]);
  };
  const decoder = new Decoder({ onPicture, onError: reject });
  for (const frame of frames) decoder.decodeFrame({ ...frame, payload: Uint8Array.from(frame.bytes, (character) => character.charCodeAt(0)) });
  setTimeout(() => reject(new Error(`only ${entries.length} pictures within 40 s`)), 40_000);
  return promise.finally(() => decoder.reset());
}

for (const [name, options] of Object.entries(FORMS)) {
  test(`${name} give exactly the decodable pictures after a join and after a gap`, async () => {
    const frames = encodeFrames(options, 8);
    const expected = new Map(await page.evaluate(decodeFrames, { frames, lastTime: 7 * GOP_LENGTH }));
    assert.equal(new Set(expected.values()).size, 7 * GOP_LENGTH + 1);
    const starts = frames.flatMap((frame, index) => (frame.isKeyframe ? index : []));
    const runs = [1, 5].map((gopIndex) => frames.slice(starts[gopIndex], starts[gopIndex + 2]).map((frame, index) => ({ ...frame, startsRun: !index })));
    const lastTime = 6 * GOP_LENGTH + 2;
    const pictures = await page.evaluate(decodeFrames, { frames: runs.flat(), lastTime });
    assert.deepEqual(pictures.filter(([time, hash]) => hash !== expected.get(time)), []);
    const decodable = runs.flatMap((run) => run.filter(({ picture }) => options.includes("radl") || picture.time >= run[0].picture.time));
    const expectedTimes = decodable.map(({ picture }) => picture.time).filter((time) => time <= lastTime).sort((first, second) => first - second);
    assert.deepEqual(pictures.map(([time]) => time), expectedTimes);
  });
}

test("the codec string has the stream's profile and level", () => {
  assert.equal(encodeFrames("bframes=0", 1)[0].coding.codec, "hev1.1.6.L30.90");
  assert.equal(encodeFrames("bframes=0:level-idc=4.1:high-tier=1 -pix_fmt yuv420p10le", 1)[0].coding.codec, "hev1.2.4.H123.90");
});

test("a replay lists RASL pictures only after the GOP that they refer to", () => {
  const frames = encodeFrames("bframes=3", 3).filter(({ index }) => index > 5);
  const buffer = new FrameBuffer();
  for (const frame of frames) buffer.addFrame({ ...frame, track: "video", isVideo: true, sequence: BigInt(frame.index) });
  const times = buffer.listVideoFrames().map(({ picture }) => picture.time).sort((first, second) => first - second);
  assert.deepEqual(times, Array.from({ length: 2 * GOP_LENGTH }, (_, index) => GOP_LENGTH + index));
});

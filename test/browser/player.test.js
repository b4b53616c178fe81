// Tests of the player's modules that need no browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { readClock } from "../../web/lib/clock.js";
import { decodeG711, parseAudioPacket } from "../../web/player/audio-packet.js";
import { DecoderBudget, DecoderLoad } from "../../web/player/decoder-load.js";
import { LivePlayout } from "../../web/player/live-playout.js";
import { Playout, replacesPicture } from "../../web/player/playout.js";
import { FrameBuffer } from "../../web/stream/frame-buffer.js";

const [KEYFRAME, CONTINUOUS, DAMAGED] = [{ isKeyframe: true }, { isContinuous: true }, { isDamaged: true }];
const POSITION = { track: "position", isVideo: false };

/** Adds frames, whose sequences are also their times, in reverse order. */
function addFrames(buffer, track, frames) {
  for (const [sequence, properties] of Object.entries(frames).reverse()) {
    buffer.addFrame({ sequence: BigInt(sequence), track, isVideo: true, coding: {}, picture: { time: Number(sequence) }, ...properties });
  }
}

const describeVideo = (buffer) => buffer.listVideoFrames()
  .map(({ sequence, track, picture }) => `${picture.isHidden ? "hidden" : track === "video" ? "" : "low"}${sequence}`).join(" ");

test("a replay continues across a sequence jump only at a keyframe or a continuous frame, and omits damaged pictures", () => {
  const buffer = new FrameBuffer();
  addFrames(buffer, "video", { 1: KEYFRAME, 2: {}, 10: POSITION, 11: CONTINUOUS, 12: {}, 20: POSITION, 21: {}, 30: CONTINUOUS });
  addFrames(buffer, "video", { 2: {}, 31: KEYFRAME, 32: DAMAGED, 33: DAMAGED, 34: KEYFRAME });
  assert.equal(describeVideo(buffer), "1 2 11 12 31 34");
});

test("a replay has the low rate only where the main video is missing", () => {
  const buffer = new FrameBuffer();
  addFrames(buffer, "video", { 1: KEYFRAME, 2: {}, 5: KEYFRAME });
  addFrames(buffer, "low_video", { 1: KEYFRAME, 2: KEYFRAME, 3: {}, 4: {}, 5: {} });
  assert.equal(describeVideo(buffer), "1 2 hidden2 low3 low4 5");
  addFrames(buffer, "video", { 3: {}, 4: {} });
  assert.equal(describeVideo(buffer), "1 2 3 4 5");
});

test("G.711 decodes as in ffmpeg", () => {
  const input = Uint8Array.from({ length: 256 }, (_, index) => index);
  for (const [codec, format] of [[3, "mulaw"], [4, "alaw"]]) {
    const output = execFileSync("ffmpeg", ["-v", "error", "-f", format, "-i", "-", "-f", "f32le", "-"], { input });
    const [samples] = decodeG711(parseAudioPacket(Uint8Array.of(codec, 1, 0, 0x1f, 0x40, 0, ...input)));
    assert.ok(input.every((index) => samples[index] === output.readFloatLE(4 * index)), format);
  }
});

test("a slow decoder tries the main video at growing intervals, and the burst of a join is no overload", () => {
  const load = new DecoderLoad(new DecoderBudget());
  const trialTimes = [];
  for (let now = 0; now < 150_000; now += 100) {
    const wasLimited = load.isLimited;
    const isLate = now < 1000 || (now >= 10_000 && !wasLimited);
    load.recordPicture(now, { isLowRate: wasLimited, submittedAt: now - (isLate ? 600 : 20) });
    if (wasLimited && !load.isLimited) trialTimes.push(Math.round(now / 1000));
  }
  assert.deepEqual(trialTimes, [25, 57, 118]);
});

test("a live picture of the other track is shown only if it is provably not older", () => {
  const displayed = { isLowRate: true, run: 1n, time: 0, isTimeSettled: true, earliestCapture: 0, receivedAt: 2000, sourceDelayMs: 300 };
  const isShown = (time, earliestCapture, changes) => replacesPicture({ ...displayed, isLowRate: false, time, earliestCapture, ...changes }, displayed);
  assert.ok(isShown(-1, -1, { isLowRate: true }), "same track");
  assert.ok(isShown(300, 300));
  assert.ok(isShown(100, 100, { sourceDelayMs: 100 }));
  assert.ok(!isShown(299, 299), "lead below the source delay");
  assert.ok(!isShown(5000, 100), "clock stepped forward");
  assert.ok(!isShown(100, 1900), "age bound tightened");
  assert.ok(!isShown(300, 300, { isTimeSettled: false }));
  assert.ok(!isShown(300, 300, { run: 2n }));
  assert.ok(isShown(-5000, 2001), "captured after the displayed picture arrived");
});

const { cases: playoutCases } = JSON.parse(readFileSync(new URL("../../internal/media/testdata/playout.json", import.meta.url)));

function createArrival([track, time, arrivalMs], sourceDelayMs, origin = 0) {
  const times = { time, earliestCapture: origin + time - sourceDelayMs, receivedAt: origin + arrivalMs };
  return { track, isVideo: true, picture: { ...times, isLowRate: track === 2, isTimeSettled: true, sourceDelayMs } };
}

test("the playout rule matches the vectors that the Go viewer shares", () => {
  for (const { name, source_delay_ms: sourceDelayMs, pictures } of playoutCases) {
    const playout = new Playout();
    const delays = pictures.map((row) => Math.round((playout.schedulePicture(createArrival(row, sourceDelayMs).picture) ?? row[2] - 1) - row[2]));
    assert.deepEqual(delays, pictures.map((row) => row[3]), name);
  }
});

test("the jitter buffer releases each track in order: pictures when due, or on arrival with the lowest delay", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", Date.now);
  for (const hasLowestDelay of [false, true]) {
    const { source_delay_ms: sourceDelayMs, pictures } = playoutCases.find(({ name }) => name.includes("changes of track"));
    const origin = readClock();
    const frames = pictures.map((row) => createArrival(row, sourceDelayMs, origin));
    const delays = new Map();
    const playout = new LivePlayout((frame) => delays.set(frame, frame.picture.isHidden ? -1 : readClock() - frame.picture.receivedAt));
    playout.setOptions({ isAudible: false, hasLowestDelay });
    for (let elapsedMs = 0; elapsedMs < 3000; elapsedMs++, t.mock.timers.tick(1)) {
      for (const frame of frames.filter((_, index) => pictures[index][2] === elapsedMs)) playout.addFrame(frame);
    }
    pictures.forEach(([, , , delayMs], index) =>
      assert.ok(Math.abs(delays.get(frames[index]) - (hasLowestDelay ? Math.min(delayMs, 0) : delayMs)) < 1.5, `picture ${index}`));
    const compareTracks = (first, second) => first.track - second.track;
    assert.deepEqual([...delays.keys()].sort(compareTracks), frames.sort(compareTracks));
  }
});

// Test footage that flashes a corner and beeps at the start of every second, and observers of both.
import { join } from "node:path";
import { runCommand } from "./cluster.js";

/** A whole number of GOPs of both rates and of AAC packets, so that the clips loop in step. */
const CLIP_DURATION_S = 8;
const FLASH = "drawbox=w=iw/4:h=ih/4:t=fill:c=black,drawbox=w=iw/4:h=ih/4:t=fill:c=white:enable='lt(mod(t+0.001,1),0.3)'";
const BEEP = "aevalsrc='0.5*sin(2*PI*800*t)*lt(mod(t,1),0.3)':s=48000";
const LARGE_OUTPUT = { encoding: "buffer", maxBuffer: 1 << 28 };

/** Returns the path of a clip with H.264 at a constant bitrate and uncompressed audio. */
export async function encodeClip(directory, { size, frameRate, kbps, gopLength }) {
  const path = join(directory, `signal-${kbps}.mov`);
  await runCommand("ffmpeg", [
    "-filter_complex", `testsrc2=size=${size}:rate=${frameRate},noise=alls=8:allf=t,${FLASH};${BEEP}`, "-t", CLIP_DURATION_S,
    "-c:v", "libx264", "-preset", "ultrafast", "-threads", 1, "-g", gopLength,
    "-b:v", `${kbps}k`, "-maxrate", `${kbps}k`, "-bufsize", `${kbps / 2}k`, "-c:a", "pcm_s16le", path,
  ]);
  return path;
}

/** Returns the MD5 hash of each frame's slices. */
export async function hashFrames(path) {
  const { stdout } = await runCommand("ffmpeg", ["-i", path, "-an", "-c", "copy", "-bsf:v", "filter_units=pass_types=1|5", "-f", "framemd5", "-"]);
  return stdout.split("\n").filter((line) => /^\d/.test(line)).map((line) => line.split(",")[5].trim());
}

/** Returns the times, in milliseconds, at which a file's flashes and beeps start. */
export async function readSignals(path) {
  const listMatches = async (filterFlags, pattern) => {
    const { stderr } = await runCommand("ffmpeg", ["-i", path, ...filterFlags, "-f", "null", "-"], LARGE_OUTPUT);
    return [...String(stderr).matchAll(pattern)].map((match) => match[1] * 1000).slice(0, -1);
  };
  return {
    flashes: await listMatches(["-an", "-vf", "crop=16:16:0:0,blackdetect=d=0.3"], /black_end:([\d.]+)/g),
    beeps: await listMatches(["-vn", "-af", "silencedetect=n=0.1:d=0.3"], /silence_end: ([\d.]+)/g),
  };
}

/** Returns the median distance from a beep to the nearest flash. The first and last may be observed only in part. */
export function measureSyncError({ flashes, beeps }) {
  const errors = beeps.slice(1, -1).map((beep) => Math.min(...flashes.map((flash) => Math.abs(flash - beep))));
  return Math.round(errors.sort((first, second) => first - second)[errors.length >> 1]);
}

/** Observes the pixels of tile and the samples that its page plays. Returns a function that takes what was observed. */
export async function observeSignals(tile) {
  await tile.locator.evaluate(async (element) => {
    const { readClock } = await import("/lib/clock.js");
    const canvas = element.querySelector("canvas");
    const context = new OffscreenCanvas(8, 8).getContext("2d", { willReadFrequently: true });
    let observed, wasBright, capturedAt = Infinity, lastLoudAt = 0;
    element.takeSignals = () => {
      const taken = observed;
      observed = { flashes: [], beeps: [], blackFrameCount: 0, peakAgeMs: 0, marks: {}, layouts: {} };
      return taken;
    };
    element.takeSignals();
    element.countBeeps = () => observed.beeps.length;
    element.addEventListener("picture", ({ detail }) => (capturedAt = detail.earliestCapture));
    const sampleScreen = () => {
      observed.peakAgeMs = Math.max(observed.peakAgeMs, readClock() - capturedAt);
      context.drawImage(canvas, 0, 0, 8, 8);
      const { data } = context.getImageData(0, 0, 8, 8);
      if (data[0] > 128 && !wasBright) observed.flashes.push(performance.now());
      wasBright = data[0] > 128;
      if (data.every((value, index) => index % 4 === 3 || value < 32) || !canvas.checkVisibility({ visibilityProperty: true })) {
        observed.blackFrameCount++;
      }
      observed.marks[element.dataset.mark] = true;
      observed.layouts[JSON.stringify([canvas.getBoundingClientRect(), (canvas.width / canvas.height).toFixed(2)])] = true;
      requestAnimationFrame(sampleScreen);
    };
    sampleScreen();
    const { start } = AudioBufferSourceNode.prototype;
    AudioBufferSourceNode.prototype.start = function (startTime) {
      const loudIndex = this.buffer.getChannelData(0).findIndex((sample) => sample > 0.3);
      if (loudIndex >= 0) {
        const { contextTime, performanceTime } = this.context.getOutputTimestamp();
        const loudAt = performanceTime + 1000 * (startTime + loudIndex / this.buffer.sampleRate - contextTime);
        if (loudAt - lastLoudAt > 500) observed.beeps.push(loudAt);
        lastLoudAt = loudAt;
      }
      start.call(this, startTime);
    };
  });
  return async (minBeepCount = 0) => {
    await tile.page.waitForFunction(([element, count]) => element.countBeeps() >= count, [await tile.locator.elementHandle(), minBeepCount]);
    return tile.locator.evaluate((element) => element.takeSignals());
  };
}

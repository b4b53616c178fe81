// A 720p test video whose frames show their own index, so that delay is measured from pixels.
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { runCommand } from "./cluster.js";

const FRAME_RATE = 30;
const FRAME_COUNT = 900;
const BARCODE = { bitCount: 10, cellSize: 32 };
const PACKET_SIZE = 188;
/** The payload_unit_start_indicator and ffmpeg's first PID, in bytes 1 and 2 of an MPEG-TS packet. */
const FRAME_START = 0x4100;

/** Encodes the video as MPEG-TS at 1.5 Mbit/s in 2 s GOPs, and returns its path. */
export async function encodeVideo(directory) {
  const { bitCount, cellSize } = BARCODE;
  const path = join(directory, "barcode.ts");
  const barcode = `color=size=${bitCount * cellSize}x${cellSize}:rate=${FRAME_RATE},format=yuv420p,geq=lum='255*mod(floor(N/pow(2,floor(X/${cellSize}))),2)':cb=128:cr=128`;
  await runCommand("ffmpeg", [
    "-filter_complex", `testsrc2=size=1280x720:rate=${FRAME_RATE}[scene];${barcode}[code];[scene][code]overlay`, "-frames:v", FRAME_COUNT,
    "-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-threads", 1, "-g", 2 * FRAME_RATE, "-b:v", "1500k", path,
  ]);
  return path;
}

/** Writes the video to output in real time, as an encoder does. Returns each frame's Unix time of output. */
export async function writeFrames(path, output) {
  const stream = await readFile(path);
  const outputTimes = [];
  const frameOffsets = [];
  for (let offset = 0; offset < stream.length; offset += PACKET_SIZE) {
    if (stream.readUInt16BE(offset + 1) === FRAME_START) frameOffsets.push(frameOffsets.length === 0 ? 0 : offset);
  }
  const startTime = performance.now();
  for (const [index, offset] of frameOffsets.entries()) {
    await setTimeout(Math.max(0, startTime + index * 1000 / FRAME_RATE - performance.now()));
    outputTimes.push(Date.now());
    output.write(stream.subarray(offset, frameOffsets[index + 1]));
  }
  return outputTimes;
}

/** Reads tile's barcode at each display refresh for durationMs. Returns when each index first appeared. */
export function watchBarcodes(tile, durationMs) {
  return tile.locator.locator("canvas").evaluate(async (canvas, { bitCount, cellSize, endTime }) => {
    const context = new OffscreenCanvas(bitCount, 1).getContext("2d", { willReadFrequently: true });
    context.imageSmoothingEnabled = false;
    const appearances = [];
    while (Date.now() < endTime) {
      await new Promise(requestAnimationFrame);
      context.drawImage(canvas, 0, 0, bitCount * cellSize, cellSize, 0, 0, bitCount, 1);
      const { data } = context.getImageData(0, 0, bitCount, 1);
      let index = 0;
      for (let bit = 0; bit < bitCount; bit++) index |= (data[4 * bit] >> 7) << bit;
      if (index !== appearances.at(-1)?.index) appearances.push({ index, time: Date.now() });
    }
    return appearances.slice(1);
  }, { ...BARCODE, endTime: Date.now() + durationMs });
}

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { runCommand } from "./cluster.js";

function encodeStream(path, { size, frameRate, kbps }) {
  return runCommand("ffmpeg", [
    "-y", "-f", "lavfi", "-i", `testsrc2=size=${size}:rate=${frameRate}:duration=12`, "-c:v", "libx264", "-preset", "veryfast", "-bf", 0,
    "-threads", 2, "-b:v", `${kbps}k`, "-x264-params", `keyint=${2 * frameRate}:scenecut=0:aud=1`, path,
  ]);
}

export const HD_STREAMS = { main: { size: "1280x720", frameRate: 30, kbps: 1500 }, low: { size: "640x360", frameRate: 15, kbps: 250 } };

export async function readScenario(name) {
  return JSON.parse(await readFile(new URL(`../../../scenarios/${name}.json`, import.meta.url)));
}

/** Writes the files from which the cluster's method startFleet adds emulated cameras. */
export function writeFleet(cluster, scenario, { main, low }) {
  const getPath = (name) => join(cluster.directory, name);
  return Promise.all([writeFile(getPath("fleet.json"), JSON.stringify(scenario)), encodeStream(getPath("main.h264"), main), encodeStream(getPath("low.h264"), low)]);
}

/** Starts cameraCount cameras on the links of the three-modems scenario, and returns their IDs. */
export async function startFleet(cluster, cameraCount, streams) {
  const scenario = await readScenario("three-modems");
  scenario.duration_s = 3600;
  scenario.cameras = [{ ...scenario.cameras[0], group: "fleet", count: cameraCount, low_bitrate_kbps: streams.low.kbps, low_fps: streams.low.frameRate }];
  Object.assign(scenario.viewers[0], { count: 1, feeds: 1 });
  await writeFleet(cluster, scenario, streams);
  await cluster.callMethod("startFleet");
  return (await cluster.requestJSON("GET", "/cameras?group=fleet")).cameras.map(({ id }) => id);
}

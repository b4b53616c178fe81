// Real encoders that send H.265 to an agent over each kind of source.
import { execFileSync, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { runCommand } from "./cluster.js";

/** CRA pictures with RASL pictures before them, as x265 makes by default. */
const X265_PARAMETERS = "log-level=none:pools=1:frame-threads=1:info=0:keyint=15:min-keyint=15:scenecut=0:b-adapt=0:bframes=3";
/** Debian 12's tools cannot publish enhanced RTMP. .ci/install-packages installs an ffmpeg that can, and GStreamer can from 1.28 on. */
const RTMP_PUBLISHERS = {
  ffmpeg: [fileURLToPath(new URL("../../../bin/ffmpeg-whip/bin/ffmpeg", import.meta.url))].find(existsSync),
  gstreamer: process.env.TEST_GST_LAUNCH_1_28,
};

/** Encodes a clip of 4 s with libx265. flags directly follow its parameters. */
export async function encodeH265Clip(path, flags = "") {
  const input = "-v error -f lavfi -i testsrc2=s=256x144:r=15:d=4 -c:v libx265 -preset ultrafast";
  await runCommand("ffmpeg", [...`${input} -x265-params ${X265_PARAMETERS}${flags}`.split(" "), path]);
  return path;
}

/** Returns the MD5 of each picture of a file, in presentation order. */
export async function hashPictures(path) {
  const { stdout, stderr } = await runCommand("ffmpeg", ["-v", "error", "-i", path, "-map", "0:v", "-fps_mode", "passthrough", "-f", "framemd5", "-"], { maxBuffer: 1 << 26 });
  return { hashes: stdout.match(/\b[0-9a-f]{32}$/gm) ?? [], errors: stderr };
}

async function allocatePort(isUDP) {
  const socket = isUDP ? createSocket("udp4").bind(0, "127.0.0.1") : createServer().listen(0, "127.0.0.1");
  await once(socket, "listening");
  const { port } = socket.address();
  await new Promise((resolve) => socket.close(resolve));
  return port;
}

/** Returns, by kind, the agent's source and the end of the command line with which each tool sends to it. */
async function listTransports(directory, tool, relayUrl) {
  const [srt, udp, rtmp] = await Promise.all([true, true, false].map(async (isUDP) => `127.0.0.1:${await allocatePort(isUDP)}`));
  const [rtsp, pipe, rawPipe] = [`${relayUrl}/${tool}`, join(directory, `${tool}-pipe`), join(directory, `${tool}-raw-pipe`)];
  execFileSync("mkfifo", [pipe, rawPipe]);
  const multiplexer = "mpegtsmux alignment=7";
  return {
    RTSP: { source: rtsp, ffmpeg: `-rtsp_transport tcp -f rtsp ${rtsp}`, gstreamer: `rtspclientsink protocols=tcp latency=0 location=${rtsp}` },
    SRT: { source: `srt://${srt}?mode=listener`, ffmpeg: `-f mpegts srt://${srt}`, gstreamer: `${multiplexer} ! srtsink sync=false uri=srt://${srt}` },
    UDP: {
      source: `udp://${udp}`,
      ffmpeg: `-f mpegts udp://${udp}?pkt_size=1316`,
      gstreamer: `${multiplexer} ! udpsink sync=false host=127.0.0.1 port=${udp.split(":")[1]}`,
    },
    "MPEG-TS pipe": { source: pipe, ffmpeg: `-flush_packets 1 -f mpegts ${pipe}`, gstreamer: `mpegtsmux ! filesink buffer-mode=unbuffered location=${pipe}` },
    "Annex B pipe": {
      source: rawPipe,
      ffmpeg: `-flush_packets 1 -f hevc ${rawPipe}`,
      gstreamer: `video/x-h265,stream-format=byte-stream ! filesink buffer-mode=unbuffered location=${rawPipe}`,
    },
    ...RTMP_PUBLISHERS[tool] && {
      RTMP: {
        source: `rtmp://${rtmp}/live/key`,
        ffmpeg: `-f flv rtmp://${rtmp}/live/key`,
        gstreamer: `flv.video eflvmux name=flv streamable=true video::flv-track-mode=multitrack ! rtmp2sink location=rtmp://${rtmp}/live/key`,
      },
    },
  };
}

/** Returns a GStreamer pipeline that encodes moving pictures with x265, up to the element that packages them. */
function buildEncoderPipeline(sourceOptions) {
  return `videotestsrc ${sourceOptions} pattern=zone-plate kx2=20 ky2=20 kt=1 ! video/x-raw,format=I420,width=256,height=144,framerate=15/1`
    + ` ! x265enc speed-preset=ultrafast key-int-max=15 option-string=${X265_PARAMETERS}:rc-lookahead=4`;
}

function startTool(t, program, commandLine) {
  const child = spawn(program, commandLine.split(" "), { stdio: ["ignore", "ignore", "inherit"] });
  t.after(() => child.kill("SIGKILL"));
  return child;
}

/**
 * Returns a source of each kind from each tool. referencePath has the pictures that it sends, in a loop unless it is live.
 * startEncoder, if the source has one, must be called once the agent listens.
 */
export async function listH265Sources(t, directory, relayUrl) {
  const [clip, main10Clip, gstreamerClip] = ["main.mp4", "main-10.mp4", "gstreamer.mp4"].map((name) => join(directory, name));
  await Promise.all([
    encodeH265Clip(clip),
    encodeH265Clip(main10Clip, " -pix_fmt yuv420p10le -tag:v hvc1"),
    runCommand("gst-launch-1.0", `-q ${buildEncoderPipeline("num-buffers=60")} ! h265parse ! mp4mux ! filesink location=${gstreamerClip}`.split(" ")),
  ]);
  const sources = [
    { name: "ffmpeg MP4", flags: ["--source", main10Clip, "--loop"], referencePath: main10Clip },
    { name: "gstreamer MP4", flags: ["--source", gstreamerClip, "--loop"], referencePath: gstreamerClip },
  ];
  for (const [kind, { source, ffmpeg }] of Object.entries(await listTransports(directory, "ffmpeg", relayUrl))) {
    const program = kind === "RTMP" ? RTMP_PUBLISHERS.ffmpeg : "ffmpeg";
    const startEncoder = () => startTool(t, program, `-v error -y -re -stream_loop -1 -i ${clip} -c copy -muxdelay 0 ${ffmpeg}`);
    sources.push({ name: `ffmpeg ${kind}`, flags: ["--source", source], referencePath: clip, startEncoder });
  }
  for (const [kind, { source, gstreamer }] of Object.entries(await listTransports(directory, "gstreamer", relayUrl))) {
    const referencePath = join(directory, `gstreamer-${sources.length}.h265`);
    const encoder = `${buildEncoderPipeline("is-live=true")} ! tee name=copy ! queue ! filesink buffer-mode=unbuffered location=${referencePath} copy. ! queue`;
    const startEncoder = () => {
      if (kind !== "RTMP") return startTool(t, "gst-launch-1.0", `-q ${encoder} ! h265parse config-interval=-1 ! ${gstreamer}`);
      // conda-forge's GStreamer has no x265enc.
      const receiver = `-q fdsrc ! tsdemux latency=0 ! h265parse ! ${gstreamer} sync=false`;
      const publisher = spawn(RTMP_PUBLISHERS.gstreamer, receiver.split(" "), { stdio: ["pipe", "ignore", "inherit"] });
      const child = spawn("gst-launch-1.0", `-q ${encoder} ! h265parse config-interval=-1 ! mpegtsmux ! fdsink`.split(" "), { stdio: ["ignore", publisher.stdin, "inherit"] });
      t.after(() => [child, publisher].forEach((started) => started.kill("SIGKILL")));
      return child;
    };
    sources.push({ name: `gstreamer ${kind}`, flags: ["--source", source], referencePath, startEncoder, isLive: true });
  }
  return sources;
}

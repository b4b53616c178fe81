// A worker decodes and draws the feeds of several players, off the page's main thread.
import { UnsupportedH265Error } from "./decoder.js";
import { LivePipeline } from "./live-pipeline.js";
import { Renderer } from "./renderer.js";
import { ReplayPipeline } from "./replay-pipeline.js";

/**
 * @typedef {{type: "start", generation: number, position?: number}
 *   | {type: "frame", frame: import("../stream/records.js").Frame}
 *   | {type: "position", position: number}
 *   | {type: "snapshot", replyPort: MessagePort}
 *   | {type: "close"}} PlayerCommand
 * @typedef {{generation: number, picture?: import("../stream/records.js").Picture, error?: string, isH265Unsupported?: boolean}} PlayerReport
 */

self.onmessage = (/** @type {MessageEvent<OffscreenCanvas>} */ { data: canvas, ports: [port] }) => {
  const renderer = new Renderer(canvas);
  /** @type {LivePipeline | ReplayPipeline | undefined} */
  let pipeline;

  /** @param {{generation: number, position?: number}} command */
  const startPipeline = ({ generation, position }) => {
    /** @param {unknown} error */
    const onError = (error) => port.postMessage({ generation, error: String(error), isH265Unsupported: error instanceof UnsupportedH265Error });
    renderer.onDrawn = (picture) => port.postMessage({ generation, picture });
    return position === undefined ? new LivePipeline(renderer, onError) : new ReplayPipeline(renderer, onError, position);
  };

  port.onmessage = (/** @type {MessageEvent<PlayerCommand>} */ { data: command }) => {
    if (command.type === "frame") {
      pipeline?.addFrame(command.frame);
    } else if (command.type === "position") {
      if (pipeline instanceof ReplayPipeline) pipeline.setPosition(command.position);
    } else if (command.type === "snapshot") {
      const picture = renderer.drawnPicture; // createImageBitmap copies the canvas before it returns.
      createImageBitmap(canvas).then((image) => command.replyPort.postMessage({ image, picture }, [image]), () => command.replyPort.postMessage(undefined));
    } else {
      pipeline?.close();
      renderer.discardPending();
      if (command.type === "start") pipeline = startPipeline(command);
      else port.close();
    }
  };
};

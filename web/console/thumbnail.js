import { createElement, setText } from "../lib/dom.js";
import { formatTime } from "../lib/format.js";
import { sendRequest } from "../lib/request.js";
import { DECODABLE_CODECS } from "../player/codecs.js";
import { Decoder } from "../player/decoder.js";
import { Renderer } from "../player/renderer.js";
import { parseFrame, RecordParser } from "../stream/records.js";

const RECORD_FRAME = 1;
const REQUEST_TIMEOUT_MS = 5000;
/** A pointer that only crosses the timeline requests nothing. */
const START_DELAY_MS = 120;

/** The recorded keyframe at the pointer's time on the timeline. One request runs at a time, and the next is for the latest time. */
export class Thumbnail {
  #canvas = createElement("canvas");
  #caption = createElement("figcaption");
  element = createElement("figure", { className: "timeline-thumbnail", hidden: true }, this.#canvas, this.#caption);
  /** @type {{cameraId: number, time: number} | undefined} */
  #target;
  #isLoading = false;

  /**
   * @param {number} cameraId
   * @param {number} time Unix milliseconds.
   * @param {number} share The pointer's position across the timeline, from 0 to 1.
   */
  show(cameraId, time, share) {
    this.#target = { cameraId, time };
    this.element.style.setProperty("--share", String(share));
    if (this.#isLoading) return;
    this.#isLoading = true;
    setTimeout(() => this.#followTarget(), this.element.hidden ? START_DELAY_MS : 0);
  }

  hide() {
    this.#target = undefined;
    this.element.hidden = true;
  }

  async #followTarget() {
    for (let loaded; this.#target && this.#target !== loaded;) {
      const { cameraId, time } = loaded = this.#target;
      const decoded = await loadKeyframe(cameraId, time).catch(() => undefined); // The timeline reports a node's failure.
      if (decoded && this.#target?.cameraId === cameraId) {
        new Renderer(this.#canvas).drawPicture(decoded);
        setText(this.#caption, formatTime(decoded.picture.time));
      }
      decoded?.image.close();
      this.element.hidden = !decoded || this.#target?.cameraId !== cameraId;
    }
    this.#isLoading = false;
  }
}

/**
 * Returns undefined if there is no intact picture, as with intra refresh.
 * @param {number} cameraId
 * @param {number} time
 */
async function loadKeyframe(cameraId, time) {
  const response = await sendRequest("GET", `/cameras/${cameraId}/thumbnail?time=${new Date(time).toISOString()}`, undefined,
    AbortSignal.timeout(REQUEST_TIMEOUT_MS), { accept: `application/vnd.fieldcam.replay.v1; codecs=${DECODABLE_CODECS.join("+")}` });
  const record = [...new RecordParser().parseChunk(new Uint8Array(await response.arrayBuffer()))].find(({ type }) => type === RECORD_FRAME);
  if (!record) return undefined;
  /** @type {import("../player/decoder.js").DecodedPicture | undefined} */
  let result;
  const decoder = new Decoder({ onPicture: (decoded) => (result = decoded), onError: () => {} });
  decoder.decodeFrame(parseFrame(record.body, 0));
  await decoder.flush().finally(() => decoder.reset());
  return result;
}

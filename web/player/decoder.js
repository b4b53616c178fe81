import { convertToAnnexB } from "./h264.js";

/** @import { Frame, Picture } from "../stream/records.js" */
/** @typedef {{image: VideoFrame, picture: Picture}} DecodedPicture Its holder must close the image. */

/** Limits the entries of frames for which the decoder never gives a picture. */
const MAX_PENDING_PICTURES = 4096;

/** A VideoDecoder that recovers at the next keyframe from errors and from being reclaimed. */
export class Decoder {
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #codec = "";
  /** @type {Map<number, Picture>} By chunk timestamp. B-frames come out in another order. */
  #pendingPictures = new Map();
  #listener;

  /** @param {{onPicture: (decoded: DecodedPicture) => void, onError: (error: unknown) => void, onDequeue?: () => void}} listener */
  constructor(listener) {
    this.#listener = listener;
  }

  /** The number of frames that wait to be decoded. */
  get queueSize() {
    return this.#decoder?.decodeQueueSize ?? 0;
  }

  /** @param {Frame} frame A keyframe, or the successor of the previous frame. */
  decodeFrame({ payload, isKeyframe, picture }) {
    try {
      const codec = convertToAnnexB(payload);
      if (isKeyframe && codec && (codec !== this.#codec || this.#decoder?.state !== "configured")) this.#configure(codec);
      if (this.#decoder?.state !== "configured") return;
      const timestamp = Math.round(picture.time * 1000);
      this.#pendingPictures.set(timestamp, picture);
      if (this.#pendingPictures.size > MAX_PENDING_PICTURES) {
        const [oldestTimestamp] = this.#pendingPictures.keys();
        this.#pendingPictures.delete(oldestTimestamp);
      }
      this.#decoder.decode(new EncodedVideoChunk({ type: isKeyframe ? "key" : "delta", timestamp, data: payload }));
    } catch (error) {
      this.reset();
      this.#listener.onError(error);
    }
  }

  /** Discards queued frames and frees the decoder. Decoding resumes at the next keyframe. */
  reset() {
    if (this.#decoder?.state !== "closed") this.#decoder?.close();
    this.#decoder = undefined;
    this.#pendingPictures.clear();
  }

  /** @param {string} codec */
  #configure(codec) {
    // A working decoder is kept, so that it outputs the frames that it has queued.
    if (this.#decoder?.state !== "configured") {
      this.reset();
      this.#decoder = new VideoDecoder({ output: (image) => this.#handleOutput(image), error: this.#listener.onError });
      this.#decoder.ondequeue = this.#listener.onDequeue ?? null;
    }
    this.#codec = codec;
    this.#decoder.configure({ codec, optimizeForLatency: true });
  }

  /** @param {VideoFrame} image */
  #handleOutput(image) {
    const picture = this.#pendingPictures.get(image.timestamp);
    this.#pendingPictures.delete(image.timestamp);
    if (picture && !picture.isHidden) this.#listener.onPicture({ image, picture });
    else image.close();
  }
}

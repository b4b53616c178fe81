import { listPrimerFrames } from "./h264.js";
import { convertToAnnexB } from "./nal.js";

/** @import { Frame, Picture } from "../stream/records.js" */
/** @typedef {{image: VideoFrame, picture: Picture}} DecodedPicture Its holder must close the image. */

/** Limits the entries of frames for which the decoder never gives a picture. */
const MAX_PENDING_PICTURES = 4096;

/** The browser has no decoder for a stream of H.265, such as one in Main 10 or above its largest size. */
export class UnsupportedH265Error extends Error {}

/** A VideoDecoder that recovers at the next keyframe from errors and from being reclaimed. It outputs only intact pictures. */
export class Decoder {
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #codec = "";
  /** The latest codec string with which the decoder has output a picture. */
  #provenCodec = "";
  /** @type {Map<number, Picture>} By chunk timestamp. B-frames come out in another order. */
  #pendingPictures = new Map();
  #listener;
  /** Of the keyframe at which decoding started, until the next. The pictures that refer to earlier ones are not decoded. */
  #entryTime = -Infinity;
  /** @type {Frame[]} The start of an open GOP, whose primer depends on the next reference picture. */
  #heldFrames = [];
  /** Of the picture that completed an intra refresh. B-frames before it refer to incomplete pictures. */
  #recoveryTime = -Infinity;
  /** The reference pictures that an intra refresh still takes. */
  #recoveryCount = 0;
  /** @type {import("./nal.js").Orientation | undefined} */
  #orientation;

  /** @param {{onPicture: (decoded: DecodedPicture) => void, onError: (error: unknown) => void, onDequeue?: () => void}} listener */
  constructor(listener) {
    this.#listener = listener;
  }

  /** The number of frames that wait to be decoded. */
  get queueSize() {
    return this.#decoder?.decodeQueueSize ?? 0;
  }

  /** @param {Frame} frame A keyframe, or the successor of the previous frame. */
  decodeFrame(frame) {
    const { isKeyframe, coding, picture } = frame;
    try {
      if (coding.isH265 ? coding.refersBeforeKeyframe && this.#entryTime > -Infinity : !isKeyframe && picture.time < this.#entryTime) return;
      if (this.#heldFrames.length > 0 && (coding.isReference || isKeyframe)) this.#startDecoding(isKeyframe ? undefined : frame.payload);
      if (isKeyframe) this.#decodeKeyframe(frame);
      else if (this.#heldFrames.length > 0) this.#heldFrames.push(frame);
      else this.#submitFrame(frame, false);
    } catch (error) {
      this.reset();
      this.#reportError(error);
    }
  }

  /** Resolves once every frame so far is output. The next one must be a keyframe that starts a run. */
  async flush() {
    if (this.#heldFrames.length > 0) this.#startDecoding();
    await this.#decoder?.flush();
  }

  /** Discards queued frames and frees the decoder. Decoding resumes at the next keyframe. */
  reset() {
    if (this.#decoder?.state !== "closed") this.#decoder?.close();
    this.#decoder = undefined;
    this.#heldFrames = [];
    this.#pendingPictures.clear();
  }

  /** @param {Frame} frame */
  #decodeKeyframe(frame) {
    const { codec, isBrokenLink, isH265, isIdr, recoveryCount } = frame.coding;
    const isContinuation = !frame.startsRun && !isBrokenLink && codec === this.#codec && this.#decoder?.state === "configured";
    this.#entryTime = isContinuation || (isIdr && !isH265) ? -Infinity : frame.picture.time;
    if (isContinuation) return this.#submitFrame(frame, false);
    this.#heldFrames = [frame];
    if (isH265 || isIdr || recoveryCount) this.#startDecoding();
  }

  /** @param {Uint8Array} [nextReference] */
  #startDecoding(nextReference) {
    const frames = this.#heldFrames.splice(0);
    const [{ payload, coding, picture }] = frames;
    if (!coding.codec) return;
    // Hardware decoders differ in how they treat the gaps in frame numbers around a primer.
    const needsPrimer = !coding.isIdr && !coding.isH265;
    this.#configure(coding.codec, needsPrimer ? "prefer-software" : "no-preference");
    const primer = needsPrimer ? listPrimerFrames(payload, nextReference) : [];
    primer.forEach((data, index) => this.#submitChunk(data, Math.round(picture.time * 1000) - primer.length + index, index === 0));
    frames.forEach((frame, index) => this.#submitFrame(frame, index === 0));
  }

  /**
   * @param {Frame} frame
   * @param {boolean} isEntry
   */
  #submitFrame(frame, isEntry) {
    if (this.#decoder?.state !== "configured") return;
    const { payload, isKeyframe, coding, picture } = frame;
    const timestamp = Math.round(picture.time * 1000);
    if (isKeyframe || coding.orientation) this.#orientation = coding.orientation;
    if (this.#trackRecovery(frame, isEntry) && !picture.isHidden) this.#addPendingPicture(timestamp, picture);
    this.#submitChunk(convertToAnnexB(payload), timestamp, coding.isIdr || (coding.isH265 && isEntry));
  }

  /**
   * Returns whether the decoder has every reference of the next frame.
   * @param {Frame} frame
   * @param {boolean} isEntry
   */
  #trackRecovery({ coding, isKeyframe, picture }, isEntry) {
    if (isKeyframe) this.#recoveryTime = -Infinity;
    if (coding.isIdr) this.#recoveryCount = 0;
    else if (isEntry) this.#recoveryCount = coding.recoveryCount ?? 0;
    else if (coding.isReference && --this.#recoveryCount === 0) this.#recoveryTime = picture.time;
    return this.#recoveryCount <= 0 && picture.time >= this.#recoveryTime;
  }

  /**
   * @param {number} timestamp
   * @param {Picture} picture
   */
  #addPendingPicture(timestamp, picture) {
    this.#pendingPictures.set(timestamp, { ...picture, orientation: this.#orientation });
    if (this.#pendingPictures.size > MAX_PENDING_PICTURES) {
      const [oldestTimestamp] = this.#pendingPictures.keys();
      this.#pendingPictures.delete(oldestTimestamp);
    }
  }

  /**
   * @param {Uint8Array} data
   * @param {number} timestamp
   * @param {boolean | undefined} isKey
   */
  #submitChunk(data, timestamp, isKey) {
    this.#decoder?.decode(new EncodedVideoChunk({ type: isKey ? "key" : "delta", timestamp, data }));
  }

  /**
   * @param {string} codec
   * @param {HardwareAcceleration} hardwareAcceleration
   */
  #configure(codec, hardwareAcceleration) {
    // A working decoder is kept, so that it outputs the frames that it has queued.
    if (this.#decoder?.state === "configured") {
      this.#decoder.flush().catch(() => {}); // Firefox would drop the pictures that wait for reordering. The listener gets any error.
    } else {
      this.reset();
      this.#decoder = new VideoDecoder({ output: (image) => this.#handleOutput(image), error: (error) => this.#reportError(error) });
      this.#decoder.ondequeue = this.#listener.onDequeue ?? null;
    }
    this.#codec = codec;
    this.#decoder.configure({ codec, hardwareAcceleration, optimizeForLatency: true });
  }

  /** @param {unknown} error */
  #reportError(error) {
    // Browsers differ in the error with which they refuse a configuration. QuotaExceededError only reclaims an idle decoder.
    const isReclaimed = error instanceof DOMException && error.name === "QuotaExceededError";
    const isUnsupportedH265 = this.#codec.startsWith("hev1") && this.#codec !== this.#provenCodec && !isReclaimed;
    this.#listener.onError(isUnsupportedH265 ? new UnsupportedH265Error(this.#codec) : error);
  }

  /** @param {VideoFrame} image */
  #handleOutput(image) {
    this.#provenCodec = this.#codec;
    const picture = this.#pendingPictures.get(image.timestamp);
    this.#pendingPictures.delete(image.timestamp);
    if (picture) this.#listener.onPicture({ image, picture });
    else image.close();
  }
}

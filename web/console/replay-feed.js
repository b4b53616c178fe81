import { getClusterTime, readClock } from "../lib/clock.js";
import { AudioPlayer } from "../player/audio-player.js";
import { SpeechPlayer } from "../player/speech-player.js";
import { findEntryIndex, FrameBuffer } from "../stream/frame-buffer.js";
import { COMMIT_MARGIN_MS, REORDER_MARGIN_MS, ReplayReader } from "../stream/replay-reader.js";
import { describeDecodingError, describeSound, MAX_KEYFRAME_AGE_MS, RECORDING_STATE_LABELS, UNSUPPORTED_CODEC_MESSAGE } from "./feeds.js";

/** @import { Frame } from "../stream/records.js" */

/** A replayed picture that is this much before the position gets a warning. */
export const MAX_REPLAY_LAG_MS = 1500;
/** A seek that is faster than this shows no warning in between. */
const SEEK_WARNING_DELAY_MS = 300;
/** The player gets frames only this far past the position, so that late footage can still go before the others. */
const SUBMIT_AHEAD_MS = 600;
/** A decoder may need this many further frames before it outputs a picture. */
const REORDER_FRAME_COUNT = 17;
/** @type {Record<string, string>} */
const GAP_LABELS = {
  ...RECORDING_STATE_LABELS,
  low_rate: "",
  no_reference: "Earlier frames that this picture needs are missing",
  unsupported_codec: UNSUPPORTED_CODEC_MESSAGE,
};

/** A tile's recorded pictures and sound. */
export class ReplayFeed {
  #model;
  #cameraId;
  #player;
  #reader;
  /** Near the present, a live subscription supplies the frames that are not on the disks yet. A feed of keyframes can wait for those. */
  #subscription;
  #buffer = new FrameBuffer();
  /** @type {Frame[]} The buffer's video. */
  #videoFrames = [];
  /** @type {bigint[]} The frames that the player has been given, from the keyframe of the position on. */
  #submitted = [];
  /** @type {AudioPlayer | undefined} */
  #audio;
  /** @type {SpeechPlayer | undefined} */
  #speech;
  #audioSubmittedUntil = -Infinity;
  #startedAt = readClock();

  /**
   * @param {import("./tile-feed.js").FeedModel} model
   * @param {number} cameraId
   * @param {import("../player/player.js").Player} player
   * @param {boolean} isKeyframesOnly
   */
  constructor(model, cameraId, player, isKeyframesOnly) {
    this.isKeyframesOnly = isKeyframesOnly;
    this.#model = model;
    this.#cameraId = cameraId;
    this.#player = player;
    this.#restartPlayer();
    this.#reader = this.#openReader();
    if (this.#isNearPresent() && !isKeyframesOnly) this.#subscription = model.viewer?.subscribe(cameraId, (frame) => this.#addFrames([frame]));
    if (this.#subscription) model.viewer?.setOptions(this.#subscription, { codecs: player.codecs });
    player.onCodecsChange = () => this.#followCodecs();
  }

  /** @param {import("./feeds.js").FeedOptions} options */
  followPlayback({ isAudible }) {
    const { playback, viewer } = this.#model;
    const hasAudio = isAudible && playback.speed === 1;
    if (hasAudio !== (this.#audio !== undefined)) {
      this.#audio?.close();
      this.#speech?.close();
      const readTime = () => (playback.isPaused ? undefined : playback.position);
      this.#audio = hasAudio ? new AudioPlayer(readTime) : undefined;
      this.#speech = hasAudio ? new SpeechPlayer(readTime) : undefined;
      this.#audioSubmittedUntil = -Infinity;
      this.#reader.close();
      this.#reader = this.#openReader();
      if (this.#subscription) viewer?.setOptions(this.#subscription, { hasAudio });
    }
    this.#reader.position = playback.getTime();
    this.#player.setPosition(playback.getTime());
    this.#submitVideo();
    this.#submitAudio();
    this.#speech?.addRecords(this.#buffer.speechFrames);
  }

  /** @returns {import("./feeds.js").FeedStatus} */
  getStatus() {
    const { playback } = this.#model;
    const { errorMessage } = this.#reader;
    const [gapReason = "", audioGapReason] = ["video", "audio"].map((track) => this.#reader.getGapReason(track));
    const lag = playback.getTime() - (this.#player.picture?.time ?? -Infinity);
    const cause = GAP_LABELS[gapReason] || errorMessage || describeDecodingError(this.#player);
    const isSeeking = readClock() - this.#startedAt <= SEEK_WARNING_DELAY_MS;
    const isLate = !isSeeking && lag > (this.isKeyframesOnly ? MAX_KEYFRAME_AGE_MS : MAX_REPLAY_LAG_MS) * (cause ? 1 : Math.max(playback.speed, 1));
    // Near the present the live subscription has sound that the disks lack.
    const sound = audioGapReason && !this.#audio?.isPlaying ? `No sound: ${RECORDING_STATE_LABELS[audioGapReason]} · ` : describeSound(this.#audio);
    const isMuted = playback.audibleId === this.#cameraId && playback.speed !== 1;
    const detail = playback.isPaused ? "Paused" : `${isMuted ? "No sound at " : this.#speech?.isPlaying ? "Dispatcher talking · " : sound}${playback.speed}× speed`;
    return { mark: "replay", warning: isLate ? cause || "Loading the recording" : "", detail, isKeyframesOnly: this.isKeyframesOnly };
  }

  close() {
    this.#player.onCodecsChange = undefined;
    this.#reader.close();
    this.#audio?.close();
    this.#speech?.close();
    if (this.#subscription) this.#model.viewer?.unsubscribe(this.#subscription);
  }

  /** Reads the footage again, without the frames that the player cannot decode. */
  #followCodecs() {
    if (this.#subscription) this.#model.viewer?.setOptions(this.#subscription, { codecs: this.#player.codecs });
    this.#buffer = new FrameBuffer();
    this.#videoFrames = [];
    this.#restartPlayer();
    this.#reader.close();
    this.#reader = this.#openReader();
  }

  #isNearPresent() {
    return Math.abs(getClusterTime() - this.#model.playback.getTime()) < COMMIT_MARGIN_MS;
  }

  #openReader() {
    return new ReplayReader({
      cameraId: this.#cameraId,
      position: this.#model.playback.getTime(),
      hasAudio: this.#audio !== undefined,
      codecs: this.#player.codecs,
      isKeyframesOnly: this.isKeyframesOnly,
      period: this.#model.playback.period,
      onFrames: (frames) => this.#addFrames(frames),
    });
  }

  /** The picture on screen stays if it still fits the position, as after a pause or a step. */
  #restartPlayer() {
    const position = this.#model.playback.getTime();
    const keepsPicture = Math.abs(position - (this.#player.picture?.time ?? Infinity)) < MAX_REPLAY_LAG_MS;
    this.#player.start(position, keepsPicture);
    this.#submitted = [];
  }

  /** @param {Frame[]} frames */
  #addFrames(frames) {
    if (this.#subscription && !this.#isNearPresent()) this.#model.viewer?.unsubscribe(this.#subscription);
    for (const frame of frames) if (!frame.coding.isH265 || this.#player.codecs.includes("h265")) this.#buffer.addFrame(frame);
    this.#buffer.dropBefore(this.#model.playback.getTime() - REORDER_MARGIN_MS);
    this.#videoFrames = this.#buffer.listVideoFrames();
    this.#submitVideo();
  }

  /** Gives the player the next frames. It starts again if footage has arrived that belongs among those it has. */
  #submitVideo() {
    const position = this.#model.playback.getTime();
    /** @param {number} time */
    const findIndexAt = (time) => this.#videoFrames.findLastIndex(({ picture }) => !picture.isHidden && picture.time <= time);
    const entryIndex = findEntryIndex(this.#videoFrames, findIndexAt(position - REORDER_MARGIN_MS));
    const endIndex = findIndexAt(position + SUBMIT_AHEAD_MS) + 1 + REORDER_FRAME_COUNT;
    const needed = this.#videoFrames.slice(entryIndex, endIndex);
    const startIndex = this.#submitted.indexOf(needed[0]?.sequence);
    this.#submitted = startIndex < 0 ? this.#submitted : this.#submitted.slice(startIndex);
    if (this.#submitted.some((sequence, index) => sequence !== needed[index]?.sequence)) this.#restartPlayer();
    for (const frame of needed.slice(this.#submitted.length)) {
      this.#submitted.push(frame.sequence);
      this.#player.addFrame({ ...frame, payload: frame.payload.slice() });
    }
  }

  #submitAudio() {
    const end = this.#model.playback.getTime() + SUBMIT_AHEAD_MS;
    for (const { picture: { time }, payload } of this.#buffer.audioFrames) {
      if (time <= this.#audioSubmittedUntil || time > end) continue;
      this.#audio?.addPacket(time, payload);
      this.#audioSubmittedUntil = time;
    }
  }
}

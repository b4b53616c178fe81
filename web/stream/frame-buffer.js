/** @import { Frame } from "./records.js" */

const COUNTER_BITS = 32n;

/**
 * Sequences order the frames of one agent run. A run that was offline gets its sequences after a later one.
 * @param {Frame} first
 * @param {Frame} second
 */
function precedesFrame(first, second) {
  const isSameRun = first.sequence >> COUNTER_BITS === second.sequence >> COUNTER_BITS;
  return isSameRun ? first.sequence < second.sequence : first.picture.time < second.picture.time;
}

/**
 * Splits the decodable video of one series into runs without a missing picture. Each starts with a keyframe.
 * @param {Frame[]} frames
 */
function listDecodableRuns(frames) {
  /** @type {Frame[][]} */
  const runs = [];
  let isDecodable = false;
  let hasJump = false;
  let hasPreviousGOP = false;
  for (const [index, frame] of frames.entries()) {
    hasJump ||= frame.sequence - 1n !== frames[index - 1]?.sequence;
    if (!frame.isVideo) continue;
    /** @type {boolean} */
    const continuesRun = isDecodable && !frame.isDamaged && (!hasJump || frame.isContinuous);
    if (frame.isKeyframe) hasPreviousGOP = continuesRun && !frame.coding.isBrokenLink;
    if (!continuesRun && frame.isKeyframe) runs.push([frame]);
    else if (continuesRun && (hasPreviousGOP || !frame.coding.refersBeforeKeyframe)) runs.at(-1)?.push(frame);
    isDecodable = continuesRun || frame.isKeyframe;
    hasJump = false;
  }
  return runs;
}

/**
 * Returns the index of the last keyframe from which the frame at index decodes intact, or else of the first frame of
 * its run. With intra refresh, and for the leading pictures of an open GOP, that is not the nearest keyframe.
 * @param {Frame[]} frames
 * @param {number} index
 */
export function findEntryIndex(frames, index) {
  for (let entryIndex = index, referenceCount = 0; entryIndex > 0; entryIndex--) {
    const { isKeyframe, startsRun, picture, coding: { isIdr, isReference, recoveryCount = 0 } } = frames[entryIndex];
    const isLeading = !isIdr && frames[index].picture.time < picture.time;
    if (startsRun || (isKeyframe && !isLeading && recoveryCount <= referenceCount)) return entryIndex;
    if (isReference) referenceCount++;
  }
  return 0;
}

/** @param {Frame[]} run */
function markStart(run) {
  return run.map((frame, index) => (index === 0 ? { ...frame, startsRun: true } : frame));
}

/**
 * Returns the frames of run that show its pictures between two times, after the hidden ones that they depend on.
 * @param {Frame[]} run
 * @param {number} start
 * @param {number} end
 */
function sliceRun(run, start, end) {
  const isShown = (/** @type {Frame} */ { picture }) => start < picture.time && picture.time < end;
  const firstIndex = run.findIndex(isShown);
  if (firstIndex < 0) return [];
  return run.slice(findEntryIndex(run, firstIndex), run.findLastIndex(isShown) + 1)
    .map((frame) => (isShown(frame) ? frame : { ...frame, picture: { ...frame.picture, isHidden: true } }));
}

/** The frames of one camera around a replay position. They may arrive in any order, and more than once. */
export class FrameBuffer {
  /** @type {Record<string, Frame[]>} By the first track of their series. */
  #frames = { video: [], low_video: [], audio: [], speech: [] };

  get audioFrames() {
    return this.#frames.audio;
  }

  get speechFrames() {
    return this.#frames.speech;
  }

  /** @param {Frame} frame */
  addFrame(frame) {
    const frames = this.#frames[frame.track === "position" ? "video" : frame.track] ?? [];
    const index = frames.findLastIndex((other) => precedesFrame(other, frame)) + 1;
    if (frames[index]?.sequence !== frame.sequence) frames.splice(index, 0, frame);
  }

  /** @param {number} time Frames that nothing from this time on depends on are dropped. */
  dropBefore(time) {
    for (const frames of Object.values(this.#frames)) {
      frames.splice(0, findEntryIndex(frames, frames.findLastIndex(({ picture }) => picture.time <= time)));
    }
  }

  /** Returns the video in decoding order: the main video, and the low rate wherever that is missing. */
  listVideoFrames() {
    const lowRuns = listDecodableRuns(this.#frames.low_video);
    let coveredUntil = -Infinity;
    return [...listDecodableRuns(this.#frames.video), []].flatMap((mainRun) => {
      const substitutes = lowRuns.map((run) => sliceRun(run, coveredUntil, mainRun[0]?.picture.time ?? Infinity));
      coveredUntil = mainRun.reduce((time, { picture }) => Math.max(time, picture.time), coveredUntil);
      return [...substitutes, mainRun].flatMap(markStart);
    });
  }
}

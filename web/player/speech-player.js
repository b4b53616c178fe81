// Plays the speech track of a replay. docs/talk.md gives the layout of its frames.
import { AudioPlayer } from "./audio-player.js";

const RECORD_HEADER_SIZE = 10;
const PACKET_HEADER_SIZE = 4;
/** The header of an audio frame in mono Opus at 48,000 Hz. */
const OPUS_HEADER = [2, 1, 0x00, 0xbb, 0x80, 0];

/** Plays what a unit heard of its dispatchers, beside the camera's own sound. */
export class SpeechPlayer extends AudioPlayer {
  #submittedUntil = -Infinity;

  /** @param {import("../stream/records.js").Frame[]} frames They may include those of earlier calls. */
  addRecords(frames) {
    for (const { picture: { time }, payload } of frames) {
      if (time <= this.#submittedUntil) continue;
      this.#submittedUntil = time;
      const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
      for (let offset = RECORD_HEADER_SIZE + payload[RECORD_HEADER_SIZE - 1]; offset + PACKET_HEADER_SIZE <= payload.length;) {
        const end = offset + PACKET_HEADER_SIZE + view.getUint16(offset + 2);
        this.addPacket(time + view.getUint16(offset), Uint8Array.of(...OPUS_HEADER, ...payload.subarray(offset + PACKET_HEADER_SIZE, end)));
        offset = end;
      }
    }
  }
}

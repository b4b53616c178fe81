import { readClock } from "../lib/clock.js";
import { learnAddresses } from "../lib/request.js";
import { DECODABLE_CODECS } from "../player/codecs.js";
import { LiveSocket } from "./live-socket.js";
import { parseFrame, parseJSON, RecordParser } from "./records.js";
import { RECENT_MS, RECORD_ACK_REQUEST, RECORD_NOTICE } from "./standby-socket.js";

const RECORD_FRAME = 1;
const ENVELOPE_SIZE = 24;
const SERIES_SHIFT = 62n;
const SERIES_COUNT = 4;
const DEFAULT_SOURCE_DELAY_MS = 300;

/** @typedef {{hasAudio: boolean, isDecoderLimited: boolean, isKeyframesOnly: boolean, codecs: string[]}} Options */

/**
 * @typedef {object} Subscription One feed. It lasts across reconnections.
 * @property {number} id
 * @property {number} cameraId
 * @property {(frame: import("./records.js").Frame) => void} onFrame Gets the frames that are decodable.
 * @property {Options} options
 * @property {{lastSequence: bigint, isDecodable: boolean}[]} series By the top two bits of a sequence.
 * @property {boolean} isOnLowRate
 * @property {number} gapCount Of the main video, and of the low rate while it is shown.
 * @property {number} sourceDelayMs
 * @property {boolean} isOffline
 * @property {boolean} [hasUnsupportedCodec] The node withholds the main video, because options.codecs lacks its codec.
 * @property {string} [bandwidthLimit] "keyframes" or "refused" while the node lacks the bandwidth for this feed.
 * @property {string} endReason Why the node refused or ended the subscription, or empty.
 */

/** The browser's side of docs/viewer-protocol.md: all live feeds of a page, over one socket. */
export class LiveViewer {
  /** @type {Map<number, Subscription>} */
  #subscriptions = new Map();
  /** @type {Map<number, number>} The highest epoch received of each camera. */
  #epochs = new Map();
  #lastSubscriptionId = 0;
  #lastFrameAt = -Infinity;
  #parser = new RecordParser();
  #socket = new LiveSocket({
    onPrimaryLate: () => {
      if (performance.now() - this.#lastFrameAt > RECENT_MS) this.#socket.changeNode();
    },
    onOpen: (standby) => {
      this.#parser = standby?.parser ?? new RecordParser();
      for (const subscription of this.#subscriptions.values()) this.#sendSubscribe(subscription);
    },
    onMessage: (message) => {
      for (const { type, body } of this.#parser.parseChunk(message)) {
        if (type === RECORD_FRAME) this.#handleFrame(body);
        else if (type === RECORD_NOTICE) this.#handleNotice(parseJSON(body));
        else if (type === RECORD_ACK_REQUEST) this.#socket.sendRequest({ type: "ack" });
      }
    },
  });

  /**
   * @param {number} cameraId
   * @param {Subscription["onFrame"]} onFrame
   * @returns {Subscription}
   */
  subscribe(cameraId, onFrame) {
    const id = ++this.#lastSubscriptionId;
    const subscription = {
      id,
      cameraId,
      onFrame,
      options: { hasAudio: false, isDecoderLimited: false, isKeyframesOnly: false, codecs: DECODABLE_CODECS },
      series: Array.from({ length: SERIES_COUNT }, () => ({ lastSequence: 0n, isDecodable: false })),
      isOnLowRate: false,
      gapCount: 0,
      sourceDelayMs: DEFAULT_SOURCE_DELAY_MS,
      isOffline: false,
      endReason: "",
    };
    this.#subscriptions.set(id, subscription);
    this.#sendSubscribe(subscription);
    return subscription;
  }

  /** @param {Subscription} subscription */
  unsubscribe({ id }) {
    if (this.#subscriptions.delete(id)) this.#socket.sendRequest({ type: "unsubscribe", subscription: id });
  }

  /**
   * @param {Subscription} subscription
   * @param {Partial<Options>} changes
   */
  setOptions(subscription, changes) {
    const previous = subscription.options;
    const options = { ...previous, ...changes };
    if (JSON.stringify(options) === JSON.stringify(previous)) return;
    subscription.options = options;
    this.#sendFeedRequest("update", subscription);
  }

  /** @param {Subscription} subscription */
  #sendSubscribe(subscription) {
    subscription.isOffline = subscription.hasUnsupportedCodec = false;
    subscription.bandwidthLimit = undefined;
    subscription.sourceDelayMs = DEFAULT_SOURCE_DELAY_MS;
    this.#sendFeedRequest("subscribe", subscription);
  }

  /**
   * @param {"subscribe" | "update"} type
   * @param {Subscription} subscription
   */
  #sendFeedRequest(type, { id, cameraId, options, series, isOnLowRate }) {
    const [main, low, audio] = series.map(({ lastSequence }) => ({ after: String(lastSequence) }));
    this.#socket.sendRequest({
      type,
      subscription: id,
      camera: cameraId,
      after: main.after,
      epoch: this.#epochs.get(cameraId),
      tracks: { low_video: low, audio: options.hasAudio ? audio : undefined },
      codecs: options.codecs,
      decoder_limited: options.isDecoderLimited,
      keyframes_only: options.isKeyframesOnly,
      on_low_rate: isOnLowRate,
      follows_moves: true,
    });
  }

  /** @param {ArrayBuffer} body */
  #handleFrame(body) {
    this.#lastFrameAt = performance.now();
    const envelope = new DataView(body, 0, ENVELOPE_SIZE);
    const subscription = this.#subscriptions.get(envelope.getUint32(0));
    if (!subscription) return;
    const frame = parseFrame(body, ENVELOPE_SIZE);
    frame.picture.earliestCapture = Number(envelope.getBigInt64(16)) / 1000;
    frame.picture.sourceDelayMs = subscription.sourceDelayMs;
    frame.picture.receivedAt = readClock();
    this.#epochs.set(subscription.cameraId, Math.max(this.#epochs.get(subscription.cameraId) ?? 0, envelope.getUint32(4)));
    const series = subscription.series[Number(frame.sequence >> SERIES_SHIFT)];
    if (frame.sequence <= series.lastSequence) return;
    if (frame.isVideo) {
      if (envelope.getBigUint64(8) !== 0n && !subscription.options.isKeyframesOnly && (subscription.isOnLowRate || !frame.picture.isLowRate)) subscription.gapCount++;
      subscription.isOnLowRate = frame.picture.isLowRate;
    }
    // After a missing frame, a decoder shows a corrupt picture and raises no error.
    frame.startsRun = !series.isDecodable || frame.sequence !== series.lastSequence + 1n;
    series.isDecodable = frame.isKeyframe || !frame.startsRun;
    series.lastSequence = frame.sequence;
    if (series.isDecodable) subscription.onFrame(frame);
  }

  /** @param {{type: string, subscription: number, offline?: boolean, unsupported_codec?: string, bandwidth_limit?: string, delay_ms?: number, message: string, node: number, addresses?: string[]}} notice */
  #handleNotice(notice) {
    const subscription = this.#subscriptions.get(notice.subscription);
    if (notice.type === "addresses") {
      learnAddresses(notice.addresses ?? []);
    } else if (notice.type === "redirect") {
      this.#socket.changeNode(notice.addresses?.[0]);
    } else if (notice.type === "node") {
      this.#socket.setNode(notice);
    } else if (notice.type === "round_trip") {
      this.#socket.setRoundTrip(notice.delay_ms ?? 0);
    } else if (notice.type === "no_quorum") {
      this.#socket.searchQuorum();
    } else if (notice.type === "state" && subscription) {
      subscription.isOffline = notice.offline ?? false;
      subscription.hasUnsupportedCodec = notice.unsupported_codec !== undefined;
      subscription.bandwidthLimit = notice.bandwidth_limit;
    } else if (notice.type === "source_delay" && subscription) {
      subscription.sourceDelayMs = notice.delay_ms ?? 0;
    } else if (notice.type === "ended" && subscription) {
      subscription.isOffline = true;
      subscription.endReason = notice.message;
      this.#subscriptions.delete(subscription.id);
    }
  }
}

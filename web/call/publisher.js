// The WHIP client. Each connection is a new offer, which any gateway takes, so one mechanism covers a change of
// network, a dead gateway and a page that was in the background.
import { sendPost, sleep } from "./link.js";

const MAX_BITRATE = 1_500_000;
const CHECK_INTERVAL_MS = 250;
const CONNECT_TIMEOUT_MS = 10_000;
/** A gateway sends feedback several times a second. */
const SILENCE_TIMEOUT_MS = 2000;
/** A gateway confirms its connection to the cluster each second. */
const CONFIRMATION_TIMEOUT_MS = 3500;
const RETRY_INTERVAL_MS = 500;

/** Reports whether this browser can send H.264, which is what the cluster records. */
export function canSendH264() {
  return "RTCPeerConnection" in window && Boolean(RTCRtpSender.getCapabilities("video")?.codecs.some(({ mimeType }) => /h264/i.test(mimeType)));
}

/** @typedef {"connecting" | "spooled" | "live"} Status A spooled video reaches a gateway, which does not reach the cluster. */

export class Publisher {
  #devices;
  #onStatus;
  /** When the gateway last said that the video reaches the cluster. */
  #confirmedAt = -Infinity;
  /** @type {{peer: RTCPeerConnection, video: RTCRtpSender, positions: RTCDataChannel} | undefined} */
  #connection;
  /** @type {string} The latest position that no connection has sent. */
  #unsentPosition = "";
  #isClosed = false;

  /**
   * @param {import("./devices.js").Devices} devices
   * @param {(status: Status) => void} onStatus
   */
  constructor(devices, onStatus) {
    this.#devices = devices;
    this.#onStatus = onStatus;
  }

  /**
   * Publishes until close is called or a gateway refuses the secret.
   * @param {string} secret
   */
  async publish(secret) {
    while (!this.#isClosed) {
      const retryTime = sleep(RETRY_INTERVAL_MS);
      try {
        if (this.#devices.video?.readyState !== "live") await this.#devices.reopenCamera();
        if (!await this.#connect(secret)) return;
        await this.#watchConnection();
      } catch {
        // The network, the gateway or the camera is unavailable for now.
      } finally {
        this.#connection?.peer.close();
        if (!this.#isClosed) this.#onStatus("connecting");
      }
      await retryTime;
    }
  }

  /** Sends the camera that the devices have now. */
  async followCamera() {
    await this.#connection?.video.replaceTrack(this.#devices.video ?? null);
  }

  /** @param {Record<string, number> | undefined} position Undefined withdraws one that is not sent yet. */
  sendPosition(position) {
    this.#unsentPosition = position ? JSON.stringify(position) : "";
    this.#flushPosition();
  }

  close() {
    this.#isClosed = true;
    this.#connection?.peer.close();
  }

  #flushPosition() {
    if (!this.#unsentPosition || this.#connection?.positions.readyState !== "open") return;
    this.#connection.positions.send(this.#unsentPosition);
    this.#unsentPosition = "";
  }

  /** @param {string} secret Returns false if it is refused. */
  async #connect(secret) {
    const { video: videoTrack, audio: audioTrack } = this.#devices;
    const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
    const { sender } = peer.addTransceiver(videoTrack ?? "video", { direction: "sendonly", sendEncodings: [{ maxBitrate: MAX_BITRATE }] });
    if (audioTrack) peer.addTransceiver(audioTrack, { direction: "sendonly" });
    // A position that waited for a retransmission would be recorded at the wrong time.
    const positions = peer.createDataChannel("position", { ordered: false, maxRetransmits: 0 });
    this.#confirmedAt = -Infinity;
    positions.onmessage = ({ data }) => JSON.parse(data).connected && (this.#confirmedAt = performance.now());
    positions.onopen = () => this.#flushPosition();
    this.#connection = { peer, video: sender, positions };
    // The gateway learns the phone's address from its connectivity checks, so the offer waits for no candidate.
    await peer.setLocalDescription();
    const headers = { "Content-Type": "application/sdp", Authorization: `Bearer ${secret}` };
    const { status, text } = await sendPost("../whip", headers, peer.localDescription?.sdp ?? "");
    if (status === 401 || this.#isClosed) return false;
    if (status !== 201) throw new Error(`the gateway answered the offer with status ${status}`);
    await peer.setRemoteDescription({ type: "answer", sdp: text });
    return true;
  }

  /** Returns once the connection is closed or silent. */
  async #watchConnection() {
    const { peer, positions } = this.#connection ?? {};
    let previous = { receivedBytes: 0, frameCount: 0 };
    let deadline = performance.now() + CONNECT_TIMEOUT_MS;
    let [firstSentAt, sentAt] = [Infinity, -Infinity];
    while (peer && performance.now() < deadline && positions?.readyState !== "closed" && peer.connectionState !== "failed") {
      await sleep(CHECK_INTERVAL_MS);
      const totals = { receivedBytes: 0, frameCount: 0 };
      (await peer.getStats()).forEach((report) => {
        if (report.type === "candidate-pair") totals.receivedBytes += report.bytesReceived ?? 0;
        if (report.type === "outbound-rtp") totals.frameCount += report.framesEncoded ?? 0;
      });
      const now = performance.now();
      if (totals.receivedBytes !== previous.receivedBytes && peer.connectionState === "connected") deadline = now + SILENCE_TIMEOUT_MS;
      if (totals.frameCount > previous.frameCount) [firstSentAt, sentAt] = [Math.min(firstSentAt, now), now];
      previous = totals;
      if (this.#isClosed) return;
      const isUnconfirmed = now - this.#confirmedAt > CONFIRMATION_TIMEOUT_MS;
      if (now - sentAt > SILENCE_TIMEOUT_MS || (isUnconfirmed && now - firstSentAt < CONFIRMATION_TIMEOUT_MS)) this.#onStatus("connecting");
      else this.#onStatus(isUnconfirmed ? "spooled" : "live");
    }
  }
}

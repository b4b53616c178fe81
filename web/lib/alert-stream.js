import { pollRepeatedly, sleep } from "./async.js";
import { lacksQuorum, selectOtherNode, sendRequest, setAlertStreamMarked } from "./request.js";

/**
 * @typedef {object} CameraEvent An alert or a bookmark.
 * @property {string} id
 * @property {number} camera
 * @property {string} camera_name
 * @property {"alert" | "bookmark"} kind
 * @property {string} time
 * @property {string} [text]
 * @property {string} [press_id]
 * @property {number[]} [other_cameras] The other cameras of the vehicle whose button raised the alert.
 */

/** Three of the server's heartbeat intervals. */
const SILENCE_TIMEOUT_MS = 1500;
/** A stream that is silent for this long is left if another node answers. A stall of the page's own link delays that answer too. */
const LATE_TIMEOUT_MS = 700;
const RECONNECT_DELAY_MS = 200;
/** Bounds the growing pause between two searches for a node with a quorum, each of which asks all nodes. */
const MAX_SEARCH_DELAY_MS = 4000;
/** Longer than a move to another node takes. */
const OUTAGE_TIMEOUT_MS = 3000;

/** @param {CameraEvent} alert */
export function getAlertKey(alert) {
  return alert.press_id ?? `${alert.camera} ${alert.id}`;
}

/** @param {CameraEvent} alert */
export function listCameraIds(alert) {
  return [alert.camera, ...alert.other_cameras ?? []];
}

/**
 * Calls onChange with the unacknowledged alerts whenever they change. It moves to another node if one fails, and from
 * a node without a quorum as soon as one with a quorum answers.
 * @param {(alerts: CameraEvent[]) => void} onChange
 * @param {(isReceiving: boolean) => void} onStatus
 */
export function followAlerts(onChange, onStatus) {
  const startOutageTimer = () => setTimeout(() => onStatus(false), OUTAGE_TIMEOUT_MS);
  let outageTimer = startOutageTimer();
  let hasMoved = false;
  const followStream = async () => {
    hasMoved = false;
    const controller = new AbortController();
    /** @type {Promise<void> | undefined} */
    let search;
    let searchDelayMs = RECONNECT_DELAY_MS;
    const moveStream = () => {
      hasMoved ||= !controller.signal.aborted;
      controller.abort();
    };
    await readStream(controller, moveStream, onChange, (isMarked) => {
      clearTimeout(outageTimer);
      outageTimer = startOutageTimer();
      setAlertStreamMarked(isMarked);
      onStatus(true);
      if (!isMarked) return;
      search ??= findNodeWithQuorum().then(async (isFound) => {
        if (isFound) moveStream();
        await sleep(searchDelayMs);
        searchDelayMs = Math.min(2 * searchDelayMs, MAX_SEARCH_DELAY_MS);
        search = undefined;
      });
    }).finally(() => setAlertStreamMarked(false));
  };
  pollRepeatedly(followStream, { getIntervalMs: () => (hasMoved ? 0 : RECONNECT_DELAY_MS), onError: () => {} });
}

/** @param {AbortSignal} signal */
function openStream(signal) {
  return sendRequest("GET", "/alerts", undefined, signal, { accept: "application/x-ndjson; quorum=optional", seeksQuorum: true });
}

/** Reports whether a node with a quorum serves alerts. */
function findNodeWithQuorum() {
  const controller = new AbortController();
  return openStream(controller.signal).then((response) => !lacksQuorum(response), () => false).finally(() => controller.abort());
}

/**
 * @param {AbortController} controller
 * @param {() => void} onOtherNode Called when the stream is late, and another node has answered.
 * @param {(alerts: CameraEvent[]) => void} onChange
 * @param {(isMarked: boolean) => void} onLine
 */
async function readStream(controller, onOtherNode, onChange, onLine) {
  const response = await openStream(controller.signal);
  const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
  /** @type {Map<string, CameraEvent>} */
  const alerts = new Map();
  for (let partialLine = "", isFirst = true; ;) {
    const search = new AbortController();
    const timers = [
      setTimeout(() => selectOtherNode(new URL(response.url).origin, search.signal).then(onOtherNode, () => {}), LATE_TIMEOUT_MS),
      setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS),
    ];
    const { value, done } = await reader.read().finally(() => {
      timers.forEach(clearTimeout);
      search.abort();
    });
    if (done) return;
    const lines = (partialLine + value).split("\n");
    partialLine = lines.pop() ?? "";
    for (const { opened = [], updated = [], closed = [], no_quorum: isMarked = false } of lines.map((line) => JSON.parse(line))) {
      for (const alert of closed) alerts.delete(getAlertKey(alert));
      for (const alert of [...opened, ...updated]) alerts.set(getAlertKey(alert), alert);
      if (isFirst || opened.length + updated.length + closed.length > 0) onChange([...alerts.values()]);
      isFirst = false;
      onLine(isMarked);
    }
  }
}

import { pollRepeatedly } from "./async.js";
import { lacksQuorum, sendRequest, setAlertStreamMarked } from "./request.js";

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
const RECONNECT_DELAY_MS = 200;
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
  const followStream = async () => {
    const controller = new AbortController();
    /** @type {Promise<void> | undefined} */
    let search;
    await readStream(controller, onChange, (isMarked) => {
      clearTimeout(outageTimer);
      outageTimer = startOutageTimer();
      setAlertStreamMarked(isMarked);
      onStatus(true);
      if (!isMarked) return;
      search ??= findNodeWithQuorum().then((isFound) => {
        search = undefined;
        if (isFound) controller.abort();
      });
    }).finally(() => setAlertStreamMarked(false));
  };
  pollRepeatedly(followStream, { getIntervalMs: () => RECONNECT_DELAY_MS, onError: () => {} });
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
 * @param {(alerts: CameraEvent[]) => void} onChange
 * @param {(isMarked: boolean) => void} onLine
 */
async function readStream(controller, onChange, onLine) {
  const response = await openStream(controller.signal);
  const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
  /** @type {Map<string, CameraEvent>} */
  const alerts = new Map();
  for (let partialLine = "", isFirst = true; ;) {
    const timer = setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
    const { value, done } = await reader.read().finally(() => clearTimeout(timer));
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

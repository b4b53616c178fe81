import { pollRepeatedly } from "../lib/async.js";
import { requestJSON } from "../lib/request.js";
import { indexCameras } from "./camera-search.js";
import { Observable } from "./observable.js";

/** @import { IndexedCamera } from "./camera-search.js" */

const MIN_POLL_INTERVAL_MS = 2000;
/** Larger fleets are polled less often, so that a console's load on the cluster is constant. */
const POLL_INTERVAL_MS_PER_CAMERA = 1;

/** Every camera that the user may see, kept current. Searches run on this copy. */
export class CameraDirectory extends Observable {
  /** @type {IndexedCamera[]} */
  cameras = [];
  /** @type {"loading" | "current" | "outdated"} */
  status = "loading";
  /** @type {Map<number, IndexedCamera>} */
  #camerasById = new Map();

  constructor() {
    super();
    pollRepeatedly(() => this.#fetchCameras(), {
      getIntervalMs: () => Math.max(MIN_POLL_INTERVAL_MS, this.cameras.length * POLL_INTERVAL_MS_PER_CAMERA),
      onError: () => {
        this.status = "outdated";
        this.notifyObservers();
      },
    });
  }

  /** @param {number} cameraId */
  getCamera(cameraId) {
    return this.#camerasById.get(cameraId);
  }

  /** @param {number} cameraId */
  getName(cameraId) {
    return this.getCamera(cameraId)?.name ?? `Camera ${cameraId}`;
  }

  async #fetchCameras() {
    const { cameras } = await requestJSON("GET", "/cameras");
    this.cameras = indexCameras(cameras, this.#camerasById);
    this.#camerasById = new Map(this.cameras.map((camera) => [camera.id, camera]));
    this.status = "current";
    this.notifyObservers();
  }
}

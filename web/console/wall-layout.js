import { hasOpenAlert } from "../lib/alerts.js";
import { showToast } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { Observable } from "./observable.js";

const MAX_FEED_COUNT = 64;

/** Which cameras are on the wall. A camera ID of 0 means none. */
export class WallLayout extends Observable {
  /** @type {number[]} */
  cameraIds = [];
  /** The camera that commands and the timeline apply to. */
  selectedId = 0;
  /** The camera whose tile is larger than the others. */
  enlargedId = 0;

  /** @param {{cameraIds?: number[], selectedId?: number, enlargedId?: number}} changes */
  update({ cameraIds = this.cameraIds, selectedId = this.selectedId, enlargedId = this.enlargedId }) {
    const uniqueIds = [...new Set(cameraIds)];
    if (uniqueIds.length > MAX_FEED_COUNT) showToast(`The wall holds ${MAX_FEED_COUNT} feeds. Remove one to add another.`);
    this.cameraIds = uniqueIds.slice(0, MAX_FEED_COUNT);
    this.selectedId = [selectedId, this.selectedId].find((id) => this.cameraIds.includes(id)) ?? this.cameraIds[0] ?? 0;
    this.enlargedId = this.cameraIds.includes(enlargedId) ? enlargedId : 0;
    this.notifyObservers();
  }

  /** @param {number[]} cameraIds The first becomes the selected camera. */
  addCameras(cameraIds) {
    this.update({ cameraIds: [...this.cameraIds, ...cameraIds], selectedId: cameraIds[0] });
  }

  /**
   * Like addCameras, but a full wall removes its oldest feeds. Those that are selected, enlarged or have an open alert go last.
   * @param {number[]} cameraIds
   */
  showCameras(cameraIds) {
    const getPriority = (/** @type {number} */ id) => Number(hasOpenAlert(id)) + Number(id === this.selectedId || id === this.enlargedId);
    const otherIds = this.cameraIds.filter((id) => !cameraIds.includes(id)).sort((first, second) => getPriority(first) - getPriority(second));
    const removedIds = otherIds.slice(0, Math.max(0, otherIds.length + cameraIds.length - MAX_FEED_COUNT));
    if (removedIds.length > 0) showToast(`The wall holds ${MAX_FEED_COUNT} feeds. Removed ${formatCount(removedIds.length, "older feed")}.`);
    this.update({ cameraIds: [...this.cameraIds.filter((id) => !removedIds.includes(id)), ...cameraIds], selectedId: cameraIds[0] });
  }

  /** @param {number} cameraId */
  removeCamera(cameraId) {
    this.update({ cameraIds: this.cameraIds.filter((id) => id !== cameraId) });
  }

  /** Returns the cameras in the order of their tiles on the screen, where an enlarged one is first. */
  listShownIds() {
    return this.enlargedId ? [this.enlargedId, ...this.cameraIds.filter((id) => id !== this.enlargedId)] : this.cameraIds;
  }

  /** @param {1 | -1} direction */
  selectAdjacent(direction) {
    const shownIds = this.listShownIds();
    this.update({ selectedId: shownIds.at((shownIds.indexOf(this.selectedId) + direction) % shownIds.length) });
  }
}

import { waitUntil } from "./browser.js";

export const THUMBNAIL_SIZE = { width: 80, height: 45 };

/** Observes one camera's tile as a user does. */
export class Tile {
  constructor(page, cameraId) {
    this.page = page;
    this.locator = page.locator(`.tile[data-camera="${cameraId}"]`);
  }

  waitForMark(mark) {
    return this.locator.locator(".mark", { hasText: mark }).waitFor();
  }

  /** Returns the luma of the picture on the screen, scaled to THUMBNAIL_SIZE. */
  readThumbnail() {
    return this.locator.locator("canvas").evaluate((canvas, { width, height }) => {
      const context = new OffscreenCanvas(width, height).getContext("2d");
      context.imageSmoothingQuality = "high";
      context.drawImage(canvas, 0, 0, width, height);
      const { data } = context.getImageData(0, 0, width, height);
      return Array.from({ length: width * height }, (_, index) => Math.round(0.299 * data[4 * index] + 0.587 * data[4 * index + 1] + 0.114 * data[4 * index + 2]));
    }, THUMBNAIL_SIZE);
  }

  /** Waits for pictureCount different pictures that are not blank, and returns their thumbnails. */
  async waitForMotion(pictureCount = 5) {
    const thumbnails = new Map();
    await waitUntil("the picture changes", async () => {
      const thumbnail = await this.readThumbnail();
      if (new Set(thumbnail).size > 10) thumbnails.set(thumbnail.join(), thumbnail);
      return thumbnails.size >= pictureCount;
    });
    return [...thumbnails.values()];
  }

  /** From now on, records each drawn picture, and the longest time for which one was marked live. */
  startRecording() {
    return this.locator.evaluate((tile) => {
      const recording = { pictures: [], longestLiveFreezeMs: 0 };
      tile.recording = recording;
      tile.addEventListener("picture", ({ detail }) => recording.pictures.push({ time: detail.time, drawnAt: performance.now() }));
      // The mark is rendered in the same task as the text, so a late timer in this test adds nothing.
      new MutationObserver(() => {
        const freezeMs = performance.now() - (recording.pictures.at(-1)?.drawnAt ?? Infinity);
        if (tile.dataset.mark === "live") recording.longestLiveFreezeMs = Math.max(recording.longestLiveFreezeMs, freezeMs);
      }).observe(tile, { subtree: true, childList: true });
    });
  }

  getRecording() {
    return this.locator.evaluate((tile) => tile.recording);
  }

  /** Waits until the capture time of the picture on the screen satisfies isExpected, and returns it. */
  waitForPictureTime(isExpected) {
    return waitUntil(`the picture's time satisfies ${isExpected}`, async () => {
      const time = await this.locator.evaluate((tile) => tile.recording.pictures.at(-1)?.time);
      return isExpected(time) && time;
    });
  }
}

import { formatError } from "../lib/format.js";
import { RequestError, sendRequest } from "../lib/request.js";

/** @typedef {{image?: ImageBitmap, retryAt: number}} Tile */

/** More than a 4K display shows at once. */
const MAX_CACHED_TILES = 600;
/** Leaves some of the browser's connections to the rest of the console. */
const MAX_CONCURRENT_REQUESTS = 4;
const RETRY_DELAY_MS = 10_000;
/** A missing tile is replaced by part of one up to this many levels above it. */
const MAX_ANCESTOR_DISTANCE = 6;

/** The images of the operator's tile server, which the nodes pass on. */
export class TileLayer {
  /** Why the latest request failed, or empty. */
  errorMessage = "";
  /** @type {Map<string, Tile>} By query, the least recently used first. */
  #tiles = new Map();
  #requestCount = 0;
  #onChange;

  /** @param {() => void} onChange Called when a request has ended. */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {import("./viewport.js").Viewport} viewport
   */
  drawTiles(context, viewport) {
    const zoom = Math.round(viewport.zoom);
    const count = 2 ** zoom;
    const [first, last] = viewport.getCorners();
    for (let y = Math.max(0, Math.floor(first.y * count)); y < Math.min(1, last.y) * count; y++) {
      for (let x = Math.max(0, Math.floor(first.x * count)); x < Math.min(1, last.x) * count; x++) {
        const found = this.#findImage(zoom, x, y);
        if (!found) continue;
        const { image, divisor } = found;
        const size = image.width / divisor;
        // Whole pixels leave no seam between tiles.
        const [left, top, right, bottom] = [0, 1]
          .flatMap((offset) => Object.values(viewport.toScreen({ x: (x + offset) / count, y: (y + offset) / count })))
          .map(Math.round);
        context.drawImage(image, x % divisor * size, y % divisor * size, size, size, left, top, right - left, bottom - top);
      }
    }
  }

  /**
   * Returns the deepest image that covers a tile, and requests the deepest one that the server may have.
   * @param {number} zoom
   * @param {number} x
   * @param {number} y
   */
  #findImage(zoom, x, y) {
    let isAbsent = true;
    for (let distance = 0; distance <= Math.min(zoom, MAX_ANCESTOR_DISTANCE); distance++) {
      const query = `z=${zoom - distance}&x=${x >> distance}&y=${y >> distance}`;
      const tile = this.#tiles.get(query);
      if (tile?.image) {
        this.#tiles.delete(query);
        this.#tiles.set(query, tile);
        return { image: tile.image, divisor: 2 ** distance };
      }
      if (isAbsent && (tile?.retryAt ?? 0) <= performance.now()) this.#fetchTile(query);
      isAbsent &&= tile?.retryAt === Infinity;
    }
  }

  /** @param {string} query */
  async #fetchTile(query) {
    if (this.#requestCount === MAX_CONCURRENT_REQUESTS) return;
    /** @type {Tile} */
    const tile = { retryAt: performance.now() + RETRY_DELAY_MS };
    this.#tiles.set(query, tile);
    if (this.#tiles.size > MAX_CACHED_TILES) {
      const [[oldestQuery, oldest]] = this.#tiles;
      oldest.image?.close();
      this.#tiles.delete(oldestQuery);
    }
    this.#requestCount++;
    try {
      tile.image = await createImageBitmap(await (await sendRequest("GET", `/map/tile?${query}`)).blob());
      this.errorMessage = "";
    } catch (error) {
      if (!(error instanceof RequestError)) this.errorMessage = "The tile server did not send a PNG, JPEG or WebP image.";
      else if (error.status === 404) tile.retryAt = Infinity;
      else this.errorMessage = formatError(error);
    }
    this.#requestCount--;
    this.#onChange();
  }
}

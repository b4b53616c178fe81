import { convertRem, createElement } from "../lib/dom.js";
import { refreshTiles } from "./tile-refresh.js";
import { Tile } from "./tile.js";

const PICTURE_ASPECT_RATIO = 16 / 9;
/** The height of a tile's header and footer. */
const TILE_BARS_HEIGHT_REM = 4.2;
/** The least width that holds a mark and a name. A wall of more tiles scrolls. */
const MIN_TILE_WIDTH_REM = 13;
/** Beside an enlarged tile, the name may go below the mark. */
const MIN_SMALL_TILE_SIZE_REM = 8;
/** Square grids for a wall with one enlarged tile: their size, and the cells that tile spans. */
const ENLARGED_GRIDS = [{ size: 3, span: 2 }, { size: 4, span: 3 }, { size: 5, span: 3 }];

/** The grid of tiles. */
export class Wall {
  /** @type {Map<number, Tile>} */
  #tiles = new Map();
  #model;
  #getCommands;
  /** The selected tile stays in view, also when a banner shrinks the wall, until the user scrolls. */
  #followsSelection = false;
  #placeholder = createElement("div", { className: "wall-placeholder" },
    createElement("h2", {}, "No cameras on the wall"),
    createElement("p", {}, "Click a camera in the list, or type a unit number and press ", createElement("kbd", {}, "Enter"), "."));

  /**
   * @param {import("./console.js").Model} model
   * @param {() => import("./tile.js").TileCommands} getCommands
   */
  constructor(model, getCommands) {
    this.#model = model;
    this.#getCommands = getCommands;
    this.element = createElement("section", { className: "wall", "aria-label": "Video wall" }, this.#placeholder, refreshTiles(this.#tiles, model.playback));
    model.layout.addObserver(() => this.#renderTiles());
    for (const type of ["wheel", "pointerdown"]) this.element.addEventListener(type, () => (this.#followsSelection = false), { passive: true });
    new ResizeObserver(() => this.#arrangeGrid()).observe(this.element);
    addEventListener("watchcameras", (event) => {
      event.preventDefault();
      model.playback.returnToLive();
      model.layout.showCameras(/** @type {CustomEvent<number[]>} */ (event).detail);
    });
  }

  getSelectedTile() {
    return this.#tiles.get(this.#model.layout.selectedId);
  }

  #renderTiles() {
    const { cameraIds, selectedId, enlargedId } = this.#model.layout;
    for (const [cameraId, tile] of this.#tiles) {
      if (cameraIds.includes(cameraId)) continue;
      tile.close();
      this.#tiles.delete(cameraId);
    }
    let previous = /** @type {Element} */ (this.#placeholder.nextElementSibling);
    for (const cameraId of cameraIds) {
      const tile = this.#tiles.get(cameraId) ?? new Tile(cameraId, this.#model, this.#getCommands());
      if (previous.nextElementSibling !== tile.element) previous.after(tile.element);
      previous = tile.element;
      this.#tiles.set(cameraId, tile);
      tile.element.classList.toggle("selected", cameraId === selectedId);
      tile.element.classList.toggle("enlarged", cameraId === enlargedId);
    }
    this.#placeholder.hidden = cameraIds.length > 0;
    this.#followsSelection = true;
    this.#arrangeGrid();
  }

  #arrangeGrid() {
    const tileCount = Math.max(this.#tiles.size, 1);
    const enlargedGrid = this.#model.layout.enlargedId && tileCount > 1 && chooseEnlargedGrid(tileCount, this.element);
    const columnCount = enlargedGrid ? enlargedGrid.size : chooseColumnCount(tileCount, this.element.getBoundingClientRect());
    const span = enlargedGrid ? enlargedGrid.span : 1;
    this.element.style.setProperty("--column-count", String(columnCount));
    this.element.style.setProperty("--row-count", String(Math.max(span, Math.ceil((tileCount - 1 + span ** 2) / columnCount))));
    this.element.style.setProperty("--enlarged-span", String(span));
    if (this.#followsSelection) this.getSelectedTile()?.element.scrollIntoView({ block: "nearest" });
  }
}

/**
 * Returns the smallest grid that holds tileCount tiles, or else the largest whose columns and enlarged tile fit into wall.
 * @param {number} tileCount
 * @param {Element} wall
 */
function chooseEnlargedGrid(tileCount, wall) {
  const grids = ENLARGED_GRIDS.filter(({ size, span }, index) => index === 0
    || (wall.clientWidth / size >= convertRem(MIN_SMALL_TILE_SIZE_REM) && wall.clientHeight / span >= convertRem(MIN_SMALL_TILE_SIZE_REM)));
  return grids.find(({ size, span }) => size ** 2 - span ** 2 + 1 >= tileCount) ?? grids.at(-1);
}

/**
 * Returns the number of columns that gives the largest pictures.
 * @param {number} tileCount
 * @param {{width: number, height: number}} area
 */
function chooseColumnCount(tileCount, { width, height }) {
  const maxColumnCount = Math.max(1, Math.min(tileCount, Math.floor(width / convertRem(MIN_TILE_WIDTH_REM))));
  const pictureWidths = Array.from({ length: maxColumnCount }, (_, index) => {
    const rowHeight = height / Math.ceil(tileCount / (index + 1));
    return Math.min(width / (index + 1), (rowHeight - convertRem(TILE_BARS_HEIGHT_REM)) * PICTURE_ASPECT_RATIO);
  });
  return pictureWidths.indexOf(Math.max(...pictureWidths)) + 1;
}

import { convertRem, createElement } from "../lib/dom.js";

const ROW_HEIGHT_REM = 3.4;
const OVERSCAN_ROW_COUNT = 4;
const PAGE_STEP = 10;
/** The limit of the API. */
const MAX_PAGE_SIZE = 200;
/** Firefox ignores a greater height. */
const MAX_HEIGHT_PX = 17_000_000;

/**
 * A list box that has elements only for the rows in view, and items only for one page around them. Row elements are reused, so a refresh
 * between the press and the release of a click does not lose the click.
 * @template {{id: number}} T
 */
export class VirtualList {
  /** @type {T[]} */
  #items = [];
  /** The index of the page's first item, and the length of the whole list. */
  #offset = 0;
  #count = 0;
  #activeIndex = 0;
  /** @type {T | undefined} The item under the keyboard cursor. While the list lacks it, no row is active. */
  #activeItem;
  #lacksActiveItem = false;
  #firstIndex = 0;
  #rowHeight = convertRem(ROW_HEIGHT_REM);
  #rows = createElement("div", { className: "list-rows" });
  #options;

  /**
   * @param {object} options
   * @param {string} options.id
   * @param {string} options.label
   * @param {(row: Element, item: T) => void} options.renderRow
   * @param {(item: T, clickCount: number) => void} options.onActivate
   * @param {() => void} options.onRangeChange Called when the result of getPageRange may have changed.
   */
  constructor(options) {
    this.#options = options;
    /** The ID of the active row, for the aria-activedescendant of the control that has the focus. */
    this.activeRowId = `${options.id}-active`;
    this.element = createElement("div", {
      id: options.id, className: "list", role: "listbox", tabIndex: -1, "aria-label": options.label, "aria-multiselectable": "true",
      onscroll: () => this.#handleRangeChange(),
    }, this.#rows);
    new ResizeObserver(() => {
      this.#rowHeight = Math.round(convertRem(ROW_HEIGHT_REM));
      this.element.style.setProperty("--row-height", `${this.#rowHeight}px`);
      this.#handleRangeChange();
    }).observe(this.element);
  }

  /** Returns the page that the rows in view need. It changes only every PAGE_STEP rows. */
  getPageRange() {
    const roundDown = (/** @type {number} */ count) => Math.floor(count / PAGE_STEP) * PAGE_STEP;
    const limit = roundDown(Math.ceil(this.element.clientHeight / this.#rowHeight)) + 3 * PAGE_STEP;
    return { offset: Math.max(0, roundDown(this.element.scrollTop / this.#rowHeight - OVERSCAN_ROW_COUNT)), limit: Math.min(limit, MAX_PAGE_SIZE) };
  }

  /**
   * @param {T[]} items
   * @param {number} offset The index of the first of items.
   * @param {number} count The length of the whole list.
   */
  setPage(items, offset, count) {
    this.#items = items;
    this.#offset = offset;
    this.#count = Math.min(count, Math.floor(MAX_HEIGHT_PX / this.#rowHeight));
    this.#activeItem ??= items[this.#activeIndex - offset];
    const index = items.findIndex(({ id }) => id === this.#activeItem?.id);
    if (index >= 0) this.#activeIndex = offset + index;
    const isScrolledAway = this.#activeIndex < offset || (this.#activeIndex >= offset + items.length && offset + items.length < count);
    if (!isScrolledAway) this.#lacksActiveItem = index < 0;
    this.#renderRows();
  }

  /** @returns {T | undefined} */
  getActiveItem() {
    return this.#lacksActiveItem ? undefined : this.#activeItem;
  }

  /** @param {number} offset Rows to move the keyboard cursor by; it stops at either end. */
  moveActiveRow(offset) {
    this.#activeIndex = Math.max(0, Math.min(this.#activeIndex + offset, this.#count - 1));
    this.#activeItem = this.#items[this.#activeIndex - this.#offset];
    this.#lacksActiveItem = false;
    const top = this.#activeIndex * this.#rowHeight;
    this.element.scrollTop = Math.min(top, Math.max(this.element.scrollTop, top + this.#rowHeight - this.element.clientHeight));
    this.#handleRangeChange();
  }

  #handleRangeChange() {
    this.#options.onRangeChange();
    this.#renderRows();
  }

  /** @param {number} rowOffset */
  #getItem(rowOffset) {
    return this.#items[this.#firstIndex + rowOffset - this.#offset];
  }

  #renderRows() {
    const rowCount = Math.min(Math.ceil(this.element.clientHeight / this.#rowHeight) + 2 * OVERSCAN_ROW_COUNT, this.#count);
    const topIndex = Math.floor(this.element.scrollTop / this.#rowHeight) - OVERSCAN_ROW_COUNT;
    this.#firstIndex = Math.max(0, Math.min(topIndex, this.#count - rowCount));
    this.#rows.style.height = `${this.#count * this.#rowHeight}px`;
    this.#rows.style.paddingTop = `${this.#firstIndex * this.#rowHeight}px`;
    while (this.#rows.children.length > rowCount) this.#rows.lastChild?.remove();
    for (let offset = 0; offset < rowCount; offset++) {
      const row = this.#rows.children[offset] ?? this.#appendRow(offset);
      const item = this.#getItem(offset);
      const isActive = item !== undefined && item.id === this.#activeItem?.id;
      row.id = isActive ? this.activeRowId : "";
      row.classList.toggle("active", isActive);
      // A row whose page has not arrived keeps its place.
      row.classList.toggle("loading", !item);
      if (item) this.#options.renderRow(row, item);
      else row.replaceChildren();
    }
  }

  /** @param {number} offset */
  #appendRow(offset) {
    const onclick = (/** @type {MouseEvent} */ event) => this.#getItem(offset) && this.#options.onActivate(this.#getItem(offset), event.detail);
    return this.#rows.appendChild(createElement("div", { role: "option", onclick }));
  }
}

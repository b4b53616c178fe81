import { convertRem, createElement } from "../lib/dom.js";

const ROW_HEIGHT_REM = 3.4;
const OVERSCAN_ROW_COUNT = 4;

/**
 * A list box that has elements only for the rows in view. Row elements are reused, so a refresh
 * between the press and the release of a click does not lose the click.
 * @template {{id: number}} T
 */
export class VirtualList {
  /** @type {T[]} */
  #items = [];
  #activeIndex = 0;
  /** @type {number | undefined} The item under the keyboard cursor. While the list lacks it, no row is active. */
  #activeId;
  #firstIndex = 0;
  #rowHeight = convertRem(ROW_HEIGHT_REM);
  #rows = createElement("div", { className: "list-rows" });
  #options;

  /** @param {{id: string, label: string, renderRow: (row: Element, item: T) => void, onActivate: (item: T, clickCount: number) => void}} options */
  constructor(options) {
    this.#options = options;
    /** The ID of the active row, for the aria-activedescendant of the control that has the focus. */
    this.activeRowId = `${options.id}-active`;
    this.element = createElement("div", {
      id: options.id, className: "list", role: "listbox", tabIndex: -1, "aria-label": options.label, "aria-multiselectable": "true",
      onscroll: () => this.#renderRows(),
    }, this.#rows);
    new ResizeObserver(() => {
      this.#rowHeight = Math.round(convertRem(ROW_HEIGHT_REM));
      this.element.style.setProperty("--row-height", `${this.#rowHeight}px`);
      this.#renderRows();
    }).observe(this.element);
  }

  /** @param {T[]} items */
  setItems(items) {
    this.#items = items;
    this.#activeId ??= items[0]?.id;
    const index = items.findIndex(({ id }) => id === this.#activeId);
    if (index >= 0) this.#activeIndex = index;
    this.#renderRows();
  }

  /** @returns {T | undefined} */
  getActiveItem() {
    const item = this.#items[this.#activeIndex];
    return item?.id === this.#activeId ? item : undefined;
  }

  /** @param {number} offset Rows to move the keyboard cursor by; it stops at either end. */
  moveActiveRow(offset) {
    this.#activeIndex = Math.max(0, Math.min(this.#activeIndex + offset, this.#items.length - 1));
    this.#activeId = this.#items[this.#activeIndex]?.id;
    const top = this.#activeIndex * this.#rowHeight;
    this.element.scrollTop = Math.min(top, Math.max(this.element.scrollTop, top + this.#rowHeight - this.element.clientHeight));
    this.#renderRows();
  }

  #renderRows() {
    const rowCount = Math.min(Math.ceil(this.element.clientHeight / this.#rowHeight) + 2 * OVERSCAN_ROW_COUNT, this.#items.length);
    const topIndex = Math.floor(this.element.scrollTop / this.#rowHeight) - OVERSCAN_ROW_COUNT;
    this.#firstIndex = Math.max(0, Math.min(topIndex, this.#items.length - rowCount));
    this.#rows.style.height = `${this.#items.length * this.#rowHeight}px`;
    this.#rows.style.paddingTop = `${this.#firstIndex * this.#rowHeight}px`;
    while (this.#rows.children.length > rowCount) this.#rows.lastChild?.remove();
    for (let offset = 0; offset < rowCount; offset++) {
      const index = this.#firstIndex + offset;
      const row = this.#rows.children[offset] ?? this.#appendRow(offset);
      const isActive = this.#items[index].id === this.#activeId;
      row.id = isActive ? this.activeRowId : "";
      row.classList.toggle("active", isActive);
      this.#options.renderRow(row, this.#items[index]);
    }
  }

  /** @param {number} offset */
  #appendRow(offset) {
    const onclick = (/** @type {MouseEvent} */ event) => this.#options.onActivate(this.#items[this.#firstIndex + offset], event.detail);
    return this.#rows.appendChild(createElement("div", { role: "option", onclick }));
  }
}

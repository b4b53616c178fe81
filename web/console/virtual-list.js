import { createElement } from "../lib/dom.js";

const ROW_HEIGHT = 48;
const OVERSCAN_ROW_COUNT = 4;

/**
 * A list box that has elements only for the rows in view. Row elements are reused, so a refresh
 * between the press and the release of a click does not lose the click.
 * @template T
 */
export class VirtualList {
  /** @type {T[]} */
  #items = [];
  #activeIndex = 0;
  #firstIndex = 0;
  #rows = createElement("div", { className: "list-rows" });
  #options;

  /** @param {{id: string, label: string, renderRow: (row: Element, item: T) => void, onActivate: (item: T) => void}} options */
  constructor(options) {
    this.#options = options;
    /** The ID of the active row, for the aria-activedescendant of the control that has the focus. */
    this.activeRowId = `${options.id}-active`;
    this.element = createElement("div", {
      id: options.id, className: "list", role: "listbox", tabIndex: -1, "aria-label": options.label, "aria-multiselectable": "true",
      onscroll: () => this.#renderRows(),
    }, this.#rows);
    this.element.style.setProperty("--row-height", `${ROW_HEIGHT}px`);
    new ResizeObserver(() => this.#renderRows()).observe(this.element);
  }

  /** @param {T[]} items */
  setItems(items) {
    this.#items = items;
    this.#activeIndex = Math.max(0, Math.min(this.#activeIndex, items.length - 1));
    this.#renderRows();
  }

  /** @returns {T | undefined} */
  getActiveItem() {
    return this.#items[this.#activeIndex];
  }

  /** @param {number} offset Rows to move the keyboard cursor by; it stops at either end. */
  moveActiveRow(offset) {
    this.#activeIndex = Math.max(0, Math.min(this.#activeIndex + offset, this.#items.length - 1));
    const top = this.#activeIndex * ROW_HEIGHT;
    this.element.scrollTop = Math.min(top, Math.max(this.element.scrollTop, top + ROW_HEIGHT - this.element.clientHeight));
    this.#renderRows();
  }

  #renderRows() {
    const rowCount = Math.min(Math.ceil(this.element.clientHeight / ROW_HEIGHT) + 2 * OVERSCAN_ROW_COUNT, this.#items.length);
    const topIndex = Math.floor(this.element.scrollTop / ROW_HEIGHT) - OVERSCAN_ROW_COUNT;
    this.#firstIndex = Math.max(0, Math.min(topIndex, this.#items.length - rowCount));
    this.#rows.style.height = `${this.#items.length * ROW_HEIGHT}px`;
    this.#rows.style.paddingTop = `${this.#firstIndex * ROW_HEIGHT}px`;
    while (this.#rows.children.length > rowCount) this.#rows.lastChild?.remove();
    for (let offset = 0; offset < rowCount; offset++) {
      const index = this.#firstIndex + offset;
      const row = this.#rows.children[offset] ?? this.#appendRow(offset);
      row.id = index === this.#activeIndex ? this.activeRowId : "";
      row.classList.toggle("active", index === this.#activeIndex);
      this.#options.renderRow(row, this.#items[index]);
    }
  }

  /** @param {number} offset */
  #appendRow(offset) {
    const onclick = () => this.#options.onActivate(this.#items[this.#firstIndex + offset]);
    return this.#rows.appendChild(createElement("div", { role: "option", onclick }));
  }
}

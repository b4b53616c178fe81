import { AlertRow } from "./alert-row.js";
import { getAlertKey, listCameraIds } from "./alert-stream.js";
import { createElement } from "./dom.js";

/** @import { CameraEvent } from "./alert-stream.js" */

/** A cleared row stays for longer than a double click, whose second click then reaches nothing else. */
const CLEARED_ROW_DURATION_MS = 1000;

/** One row for each camera or vehicle with open alerts, newest first. The row under the pointer never moves. */
export class AlertList {
  element = createElement("div", { className: "alert-rows", role: "alert" });
  /** @type {Set<AlertRow>} In the order of their latest alert's arrival. */
  #rows = new Set();
  /** @type {AlertRow[]} In the order on screen. */
  #shownRows = [];
  /** @type {Map<string, AlertRow>} */
  #rowByAlertKey = new Map();
  /** @type {AlertRow | undefined} */
  #hoveredRow;
  #options;

  /** @param {{canAcknowledge: boolean, onEmpty: () => void}} options */
  constructor(options) {
    this.#options = options;
    this.element.onpointermove = ({ target }) => {
      this.#hoveredRow = this.#shownRows.find((row) => row.element.contains(/** @type {Node} */ (target)));
    };
    this.element.onpointerleave = () => {
      this.#hoveredRow = undefined;
      this.#updateLayout();
    };
  }

  /** @param {CameraEvent[]} alerts In the order of their arrival. */
  setAlerts(alerts) {
    const hasNewAlert = alerts.some((alert) => !this.#rowByAlertKey.has(getAlertKey(alert)));
    const alertsByRow = this.#assignRows(alerts);
    this.#updateLayout(() => {
      for (const row of this.#rows) {
        if (row.alerts.length > 0 && !alertsByRow.has(row)) setTimeout(() => this.#updateLayout(() => this.#rows.delete(row)), CLEARED_ROW_DURATION_MS);
        row.setAlerts(alertsByRow.get(row) ?? []);
      }
      if (hasNewAlert && !this.#hoveredRow) this.element.scrollTop = 0;
    });
  }

  /**
   * An alert stays in its row. A new one joins the open row that has one of its cameras.
   * @param {CameraEvent[]} alerts
   */
  #assignRows(alerts) {
    /** @type {Map<AlertRow, CameraEvent[]>} */
    const alertsByRow = new Map();
    /** @type {Map<number, AlertRow>} */
    const rowByCameraId = new Map();
    const previousRows = this.#rowByAlertKey;
    this.#rowByAlertKey = new Map();
    for (const alert of alerts) {
      let row = previousRows.get(getAlertKey(alert));
      if (!row) {
        row = listCameraIds(alert).map((id) => rowByCameraId.get(id)).find(Boolean) ?? new AlertRow(this.#options.canAcknowledge);
        this.#rows.delete(row);
        this.#rows.add(row);
      }
      this.#rowByAlertKey.set(getAlertKey(alert), row);
      for (const id of listCameraIds(alert)) rowByCameraId.set(id, row);
      if (!alertsByRow.has(row)) alertsByRow.set(row, []);
      alertsByRow.get(row)?.push(alert);
    }
    return alertsByRow;
  }

  /**
   * Applies changeRows, sorts the rows below the pointer, and briefly disables each row that has appeared or moved.
   * @param {() => unknown} [changeRows]
   */
  #updateLayout(changeRows) {
    const previousOffsets = new Map(this.#shownRows.map((row) => [row, row.getButtonOffset()]));
    changeRows?.();
    if (this.#rows.size === 0) {
      this.#hoveredRow = undefined;
      this.#options.onEmpty();
    }
    const fixedRows = this.#shownRows.slice(0, this.#shownRows.findIndex((row) => row === this.#hoveredRow) + 1);
    const nextRows = new Set([...fixedRows, ...[...this.#rows].reverse()]);
    for (const row of this.#shownRows) if (!nextRows.has(row)) row.element.remove();
    this.#shownRows = [...nextRows];
    this.#shownRows.forEach(({ element }, index) => {
      if (this.element.children[index] !== element) this.element.insertBefore(element, this.element.children[index] ?? null);
    });
    for (const row of this.#shownRows.filter((shown) => previousOffsets.get(shown) !== shown.getButtonOffset())) row.disableBriefly();
  }
}

/**
 * Returns a function that, if nothing has the keyboard focus, gives it to the control that has replaced
 * the last focused one in region, or else to region itself.
 * @param {HTMLElement} region
 */
export function trackFocus(region) {
  /** @type {(() => HTMLElement | undefined) | undefined} */
  let findSuccessor;
  region.tabIndex = -1;
  region.addEventListener("focusin", ({ target }) => {
    const control = /** @type {HTMLElement} */ (target);
    const row = control.closest("tr");
    const rowIndex = row?.rowIndex;
    const controlIndex = listControls(row ?? region).indexOf(control);
    findSuccessor = () => {
      const rows = [...region.querySelectorAll("tr")];
      const sameRow = rows.find((other) => other.cells[0].textContent === row?.cells[0].textContent);
      const controls = listControls(sameRow ?? rows[Math.min(rowIndex ?? -1, rows.length - 1)] ?? region);
      return controls.find((other) => other.textContent === control.textContent) ?? (sameRow && controls[controlIndex]);
    };
  });
  const restoreFocus = () => {
    if (findSuccessor && document.activeElement === document.body) (findSuccessor() ?? region).focus({ preventScroll: true });
  };
  // A dialog returns the focus to its opener, unless that was replaced while the dialog was open.
  const dialogObserver = new MutationObserver(() => (region.isConnected ? restoreFocus() : dialogObserver.disconnect()));
  dialogObserver.observe(document.body, { childList: true });
  return restoreFocus;
}

/** @param {HTMLElement} parent */
function listControls(parent) {
  return /** @type {HTMLElement[]} */ ([...parent.querySelectorAll("a, button:enabled")]);
}

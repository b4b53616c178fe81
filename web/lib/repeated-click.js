const CONTROL_SELECTOR = "button, a, label, input, summary";

/**
 * Returns what tells the action of a control from that of others. A control that is only rendered again keeps its identity.
 * @param {Element} control
 */
function getIdentity(control) {
  const rowName = control.closest("tr")?.cells[0].textContent;
  return [control.textContent, control.ariaLabel, rowName, control.closest("dialog, [data-camera]")];
}

/**
 * Ignores the further clicks of a double click, and the repetitions of a held Enter key, if they reach another control than
 * the first did: the first may have replaced its button, opened or closed a dialog, or removed a row.
 */
export function ignoreMisdirectedRepeats() {
  /** @type {unknown[]} */
  let firstIdentity = [];
  /**
   * @param {Event} event
   * @param {boolean} isRepeat
   */
  const checkActivation = (event, isRepeat) => {
    const control = /** @type {Element} */ (event.target).closest(CONTROL_SELECTOR);
    // A label passes its click on to its input.
    const identity = control ? getIdentity(control.closest("label") ?? control) : [];
    if (!isRepeat) firstIdentity = identity;
    if (identity.every((part, index) => part === firstIdentity[index])) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", (event) => event.isTrusted && checkActivation(event, event.detail > 1), { capture: true });
  addEventListener("keydown", (event) => event.key === "Enter" && checkActivation(event, event.repeat), { capture: true });
}

/** State that tells its observers when it has changed. */
export class Observable {
  /** @type {(() => void)[]} */
  #observers = [];

  /** @param {() => void} observer */
  addObserver(observer) {
    this.#observers.push(observer);
  }

  /** @protected */
  notifyObservers() {
    for (const observer of this.#observers) observer();
  }
}

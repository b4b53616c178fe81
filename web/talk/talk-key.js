import { sleep } from "../lib/async.js";
import { createElement, setText } from "../lib/dom.js";
import { formatError } from "../lib/format.js";
import { createIcon } from "../lib/icons.js";
import { includesRole } from "../lib/roles.js";
import { Microphone } from "./microphone.js";
import { TalkSocket } from "./talk-socket.js";

/** @import { TalkStatus } from "./talk-socket.js" */

/** As on a radio. */
export const TALK_KEY = "r";
/** Sound is still on its way from the device, and people release the key during the last syllable. */
const RELEASE_DELAY_MS = 150;
/** How long the final status stays, if the unit has played everything and otherwise. */
const SUCCESS_DISPLAY_MS = 3000;
const FAILURE_DISPLAY_MS = 15_000;

/** The button and the key that a dispatcher holds to talk to the selected camera's unit, and the banner with the talk's state. */
export class TalkKey {
  button = createElement("button", { type: "button", className: "talk-button", "aria-label": "Hold to talk", title: "Hold to talk to the selected unit (R)" },
    createIcon("microphone"), "Talk");

  #model;
  #mayTalk;
  #microphone = new Microphone();
  #unitName = createElement("bdi");
  #message = createElement("span");
  #banner = createElement("div", { className: "talk-banner", role: "status", hidden: true }, createIcon("microphone"), this.#unitName, this.#message);
  #hideTimer = 0;
  /** @type {AbortController | undefined} It is aborted when the key is released. */
  #press;
  /** Only the latest talk uses the banner. Each waits until the one before it has stopped its capture. */
  #talkCount = 0;
  #captureEnded = Promise.resolve();

  /**
   * @param {import("../console/console.js").Model} model
   * @param {string} role
   */
  constructor(model, role) {
    this.#model = model;
    this.#mayTalk = includesRole(role, "dispatcher");
    this.button.hidden = !this.#mayTalk;
    document.body.append(this.#banner);
    const isButtonKey = (/** @type {KeyboardEvent} */ { key }) => key === " " || key === "Enter";
    this.button.onpointerdown = (event) => {
      if (event.button !== 0) return;
      event.preventDefault(); // The focus would take Space from the video.
      this.button.setPointerCapture(event.pointerId);
      this.press();
    };
    this.button.onkeydown = (event) => void (isButtonKey(event) && this.press());
    this.button.oncontextmenu = (event) => event.preventDefault(); // A long touch opens one.
    this.button.onlostpointercapture = () => this.#release();
    // A page without the focus gets no keyup, and must not go on sending.
    addEventListener("blur", () => this.#release());
    addEventListener("keyup", (event) => (event.key.toLowerCase() === TALK_KEY || (isButtonKey(event) && event.target === this.button)) && this.#release());
  }

  /** Starts a talk to the selected camera. The repeats of a held key do nothing, also after a refusal. */
  press() {
    if (this.#press) return;
    const { signal } = this.#press = new AbortController();
    const { directory, layout: { selectedId } } = this.#model;
    const talkNumber = ++this.#talkCount;
    const name = selectedId ? directory.getName(selectedId) : "";
    const showStatus = (/** @type {TalkStatus} */ status) => void (talkNumber === this.#talkCount && this.#showStatus(name, status));
    const showFailure = (/** @type {string} */ message) => showStatus({ state: "failed", final: true, message });
    if (!this.#mayTalk) return showFailure("Talking to a unit needs the dispatcher role.");
    if (!selectedId) return showFailure("Add the unit's camera to the wall first.");
    showStatus({ state: "opening", message: "Opening the microphone" });
    this.#captureEnded = this.#captureEnded.then(() => this.#runTalk(selectedId, signal, showStatus)).catch((error) => showFailure(formatError(error)));
  }

  #release() {
    this.#press?.abort();
    this.#press = undefined;
  }

  /**
   * Resolves when the capture has ended. The final status may follow.
   * @param {number} cameraId
   * @param {AbortSignal} released
   * @param {(status: TalkStatus) => void} showStatus
   */
  async #runTalk(cameraId, released, showStatus) {
    const { promise: stopped, resolve: stop, reject: fail } = Promise.withResolvers();
    released.addEventListener("abort", () => sleep(RELEASE_DELAY_MS).then(stop));
    /** @type {TalkSocket | undefined} */
    let socket;
    const endCapture = await this.#microphone.startCapture((packet) => {
      if (!socket && released.aborted) return;
      if (!socket) showStatus({ state: "connecting", message: "Calling the unit" });
      socket ??= new TalkSocket(cameraId, (status) => {
        showStatus(status);
        if (status.final) stop(undefined);
      });
      socket.sendPacket(packet);
    }, fail);
    try {
      if (!released.aborted) await stopped;
    } finally {
      await endCapture();
      socket?.end();
    }
    if (!socket) throw new Error("Nothing was sent. Hold the key while you speak, or check that this computer's sound works.");
  }

  /**
   * @param {string} name
   * @param {TalkStatus} status
   */
  #showStatus(name, { state, message, final, complete }) {
    const isWaiting = state === "opening" || state === "connecting";
    this.#banner.dataset.state = state;
    this.#banner.dataset.outcome = isWaiting ? "waiting" : state === "receiving" || complete ? "good" : "bad";
    this.#banner.hidden = false;
    this.button.ariaPressed = String(!final);
    setText(this.#unitName, name);
    setText(this.#message, message);
    clearTimeout(this.#hideTimer);
    if (final) this.#hideTimer = setTimeout(() => (this.#banner.hidden = true), complete ? SUCCESS_DISPLAY_MS : FAILURE_DISPLAY_MS);
  }
}

// The page that a caller opens from a dispatcher's link. It needs no account, and opens no device before consent.
import { Devices, watchPosition } from "./devices.js";
import { Link, sleep } from "./link.js";
import { canSendH264, Publisher } from "./publisher.js";

const ASK_FOR_NEW_LINK = "To share video, ask the dispatcher for a new link.";
const MESSAGES = {
  taken: ["This link is in use on another phone", ASK_FOR_NEW_LINK],
  ended: ["Video sharing has ended", "Your camera, microphone and location are no longer shared. You can close this page."],
  expired: ["This link has expired", `Nothing is being shared. ${ASK_FOR_NEW_LINK}`],
  invalid: ["This link is not valid", "Check that you opened all of it, or ask the dispatcher for a new link."],
  moved: ["The video continues in another tab", "You can close this one."],
  unreachable: ["No connection", "This page keeps trying. Check your mobile data or Wi-Fi."],
  unsupported: ["This browser cannot share video", "Open the link in Safari or Chrome."],
};
const CHECK_INTERVAL_MS = 1000;

/** @param {string} selector */
const find = (selector) => /** @type {HTMLInputElement} */ (document.querySelector(selector));

const devices = new Devices();
// A messaging app may take the punctuation after a link for a part of it.
const token = location.hash.slice(1).replace(/[^\w-].*/, "");
const link = new Link(token);
/** Two tabs with one link would replace each other's connection for ever. */
const tabs = "BroadcastChannel" in globalThis ? new BroadcastChannel(token) : undefined;
const publisher = new Publisher(devices, (status) => {
  showStatus(status);
  if (status !== "live") checkLink();
});
let agency = "";
let hasEnded = false;
let isCheckingLink = false;
/** @type {(() => void) | undefined} */
let stopPosition;

/** @param {"message" | "consent" | "call"} id */
function showSection(id) {
  for (const section of document.querySelectorAll("section")) section.hidden = section.id !== id;
}

/** @param {keyof typeof MESSAGES} name */
function showMessage(name) {
  [find("#message h1").textContent, find("#message p").textContent] = MESSAGES[name];
  showSection("message");
}

/** @param {keyof typeof MESSAGES} reason */
function endCall(reason) {
  if (hasEnded) return;
  hasEnded = true;
  stopPosition?.();
  publisher.close();
  devices.close();
  showMessage(reason);
}

/** Finds out whether video has stopped because the link has ended. A new connection does not wait for the answer. */
async function checkLink() {
  if (isCheckingLink) return;
  isCheckingLink = true;
  const { state } = await link.request("read");
  if (state !== "open") endCall(state);
  await sleep(CHECK_INTERVAL_MS);
  isCheckingLink = false;
}

/** @param {import("./publisher.js").Status} status */
function showStatus(status) {
  const [banner, preview] = [find("#status"), /** @type {HTMLVideoElement} */ (document.querySelector("video"))];
  const text = {
    connecting: "Connecting… Keep this page open.", live: `Live and recorded: ${agency}`,
    spooled: "Recorded, but nobody can see it yet. Tell the dispatcher what you see.",
  }[status];
  if (banner.textContent !== text) banner.textContent = text;
  banner.classList.toggle("live", status === "live");
  if (devices.video && /** @type {MediaStream | null} */ (preview.srcObject)?.getTracks()[0] !== devices.video) {
    preview.srcObject = new MediaStream([devices.video]);
  }
}

/** @type {(selector: string, label: string, isOn: boolean) => void} */
const showToggle = (selector, label, isOn) => {
  find(selector).textContent = `${label} ${isOn ? "on" : "off"}`;
  find(selector).setAttribute("aria-pressed", String(isOn));
};

/** @param {boolean} isShared */
function shareSound(isShared) {
  if (devices.audio) devices.audio.enabled = isShared;
  find("#sound").disabled = !devices.audio;
  showToggle("#sound", "Sound", isShared && Boolean(devices.audio));
}

/** @param {boolean} isShared */
function shareLocation(isShared) {
  stopPosition?.();
  publisher.sendPosition(undefined);
  stopPosition = isShared ? watchPosition((position) => publisher.sendPosition(position), () => shareLocation(false)) : undefined;
  showToggle("#location", "Location", isShared);
}

async function switchCamera() {
  find("#switch-camera").disabled = true;
  // If the other camera fails, the publisher opens one again.
  await devices.reopenCamera(true).catch(() => devices.reopenCamera(true)).then(() => publisher.followCamera()).catch(() => {});
  find("#switch-camera").disabled = false;
}

/** A phone stops its camera when its screen locks. The browser releases the lock whenever the page is hidden. */
function keepScreenOn() {
  if (!hasEnded && !document.hidden) navigator.wakeLock?.request("screen").catch(() => {});
}

/** The link is bound only once the camera is open, so it still works in another browser if this one has no access. */
async function startCall() {
  find("#start").disabled = true;
  try {
    await devices.open();
  } catch (error) {
    find("#problem").textContent = /** @type {Error} */ (error).name === "NotAllowedError"
      ? "The camera is blocked. Allow it for this page in the browser's settings, and try again."
      : "The camera did not start. Close other apps that use it, and try again.";
    find("#start").disabled = false;
    return;
  }
  if (hasEnded) return;
  showSection("call");
  tabs?.postMessage("started");
  tabs?.addEventListener("message", () => endCall("moved"));
  showStatus("connecting");
  shareSound(true);
  shareLocation(find("#location-consent").checked);
  keepScreenOn();
  document.addEventListener("visibilitychange", keepScreenOn);
  for (; !hasEnded; await sleep(CHECK_INTERVAL_MS)) {
    const { state, push_secret: secret = "" } = await link.request("claim");
    if (state === "open") await publisher.publish(secret);
    else endCall(state);
  }
}

async function openLink() {
  const status = await link.request("read", () => showMessage("unreachable"));
  if (status.state !== "open") return endCall(status.state);
  find(".agency").textContent = agency = status.agency;
  find("#start").onclick = startCall;
  find("#stop").onclick = find("#decline").onclick = () => {
    endCall("ended");
    link.request("end");
  };
  find("#switch-camera").onclick = switchCamera;
  find("#sound").onclick = () => shareSound(!devices.audio?.enabled);
  find("#location").onclick = () => shareLocation(!stopPosition);
  showSection("consent");
}

// A new link that opens in the same tab changes only the fragment.
addEventListener("hashchange", () => location.reload());
if (navigator.mediaDevices && canSendH264()) openLink();
else showMessage("unsupported");

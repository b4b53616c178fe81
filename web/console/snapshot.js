import { showToast } from "../lib/dom.js";
import { saveBlob } from "../lib/download.js";
import { formatDateTime } from "../lib/format.js";
import { sendRequest } from "../lib/request.js";

const MIN_CAPTION_HEIGHT = 20;
/** The caption's height as a share of the picture's width. */
const CAPTION_HEIGHT_SHARE = 1 / 40;

/**
 * Saves the whole picture that player shows, at its own resolution, above a caption. The audit log has the file's digest before the user has the file.
 * @param {{id: number, name: string}} camera
 * @param {import("../player/player.js").Player} player
 */
export async function saveSnapshot({ id, name }, player) {
  const snapshot = await player.takeSnapshot();
  if (!snapshot) throw new Error("The selected feed shows no picture.");
  const { image, picture } = snapshot;
  const time = new Date(picture.time).toISOString();
  const notes = [picture.isTimeEstimated && "estimated time", picture.isLowRate && "low quality", picture.isProvisional && "unapproved device"];
  const file = await encodeImage(image, [name, formatDateTime(picture.time), time, ...notes].filter(Boolean).join(" · "));
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", await file.arrayBuffer()));
  const sha256 = Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
  await sendRequest("POST", `/cameras/${id}/snapshots`, { time, sha256 }, undefined, { isIdempotent: true });
  saveBlob(file, `${name} ${time.replace(/[-:]/g, "")}.png`);
  showToast(`Saved a snapshot of ${name}${picture.isLowRate ? " in low quality; enlarge the feed for a better one" : ""}. It is recorded in the audit log.`);
}

/**
 * @param {ImageBitmap} image It is closed.
 * @param {string} caption
 */
function encodeImage(image, caption) {
  const captionHeight = Math.max(MIN_CAPTION_HEIGHT, Math.round(image.width * CAPTION_HEIGHT_SHARE));
  const canvas = new OffscreenCanvas(image.width, image.height + captionHeight);
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d", { alpha: false }));
  context.drawImage(image, 0, 0);
  Object.assign(context, { font: `${0.6 * captionHeight}px sans-serif`, fillStyle: "#fff", textBaseline: "middle" });
  context.fillText(caption, captionHeight / 4, image.height + captionHeight / 2, image.width - captionHeight / 2);
  image.close();
  return canvas.convertToBlob({ type: "image/png" });
}

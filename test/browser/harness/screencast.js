import { waitUntil } from "./browser.js";

/**
 * Records what the compositor shows, which needs no main thread. Returns a function that stops the
 * recording and returns its screens: Unix milliseconds and a PNG in base64.
 */
export async function startScreencast(page) {
  const session = await page.context().newCDPSession(page);
  const screens = [];
  session.on("Page.screencastFrame", ({ data, metadata, sessionId }) => {
    screens.push({ time: metadata.timestamp * 1000, data });
    session.send("Page.screencastFrameAck", { sessionId }).catch(() => {}); // It fails only after the detach.
  });
  await session.send("Page.startScreencast", { format: "png" });
  await waitUntil("the screencast has a screen", () => screens.length > 0);
  return () => session.detach().then(() => screens);
}

/** Returns the red, green, blue and alpha of one pixel of a recorded screen. */
export function readPixel(page, screen, x, y) {
  return page.evaluate(async ([data, left, top]) => {
    const image = await createImageBitmap(new Blob([Uint8Array.from(atob(data), (character) => character.charCodeAt(0))]), left, top, 1, 1);
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context.drawImage(image, 0, 0);
    return [...context.getImageData(0, 0, 1, 1).data];
  }, [screen.data, Math.round(x), Math.round(y)]);
}

import { launchBrowser, openTestPage } from "./browser.js";

export const PHONE_POSITION = { latitude: 39.8312, longitude: -98.5811, accuracy: 10 };

/** Starts a Chromium whose camera shows a moving pattern, and whose microphone beeps. The tests' gateways are on loopback. */
export function launchPhoneBrowser(flags = []) {
  return launchBrowser(["--use-fake-device-for-media-stream", "--allow-loopback-in-peer-connection", ...flags]);
}

/** Opens url on a new phone. page.evaluate finds the tracks that the page has opened in openedTracks, and its connections in peers. */
export async function openPhone(testContext, browser, url, permissions = ["camera", "microphone", "geolocation"]) {
  const page = await openTestPage(testContext, browser, {
    viewport: { width: 390, height: 664 }, deviceScaleFactor: 2, isMobile: true, hasTouch: true, geolocation: PHONE_POSITION, permissions,
  });
  await page.addInitScript(() => {
    const [openedTracks, peers] = [[], []];
    const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    navigator.mediaDevices.getUserMedia = async (constraints) => {
      // A phone that is held upright gives upright pictures. Small ones spare the test machine's encoder.
      const stream = await getUserMedia({ ...constraints, video: globalThis.cameraSize ?? { width: 360, height: 640 } });
      openedTracks.push(...stream.getTracks());
      return stream;
    };
    globalThis.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration) {
        super(configuration);
        peers.push(this);
      }
    };
    Object.assign(globalThis, { openedTracks, peers });
  });
  await page.goto(url);
  return page;
}

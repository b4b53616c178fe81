/**
 * Lets handler stand in for the server of each WebSocket whose path ends with pathSuffix. All other sockets stay native:
 * Playwright's mock would still connect one that the page closes early, and then throw in the page at its first message.
 */
export async function mockWebSocket(page, pathSuffix, handler) {
  await page.addInitScript(() => {
    window.NativeWebSocket = WebSocket;
  });
  // eslint-disable-next-line no-restricted-properties
  await page.routeWebSocket(`**${pathSuffix}`, handler);
  await page.addInitScript((suffix) => {
    window.WebSocket = new Proxy(WebSocket, {
      construct: (MockWebSocket, [url, protocols]) => new (String(url).endsWith(suffix) ? MockWebSocket : window.NativeWebSocket)(url, protocols),
    });
  }, pathSuffix);
}

/** Returns a notice record of the live protocol. */
export function encodeNotice(notice) {
  const body = Buffer.from(JSON.stringify(notice));
  return Buffer.from([2, 0, 0, body.length >> 8, body.length & 0xff, ...body]);
}

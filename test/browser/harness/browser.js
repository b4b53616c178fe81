import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { chromium, firefox } from "playwright-core";

const TIMEOUT_MS = 60_000;
const POLL_INTERVAL_MS = 50;

/**
 * Firefox reports as a page error each request that fails or that a navigation abandons. One that the service worker
 * was serving then has no URL. An error of the worker itself names the URL, and does not match.
 */
const NETWORK_MESSAGE_PATTERN = /connection to .*wss?:|request did not succeed|Failed to load ‘’\. A ServiceWorker intercepted/;

/** True if the tests run in Firefox, which TEST_BROWSER=firefox selects. */
export const IS_FIREFOX = process.env.TEST_BROWSER === "firefox";

/** Returns the program that the environment variable names, or else the first of names on PATH. */
function findProgram(variable, names) {
  const candidates = process.env.PATH.split(delimiter).flatMap((directory) => names.map((name) => join(directory, name)));
  const path = process.env[variable] ?? candidates.find(existsSync);
  assert.ok(path, `${names[0]} is not on PATH; install it or set ${variable}`);
  return path;
}

export function launchFirefox() {
  const firefoxUserPrefs = { "dom.media.webcodecs.h265.enabled": true };
  return firefox.launch({ channel: "moz-firefox", executablePath: findProgram("FIREFOX", ["firefox-esr", "firefox"]), firefoxUserPrefs });
}

/** flags apply to Chromium. */
export function launchBrowser(flags = []) {
  if (IS_FIREFOX) return launchFirefox();
  const executablePath = findProgram("CHROMIUM", ["chromium", "chromium-browser", "google-chrome"]);
  return chromium.launch({ executablePath, args: ["--disable-gpu", ...flags] });
}

/** Opens a page in a new profile. page.errors collects its uncaught exceptions. */
export async function openPage(browser, options = {}) {
  const context = await browser.newContext({
    viewport: { width: 1600, height: 900 },
    locale: "en-US",
    timezoneId: "America/Chicago",
    ignoreHTTPSErrors: true,
    ...options,
  });
  context.setDefaultTimeout(TIMEOUT_MS);
  const page = await context.newPage();
  page.errors = [];
  page.on("pageerror", (error) => NETWORK_MESSAGE_PATTERN.test(`${error.name}: ${error.message}`) || page.errors.push(error));
  return page;
}

/** Like openPage, but the page closes with the test, which fails if a script threw. */
export async function openTestPage(testContext, browser, options) {
  const page = await openPage(browser, options);
  testContext.after(async () => {
    await page.context().close();
    assert.deepEqual(page.errors, []);
  });
  return page;
}

/** Opens path on the first node, signed in as the administrator through a link. */
export async function signInWithLink(page, cluster, path = "/") {
  const { url } = await cluster.requestJSON("POST", "/sign-in-links", { lifetime_s: 600 });
  await page.goto(cluster.addresses[0] + path + url.slice(url.indexOf("#")));
  // The console reveals main before its modules have loaded, and fills it when it binds its keys.
  await page.locator("main:not(:empty)").waitFor();
}

/** Returns the document's current URL. page.url() follows history.replaceState only after a later event. */
export async function readUrl(page) {
  return new URL(await page.evaluate(() => location.href));
}

/** Polls until getValue returns a truthy value, and returns it. */
export async function waitUntil(description, getValue) {
  for (const deadline = performance.now() + TIMEOUT_MS; performance.now() < deadline; await setTimeout(POLL_INTERVAL_MS)) {
    const value = await getValue();
    if (value) return value;
  }
  assert.fail(`timed out waiting until ${description}`);
}

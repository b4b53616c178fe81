import { createAlarmBanner } from "./alarms.js";
import { createAlertBanners } from "./alerts.js";
import { getClusterTime } from "./clock.js";
import { createElement, setText } from "./dom.js";
import { startFailoverChecks } from "./failover.js";
import { formatTime } from "./format.js";
import { learnAddresses, signOut } from "./request.js";
import { createBrand, obtainSession, showCard } from "./sign-in.js";

const CLOCK_INTERVAL_MS = 250;

/**
 * Signs the user in, adds the header and the alarm banner, and reveals the page's hidden main
 * element. On an insecure origin it says what to do and never resolves.
 * @returns {Promise<import("./sign-in.js").Session>}
 */
export async function startShell() {
  if (!isSecureContext) {
    showCard("A secure connection is required", createElement("p", {},
      `This page was opened over plain HTTP, where passwords are exposed and browsers do not decode video. Open https://${location.host} instead, or ask your administrator for the HTTPS address.`));
    return new Promise(() => {});
  }
  const session = await obtainSession();
  learnAddresses(session.addresses);
  document.body.prepend(...createAlertBanners(session.user), createHeader(session.user), createAlarmBanner(), startFailoverChecks());
  document.querySelector("main")?.removeAttribute("hidden");
  return session;
}

/** @param {import("./sign-in.js").Session["user"]} user */
function createHeader(user) {
  const clock = createElement("time", { className: "header-clock" }, formatTime(getClusterTime()));
  setInterval(() => setText(clock, formatTime(getClusterTime())), CLOCK_INTERVAL_MS);
  return createElement("header", { className: "app-header" },
    createBrand(),
    createElement("nav", { className: "tabs", "aria-label": "Main" },
      createPageLink("/", "Video wall"), user.role !== "viewer" && createPageLink("/admin/", "Administration")),
    clock,
    createElement("a", { href: "/admin/#account", className: "account-link", title: "Account" }, `${user.name} · ${user.role}`),
    createElement("button", { onclick: signOut }, "Sign out"));
}

/**
 * @param {string} href
 * @param {string} text
 */
function createPageLink(href, text) {
  const isCurrent = location.pathname === href;
  // Following the link of the current page would drop the state that its URL holds.
  const onclick = (/** @type {MouseEvent} */ event) => !isCurrent || event.ctrlKey || event.metaKey || event.shiftKey;
  return createElement("a", { href, onclick, "aria-current": isCurrent ? "page" : "false" }, text);
}

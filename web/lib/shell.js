import { createAlarmBanner } from "./alarms.js";
import { createAlertBanners } from "./alerts.js";
import { getClusterTime } from "./clock.js";
import { createElement, setText } from "./dom.js";
import { startFailoverChecks } from "./failover.js";
import { formatTime } from "./format.js";
import { ignoreMisdirectedRepeats } from "./repeated-click.js";
import { learnAddresses, signOut } from "./request.js";
import { includesRole } from "./roles.js";
import { getSavedViewUrl, INCIDENT_HASH } from "./saved-view.js";
import { createBrand, obtainSession, scheduleRenewal, showCard } from "./sign-in.js";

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
  ignoreMisdirectedRepeats();
  const session = await obtainSession();
  learnAddresses(session.addresses);
  scheduleRenewal(session);
  document.body.prepend(...createAlertBanners(session.user), createHeader(session.user),
    createAlarmBanner(session.user.role), startFailoverChecks());
  document.querySelector("main")?.removeAttribute("hidden");
  return session;
}

/** @param {import("./sign-in.js").Session["user"]} user */
function createHeader(user) {
  const clock = createElement("time", { className: "header-clock" }, formatTime(getClusterTime()));
  setInterval(() => setText(clock, formatTime(getClusterTime())), CLOCK_INTERVAL_MS);
  return createElement("header", { className: "app-header" },
    createBrand(),
    createTabs(user.role),
    clock,
    createElement("a", { href: "/admin/#account", className: "account-link", title: "Account" }, `${user.name} · ${user.role}`),
    createElement("button", { onclick: signOut }, "Sign out"));
}

/** @param {string} role */
function createTabs(role) {
  const wall = createPageLink("/", "Video wall", "Wall");
  const incidents = createPageLink("/admin/#incidents", "Incident log", "Incidents");
  const other = includesRole(role, "supervisor") ? createPageLink("/admin/", "Administration", "Admin") : createPageLink("/admin/#modems", "Modem use", "Modems");
  const updateLinks = () => {
    const adminLink = location.hash.split("?")[0] === incidents.hash ? incidents : other;
    const wallLink = location.hash === INCIDENT_HASH ? undefined : wall;
    const current = location.pathname === "/" ? wallLink : adminLink;
    for (const link of [wall, incidents, other]) link.ariaCurrent = link === current ? "page" : "false";
    if (current !== wall) wall.href = getSavedViewUrl();
  };
  for (const type of ["hashchange", "pageshow"]) addEventListener(type, updateLinks);
  updateLinks();
  return createElement("nav", { className: "tabs", "aria-label": "Main" }, wall, incidents, other);
}

/**
 * @param {string} href
 * @param {string} text
 * @param {string} shortText Replaces text on a phone.
 */
function createPageLink(href, text, shortText) {
  const link = createElement("a", { href, "data-short-text": shortText }, createElement("span", {}, text));
  // Following the link of the current page would drop the state that its URL holds.
  link.onclick = (event) => link.ariaCurrent !== "page" || event.ctrlKey || event.metaKey || event.shiftKey;
  return link;
}

import { createElement } from "../lib/dom.js";
import { includesRole } from "../lib/roles.js";
import { startShell } from "../lib/shell.js";
import { createAccountPage } from "./account.js";
import { createAgentsPage } from "./agents.js";
import { createAuditPage } from "./audit.js";
import { createCamerasPage } from "./cameras.js";
import { createClusterPage } from "./cluster.js";
import { createGatewaysPage } from "./gateways.js";
import { createHoldsPage } from "./holds.js";
import { createIncidentsPage } from "./incidents.js";
import { createModemsPage } from "./modems.js";
import { createRetentionPage } from "./retention.js";
import { createUpgradesPage } from "./rollouts.js";
import { createSharingPage } from "./sharing.js";
import { createTokensPage } from "./tokens.js";
import { createUploadsPage } from "./uploads.js";
import { createUsersPage } from "./users.js";
import { createWebhooksPage } from "./webhooks.js";

/**
 * @typedef {object} PageContext
 * @property {import("../lib/sign-in.js").Session & {has_password?: boolean, expires_at?: string}} session
 * @property {boolean} isAdministrator
 * @property {AbortSignal} signal Aborts when the user leaves the page.
 */

/** @type {{id: string, title: string, role: string, createPage: (context: PageContext) => Node[]}[]} */
const PAGES = [
  { id: "cameras", title: "Cameras", role: "supervisor", createPage: createCamerasPage },
  { id: "agents", title: "Agents", role: "administrator", createPage: createAgentsPage },
  { id: "upgrades", title: "Upgrades", role: "administrator", createPage: createUpgradesPage },
  { id: "gateways", title: "Gateways", role: "administrator", createPage: createGatewaysPage },
  { id: "holds", title: "Legal holds", role: "supervisor", createPage: createHoldsPage },
  { id: "sharing", title: "Sharing", role: "supervisor", createPage: createSharingPage },
  { id: "retention", title: "Retention", role: "supervisor", createPage: createRetentionPage },
  { id: "users", title: "Users", role: "administrator", createPage: createUsersPage },
  { id: "tokens", title: "API tokens", role: "administrator", createPage: createTokensPage },
  { id: "webhooks", title: "Webhooks", role: "administrator", createPage: createWebhooksPage },
  { id: "audit", title: "Audit log", role: "administrator", createPage: createAuditPage },
  { id: "cluster", title: "Cluster", role: "viewer", createPage: createClusterPage },
  { id: "uploads", title: "Uploads", role: "viewer", createPage: createUploadsPage },
  { id: "modems", title: "Modems", role: "viewer", createPage: createModemsPage },
  { id: "account", title: "Your account", role: "viewer", createPage: createAccountPage },
];
/** The header links to this page, which is shown without the list of the others. */
const INCIDENTS_PAGE = { id: "incidents", title: "Incident log", createPage: createIncidentsPage };

const session = await startShell();
const pages = PAGES.filter((page) => includesRole(session.user.role, page.role));
const links = pages.map((page) => createElement("a", { href: `#${page.id}` }, page.title));
const navigation = createElement("nav", { "aria-label": "Administration" }, ...links);
const content = createElement("div", { className: "admin-page" });
let pageController = new AbortController();

function showPage() {
  pageController.abort();
  pageController = new AbortController();
  const page = [...pages, INCIDENTS_PAGE].find(({ id }) => location.hash.split("?")[0] === `#${id}`) ?? pages[0];
  for (const link of links) link.ariaCurrent = link.hash === `#${page.id}` ? "page" : null;
  navigation.hidden = page === INCIDENTS_PAGE;
  document.title = `${page.title} · fieldcam`;
  content.replaceChildren(...page.createPage({ session, isAdministrator: session.user.role === "administrator",
    signal: pageController.signal }));
}

document.querySelector("main")?.append(navigation, content);
addEventListener("hashchange", showPage);
showPage();

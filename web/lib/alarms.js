import { pollRepeatedly } from "./async.js";
import { adjustClusterTime, readClock } from "./clock.js";
import { createElement } from "./dom.js";
import { describeOutage } from "./failover.js";
import { createIcon } from "./icons.js";
import { learnAddresses, requestJSON } from "./request.js";

const POLL_INTERVAL_MS = 2000;

/** @type {string[] | undefined} */
let pageMessages;

/**
 * Makes the banner show the alarms of the answer that the page shows, so that the two never disagree.
 * @param {{message: string}[] | undefined} alarms Without any, the banner returns to its own.
 */
export function showPageAlarms(alarms) {
  pageMessages = alarms?.map((alarm) => alarm.message);
  dispatchEvent(new Event("pagealarms"));
}

/**
 * Returns the banner of cluster alarms. Its polls also refresh the node addresses and cluster time.
 * @param {string} pageRole The page reloads once the user has another role and no dialog is open.
 */
export function createAlarmBanner(pageRole) {
  const banner = createElement("div", { className: "alarms", role: "alert" });
  /** @type {string[]} */
  let ownMessages = [];
  const showMessages = (polledMessages = ownMessages) => {
    ownMessages = polledMessages;
    const messages = pageMessages ?? ownMessages;
    if (banner.textContent === messages.join("")) return;
    banner.replaceChildren(...messages.map((message) => createElement("p", {}, createIcon("warning"), createElement("span", {}, message))));
  };
  addEventListener("pagealarms", () => showMessages());
  pollRepeatedly(async () => {
    const requestedAt = readClock();
    /** @type {{alarms: {message: string}[] | null, addresses: string[], time: string, role?: string}} */
    const { alarms, addresses, time, role = pageRole } = await requestJSON("GET", "/alarms");
    if (role !== pageRole && !document.querySelector("dialog[open]")) location.reload();
    learnAddresses(addresses);
    adjustClusterTime(Date.parse(time), requestedAt);
    showMessages((alarms ?? []).map((alarm) => alarm.message));
  }, { getIntervalMs: () => POLL_INTERVAL_MS, onError: () => showMessages([describeOutage()]) });
  return banner;
}

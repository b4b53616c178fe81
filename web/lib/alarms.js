import { pollRepeatedly } from "./async.js";
import { adjustClusterTime, readClock } from "./clock.js";
import { createElement } from "./dom.js";
import { describeOutage } from "./failover.js";
import { createIcon } from "./icons.js";
import { learnAddresses, requestJSON } from "./request.js";

const POLL_INTERVAL_MS = 2000;

/**
 * Returns the banner of cluster alarms. Its polls also refresh the node addresses and cluster time.
 * @param {string} pageRole The page reloads once the user has another role and no dialog is open.
 */
export function createAlarmBanner(pageRole) {
  const banner = createElement("div", { className: "alarms", role: "alert" });
  /** @param {string[]} messages */
  const showMessages = (messages) => {
    if (banner.textContent === messages.join("")) return;
    banner.replaceChildren(...messages.map((message) => createElement("p", {}, createIcon("warning"), createElement("span", {}, message))));
  };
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

import { pollRepeatedly } from "./async.js";
import { adjustClusterTime, readClock } from "./clock.js";
import { createElement } from "./dom.js";
import { describeOutage } from "./failover.js";
import { createIcon } from "./icons.js";
import { learnAddresses, requestJSON } from "./request.js";

const POLL_INTERVAL_MS = 2000;

/** Returns the banner of cluster alarms. Its polls also refresh the node addresses and cluster time. */
export function createAlarmBanner() {
  const banner = createElement("div", { className: "alarms", role: "alert" });
  /** @param {string[]} messages */
  const showMessages = (messages) => {
    if (banner.textContent === messages.join("")) return;
    banner.replaceChildren(...messages.map((message) => createElement("p", {}, createIcon("warning"), createElement("span", {}, message))));
  };
  pollRepeatedly(async () => {
    const requestedAt = readClock();
    /** @type {{alarms: {message: string}[] | null, addresses: string[], time: string}} */
    const { alarms, addresses, time } = await requestJSON("GET", "/alarms");
    learnAddresses(addresses);
    adjustClusterTime(Date.parse(time), requestedAt);
    showMessages((alarms ?? []).map((alarm) => alarm.message));
  }, { getIntervalMs: () => POLL_INTERVAL_MS, onError: () => showMessages([describeOutage()]) });
  return banner;
}

import { createElement, showToast } from "../lib/dom.js";
import { formatCount, formatError } from "../lib/format.js";
import { requestJSON } from "../lib/request.js";
import { createActions, createBadge, createButton, createHeading, createRegion, createTable, createTime } from "./elements.js";
import { createField, openForm, showSecret, splitList, trackEdits } from "./forms.js";

/**
 * @typedef {object} Webhook
 * @property {string} name
 * @property {string} url
 * @property {string[]} events
 * @property {string[]} groups
 * @property {string} [ca_certificate]
 * @property {boolean} failing
 * @property {number} pending_count
 * @property {string} [oldest_pending_at]
 * @property {number} delivered_count
 * @property {number} abandoned_count
 * @property {string} [last_delivered_at]
 * @property {string} [last_error]
 * @property {string} [last_error_at]
 */

/** The types of events, under the choice that selects them. */
const EVENT_CHOICES = {
  "Alerts and acknowledgements": ["alert.raised", "alert.acknowledged"],
  Alarms: ["alarm.raised", "alarm.updated", "alarm.cleared"],
  "Cameras going offline and returning": ["camera.offline", "camera.online"],
};

/** @param {Webhook} webhook */
const formatPath = (webhook) => `/webhooks/${encodeURIComponent(webhook.name)}`;

/** @param {Webhook} webhook */
function formatEvents({ events }) {
  const choices = Object.entries(EVENT_CHOICES);
  if (events.length === choices.flatMap(([, types]) => types).length) return "All";
  return choices.flatMap(([label, types]) => (types.every((type) => events.includes(type)) ? label : types.filter((type) => events.includes(type)))).join(", ");
}

/** @param {Webhook} webhook */
function createState(webhook) {
  const isRetrying = Date.parse(webhook.last_error_at ?? "") >= Date.parse(webhook.oldest_pending_at ?? "");
  const badge = webhook.failing ? createBadge("Failing", "danger") : isRetrying ? createBadge("Retrying", "warning") : createBadge("OK", "success");
  return createElement("div", { className: "row" }, badge,
    webhook.pending_count > 0 && createElement("small", {}, `${formatCount(webhook.pending_count, "event")} pending`),
    webhook.abandoned_count > 0 && createElement("small", { className: "error" }, `${formatCount(webhook.abandoned_count, "event")} never delivered`),
    webhook.last_error && createElement("small", { className: `wrap-anywhere ${isRetrying ? "error" : "muted"}` },
      "Last error at ", createTime(webhook.last_error_at), `, ${webhook.last_error}`));
}

export function createWebhooksPage() {
  const { element, refresh } = createRegion(async (signal) => {
    /** @type {{webhooks: Webhook[]}} */
    const { webhooks } = await requestJSON("GET", "/webhooks", undefined, signal);
    return [createTable(webhooks, "No webhooks. Add one to tell a dispatch or monitoring system of alerts, alarms and offline cameras.", {
      Name: (webhook) => webhook.name,
      URL: (webhook) => createElement("div", { className: "wrap-anywhere url" }, webhook.url),
      Events: formatEvents,
      Groups: ({ groups }) => (groups[0] === "*" ? "All" : groups.join(", ")),
      State: createState,
      Delivered: (webhook) => webhook.delivered_count.toLocaleString(),
      "Last delivery": (webhook) => createTime(webhook.last_delivered_at),
      "": (webhook) => createActions(
        createButton("Test", () => sendTest(webhook)),
        createButton("Edit", () => openEditForm(webhook, refresh)),
        createButton("New secret", () => openRotateForm(webhook)),
        createButton("Delete", () => openDeleteForm(webhook, refresh), "danger")),
    })];
  });
  return [
    createHeading("Webhooks", "The cluster posts a signed message to each webhook, and repeats it for a day until the receiver accepts it.",
      createButton("Refresh", refresh), createButton("Add webhook", () => openAddForm(refresh), "primary")),
    element,
  ];
}

/** @param {Webhook} webhook */
async function sendTest(webhook) {
  const result = await requestJSON("POST", `${formatPath(webhook)}/test`).catch((error) => ({ error: formatError(error) }));
  showToast(result.delivered ? `${webhook.name} accepted a test message from ${result.node}.` : `The test of ${webhook.name} failed: ${result.error}`);
}

/** @param {{name: string, secret: string}} result */
function showSigningSecret({ name, secret }) {
  const description = "Give this secret to the receiver, which verifies each message with a Standard Webhooks library. It is not shown again.";
  showSecret({ title: `Secret of webhook ${name}`, description, secret, fileName: `${name}.secret` });
}

/** @param {Partial<Webhook>} webhook */
function createTargetFields(webhook) {
  const url = createElement("input", { type: "url", required: true, value: webhook.url ?? "", placeholder: "https://dispatch.example/fieldcam" });
  const certificate = createElement("textarea", { rows: 3, spellcheck: false, value: webhook.ca_certificate ?? "" });
  return {
    fields: [createField("URL", url), createField("Certificate authority", certificate, "Optional, in PEM. Needed if the nodes do not trust the receiver's certificate.")],
    readValues: () => ({ url: url.value, ca_certificate: certificate.value.trim() }),
  };
}

/** @param {() => void} onChange */
function openAddForm(onChange) {
  const name = createElement("input", { required: true, autocapitalize: "none" });
  const { fields, readValues } = createTargetFields({});
  const groups = createElement("input", { autocapitalize: "none", placeholder: "All groups" });
  const choices = Object.entries(EVENT_CHOICES).map(([label, types]) => ({ label, types, box: createElement("input", { type: "checkbox", checked: true }) }));
  const submit = async () => {
    const events = choices.flatMap(({ types, box }) => (box.checked ? types : []));
    if (events.length === 0) throw new Error("Choose at least one kind of event.");
    showSigningSecret(await requestJSON("POST", "/webhooks", { name: name.value, ...readValues(), events, groups: splitList(groups.value, ",") }));
    onChange();
  };
  openForm({ title: "Add webhook", submitText: "Add", submit }, createField("Name", name), ...fields,
    ...choices.map(({ label, box }) => createElement("label", { className: "inline" }, box, label)),
    createField("Camera groups", groups, "Separated by commas. They limit alerts and cameras, but not alarms."));
}

/**
 * @param {Webhook} webhook
 * @param {() => void} onChange
 */
function openEditForm(webhook, onChange) {
  const { fields, readValues } = createTargetFields(webhook);
  const readEdits = trackEdits(readValues);
  const submit = async () => Object.keys(readEdits()).length > 0 && requestJSON("PATCH", formatPath(webhook), readEdits()).then(onChange);
  openForm({ title: `Edit webhook ${webhook.name}`, submitText: "Save", submit }, ...fields,
    createElement("p", { className: "muted" }, "Pending events go to the new URL. For other events or groups, add another webhook."));
}

/** @param {Webhook} webhook */
function openRotateForm(webhook) {
  const submit = () => requestJSON("POST", `${formatPath(webhook)}/rotate`).then(showSigningSecret);
  openForm({ title: `New secret for ${webhook.name}`, submitText: "Issue secret", submit },
    "For a day, messages are signed with both the new secret and the present one. Change the receiver's secret within that time.");
}

/**
 * @param {Webhook} webhook
 * @param {() => void} onChange
 */
function openDeleteForm(webhook, onChange) {
  const submit = () => requestJSON("DELETE", formatPath(webhook)).finally(onChange);
  openForm({ title: `Delete webhook ${webhook.name}`, submitText: "Delete webhook", isDestructive: true, submit },
    "The receiver gets no further message, including those that are pending.");
}

// Watches: a form that sets one, those that are set, and their alerts, live.
import { address } from "../address.js";
import { call, poll } from "../api.js";
import { removalButton } from "../changes.js";
import { el, patch } from "../dom.js";
import { badge, button, confirm, name, note, panel, table } from "../parts.js";
import { may, mayChange } from "../permissions.js";
import { explain } from "../refusal.js";
import { readAndCorrect } from "../statements.js";
import { count, disarm, number, time } from "../text.js";
import { entityOf, evidenceOf, watchedName } from "./evidence.js";
import { findWatch, watchForm } from "./form.js";
import { showNames } from "./names.js";
import { groupRuleOf, scopeOf } from "./replace.js";
import { markSeen } from "./unseen.js";

const PERIOD_MILLIS = 700;
const PAGE = 50;

export function watchesView(terms, signal) {
  const watches = el("div", {}, note("Asking…"));
  const alerts = el("div", {}, panel("Alerts", null, note("Asking…")));
  const before = Number(terms.before) >= 1 ? Math.floor(Number(terms.before)) : Infinity;
  const form = watchForm(terms);
  poll(PERIOD_MILLIS, signal, async () => {
    const read = readAndCorrect(form, () => call("GET", "watches"));
    const list = read.then((all) => watchesTable(all.watches), explain);
    const page = Promise.all([alertsBefore(before), read]).then(
      ([some, all]) => alertsPanel({ ...some, alerts: withViews(some.alerts, all.watches) }),
      (refusal) => panel("Alerts", null, explain(refusal)),
    );
    patch(watches, await list);
    patch(alerts, await page);
  });
  return el(
    "div.columns.orders.watches",
    {},
    may("watch") && form,
    el("div.stack", {}, alerts, panel("Watches", null, watches)),
  );
}

/** Numbers have no gaps, so the newest number says where the last page begins. */
async function alertsBefore(before) {
  const { oldest, newest } = await call("GET", `alerts?after=${Number.MAX_SAFE_INTEGER}`);
  const last = Math.min(newest, before - 1);
  const after = Math.max(oldest - 1, last - PAGE);
  const page = last > after && (await call("GET", `alerts?after=${after}&limit=${last - after}`));
  if (last === newest) markSeen(newest);
  return { alerts: page ? page.alerts.toReversed() : [], oldest, newest, after, last };
}

/**
 * An alert does not name a view, so it gets the one that its watch has now.
 * @param {{watch: string, at: string}[]} alerts
 * @param {{id: string, view: string | null, set_at: string}[]} watches
 */
function withViews(alerts, watches) {
  const byId = new Map(watches.map((watch) => [watch.id, watch]));
  return alerts.map((alert) => {
    const watch = byId.get(alert.watch);
    if (!watch) return { ...alert, scope: "removed, so its view is unknown" };
    const scope = watch.view ? `in the view ${disarm(watch.view)}` : "in all links";
    const isSetAgain = Date.parse(watch.set_at) > Date.parse(alert.at);
    return { ...alert, view: watch.view, scope: isSetAgain ? `set again, now ${scope}` : watch.view && scope };
  });
}

/** @param {{watch: string, scope?: string | null}} alert */
function watchOf({ watch, scope }) {
  return [el("span.watch-id", { title: watch }, watch), scope && el("div.hint", {}, scope)];
}

function alertsPanel({ alerts, oldest, newest, after, last }) {
  const columns = [
    ["#", (alert) => number(alert.number), "number"],
    ["Raised (UTC)", (alert) => time(alert.at), "tight"],
    ["Watch", watchOf, "tight"],
    ["Name", (alert) => [watchedName(alert), alert.link && linkOf(alert.link), groupOf(alert)]],
    [
      "Connected to",
      (alert) => (alert.b === null ? el("span.hint", {}, "–") : entityOf(alert.b, alert)),
      "roomy",
    ],
    ["", evidence, "number"],
  ];
  const page = (id, label, before) => el("a", { id, href: address("watches", { before }) }, label);
  return panel(
    "Alerts",
    el("span.stamp", {}, newest > 0 && `${count(newest, "alert")} so far, newest first`),
    alerts.length > 0
      ? table(columns, alerts, (alert) => ({ "data-alert": alert.number }))
      : note(newest > 0 ? "These alerts are no longer kept." : "No watch has raised one yet."),
    (last < newest || after >= oldest) &&
      el(
        "footer",
        {},
        last < newest
          ? page("previous-page", "Newer", last + PAGE < newest && last + PAGE + 1)
          : el("span"),
        after >= oldest && page("next-page", "Older", after + 1),
      ),
  );
}

/** @param {{src: string, dst: string, time: string, kind: string, sensor: string}} link */
function linkOf({ src, dst, time: at, kind, sensor }) {
  const facts = [`${src} → ${dst}`, `${time(at)} UTC`, kind, sensor];
  return el("div.hint", {}, facts.filter(Boolean).map(disarm).join(" · "));
}

/** @param {{size?: number, was?: {size: number} | null}} alert */
function groupOf({ size, was }) {
  if (size === undefined) return null;
  const now = size === 0 ? "In no group" : `In a group of ${number(size)}`;
  return el("div.hint", {}, now, was && `, after ${number(was.size)}`);
}

function evidence(alert) {
  const [href, words] = evidenceOf(alert);
  return el(
    "a.evidence",
    {
      href,
      title: `It was true at watermark ${number(alert.watermark)}. This shows ${alert.view ? "its view" : "the whole graph"} as it is now.`,
    },
    words,
  );
}

function removeButton(watch) {
  const identify = (it) => it && `${it.set_at} ${it.owner} ${scopeOf(it)}`;
  const removal = {
    path: `watches/${watch.id}`,
    seen: identify(watch),
    current: async () => identify(await findWatch(watch.id)),
    agreed: () =>
      confirm(
        `Remove the watch ${watch.id}?`,
        "Its alerts stay. Those that its webhook has not taken yet are no longer posted.",
        "Remove it",
        el("div", {}, describe(watch)),
      ),
  };
  return removalButton("Remove", removal, { "aria-label": `Remove watch ${watch.id}` });
}

function watchesTable(watches) {
  if (watches.length === 0) return note("Nothing is watched yet.");
  const columns = [
    ["Watch", describe, "wide"],
    ["Owner", (watch) => name(watch.owner)],
    ["Alerting", (watch) => badge(watch.alerting ? "warn" : "plain", number(watch.alerting))],
    ["Webhook", (watch) => delivery(watch.webhook)],
    [
      "",
      (watch) => [
        !groupRuleOf(watch) && button("Names", () => showNames(watch.id), { "aria-label": `Names of watch ${watch.id}` }),
        " ",
        mayChange("watch", watch.owner) && removeButton(watch),
      ],
      "number",
    ],
  ];
  return table(columns, watches, (watch) => ({ "data-watch": watch.id }));
}

function describe(watch) {
  return [
    el("strong", {}, watch.id),
    ` · ${scopeOf(watch)}`,
    watch.suspended && el("div", {}, badge("warn", "suspended until its view is ready")),
    watch.limited && el("div", {}, badge("bad", limitOf(watch))),
    el("div.hint", {}, `Set by ${disarm(watch.set_by)} · ${time(watch.set_at)} UTC`),
  ];
}

function limitOf({ max_alerts, min_size }) {
  if (max_alerts) return `stopped at ${count(max_alerts, "alert")}`;
  return min_size ? "misses some groups" : "misses some entities";
}

function delivery(webhook) {
  if (!webhook) return el("span.hint", {}, "–");
  const state = webhook.error
    ? badge("bad", "failing")
    : badge(webhook.pending ? "busy" : "good", webhook.pending ? "posting" : "up to date");
  return [state, el("div.hint", {}, webhook.origin, webhook.error && `: ${webhook.error}`)];
}

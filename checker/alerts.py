"""Checks alerts and webhooks against the graph."""

from bisect import bisect_right
from collections import defaultdict

from copies import original


def collect(events, findings):
    """Returns the alerts by number, having checked that all nodes and the webhook always gave the same."""
    alerts, reads = {}, [event for event in events["alerts"] if event["status"] == 200]
    for event in reads:
        numbers, first = [alert["number"] for alert in event["reply"]["alerts"]], event["query"]["after"] + 1
        findings.require("ALERTS_NUMBERED", numbers == list(range(first, first + len(numbers))), "a gap", event)
    posted = [event["alert"] for event in events["webhook"]]
    for alert in [alert for event in reads for alert in event["reply"]["alerts"]] + posted:
        known = alerts.setdefault(alert["number"], alert)
        # A cut may drop an alert's link, and a tagging may change it. Only posts have a path and an address.
        evidence = dict.fromkeys(("link", "path", "console"))
        is_same = {**known, **evidence} == {**alert, **evidence}
        findings.require("ALERTS_NUMBERED", is_same, "two alerts have one number", [known, alert])
    if events["end"] and reads:
        findings.require("ALERTS_NUMBERED", reads[-1]["query"]["after"] == len(alerts), "alerts were lost", reads[-1])
        hooked = {id for id, watch in watches(events).items() if watch.get("webhook")}
        due = sorted(number for number, alert in alerts.items() if alert["watch"] in hooked)
        arrived = list(dict.fromkeys(alert["number"] for alert in posted))
        if due or arrived:
            findings.require("WEBHOOKS", arrived == due, "posts are missing or out of order", set(due) - set(arrived))
    return alerts


def watches(events):
    return {event["path"].rpartition("/")[2]: event["request"] for event in events["watch"] if event["status"] == 200}


def is_named(graph, name):
    """A watch without targets sees muted links too."""
    return any(graph.visible(graph.history.incident.get(original(name), ()), lambda _: True, True))


def matching(graph, watches):
    """Returns the pairs of a watch and a name that match in this graph. Each watch lies within one copy."""
    pairs = set()
    for id, watch in watches.items():
        targets = {graph.root(original(name)) for name in watch.get("b", [])}
        roots = {name: graph.root(original(name)) for name in watch["a"]}
        pairs |= {(id, name) for name, root in roots.items()
                  if (root is not None and root in targets if "b" in watch else is_named(graph, name))}
    return pairs


def check_truth(graph, alert, watches, findings):
    watch = watches.get(alert["watch"], {"a": []})
    is_watched = alert["a"] in watch["a"] and alert["b"] in watch.get("b", [None])
    is_true = graph.connected(original(alert["a"]), original(alert["b"])) if alert["b"] else is_named(graph, alert["a"])
    findings.require("ALERTS_TRUE", is_watched and is_true, "a false alert", alert)


def check_once(alerts, starts, matches, watched_from, findings):
    """Demands one alert for each unbroken time in which a name matched.

    `starts` has the first watermark of each period between cuts and mutes, and `matches` has what
    matched at the first and at the last watermark of each. No alert is due before `watched_from`.
    """
    raised, alerted, ended = defaultdict(list), set(), set()
    for alert in alerts.values():
        raised[bisect_right(starts, alert["watermark"]) - 1].append(alert)
    for period, (_, at_end) in enumerate(matches):
        for alert in raised[period]:
            pair = (alert["watch"], alert["a"])
            findings.require("ALERTS_ONCE", pair not in alerted, "a repeated alert", alert)
            alerted.add(pair)
        is_last = period + 1 == len(starts)
        goes_on = set() if is_last else matches[period + 1][0]
        if watched_from is not None and (is_last or starts[period + 1] > watched_from):
            for pair in at_end - goes_on:
                promise = "ALERTS_AGAIN" if pair in ended else "ALERTS_ONCE"
                findings.require(promise, pair in alerted, "no alert", [pair, starts[period:period + 2]])
        ended |= alerted - goes_on
        alerted &= goes_on

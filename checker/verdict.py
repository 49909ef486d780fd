"""Checks a whole record. All its times come from one monotonic clock."""

import gc
import itertools
import json
import multiprocessing
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict

import alerts
import availability
import changes
import jobs
from answers import Answer
from client import NO_REPLY, NOT_SENT, UNDECIDED
from findings import Findings
from model import Graph, History


def load(path):
    gc.disable()  # The record and the model live until the end, so collecting would only take time.
    with open(path, encoding="utf-8") as lines:
        return [json.loads(line) for line in lines]


class Seen:
    """The highest watermark that any client had been given before a given time."""

    def __init__(self, sightings):
        sightings = sorted(sightings)
        self._times = [at for at, _ in sightings]
        self._highest = list(itertools.accumulate((watermark for _, watermark in sightings), max, initial=-1))

    def before(self, time):
        return self._highest[bisect_left(self._times, time)]


def succeeded(events):
    return [event for event in events if event["status"] in (200, 202)]


def judge(record, processes):
    findings, events = Findings(), defaultdict(list)
    for event in record:
        events[event["type"]].append(event)
    seen = Seen((event["at"], event["reply"].get(key) or 0) for key in ("watermark", "scope")
                for event in succeeded(events["send"] + events["question"] + events["job"] + events["changes"]))
    check_replies(record, events, findings)
    check_freshness(events, seen, findings)
    copies = events["run"][0]["copies"]
    batches, undecided_from = check_batches(events, seen, copies, findings)
    history, last = History(batches, copies), jobs.outcomes(events, findings)
    # A run that could not finish leaves batches and jobs open. Only the graph before them is known.
    horizon = min([seen.before(float("inf")), undecided_from]
                  + [job["scope"] - 1 for job in last.values() if job["state"] not in jobs.ENDED])
    jobs.check_holds(events, last, findings)
    jobs.apply(events, {key: job for key, job in last.items() if job["scope"] <= horizon}, history, findings)
    check_graphs(events, history, horizon, processes, findings)
    describe(record, events, history, findings)
    availability.check(events, findings)
    return findings


def check_replies(record, events, findings):
    has_upgrade = any(event.get("legacy") for event in record)
    for event in record:
        status, type = event.get("status", NO_REPLY), event["type"]
        if status in (NOT_SENT, NO_REPLY):
            continue
        if status in (429, 503):
            findings.require("REPLIES", event["retry_after"] and "code" in event["reply"], "a bare refusal", event)
        elif type == "intrusion":
            findings.require("ACCESS", status in (401, 403), "the request was let in", event)
        elif type == "bad_batch":
            findings.require("REJECTED", status == event["expected"], "the wrong status", event)
        else:
            is_late = (status == 409 and ("cursor" in event["query"] or type == "job" and event["method"] == "DELETE")
                       or status == 409 and event.get("outside_window")
                       or has_upgrade and status == 409 and "the upgrade is finalized" in event["reply"].get("detail", "")
                       or has_upgrade and status == 404 and type == "tags"
                       or status == 404 and event["method"] == "DELETE" and type != "job")
            findings.require("REPLIES", status in (200, 202) or is_late, "an unexpected status", event)
    for event in events["demand"]:
        findings.require("RECOVERY", event["met"], "a demand was not met", event)
    findings.require("RECOVERY", events["end"] and not events["error"], "the run broke off", events["error"])


def check_freshness(events, seen, findings):
    cut = Seen((event["at"], event["reply"]["watermark"]) for event in succeeded(events["job"])
               if event["reply"]["kind"] == "cut" and event["reply"]["state"] == "done")
    for event in succeeded(events["question"]):
        watermark, query = event["reply"]["watermark"], event["query"]
        findings.require("FINAL", watermark >= cut.before(event["sent"]), "an answer from before a cut", event)
        if "cursor" in query:
            continue
        findings.require("FRESH", watermark >= query.get("min_watermark", 0), "below min_watermark", event)
        if event["reply"].get("stale"):
            findings.require("FRESH", "allow_stale" in query, "stale without leave", event)
        else:
            floor = seen.before(event["sent"])
            findings.require("FRESH", watermark >= floor, f"watermark {floor} had been seen", event)


def check_batches(events, seen, copies, findings):
    """Returns each acknowledged batch's watermark and links, and the last watermark that no other can have joined."""
    attempts, batches, undecided_from = defaultdict(list), [], float("inf")
    for event in events["send"]:
        attempts[event["batch"]].append(event)
    for batch in events["batch"]:
        tries = attempts[batch["batch"]]
        receipts = [(event["reply"]["watermark"], event["reply"]["links"]) for event in succeeded(tries)]
        if not findings.require("ACKNOWLEDGED", receipts, "never acknowledged", [batch["batch"], tries[-1:]]):
            undecided_from = min(undecided_from, seen.before(batch["at"]))
            continue
        watermark = receipts[0][0]
        expected = {(watermark, len(batch["links"]) * copies)}
        findings.require("ACKNOWLEDGED", set(receipts) == expected, "receipts differ", tries)
        closed = seen.before(min(event["sent"] for event in tries if event["status"] not in (NOT_SENT, 429)))
        findings.require("CLOSED", watermark > closed, f"watermark {closed} had been seen", tries)
        batches.append((watermark, batch["links"]))
    return batches, undecided_from


def check_graphs(events, history, horizon, processes, findings):
    """Checks answers and alerts. The periods between cuts and mutes are independent, so processes share them."""
    global _work
    listings, starts = defaultdict(list), sorted(start for start in history.changes if start <= horizon)
    for number, event in enumerate(succeeded(events["question"])):
        listings[event.get("listing", -1 - number)].append(event)
    for pages in listings.values():
        if len(pages) > 1:
            watermarks = {page["reply"]["watermark"] for page in pages}
            findings.require("LISTINGS", len(watermarks) == 1, f"pages are of watermarks {watermarks}", pages[0])
    raised, periods = alerts.collect(events, findings), [[] for _ in starts]
    claims = [(pages[0]["reply"]["watermark"], pages) for pages in listings.values()]
    claims += [(alert["watermark"], alert) for alert in raised.values()]
    if events["end"]:
        findings.require("ALERTS_TRUE", all(at <= horizon for at, _ in claims), "an alert is from the future")
    claims += [(step.start, step) for step in changes.collect(events, history, findings) if step.end <= horizon]
    for claim in sorted((claim for claim in claims if claim[0] <= horizon), key=lambda claim: claim[0]):
        periods[bisect_right(starts, claim[0]) - 1].append(claim)
    _work = (history, alerts.watches(events), list(zip(starts, starts[1:] + [horizon + 1], periods)))
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        results = pool.map(_check_period, range(len(starts)), chunksize=1)
    ids, owners = {}, {}
    for partial, group_ids, _ in results:
        findings.merge(partial)
        for watermark, members, id in group_ids:
            is_sole = ids.setdefault(members, id) == id and owners.setdefault((watermark, id), members) == members
            findings.require("GROUP_IDS", is_sole, "ids and groups do not correspond", [watermark, id, ids[members]])
    alerts.check_once(raised, starts, [matches for _, _, matches in results], watched_from(events), findings)
    findings.remarks.append(f"Alerts: {len(raised):,}. Posts to the webhook: {len(events['webhook']):,}.")


def watched_from(events):
    """Returns a watermark by which all watches had been set, or None if the run ended too early to demand alerts."""
    set_at = {event["path"]: event["at"] for event in reversed(succeeded(events["watch"]))}
    if not set_at or not events["end"]:
        return None
    return min(event["reply"]["watermark"] for event in succeeded(events["question"])
               if event["sent"] > max(set_at.values()) and "cursor" not in event["query"]
               and not event["reply"].get("stale"))


def _check_period(number):
    history, watches, periods = _work
    start, end, claims = periods[number]
    findings, group_ids, graph = Findings(), set(), Graph(history, start)
    at_start = alerts.matching(graph, watches)
    for watermark, claim in claims:
        graph.advance(watermark)
        if isinstance(claim, dict):
            alerts.check_truth(graph, claim, watches, findings)
        elif isinstance(claim, changes.Step):
            changes.check(graph, claim, findings, group_ids)
        elif claim[0]["path"] != "/v1/dry-runs":
            Answer(graph, claim, findings, group_ids).check()
        elif claim[0]["reply"]["exact"]:
            jobs.check_dry_run(claim[0], history, findings)
    graph.advance(end - 1)
    return findings, group_ids, (at_start, alerts.matching(graph, watches))


def describe(record, events, history, findings):
    """Adds what the run covered, and its times, which are reported and not judged."""
    def is_struck(event):
        return any(event["node"] in fault["nodes"] and fault["began"] < event["at"] and event["sent"] < fault["at"]
                   for fault in events["fault"])

    answers = succeeded(events["question"])
    slow = [event["at"] - event["sent"] for event in record
            if "sent" in event and event["at"] - event["sent"] > 5 and not is_struck(event)]
    load_ends = min((event["at"] for event in events["load_ends"]), default=float("inf"))
    fresh = sorted(event["at"] for event in answers if event["at"] < load_ends
                   if not event["reply"].get("stale") and "cursor" not in event["query"])
    gap, at = max(((later - earlier, earlier) for earlier, later in itertools.pairwise(fresh)), default=(0, 0))
    forests = [generation["directory"] for event in succeeded(events["status"])
               for generation in event["reply"]["generations"] if generation["serving"] and "directory" in generation]
    sizes = {batch["batch"]: len(batch["links"]) * history.copies for batch in events["batch"]}
    rates = Counter()
    for event in succeeded(events["send"]):
        rates[event["at"] // 10] += sizes.pop(event["batch"], 0) // 10
    links = len(history.links) * history.copies
    findings.remarks += [
        f"Links: {links:,}, or {links / load_ends:,.0f} a second, and {max(rates.values(), default=0):,} "
        f"a second in the best ten seconds.",
        f"Faults: {dict(Counter(fault['fault'] for fault in events['fault']))}",
        f"Answers: {len(answers):,}, {dict(Counter(event['path'].removeprefix('/v1/') for event in answers))}",
        f"Stale answers: {sum(bool(event['reply'].get('stale')) for event in answers):,}. "
        f"Questions refused or unanswered: {sum(event['status'] in UNDECIDED for event in events['question']):,}.",
        f"The forest at the end: {forests[-1] if forests else 'unknown'}",
        f"The longest time without a fresh answer: {gap:.1f} s, from second {at:.0f}.",
        f"Replies over 5 s from nodes with no recorded fault: {len(slow)}, of up to {max(slow, default=0):.1f} s."]

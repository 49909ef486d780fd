"""Reads the feed of changes to the groups, and compares its steps with the history of the links."""

import random
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, NamedTuple

from answers import comparable, parse
from copies import as_copy_zero, split
from findings import Findings
from model import Graph, History
from workload import Workload

Json = dict[str, Any]
ROUTE = "/v1/changes"
# The main forest is not refreshed, and the workload's mutes read no tags.
REASONS = ("start", "cut", "mute", "rebuild", "overflow", "expired")


def follow(workload: Workload, rng: random.Random) -> None:
    """Reads on from node to node, and now and then reads a part again."""
    client, after = workload.client, 0
    while not workload.stopping.wait(1):
        if client.legacy:
            continue
        query = {"after": after, "limit": rng.choice([1, 5, 20])}
        if looks_back := rng.random() < 0.2:
            query["after"] = rng.choice([0, max(0, after - rng.randrange(100))])
            query.update(rng.choice([{}, {"min_size": 5}]))
        event = client.call("changes", "GET", ROUTE, query)
        if event["status"] == 200 and not looks_back:
            after = event["reply"]["watermark"]


class Step(NamedTuple):
    """What the feed says of the time between two watermarks. The time between two steps is one without records."""

    start: int
    end: int
    records: list[Json]
    omitted: int = 0
    min_size: int = 0


@dataclass
class Growth:
    """A group at a step's end: the roots of the groups that it was, its new names, and its new links."""

    was: set[str] = field(default_factory=set)
    added: set[str] = field(default_factory=set)
    links: set[Any] = field(default_factory=set)


def collect(events: dict[str, list[Json]], history: History, findings: Findings) -> list[Step]:
    """Checks the order of the steps and the reasons for the gaps, and returns the steps for `check`."""
    replies = [event for event in events["changes"] if event["status"] == 200]
    cuts = [event for event in events["job"]
            if event["status"] == 200 and event["reply"]["state"] == "done" and event["reply"].get("dropped")]
    faults = events["fault"]  # A remote run does not know its faults.
    lost_one_at_most = faults and all(len(it["nodes"]) == 1 and it["fault"] != "kill_during_repair" for it in faults)
    reasons = set(REASONS) - ({"rebuild"} if lost_one_at_most else set())
    steps: dict[tuple[int, int, int], Step] = {}
    told: dict[tuple[int, int, int], Json] = {}
    gaps, silences = set(), set()
    for event in replies:
        query, reply = event["query"], event["reply"]
        min_size, reached = query.get("min_size", 0), query["after"]
        last_cut = max((cut["reply"]["watermark"] for cut in cuts if cut["at"] < event["sent"]), default=0)
        findings.require("CHANGES", len(reply["steps"]) <= query["limit"], "too many steps", query)
        quiet = []
        for number, step in enumerate(reply["steps"]):
            start, end = step["from"], step["to"]
            evidence = [query, event["at"], start, end, step.get("gap")]
            is_next = start < end and reached < end and (number == 0 or reached <= start)
            findings.require("CHANGES", is_next, "a step is out of order", evidence)
            quiet.append((reached, start))
            reached = end
            if step.get("gap"):
                is_explained = step["gap"] in reasons and (step["gap"] != "cut" or end in history.changes)
                findings.require("CHANGES", is_explained, "a gap has a wrong reason", evidence)
                gaps.add((end, step["gap"]))
                continue
            findings.require("CHANGES", start >= last_cut, "a step is from before a cut", evidence)
            content = _without_tags(step)
            is_same = told.setdefault((start, end, min_size), content) == content
            findings.require("CHANGES", is_same, "a step changed", evidence)
            steps[start, end, min_size] = Step(start, end, step["groups"], step["omitted"], min_size)
        findings.require("CHANGES", reply["watermark"] >= reached, "the watermark went back", [query, event["at"]])
        silences |= {(start, end, min_size) for start, end in [*quiet, (reached, reply["watermark"])] if start < end}
    for earlier, later in pairwise(sorted({key[:2] for key in told})):
        findings.require("CHANGES", earlier[1] <= later[0], "two steps overlap", [earlier, later])
    counts = {reason: sum(it == reason for _, it in gaps) for _, reason in gaps}
    records = sum(len(step.records) for step in steps.values())
    findings.remarks.append(f"Changes: {len(told):,} steps with {records:,} records. Gaps: {counts}")
    return [*steps.values(), *(Step(start, end, [], 0, min_size) for start, end, min_size in silences)]


def check(graph: Graph, step: Step, findings: Findings, group_ids: set[Any]) -> None:
    """The graph is at the step's start."""
    span, history = [step.start, step.end], graph.history
    hidden = [at for at in history.reshaped if step.start < at <= step.end]
    if not findings.require("CHANGES", not hidden, f"no gap shows the job at {hidden}", span):
        return
    growths, listed = _growths(graph, step.end), set()

    def size(growth: Growth) -> int:
        return len(growth.added) + sum(int(graph.size[root]) for root in growth.was)

    for record in step.records:
        if not findings.require("CHANGES", 1 <= len(record["links"]) <= 3, "a record needs a link", [span, record]):
            continue
        copy = split(record["links"][0]["src"])[0]
        links = [_untagged(parse(link)) for link in as_copy_zero(record["links"], copy)]
        growth = growths.get(graph.root(links[0].src) or links[0].src, Growth())
        sizes = sorted(graph.size[root] for root in growth.was)
        is_true = (growth.links.issuperset(links) and (copy, id(growth)) not in listed
                   and step.min_size <= record["size"] == size(growth) and record["added"] == len(growth.added)
                   and sorted(part["size"] for part in record["was"]) == sizes)
        listed.add((copy, id(growth)))
        complaint = f"it was groups of {sizes[:20]} and {len(growth.added)} new names"
        if not findings.require("CHANGES", is_true, complaint, [span, record]):
            continue
        members = sum(graph.fingerprint[root] for root in growth.was) + sum(map(hash, growth.added))
        group_ids.add((step.end, (copy, members), record["group"]))
        roots = {graph.size[root]: root for root in growth.was}
        for part in record["was"]:
            if sizes.count(part["size"]) == 1:
                group_ids.add((step.start, (copy, graph.fingerprint[roots[part["size"]]]), part["group"]))
    changed = {id(growth): size(growth) for growth in growths.values()}.values()
    due = sum(members >= step.min_size for members in changed) * history.copies
    # The documents do not say whether `omitted` counts the records that `min_size` would hide.
    is_whole = len(step.records) + step.omitted == due or step.min_size and step.omitted
    findings.require("CHANGES", is_whole, f"{due} groups changed", [span, len(step.records), step.omitted])


def _without_tags(step: Json) -> Json:
    """A link shows the tags that it has now."""
    return {**step, "groups": [{**record, "links": [{**link, "tags": []} for link in record["links"]]}
                               for record in step["groups"]]}


def _untagged(link: Any) -> Any:
    return comparable(link._replace(tags=()))


def _growths(graph: Graph, until: int) -> dict[str, Growth]:
    """The groups at `until` that the graph lacks, by each of their earlier roots and new names."""
    parent: dict[str, str] = {}

    def leader(name: str) -> str:
        part = graph.root(name) or name
        while parent.setdefault(part, part) != part:
            parent[part] = parent[parent[part]]
            part = parent[part]
        return str(part)

    links = graph.arrivals(until)
    for link in links:
        parent[leader(link.src)] = leader(link.dst)
    groups: dict[str, Growth] = defaultdict(Growth)
    for link in links:
        groups[leader(link.src)].links.add(_untagged(link))
    for part in parent:
        growth = groups[leader(part)]
        (growth.was if graph.root(part) else growth.added).add(part)
    return {part: growth for growth in groups.values() if growth.added or len(growth.was) > 1
            for part in growth.was | growth.added}

"""The promises that are checked, and the count of checks and violations for each."""

import json
from collections import Counter, defaultdict

PROMISES = {
    "ACKNOWLEDGED": "A batch that is retried is acknowledged, always with one watermark and the right count.",
    "REJECTED": "An invalid batch gets 422, and a known sequence with another body gets 409.",
    "CLOSED": "Nothing joins a watermark that a client has seen, and a batch that got 429 was not saved.",
    "FRESH": "An answer is fresh, unless it may be stale and says so, and is never below min_watermark.",
    "FINAL": "No answer is from before a cut that a client has seen done.",
    "EXACT": "Connected, group, summary, lookup, histogram and groups describe the graph at their watermark.",
    "LISTINGS": "Members, tree, neighbors and links give everything once, at one watermark.",
    "PATHS": "A path is a chain of stored links, and is a shortest one if it says so.",
    "REACH": "Reach gives the fewest hops, and everything if it is complete.",
    "SEARCH": "Search gives matching entities, and all of them if it is complete.",
    "GROUP_IDS": "The same members have the same id, and two groups at one watermark have different ids.",
    "CHANGES": "The feed of changes has each new group once, in steps that never change, or it shows a gap.",
    "JOBS": "A job is never lost, keeps its scope, ends once, and takes effect in turn.",
    "COUNTS": "Dropped, held, matched and exact dry runs are right.",
    "MAX_DROPPED": "A cut fails if it would drop more than its limit, and never otherwise.",
    "HOLDS": "A hold stays until it is lifted, and setting one cancels the cuts that have not taken effect.",
    "ALERTS_TRUE": "An alert is true at its watermark.",
    "ALERTS_NUMBERED": "Alerts are numbered from 1 without gaps, and keep their numbers.",
    "ALERTS_ONCE": "A name that matches alerts, and not again while it goes on matching.",
    "ALERTS_AGAIN": "A name that matches again, after a cut or mute ended its match, alerts again.",
    "WEBHOOKS": "A webhook gets each alert at least once, in order.",
    "ACCESS": "A request without a valid token of a sufficient role never succeeds.",
    "REPLIES": "A refusal has a documented status and a code, and a 429 or 503 has Retry-After.",
    "INGEST": "Batches are acknowledged throughout a cut, unless there is a fault.",
    "PURGED": "A cut is not called purged while a member that may hold its links is away.",
    "RECOVERY": "The cluster serves without a failed node, and becomes healthy with no operator.",
}


class Findings:
    def __init__(self):
        self.checks, self.broken, self.remarks = Counter(), defaultdict(list), []

    def require(self, promise, holds, complaint, evidence=None):
        self.checks[promise] += 1
        if not holds:
            self.broken[promise].append(f"{complaint}: {json.dumps(evidence, default=str)[:900]}")
        return holds

    def merge(self, other):
        self.checks.update(other.checks)
        for promise, complaints in other.broken.items():
            self.broken[promise] += complaints

    def show(self):
        print(f"\n{'Promise':<16}{'Checks':>9}{'Broken':>8}")
        for promise, text in PROMISES.items():
            print(f"{promise:<16}{self.checks[promise]:>9}{len(self.broken.get(promise, [])):>8}  {text}")
        print("", *self.remarks, sep="\n")
        for promise, complaints in self.broken.items():
            print("", *(f"{promise}: {complaint}" for complaint in complaints[:5]), sep="\n")
        print("\nA PROMISE WAS BROKEN." if self.broken else "\nEvery promise that was checked was kept.")

"""Checks that work went on, and reports the times in which it did not. It reads the probes and the statuses."""

import itertools
from datetime import datetime, timezone

LONGEST_PAUSE_SECONDS = 5  # The documents allow a cut to pause acknowledgements for a second on each side.
NOTABLE_GAP_SECONDS = 2


def gaps(times):
    return [(earlier, later) for earlier, later in itertools.pairwise(sorted(times))]


def check(events, findings):
    load_ends = min((event["at"] for event in events["load_ends"]), default=float("inf"))
    receipts = [event["at"] for event in events["send"] if event["status"] == 200 and event["at"] < load_ends]
    probes = [event["at"] for event in events["probe"] if event["at"] < load_ends]
    _check_ingest(events, gaps(receipts), findings)
    _check_purges(events, findings)
    for run in events["run"]:
        outages = [gap for gap in gaps([run["at"], *probes, load_ends]) if gap[1] - gap[0] > NOTABLE_GAP_SECONDS]
        findings.require("RECOVERY", all(end - start <= run["timeout"] for start, end in outages), "an outage", outages)
        findings.remarks.append("Times in which no node took a link and answered about it:")
        findings.remarks += [f"  {end - start:5.1f} s from {_moment(run, start)}" for start, end in outages]
        findings.remarks.append("Nodes that were marked slow:")
        findings.remarks += [f"  node {node} ({cause}) from {_moment(run, start)} to second {end:.0f}"
                             for node, cause, start, end in _slow_marks(events)]


def _moment(run, at):
    clock = datetime.fromtimestamp(run["unix_time"] + at - run["at"], timezone.utc).time()
    return f"second {at:.1f} ({clock.isoformat('milliseconds')} UTC)"


def _check_ingest(events, pauses, findings):
    """Judges each pause in the acknowledgements during a cut, unless a status near it shows a fault."""
    troubled = [(event["sent"], event["at"]) for event in events["status"]
                if event["status"] != 200 or not event["reply"]["whole"]]
    troubled += [(fault["began"], fault["at"]) for fault in events["fault"] if fault["fault"] != "burst"]
    cuts = {}
    for event in events["job"]:
        if event["path"].startswith("/v1/cuts/"):
            cuts.setdefault(event["path"], []).append(event["at"])
    for path, times in cuts.items():
        stops = [(start, end) for start, end in pauses
                 if end - start > LONGEST_PAUSE_SECONDS and start < times[-1] and times[0] < end
                 and not any(since < end and start < until for since, until in troubled)]
        findings.require("INGEST", not stops, "no batch was acknowledged in these seconds", [path, stops])


def _check_purges(events, findings):
    """A cut that took effect while a member was away cannot be purged before that member is back."""
    for absence in events["absence"]:
        under_way = {event["path"] for event in events["job"] if event["sent"] > absence["since"]
                     and event["status"] in (200, 202) and event["reply"]["state"] in ("queued", "running")}
        for event in events["job"] + events["purge"]:
            if event["status"] == 200 and event["at"] < absence["at"] and event["path"] in under_way:
                if event["reply"].get("dropped") and event["reply"]["state"] == "done":
                    findings.require("PURGED", not event["reply"]["purged"], "a member was away", [absence, event])


def _slow_marks(events):
    marks, open_marks = [], {}
    for event in events["status"]:
        for node in event["reply"]["nodes"] if event["status"] == 200 else []:
            if node.get("slow"):
                mark = open_marks.get(node["id"])
                if mark is None or event["at"] - mark[3] > 10:
                    mark = open_marks[node["id"]] = [node["id"], node["slow_cause"], event["at"], 0]
                    marks.append(mark)
                mark[3] = event["at"]
    return marks

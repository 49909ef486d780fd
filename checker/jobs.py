"""Checks what was said about jobs and holds, and applies the jobs to the history of the links."""

from bisect import bisect_right
from collections import Counter, defaultdict
from math import inf
from typing import Any

from predicates import evaluator

ENDED = ("done", "cancelled", "failed")
NO_MEMORY_IN_0_1 = "What would be left does not fit the ring"


def outcomes(events, findings):
    """Returns the last word on each job, by its kind and path."""
    last, accepted = {}, set()
    for event in events["job"]:
        path, reply = event["path"], event["reply"]
        if event["status"] in (200, 202):
            before = last.get((reply["kind"], path), reply)
            fixed = ["scope"] + (["state", "watermark", "dropped"] if before["state"] in ENDED else [])
            is_stable = all(before.get(key) == reply.get(key) for key in fixed) and reply["purged"] >= before["purged"]
            findings.require("JOBS", is_stable, "a job changed", [before, reply])
            last[reply["kind"], path] = reply
            accepted.add(path)
        elif event["status"] == 404:
            findings.require("JOBS", path not in accepted, "an accepted job is unknown", event)
    return last


def check_holds(events, last, findings):
    cancelled = {event["path"] for event in events["job"] if event["method"] == "DELETE"}
    for event in events["hold"]:
        if event["status"] != 200:
            continue
        in_force = {"/v1/holds/" + id for id in event["reply"]["holds"]}
        findings.require("HOLDS", in_force == set(event["expected"]), "the wrong holds are in force", event)
        if event["method"] != "PUT":
            continue
        listed = {"/v1/cuts/" + id for id in event["reply"]["cancelled"]}
        cancelled |= listed
        for path in listed:
            findings.require("HOLDS", last["cut", path]["state"] == "cancelled", "a listed cut went on", event)
        earlier = {job["path"] for job in events["job"] if job["at"] < event["sent"]}
        for job in events["job"]:
            if job["sent"] > event["at"] and job["path"] in earlier and job["status"] == 200:
                has_ended = job["reply"]["kind"] != "cut" or job["reply"]["state"] in ENDED
                findings.require("HOLDS", has_ended, "a cut outlived a new hold", job)
    for (_, path), job in last.items():
        if job["state"] == "cancelled":
            findings.require("JOBS", path in cancelled, "nobody cancelled this job", job)


def apply(events, last, history, findings):
    intents, latest, states = {event["path"]: event for event in events["intent"]}, 0, defaultdict(Counter)
    too_large_for_0_1 = {event["path"] for event in events["job"] if _failed_for_memory_in_0_1(event)}
    for (kind, path), job in sorted(last.items(), key=lambda item: item[1]["scope"]):
        intent, scope, watermark = intents[path], job["scope"], job.get("watermark")
        states[kind][job["state"]] += 1
        if job["state"] == "done":
            is_in_turn = watermark >= scope and (watermark >= latest or _may_pass(job, last))
            findings.require("JOBS", is_in_turn, "a job took effect out of turn", job)
            latest = max(latest, watermark)
        elif job["state"] == "failed" and kind != "cut":
            findings.remarks.append(f"A job failed, which only cuts promise not to: {job}")
        if kind == "cut" and job["state"] == "failed" and path in too_large_for_0_1:
            findings.remarks.append(f"Version 0.1 had no memory for this cut, before the upgrade: {job}")
        elif kind == "cut" and job["state"] in ("done", "failed"):
            _cut(intent, job, _taggings_during(job, last, intents), history, findings)
        elif kind in ("tagging", "mute") and job["state"] == "done":
            selected = history.select(intent["tree"], scope, watermark)
            matched = len(selected) * history.copies
            if not intent["legacy"]:
                findings.require("COUNTS", job["matched"] == matched, f"{matched} matched", job)
            if kind == "tagging":
                history.tag(selected, intent["tag"], scope, watermark)
            else:
                lifted_at = last.get(("unmute", path), {}).get("watermark") or inf
                history.mute(job["id"], intent["tree"], watermark, lifted_at)
    findings.remarks.append(f"Jobs: { {kind: dict(counts) for kind, counts in states.items()} }")


def _may_pass(job: dict[str, Any], last: dict[tuple[str, str], dict[str, Any]]) -> bool:
    """Only a tagging may take effect before an earlier job: not before a tagging, nor while a mute reads tags."""
    for (kind, path), earlier in last.items():
        if earlier["state"] == "done" and earlier["scope"] < job["scope"]:
            lifted_at = last.get(("unmute", path), {}).get("watermark") or inf
            if kind == "tagging" and earlier["watermark"] > job["watermark"]:
                return False
            if kind == "mute" and "tags" in earlier["predicate"] and lifted_at > job["watermark"]:
                return False
    return bool(job["kind"] == "tagging")


def _failed_for_memory_in_0_1(event):
    """Version 0.1 could fail a cut so. A cut that it accepted, and that a later version failed, is not excused."""
    if not event["legacy"] or event["status"] not in (200, 202) or event["reply"]["state"] != "failed":
        return False
    return event["reply"].get("reason", "").startswith(NO_MEMORY_IN_0_1)


def _taggings_during(cut: dict[str, Any], last: dict[tuple[str, str], dict[str, Any]],
                     intents: dict[str, dict[str, Any]]) -> list[dict[str, Any]]:
    """The taggings that were ordered while a cut waited, oldest first. Older releases did not heed them."""
    if "later_taggings" not in cut:
        return []
    return [intents[path] for (kind, path), job in sorted(last.items(), key=lambda item: item[1]["scope"])
            if kind == "tagging" and cut["scope"] < job["scope"] < (cut.get("watermark") or 0)]


def _cut(intent, job, taggings, history, findings):
    selected = history.select(intent["tree"], job["scope"])
    dropped = history.unheld(selected, intent["holds"], job["scope"])
    if "no stored link has" in (job.get("reason") or ""):
        tags = {tag for index in history.select(None, job["scope"])
                for tag in history.tagged(index, scope=job["scope"]).tags}
        is_missing = not any(f'the tag "{tag}"' in job["reason"] for tag in tags)
        findings.require("JOBS", is_missing, "a cut failed for a tag that a link has", job)
        is_at_stake = any(history.tagged(index, scope=job["scope"]).tags for index in dropped)
        findings.require("JOBS", is_at_stake, "a cut failed for a tag, and would drop no tagged link", job)
        return
    links = {index: history.tagged(index, scope=job["scope"]) for index in dropped} if taggings else {}
    drops, holds = evaluator(intent["tree"]), [evaluator(hold) for hold in intent["holds"]]
    for tagging in taggings:
        picks = evaluator(tagging["tree"])
        links = {index: link._replace(tags=(*link.tags, tagging["tag"])) if picks(link) else link
                 for index, link in links.items()}
        selected = [index for index in selected if index not in links or drops(links[index])]
        links = {index: link for index, link in links.items() if drops(link) and not any(hold(link) for hold in holds)}
        dropped = list(links)
    count = len(dropped) * history.copies
    must_fail = count > intent.get("max_dropped", inf)
    findings.require("MAX_DROPPED", must_fail == (job["state"] == "failed"), f"it would drop {count}", job)
    if job["state"] == "done":
        held = len(selected) * history.copies - count
        findings.require("COUNTS", job["dropped"] == count, f"{count} were dropped", job)
        if not intent["legacy"]:
            findings.require("COUNTS", job["held"] == held, f"{held} were held", job)
        history.cut(dropped, job["watermark"])


def check_dry_run(event, history, findings):
    reply, test = event["reply"], evaluator(event["where"])
    watermark = reply["watermark"]
    stored = [index for index in range(bisect_right(history.saved_at, watermark))
              if history.dropped_at[index] > watermark]
    selected = [index for index in stored if test(history.tagged(index, watermark=watermark))]
    dropped = len(history.unheld(selected, event["holds"], watermark))
    expected = {"would_drop": dropped, "would_keep": len(stored) - dropped, "held": len(selected) - dropped}
    expected = {key: count * history.copies for key, count in expected.items()}
    findings.require("COUNTS", all(reply[key] == expected[key] for key in expected), f"not {expected}", event)

"""Two short, correct records written by hand, and wrong versions of them that must each break the right promise."""

import verdict
from copies import in_copy
from findings import PROMISES
from jobs import NO_MEMORY_IN_0_1
from predicates import rfc3339

A, B, C, D, E = (f"host:10.0.0.{number}" for number in range(1, 6))
AB, BC = [A, B, 1, "s", "dns", []], [B, C, 2, "s", "dns", ["vpn"]]
AC, DE = [A, C, 3, "s", "tls", []], [D, E, 4, "t", "", []]


def shown(link):
    return dict(zip(("src", "dst", "time", "sensor", "kind", "tags"), link), time=rfc3339(link[2]))


def exchange(type, method, path, reply, status=200, query=None, **context):
    return {"type": type, "node": 0, "method": method, "path": path, "query": query or {}, "legacy": False,
            "status": status, "retry_after": None, "reply": reply, **context}


def answer(route, query, watermark, mutes=(), **reply):
    reply = {"watermark": watermark, "stale": False, "mutes": list(mutes), "unknown": [], "next": None, **reply}
    return exchange("question", "GET", "/v1/" + route, reply, query=query)


def receipt(batch, watermark, links):
    return exchange("send", "POST", "/v1/links", {"watermark": watermark, "links": links}, batch=batch)


def job(kind, id, state, scope, **reply):
    reply = {"kind": kind, "id": id, "state": state, "scope": scope, "purged": False, **reply}
    return exchange("job", "GET", f"/v1/{kind}s/{id}", reply)


def intent(kind, id, tree, holds=(), **body):
    return {"type": "intent", "path": f"/v1/{kind}s/{id}", "tree": tree, "holds": holds, "legacy": False, **body}


def alert(number, watermark):
    return {"number": number, "watch": "w", "a": A, "b": C, "watermark": watermark}


def feed(after: int, watermark: int, *steps: dict[str, object]) -> dict[str, object]:
    reply = {"watermark": watermark, "steps": list(steps)}
    return exchange("changes", "GET", "/v1/changes", reply, query={"after": after, "limit": 9})


def step(start: int, end: int, *records: dict[str, object]) -> dict[str, object]:
    return {"from": start, "to": end, "omitted": 0, "groups": list(records)}


TRIANGLE = {"group": "abc", "size": 3, "was": [], "added": 3, "links": [shown(AB)]}
PAIR = {"group": "de", "size": 2, "was": [], "added": 2, "links": [shown(DE)]}
GAPS = [{"from": 0, "to": 5, "gap": "cut"}, {"from": 5, "to": 7, "gap": "mute"}]


def story():
    """A triangle and a pair. A cut drops A-B and spares the held B-C; a mute then hides A-C."""
    hop = {"hops": 1, "via": A}
    return {
        "run": {"type": "run", "copies": 1, "timeout": 120, "unix_time": 0},
        "watch": exchange("watch", "PUT", "/v1/watches/w", {}, request={"a": [A], "b": [C], "webhook": "http://h/"}),
        "empty": answer("summary", {}, 0, links=0, entities=0, groups=0, largest=0),
        "batch": {"type": "batch", "batch": "p/0", "links": [AB, BC, AC]},
        "receipt": receipt("p/0", 1, 3),
        "retry": receipt("p/0", 1, 3),
        "reused": exchange("bad_batch", "POST", "/v1/links", {}, 409, expected=409),
        "batch 2": {"type": "batch", "batch": "p/1", "links": [DE, DE]},
        "receipt 2": receipt("p/1", 2, 2),
        "summary": answer("summary", {}, 2, links=5, entities=5, groups=2, largest=3),
        "connected": answer("connected", {"a": A, "b": C}, 2, connected=True),
        "group": answer("group", {"entity": D}, 2, group="de", size=2),
        "members": answer("members", {"entity": A, "limit": 9}, 2, group="abc", size=3, members=[A, B, C]),
        "tree": answer("tree", {"entity": A, "limit": 9}, 2, group="abc", size=3, members=[A, B, C],
                       links=[shown(AB), shown(AC)]),
        "path": answer("path", {"a": A, "b": C}, 2, connected=True, links=[shown(AB), shown(BC)], truncated=False,
                       shortest=False),
        "links": answer("links", {"entity": D}, 2, links=[shown(DE), shown(DE)]),
        "neighbors": answer("neighbors", {"entity": D}, 2,
                            neighbors=[{"entity": E, "links": 2, "first": rfc3339(4), "last": rfc3339(4)}]),
        "reach": answer("reach", {"entity": A, "hops": 2}, 2, complete=True, entities=[
            {"entity": A, "hops": 0, "via": None}, {"entity": B, **hop}, {"entity": C, **hop}]),
        "search": answer("search", {"q": "10.0.0.0/30"}, 2, complete=True, entities=[A, B, C]),
        "changes": feed(0, 2, step(0, 1, TRIANGLE), step(1, 2, PAIR)),
        "changes again": feed(1, 2, step(1, 2, PAIR)),
        "intent 1": intent("cut", "early", ["sensor", "s"]),
        "early": job("cut", "early", "running", 3),
        "hold": exchange("hold", "PUT", "/v1/holds/h", {"holds": {"h": {}}, "cancelled": ["early"]},
                         expected=["/v1/holds/h"]),
        "cancelled": job("cut", "early", "cancelled", 3),
        "intent 2": intent("cut", "c", ["kind", "dns"], [["tagged", "vpn"]], max_dropped=1),
        "queued": job("cut", "c", "queued", 4),
        "cut": job("cut", "c", "done", 4, watermark=5, dropped=1, held=1),
        "after cut": answer("connected", {"a": A, "b": B, "allow_stale": "true"}, 5, connected=True),
        "intent 3": intent("mute", "m", ["kind", "tls"]),
        "mute": job("mute", "m", "done", 6, watermark=7, matched=1),
        "after mute": answer("summary", {}, 7, ["m"], links=4, entities=4, groups=2, largest=2),
        "gaps": feed(0, 7, *GAPS),
        "post": {"type": "webhook", "alert": alert(1, 1)},
        "alerts": exchange("alerts", "GET", "/v1/alerts", {"alerts": [alert(1, 1)]}, query={"after": 0}),
        "no more alerts": exchange("alerts", "GET", "/v1/alerts", {"alerts": []}, query={"after": 1}),
        "intrusion": exchange("intrusion", "GET", "/v1/summary", {}, 401),
        "refusal": {**exchange("question", "GET", "/v1/summary", {"code": "unavailable"}, 503), "retry_after": "1"},
        "fault": {"type": "fault", "fault": "kill", "nodes": [1], "began": 0},
        "demand": {"type": "demand", "met": True},
        "load ends": {"type": "load_ends"},
        "end": {"type": "end"},
    }


# The promise that must break, the mistake, and the fields that change in each event or its reply.
MISTAKES = [
    ("EXACT", "a link is lost", {"summary": {"links": 4}}),
    ("EXACT", "a link counts twice", {"summary": {"links": 6}}),
    ("EXACT", "two members are called apart", {"connected": {"connected": False}}),
    ("EXACT", "a known name is called unknown", {"connected": {"unknown": [A]}}),
    ("EXACT", "a held link is dropped", {"after cut": {"connected": False}}),
    ("EXACT", "a mute is ignored", {"after mute": {"entities": 5, "largest": 3}}),
    ("ACKNOWLEDGED", "a retry gets another watermark", {"retry": {"watermark": 0}}),
    ("REJECTED", "a sequence is reused", {"reused": {"status": 200}}),
    ("CLOSED", "a batch joins a seen watermark", {"receipt 2": {"watermark": 1}}),
    ("FRESH", "an old answer is not marked stale", {"connected": {"watermark": 1}}),
    ("FRESH", "a stale answer was not allowed", {"connected": {"stale": True}}),
    ("FRESH", "min_watermark is ignored", {"summary": {"query": {"min_watermark": 3}}}),
    ("FINAL", "a stale answer is from before a cut", {"after cut": {"watermark": 2, "stale": True}}),
    ("LISTINGS", "a member is missing", {"members": {"members": [A, B]}}),
    ("LISTINGS", "a member comes twice", {"members": {"members": [A, B, B]}}),
    ("LISTINGS", "a tree has a cycle", {"tree": {"links": [shown(AB), shown(AB)]}}),
    ("LISTINGS", "a repeated link is listed once", {"links": {"links": [shown(DE)]}}),
    ("LISTINGS", "a neighbour is missing", {"neighbors": {"neighbors": []}}),
    ("PATHS", "a long path is called shortest", {"path": {"shortest": True}}),
    ("PATHS", "a link is invented", {"path": {"links": [shown([A, C, 9, "s", "tls", []])]}}),
    ("PATHS", "a path stops short", {"path": {"links": [shown(AB)]}}),
    ("REACH", "a complete reach lacks entities", {"reach": {"entities": [{"entity": A, "hops": 0, "via": None}]}}),
    ("SEARCH", "a name is outside the network", {"search": {"entities": [A, B, C, D]}}),
    ("GROUP_IDS", "two groups share an id", {"group": {"group": "abc"}}),
    ("GROUP_IDS", "a group has two ids", {"tree": {"group": "other"}}),
    ("GROUP_IDS", "a step gives another id", {"changes": {"steps": [step(0, 1, {**TRIANGLE, "group": "x"})]}}),
    ("CHANGES", "a step is skipped", {"changes again": {"steps": []}}),
    ("CHANGES", "a record is missing", {"changes": {"steps": [step(0, 1), step(1, 2, PAIR)]}}),
    ("CHANGES", "a record comes twice", {"changes": {"steps": [step(0, 1, TRIANGLE, TRIANGLE), step(1, 2, PAIR)]}}),
    ("CHANGES", "a record has a wrong past",
     {"changes": {"steps": [step(0, 1, {**TRIANGLE, "added": 1, "was": [{"group": "ab", "size": 2}]}), step(1, 2, PAIR)]}}),
    ("CHANGES", "a record's link is invented",
     {"changes": {"steps": [step(0, 1, {**TRIANGLE, "links": [shown([A, B, 9, "s", "dns", []])]}), step(1, 2, PAIR)]}}),
    ("CHANGES", "two steps overlap", {"changes again": {"steps": [step(0, 2, TRIANGLE, PAIR)]}}),
    ("CHANGES", "a step outlives a cut", {"gaps": {"steps": [step(0, 1, TRIANGLE), {**GAPS[0], "from": 1}, GAPS[1]]}}),
    ("CHANGES", "one lost node leaves a gap", {"changes again": {"steps": [{"from": 1, "to": 2, "gap": "rebuild"}]}}),
    ("CHANGES", "a mute leaves no gap", {"gaps": {"steps": GAPS[:1]}}),
    ("JOBS", "a scope changes", {"queued": {"scope": 3}}),
    ("JOBS", "an accepted job is forgotten", {"cancelled": {"status": 404}}),
    ("COUNTS", "a cut drops a held link", {"cut": {"dropped": 2, "held": 0}}),
    ("COUNTS", "a mute miscounts", {"mute": {"matched": 2}}),
    ("MAX_DROPPED", "a limit is ignored", {"intent 2": {"max_dropped": 0}}),
    ("MAX_DROPPED", "a cut fails for no reason", {"cut": {"state": "failed"}}),
    ("HOLDS", "a cut outlives a new hold", {"hold": {"cancelled": []}, "cancelled": {"state": "running"}}),
    ("HOLDS", "a hold is lost", {"hold": {"holds": {}}}),
    ("ALERTS_TRUE", "an alert is false", {"alerts": {"alerts": [alert(1, 7)]}, "post": {"alert": alert(1, 7)}}),
    ("ALERTS_NUMBERED", "an alert changes", {"post": {"alert": alert(1, 2)}}),
    ("ALERTS_ONCE", "an alert is repeated", {"alerts": {"alerts": [alert(1, 1), alert(2, 5)]}}),
    ("ALERTS_ONCE", "an alert is never raised", {"alerts": {"alerts": []}, "post": {"type": "nothing"}}),
    ("WEBHOOKS", "an alert is never posted", {"post": {"type": "nothing"}}),
    ("ACCESS", "a wrong token is let in", {"intrusion": {"status": 200}}),
    ("REPLIES", "a request gets 500", {"refusal": {"status": 500}}),
    ("REPLIES", "a refusal lacks Retry-After", {"refusal": {"retry_after": None}}),
    ("RECOVERY", "the cluster stays broken", {"demand": {"met": False}}),
]


def story_of_two_copies():
    """A-C exists in two copies. A cut drops it while a node is away, and then it returns and alerts again."""
    a, c = in_copy(A, 1), in_copy(C, 1)
    copied, alerts = [a, c, *AC[2:]], [{**alert(1, 1), "a": a, "b": c}, {**alert(2, 4), "a": a, "b": c}]
    done = {"watermark": 3, "dropped": 2, "held": 0}
    return {
        "run": {"type": "run", "copies": 2, "timeout": 120, "unix_time": 0},
        "watch": exchange("watch", "PUT", "/v1/watches/w", {}, request={"a": [a], "b": [c]}),
        "empty": answer("summary", {}, 0, links=0, entities=0, groups=0, largest=0),
        "batch": {"type": "batch", "batch": "p/0", "links": [AC]},
        "receipt": receipt("p/0", 1, 2),
        "summary": answer("summary", {}, 1, links=2, entities=4, groups=2, largest=2),
        "histogram": answer("histogram", {}, 1, buckets=[{"min_size": 2, "groups": 2}]),
        "members": answer("members", {"entity": a, "limit": 9}, 1, group="one", size=2, members=[a, c]),
        "small groups": answer("groups", {"max_size": 2}, 1, groups=[
            {"group": "zero", "size": 2, "member": A}, {"group": "one", "size": 2, "member": c}]),
        "links": answer("links", {}, 1, links=[shown(AC), shown(copied)]),
        "network": answer("search", {"q": "10.0.0.0/31"}, 1, complete=True, entities=[A, a]),
        "prefix": answer("search", {"q": "c1/10.0"}, 1, complete=True, entities=[a, c]),
        "intent": intent("cut", "c", ["kind", "tls"]),
        "running": job("cut", "c", "running", 2),
        "retry": receipt("p/0", 1, 2),
        "status": exchange("status", "GET", "/v1/status", {"whole": True, "nodes": [], "generations": []}),
        "cut": job("cut", "c", "done", 2, **done),
        "absence": {"type": "absence", "since": 0},
        "batch 2": {"type": "batch", "batch": "p/1", "links": [AC]},
        "receipt 2": receipt("p/1", 4, 2),
        "purged": job("cut", "c", "done", 2, **done, purged=True),
        "late retry": {**exchange("send", "POST", "/v1/links", {}, 409), "batch": "p/0", "outside_window": True},
        "alerts": exchange("alerts", "GET", "/v1/alerts", {"alerts": alerts}, query={"after": 0}),
        "no more alerts": exchange("alerts", "GET", "/v1/alerts", {"alerts": []}, query={"after": 2}),
        "load ends": {"type": "load_ends"},
        "end": {"type": "end"},
    }


FIRST_ALERT = {**alert(1, 1), "a": in_copy(A, 1), "b": in_copy(C, 1)}
MISTAKES_IN_COPIES = [
    ("ACKNOWLEDGED", "one copy of a batch is saved", {"receipt": {"links": 1}, "retry": {"links": 1}}),
    ("EXACT", "one copy's link is lost", {"summary": {"links": 1}}),
    ("EXACT", "one copy's group is not counted", {"histogram": {"buckets": [{"min_size": 2, "groups": 1}]}}),
    ("LISTINGS", "a member is of another copy", {"members": {"members": [in_copy(A, 1), C]}}),
    ("LISTINGS", "one copy's link is listed for the other", {"links": {"links": [shown(AC), shown(AC)]}}),
    ("LISTINGS", "a small group is missing", {"small groups": {"groups": [{"group": "zero", "size": 2, "member": A}]}}),
    ("SEARCH", "one copy's name is not found", {"network": {"entities": [A]}}),
    ("SEARCH", "a prefix finds another copy", {"prefix": {"entities": [A, C]}}),
    ("GROUP_IDS", "two copies share an id", {"members": {"group": "zero"}}),
    ("COUNTS", "a cut misses one copy", {"cut": {"dropped": 1}, "purged": {"dropped": 1}}),
    ("ALERTS_TRUE", "an alert names another copy", {"alerts": {"alerts": [{**FIRST_ALERT, "b": C}]}}),
    ("ALERTS_AGAIN", "a second alert is missed",
     {"alerts": {"alerts": [FIRST_ALERT]}, "no more alerts": {"query": {"after": 1}}}),
    ("REPLIES", "a sequence inside the window is refused", {"late retry": {"outside_window": False}}),
    ("INGEST", "a cut stops the acknowledgements", {"retry": {"status": 0}}),
    ("PURGED", "a cut is purged without a member", {"cut": {"purged": True}}),
    ("RECOVERY", "no probe succeeds for too long", {"run": {"timeout": 10}}),
]


def story_of_an_upgrade():
    """Version 0.1 has no memory for a cut, and the upgraded cluster remembers that."""
    failed = {"reason": NO_MEMORY_IN_0_1 + ": it was full."}
    return {
        "run": {"type": "run", "copies": 1, "timeout": 120, "unix_time": 0},
        "intent": {**intent("cut", "c", ["kind", "tls"]), "legacy": True},
        "before": {**job("cut", "c", "failed", 0, **failed), "legacy": True},
        "after": job("cut", "c", "failed", 0, **failed),
        "no alerts": exchange("alerts", "GET", "/v1/alerts", {"alerts": []}, query={"after": 0}),
        "load ends": {"type": "load_ends"},
        "end": {"type": "end"},
    }


MISTAKES_IN_AN_UPGRADE = [
    ("MAX_DROPPED", "the new version fails a cut for memory", {"before": {"state": "running"}}),
    ("MAX_DROPPED", "the old version fails a cut for no reason", {"before": {"reason": "None."}}),
    ("MAX_DROPPED", "there was no old version", {"before": {"legacy": False}}),
]


def judge(events, changes):
    for label, fields in changes.items():
        for key, value in fields.items():
            (events[label] if key in events[label] else events[label]["reply"])[key] = value
    record = [{**event, "sent": at / 2 - 0.25, "at": at / 2} for at, event in enumerate(events.values())]
    return verdict.judge(record, 1)


def run():
    planted, missed = MISTAKES + MISTAKES_IN_COPIES + MISTAKES_IN_AN_UPGRADE, []
    stories = (story, MISTAKES), (story_of_two_copies, MISTAKES_IN_COPIES), (story_of_an_upgrade, MISTAKES_IN_AN_UPGRADE)
    for tell, mistakes in stories:
        correct = judge(tell(), {})
        if correct.broken:
            correct.show()
            return 1
        missed += [mistake for promise, mistake, changes in mistakes if promise not in judge(tell(), changes).broken]
    missed += [f"no mistake breaks {promise}" for promise in PROMISES.keys() - {promise for promise, *_ in planted}]
    print(f"The correct records pass, and {len(planted) - len(missed)} of {len(planted)} wrong ones are caught.")
    for mistake in missed:
        print(f"Not caught: {mistake}")
    return 1 if missed else 0

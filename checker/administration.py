"""The clients that place jobs, set holds and watches, read alerts, and try what they may not do."""

import hashlib
import http.server
import itertools
import json
import secrets
import threading
import time

from copies import in_copy
from predicates import cel
from workload import BEACON_SENSOR, BEACON_TARGET, BEACONS, HUBS, SENSORS, SITE, name, time_window

ENDED = ("done", "cancelled", "failed")


class Jobs:
    """One thread places all jobs and holds, so the record shows which holds are in force at each scope."""

    def __init__(self, workload, rng):
        self.workload, self.client, self.rng = workload, workload.client, rng
        self.holds, self.liftable_holds, self.liftable_mutes = {}, [], []
        self._numbers = itertools.count()

    def run(self):
        steps = [self._tag_and_cut, self._mute, self._hold_during_cut, self._limited_cuts,
                 self._lift_hold_during_cut, self._withdraw_cut, self._lift_mute, self._cuts_and_tag]
        for step in itertools.cycle(steps):
            if self.workload.stopping.wait(2):
                return
            if not self.client.legacy:
                self._declare_tags()
            if not self.client.legacy or step in (self._tag_and_cut, self._mute):
                step()

    def follow_purges(self):
        while not self.workload.stopping.wait(0.5):
            if self.workload.last_done_cut:
                self.client.call("purge", "GET", self.workload.last_done_cut)

    def last_cut(self):
        """A cut of false builds the forest again from the stored links, so it shows what the disks really hold."""
        self._await(self._cut(), self._place("cut", ["false"], "drop"), purged=True)

    def _declare_tags(self) -> None:
        """Cuts spare these before any link has them. A cluster refuses this until its upgrade is finalized."""
        path, tags = "/v1/known-tags", {"case-0", "case-1"}
        known = self.client.insist("tags", "GET", path)
        if known["status"] == 200 and not tags <= set(known["reply"]["tags"]):
            etag = self.client.insist("revision", "GET", path, {"revision_only": "true"})["reply"]["etag"]
            self.client.insist("tags", "PUT", path, body={"tags": sorted(tags)}, headers={"If-Match": etag})

    def _place(self, kind, tree, field, **body):
        path = f"/v1/{kind}s/{kind}-{next(self._numbers)}"
        self.client.note("intent", path=path, tree=tree, holds=list(self.holds.values()),
                         legacy=self.client.legacy, **body)
        return self.client.insist("job", "PUT", path, body={field: cel(tree), **body})

    def _await(self, *jobs, purged=False):
        for job in jobs:
            while True:
                event = self.client.insist("job", "GET", job["path"])
                if event["status"] != 200:
                    break
                reply = event["reply"]
                if reply["kind"] != "tagging" and (reply["state"] == "done" or (reply.get("progress") or 0) >= 0.99):
                    self.workload.job_takes_effect.set()
                if reply["kind"] == "cut" and reply["state"] == "done":
                    self.workload.last_done_cut = job["path"]
                if reply["state"] in ENDED and (reply["purged"] or not purged):
                    break
                time.sleep(0.15)

    def _doomed(self):
        rng = self.rng
        tree = rng.choice([time_window(rng, 0.04), ["src_ends", str(rng.randrange(10, 100))],
                           ["and", ["sensor", rng.choice(SENSORS)], time_window(rng, 0.6)]])
        return ["and", ["or", tree, ["sensor", BEACON_SENSOR]], ["not", ["tagged", f"case-{rng.randrange(2)}"]]]

    def _cut(self, **limit):
        return self._place("cut", self._doomed(), "drop", **limit)

    def _tag_and_cut(self):
        tree = self.rng.choice([time_window(self.rng, 0.1), ["sensor", self.rng.choice(SENSORS)]])
        self._await(self._place("tagging", tree, "where", tag=f"case-{self.rng.randrange(2)}"), self._cut())

    def _cuts_and_tag(self) -> None:
        """The later cuts may share a build, and the tagging may pass all three."""
        cuts = [self._cut() for _ in range(3)]
        tree = ["sensor", self.rng.choice(SENSORS)]
        tagging = self._place("tagging", tree, "where", tag=f"case-{self.rng.randrange(2)}")
        # Before an upgrade is finalized, a tagging that would protect links from these cuts is refused.
        self._await(*([] if tagging["status"] == 409 else [tagging]), *cuts)

    def _mute(self):
        tree = ["or", ["either_ends", self.rng.choice(HUBS).partition(":")[2]], time_window(self.rng, 0.05)]
        job = self._place("mute", tree, "where")
        self._await(job)
        # A delayed request may bring a lifted mute or hold back, as the documents say, so those stay.
        if not job["doubtful"]:
            self.liftable_mutes.append(job)

    def _lift_mute(self):
        if self.liftable_mutes:
            path = self.liftable_mutes.pop(0)["path"]
            self._await(self.client.insist("job", "DELETE", path, headers=self._to_lift(path)))

    def _to_lift(self, path):
        """The headers of a lift. Version 0.1 has no revisions."""
        if self.client.legacy:
            return {}
        etag = self.client.insist("revision", "GET", path, {"revision_only": "true"})["reply"]["etag"]
        return {"If-Match": etag, "Idempotency-Key": "lift"}

    def _hold_during_cut(self):
        cut = self._cut()
        time.sleep(self.rng.random() * 2)
        path = f"/v1/holds/hold-{next(self._numbers)}"
        tree = self.rng.choice([["tagged", "vpn"], ["kind", "logon"], ["tagged", "case-1"]])
        event = self.client.insist("hold", "PUT", path, body={"keep": cel(tree)}, expected=[*self.holds, path])
        self.holds[path] = tree
        if not event["doubtful"]:
            self.liftable_holds.append(path)
        self._await(cut)

    def _lift_hold_during_cut(self):
        cut = self._cut()
        if len(self.liftable_holds) > 1:
            path = self.liftable_holds.pop(0)
            del self.holds[path]
            self.client.insist("hold", "DELETE", path, headers=self._to_lift(path), expected=list(self.holds))
        self._await(cut)
        self.client.insist("hold", "GET", "/v1/holds", expected=list(self.holds))

    def _limited_cuts(self):
        tree = self._doomed()
        self.client.call("question", "POST", "/v1/dry-runs", body={"drop": cel(tree)}, where=tree,
                         holds=list(self.holds.values()))
        self._await(self._cut(max_dropped=self.rng.choice([0, 100])), self._cut(max_dropped=10**9))

    def _withdraw_cut(self):
        cut = self._cut()
        time.sleep(self.rng.random() * 2)
        self._await(self.client.insist("job", "DELETE", cut["path"]))


class Watches:
    def __init__(self, workload, rng, webhook_address):
        self.workload, self.client, self.rng = workload, workload.client, rng
        self.webhook = webhook_address and self._serve_webhook(*webhook_address)
        self.newest = 0

    def run(self):
        while self.client.legacy:
            time.sleep(0.2)
        if self.webhook:
            self.client.insist("setup", "PUT", "/v1/webhook-prefixes", body={"prefixes": [self.webhook]})
        rng, ahead = self.rng, self.workload.frontier + 200_000
        sites = [rng.randrange(ahead) // SITE * SITE for _ in range(100)]
        watches = {
            "appears": {"a": [name(rng.randrange(ahead)) for _ in range(400)]},
            "reaches-hub": {"a": [name(rng.randrange(ahead)) for _ in range(1000)], "b": HUBS[:2]},
            "in-site": {"a": [name(site + offset) for site in sites for offset in (1, 2, 3)],
                        "b": [name(site) for site in sites], "webhook": self.webhook},
            "beacons": {"a": BEACONS, "b": [BEACON_TARGET]}}
        for watch in watches.values():
            copy = rng.randrange(self.workload.copies)
            watch.update({side: [in_copy(entity, copy) for entity in watch[side]] for side in "ab" if side in watch})
        for turn in itertools.count():
            if turn % 60 == 0:
                for id, watch in watches.items():
                    self.client.insist("watch", "PUT", "/v1/watches/" + id, body=watch)
            if self.workload.stopping.wait(0.5):
                return
            self._read(self.client.call, rng.choice([self.newest, rng.randint(0, self.newest)]))

    def read_all(self):
        after = 0
        while alerts := self._read(self.client.insist, after):
            after = alerts[-1]["number"]

    def _read(self, how, after):
        event = how("alerts", "GET", "/v1/alerts", {"after": after, "limit": 500})
        alerts = event["reply"]["alerts"] if event["status"] == 200 else []
        self.newest = max([self.newest] + [alert["number"] for alert in alerts])
        return alerts

    def _serve_webhook(self, host, port):
        client = self.client

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                client.note("webhook", alert=json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(204)
                self.end_headers()

            def log_message(self, *arguments):
                pass

        server = http.server.ThreadingHTTPServer((host, port), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://{host}:{server.server_port}/"


def intrude(workload, rng):
    """Makes requests that must never succeed, with no valid token or with one of too low a role."""
    client = workload.client

    def token(id, role):
        secret = "rs_" + secrets.token_hex(32)
        body = {"role": role, "sha256": hashlib.sha256(secret.encode()).hexdigest()}
        client.insist("setup", "PUT", "/v1/tokens/" + id, body=body)
        return secret

    while client.legacy:
        time.sleep(0.2)
    sensor, viewer, analyst = (token(role, role) for role in ("sensor", "viewer", "analyst"))
    revoked = token("revoked", "admin")
    client.insist("revocation", "DELETE", "/v1/tokens/revoked")
    workload.stopping.wait(11)  # A node that is cut off may trust a revoked token for ten seconds.
    attempts = [
        ("rs_" + "0" * 64, "GET", "/v1/summary", None), ("", "GET", "/v1/alerts", None),
        (revoked, "GET", "/v1/summary", None), (revoked, "GET", "/v1/tokens", None),
        (sensor, "GET", "/v1/search?q=host", None), (viewer, "PUT", "/v1/cuts/intruder", {"drop": "true"}),
        (viewer, "POST", "/v1/links", {"src": "a", "dst": "b"}), (viewer, "PUT", "/v1/watches/intruder", {"a": ["a"]}),
        (analyst, "PUT", "/v1/holds/intruder", {"keep": "true"}), (analyst, "DELETE", "/v1/holds/any", None),
        (analyst, "GET", "/v1/audit", None), (analyst, "GET", "/v1/backup", None)]
    while not workload.stopping.wait(0.2):
        secret, method, path, body = rng.choice(attempts)
        client.call("intrusion", method, path, body=body, headers={"Authorization": f"Bearer {secret}"})

"""The sensors and the analysts. They record what happens, and judge nothing."""

import itertools
import json
import threading
import time

from copies import in_copy, multiplied
from predicates import Link, cel

FIRST_TIME, TIME_SPAN = 1_767_225_600_000, 30 * 86_400_000
SITE = 64  # Most links stay among this many consecutive entities, so groups of every size arise.
LARGE_BATCH = 20_000  # A few batches have this many links, on top of the steady rate.
LARGEST_BATCH = 80_000  # With all its copies, a batch must fit in 16 MiB.
WINDOW = 64  # The sequences that a producer may have under way.
SIZES = [1, 5, 30, 100, 100, 400]
SENSORS = [f"s-{number}" for number in range(20)]
KINDS = ["dns", "tls", "logon", "tcp/22", ""]
HUBS = [f"host:resolver-{number}" for number in range(6)]
# Most cuts drop this sensor's links, and it keeps sending them again, so these names alert many times.
BEACON_SENSOR, BEACON_TARGET = "beacons", "domain:target.example"
BEACONS = [f"host:beacon-{number}" for number in range(900)]


def name(number):
    if number % 4 == 0:
        return f"domain:d{number}.zone{number // 512}.example"
    if number % 4 == 1:
        return f"account:zoë{number}" if number % 5 == 0 else f"account:u{number}"
    return f"host:10.{number >> 16}.{number >> 8 & 255}.{number & 255}"


def time_window(rng, share):
    start = FIRST_TIME + rng.randrange(TIME_SPAN)
    return ["between", start, start + int(TIME_SPAN * share)]


class Workload:
    def __init__(self, client, copies):
        self.client, self.copies = client, copies
        self.last_done_cut = None
        self.speed = 1  # A burst multiplies the rate by this.
        self.job_takes_effect = threading.Event()  # Some faults wait for this.
        self.stopping = threading.Event()
        self.frontier = SITE  # Entities above this number have not been named yet.
        self.highest_watermark = 0
        self._listings = itertools.count()

    def old_entity(self, rng):
        return rng.randrange(self.frontier)

    def _link(self, rng):
        draw = rng.random()
        if draw < 0.65:
            self.frontier += 1
        first = self.frontier if draw < 0.65 else self.old_entity(rng)
        second = name(first - first % SITE + rng.randrange(SITE))
        if draw > 0.998:
            second = rng.choice(HUBS)
        elif draw > 0.992:
            second = name(self.old_entity(rng))
        ends = (name(first), second) if rng.random() < 0.5 else (second, name(first))
        return Link(*ends, FIRST_TIME + rng.randrange(TIME_SPAN), rng.choice(SENSORS),
                    "" if self.client.legacy else rng.choice(KINDS), ["vpn"] if rng.random() < 0.1 else [])

    def _encode(self, links):
        lines = (json.dumps({key: value for key, value in link._asdict().items() if value != ""}) for link in links)
        return multiplied("\n".join(lines), self.copies).encode()

    def _prepare(self, producer, sequence, links):
        self.client.note("batch", batch=f"{producer}/{sequence}", links=links)
        return self._encode(links)

    def send(self, rng, producer, links_per_second):
        """Sends each batch until it is acknowledged, and some again: at once, later, or with another body."""
        acknowledged, first = [], None
        for turn in itertools.count():
            sequence = turn ^ 7  # Each eight sequences go in reverse order.
            if self.stopping.is_set():
                return
            began = time.monotonic()
            count = min(LARGE_BATCH, LARGEST_BATCH // self.copies) if rng.random() < 0.002 else rng.choice(SIZES)
            links = [self._link(rng) for _ in range(count)]
            links += links[:rng.randrange(2)]
            body = self._prepare(producer, sequence, links)
            if rng.random() < 0.05:
                race = (self.client.call, "send", producer, sequence, body)
                threading.Thread(target=self._post, args=race, daemon=True).start()
            event = self._post(self.client.insist, "send", producer, sequence, body)
            if event["status"] == 200:
                self.highest_watermark = max(self.highest_watermark, event["reply"]["watermark"])
                acknowledged = acknowledged[-30:] + [(sequence, body)]
                first = first or (sequence, body)
            draw = rng.random()
            if draw < 0.1 and acknowledged:
                self._post(self.client.call, "send", producer, *rng.choice(acknowledged))
            elif draw < 0.12 and acknowledged:
                other = self._encode([self._link(rng)])
                self._post(self.client.call, "bad_batch", producer, rng.choice(acknowledged)[0], other, expected=409)
            elif draw < 0.14:
                invalid = body + b'\n{"src":"host:no-dst"}'
                self._post(self.client.call, "bad_batch", "invalid-" + producer, sequence, invalid, expected=422)
            elif draw < 0.16 and first:
                self._post(self.client.call, "send", producer, *first, outside_window=(turn | 7) - first[0] >= WINDOW)
            time.sleep(max(0, began + min(3, count * self.copies / links_per_second) / self.speed - time.monotonic()))

    def send_beacons(self, rng):
        """Connects a few watched names to their target ten times a second, so some return just after any cut."""
        for sequence in itertools.count():
            if self.stopping.wait(0.1):
                return
            links = [Link(beacon, BEACON_TARGET, FIRST_TIME + rng.randrange(TIME_SPAN), BEACON_SENSOR, "", [])
                     for beacon in rng.sample(BEACONS, 3)]
            self._post(self.client.insist, "send", "beacons", sequence, self._prepare("beacons", sequence, links))

    def probe(self, rng, node):
        """Sends a link to one node and asks that node about it, again and again. The gaps are the outages."""
        for sequence in itertools.count():
            if self.stopping.wait(0.2):
                return
            link, producer, copy = self._link(rng), f"probe-{node}", rng.randrange(self.copies)
            body = self._prepare(producer, sequence, [link])
            self._post(self.client.insist, "send", producer, sequence, body, node=node)
            query = {"a": in_copy(link.src, copy), "b": in_copy(link.dst, copy)}
            if self.client.insist("question", "GET", "/v1/connected", query, node=node)["status"] == 200:
                self.client.note("probe", node=node)

    def monitor(self, node):
        """Asks one node for its status and for stale answers, so a node is asked as soon as it returns."""
        while not self.stopping.wait(0.5):
            self.client.call("status", "GET", "/v1/status", node=node)
            self.client.call("question", "GET", "/v1/summary", {"allow_stale": "true"}, node=node)

    def _post(self, how, type, producer, sequence, body, **context):
        headers = {"Ringstream-Producer": producer, "Ringstream-Sequence": str(sequence),
                   "Content-Type": "application/x-ndjson"}
        return how(type, "POST", "/v1/links", body=body, headers=headers, batch=f"{producer}/{sequence}", **context)

    def ask(self, rng):
        while not self.stopping.wait(0.08):
            route, query, where = self._question(rng)
            if rng.random() < 0.3:
                query["allow_stale"] = "true"
            if rng.random() < 0.3:
                query["min_watermark"] = self.highest_watermark
            if route == "lookup":
                names = [in_copy(name(self.old_entity(rng)), rng.randrange(self.copies)) for _ in range(50)]
                self.client.call("question", "POST", "/v1/lookup", query, {"entities": names})
            else:
                self.read_pages(route, query, where, self.client.call, most=12)

    def read_pages(self, route, query, where, how, most):
        """Asks a question, and follows its cursor from node to node."""
        if where:
            query = {**query, "where": cel(where)}
        listing = next(self._listings)
        for page in range(most):
            event = how("question", "GET", "/v1/" + route, query, where=where, listing=listing, page=page)
            if event["status"] != 200 or not event["reply"].get("next"):
                return
            query = {key: value for key, value in query.items() if key != "min_watermark"}
            query["cursor"] = event["reply"]["next"]

    def _question(self, rng):
        number = self.old_entity(rng) if rng.random() < 0.7 else max(0, self.frontier - rng.randrange(2000))
        a = name(number) if rng.random() < 0.95 else rng.choice(HUBS)
        near = name(number - number % SITE + rng.randrange(SITE))
        b = rng.choice([near, near, near, name(self.old_entity(rng)), rng.choice(HUBS), a])
        copy = rng.randrange(self.copies)
        a, b = in_copy(a, copy), in_copy(b, copy)
        page = 200 if "resolver" in a else rng.choice([2, 100])
        whole_graph = [
            (15, "connected", {"a": a, "b": b}), (12, "group", {"entity": a}), (12, "summary", {}),
            (6, "members", {"entity": a, "limit": rng.choice([10, 300])}), (3, "lookup", {}),
            (6, "path", {"a": a, "b": b, "limit": rng.choice([3, 1000])}), (1, "histogram", {}),
            (2, "tree", {"entity": a, "limit": 40}), (0.5, "groups", {"limit": 10}),
            (0.2, "groups", {"max_size": 3, "limit": 20})]
        text = rng.choice([a[:-1], a.partition(":")[2][:-1], f"*.zone{number // 512}.example",
                           f"10.{number >> 16}.{number >> 8 & 255}.{number & 192}/26"])
        filtered = [
            (6, "neighbors", {"entity": a, "limit": page}), (5, "links", {"entity": a, "limit": page}),
            (2, "links", {"entity": a, "other": b}), (0.2, "links", {"limit": 100}),
            (3, "reach", {"entity": a, "hops": rng.randrange(5), "limit": rng.choice([10, 1000])}),
            (3, "reach", {"entity": a, "hops": 6, "max_degree": rng.choice([2, 4, 50])}),
            (4, "search", {"q": text, "limit": rng.choice([10, 5000])}), (4, "path", {"a": a, "b": b})]
        choices = whole_graph if self.client.legacy else whole_graph + filtered
        [index] = rng.choices(range(len(choices)), [choice[0] for choice in choices])
        _, route, query = choices[index]
        if index < len(whole_graph):
            return route, query, None
        if rng.random() < 0.2:
            query["muted"] = "true"
        if route == "links" and "entity" not in query:
            return route, query, time_window(rng, 0.0003 / self.copies)
        return route, query, rng.choice([None, None, ["not", ["kind", "dns"]], time_window(rng, 0.7),
                                         ["not", ["tagged", "case-0"]], ["or", ["tagged", "case-1"], ["kind", "tls"]]])

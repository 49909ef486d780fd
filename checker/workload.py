"""The sensors and the analysts. They record what happens, and judge nothing."""

import itertools
import json
import threading
import time

from predicates import Link, cel

FIRST_TIME, TIME_SPAN = 1_767_225_600_000, 30 * 86_400_000
SITE = 64  # Most links stay among this many consecutive entities, so groups of every size arise.
BURST = 20_000  # A few batches have this many links, on top of the steady rate.
SENSORS = [f"s-{number}" for number in range(20)]
KINDS = ["dns", "tls", "logon", "tcp/22", ""]
HUBS = [f"host:resolver-{number}" for number in range(6)]


def name(number):
    if number % 4 == 0:
        return f"domain:d{number}.zone{number // 512}.example"
    if number % 4 == 1:
        return f"account:zoë{number}" if number % 5 == 0 else f"account:u{number}"
    return f"host:10.{number >> 16}.{number >> 8 & 255}.{number & 255}"


def time_window(rng, share):
    start = FIRST_TIME + rng.randrange(TIME_SPAN)
    return ["between", start, start + int(TIME_SPAN * share)]


def encode(links):
    return "\n".join(json.dumps({key: value for key, value in link._asdict().items() if value != ""})
                     for link in links).encode()


class Workload:
    def __init__(self, client):
        self.client = client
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

    def send(self, rng, producer, links_per_second):
        """Sends each batch until it is acknowledged, and some again: at once, later, or with another body."""
        acknowledged = []
        for sequence in itertools.count():
            if self.stopping.is_set():
                return
            began = time.monotonic()
            count = BURST if rng.random() < 0.002 else rng.choice([1, 5, 30, 100, 100, 400])
            links = [self._link(rng) for _ in range(count)]
            links += links[:rng.randrange(2)]
            self.client.note("batch", batch=f"{producer}/{sequence}", links=links)
            body = encode(links)
            if rng.random() < 0.05:
                race = (self.client.call, "send", producer, sequence, body)
                threading.Thread(target=self._post, args=race, daemon=True).start()
            event = self._post(self.client.insist, "send", producer, sequence, body)
            if event["status"] == 200:
                self.highest_watermark = max(self.highest_watermark, event["reply"]["watermark"])
                acknowledged = acknowledged[-30:] + [(sequence, body)]
            draw = rng.random()
            if draw < 0.1 and acknowledged:
                self._post(self.client.call, "send", producer, *rng.choice(acknowledged))
            elif draw < 0.12 and acknowledged:
                other = encode([self._link(rng)])
                self._post(self.client.call, "bad_batch", producer, rng.choice(acknowledged)[0], other, expected=409)
            elif draw < 0.14:
                invalid = body + b'\n{"src":"host:no-dst"}'
                self._post(self.client.call, "bad_batch", "invalid-" + producer, sequence, invalid, expected=422)
            time.sleep(max(0, began + min(3, count / links_per_second) - time.monotonic()))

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
                names = [name(self.old_entity(rng)) for _ in range(50)]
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
        whole_graph = [
            (15, "connected", {"a": a, "b": b}), (12, "group", {"entity": a}), (12, "summary", {}),
            (6, "members", {"entity": a, "limit": rng.choice([10, 300])}), (3, "lookup", {}),
            (6, "path", {"a": a, "b": b, "limit": rng.choice([3, 1000])}), (1, "histogram", {}),
            (2, "tree", {"entity": a, "limit": 40}), (0.5, "groups", {"limit": 10})]
        text = rng.choice([a[:-1], a.partition(":")[2][:-1], f"*.zone{number // 512}.example",
                           f"10.{number >> 16}.{number >> 8 & 255}.{number & 192}/26"])
        filtered = [
            (6, "neighbors", {"entity": a, "limit": 200 if a in HUBS else rng.choice([2, 100])}),
            (5, "links", {"entity": a, "limit": 200 if a in HUBS else rng.choice([2, 100])}),
            (2, "links", {"entity": a, "other": b}), (0.2, "links", {"limit": 100}),
            (3, "reach", {"entity": a, "hops": rng.randrange(5), "limit": rng.choice([10, 1000])}),
            (3, "reach", {"entity": a, "hops": 6, "max_degree": rng.choice([2, 4, 50])}),
            (4, "search", {"q": text, "limit": rng.choice([10, 1000])}), (4, "path", {"a": a, "b": b})]
        choices = whole_graph if self.client.legacy else whole_graph + filtered
        [index] = rng.choices(range(len(choices)), [choice[0] for choice in choices])
        _, route, query = choices[index]
        if index < len(whole_graph):
            return route, query, None
        if rng.random() < 0.2:
            query["muted"] = "true"
        if route == "links" and "entity" not in query:
            return route, query, time_window(rng, 0.0003)
        return route, query, rng.choice([None, None, ["not", ["kind", "dns"]], time_window(rng, 0.7),
                                         ["not", ["tagged", "case-0"]], ["or", ["tagged", "case-1"], ["kind", "tls"]]])

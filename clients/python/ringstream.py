"""A client for Ringstream, for notebooks and playbooks. It needs only Python 3.9 or newer."""

import datetime
import http.client
import itertools
import json
import os
import random
import secrets
import ssl
import threading
import time
import urllib.parse
import warnings

__all__ = ["Client", "Refusal", "UnknownEntity", "to_networkx"]

_BATCH_BYTES = 1 << 20
_REPLY_SECONDS = 8  # A node needs at most 5.
_SHUN_SECONDS = 10
_POLL_SECONDS = 0.2
_PREFIXES = ("", "host:", "domain:", "account:")
_NAME_BYTES = 512
_LINK = ("src", "dst", "time", "sensor", "tags", "kind", "sender", "received")
_GROUP = ("group", "size", "member")
_TIMES = {"time", "received", "first", "last"}


class UnknownEntity(UserWarning):
    """A question named something that is no entity, so a "no" may only be a misspelling."""

    def __init__(self, name, suggestions=()):
        hint = f" Did you mean {' or '.join(map(repr, suggestions))}?" if suggestions else ""
        super().__init__(f"No unmuted link names {name!r}.{hint}")
        self.name = name
        self.suggestions = list(suggestions)


class Refusal(Exception):
    """A request that was not served. `problem` is the whole reply, which may say where."""

    def __init__(self, status, problem):
        super().__init__(problem.get("detail", f"The reply was HTTP {status}."))
        self.status = status
        self.code = problem.get("code")
        self.problem = problem

    @property
    def is_temporary(self):
        """Whether the same request may succeed later."""
        return self.status == 429 or self.status >= 500


class Client:
    """A cluster, reached through any of its nodes. Threads may share it.

    With `frame=True`, a question returns its rows as a pandas frame. That needs pandas.

    `watermark` is the highest that this client has been given. No answer is below it, so none is
    older than an earlier answer, or than a batch that it has seen saved.

    urls: a list, or one string with commas. Default: $RINGSTREAM_URL.
    token: default $RINGSTREAM_TOKEN.
    ca_file: the authority to trust for https, in place of the system's. Default: $RINGSTREAM_CA.
    timeout: for how many seconds a request goes from node to node.
    """

    def __init__(self, urls=None, *, token=None, ca_file=None, timeout=60):
        urls = urls or os.environ.get("RINGSTREAM_URL", "")
        urls = urls.split(",") if isinstance(urls, str) else urls
        # A file's last line break would otherwise put the token in an exception's message.
        token = (token or os.environ.get("RINGSTREAM_TOKEN", "")).strip()
        ca_file = ca_file or os.environ.get("RINGSTREAM_CA") or None
        self._nodes = _Nodes(urls, token, ca_file, timeout)
        self._become_producer()
        self._sending = threading.Lock()
        self._seeing = threading.Lock()
        self.watermark = 0

    def send(self, links, *, sensor=None, tags=()):
        """Saves links, each a dict, a (src, dst) pair or a row of a pandas frame, and returns how many.

        They go in batches of 1 MiB, each of which counts once however often it is tried. If one is
        refused, those before it stay saved.
        """
        return sum(
            self.send_body(body, sensor=sensor, tags=tags)["links"] for body in _batches(links)
        )

    def send_body(self, body, format="links", *, sensor=None, tags=(), extras=()):
        """Saves up to 16 MiB of a log, perhaps compressed, as one batch. Returns the receipt."""
        body = body.encode() if isinstance(body, str) else bytes(body)
        query = {"format": format, "sensor": sensor, "tag": tags, "extra": extras}
        with self._sending:  # A batch that fell 64 sequences behind would be refused.
            if self._process != os.getpid():
                self._become_producer()
            headers = {
                "Ringstream-Producer": self._producer,
                "Ringstream-Sequence": str(next(self._sequences)),
            }
            receipt = self._call("POST", "/v1/links", query, body, headers)
        for warning in receipt.get("warnings", ()):
            warnings.warn(warning, stacklevel=2)
        return receipt

    def connected(self, a, b):
        """Whether a chain of links joins the two, as a bool. It warns of an UnknownEntity."""
        return self.ask("connected", a=a, b=b)["connected"]

    def group(self, entity, **options):
        return self.ask("group", entity=entity, **options)

    def summary(self, **options):
        return self.ask("summary", **options)

    def path(self, a, b, **options):
        """A chain of links. "shortest" says whether it is proven; `where` limits it to some links."""
        return self.ask("path", a=a, b=b, **options)

    def lookup(self, entities, *, frame=False, **options):
        """The group and size of up to 10,000 entities, at one watermark."""
        query = {"min_watermark": self.watermark, **options}
        answer = self._call("POST", "/v1/lookup", query, _encode({"entities": list(entities)}))
        return _rows(answer, "entities", frame, ("entity", "group", "size"))

    def members(self, entity, *, page_size=1000, frame=False, **options):
        """Yields every member of the entity's group, all as of one watermark."""
        names = self._listing("members", "members", entity=entity, limit=page_size, **options)
        return _frame(names, ("entity",)) if frame else names

    def tree(self, entity, *, page_size=1000, frame=False, **options):
        """Yields stored links that join all members of the entity's group."""
        links = self._listing("tree", "links", entity=entity, limit=page_size, **options)
        return _frame(links, _LINK) if frame else links

    def neighbors(self, entity, *, page_size=1000, frame=False, **options):
        """Yields each neighbour once, with its number of links and their first and last time.

        Like all questions about links, it takes `where`, a CEL predicate, and `muted=True`.
        """
        rows = self._listing("neighbors", "neighbors", entity=entity, limit=page_size, **options)
        return _frame(rows, ("entity", "links", "first", "last")) if frame else rows

    def links(self, entity=None, other=None, *, page_size=1000, frame=False, **options):
        """Yields the stored links of an entity, of a pair, or, with only `where`, all that match."""
        query = {"entity": entity, "other": other, "limit": page_size, **options}
        links = self._listing("links", "links", **query)
        return _frame(links, _LINK) if frame else links

    def reach(self, entity, hops=2, *, frame=False, **options):
        """What lies within some hops, not going on from entities with over `max_degree` neighbours.

        Look at "complete". `to_networkx` makes a graph of the answer.
        """
        answer = self.ask("reach", entity=entity, hops=hops, **options)
        return _rows(answer, "entities", frame, ("entity", "hops", "via"))

    def search(self, pattern, *, frame=False, **options):
        """Names by their beginning, by "*.example.com", or by "10.1.2.0/24". Look at "complete"."""
        return _rows(self.ask("search", q=pattern, **options), "entities", frame, ("entity",))

    def hubs(self, *, frame=False, **options):
        """The entities with most distinct neighbours."""
        return _rows(self.ask("hubs", **options), "hubs", frame, ("entity", "neighbors", "links"))

    def largest_groups(self, *, frame=False, **options):
        return _rows(self.ask("groups", **options), "groups", frame, _GROUP)

    def small_groups(self, max_size, *, page_size=1000, frame=False, **options):
        """Yields every group that has at most so many members."""
        groups = self._listing("groups", "groups", max_size=max_size, limit=page_size, **options)
        return _frame(groups, _GROUP) if frame else groups

    def histogram(self, *, frame=False, **options):
        columns = ("min_size", "max_size", "groups")
        return _rows(self.ask("histogram", **options), "buckets", frame, columns)

    def ask(self, question, **query):
        """The whole answer to GET /v1/QUESTION. `allow_stale=True` takes an older graph."""
        answer = self._call("GET", "/v1/" + question, {"min_watermark": self.watermark, **query})
        for name in answer.get("unknown", ()):
            try:
                meant = self.suggestions(name)
            except Refusal:
                meant = []  # The answer stands without a suggestion.
            warnings.warn(UnknownEntity(name, meant), stacklevel=3)
        return answer

    def suggestions(self, unknown):
        """The entities that an unknown name may have meant, such as host:10.1.2.3 for 10.1.2.3."""
        spellings = dict.fromkeys(p + name for name in (unknown, unknown.lower()) for p in _PREFIXES)
        names = [name for name in spellings if name != unknown and len(name.encode()) <= _NAME_BYTES]
        if not names:
            return []
        query = {"min_watermark": self.watermark, "allow_stale": True}
        found = self._call("POST", "/v1/lookup", query, body=_encode({"entities": names}))
        return [each["entity"] for each in found["entities"] if each["group"] is not None]

    def status(self):
        return self._nodes.call("GET", "/v1/status")

    def dry_run(self, drop):
        """What a cut with this CEL predicate would drop, and what holds would save."""
        return self._call("POST", "/v1/dry-runs", body=_encode({"drop": drop}))

    def cut(self, id, drop, *, max_dropped=None, wait=3600):
        """Deletes the links saved so far that match the CEL predicate, and returns the cut.

        It waits up to `wait` seconds for the cut to end, so look at its "state". The same call
        again finds the same cut. If it would drop more than `max_dropped`, it fails and drops nothing.
        """
        limit = {} if max_dropped is None else {"max_dropped": max_dropped}
        return self._order("PUT", "cuts", id, {"drop": drop} | limit, wait)

    def mute(self, id, where, *, wait=3600):
        """Keeps matching links, past and future, out of the groups. It waits as `cut` does."""
        return self._order("PUT", "mutes", id, {"where": where}, wait)

    def tag(self, id, tag, where, *, wait=3600):
        """Adds a tag to the matching links saved so far. It waits as `cut` does."""
        return self._order("PUT", "taggings", id, {"tag": tag, "where": where}, wait)

    def withdraw(self, kind, id, *, wait=3600):
        """Cancels an order that has not taken effect, or lifts a mute that has.

        `kind` is "cuts", "mutes" or "taggings", as for `orders` and `order`.
        """
        return self._order("DELETE", kind, id, None, wait)

    def orders(self, kind):
        return self._call("GET", "/v1/" + kind)[kind]

    def order(self, kind, id):
        return self._call("GET", _path(kind, id))

    def policies(self):
        return self._call("GET", "/v1/policies")["policies"]

    def set_policy(self, id, policy):
        """Sets a policy, a dict as the API describes, and returns all policies."""
        return self._call("PUT", _path("policies", id), body=_encode(policy))["policies"]

    def remove_policy(self, id):
        return self._call("DELETE", _path("policies", id))["policies"]

    def holds(self):
        """The holds that are in force, by id."""
        return self._call("GET", "/v1/holds")["holds"]

    def set_hold(self, id, keep):
        """Makes every later cut spare the links that match the CEL predicate. Only an admin may.

        It cancels the cuts that have not taken effect, and returns their ids.
        """
        path = "/v1/holds/" + urllib.parse.quote(id, safe="")
        return self._call("PUT", path, body=_encode({"keep": keep}))["cancelled"]

    def lift_hold(self, id):
        """Ends a hold. Cuts that were ordered before still spare its links."""
        self._call("DELETE", "/v1/holds/" + urllib.parse.quote(id, safe=""))

    def watch(self, id, a, b=None, *, webhook=None, authorization=None):
        """Sets a watch, which alerts once for each name in `a` that is connected to one in `b`.

        Without `b`, it alerts for each name that is an entity. The same call again changes nothing.
        """
        lists = {"a": _names(a), "b": None if b is None else _names(b)}
        body = _encode({**lists, "webhook": webhook, "authorization": authorization})
        return self._call("PUT", "/v1/watches/" + urllib.parse.quote(id, safe=""), body=body)

    def watches(self):
        return self._call("GET", "/v1/watches")["watches"]

    def unwatch(self, id):
        self._call("DELETE", "/v1/watches/" + urllib.parse.quote(id, safe=""))

    def alerts(self, after=0, *, follow=False):
        """Yields each alert after that number, in order.

        With `follow`, it then waits for new ones for ever, through outages too.
        """
        while True:
            try:
                page = self._call("GET", "/v1/alerts", {"after": after, "limit": 1000})["alerts"]
            except Refusal as refusal:
                if not (follow and refusal.is_temporary):
                    raise
                page = []
            for alert in page:
                self._see(alert["watermark"])
                after = alert["number"]
                yield alert
            if not page and not follow:
                return
            if not page:
                time.sleep(_POLL_SECONDS)

    def _order(self, method, kind, id, terms, wait):
        deadline = time.monotonic() + wait
        order = self._call(method, _path(kind, id), body=terms and _encode(terms))
        while order["state"] in ("queued", "running") and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
            order = self.order(kind, id)
        return order

    def _listing(self, question, field, **query):
        """A page may be empty, so only a `next` of None ends it."""
        page = self.ask(question, **query)
        yield from page[field]
        while page["next"] is not None:
            later = {"cursor": page["next"], "min_watermark": page["watermark"]}
            page = self.ask(question, **(query | later))
            yield from page[field]

    def _become_producer(self):
        """Once in each process: a forked one's batches must not pass for its parent's retries."""
        self._process = os.getpid()
        self._producer = "python-" + secrets.token_hex(8)
        self._sequences = itertools.count()

    def _call(self, method, path, query=None, body=None, headers=None):
        reply = self._nodes.call(method, path + _query_string(query or {}), body, headers)
        self._see(reply.get("watermark") or reply.get("scope", 0))
        return reply

    def _see(self, watermark):
        with self._seeing:
            self.watermark = max(self.watermark, watermark)


class _Nodes:
    """Takes a request from node to node until one serves it.

    That is always safe: questions change nothing, cuts have ids, and batches have sequences.
    """

    def __init__(self, urls, token, ca_file, timeout):
        self._urls = [urllib.parse.urlsplit(url.strip()) for url in urls]
        if not self._urls or any(url.scheme not in ("http", "https") for url in self._urls):
            raise ValueError("Name the nodes, such as http://127.0.0.1:7400, or set RINGSTREAM_URL.")
        self._headers = {"Authorization": "Bearer " + token} if token else {}
        self._tls = ssl.create_default_context(cafile=ca_file)
        self._timeout = timeout
        self._turns = itertools.count(random.randrange(len(self._urls)))
        self._shunned_until = dict.fromkeys(self._urls, 0)

    def call(self, method, target, body=None, headers=None):
        deadline = time.monotonic() + self._timeout
        backoff = 0.02
        while True:
            status, retry_after, reply = self._attempt(method, target, body, headers or {})
            if status // 100 == 2:
                return reply
            refusal = Refusal(status, reply)
            pause = retry_after + random.uniform(0, backoff)
            if not refusal.is_temporary or time.monotonic() + pause >= deadline:
                raise refusal
            time.sleep(pause)
            backoff = min(2 * backoff, 1)

    def _attempt(self, method, target, body, headers):
        url = self._next()
        connection = self._connect(url)
        try:
            connection.request(method, url.path.rstrip("/") + target, body, headers | self._headers)
            response = connection.getresponse()
            if response.getheader("Ringstream-Slow"):
                self._shunned_until[url] = time.monotonic() + _SHUN_SECONDS
            seconds = response.getheader("Retry-After", "")
            return response.status, int(seconds) if seconds.isdecimal() else 0, _decode(response)
        except ssl.SSLCertVerificationError:
            raise  # Waiting will not make a stranger trusted.
        except (OSError, http.client.HTTPException) as silence:
            self._shunned_until[url] = time.monotonic() + _SHUN_SECONDS
            return 503, 0, {"code": "unavailable", "detail": f"{url.geturl()}: {silence}"}
        finally:
            connection.close()

    def _next(self):
        awake = [url for url in self._urls if self._shunned_until[url] <= time.monotonic()]
        choices = awake or self._urls
        return choices[next(self._turns) % len(choices)]

    def _connect(self, url):
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=_REPLY_SECONDS)
        return http.client.HTTPSConnection(url.netloc, timeout=_REPLY_SECONDS, context=self._tls)


def _names(names):
    return [names] if isinstance(names, str) else list(names)


def to_networkx(reach):
    """The answer of `Client.reach` as a NetworkX graph. Needs networkx.

    Each node has its `hops`, and an edge to the neighbour by which it was reached.
    """
    import networkx

    graph = networkx.Graph(watermark=reach["watermark"], complete=reach["complete"])
    for row in reach["entities"]:
        graph.add_node(row["entity"], hops=row["hops"])
        if row["via"] is not None:
            graph.add_edge(row["via"], row["entity"])
    return graph


def _rows(answer, field, frame, columns):
    """The answer; or a frame of its rows, with its other fields in `attrs`."""
    if not frame:
        return answer
    table = _frame(answer[field], columns)
    table.attrs.update((name, value) for name, value in answer.items() if name != field)
    return table


def _frame(rows, columns):
    import pandas

    table = pandas.DataFrame(list(rows), columns=columns)
    for column in _TIMES.intersection(columns):
        # One at a time: some times have fractions and others none, which to_datetime refuses.
        table[column] = pandas.to_datetime(list(map(pandas.Timestamp, table[column])), utc=True)
    return table


def _links_in(table):
    """A missing value leaves its field out, so that the cluster's default applies."""
    import pandas

    columns = [column for column in _LINK if column in table.columns]
    for values in table[columns].itertuples(index=False):
        yield {
            column: list(value) if pandas.api.types.is_list_like(value) else value
            for column, value in zip(columns, values)
            if pandas.api.types.is_list_like(value) or not pandas.isna(value)
        }


def _path(collection, id):
    return f"/v1/{collection}/" + urllib.parse.quote(id, safe="")


def _batches(links):
    if hasattr(links, "itertuples"):
        links = _links_in(links)
    batch = bytearray()
    for link in links:
        if not isinstance(link, dict):
            src, dst = link
            link = {"src": src, "dst": dst}
        batch += _encode(link) + b"\n"
        if len(batch) >= _BATCH_BYTES:
            yield batch
            batch = bytearray()
    if batch:
        yield batch


def _encode(value):
    return json.dumps(value, separators=(",", ":"), default=_spell_time).encode()


def _spell_time(value):
    if isinstance(value, datetime.datetime) and value.utcoffset() is not None:
        return value.isoformat()
    raise TypeError(f"{value!r} is neither JSON nor a datetime with a time zone.")


def _decode(response):
    text = response.read()
    try:
        return json.loads(text)
    except ValueError:
        if response.status // 100 == 2:
            raise http.client.HTTPException("it did not reply as a node does") from None
        return {}  # A proxy's page.


def _query_string(query):
    given = {
        name: str(value).lower() if isinstance(value, bool) else value
        for name, value in query.items()
        if value is not None
    }
    return "?" + urllib.parse.urlencode(given, True, quote_via=urllib.parse.quote) if given else ""

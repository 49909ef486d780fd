"""A client for Ringstream, for notebooks and playbooks. It needs only Python 3.9 or newer."""

import collections.abc
import contextlib
import datetime
import hashlib
import http.client
import ipaddress
import itertools
import json
import numbers
import os
import random
import re
import secrets
import socket
import ssl
import struct
import threading
import time
import urllib.parse
import warnings
import weakref
from collections.abc import Iterable, Iterator

__all__ = ["Client", "Listing", "Mirror", "MissedAlerts", "Refusal", "UnknownEntity", "to_networkx"]

_BATCH_BYTES = 1 << 20
_MAX_BODY_BYTES = 16 << 20
_REPLY_SECONDS = 8  # A node needs at most 5.
_UPLOAD_SECONDS = 60  # What a node gives a body.
_SLOWEST_BYTES_PER_SECOND = 8 << 10
_SHUN_SECONDS = 10
_POLL_SECONDS = 0.2
_PREFIXES = ("", "host:", "domain:", "account:")
_PREFIXED = re.compile(r"(?![a-f]{1,4}:[0-9a-f]{0,4}:)[a-z]+:(?!//)")  # No URL, and no IPv6 address.
_NAME_BYTES = 512
_LINK = ("src", "dst", "time", "sensor", "tags", "kind", "sender", "received")
_OTHER_TIMES = frozenset(
    {"time", "timestamp", "starttime", "flowstart", "eventstart", "ts", "start", "date", "datetime"}
    | {"eventtime", "timegenerated", "timecreated", "utctime"}
)
_WRITTEN_DATE = re.compile(
    r"\s*(\d{4}([-/])\d\d?\2\d\d?|\d\d?([-/.])\d\d?\3\d{4}|\d\d? [A-Z][a-z]{2,8} \d{4}|[A-Z][a-z]{2,8} \d\d?,? \d{4})"
    r"($|[T ]\d\d?:\d\d)"
)
_COUNT_SINCE_1970 = re.compile(r"1\d{9}(\d{3}){0,3}(\.\d+)?")
_NAME_OF_COUNT = re.compile(r"(?i:time|date|seen|created|epoch|[ _.-](at|ts)$)|At$")  # Others may count bytes.
_GROUP = ("group", "size", "member")
_TIMES = {"time", "received", "first", "last"}
# Members that a node's reply always has, by what follows /v1/. All others are answers.
_MEMBERS = {
    "status": ("whole", "nodes"),
    "dry-runs": ("watermark", "would_drop"),
    "policies": ("policies",),
    "clock": ("now",),
    "whoami": ("name", "role"),
    "shards": ("count",),
    "backup-adoption": ("backups",),
    "restore": ("state", "step"),
    "holds": ("holds",),
    "watches": ("watches",),
    "alerts": ("alerts",),
}
_JOBS = ("cuts", "mutes", "taggings")
_CHANGES = ("PUT", "DELETE")
_REVISION_ONLY = "?revision_only=true"


class UnknownEntity(UserWarning):
    """A question named something that is no entity, so a "no" may only be a misspelling."""

    def __init__(self, name, suggestions=(), view: "str | None" = None):
        hint = f" Did you mean {' or '.join(map(repr, suggestions))}?" if suggestions else ""
        link = "unmuted link" if view is None else f"link in the view {view}"
        super().__init__(f"No {link} names {name!r}.{hint}")
        self.name = name
        self.suggestions = list(suggestions)
        self._view = view

    def __reduce__(self) -> tuple:
        return type(self), (self.name, self.suggestions, self._view)


class MissedAlerts(UserWarning):
    """The alerts from `first` to `last` were dropped before this reader got them."""

    def __init__(self, first, last):
        super().__init__(f"The cluster no longer keeps the alerts {first} to {last}.")
        self.first = first
        self.last = last

    def __reduce__(self) -> tuple:
        return type(self), (self.first, self.last)


class Refusal(Exception):
    """A request that was not served. `problem` is the whole reply, which may say where.

    If `is_in_doubt`, the request may have had its effect all the same.
    """

    def __init__(self, status, problem, after_doubt=False):
        super().__init__(problem.get("detail", f"The reply was HTTP {status}."))
        self.status = status
        self.code = problem.get("code")
        self.problem = problem
        # A token that is refused now may have been good then, and so may an invalid request.
        self.is_in_doubt = status >= 500 or after_doubt

    def __reduce__(self) -> tuple:
        """A pool of processes pickles what its workers raise."""
        return type(self), (self.status, self.problem), self.__dict__

    @property
    def is_temporary(self):
        """Whether the same request may succeed later."""
        return self.status == 429 or self.status >= 500


class Listing:
    """An iterator over the rows of an answer that has pages.

    `watermark`, `stale` and `mutes` hold for all its rows, as do `view` and `view_now`, which are
    None outside a view. Reading one asks for the first page.
    `approximate` is true once any page that has been read was.
    After a `Refusal`, reading on asks for the same page again.
    """

    def __init__(self, pages, field):
        self._pages = pages
        self._field = field
        self._rows = None
        self._attrs = {}
        self._failure = None

    watermark = property(lambda self: self._begin()["watermark"])
    stale = property(lambda self: self._begin()["stale"])
    mutes = property(lambda self: self._begin()["mutes"])
    approximate = property(lambda self: self._begin().get("approximate", False))
    view = property(lambda self: self._begin().get("view"))
    view_now = property(lambda self: self._begin().get("view_now"))

    def __iter__(self):
        return self

    def __next__(self):
        self._begin()
        while not self._rows:
            page = self._next_page()
            if page.get("approximate"):
                self._attrs["approximate"] = True
            self._rows.extend(page[self._field])
        return self._rows.popleft()

    def _as_frame(self, columns):
        table = _frame(self, columns)
        table.attrs.update(self._attrs)
        return table

    def _begin(self):
        if self._rows is None:
            first = self._next_page()
            self._attrs = {name: it for name, it in first.items() if name not in (self._field, "next")}
            self._rows = collections.deque(first[self._field])
        return self._attrs

    def _next_page(self):
        """A generator that has raised seems to have ended, and the answer would seem complete."""
        if self._failure is not None:
            raise RuntimeError("This listing broke off before its end: ask the question again.") from self._failure
        try:
            page = next(self._pages)
        except StopIteration:
            raise
        except BaseException as failure:
            self._failure = failure
            raise
        if isinstance(page, Refusal):
            raise page
        return page


class Client:
    """A cluster, reached through any of its nodes. Threads may share it.

    With `frame=True`, a question returns its rows as a pandas frame. That needs pandas.
    With `view=ID`, it is about that view alone, and its answer has "view" and "view_now".

    `watermark` is the highest that this client has been given. No answer is below it, so none is
    older than an earlier answer, or than a batch that it has seen saved.

    urls: a list, or one string with commas. Default: $RINGSTREAM_URL.
    token: default $RINGSTREAM_TOKEN, or else what `ringstream login` has saved for these URLs.
    ca_file: the authority to trust for https, in place of the system's. Default: $RINGSTREAM_CA.
    timeout: for how many seconds a request goes from node to node.
    """

    def __init__(self, urls=None, *, token=None, ca_file=None, timeout=60):
        urls = urls or os.environ.get("RINGSTREAM_URL", "")
        urls = urls.split(",") if isinstance(urls, str) else list(urls)
        # A file's last line break would otherwise put the token in an exception's message.
        token = (token or os.environ.get("RINGSTREAM_TOKEN") or _saved_sign_in(urls)).strip()
        ca_file = ca_file or os.environ.get("RINGSTREAM_CA") or None
        self._nodes = _Nodes(urls, token, ca_file, timeout)
        self._become_producer()
        self._make_locks()
        _CLIENTS.add(self)
        self.watermark = 0

    def send(self, links, *, sensor=None, tags=()):
        """Saves links, each a dict, a (src, dst) pair or a row of a pandas frame, and returns how many.

        They go in batches of 1 MiB, each of which counts once however often it is tried. If one is
        refused, those before it stay saved: the exception's `links_saved` says how many, and
        `links_in_doubt` how many after those may or may not be.
        """
        tags, saved, under_way = _names(tags), 0, 0
        try:
            for body in _batches(links):
                under_way = body.count(b"\n")
                saved += self.send_body(body, sensor=sensor, tags=tags)["links"]
                under_way = 0
        except BaseException as failure:
            failure.links_saved = saved
            failure.links_in_doubt = under_way if getattr(failure, "is_in_doubt", True) else 0
            raise
        return saved

    def send_body(
        self, body, format="links", *, sensor=None, tags=(), extras=(),
        site=None, columns=None, separator=None,
        time_zone: "str | None" = None, realm: "str | None" = None, dry_run: bool = False, verbatim: bool = False,
    ):
        """Saves up to 16 MiB of a log, perhaps compressed, as one batch. Returns the receipt.

        A table without a header needs `columns`, such as "src,dst,-,time". So does one whose titles
        are unknown, as in "src=User,dst=Host". `separator` is a word such as "semicolon".
        With `verbatim`, a table's names are kept as they are, even under a title such as "src_ip".
        With `dry_run` nothing is saved, and the reply has the first 100 links in "sample".
        """
        body = body.encode() if isinstance(body, str) else bytes(body)
        query = {"format": format, "sensor": sensor, "tag": _names(tags), "extra": _names(extras)}
        query.update(columns=columns, separator=separator, verbatim="true" if verbatim else None)
        query.update(site=site, time_zone=time_zone, realm=realm)
        if dry_run:
            return self._call("POST", "/v1/links", {**query, "dry_run": "true"}, body)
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

    def connected(self, a, b, *, view: "str | None" = None):
        """Whether a chain of links joins the two, as a bool. It warns of an UnknownEntity."""
        return self.ask("connected", a=a, b=b, view=view)["connected"]

    def connected_since(self, a, b, **options):
        """The answer to `connected`, with the earliest time "since" and its "link". Look at "complete"."""
        return self.ask("connected", a=a, b=b, when=True, **options)

    def history(self, entity, *, frame=False, **options):
        """The "events" by which its group grew, up to `max_size` members. Look at "stopped_at"."""
        answer = self.ask("history", entity=entity, **options)
        return _rows(answer, "events", frame, ("time", "size", "joined", "link"))

    def group(self, entity, **options):
        return self.ask("group", entity=entity, **options)

    def summary(self, **options):
        return self.ask("summary", **options)

    def path(self, a, b, **options):
        """A chain of links. "shortest" says whether it is proven; `where` limits it to some links.

        `directed=True` follows links only from src to dst, and `time_ordered=True` never back in time.
        """
        return self.ask("path", a=a, b=b, **options)

    def lookup(self, entities, *, frame=False, **options):
        """The group and size of up to 10,000 entities, at one watermark."""
        body = _encode({"entities": _names(entities)})
        answer = self._call("POST", "/v1/lookup", self._not_older(options), body)
        return _rows(answer, "entities", frame, ("entity", "group", "size"))

    def members(self, entity, *, page_size=1000, frame=False, **options):
        """Yields every member of the entity's group, all as of one watermark."""
        names = self._listing("members", "members", entity=entity, limit=page_size, **options)
        return names._as_frame(("entity",)) if frame else names

    def tree(self, entity, *, page_size=1000, frame=False, **options):
        """Yields stored links that join all members of the entity's group."""
        links = self._listing("tree", "links", entity=entity, limit=page_size, **options)
        return links._as_frame(_LINK) if frame else links

    def neighbors(self, entity, *, page_size=1000, frame=False, **options):
        """Yields each neighbour once, with its number of links and their first and last time.

        Like all questions about links, it takes `where`, a CEL predicate, and `muted=True`.
        With `approximate=True`, a busy entity's counts may be low, and neighbours may be missing.
        """
        rows = self._listing("neighbors", "neighbors", entity=entity, limit=page_size, **options)
        return rows._as_frame(("entity", "links", "first", "last")) if frame else rows

    def links(self, entity=None, other=None, *, page_size=1000, frame=False, **options):
        """Yields the stored links of an entity, of a pair, or, with only `where`, all that match.

        `order="oldest"` or `order="newest"` lists them by their times.
        """
        if not all(end is None or isinstance(end, (str, numbers.Number)) for end in (entity, other)):
            raise TypeError("links() takes the name of one entity, or those of two.")
        query = {"entity": entity, "other": other, "limit": page_size, **options}
        links = self._listing("links", "links", **query)
        return links._as_frame(_LINK) if frame else links

    def reach(self, entity, hops=2, *, frame=False, **options):
        """What lies within some hops, not going on from entities with over `max_degree` neighbours.

        Look at "complete". `to_networkx` makes a graph of the answer. It takes `directed` and
        `time_ordered` as `path` does. `links=True` adds the "links" among what it found, and "links_complete".
        """
        answer = self.ask("reach", entity=entity, hops=hops, **options)
        return _rows(answer, "entities", frame, ("entity", "hops", "via"))

    def search(self, pattern, *, frame=False, **options):
        """Names by their beginning, by "*.example.com", or by "10.1.2.0/24". Look at "complete"."""
        found = self.ask("search", q=pattern, **options)
        if not found["entities"] and (meant := self._meant_by(pattern, options.get("view"))):
            warnings.warn(UnknownEntity(pattern, meant, options.get("view")), stacklevel=2)
        return _rows(found, "entities", frame, ("entity",))

    def hubs(self, *, frame=False, **options):
        """The entities with most distinct neighbours."""
        return _rows(self.ask("hubs", **options), "hubs", frame, ("entity", "neighbors", "links"))

    def largest_groups(self, *, frame=False, **options):
        return _rows(self.ask("groups", **options), "groups", frame, _GROUP)

    def small_groups(self, max_size, *, page_size=1000, frame=False, **options):
        """Yields every group that has at most so many members."""
        groups = self._listing("groups", "groups", max_size=max_size, limit=page_size, **options)
        return groups._as_frame(_GROUP) if frame else groups

    def histogram(self, *, frame=False, **options):
        columns = ("min_size", "max_size", "groups")
        return _rows(self.ask("histogram", **options), "buckets", frame, columns)

    def ask(self, question, **query):
        """The whole answer to GET /v1/QUESTION. `allow_stale=True` takes an older graph."""
        answer = self._call("GET", "/v1/" + question, self._not_older(query))
        self._warn_of(answer.get("unknown", ()), answer.get("view"))
        return answer

    def suggestions(self, unknown, *, view: "str | None" = None):
        """The entities that an unknown name may have meant, such as host:10.1.2.3 for 10.1.2.3."""
        spellings = dict.fromkeys(p + name for name in (unknown, unknown.lower()) for p in _PREFIXES)
        names = [name for name in spellings if name != unknown and len(name.encode()) <= _NAME_BYTES]
        if not names:
            return []
        query = {"min_watermark": self.watermark, "allow_stale": True, "view": view}
        found = self._call("POST", "/v1/lookup", query, body=_encode({"entities": names}))
        known = [each["entity"] for each in found["entities"] if each["group"] is not None]
        return known + self._at_sites(unknown, view)

    def create_view(
        self,
        id: str,
        where: str,
        *,
        refresh_seconds: "int | None" = None,
        owner: "str | None" = None,
        wait: float = 3600,
    ) -> dict:
        """Keeps the groups of the links that match the CEL predicate, and returns the view.

        It waits up to `wait` seconds for the view to be built, so look at its "state". The predicate's
        `now` moves only when the view is built again, every `refresh_seconds`. An analyst may give it
        to another `owner`.
        """
        deadline = time.monotonic() + wait
        options = {"refresh_seconds": refresh_seconds, "owner": owner}
        given = {field: value for field, value in options.items() if value is not None}
        view = self._call("PUT", _path("views", id), body=_encode({"where": where, **given}))
        while view["state"] == "building" and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
            view = self.view(id)
        return view

    def view(self, id: str) -> dict:
        return self._call("GET", _path("views", id))

    def views(self) -> "list[dict]":
        return self._call("GET", "/v1/views")["views"]

    def drop_view(self, id: str) -> None:
        """Drops a view. No link is deleted."""
        self._call("DELETE", _path("views", id))

    def backup(self, id: str, to: str, *, full: bool = False, wait: float = 3600) -> dict:
        """Has the nodes write a backup to s3://bucket/prefix or file:///path, and returns the backup.

        It waits up to `wait` seconds for the end, so look at its "state". It needs an admin's token.
        """
        return self._write("backups", id, {"to": to, "full": full}, wait)

    def backups(self) -> "list[dict]":
        return self._call("GET", "/v1/backups")["backups"]

    def delete_backup(self, id: str) -> None:
        """Starts to delete a backup, or cancels a running one. Files that other backups need stay."""
        self._call("DELETE", _path("backups", id))

    def adopt_backups(self) -> "list[dict]":
        """States that this cluster is no copy of another, so that it may delete its earlier backups.

        It returns the backups. Never call it in a copy: deleting them there deletes them for both clusters.
        """
        return list(self._call("PUT", "/v1/backup-adoption", body=_encode({}))["backups"])

    def export_all(
        self, id: str, to: str, *, view: "str | None" = None, format: str = "parquet", wait: float = 3600
    ) -> dict:
        """Has the nodes write every entity's group to a store, as "parquet" or "csv", and returns the export.

        It waits up to `wait` seconds for the end, so look at its "state". It needs an admin's token.
        """
        return self._write("exports", id, {"to": to, "format": format} | ({"view": view} if view else {}), wait)

    def exports(self) -> "list[dict]":
        exports = self._call("GET", "/v1/exports")["exports"]
        self._see(max(map(_watermark_of, exports), default=0))
        return exports

    def delete_export(self, id: str) -> None:
        """Cancels an export, or takes it off the list. Its files stay."""
        self._call("DELETE", _path("exports", id))

    def links_after(self, cursor: str, *, view: "str | None" = None, limit: int = 10_000) -> dict:
        """A page of the links that follow an export. `cursor` is the export's, or the last page's "next"."""
        return self._call("GET", "/v1/changes/links", {"cursor": cursor, "view": view, "limit": limit})

    def whoami(self) -> dict:
        """This client's "name" and "role", and the list of what it "may" do."""
        return self._call("GET", "/v1/whoami")

    def status(self):
        return self._call("GET", "/v1/status")

    def shards(self) -> dict[str, int]:
        """The "count" of shards, how many are "open" to new links, and the "recommended" count."""
        return dict(self._call("GET", "/v1/shards"))

    def grow_shards(self, count: int) -> dict[str, int]:
        """Raises the number of shards, for good. Links flow meanwhile. It needs an admin's token."""
        return dict(self._call("PUT", "/v1/shards", body=_encode({"count": count})))

    def dry_run(self, drop):
        """Counts exactly what a cut would drop, and what holds would save. That reads every stored link."""
        request = {"drop": drop}
        while not (run := self._call("POST", "/v1/dry-runs", body=_encode(request)))["exact"]:
            request["cursor"] = run["cursor"]
        return run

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
        """Adds a tag to the matching links saved so far. It waits as `cut` does.

        It warns at once of unfinished cuts that were ordered earlier, which may drop those links.
        """
        return self._order("PUT", "taggings", id, {"tag": tag, "where": where}, wait)

    def withdraw(self, kind, id, *, wait=3600):
        """Cancels an order that has not taken effect, or lifts a mute that has.

        `kind` is "cuts", "mutes" or "taggings", as for `orders` and `order`.
        """
        return self._order("DELETE", kind, id, None, wait)

    def orders(self, kind):
        orders = self._call("GET", "/v1/" + kind)[kind]
        self._see(max(map(_watermark_of, orders), default=0))
        return orders

    def order(self, kind, id):
        return self._call("GET", _path(kind, id))

    def policies(self):
        return self._call("GET", "/v1/policies")["policies"]

    def set_policy(self, id, policy):
        """Sets a policy, a dict as the API describes, and returns all policies."""
        return self._call("PUT", _path("policies", id), body=_encode(policy))["policies"]

    def remove_policy(self, id):
        return self._call("DELETE", _path("policies", id))["policies"]

    def confirm_time(self) -> str:
        """Vouches for this machine's clock, so that waiting policies go on. Returns the cluster's time."""
        return self._call("PUT", "/v1/clock", body=_encode({"now_millis": int(1000 * time.time())}))["now"]

    def mappings(self) -> "dict[str, list[str]]":
        """The names of the mappings, under "built_in" and "stored"."""
        return self._call("GET", "/v1/mappings")

    def mapping(self, name: str) -> str:
        return self._call("GET", _path("mappings", name))["text"]

    def set_mapping(self, name: str, text: str) -> None:
        """Stores a mapping in YAML or JSON, whose name is then a format for `send_body`."""
        self._call("PUT", _path("mappings", name), body=text.encode())

    def remove_mapping(self, name: str) -> None:
        self._call("DELETE", _path("mappings", name))

    def assets(self) -> str:
        return self._call("GET", "/v1/assets")["csv"]

    def load_assets(self, csv: str) -> int:
        """Replaces the list of assets for new links, and returns the number of its rows."""
        return self._call("PUT", "/v1/assets", body=csv.encode())["rows"]

    def remove_assets(self) -> None:
        self._call("DELETE", "/v1/assets")

    def start_restore(
        self,
        store: str,
        *,
        backup: "str | None" = None,
        with_tokens: bool = False,
        without_webhooks: bool = False,
        with_webhooks: bool = False,
        resume: bool = False,
    ) -> dict:
        """Has a cluster without links restore a backup, by default the store's newest. Only an admin may.

        It returns at once. `restore` tells how far the nodes are. With `resume`, an earlier
        `without_webhooks` stays in force until you give `with_webhooks`.
        """
        options = {"with_tokens": with_tokens, "without_webhooks": without_webhooks, "resume": resume}
        if with_webhooks:
            options["with_webhooks"] = True
        return self._call("PUT", "/v1/restore", body=_encode({"from": store, "backup": backup, **options}))

    def restore(self) -> dict:
        """The cluster's restore. Its "state" is "running", "done" or "failed"."""
        return self._call("GET", "/v1/restore")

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

    def watch(
        self,
        id,
        a,
        b=None,
        *,
        webhook=None,
        authorization=None,
        format: "str | None" = None,
        view: "str | None" = None,
        each_neighbor: bool = False,
        max_alerts: "int | None" = None,
        expires: "collections.abc.Mapping[str, datetime.datetime] | None" = None,
        owner: "str | None" = None,
        verbatim: bool = False,
    ):
        """Sets a watch, which alerts once for each name in `a` that is connected to one in `b`.

        Without `b`, it alerts for each name that a link has, or with `each_neighbor` for each of its
        neighbours. A name or a target may be a network, a suffix such as `*.bad.example`, or a user
        in every realm such as `account:ann@*`. The `format` of a webhook's posts may be "slack" or
        "splunk". An analyst may give it to another `owner`.
        With `verbatim`, a network or suffix that cannot match is taken for an entity's name.
        The same call again changes nothing.
        """
        lists = {"a": _names(a), "b": None if b is None else _names(b)}
        _warn_of_bare(lists["a"] + (lists["b"] or []))
        options = {
            "format": format,
            "view": view,
            "each_neighbor": each_neighbor or None,
            "max_alerts": max_alerts,
            "expires": expires,
            "owner": owner,
        }
        lists.update({field: value for field, value in options.items() if value is not None})
        return self._set_watch(id, {**lists, "webhook": webhook, "authorization": authorization}, verbatim)

    def watch_groups(
        self,
        id: str,
        *,
        group_of: "str | None" = None,
        min_size: "int | None" = None,
        every_seconds: "int | None" = None,
        view: "str | None" = None,
        webhook: "str | None" = None,
        authorization: "str | None" = None,
        format: "str | None" = None,
        owner: "str | None" = None,
        verbatim: bool = False,
    ):
        """Sets a watch on groups, whose alerts have the "group" and "size" of their name "a".

        With `group_of`, it alerts when that entity's group changes, at most once in `every_seconds`
        (default 60). With `min_size`, it alerts once for each group of at least that size.
        The other arguments are those of `watch`.
        """
        _warn_of_bare([group_of] if group_of else [])
        rule = {"group_of": group_of, "min_size": min_size, "every_seconds": every_seconds}
        hook = {"webhook": webhook, "authorization": authorization, "format": format}
        return self._set_watch(id, {**rule, **hook, "view": view, "owner": owner}, verbatim)

    def _set_watch(self, id, fields, verbatim):
        path = "/v1/watches/" + urllib.parse.quote(id, safe="")
        return self._call("PUT", path, {"verbatim": "true"} if verbatim else None, _encode(fields))

    def watches(self):
        return self._call("GET", "/v1/watches")["watches"]

    def unwatch(self, id):
        self._call("DELETE", "/v1/watches/" + urllib.parse.quote(id, safe=""))

    def alerts(self, after=0, *, follow=False, paths: bool = False):
        """Yields each alert after that number, in order.

        With `follow`, it then waits for new ones for ever, through outages too. It warns of
        MissedAlerts, and raises a Refusal if the cluster has never given that number.
        With `paths`, a connection has a short "path" if one is found, and its "console" address.
        """
        options = {"paths": "true"} if paths else {}
        while True:
            try:
                page = self._call("GET", "/v1/alerts", {"after": after, "limit": 1000, **options})
            except Refusal as refusal:
                if not (follow and refusal.is_temporary):
                    raise
                page = {"alerts": [], "newest": after}
            if after > page["newest"]:
                detail = f"There is no alert {after}: the newest is {page['newest']}. "
                detail += "A restored cluster numbers its alerts from 1 again, so start from 0."
                raise Refusal(422, {"code": "invalid_request", "detail": detail})
            page = page["alerts"]
            if page and page[0]["number"] > after + 1:
                warnings.warn(MissedAlerts(after + 1, page[0]["number"] - 1), stacklevel=2)
            for alert in page:
                self._see(alert["watermark"])
                after = alert["number"]
                yield alert
            if not page and not follow:
                return
            if not page:
                time.sleep(_POLL_SECONDS)

    def changes(
        self, after: int = 0, *, view: "str | None" = None, min_size: int = 1, follow: bool = False
    ) -> "Iterator[dict]":
        """Yields each step that ends above that watermark, in order. Its "to" is the next `after`.

        A step has the "groups" that merged or grew, or else a "gap" that says why they are unknown.
        With `follow`, it then waits for new ones for ever, through outages too.
        """
        while True:
            query = _query_string({"after": after, "view": view, "min_size": min_size})
            try:
                # The page's watermark may only repeat `after`, so it does not count as seen.
                page = self._nodes.call("GET", "/v1/changes" + query, None, None)
            except Refusal as refusal:
                if not (follow and refusal.is_temporary):
                    raise
                page = {"steps": [], "watermark": after}
            for step in page["steps"]:
                self._see(step["to"])
                yield step
            after = page["watermark"]
            if not page["steps"]:
                if not follow:
                    return
                time.sleep(_POLL_SECONDS)

    def _at_sites(self, name, view: "str | None"):
        """The hosts that have this address at some site. A search that is refused finds none."""
        try:
            address = ipaddress.ip_address(name.partition("host:")[2] or name)
            network = f"host:{address}/{address.max_prefixlen}"
            found = self.ask("search", q=network, limit=20, allow_stale=True, view=view)
        except (ValueError, Refusal):
            return []
        return [entity for entity in found["entities"] if "/" in entity]

    def _write(self, collection: str, id: str, terms: dict, wait: float) -> dict:
        deadline = time.monotonic() + wait
        written = self._call("PUT", _path(collection, id), body=_encode(terms))
        while written["state"] == "running" and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
            written = self._call("GET", _path(collection, id))
        return written

    def _order(self, method, kind, id, terms, wait):
        deadline = time.monotonic() + wait
        order = self._call(method, _path(kind, id), body=terms and _encode(terms))
        if order.get("warning"):
            warnings.warn(order["warning"], stacklevel=3)
        while order["state"] in ("queued", "running") and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
            order = self.order(kind, id)
        return order

    def _listing(self, question, field, **query):
        return Listing(self._pages(question, field, query), field)

    def _pages(self, question, field, query):
        """A page may be empty, so only a `next` of None ends it."""
        page = yield from self._page(question, query)
        is_empty = not page[field]
        yield page
        while page["next"] is not None:
            later = {"cursor": page["next"], "min_watermark": page["watermark"]}
            page = yield from self._page(question, query | later)
            is_empty &= not page[field]
            yield page
        names = [query[end] for end in ("entity", "other") if query.get(end) is not None]
        if is_empty and names and "unknown" not in page:  # Pages of links do not say.
            found = self.lookup(names, allow_stale=query.get("allow_stale"), view=query.get("view"))["entities"]
            self._warn_of((each["entity"] for each in found if each["group"] is None), query.get("view"))

    def _page(self, question, query):
        """Yields each refusal, and asks again if the listing is read on."""
        while True:
            try:
                return self.ask(question, **query)
            except Refusal as refusal:
                yield refusal.with_traceback(None)  # Clearing its frames would end this generator.

    def _not_older(self, query):
        """A later page of a listing is of the first page's watermark, however old."""
        floor = 0 if query.get("cursor") else self.watermark
        return query | {"min_watermark": max(floor, int(query.get("min_watermark") or 0))}

    def _warn_of(self, unknown, view: "str | None"):
        for name in unknown:
            warnings.warn(UnknownEntity(name, self._meant_by(name, view), view), stacklevel=4)

    def _meant_by(self, name: str, view: "str | None") -> "list[str]":
        try:
            return list(self.suggestions(name, view=view))
        except Refusal:
            return []  # The answer stands without a suggestion.

    def _make_locks(self):
        self._sending = threading.Lock()
        self._seeing = threading.Lock()

    def _become_producer(self):
        """Once in each process: a forked one's batches must not pass for its parent's retries."""
        self._process = os.getpid()
        self._producer = "python-" + secrets.token_hex(8)
        self._sequences = itertools.count()

    def _call(self, method, path, query=None, body=None, headers=None):
        reply = self._nodes.call(method, path + _query_string(query or {}), body, headers)
        self._see(_watermark_of(reply))
        return reply

    def _see(self, watermark):
        with self._seeing:
            self.watermark = max(self.watermark, watermark)


class Mirror:
    """Every entity's group, in memory: an export, and the links that have arrived since.

    `export` is what `Client.export_all` returned, and `rows` are its files' (entity, group, size).
    """

    def __init__(self, client: Client, export: dict, rows: "Iterable[tuple[str, str, int | str]]") -> None:
        self.watermark: "int | None" = export["watermark"]
        self._client = client
        self._view = export.get("view")
        self._cursor = export["cursor"]
        self._first_ids: dict[str, str] = {}
        self._sizes: dict[str, int] = {}
        self._joined: dict[str, str] = {}
        for entity, group, size in rows:
            self._first_ids[entity] = group
            self._sizes[group] = int(size)

    def catch_up(self) -> int:
        """Reads links up to a watermark, and returns it. After a job, the Refusal says to export again."""
        while True:
            page = self._client.links_after(self._cursor, view=self._view)
            for link in page["links"]:
                self._join(self._enter(link["src"], link["src_key"]), self._enter(link["dst"], link["dst_key"]))
            self._cursor, self.watermark = page["next"], page["watermark"]
            if self.watermark is not None:
                return self.watermark

    def group(self, entity: str) -> "tuple[str, int] | None":
        """The id and the size of its group, or None for an unknown name."""
        if entity not in self._first_ids:
            return None
        id = self._root(self._first_ids[entity])
        return id, self._sizes[id]

    def _enter(self, entity: str, key: str) -> str:
        if entity not in self._first_ids:
            self._first_ids[entity], self._sizes[key] = key, 1
        return self._root(self._first_ids[entity])

    def _root(self, id: str) -> str:
        while id in self._joined:
            parent = self._joined[id]
            self._joined[id] = id = self._joined.get(parent, parent)
        return id

    def _join(self, one: str, other: str) -> None:
        if one != other:
            kept, gone = sorted((one, other), key=lambda id: struct.unpack(">q", bytes.fromhex(id[:16])))
            self._joined[gone] = kept
            self._sizes[kept] += self._sizes.pop(gone)


def _after_fork():
    """A child inherits the locks that its parent's other threads held, and not those threads."""
    for client in _CLIENTS:
        client._make_locks()


_CLIENTS = weakref.WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


def _saved_sign_in(urls: list[str]) -> str:
    """The secret that `ringstream login` has saved for the first of these URLs that has one."""
    folder = os.environ.get("RINGSTREAM_SIGN_INS") or os.path.expanduser("~/.ringstream/sign-ins")
    for url in urls:
        path = os.path.join(folder, hashlib.sha256(url.strip().rstrip("/").encode()).hexdigest())
        if os.path.exists(path):
            with open(path, encoding="ascii") as file:
                return file.read()
    return ""


class _Nodes:
    """Takes a request from node to node until one serves it.

    That is always safe: questions change nothing, changes have revisions, and batches have sequences.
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
        self._untrusted = set()
        self._has_had_reply = False
        self._mark = "0"  # By this a cluster that has gone back to older disks knows to refuse this client.
        self._upload_seconds = 0

    def call(self, method, target, body=None, headers=None):
        if len(body or b"") > _MAX_BODY_BYTES:  # A node may hang up before its refusal is read.
            detail = "A body may have 16 MiB. Send it in smaller parts."
            raise Refusal(413, {"code": "too_large", "detail": detail})
        deadline = time.monotonic() + self._timeout
        if method in _CHANGES:
            return self._change(method, target, body, deadline)
        return self._retry(method, target, body, headers, deadline)

    def _change(self, method: str, target: str, body: "bytes | None", deadline: float) -> dict:
        """Sends a change with the revision of its subject, so that a try which arrives late undoes nothing.

        If another change comes first, it starts over, unless a try may have been accepted before that.
        """
        key = {"Idempotency-Key": secrets.token_hex(16)}
        while True:
            try:
                return self._retry(method, target, body, key | self._if_match(target, deadline), deadline)
            except Refusal as refusal:
                if refusal.status != 412 or refusal.is_in_doubt or time.monotonic() >= deadline:
                    raise

    def _if_match(self, target: str, deadline: float) -> dict[str, str]:
        """Empty if the path has no revision, or the token may not read it and so not change it either."""
        try:
            revision = self._retry("GET", target.partition("?")[0] + _REVISION_ONLY, None, None, deadline)
        except Refusal as refusal:
            if not refusal.is_temporary:
                return {}
            refusal.is_in_doubt = False
            raise
        return {"If-Match": revision["etag"]}

    def _retry(self, method: str, target: str, body: "bytes | None", headers: "dict | None", deadline: float) -> dict:
        backoff, has_had_doubt = 0.02, False
        while True:
            seconds = self._seconds_for(body or b"", deadline)
            status, retry_after, reply = self._attempt(method, target, body, headers or {}, seconds)
            if status // 100 == 2:
                return reply
            refusal = Refusal(status, reply, has_had_doubt)
            has_had_doubt |= refusal.is_in_doubt and not reply.get("unsent")
            pause = retry_after + random.uniform(0, backoff)
            if not refusal.is_temporary or time.monotonic() + pause >= deadline:
                raise refusal
            time.sleep(pause)
            backoff = min(2 * backoff, 1)

    def _seconds_for(self, body, deadline):
        """The limit on one try. It grows for large bodies while tries run out of time."""
        upload = min(self._upload_seconds, len(body) // _SLOWEST_BYTES_PER_SECOND)
        return max(_REPLY_SECONDS, min(_REPLY_SECONDS + upload, deadline - time.monotonic()))

    def _attempt(self, method, target, body, headers, seconds):
        url, began = self._next(), time.monotonic()
        connection = self._connect(url)
        try:
            connection.connect()
            connection.sock.settimeout(seconds)
            parts = body and (body[at : at + (1 << 16)] for at in range(0, len(body), 1 << 16))
            length = {"Content-Length": str(len(body))} if body else {}
            headers = headers | {"Ringstream-Seen": self._mark}
            if method in _CHANGES:
                headers = headers | {"Ringstream-Sent": str(int(1000 * time.time()))}
            # In parts, because the limit is on each write: an upload that moves is never cut off.
            path = url.path.rstrip("/") + target
            connection.request(method, path, parts, headers | length | self._headers)
            response = connection.getresponse()
            reply = _decode(response, _members_of(method, target))
            if reply is None or response.getheader("Ringstream-Slow"):
                self._shunned_until[url] = time.monotonic() + _SHUN_SECONDS
            wait = response.getheader("Retry-After", "")
            wait = int(wait) if wait.isdecimal() else 0
            if reply is None:
                return _unavailable(url, f"not a node's reply (HTTP {response.status})", wait)
            self._has_had_reply = True
            if (mark := response.getheader("Ringstream-Seen", "")) > self._mark:
                self._mark = mark
            if body and time.monotonic() - began < _REPLY_SECONDS / 4:
                self._upload_seconds = 0
            return response.status, wait, reply
        except (OSError, http.client.HTTPException) as silence:
            self._shunned_until[url] = time.monotonic() + _SHUN_SECONDS
            if connection.sock and method in _CHANGES:
                # Otherwise the kernel would go on sending a change that a newer one may replace.
                with contextlib.suppress(OSError):
                    no_linger = struct.pack("ii", 1, 0)
                    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, no_linger)
            if isinstance(silence, socket.timeout):
                self._upload_seconds = min(2 * seconds - _REPLY_SECONDS, _UPLOAD_SECONDS)
            if isinstance(silence, ssl.SSLCertVerificationError):
                self._untrusted.add(url)
                if not self._has_had_reply and self._untrusted.issuperset(self._urls):
                    raise  # The client is set up wrongly, and waiting will not change that.
            status, wait, problem = _unavailable(url, silence)
            return status, wait, problem | {"unsent": isinstance(silence, ConnectionRefusedError)}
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


def _unavailable(url, why, retry_after=0):
    return 503, retry_after, {"code": "unavailable", "detail": f"{url.geturl()}: {why}"}


def _warn_of_bare(names: "list[str]") -> None:
    bare = [name for name in names if not _PREFIXED.match(name) and not re.search(r"^\*\.|/\d{1,3}$", name)]
    if bare:
        hint = "a prefix such as host: or domain:, which names from logs always have."
        warnings.warn(f"{len(bare)} of the names, such as {bare[0]!r}, lack {hint}", stacklevel=3)


def _watermark_of(reply):
    return reply.get("watermark") or reply.get("scope", 0)


def _names(names):
    if hasattr(names, "columns"):
        raise TypeError("A frame is no list of names: give one of its columns.")
    return [names] if isinstance(names, str) else [] if names is None else list(names)


def to_networkx(reach):
    """The answer of `Client.reach` as a NetworkX graph. Needs networkx.

    Each node has its `hops`, and an edge to the neighbour by which it was reached. With `links=True`
    in the question, it is a MultiDiGraph instead, with one edge for each link and that link's fields.
    """
    import networkx

    about = ("watermark", "complete", "links_complete", "view", "view_now")
    kind = networkx.MultiDiGraph if reach.get("links") is not None else networkx.Graph
    graph = kind(**{name: reach[name] for name in about if reach.get(name) is not None})
    graph.add_nodes_from((row["entity"], {"hops": row["hops"]}) for row in reach["entities"])
    if reach.get("links") is not None:
        if not reach["links_complete"]:
            warnings.warn("This graph may lack links: narrow the question with `where` or fewer hops.", stacklevel=2)
        graph.add_edges_from((link["src"], link["dst"], link) for link in reach["links"])
    else:
        graph.add_edges_from((row["via"], row["entity"]) for row in reach["entities"] if row["via"] is not None)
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
        times = [datetime.datetime.fromisoformat(it.replace("Z", "+00:00")) for it in table[column]]
        try:
            table[column] = pandas.to_datetime(times, utc=True)
        except pandas.errors.OutOfBoundsDatetime:  # Its nanoseconds reach from 1677 to 2262.
            table[column] = pandas.Series(times, dtype=object)
    return table


def _links_in(table):
    if any(name in _LINK and name not in table.columns for name in table.index.names):
        table = table.reset_index()
    columns = [column for column in _LINK if column in table.columns]
    if len(table) and not {"src", "dst"} <= set(columns):
        raise ValueError("The frame needs the columns src and dst: rename those that it has.")
    if len(table[columns].columns) > len(columns):
        raise ValueError("The frame has two columns for one field of a link: drop one.")
    if "time" not in columns:
        dated = [name for name, dtype in table.dtypes.items() if dtype.kind == "M"]
        levels = getattr(table.index, "levels", [table.index])
        dated += ["the index" for level in levels if level.dtype.kind == "M"]
        firsts = {name: next(iter(column.dropna()), None) for name, column in table.items() if name not in _LINK}
        _refuse_unread_times(dated + _times_among(firsts | {"the index": next(iter(table.index), None)}))
    for values in table[columns].itertuples(index=False):
        yield dict(zip(columns, values))


def _times_among(fields: dict) -> list:
    """The fields that a link does not have, and whose names or values are those of times."""
    return [
        name
        for name, value in fields.items()
        if name not in _LINK
        and (
            isinstance(value, datetime.date)
            or type(value).__name__ == "datetime64"
            or re.sub(r"[ ._@#-]", "", str(name)).lower() in _OTHER_TIMES
            or (isinstance(value, str) and _WRITTEN_DATE.match(value))
            or (_NAME_OF_COUNT.search(str(name)) and _COUNT_SINCE_1970.fullmatch(str(value)))
        )
    ]


def _refuse_unread_times(names: list) -> None:
    """An old link that got the time of its arrival would outlive every cut by age."""
    for name in names:
        if name not in _LINK:
            raise ValueError(
                f"The times in {name} would be ignored: call them 'time'. "
                "To give links the time of their arrival, set 'time' to None."
            )


def _link(link):
    """Fields go by their names wherever they have any, and by position only in a plain pair."""
    if isinstance(link, dict):
        fields = link
    elif hasattr(link, "keys"):  # Another mapping, or a row of pandas or sqlite3.
        fields = {name: link[name] for name in link.keys()}
    elif {"src", "dst"} & set(getattr(link, "_fields", ())):
        fields = dict(zip(link._fields, link))
    elif {"src", "dst"} & set(getattr(getattr(link, "dtype", None), "names", None) or ()):
        fields = dict(zip(link.dtype.names, link))  # A record of NumPy's.
    elif isinstance(link, (str, bytes)) or "Index" in getattr(link, "_fields", ()):
        raise TypeError(f"{link!r} is no link: give a mapping with src and dst, or a pair.")
    else:
        src, dst = link
        fields = {"src": src, "dst": dst}
    if "time" not in fields:
        _refuse_unread_times(_times_among(fields))
    # A missing value leaves its field out, so that the cluster's default applies.
    fields = {name: fields[name] for name in _LINK if not _is_missing(fields.get(name))}
    if isinstance(fields.get("time"), float) and fields["time"].is_integer():
        fields["time"] = int(fields["time"])  # One missing time makes floats of a frame's others.
    return fields


def _is_missing(value):
    is_nan = isinstance(value, float) and value != value
    return value is None or is_nan or type(value).__name__ in ("NAType", "NaTType")


def _path(collection, id):
    return f"/v1/{collection}/" + urllib.parse.quote(id, safe="")


def _batches(links):
    if hasattr(links, "itertuples"):
        links = _links_in(links)
    batch = bytearray()
    for link in links:
        batch += _encode(_link(link)) + b"\n"
        if len(batch) >= _BATCH_BYTES:
            yield batch
            batch = bytearray()
    if batch:
        yield batch


def _encode(value):
    return json.dumps(value, separators=(",", ":"), default=_as_json).encode()


def _as_json(value):
    if isinstance(value, numbers.Integral):  # NumPy's.
        return int(value)
    if isinstance(value, collections.abc.Iterable) and not isinstance(value, (bytes, bytearray)):
        return dict(value) if isinstance(value, collections.abc.Mapping) else list(value)
    if isinstance(value, datetime.datetime) and value.utcoffset() is not None:
        return value.isoformat()
    raise TypeError(f"{value!r} is neither JSON nor a datetime with a time zone.")


def _members_of(method, target):
    """The members by which a node's reply to this request is known."""
    collection, *id = target.partition("?")[0].split("/")[2:]
    if target.endswith(_REVISION_ONLY):
        return ("etag",)
    if (method, collection) == ("POST", "links"):
        return ("sample" if target.endswith("&dry_run=true") else "watermark"), "links"
    if collection == "mappings":
        return ("text",) if id and method != "DELETE" else ("stored",)
    if collection == "views":
        return ("state", "where") if id and method != "DELETE" else ("views",)
    if collection in ("backups", "exports"):
        return ("state", "to") if id and method != "DELETE" else (collection,)
    if collection == "changes":
        return ("links", "next") if id else ("watermark", "steps")
    if collection == "assets":
        return ("csv",) if method == "GET" else ("rows",)
    if (method, collection) == ("PUT", "watches"):
        return ("watch",)
    if collection in _JOBS:
        return ("state", "scope") if id else (collection,)
    return _MEMBERS.get(collection, ("watermark", "stale"))


def _decode(response, members):
    """None if a proxy or another service replied, which says nothing of the outcome."""
    try:
        reply = json.loads(response.read())
    except ValueError:
        return None
    if not isinstance(reply, dict):
        return None
    if response.status // 100 == 2:
        return reply if all(reply.get(member) is not None for member in members) else None
    is_problem = (reply.get("type"), reply.get("status")) == ("about:blank", response.status)
    return reply if is_problem and isinstance(reply.get("code"), str) else None


def _query_string(query):
    given = {
        name: str(value).lower() if isinstance(value, bool) else value
        for name, value in query.items()
        if value is not None
    }
    return "?" + urllib.parse.urlencode(given, True, quote_via=urllib.parse.quote) if given else ""

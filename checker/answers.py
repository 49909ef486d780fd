"""Compares one answer, with all the pages that were read of it, with the graph at its watermark."""

import heapq
import ipaddress
import re
from collections import Counter, defaultdict

from copies import as_copy_zero, in_copy, original, split
from model import View, other_end
from predicates import Link, millis


def comparable(link):
    return link._replace(tags=frozenset(link.tags))


def parse(link):
    return Link(link["src"], link["dst"], millis(link["time"]), link["sensor"], link.get("kind", ""),
                frozenset(link["tags"]))


class Answer:
    def __init__(self, graph, pages, findings, group_ids):
        self.graph, self.findings, self.group_ids = graph, findings, group_ids
        self.event, self.copies = pages[0], range(graph.history.copies)
        # An answer about one entity lies within one copy. Any other answer may name entities of all copies.
        subject = self.event["query"].get("entity") or self.event["query"].get("a")
        self.copy = split(subject)[0] if subject else 0
        self.pages = as_copy_zero(pages, self.copy) if subject else pages
        self.query, self.reply = self.pages[0]["query"], self.pages[0]["reply"]
        self.is_whole = not pages[-1]["reply"].get("next")
        self.with_muted = self.query.get("muted") == "true"
        self.view = View(graph, self.event.get("where"), self.with_muted)

    def check(self):
        route = self.event["path"].removeprefix("/v1/")
        self.equal("EXACT", "mutes", set(self.reply["mutes"]), self.graph.mutes)
        if route in ("connected", "group", "members", "path", "neighbors", "reach") and not self.event["legacy"]:
            unfiltered = View(self.graph, None, self.with_muted)
            asked = {self.query[key] for key in ("a", "b", "entity") if key in self.query}
            self.equal("EXACT", "unknown", sorted(self.reply["unknown"]),
                       sorted(name for name in asked if not unfiltered.names(name)))
        getattr(self, "_" + route)()

    def require(self, promise, holds, complaint):
        return self.findings.require(promise, holds, complaint, self.event)

    def equal(self, promise, what, actual, expected):
        if actual == expected:
            return self.require(promise, True, "")
        return self.require(promise, False, f"{what} is {str(actual)[:300]}, and should be {str(expected)[:300]}")

    def rows(self, field):
        return [row for page in self.pages for row in page["reply"][field]]

    def listed(self, promise, actual, expected, is_whole):
        actual, expected = Counter(actual), Counter(expected)
        self.equal(promise, "the surplus", list(actual - expected), [])
        if is_whole:
            self.equal(promise, "what is missing", list(expected - actual), [])

    def described(self, name, row):
        copy, root = self.copy or split(name)[0], self.graph.root(original(name))
        self.equal("EXACT", f"the size of {name}'s group", row["size"], self.graph.size.get(root, 0))
        self.equal("EXACT", f"whether {name} has no group", row["group"] is None, root is None)
        if root is not None:
            self.group_ids.add((self.graph.watermark, (copy, self.graph.fingerprint[root]), row["group"]))

    def stored(self, promise, links):
        for link in links:
            end = min(link.src, link.dst, key=lambda name: len(self.graph.history.incident.get(name, ())))
            self.require(promise, link in map(comparable, self.view.links(end)), f"{link} is not in the graph")

    def _connected(self):
        expected = self.graph.connected(self.query["a"], self.query["b"])
        self.equal("EXACT", "connected", self.reply["connected"], expected)

    def _group(self):
        self.described(self.query["entity"], self.reply)

    def _summary(self):
        expected = self.graph.summary()
        self.equal("EXACT", "the summary", {key: self.reply[key] for key in expected}, expected)

    def _lookup(self):
        rows = self.reply["entities"]
        self.equal("EXACT", "the names", [row["entity"] for row in rows], self.event["request"]["entities"])
        for row in rows:
            self.described(row["entity"], row)

    def _histogram(self):
        actual = {bucket["min_size"]: bucket["groups"] for bucket in self.reply["buckets"] if bucket["groups"]}
        self.equal("EXACT", "the histogram", actual, dict(self.graph.histogram()))

    def _groups(self):
        rows = self.rows("groups")
        sizes = [row["size"] for row in rows]
        if "max_size" in self.query:
            self.require("LISTINGS", max(sizes, default=0) <= self.query["max_size"], "a group is too large")
            if self.is_whole:
                small = sum(size <= self.query["max_size"] for size in self.graph.size.values())
                self.equal("LISTINGS", "the number of groups", len(rows), small * len(self.copies))
        else:
            count = len(rows) if self.reply["truncated"] else self.query["limit"]
            largest = [size for size in heapq.nlargest(count, self.graph.size.values()) for _ in self.copies]
            self.equal("EXACT", "the sizes", sizes, largest[:count])
        groups = {(split(row["member"])[0], self.graph.root(original(row["member"]))) for row in rows}
        self.equal("EXACT", "the distinct groups", len(groups), len(rows))
        for row in rows:
            self.described(row["member"], row)

    def _members(self):
        entity, members = self.query["entity"], self.rows("members")
        for page in self.pages:
            self.described(entity, page["reply"])
            if page["reply"]["next"]:
                length = len(page["reply"]["members"])
                enough = 1000 if length == 1000 and page["at"] - page["sent"] > 3.9 else self.query["limit"]
                self.equal("LISTINGS", "a page's length", length, min(enough, self.query["limit"]))
        self.listed("LISTINGS", members, {name for name in members if self.graph.connected(name, entity)}, False)
        if self.is_whole:
            self.equal("LISTINGS", "the number of members", len(members), self.reply["size"])

    def _tree(self):
        self._members()
        links, parent = [parse(link) for link in self.rows("links")], {}
        self.stored("LISTINGS", links)

        def root(name):
            while name in parent:
                name = parent[name]
            return name

        for link in links:
            joins = root(link.src) != root(link.dst) and self.graph.connected(link.src, self.query["entity"])
            if self.require("LISTINGS", joins, f"{link} does not join two parts of the group"):
                parent[root(link.src)] = root(link.dst)
        if self.is_whole:
            self.equal("LISTINGS", "the number of links", len(links), max(0, self.reply["size"] - 1))

    def _neighbors(self):
        entity, times = self.query["entity"], defaultdict(list)
        for link in self.view.links(entity):
            times[other_end(link, entity)].append(link.time)
        actual = [(row["entity"], row["links"], millis(row["first"]), millis(row["last"]))
                  for row in self.rows("neighbors")]
        expected = [(name, len(seen), min(seen), max(seen)) for name, seen in times.items()]
        self.listed("LISTINGS", actual, expected, self.is_whole)

    def _links(self):
        entity, other = self.query.get("entity"), self.query.get("other")
        expected = [comparable(link) for link in self.view.links(entity)
                    if other is None or other_end(link, entity) == other]
        if entity is None:
            expected = [link._replace(src=in_copy(link.src, copy), dst=in_copy(link.dst, copy))
                        for link in expected for copy in self.copies]
        self.listed("LISTINGS", map(parse, self.rows("links")), expected, self.is_whole)

    def _path(self):
        a, b, reply = self.query["a"], self.query["b"], self.reply
        links, is_filtered = [parse(link) for link in reply["links"]], self.with_muted or self.event.get("where")
        if reply["connected"] is None:
            self.require("PATHS", is_filtered and not links, "only a filtered search may give up")
            return
        connected = self.view.distance(a, b) is not None if is_filtered else self.graph.connected(a, b)
        self.equal("PATHS", "connected", reply["connected"], connected)
        if not connected or a == b:
            self.equal("PATHS", "the chain", links, [])
            return
        self.stored("PATHS", links)
        visited = [a]
        for link in links:
            self.require("PATHS", visited[-1] in (link.src, link.dst), "the chain is broken")
            visited.append(other_end(link, visited[-1]))
        self.equal("PATHS", "the number of distinct entities", len(set(visited)), len(visited))
        self.equal("PATHS", "truncated", reply["truncated"], visited[-1] != b)
        if reply["truncated"]:
            self.equal("PATHS", "the length", len(links), self.query.get("limit", 100))
        if reply.get("shortest"):
            rest = self.view.distance(visited[-1], b) or 0
            self.equal("PATHS", "the length", len(links) + rest, self.view.distance(a, b))

    def _reach(self):
        start, rows, most = self.query["entity"], self.reply["entities"], self.query.get("max_degree")
        depth = self.query["hops"]
        if not self.reply["complete"]:
            depth = min(depth, max((row["hops"] for row in rows), default=0))
        hops, expanded, frontier = {start: 0}, {}, [start]
        for level in range(1, depth + 1):
            reached = set()
            for name in frontier:
                neighbors = self.view.neighbors(name)
                if name == start or most is None or len(neighbors) <= most:
                    expanded[name] = neighbors
                    reached |= neighbors
            frontier = [name for name in reached if name not in hops]
            hops.update(dict.fromkeys(frontier, level))
        if not rows and not self.view.names(start):
            hops = {}  # The documents do not say whether a start without links is listed.
        self.listed("REACH", [(row["entity"], row["hops"]) for row in rows], hops.items(), self.reply["complete"])
        for row in rows:
            via = row["via"]
            is_nearer = row["entity"] in expanded.get(via, ()) and hops[via] == row["hops"] - 1
            self.require("REACH", via is None if row["entity"] == start else is_nearer, f"{row} has a wrong via")

    def _search(self):
        """This covers the workload's searches: a prefix, a direct parent domain, and a network within a /24."""
        text, history, copies = self.query["q"], self.graph.history, self.copies
        if text.startswith("*."):
            candidates = history.by_parent.get(text[2:], [])
        elif re.fullmatch(r"[\d.]+/\d+", text):
            candidates = [name for name in history.names_starting(f"host:{text.rpartition('.')[0]}.")
                          if ipaddress.ip_address(name.removeprefix("host:")) in ipaddress.ip_network(text)]
        else:
            prefixes = [text] if ":" in text else [kind + text for kind in ("host:", "domain:", "account:")]
            copies = [split(prefixes[0])[0]]
            candidates = {name for prefix in prefixes for name in history.names_starting(original(prefix))}
        if not self.reply["complete"]:
            candidates = set(candidates) & set(map(original, self.reply["entities"]))
        expected = [in_copy(name, copy) for name in filter(self.view.names, candidates) for copy in copies]
        self.listed("SEARCH", self.reply["entities"], expected, self.reply["complete"])

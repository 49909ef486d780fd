"""Compares one answer, with all the pages that were read of it, with the graph at its watermark."""

import heapq
import ipaddress
from collections import Counter, defaultdict

from model import View, other_end
from predicates import Link, millis


def comparable(link):
    return link._replace(tags=frozenset(link.tags))


def parse(link):
    return Link(link["src"], link["dst"], millis(link["time"]), link["sensor"], link.get("kind", ""),
                frozenset(link["tags"]))


class Answer:
    def __init__(self, graph, pages, findings, group_ids):
        self.graph, self.pages, self.findings, self.group_ids = graph, pages, findings, group_ids
        self.event = pages[0]
        self.query, self.reply = self.event["query"], self.event["reply"]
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
        root = self.graph.root(name)
        self.equal("EXACT", f"the size of {name}'s group", row["size"], self.graph.size.get(root, 0))
        self.equal("EXACT", f"whether {name} has no group", row["group"] is None, root is None)
        if root is not None:
            self.group_ids.add((self.graph.watermark, self.graph.fingerprint[root], row["group"]))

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
        rows = self.reply["groups"]
        count = len(rows) if self.reply["truncated"] else self.query["limit"]
        self.equal("EXACT", "the sizes", [row["size"] for row in rows], heapq.nlargest(count, self.graph.size.values()))
        self.equal("EXACT", "the distinct groups", len({self.graph.root(row["member"]) for row in rows}), len(rows))
        for row in rows:
            self.described(row["member"], row)

    def _members(self):
        entity, members = self.query["entity"], self.rows("members")
        for page in self.pages:
            self.described(entity, page["reply"])
            if page["reply"]["next"]:
                self.equal("LISTINGS", "a page's length", len(page["reply"]["members"]), self.query["limit"])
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
        text, history = self.query["q"], self.graph.history
        if text.startswith("*."):
            candidates = history.by_parent.get(text[2:], [])
        elif "/" in text:
            candidates = [name for name in history.names_starting(f"host:{text.rpartition('.')[0]}.")
                          if ipaddress.ip_address(name.removeprefix("host:")) in ipaddress.ip_network(text)]
        else:
            candidates = {name for prefix in ("", "host:", "domain:", "account:")
                          for name in history.names_starting(prefix + text)}
        if not self.reply["complete"]:
            candidates = set(candidates) & set(self.reply["entities"])
        self.listed("SEARCH", self.reply["entities"], filter(self.view.names, candidates), self.reply["complete"])

"""The graph at any watermark, worked out from the record by the definitions in the documents."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from math import inf

from predicates import Link, evaluator


class History:
    """Every acknowledged link of copy 0 in the order of its watermark, and what the jobs did to it."""

    def __init__(self, batches, copies):
        self.copies = copies
        self.links, self.saved_at = [], []
        for watermark, links in sorted(batches, key=lambda batch: batch[0]):
            self.links += (Link(*link[:5], tuple(link[5])) for link in links)
            self.saved_at += [watermark] * len(links)
        self.dropped_at = [inf] * len(self.links)
        self.added_tags = defaultdict(list)  # For a link's index: (scope, watermark, tag).
        self.mutes = {}  # For an id: (from, until, the links' indexes).
        self.changes = {0}  # The watermarks at which a job changed the groups.
        self.reshaped = set()  # Those at which it dropped, hid or showed a link.
        self.incident, self.by_parent = defaultdict(list), defaultdict(list)
        for index, link in enumerate(self.links):
            self.incident[link.src].append(index)
            if link.dst != link.src:
                self.incident[link.dst].append(index)
        self.names = sorted(self.incident)
        for name in self.names:
            self.by_parent[name.partition(".")[2]].append(name)

    def names_starting(self, prefix):
        return self.names[bisect_left(self.names, prefix):bisect_left(self.names, prefix + "\U0010ffff")]

    def tagged(self, index, *, watermark=-1, scope=-1):
        """A link with the tags that a question at a watermark sees, or that a job at a scope does."""
        link = self.links[index]
        if index not in self.added_tags:
            return link
        added = tuple(tag for ordered, done, tag in self.added_tags[index] if done <= watermark or ordered < scope)
        return link._replace(tags=link.tags + added)

    def select(self, tree, scope, watermark=inf):
        """The links in a job's scope that are true of a predicate. Earlier jobs must have been applied.

        With a watermark, it includes those that a cut dropped only after that.
        """
        test = evaluator(tree)
        return [index for index in range(bisect_right(self.saved_at, scope))
                if self.dropped_at[index] >= watermark + 1 and test(self.tagged(index, scope=scope))]

    def unheld(self, indexes, holds, scope):
        tests = [evaluator(hold) for hold in holds]
        return [index for index in indexes if not any(test(self.tagged(index, scope=scope)) for test in tests)]

    def cut(self, indexes, watermark):
        for index in indexes:
            self.dropped_at[index] = watermark
        self.changes.add(watermark)
        if indexes:
            self.reshaped.add(watermark)

    def tag(self, indexes, tag, scope, watermark):
        for index in indexes:
            self.added_tags[index].append((scope, watermark, tag))

    def mute(self, id, tree, start, end):
        test = evaluator(tree)
        self.mutes[id] = (start, end, {index for index, link in enumerate(self.links) if test(link)})
        self.changes |= {start, end} - {inf}
        self.reshaped |= {start, end} - {inf}


class Graph:
    """The graph from one cut or mute to the next. In that time links are only added, so union-find suffices."""

    def __init__(self, history, watermark):
        self.history = history
        self.mutes = {id for id, (start, end, _) in history.mutes.items() if start <= watermark < end}
        self._muted = set().union(*(history.mutes[id][2] for id in self.mutes))
        self._parent, self._next = {}, 0
        self.size, self.fingerprint = {}, {}  # By root. A fingerprint is the sum of the members' hashes.
        self.link_count = self._largest = 0
        self.advance(watermark)

    def advance(self, watermark):
        history, self.watermark = self.history, watermark
        end = bisect_right(history.saved_at, watermark)
        for index in range(self._next, end):
            if history.dropped_at[index] > watermark:
                self.link_count += 1
                if index not in self._muted:
                    self._join(history.links[index])
        self._next = end

    def arrivals(self, until: int) -> list[Link]:
        """The unmuted links that come after this graph's watermark, up to another."""
        end = bisect_right(self.history.saved_at, until)
        return [self.history.links[index] for index in range(self._next, end) if index not in self._muted]

    def root(self, name):
        """Returns None for an unknown entity."""
        parent = self._parent.get(name)
        while parent is not None and parent != name:
            name, parent = parent, self._parent[parent]
        return parent

    def _add(self, name):
        self._parent[name], self.size[name], self.fingerprint[name] = name, 1, hash(name)
        return name

    def _join(self, link):
        small = self.root(link.src) or self._add(link.src)
        large = self.root(link.dst) or self._add(link.dst)
        if small != large:
            if self.size[small] > self.size[large]:
                small, large = large, small
            self._parent[small] = large
            self.size[large] += self.size.pop(small)
            self.fingerprint[large] += self.fingerprint.pop(small)
        self._largest = max(self._largest, self.size[large])

    def connected(self, a, b):
        return self.root(a) is not None and self.root(a) == self.root(b)

    def summary(self):
        copies = self.history.copies
        return {"links": self.link_count * copies, "entities": len(self._parent) * copies,
                "groups": len(self.size) * copies,
                "largest": self._largest}

    def histogram(self):
        buckets = Counter()
        for size, groups in Counter(self.size.values()).items():
            buckets[1 << size.bit_length() - 1] += groups * self.history.copies
        return buckets

    def visible(self, indexes, test, with_muted):
        for index in indexes:
            stored = index < self._next and self.history.dropped_at[index] > self.watermark
            if stored and (with_muted or index not in self._muted):
                link = self.history.tagged(index, watermark=self.watermark)
                if test(link):
                    yield link


class View:
    """The links that one question sees, under its `where` and `muted`."""

    def __init__(self, graph, tree, with_muted):
        self.graph, self.test, self.with_muted = graph, evaluator(tree), with_muted

    def links(self, name=None):
        history = self.graph.history
        indexes = range(len(history.links)) if name is None else history.incident.get(name, ())
        return self.graph.visible(indexes, self.test, self.with_muted)

    def names(self, name):
        return any(True for _ in self.links(name))

    def neighbors(self, name):
        return {other_end(link, name) for link in self.links(name)}

    def distance(self, a, b):
        """The length of a shortest chain, or None. The search goes from both ends, a whole level at a time."""
        if a == b:
            return 0 if self.names(a) else None
        near, far, length = ({a}, {a}), ({b}, {b}), 0
        while near[1] and far[1]:
            if len(near[1]) > len(far[1]):
                near, far = far, near
            seen, frontier = near
            frontier = {other for name in frontier for other in self.neighbors(name)} - seen
            length += 1
            if not frontier.isdisjoint(far[0]):
                return length
            seen |= frontier
            near = (seen, frontier)
        return None


def other_end(link, name):
    return link.dst if link.src == name else link.src

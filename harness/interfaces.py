#!/usr/bin/env python3
"""Times each feature over plain HTTP, through the Python client and through the command.

    harness/interfaces.py --links 2000000

It starts three nodes. A tenth of the links make one tree, whose early members have most of the
neighbours, and the rest make pairs. Every answer is checked. The command uses the Java library.
"""

from __future__ import annotations

import argparse
import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "clients" / "python"))
import ringstream  # type: ignore[import-not-found]  # noqa: E402

HUB = "host:t0"
INTERFACES = ("HTTP", "Python", "Command")


@dataclass
class Feature:
    """Each way to use it returns something that must equal `expected`."""

    name: str
    expected: object
    http: Callable[[], object]
    python: Callable[[], object]
    command: Callable[[], object]


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        listed = json.loads((folder / "cluster.json").read_text())
        self.url: str = listed["nodes"][0]["url"]
        self.token: str = listed["token"]
        self.client = ringstream.Client([node["url"] for node in listed["nodes"]], token=self.token)

    def http(self, method: str, path: str, body: bytes | None = None, **query: object) -> Any:
        target = f"{self.url}/v1/{path}?{urllib.parse.urlencode(query)}"
        request = urllib.request.Request(target, body, {"Authorization": "Bearer " + self.token}, method=method)
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)

    def ask(self, path: str, **query: object) -> Any:
        return self.http("GET", path, None, **query)

    def count(self, path: str, field: str, **query: object) -> int:
        page = self.ask(path, limit=1000, **query)
        rows = len(page[field])
        while page["next"]:
            page = self.ask(path, limit=1000, cursor=page["next"], **query)
            rows += len(page[field])
        return rows

    def order(self, kind: str, **fields: object) -> Any:
        path = f"{kind}/{new_id()}"
        order = self.http("PUT", path, json.dumps(fields).encode())
        while order["state"] not in ("done", "ready", "failed"):
            time.sleep(0.05)
            order = self.ask(path)
        return order

    def run(self, *words: str, text: str = "") -> list[str]:
        return run(*words, "--dir", str(self.folder), text=text)

    def json(self, *words: str) -> Any:
        return json.loads(self.run(*words, "--json")[-1])


def run(*words: str, text: str = "") -> list[str]:
    done = subprocess.run([ROOT / "bin" / "ringstream", *words], input=text, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{' '.join(words)}: {done.stderr}")
    return done.stdout.splitlines()


def new_id() -> str:
    return f"n{time.monotonic_ns()}"


def link(src: str, dst: str, second: int, kind: str) -> dict[str, str]:
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(1_700_000_000 + second))
    return {"src": src, "dst": dst, "time": at, "kind": kind}


def pairs(count: int) -> Iterator[dict[str, str]]:
    prefix = new_id()
    return (link(f"host:{prefix}-{i}", f"domain:{prefix}-{i}.example", i, "dns") for i in range(count))


def sending(cluster: Cluster, count: int) -> Feature:
    bodies = ["".join(json.dumps(each) + "\n" for each in pairs(count)) for _ in range(2)]
    lines = bodies[0].encode().splitlines(keepends=True)
    batches = [b"".join(lines[start : start + 10_000]) for start in range(0, count, 10_000)]
    links = list(pairs(count))
    return Feature(
        f"Send {count:,} links",
        count,
        lambda: sum(cluster.http("POST", "links", batch)["links"] for batch in batches),
        lambda: cluster.client.send(links),
        lambda: json.loads(cluster.run("send", "--json", text=bodies[1])[-1])["links"],
    )


def questions(cluster: Cluster, parents: list[int]) -> list[Feature]:
    client, size = cluster.client, len(parents) + 1
    leaf, degree = f"host:t{size - 1}", parents.count(0)
    names = [f"host:t{i}" for i in range(min(size, 10_000))]
    hops, member = 0, size - 1
    while member:
        hops, member = hops + 1, parents[member - 1]
    early = f"host:t{min(size - 1, 900)}"
    since = link("", "", min(size - 1, 900), "")["time"]
    return [
        Feature(
            "`connected`",
            True,
            lambda: cluster.ask("connected", a=HUB, b=leaf)["connected"],
            lambda: client.connected(HUB, leaf),
            lambda: cluster.json("connected", HUB, leaf)["connected"],
        ),
        Feature(
            "`connected --when`",
            since,
            lambda: cluster.ask("connected", a=HUB, b=early, when="true")["since"],
            lambda: client.connected_since(HUB, early)["since"],
            lambda: cluster.json("connected", HUB, early, "--when")["since"],
        ),
        Feature(
            "`history`, up to 1,000 members",
            min(size, 1000),
            lambda: cluster.ask("history", entity=HUB)["events"][-1]["size"],
            lambda: client.history(HUB)["events"][-1]["size"],
            lambda: cluster.json("history", HUB)["events"][-1]["size"],
        ),
        Feature(
            "`path`",
            hops,
            lambda: len(cluster.ask("path", a=HUB, b=leaf)["links"]),
            lambda: len(client.path(HUB, leaf)["links"]),
            lambda: len(cluster.json("path", HUB, leaf)["links"]),
        ),
        Feature(
            f"`lookup` of {len(names):,}",
            len(names),
            lambda: len(cluster.http("POST", "lookup", json.dumps({"entities": names}).encode())["entities"]),
            lambda: len(client.lookup(names)["entities"]),
            lambda: sum("host:" in line for line in cluster.run("lookup", text="\n".join(names))),
        ),
        Feature(
            f"All {size:,} `members`",
            size,
            lambda: cluster.count("members", "members", entity=HUB),
            lambda: sum(1 for _ in client.members(HUB)),
            lambda: len(cluster.run("members", HUB, "--all")),
        ),
        Feature(
            "That group's tree",
            size - 1,
            lambda: cluster.count("tree", "links", entity=HUB),
            lambda: sum(1 for _ in client.tree(HUB)),
            lambda: sum("host:" in line for line in cluster.run("export", HUB, "--tree")),
        ),
        Feature(
            f"All {degree:,} `neighbors`",
            degree,
            lambda: cluster.count("neighbors", "neighbors", entity=HUB),
            lambda: sum(1 for _ in client.neighbors(HUB)),
            lambda: sum("host:" in line for line in cluster.run("neighbors", HUB, "--all")),
        ),
        Feature(
            "Their `links`",
            degree,
            lambda: cluster.count("links", "links", entity=HUB),
            lambda: sum(1 for _ in client.links(HUB)),
            lambda: sum("host:" in line for line in cluster.run("links", HUB, "--all")),
        ),
    ]


def jobs(cluster: Cluster, parents: list[int], store: str) -> list[Feature]:
    client, logons = cluster.client, 'kind == "logon"'
    hub = f'"{HUB}" in [src, dst]'
    leaves = (f'dst == "host:t{i}"' for i in range(len(parents), 0, -1))
    return [
        Feature(
            "Tag the hub's links",
            parents.count(0),
            lambda: cluster.order("taggings", tag="a", where=hub)["matched"],
            lambda: client.tag(new_id(), "b", hub)["matched"],
            lambda: cluster.json("tag", "c", "--where", hub)["matched"],
        ),
        Feature(
            "Export all groups",
            client.summary()["entities"],
            lambda: cluster.order("exports", to=store)["entities"],
            lambda: client.export_all(new_id(), store)["entities"],
            lambda: cluster.json("export", "--all", "--to", store)["entities"],
        ),
        Feature(
            "Cut one link",
            1,
            lambda: cluster.order("cuts", drop=next(leaves))["dropped"],
            lambda: client.cut(new_id(), next(leaves))["dropped"],
            lambda: cluster.json("cut", "--where", next(leaves), "--yes")["dropped"],
        ),
        Feature(
            "Make a view of the tree",
            "ready",
            lambda: cluster.order("views", where=logons)["state"],
            lambda: client.create_view(new_id(), logons)["state"],
            lambda: cluster.json("view", "create", new_id(), "--where", logons)["state"],
        ),
    ]


def report(feature: Feature) -> None:
    cells = []
    for interface, use in zip(INTERFACES, (feature.http, feature.python, feature.command)):
        start = time.monotonic()
        answer = use()
        cells.append(f"{time.monotonic() - start:.2f}")
        if answer != feature.expected:
            sys.exit(f"{feature.name}, {interface}: {answer!r}, and not {feature.expected!r}")
    print("|", " | ".join([feature.name, *cells]), "|", flush=True)


def measure(cluster: Cluster, links: int, store: Path) -> None:
    chance = random.Random(links)
    parents = [int(child * chance.random() ** 6) for child in range(1, links // 10 + 1)]
    cluster.client.send(link(f"host:t{p}", f"host:t{c}", c, "logon") for c, p in enumerate(parents, 1))
    print("| Seconds |", " | ".join(INTERFACES), "|\n|---|--:|--:|--:|")
    report(sending(cluster, links * 3 // 10))
    for feature in questions(cluster, parents) + jobs(cluster, parents, store.as_uri()):
        report(feature)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--links", type=int, default=2_000_000, help="at least 100")
    parser.add_argument("--base-port", default="7400")
    parser.add_argument("--pin", help="the first of three cores for the nodes")
    options = parser.parse_args()
    if options.links < 100:
        parser.error("--links must be at least 100")
    with tempfile.TemporaryDirectory() as work:
        folder, store = Path(work, "cluster"), Path(work, "store")
        store.mkdir()
        start = ["local", "start", "--dir", str(folder), "--nodes", "3", "--memory", "2g"]
        run(*start, "--base-port", options.base_port, *(["--pin", options.pin] if options.pin else []))
        try:
            measure(Cluster(folder), options.links, store)
        finally:
            run("local", "stop", "--dir", str(folder))


if __name__ == "__main__":
    main()

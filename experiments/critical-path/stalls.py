"""Lists the long steps of critical paths, with what their nodes did. Usage: stalls.py FETCHED-FOLDER LEAST-MS"""

import gzip
import json
import lzma
import sys
from collections.abc import Iterator
from datetime import datetime
from functools import cache
from pathlib import Path

folder, least = Path(sys.argv[1]), int(sys.argv[2])


def lines(path: Path) -> Iterator[str]:
    module = lzma if path.suffix == ".xz" else gzip
    with module.open(path, "rt", errors="replace") as file:
        yield from file


@cache
def pauses(node: str) -> list[tuple[float, float]]:
    rows = [line.split() for line in lines(folder / f"node{node}/safepoint.gz")]
    return [(datetime.fromisoformat(row[0][1:-1]).timestamp(), int(row[2]) / 1e6) for row in rows if len(row) == 3]


@cache
def seconds(node: str) -> dict[int, dict[str, int]]:
    return {each.get("until"): each for each in map(json.loads, lines(folder / f"node{node}/record.jsonl.gz"))}


def state(node: str, start: float, end: float) -> str:
    paused = sum(ms for at, ms in pauses(node) if start < at and at - ms / 1000 < end)
    second = seconds(node).get(int((start + end) / 2) + 1, {})
    top = max((name for name in second if name.startswith("ran ")), key=second.__getitem__, default="")
    counts = " ".join(f"{name} {second.get(name, 0)}" for name in ("steal", "idle", "iowait", "system", top))
    return f"node {node}: paused {paused:.0f} {counts}"


for file in folder.glob("*/paths.txt.xz"):
    for line in lines(file):
        steps = [each.split(",") for each in line.split()[4].split(";")[:-1]]
        for (n0, tag0, t0, _, _), (n, tag, t, cpu, _) in zip(steps, steps[1:]):
            start, end = int(t0) / 1e6, int(t) / 1e6
            if end - start > least / 1000:
                nodes = " -> ".join(state(each, start, end) for each in dict.fromkeys((n0, n)))
                print(f"{start % 1000:.1f} {1000 * (end - start):.0f} ms {tag0}>{tag} cpu {int(cpu) // 1000} | {nodes}")

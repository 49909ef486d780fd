"""Lists the long steps of critical paths, with what their nodes did. Usage: stalls.py FETCHED-FOLDER LEAST-MS"""
import gzip, json, lzma, sys
from datetime import datetime
from functools import cache
from pathlib import Path

folder, least = Path(sys.argv[1]), int(sys.argv[2])


@cache
def pauses(node):
    rows = [line.split() for line in gzip.open(folder / f"node{node}/safepoint.gz", "rt")]
    return [(datetime.fromisoformat(row[0][1:-1]).timestamp(), int(row[2]) / 1e6) for row in rows if len(row) == 3]


@cache
def seconds(node):
    return {each.get("until"): each for each in map(json.loads, gzip.open(folder / f"node{node}/record.jsonl.gz"))}


def state(node, start, end):
    paused = sum(ms for at, ms in pauses(node) if start < at and at - ms / 1000 < end)
    second = seconds(node).get(int((start + end) / 2) + 1, {})
    top = max((name for name in second if name.startswith("ran ")), key=second.get, default="")
    counts = " ".join(f"{name} {second.get(name, 0)}" for name in ("steal", "idle", "iowait", "system", top))
    return f"node {node}: paused {paused:.0f} {counts}"


for file in folder.glob("*/paths.txt.xz"):
    for line in lzma.open(file, "rt"):
        steps = [each.split(",") for each in line.split()[4].split(";")[:-1]]
        for (n0, tag0, t0, _, _), (n, tag, t, cpu, _) in zip(steps, steps[1:]):
            start, end = int(t0) / 1e6, int(t) / 1e6
            if end - start > least / 1000:
                nodes = " -> ".join(state(each, start, end) for each in dict.fromkeys((n0, n)))
                print(f"{start % 1000:.1f} {1000 * (end - start):.0f} ms {tag0}>{tag} cpu {int(cpu) // 1000} | {nodes}")

"""Prints where the time of one run went, from the traces of "bin/bench flood" and the files of record.py."""

from __future__ import annotations

import argparse
import gzip
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

KINDS = {"acknowledgement": "Send to acknowledgement", "question": "A question", "answer": "Send to answer"}
USES = ("Computing", "Its kernel", "Network", "Stolen", "Disk", "Idle")
TIMING = re.compile(r"([\w-]+);(?:[^,]*;)?dur=([\d.]+)")


@dataclass
class Request:
    start: float
    kind: str
    millis: int
    node: int
    detail: str

    def parts(self) -> dict[str, float]:
        return {name: float(millis) for name, millis in TIMING.findall(self.detail)}


@dataclass
class Machine:
    id: int = -1
    speed_test_ms: float = 0
    seconds: dict[int, dict[str, float]] = field(default_factory=dict)

    def per_second(self, start: float, end: float) -> defaultdict[str, float]:
        within = [counts for until, counts in self.seconds.items() if start < until <= end]
        means: defaultdict[str, float] = defaultdict(float)
        for counts in within:
            for name, gain in counts.items():
                means[name] += gain / len(within)
        return means

    def uses(self, start: float, end: float) -> list[float]:
        """Percent of its time, in the order of USES. All CPU outside the node counts as the network's."""
        spent = self.per_second(start, end)
        busy = sum(spent[state] for state in ("user", "nice", "system", "irq", "softirq"))
        own = [spent["node user"], spent["node system"]]
        parts = [*own, max(0, busy - sum(own)), spent["steal"], spent["iowait"], spent["idle"]]
        return [100 * part / (sum(parts) or 1) for part in parts]

    def finished(self, start: float, end: float) -> float:
        """When its build's thread had done all but a fiftieth of its work between those times."""
        work = [(until, self.seconds[until].get("ran build", 0)) for until in self.seconds if start < until <= end]
        left = 0.98 * sum(ran for _, ran in work)
        for until, ran in work:
            left -= ran
            if left <= 0:
                return until - start
        return 0


def lines_of(file: Path) -> list[str]:
    content = file.read_bytes()
    return (gzip.decompress(content) if file.suffix == ".gz" else content).decode().splitlines()


def read_machine(file: Path) -> Machine:
    machine = Machine()
    for counts in map(json.loads, lines_of(file)):
        if "id" in counts:
            machine.id, machine.speed_test_ms = counts["id"], counts["speed_test_ms"]
        else:
            machine.seconds[counts.pop("until")] = counts
    return machine


def read_requests(files: Iterable[Path]) -> list[Request]:
    rows = (line.split("\t") for file in files for line in lines_of(file))
    requests = [Request(int(at) / 1000, kind, int(took), int(node), detail) for at, kind, took, node, detail in rows]
    return sorted(requests, key=lambda request: request.start)


def at(share: float, values: Iterable[float]) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))] if ordered else 0


def mean(values: Sequence[float]) -> float:
    return sum(values) / (len(values) or 1)


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print("\n| " + " | ".join(head) + " |\n|---|" + "--:|" * (len(head) - 1))
    for row in rows:
        print("| " + " | ".join(f"{cell:,.0f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def report_periods(requests: list[Request], length: int) -> None:
    origin = requests[0].start
    periods = defaultdict(list)
    for request in requests:
        periods[int(request.start - origin) // length].append(request)
    answered = sorted(each.start + each.millis / 1000 for each in requests if each.kind == "question")
    gaps: defaultdict[int, float] = defaultdict(float)
    for earlier, later in zip(answered, answered[1:]):
        period = int(earlier - origin) // length
        gaps[period] = max(gaps[period], 1000 * (later - earlier))

    def spreads(some: list[Request]) -> list[str]:
        times = [[each.millis for each in some if each.kind == kind] for kind in KINDS]
        return [f"{at(0.5, millis):,} / {at(0.99, millis):,}" for millis in times]

    rows = [[f"From {period * length} s", *spreads(some), gaps[period]] for period, some in periods.items()]
    rows.append(["All", *spreads(requests), max(gaps.values(), default=0.0)])
    table(["Median / p99, ms", *KINDS.values(), "Longest gap"], rows)


def report_slowest(requests: list[Request], kind: str) -> None:
    """Compares the slowest 1% with all, part by part, and says whether they share a moment or a node."""
    ordered = sorted((each for each in requests if each.kind == kind), key=lambda each: each.millis)
    slowest = ordered[len(ordered) * 99 // 100 :]
    parts, slow_parts = [each.parts() for each in ordered], [each.parts() for each in slowest]
    rows: list[list[object]] = [
        [name, *(mean([each.get(name, 0) for each in some]) for some in (parts, slow_parts))]
        for name in dict.fromkeys(name for each in parts for name in each)
    ]
    rows.append(["At the client", *(mean([each.millis for each in some]) for some in (ordered, slowest))])
    table([f"{KINDS[kind]}, mean ms", "All", "Slowest 1%"], rows)
    seconds = Counter(int(each.start - requests[0].start) for each in slowest)
    nodes = Counter(each.node for each in slowest)
    print(f"\nThose {len(slowest)} began in {len(seconds)} different seconds, most in {seconds.most_common(6)}.")
    print(f"The nodes that had most of them: {nodes.most_common(4)}.")


def report_machines(machines: list[Machine], start: float, end: float) -> None:
    uses = {each.id: each.uses(start, end) for each in machines}
    spent = {each.id: each.per_second(start, end) for each in machines}
    usual_speed = at(0.5, (each.speed_test_ms for each in machines))
    busiest = sorted(machines, key=lambda each: sum(uses[each.id][-2:]))[:6]
    rows: list[list[object]] = [["Mean", *(mean(use) for use in zip(*uses.values())), "1.0"]]
    rows += [[f"Node {each.id}", *uses[each.id], f"{each.speed_test_ms / usual_speed:.1f}"] for each in busiest]
    table(["% of the time", *USES, "Slowness"], rows)
    for title, prefix, most in (("Ran, ms a second", "ran ", 14), ("A second", ("ringstream_peer", "packets "), 24)):
        totals: Counter[str] = Counter()
        for counts in spent.values():
            totals.update({name: gain for name, gain in counts.items() if name.startswith(prefix)})
        table(
            [title, "Mean", *(f"Node {each.id}" for each in busiest[:3])],
            (
                [name, f"{total / len(machines):.1f}", *(f"{spent[each.id][name]:.1f}" for each in busiest[:3])]
                for name, total in totals.most_common(most)
            ),
        )


def report_steps(machines: list[Machine], steps: list[Request]) -> None:
    usual_speed = at(0.5, (each.speed_test_ms for each in machines))
    rows = []
    for step, following in zip(steps, steps[1:]):
        start, end = step.start, following.start
        ends = {each.id: each.finished(start, end) for each in machines}
        most = start + max(1, at(0.9, ends.values()))
        work = {each.id: each.per_second(start, end)["ran build"] for each in machines}
        last = max(machines, key=lambda each: ends[each.id])
        rows.append(
            [
                step.detail,
                *(float(at(share, ends.values())) for share in (0.5, 0.9, 1)),
                end - start,
                mean([each.per_second(start, most)["ran build"] / 10 for each in machines]),
                *(mean(use) for use in zip(*(each.uses(start, most) for each in machines))),
                f"node {last.id}: slowness {last.speed_test_ms / usual_speed:.1f}, "
                f"{work[last.id] / (at(0.5, work.values()) or 1):.1f} times the median's CPU, "
                f"{last.uses(start, end)[-1]:.0f}% idle",
            ]
        )
    table(["Step", "Half, s", "90%, s", "Last, s", "Ended, s", "The build, %", *USES, "The last"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--traces", type=Path, nargs="+", required=True, help="one for each generator")
    parser.add_argument("--records", type=Path, nargs="+", required=True, help="one for each machine")
    parser.add_argument("--skip", type=int, default=0, help="seconds to leave out at the start")
    parser.add_argument("--period", type=int, default=60, help="seconds for each row")
    args = parser.parse_args()
    traced = read_requests(args.traces)
    requests = [each for each in traced if each.kind in KINDS and each.start >= traced[0].start + args.skip]
    start, end = requests[0].start, requests[-1].start
    machines = [each for each in map(read_machine, args.records) if each.per_second(start, end)]
    report_periods(requests, args.period)
    for kind in ("acknowledgement", "question"):
        report_slowest(requests, kind)
    report_machines(machines, start, end)
    if steps := [each for each in traced if each.kind == "step"]:
        report_steps(machines, steps)


if __name__ == "__main__":
    main()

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
WAITS = (
    *KINDS.values(),
    "A question in a view",
    "Slowest acknowledgement",
    "Slowest answer",
    "No acknowledgement",
    "No answer",
)
SECONDS_BEFORE_A_FAULT = 2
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


def longest_gap(requests: list[Request], kind: str, start: float, end: float) -> float:
    """The most milliseconds between two replies of that kind, of which the first came between those times."""
    replies = sorted(each.start + each.millis / 1000 for each in requests if each.kind == kind)
    gaps = (later - earlier for earlier, later in zip(replies, replies[1:]) if start <= earlier < end)
    return 1000.0 * max(gaps, default=0)


def waits(requests: list[Request], start: float, end: float) -> list[object]:
    """The cells under WAITS, for the requests that began between those times."""
    within = [each for each in requests if start <= each.start < end]
    times = {kind: [each.millis for each in within if each.kind == kind] for kind in (*KINDS, "view")}
    return [
        *(f"{at(0.5, millis):,} / {at(0.99, millis):,}" if millis else "none" for millis in times.values()),
        *(float(at(1, times[kind])) for kind in ("acknowledgement", "answer")),
        *(longest_gap(requests, kind, start, end) for kind in ("acknowledgement", "question")),
    ]


def report_day(traced: list[Request], warm_up: int, period: int) -> None:
    """Prints the waits of each period and at each fault, and the times of the cuts."""
    sent = [each.start for each in traced if each.kind == "acknowledgement"]
    origin, end = sent[0] + warm_up, sent[-1]
    spans = [("The warm-up", sent[0], origin)] if warm_up else []
    starts = range(0, max(1, int(end - origin)), period)
    spans += [(f"From {start} s", origin + start, origin + start + period) for start in starts]
    spans.append(("All after the warm-up", origin, end))
    for fault in (each for each in traced if each.kind == "fault"):
        title = f"Node {fault.node} at {fault.start - origin:.0f} s, {fault.detail}"
        spans.append((title, fault.start - SECONDS_BEFORE_A_FAULT, fault.start + 0.75 * period))
    table(["Median / p99, ms", *WAITS], ([title, *waits(traced, since, until)] for title, since, until in spans))
    for cut, steps in steps_by_cut(traced).items():
        began = ", ".join(f"{step.start - steps[0].start:.0f} {step.detail.partition(': ')[2]}" for step in steps[1:])
        print(f"\n{cut} was ordered at {steps[0].start - origin:.0f} s. Seconds after that: {began}.")


def steps_by_cut(traced: list[Request]) -> dict[str, list[Request]]:
    cuts = defaultdict(list)
    for step in (each for each in traced if each.kind == "step"):
        cuts[step.detail.partition(": ")[0]].append(step)
    return cuts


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
    parser.add_argument("--traces", type=Path, nargs="+", required=True, help="of all generators, and of the faults")
    parser.add_argument("--records", type=Path, nargs="*", default=[], help="one for each machine")
    parser.add_argument("--warm-up", type=int, default=0, help="seconds of the warm-up")
    parser.add_argument("--period", type=int, default=60, help="seconds for each row")
    args = parser.parse_args()
    traced = read_requests(args.traces)
    requests = [each for each in traced if each.kind in KINDS and each.start >= traced[0].start + args.warm_up]
    start, end = requests[0].start, requests[-1].start
    machines = [each for each in map(read_machine, args.records) if each.per_second(start, end)]
    report_day(traced, args.warm_up, args.period)
    for kind in ("acknowledgement", "question"):
        report_slowest(requests, kind)
    if machines:
        report_machines(machines, start, end)
        for steps in steps_by_cut(traced).values():
            report_steps(machines, steps[1:])


if __name__ == "__main__":
    main()

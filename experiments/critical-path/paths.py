"""Sums up the critical paths of rounds. Usage: paths.py FETCHED-FOLDER [TURN-SECONDS TURNS [SINCE UNTIL]] [-v]"""

import gzip
import lzma
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

verbose = "-v" in sys.argv
args = [each for each in sys.argv[1:] if each != "-v"]
folder = Path(args[0])
turn, turns = (int(args[1]), int(args[2])) if len(args) > 2 else (1, 1)
since, until = (int(args[3]), int(args[4])) if len(args) > 4 else (0, 10**10)


def lines(path: Path) -> Iterator[str]:
    module = lzma if path.suffix == ".xz" else gzip
    with module.open(path, "rt", errors="replace") as file:
        yield from file


def at(share: float, values: Sequence[float]) -> float:
    values = sorted(values)
    return values[min(len(values) - 1, int(share * len(values)))] if values else 0


# The least times between two nodes, there and back, give their clocks' difference.
least: dict[int, dict[tuple[int, int], int]] = defaultdict(dict)
flushes = []
for file in folder.glob("*/trail.txt.gz"):
    for line in lines(file):
        words = line.split()
        if words[0] == "least":
            for other, micros in re.findall(r"(\d+)=(-?\d+)", line):
                least[int(words[1])][int(other), int(words[2])] = int(micros)
        elif len(words) == 3:
            flushes.append(int(words[2]) / 1000)
offsets = {}
for period, seen in least.items():
    ahead = defaultdict(list)
    for (a, b), micros in seen.items():
        if (b, a) in seen:
            ahead[b].append((a, (micros - seen[b, a]) / 2, 1 / max(300, micros + seen[b, a]) ** 2))
    own: dict[int, float] = defaultdict(float)
    for _ in range(30):
        for b, others in ahead.items():
            own[b] = sum((own[a] + gap) * w for a, gap, w in others) / sum(w for _, _, w in others)
    offsets[period] = own

groups = defaultdict(list)
for file in folder.glob("*/paths.txt.xz"):
    for line in lines(file):
        generation, way, links, text = line.split()[1:]
        fields = [each.split(",") for each in text.split(";")[:-1]]
        steps = [(int(n), tag, int(t), int(cpu), int(gc)) for n, tag, t, cpu, gc in fields]
        second = steps[0][2] // 10**6
        if (
            since <= second < until
            and steps[-1][1] == "end"
            and steps[0][2] // 10**7 in offsets
            and (turn == 1 or second % turn >= 1)
        ):
            groups[second // turn % turns, generation, way].append((int(links), steps))

for key, rounds in sorted(groups.items()):
    if len(rounds) < 5:
        continue
    parts: dict[str, float] = defaultdict(float)
    nodes: dict[int, float] = defaultdict(float)
    wires, places = [], defaultdict(list)
    for _, steps in rounds:
        offset, hop = offsets[steps[0][2] // 10**7], 0
        for (n0, tag0, t0, _, gc0), (n, tag, t, cpu, gc) in zip(steps, steps[1:]):
            ms = (t - offset[n] - t0 + offset[n0]) / 1000
            nodes[n] += ms / (2 if tag == "wire" else 1)
            if tag == "wire":
                nodes[n0] += ms / 2
                parts["wire, from the write to the read"] += ms
                wires.append(ms)
                places[hop, "wire"].append(ms)
                places[hop, "kB"].append(int(tag0[5:]) / 1000)
                hop += 1
                continue
            places[hop, "node"].append(ms)
            paused = min(ms, gc - gc0)
            parts["collections"] += paused
            name = tag.split(":")[0]
            if name.startswith("timer"):
                parts[name] += ms - paused
            elif name in ("post", "send", "end"):
                thread = "peers" if tag0 == "wire" or tag0.startswith("peers") else tag0.split(":")[0]
                parts[f"{thread}: own work"] += cpu / 1000
                parts[f"{thread}: off the core amid it"] += ms - paused - cpu / 1000
            else:
                parts[f"{name}: behind other tasks"] += cpu / 1000
                parts[f"{name}: off the core before it"] += ms - paused - cpu / 1000
    took = [(steps[-1][2] - steps[0][2]) / 1000 for _, steps in rounds]
    count = len(rounds)
    print(
        f"\nTurn {key}: {count} rounds of {at(0.5, [s for s, _ in rounds])} links; mean {sum(took) / count:.0f}, "
        f"median {at(0.5, took):.0f}, 90% {at(0.9, took):.0f}, p99 {at(0.99, took):.0f} ms; "
        f"{len(wires) / count:.1f} hops"
    )
    print("  " + "; ".join(f"{name} {ms / count:.1f}" for name, ms in Counter(parts).most_common() if ms / count > 0.7))
    print("  a hop's wire:", [round(at(q, wires), 1) for q in (0.1, 0.25, 0.5, 0.75, 0.9, 0.99)])
    print("  nodes:", [(n, round(ms / count)) for n, ms in Counter(nodes).most_common(10)])
    if verbose:
        for hop in range(18):
            print("  ", hop, {what: round(sum(places[hop, what]) / count, 1) for what in ("node", "wire", "kB")})
print("write to flush:", [round(at(q, flushes), 1) for q in (0.1, 0.5, 0.75, 0.9, 0.99)])
pings = defaultdict(list)
for file in folder.glob("*/ping.txt.gz"):
    for words in map(str.split, lines(file)):
        if len(words) == 3 and since <= int(words[0]) // 1000 < until and int(words[0]) // 10**4 in offsets:
            pings[int(words[0]) // 1000 // turn % turns].append(int(words[2]) / 1000)
for number, some in sorted(pings.items()):
    print(
        "ping",
        number,
        [round(at(q, some), 1) for q in (0.1, 0.5, 0.75, 0.9, 0.98, 0.99, 0.999)],
        round(sum(some) / len(some), 1),
    )

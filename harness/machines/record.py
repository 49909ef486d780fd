"""Records, as a line of JSON each second, what a Linux machine and the node on it do."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import re
import ssl
import time
import urllib.request
from collections import Counter
from pathlib import Path

SECONDS_BETWEEN_SCRAPES = 15
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SUMS = re.compile(r"^(ringstream_\w+_(?:total|sum|count)(?:\{.*\})?) (\S+)$", re.MULTILINE)


def speed_test_ms() -> float:
    """The least CPU time of a fixed loop, by which machines compare."""
    times = []
    for _ in range(5):
        start = time.thread_time()
        sum(number * number for number in range(500_000))
        times.append(time.thread_time() - start)
    return round(min(times) * 1000, 1)


def machine_counts(pid: int) -> Counter[str]:
    """Milliseconds, packets and bytes since the machine started."""
    tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
    ticks = Path("/proc/stat").read_text().split()[1:]
    counts = Counter({state: int(spent) * tick_ms for state, spent in zip(CPU_STATES, ticks)})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, numbers = line.split(":")
        fields = [int(field) for field in numbers.split()]
        counts[f"bytes {name.strip()}"] = fields[0] + fields[8]
        counts[f"packets {name.strip()}"] = fields[1] + fields[9]
    process = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    counts["node user"] = int(process[11]) * tick_ms
    counts["node system"] = int(process[12]) * tick_ms
    disk = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    counts["disk read"] = int(disk["read_bytes"])
    counts["disk written"] = int(disk["write_bytes"])
    return counts


class Threads:
    """For how long a process's threads have run, and waited for a core, by their names without numbers."""

    def __init__(self, pid: int) -> None:
        self.folder = Path(f"/proc/{pid}/task")
        self.names: dict[str, str] = {}
        self.latest: dict[str, list[str]] = {}

    def counts(self) -> Counter[str]:
        for thread in os.listdir(self.folder):
            with contextlib.suppress(OSError):  # It has just ended.
                if thread not in self.names:
                    name = (self.folder / thread / "comm").read_text()
                    self.names[thread] = re.sub(r"\d{3,}|(?<!C)\d+", "", name).strip("-@#\n ")
                self.latest[thread] = (self.folder / thread / "schedstat").read_text().split()
        counts: Counter[str] = Counter()
        for thread, (ran, queued, _) in self.latest.items():
            counts[f"ran {self.names[thread]}"] += int(ran) // 1_000_000
            counts[f"queued {self.names[thread]}"] += int(queued) // 1_000_000
        return counts


def metric_sums(args: argparse.Namespace) -> dict[str, float]:
    request = urllib.request.Request(f"{args.url}/metrics", headers={"Authorization": f"Bearer {args.token}"})
    with urllib.request.urlopen(request, timeout=2, context=ssl.create_default_context(cafile=args.ca)) as reply:
        text = reply.read().decode()
    return {name: float(value) for name, value in SUMS.findall(text) if "peer=" not in name}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid", type=int, required=True, help="the node's process")
    parser.add_argument("--id", type=int, required=True, help="the node's id")
    parser.add_argument("--url", required=True, help="the node's address, for its metrics")
    parser.add_argument("--token", required=True)
    parser.add_argument("--ca", help="the authority of an https URL")
    args = parser.parse_args()
    print(json.dumps({"id": args.id, "speed_test_ms": speed_test_ms()}), flush=True)
    threads = Threads(args.pid)
    before = machine_counts(args.pid) + threads.counts()
    scraped: dict[str, float] = {}
    while Path(f"/proc/{args.pid}").exists():
        time.sleep(1 - time.time() % 1)
        second = round(time.time())
        now = machine_counts(args.pid) + threads.counts()
        gained: dict[str, float] = dict(now - before)
        before = now
        if (second + args.id) % SECONDS_BETWEEN_SCRAPES == 0:
            with contextlib.suppress(OSError):  # The next scrape makes up for it.
                sums = metric_sums(args)
                gained.update({name: round(total - scraped.get(name, 0), 3) for name, total in sums.items()})
                scraped = sums
        print(json.dumps({"until": second, **{name: gain for name, gain in gained.items() if gain}}), flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times how long after a watermark's acknowledgement the feed of changes has reached it, and counts its gaps.

Usage: delay.py DIR WAIT SECONDS. It waits for a local cluster under DIR, such as that of `bin/bench --dir DIR`.
"""

import json
import sys
import time
from collections import Counter, deque
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen


def main(folder: str, wait: str, seconds: str) -> None:
    time.sleep(float(wait))
    cluster = json.loads(next(Path(folder).rglob("cluster.json")).read_text())
    urls = deque(node["url"] for node in cluster["nodes"])

    def get(path: str) -> dict[str, Any]:
        while True:
            try:
                request = Request(urls[0] + path, headers={"Authorization": f"Bearer {cluster['token']}"})
                with urlopen(request, timeout=5) as reply:
                    return dict(json.load(reply))
            except OSError:
                if time.monotonic() > end + 10:
                    raise
                urls.rotate()
                time.sleep(0.05)

    end = time.monotonic() + float(seconds)
    after = get("/v1/status")["watermark"]
    waiting: deque[tuple[int, float]] = deque()
    delays: list[float] = []
    steps: Counter[str] = Counter()
    while (now := time.monotonic()) < end:
        waiting.append((get("/v1/status")["watermark"], now))
        page = get(f"/v1/changes?after={after}&min_size=1000")
        steps.update(step.get("gap") or ("full" if step["omitted"] else "whole") for step in page["steps"])
        after = page["watermark"]
        while waiting and waiting[0][0] <= after:
            delays.append(time.monotonic() - waiting.popleft()[1])
        time.sleep(0.1)
    delays.sort()
    p50, p99, most = (round(1e3 * delays[int(share * (len(delays) - 1))]) for share in (0.5, 0.99, 1))
    print(f"feed: p50 {p50} ms, p99 {p99}, max {most}, of {len(delays)}; {len(waiting)} not reached; {dict(steps)}")


main(*sys.argv[1:])

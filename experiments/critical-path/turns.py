"""Gives a node's threads other priorities in turns, by the clock.

Usage: turns.py PID SECONDS TURN-SECONDS VARIANT...
"""

import contextlib
import ctypes
import os
import re
import struct
import sys
import time
from pathlib import Path

OTHER, FIFO, BATCH, IDLE = 0, 1, 3, 5
ROUND = "peers|feed|ring"
REPLY = r"main|raft|\d+@group|group|vert.x-eventloo|\d+-server|server"
BACKGROUND = "index|directory|C[12] Comp|build|scan"
# A pattern of names, and its policy, niceness or real-time priority, and slice in µs.
VARIANTS: dict[str, list[tuple[str, int, int, int]]] = {
    "base": [],
    "rt": [("peers", FIFO, 2, 0), ("feed|ring", FIFO, 1, 0)],
    "rt-peers": [("peers", FIFO, 2, 0)],
    "rt-flat": [(ROUND + "|VM Thread", FIFO, 1, 0)],
    "rt-all": [(ROUND + "|VM Thread|" + REPLY, FIFO, 1, 0)],
    "idle": [(BACKGROUND, IDLE, 0, 0)],
    "nice": [(ROUND, OTHER, -10, 0), (REPLY, OTHER, -5, 0), ("directory|upkeep|C1", BATCH, 0, 0), ("C2", BATCH, 7, 0)],
    "nice20": [
        (ROUND + "|VM Thread", OTHER, -20, 0),
        (REPLY, OTHER, -12, 0),
        ("directory|upkeep|C1", BATCH, 0, 0),
        ("C2", BATCH, 7, 0),
    ],
    "slice": [
        (ROUND, OTHER, -10, 300),
        (REPLY, OTHER, -5, 0),
        ("directory|upkeep|C1", BATCH, 0, 0),
        ("C2", BATCH, 7, 0),
    ],
    "r10": [(ROUND, OTHER, -10, 0), ("directory", BATCH, 5, 0)],
    "r10-slice": [(ROUND, OTHER, -10, 200), ("directory", BATCH, 5, 0)],
    "r10-rt": [(ROUND, FIFO, 1, 0), ("directory", BATCH, 5, 0)],
    "main": [("main", OTHER, -10, 0)],
    "replies": [("main", OTHER, -10, 0), (REPLY, OTHER, -5, 0), ("directory", BATCH, 3, 0)],
    "r10-low": [(ROUND, OTHER, -10, 0), ("directory|index|build|scan", BATCH, 15, 0), ("C2", BATCH, 15, 0)],
    "r20": [(ROUND + "|VM Thread", OTHER, -20, 0), ("main", OTHER, -10, 0), ("directory", BATCH, 5, 0)],
    "r20-slice": [(ROUND + "|VM Thread", OTHER, -20, 200), ("main", OTHER, -10, 0), ("directory", BATCH, 5, 0)],
    "rt-idle": [(ROUND + "|VM Thread", FIFO, 1, 0), (REPLY, OTHER, -5, 0), (BACKGROUND, IDLE, 0, 0)],
}
libc = ctypes.CDLL(None)
pid, seconds, turn, *names = sys.argv[1:]
usual: dict[int, tuple[str, tuple[int, int, int]]] = {}
now: dict[int, tuple[int, int, int]] = {}


def give(name: str) -> None:
    for thread in map(int, os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(OSError):
            if thread not in usual:
                now[thread] = (os.sched_getscheduler(thread) & 7, os.getpriority(os.PRIO_PROCESS, thread), 0)
                usual[thread] = Path(f"/proc/{pid}/task/{thread}/comm").read_text(), now[thread]
            wanted = next(
                (rule[1:] for rule in VARIANTS.get(name, []) if re.match(rule[0], usual[thread][0])), usual[thread][1]
            )
            if wanted != now[thread]:
                policy, level, micros = now[thread] = wanted
                nice, priority = (0, level) if policy == FIFO else (level, 0)
                libc.syscall(
                    314, thread, struct.pack("IIQiIQQQ", 48, policy, 1, nice, priority, micros * 1000, 0, 0), 0
                )


end = time.time() + int(seconds)
while time.time() < end:
    name, *knobs = names[int(time.time()) // int(turn) % len(names)].split(",")
    give(name)
    with open("knobs", "w") as file:
        file.write("\n".join(knobs))
    time.sleep(max(0, min(end - time.time(), int(turn) - time.time() % int(turn))))
give("base")

#!/usr/bin/env python3
"""Leaves out one rule of repeated rounds or of takeovers at a time, and counts the simulation's seeds that fail."""

import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ROOT / "server/src/main/java/io/ringstream"
FIRST_SEED_OF_UNDONE_ROUNDS = 12_500_001

# For each rule: a file, a pattern that occurs once in it, and the text in its place.
FAULTS = {
    "none": [],
    "late-letters": [
        ("home/Home.java", r"return next == null \|\| next.number\(\) == attempt;", "return true;"),
    ],
    "undo": [("home/Home.java", r"memtable.undoAfter\(next.kept\(\)\);", "")],
    "every-home-enters": [
        ("ring/head/Round.java", r"this.awaitsHomes = [^;]*;", "this.awaitsHomes = false;"),
    ],
    "cache": [("home/WindowClaims.java", r"state == flagged && ", "")],
    "standby-binds": [
        (
            "home/HomeRelay.java",
            r"call\.apply\(node, places.stream\(\).map\(letters::get\).toList\(\)\)",
            r"\g<0>.applyToEither(places.stream().map(letters::get).allMatch(it -> it.bind() != null"
            " && it.bind().standbyBinds() != null && it.bind().binds().length + it.bind().awaited().length"
            " + it.bind().sets().length == 0 && it.growths() == null) && !places.isEmpty()"
            " ? CompletableFuture.completedFuture(LetterReplies.of(Collections.nCopies(places.size(),"
            " NameStates.NONE))) : new CompletableFuture<LetterReplies>(), it -> it)",
        ),
    ],
    "whole-copies": [("ring/head/HomeCopies.java", r"isEmpty \? joined", "true ? joined")],
    "held-bundles": [
        (
            "ring/head/RoundPlanner.java",
            r"Feeding abandoned = feeding\(\);",
            r"\g<0> bundles.addAll(abandoned.round().bundles());"
            " heldBytes += abandoned.round().bundleBytes();"
            " heldRetired = bundles.isEmpty() ? IDLE : Math.min(heldRetired, abandoned.round().retired());",
        ),
    ],
    "later-names": [
        ("home/Memtable.java", r"return later == null \|\| entry < later.getValue\(\);", "return true;"),
    ],
    "found-names": [("ring/head/PendingQueries.java", r"question.resolved = null;", "")],
    "undone-names": [("home/RoundOrigin.java", r"generation.ring\(\).head\(\).term\(\)", "0")],
    "apply-once": [("ring/stage/StageBuilder.java", r"input.sequence\(\) <= lastSequence", "false")],
    "builders-lineup": [
        ("ring/head/RoundRunner.java", r"copies.resume\(from.lineup\(\)", "copies.resume(copies.lineup()"),
    ],
}


def run(rule: str, seeds: list[str], folder: Path) -> None:
    java = Path(os.environ["JAVA_HOME"]) / "bin"
    built = ROOT / "server/target"
    path = f"{folder}:{built}/test-classes:{built}/classes:{(built / 'classpath').read_text()}"
    for name, pattern, replacement in FAULTS[rule]:
        text, count = re.subn(pattern, replacement, (SOURCES / name).read_text())
        if count != 1:
            sys.exit(f"{name} has {pattern} {count} times. Update the fault '{rule}'.")
        planted = folder / Path(name).name
        planted.write_text(text)
        subprocess.run([java / "javac", "-proc:none", "-cp", path, "-d", folder, planted], check=True)
    options = ["--enable-native-access=ALL-UNNAMED", "-XX:+UseParallelGC", "-XX:MaxRAMPercentage=20"]
    quiet = "-Dorg.slf4j.simpleLogger.defaultLogLevel=off"
    runs = "Seeds" if int(seeds[0]) >= FIRST_SEED_OF_UNDONE_ROUNDS else "StalledRoundsTest"
    command = [str(java / "java"), *options, quiet, "-cp", path, f"io.ringstream.simulation.{runs}"]
    output = subprocess.run(command + seeds, capture_output=True, text=True, check=False).stdout
    print(rule, *re.findall(r"\d+ of the seeds .*failed|[\d,]+ round repeated", output), sep="\n  ")
    places = Counter(re.findall(r"^  at .*\((\w+\.java):\d+\)$", output, re.MULTILINE))
    print("  found by", dict(places), flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(f"Usage: plant.py FIRST-SEED LAST-SEED [RULE...]\nRules: {' '.join(FAULTS)}")
    for chosen in sys.argv[3:] or FAULTS:
        with tempfile.TemporaryDirectory() as scratch:
            run(chosen, sys.argv[1:3], Path(scratch))

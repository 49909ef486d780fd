#!/usr/bin/env python3
"""The desk's hard day: a scan beside cuts, views, watches and failing machines. See README.md beside this file."""

from __future__ import annotations

import argparse
import json
import os
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import report

ROOT = Path(__file__).resolve().parents[2]
ROLES = ("home", "head", "builder", "controller")
KINDS = ("restart", "freeze", "destroy")
HISTORY_DAYS = 37
DAYS_OF_A_PART = 2
LAST_SITE = 999
SECONDS_TO_SET_UP = 20

Strike = Callable[[str, int], None]


@dataclass(frozen=True)
class Fault:
    kind: str
    role: str

    @staticmethod
    def parse(text: str) -> Fault:
        kind, _, role = text.partition(":")
        if kind not in KINDS or role not in ROLES:
            raise argparse.ArgumentTypeError(f"write KIND:ROLE, with one of {KINDS} and one of {ROLES}")
        return Fault(kind, role)


@dataclass(frozen=True)
class Cluster:
    urls: list[str]
    ca: Path
    token: str

    def status(self) -> dict[str, Any]:
        """From the first node that is in touch with the controller."""
        trust = ssl.create_default_context(cafile=self.ca)
        for url in self.urls:
            request = urllib.request.Request(f"{url}/v1/status", headers={"Authorization": f"Bearer {self.token}"})
            try:
                with urllib.request.urlopen(request, timeout=2, context=trust) as reply:
                    status: dict[str, Any] = json.load(reply)
            except OSError:
                continue
            if status["control_leader"] is not None:
                return status
        raise SystemExit("No node is in touch with the controller.")

    def players(self) -> dict[str, list[int]]:
        """The nodes that have each role. Homes that have no other role come first."""
        status = self.status()
        ring = next(each for each in status["generations"] if each["serving"])
        single = {
            "head": [] if ring["head"] is None else [ring["head"]],
            "builder": [stage["host"] for stage in ring["stages"][-1:]],
            "controller": [status["control_leader"]],
        }
        homes = sorted(ring["homes"], key=lambda home: (any(home in nodes for nodes in single.values()), -home))
        return {"home": homes, **single}


@contextmanager
def floods(
    args: argparse.Namespace, cluster: Cluster, name: str, *options: object, of_first: Sequence[object] = ()
) -> Iterator[None]:
    """Runs this machine's generators during the block, and then waits for their verdicts."""
    results = args.work / name
    results.mkdir(parents=True, exist_ok=True)
    started = []
    for generator in args.generator:
        command = [
            *("bash", "-c", 'source "$0"; exec "$JAVA_HOME/bin/java" "$@"', ROOT / "bin/jdk.sh"),
            f"-XX:MaxRAMPercentage={60 / len(args.generator):.1f}",
            *("-XX:InitialRAMPercentage=4", "-XX:MaxGCPauseMillis=20", "--enable-native-access=ALL-UNNAMED"),
            *("-cp", f"{ROOT}/harness/target/classes:{ROOT}/harness/target/lib/*"),
            *("io.ringstream.harness.bench.Bench", "flood", "--urls", ",".join(cluster.urls)),
            *("--ca", cluster.ca, "--token", cluster.token, "--generator", generator),
            *("--log", args.work / f"batches-{generator}", "--trace", results / f"{generator}.tsv"),
            *options,
            *(of_first if generator == 0 else ()),
        ]
        with (results / f"{generator}.txt").open("w") as output:
            started.append(subprocess.Popen([str(each) for each in command], stdout=output, stderr=subprocess.STDOUT))
    try:
        yield
        failed = [process for process in started if process.wait() != 0]
    finally:
        for process in started:
            process.kill()
    for generator in args.generator:
        print(f"{name}, generator {generator}:", (results / f"{generator}.txt").read_text().splitlines()[-1])
    if failed:
        raise SystemExit(f"A generator failed, or found a wrong answer. See {results}.")


def cut_options(args: argparse.Namespace) -> list[object]:
    small = ["--cut-sensor", LAST_SITE + 1 - args.week, "--cut-sensor-at", moment(args, 0.1)]
    weekly = ["--cut", args.week, "--cut-at", moment(args, 0.2)]
    return [*small, *weekly, "--wait-for-cuts", args.wait_for_cuts] if args.week else []


def moment(args: argparse.Namespace, share: float) -> int:
    """The seconds from the first batch until that share of the day has passed."""
    return int(args.warm_up + share * args.seconds)


def fill(args: argparse.Namespace, cluster: Cluster) -> None:
    """Sends the history in parts, each checked by itself, and then makes the views."""
    rate = args.fill_rate // args.generators
    for day in range(0, HISTORY_DAYS, DAYS_OF_A_PART):
        days = min(DAYS_OF_A_PART, HISTORY_DAYS - day)
        seconds = -(-args.links * days // (HISTORY_DAYS * args.fill_rate))
        part = ("--workload", "history", "--first-day", day, "--days", days)
        with floods(args, cluster, f"fill/{day}", *part, "--rate", rate, "--duration", seconds, "--analysts", 2):
            pass
    brief = ("--workload", "ordinary", "--rate", 1000, "--duration", 1)
    with floods(args, cluster, "fill/views", *brief, "--views", args.views):
        pass


def sleep_until(when: float) -> None:
    time.sleep(max(0, when - time.time()))


def strike_in_turn(args: argparse.Namespace, cluster: Cluster, start: int, strike: Strike) -> None:
    """Spreads the faults over the day from its fourth tenth on, and notes the roles of each victim."""
    times = [start + moment(args, 0.3 + 0.6 * index / len(args.faults)) for index in range(len(args.faults))]
    for when, fault in zip(times, args.faults):
        print(f"At {when} ({time.ctime(when)}): {fault.kind} the {fault.role}", flush=True)
    for when, fault in zip(times, args.faults):
        sleep_until(when - 1)
        while not (players := cluster.players())[fault.role]:
            time.sleep(0.1)
        node = players[fault.role][0]
        what = f"{fault.kind}: " + ", ".join(role for role in ROLES if node in players[role])
        sleep_until(when)
        with (args.work / args.name / "faults.tsv").open("a") as trace:
            print(int(time.time() * 1000), "fault", 0, node, what, sep="\t", file=trace)
        print(f"Now node {node}, {what}", flush=True)
        strike(fault.kind, node)
        if fault.kind == "freeze":
            sleep_until(when + args.seconds / 20)
            print(f"Now node {node}, thaw", flush=True)
            strike("thaw", node)


def run(args: argparse.Namespace, cluster: Cluster, strike: Strike) -> None:
    if (args.work / args.name).exists():
        raise SystemExit(f"{args.work / args.name} has an earlier run. Give this one another --name.")
    start = args.start or int(time.time()) + SECONDS_TO_SET_UP
    options = [
        *("--workload", args.workload, "--start", start, "--duration", args.warm_up + args.seconds),
        *("--rate", args.rate // args.generators, "--connections", args.connections // args.generators),
        *("--analysts", args.analysts // args.generators, "--views", args.views),
        *([] if args.no_watches else ["--watches"]),
    ]
    with floods(args, cluster, args.name, *options, of_first=cut_options(args)):
        if 0 in args.generator:
            strike_in_turn(args, cluster, start, strike)
    report.report_day(report.read_requests((args.work / args.name).glob("*.tsv")), args.warm_up, args.seconds // 10)


def by_commands(args: argparse.Namespace, cluster: Cluster) -> Strike:
    """A fault without a command is left to whoever reads the schedule."""
    hosts = {node["id"]: shlex.quote(urlsplit(node["url"]).hostname) for node in cluster.status()["nodes"]}

    def strike(kind: str, node: int) -> None:
        if command := getattr(args, kind):
            subprocess.run(command.replace("{id}", str(node)).replace("{host}", hosts[node]), shell=True, check=True)

    return strike


def on_this_machine(args: argparse.Namespace) -> None:
    folder = args.work / "cluster"
    if args.work.exists():
        raise SystemExit(f"{args.work} exists. Name a new folder.")

    def local(*words: object) -> None:
        command = [args.ringstream, "local", *words, "--dir", folder]
        subprocess.run([str(each) for each in command], check=True, stdout=subprocess.DEVNULL)

    def listing() -> Any:
        return json.loads((folder / "cluster.json").read_text())

    def strike(kind: str, node: int) -> None:
        victim = next(each for each in listing()["nodes"] if each["id"] == node)
        signals = {"freeze": signal.SIGSTOP, "thaw": signal.SIGCONT, "destroy": signal.SIGKILL}
        os.kill(victim["pid"], signals.get(kind, signal.SIGTERM))
        if kind in ("restart", "destroy"):
            while runs(victim["pid"]):
                time.sleep(0.05)
        if kind == "restart":
            local("restart", "--node", node)
        if kind == "destroy":
            shutil.rmtree(victim["data"])

    local("start", "--tls", "--nodes", args.nodes, "--base-port", args.base_port, "--memory", args.memory)
    try:
        cluster = Cluster([node["url"] for node in listing()["nodes"]], folder / "ca.pem", listing()["token"])
        fill(args, cluster)
        run(args, cluster, strike)
    finally:
        local("stop")


def runs(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("it must be 1 or more")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    def options() -> argparse.ArgumentParser:
        return argparse.ArgumentParser(add_help=False)

    always, machines, history, day = options(), options(), options(), options()
    always.add_argument("--work", type=Path, required=True, help="keeps what was sent, and the results")
    always.add_argument("--generators", type=positive, default=1, help="how many share the load, on all machines")
    always.add_argument("--generator", type=int, nargs="+", help="this machine's, if not all; 0 also cuts and strikes")
    always.add_argument("--views", type=int, default=3, help="each has about 1%% of the links")
    machines.add_argument("--urls", required=True, help="of all nodes, between commas")
    machines.add_argument("--keys", type=Path, required=True, help="the folder that 'ringstream init' made")
    history.add_argument("--links", type=positive, default=16_000_000_000, help="of the whole history")
    history.add_argument("--fill-rate", type=positive, default=6_000_000, help="the most links a second")
    day.add_argument("--name", default="day", help="of the folder for this run's results")
    day.add_argument("--start", type=int, help="seconds since 1970, and the same on all load machines")
    day.add_argument("--week", type=int, choices=range(4), default=1, help="1 to 3 in turn, or 0 for no cuts")
    day.add_argument("--wait-for-cuts", type=int, default=3_600, help="at most so many seconds after the day")
    day.add_argument("--workload", choices=("scan", "ordinary", "mixed"), default="scan", help="of the day")
    day.add_argument("--rate", type=positive, default=900_000, help="links a second")
    day.add_argument("--warm-up", type=int, default=60, help="seconds before the day, at its rate")
    day.add_argument("--seconds", type=positive, default=600, help="the length of the day, 10 or more")
    day.add_argument("--connections", type=int, default=40_000, help="of all senders")
    day.add_argument("--analysts", type=positive, default=60, help="each pauses for 0.1 s between questions")
    day.add_argument("--no-watches", action="store_true", help="otherwise each generator sets two")
    usual = [Fault("restart", "home"), Fault("freeze", "builder"), Fault("destroy", "head")]
    day.add_argument("--faults", type=Fault.parse, nargs="*", default=usual, metavar="KIND:ROLE", help="in order")

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str, *parents: argparse.ArgumentParser) -> argparse.ArgumentParser:
        shows_defaults = argparse.ArgumentDefaultsHelpFormatter
        return commands.add_parser(name, help=summary, parents=[always, *parents], formatter_class=shows_defaults)

    command("fill", "send the history to an empty cluster", machines, history)
    remote = command("run", "run the day on a filled cluster", machines, day)
    for kind in (*KINDS, "thaw"):
        remote.add_argument(f"--{kind}", metavar="COMMAND", help="does that to the node {id} on {host}")
    local = command("local", "start nodes here, fill them, and run the day", history, day)
    local.add_argument("--nodes", type=positive, default=5, help="five outlast all three faults")
    local.add_argument("--memory", default="2g", help="of each")
    local.add_argument("--base-port", type=positive, default=7400, help="the first of two ports a node")
    local.add_argument("--ringstream", type=Path, default=ROOT / "bin/ringstream", help="the command")

    args = parser.parse_args()
    args.generator = args.generator or list(range(args.generators))
    if not set(args.generator) <= set(range(args.generators)):
        parser.error("--generator counts from 0, and must be below --generators")
    if args.command != "fill" and (args.seconds < 10 or args.analysts < args.generators):
        parser.error("the day needs 10 seconds, and an analyst for each generator")
    return args


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    if args.command == "local":
        on_this_machine(args)
        return
    cluster = Cluster(args.urls.split(","), args.keys / "ca.pem", (args.keys / "admin-token").read_text().strip())
    if args.command == "fill":
        fill(args, cluster)
    else:
        run(args, cluster, by_commands(args, cluster))


if __name__ == "__main__":
    main()

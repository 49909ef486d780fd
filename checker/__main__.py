"""Records what clients send and get back while nodes fail, and checks the record against the promises."""

import argparse
import os
import random
import sys
import threading
import time
import traceback
from pathlib import Path

import changes
import selftest
import verdict
from administration import Jobs, Watches, intrude
from client import Client, GaveUp
from faults import FAULTS, Faults, LocalCluster, demand, is_healthy
from workload import HUBS, Workload, time_window

PRODUCERS, ANALYSTS = 16, 8


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster on this machine, inject faults, and check")
    remote = commands.add_parser("remote", help="check a new, empty cluster while you inject faults")
    check = commands.add_parser("check", help="check the record of an earlier run again")
    commands.add_parser("self-test", help="show that wrong records are caught")
    for command in (local, remote, check):
        command.add_argument("--dir", type=Path, required=True, help="the folder for the record")
        command.add_argument("--processes", type=int, default=4, help="how many check the answers")
    for command in (local, remote):
        command.add_argument("--seconds", type=int, default=300, help="how long faults go on")
        command.add_argument("--rate", type=int, default=30_000, help="links a second, of all copies together")
        command.add_argument("--copies", type=int, default=20, help="how many equal copies the graph consists of")
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--timeout", type=int, default=120, help="the seconds that a recovery may take")
    local.add_argument("--nodes", type=int, default=5)
    local.add_argument("--base-port", type=int, default=7400)
    local.add_argument("--forest-memory", default="4m")
    local.add_argument("--faults", default=",".join(FAULTS), help="each runs at least once; default: %(default)s")
    local.add_argument("--upgrade-from", metavar="LAUNCHER", help="begin with this bin/ringstream of version 0.1")
    remote.add_argument("--urls", required=True, help="of all nodes, with commas; the token is $RINGSTREAM_TOKEN")
    remote.add_argument("--ca", help="the authority's certificate, for TLS")
    remote.add_argument("--webhook", metavar="HOST:PORT", help="an address of this machine that the nodes can reach")
    remote.add_argument("--burst-at", type=int, metavar="SECOND", help="send five times as fast for 30 s from then")
    return parser.parse_args()


def spawn(client, task, *arguments):
    def guarded():
        try:
            task(*arguments)
        except GaveUp:
            pass
        except Exception:
            client.note("error", detail=traceback.format_exc())

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def record(client, options, webhook_address, disturb):
    """Runs the clients while `disturb` does, lets them finish, and ends with a cut and questions to every node."""
    def rng(purpose):
        return random.Random(f"{options.seed}/{purpose}")

    def finish(what, threads):
        """Jobs read every link, so they get a second more for each 50,000."""
        timeout = options.timeout + options.rate * client.now() / 50_000
        return demand(client, what, timeout, lambda: not any(thread.is_alive() for thread in threads))

    def last_questions():
        jobs.last_cut()
        for node in range(len(client.urls)):
            client.insist("question", "GET", "/v1/summary", node=node)
        workload.read_pages("members", {"entity": HUBS[0], "limit": 10_000}, None, client.insist, most=1000)
        sample = ["and", ["sensor", "s-0"], time_window(rng("sample"), 1 / options.copies)]
        workload.read_pages("links", {"limit": 10_000, "muted": "true"}, sample, client.insist, most=1000)
        time.sleep(5)
        watches.read_all()
        client.insist("status", "GET", "/v1/status")

    client.note("run", copies=options.copies, timeout=options.timeout, unix_time=time.time())
    workload = Workload(client, options.copies)
    jobs, watches = Jobs(workload, rng("jobs")), Watches(workload, rng("watches"), webhook_address)
    threads = [spawn(client, jobs.run), spawn(client, watches.run), spawn(client, intrude, workload, rng("intruder"))]
    threads += [spawn(client, workload.send, rng(f"p{n}"), f"p{n}", options.rate / PRODUCERS) for n in range(PRODUCERS)]
    threads += [spawn(client, workload.ask, rng(f"a{n}")) for n in range(ANALYSTS)]
    threads += [spawn(client, workload.send_beacons, rng("beacons")), spawn(client, jobs.follow_purges)]
    threads += [spawn(client, changes.follow, workload, rng(f"changes{n}")) for n in range(2)]
    for node in range(len(client.urls)):
        threads += [spawn(client, workload.probe, rng(f"probe{node}"), node), spawn(client, workload.monitor, node)]
    spawn(client, disturb, workload, rng("faults")).join()
    workload.stopping.set()
    client.note("load_ends")
    if (finish("every batch and job ends", threads)
            and demand(client, "healthy at the end", options.timeout, lambda: is_healthy(client))
            and finish("a last cut is purged, and every node answers", [spawn(client, last_questions)])):
        client.note("end")
    client.close()


def run_local(options, path):
    cluster = LocalCluster(options.dir / "cluster", options)

    def disturb(workload, rng):
        faults = Faults(cluster, workload, rng, options.timeout)
        time.sleep(20)
        if options.upgrade_from and not faults.inject("upgrade"):
            return
        kinds, injected = options.faults.split(","), 0
        rng.shuffle(kinds)
        while injected < len(kinds) or workload.client.now() < options.seconds:
            time.sleep(rng.uniform(2, 6))
            if not faults.inject(kinds[injected % len(kinds)]):
                return
            injected += 1

    try:
        cluster.start()
        description = cluster.description()
        client = Client(path, [node["url"] for node in description["nodes"]], description["token"])
        client.legacy = bool(options.upgrade_from)
        record(client, options, ("127.0.0.1", 0), disturb)
    finally:
        cluster.stop()


def run_remote(options, path):
    def wait(workload, _):
        while client.now() < options.seconds:
            workload.speed = 5 if options.burst_at and 0 <= client.now() - options.burst_at < 30 else 1
            time.sleep(0.2)

    client = Client(path, options.urls.split(","), os.environ["RINGSTREAM_TOKEN"], options.ca)
    host, _, port = (options.webhook or "").rpartition(":")
    record(client, options, host and (host, int(port)), wait)


def main():
    options = parse_arguments()
    if options.command == "self-test":
        return selftest.run()
    path = options.dir / "record.ndjson"
    if options.command != "check":
        options.dir.mkdir(parents=True)
        (run_local if options.command == "local" else run_remote)(options, path)
    findings = verdict.judge(verdict.load(path), options.processes)
    findings.show()
    return 1 if findings.broken else 0


sys.exit(main())

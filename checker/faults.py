"""A cluster on this machine, and the faults that it is put through. Each begins on a healthy cluster."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parent.parent / "bin" / "ringstream"
FAULTS = ["kill:builder", "kill", "pause", "wipe", "old_disk", "loss_and_restart", "stutter", "kill_all",
          "old_disk_and_restart", "kill_during_repair", "pause_for_a_cut", "burst"]
STRIKE_ALL = ["loss_and_restart", "kill_all", "old_disk_and_restart", "upgrade"]
ROLES = ["head", "builder", "next_builder", "control_leader", "any"]
STRIKE_AT_A_SWITCH = ["kill", "pause", "wipe", "kill_all", "loss_and_restart"]


class LocalCluster:
    def __init__(self, folder, options):
        self.folder, self.options = folder, options
        self.launcher = options.upgrade_from or LAUNCHER

    def start(self):
        self._local("start", "--nodes", self.options.nodes, "--memory", "1g", "--base-port", self.options.base_port,
                    "--forest-memory", self.options.forest_memory)

    def stop(self):
        self._local("stop")

    def restart(self, *nodes):
        for process in [subprocess.Popen(self._command("restart", "--node", node), stdout=subprocess.DEVNULL)
                        for node in nodes]:
            if process.wait():
                raise RuntimeError(f"failed: {process.args}")

    def description(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def data(self, node):
        return Path(self.description()["nodes"][node]["data"])

    def signal(self, node, number):
        """Raises an error if the node has already stopped by itself."""
        pid = self.description()["nodes"][node]["pid"]
        if not is_running(pid):
            raise RuntimeError(f"node {node} has stopped by itself")
        os.kill(pid, number)
        return pid

    def kill(self, *nodes):
        for pid in [self.signal(node, signal.SIGKILL) for node in nodes]:
            while is_running(pid):
                time.sleep(0.02)

    def _command(self, verb, *arguments):
        return [str(word) for word in (self.launcher, "local", verb, "--dir", self.folder, *arguments)]

    def _local(self, *arguments):
        subprocess.run(self._command(*arguments), check=True, stdout=subprocess.DEVNULL)


def is_running(pid):
    try:
        is_zombie = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
        return not is_zombie or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def demand(client, what, timeout, condition):
    """Waits for a condition, and records whether it came."""
    began = client.now()
    while not (met := condition()) and client.now() < began + timeout:
        time.sleep(0.3)
    client.note("demand", what=what, met=bool(met), seconds=client.now() - began)
    print(f"{client.now():6.1f}   {what}: {'after' if met else 'NOT within'} {client.now() - began:.1f} s", flush=True)
    return met


def is_healthy(client):
    replies = (client.call("status", "GET", "/v1/status", node=node) for node in range(len(client.urls)))
    return all(event["status"] == 200 and event["reply"]["whole"] for event in replies)


class Faults:
    def __init__(self, cluster, workload, rng, timeout):
        self.cluster, self.workload, self.client = cluster, workload, workload.client
        self.rng, self.timeout = rng, timeout
        self.everyone = range(len(self.client.urls))

    def inject(self, fault):
        """Takes a fault's name, with or without `:ROLE`. Returns whether the cluster became healthy again."""
        fault, _, role = fault.partition(":")
        if not role and fault in STRIKE_AT_A_SWITCH:
            self.workload.job_takes_effect.clear()
            self.workload.job_takes_effect.wait(15)
        role = role or self.rng.choice(ROLES)
        node = self._holder(role)
        struck = list(self.everyone) if fault in STRIKE_ALL else [node]
        print(f"{self.client.now():6.1f} {fault}, node {node} ({role})", flush=True)
        began = self.client.note("fault_begins", fault=fault, node=node, role=role)["at"]
        getattr(self, "_" + fault)(node)
        healthy = demand(self.client, f"healthy after {fault}", self.timeout, lambda: is_healthy(self.client))
        self.client.note("fault", fault=fault, nodes=struck, began=began)
        return healthy

    def _holder(self, role):
        status = self.client.call("status", "GET", "/v1/status")["reply"] or {}
        holders = {"control_leader": status.get("control_leader")}
        for generation in status.get("generations", []):
            builder = next((stage["host"] for stage in generation["stages"] if not stage["sealed"]), None)
            holders["next_builder"] = builder
            if generation["serving"]:
                holders.update(head=generation.get("head"), builder=builder)
        return self.rng.choice(self.everyone) if holders.get(role) is None else holders[role]

    def _demand_service(self, absent):
        """Demands a fresh answer that includes links acknowledged since the fault."""
        others, first = [node for node in self.everyone if node != absent], []

        def serves():
            event = self.client.call("question", "GET", "/v1/summary", node=self.rng.choice(others))
            if event["status"] != 200:
                return False
            first.append(event["reply"]["watermark"])
            return self.workload.highest_watermark > first[0]

        without = "" if absent is None else f" without node {absent}"
        demand(self.client, "links and fresh answers" + without, self.timeout, serves)

    @contextmanager
    def _absence(self, node):
        since = self.client.now()
        yield
        self.client.note("absence", node=node, since=since)

    def _kill(self, node):
        self.cluster.kill(node)
        with self._absence(node):
            self._demand_service(node)
            time.sleep(self.rng.random() * 4)
        self.cluster.restart(node)

    def _pause(self, node):
        self.cluster.signal(node, signal.SIGSTOP)
        with self._absence(node):
            time.sleep(self.rng.uniform(2, 8))
            self._demand_service(node)
        self.cluster.signal(node, signal.SIGCONT)

    def _pause_for_a_cut(self, node):
        """Lasts until a cut has taken effect without the node, or for 45 s."""
        self.cluster.signal(node, signal.SIGSTOP)
        with self._absence(node):
            self._demand_service(node)
            before, deadline = self.workload.last_done_cut, self.client.now() + 45
            while self.workload.last_done_cut == before and self.client.now() < deadline:
                time.sleep(0.2)
            time.sleep(4)
        self.cluster.signal(node, signal.SIGCONT)

    def _wipe(self, node):
        self.cluster.kill(node)
        shutil.rmtree(self.cluster.data(node))
        self.cluster.restart(node)

    def _kill_during_repair(self, node):
        self._wipe(node)
        time.sleep(self.rng.uniform(2, 6))
        other = self.rng.choice([other for other in self.everyone if other != node])
        self.cluster.kill(other)
        self.cluster.restart(other)

    def _burst(self, _):
        self.workload.speed = 5
        time.sleep(15)
        self.workload.speed = 1

    def _long_loss(self, node):
        """Outlasts the default `replace-after`, so that the node's replicas are made elsewhere."""
        self.cluster.kill(node)
        with self._absence(node):
            self._demand_service(node)
            time.sleep(140)
        self.cluster.restart(node)

    def _old_disk(self, node):
        self._roll_back(node, [node])

    def _old_disk_and_restart(self, node):
        self._roll_back(node, self.everyone)

    def _roll_back(self, node, restarted):
        data, copy = self.cluster.data(node), self.cluster.folder / "old-disk"
        self.cluster.signal(node, signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(data, copy)
        self.cluster.signal(node, signal.SIGCONT)
        time.sleep(10)
        demand(self.client, "healthy before the old disk returns", self.timeout, lambda: is_healthy(self.client))
        self.cluster.kill(*restarted)
        shutil.rmtree(data)
        copy.rename(data)
        self.cluster.restart(*restarted)

    def _loss_and_restart(self, node):
        self.cluster.kill(*self.everyone)
        shutil.rmtree(self.cluster.data(node))
        self.cluster.restart(*(other for other in self.everyone if other != node))
        self._demand_service(node)
        self.cluster.restart(node)

    def _stutter(self, node):
        for _ in range(40):
            self.cluster.signal(node, signal.SIGSTOP)
            time.sleep(0.4)
            self.cluster.signal(node, signal.SIGCONT)
            time.sleep(0.1)
        self._demand_service(node)

    def _kill_all(self, _):
        self.cluster.kill(*self.everyone)
        self.cluster.restart(*self.everyone)
        self._demand_service(None)

    def _upgrade(self, _):
        self.cluster.stop()
        self.cluster.launcher = LAUNCHER
        self.client.legacy = False
        self.cluster.start()

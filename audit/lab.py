"""A secured cluster on test hosts, inside namespaces that end with this process and take everything in them along."""
import itertools
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import copy_count
from api import Transport
from machine import CLIENTS_ADDRESS, HTTP_PORT, OPERATORS_ADDRESS, ZOOKEEPER_PORT, Machine, sh
from record import now

PATIENCE_SECONDS = 120


class Stuck(Exception):
    """The cluster does not recover, so no further fault would be within the fault model."""


def enter_namespaces():
    """Starts this program again with a network, mounts and process ids of its own, unless that has been done."""
    if os.getpid() != 1:
        if os.geteuid():
            sys.exit("The audit's test hosts need root, for network namespaces and loop devices.")
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    os.makedirs("/run/netns", exist_ok=True)
    for private in "/run/netns", "/dev/shm":
        sh("mount -t tmpfs none", private)
    # A bridge with no address of its own would take a port's, and change it when that machine is unplugged.
    wire = "link add wire address 02:00:00:00:00:01 up type bridge\n"
    wire += "".join(f"address add {address}/24 dev wire\n" for address in (CLIENTS_ADDRESS, OPERATORS_ADDRESS))
    sh("ip -batch -", stdin="link set lo up\n" + wire)


class Lab:
    def __init__(self, cutcheck, folder, record, size, keepers, zones, flags):
        self.cutcheck, self.folder, self.record = cutcheck, folder, record
        self.credentials, self.shim = folder / "credentials", folder / "shim.so"
        self.environment = {"CUTCHECK_JAVA_OPTS": "-Xmx1g -XX:ActiveProcessorCount=2 -XX:+UseSerialGC -XX:TieredStopAtLevel=1"}
        sh("cc -O2 -shared -fPIC -o", self.shim, Path(__file__).with_name("shim.c"), "-ldl")
        subprocess.run([cutcheck, "cluster", "credentials", "--dir", self.credentials], check=True, capture_output=True)
        self.transport = Transport(self.credentials, source_address=OPERATORS_ADDRESS)
        self._numbers = itertools.count(size)
        self.machines = [Machine(self, number, number < keepers, zones and f"z{number % zones}") for number in range(size)]
        self.workers = []
        self.urls = [machine.url for machine in self.machines]
        self.flags, self.strict = list(flags), False
        self._closed = threading.Event()
        self._supervisor = threading.Thread(target=self._supervise, daemon=True)

    def __enter__(self):
        self.record.write(op="lab", end=now(), machines=len(self.machines), keepers=len(self.zookeeper_servers()))
        for machine in self.machines:
            machine.start()
        self._supervisor.start()
        return self

    def __exit__(self, *failure):
        self._closed.set()
        self._supervisor.join()
        for machine in self.machines + self.workers:
            machine.stop()

    def add_workers(self, count, flags=()):
        for _ in range(count):
            worker = Machine(self, self.next_number(), False, None)
            worker.command = lambda worker: [
                self.cutcheck, "worker", "--name", worker.name, "--server", ",".join(self.urls), "--scratch", worker.data, "--cores", "1",
                "--checkpoint-every", "1s", "--cacert", self.credentials / "ca.pem", "--token-file", self.credentials / "worker.token", *flags]
            worker.start()
            self.workers.append(worker)

    def command(self, machine):
        keepers = ",".join(f"{server.address}:{ZOOKEEPER_PORT}" for server in self.zookeeper_servers())
        options = f"--id {machine.name} --host {machine.address} --port {HTTP_PORT} --keepers {keepers} --keeper-port {ZOOKEEPER_PORT}"
        options += " --cores 1 --checkpoint-every 1s" + (f" --zone {machine.zone}" if machine.zone else "")
        return [self.cutcheck, "node", "--data", machine.data, "--credentials", self.credentials, *options.split(), *self.flags]

    def _supervise(self):
        while not self._closed.wait(1):
            for machine in self.machines + self.workers:
                if (code := machine.revive()) is not None:
                    self.record.write(op="exit", end=now(), machine=machine.name, code=code)

    def zookeeper_servers(self):
        return [machine for machine in self.machines if machine.runs_zookeeper]

    def others(self, *these):
        return [machine for machine in self.machines if machine not in these]

    def leader(self):
        """The ZooKeeper leader, or any of the servers during an election."""
        for server in self.zookeeper_servers():
            status, _, body = self.transport.send(server.url, "GET", "/v1/cluster", timeout=5)
            leaders = [node["id"] for node in json.loads(body)["nodes"] if node.get("leader")] if status == 200 else []
            for machine in self.zookeeper_servers():
                if machine.name in leaders:
                    return machine
        return self.zookeeper_servers()[0]

    def next_number(self):
        return next(self._numbers)

    def cluster_command(self, machine, urls, *arguments, patience_seconds=PATIENCE_SECONDS):
        """The exit code of a `cutcheck cluster` command that is run on this machine. One that exits with 4 is to be repeated."""
        access = ["--server", ",".join(urls), "--cacert", self.credentials / "ca.pem", "--token-file", self.credentials / "admin.token"]
        deadline = now() + patience_seconds
        while True:
            done = machine.run("timeout", "600", self.cutcheck, "cluster", *arguments, *access)
            self.record.write(op="command", end=now(), command=arguments[0], exit=done.returncode, said=(done.stdout + done.stderr)[-600:])
            if done.returncode != 4 or now() >= deadline:
                return done.returncode
            time.sleep(0.3)

    def replace(self, gone):
        """A new machine, with another name and address, takes the place of one that is gone for good."""
        new, place = Machine(self, self.next_number(), gone.runs_zookeeper, gone.zone), self.machines.index(gone)
        self.machines[place], self.urls[place] = new, new.url
        new.flags = [f"--replace-keeper={gone.address}:{ZOOKEEPER_PORT}"] if gone.runs_zookeeper else []
        new.start()
        self.await_ready([new])
        new.flags = []

    def found(self):
        """For the first start, and no later one."""
        if self.cluster_command(self.machines[0], self.urls[:1], "init") != 0:
            raise Stuck
        self.await_ready()

    def await_ready(self, machines=None, probe="/readyz", or_saying=None):
        start = now()
        for machine in machines or self.machines:
            while (answer := self.transport.send(machine.url, "GET", probe, timeout=3))[0] != 200:
                if or_saying and or_saying in answer[2]:
                    break
                if now() > start + PATIENCE_SECONDS:
                    self.record.write(op="stuck", start=start, end=now(), machine=machine.name, answer=answer[2].decode())
                    raise Stuck
                time.sleep(0.25)

    def copies(self, uploads, machines=None, in_use=False):
        """For each run, the names of the machines whose disks have a good copy."""
        disks = {machine.name: machine.contents(in_use) for machine in machines or self.machines}
        return {run: {name for name, disk in disks.items() if not disk.isdisjoint(tars)} for run, tars in uploads.items()}

    def short_runs(self, uploads, wanted, machines):
        return copy_count.short_runs(machines or self.machines, uploads.items(), wanted, self.strict)

    def census(self, uploads, wanted, when, machines=None, patience_seconds=PATIENCE_SECONDS):
        """Looks at the disks until each of these runs has `wanted` good copies, and records how long that took."""
        start = now()
        while True:
            short = self.short_runs(uploads, wanted, machines)
            if not short or now() >= start + patience_seconds:
                break
            time.sleep(0.5)
        self.record.write(op="census", start=start, end=now(), when=when, wanted=wanted, runs=len(uploads), short=short[:50])
        if short:
            raise Stuck

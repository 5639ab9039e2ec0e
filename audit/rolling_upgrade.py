"""Upgrades a cluster under load, by the recipe of docs/operations.md, to a version that raises the format level."""
import argparse
import contextlib
import signal
import sys
import tempfile
import time
from pathlib import Path

import ceph
import clients
import corpus
import figures
import hook_receiver
import lab
import next_version
import teams
from api import Api, Transport
from faults import stop_at_once
from history import History
from machine import Machine
from record import Record, now
from recovery_faults import RecoveryFaults

REFUSAL = b"format level"
REFUSED_SECONDS = 15

# The upgrade itself is in two parts, which can't be left out.
STEPS = """one_node_tried_and_taken_back all_but_one_upgraded newer_nodes_killed_in_turn older_node_paused last_node_upgraded
older_node_returns older_keeper_returns all_taken_back blank_keeper catalog_lost""".split()
MISHAPS = [step for step in STEPS if not step.endswith("_upgraded")]


class MixedLab(lab.Lab):
    def __init__(self, *arguments: object):
        super().__init__(*arguments)
        self.launchers = dict.fromkeys(self.machines, self.cutcheck)

    def command(self, machine: Machine) -> list[object]:
        return [self.launchers[machine], *super().command(machine)[1:]]


class MixedCephLab(MixedLab, ceph.CephLab):
    pass


class Upgrade(RecoveryFaults):
    def __init__(self, hosts: MixedLab, load: clients.Clients, seed: int, newer: Path):
        super().__init__(hosts, load, seed)
        self._older, self._newer = hosts.cutcheck, newer

    def carry_out(self, steps: list[str]) -> None:
        self._survey()
        for step in steps:
            self._inject(step, self.lab.machines[-1])
            self._survey()

    def _survey(self) -> None:
        """Records the catalog's formats, after a write that could have used the new one."""
        self._await_upload()
        start = now()
        while (answer := self._backup())[0] != 200:
            if now() > start + lab.PATIENCE_SECONDS:
                self.lab.record.write(op="stuck", start=start, end=now(), machine="any", answer=answer[2].decode())
                raise lab.Stuck
            time.sleep(0.3)
        older = [machine.name for machine in self.lab.machines if self.lab.launchers[machine] == self._older]
        formats = next_version.formats_in(answer[2])
        self.lab.record.write(op="formats", start=start, end=now(), older=older, **formats)

    def _backup(self) -> tuple[int, object, bytes]:
        return Transport(self.lab.credentials, "admin").send(self._any_url(), "GET", "/v1/cluster/backup")

    def _restart(self, machine: Machine, cutcheck: Path) -> None:
        start = now()
        machine.stop(signal.SIGTERM)
        self.lab.record.write(op="graceful_stop", start=start, end=now(), machine=machine.name, code=machine.process.returncode)
        self.lab.launchers[machine] = cutcheck
        machine.start()

    def _roll(self, machine: Machine, cutcheck: Path) -> None:
        self.clients.upload_new(machine.url, self.rng, self.operator, "large")
        with self._down(machine, "restarted with another version"):
            self._restart(machine, cutcheck)
            self.lab.await_ready([machine], "/readyz?warm=true")
        self._upload_to_each()
        self._survey()

    def _watch_refusals(self, machines: list[Machine]) -> None:
        self.lab.await_ready(machines, or_saying=REFUSAL)
        time.sleep(REFUSED_SECONDS)
        for machine in machines:
            for method, path in ("GET", "/readyz"), ("GET", "/v1/runs"), ("DELETE", "/v1/runs/none"):
                status, _, body = self.lab.transport.send(machine.url, method, path, timeout=60)
                self.lab.record.write(op="older_node", end=now(), machine=machine.name, path=path, status=status, said=body[:300].decode(errors="replace"))

    def _take_back(self, machine: Machine) -> None:
        with self._tolerating([machine], "one node was too old"), self._down(machine, "too old"):
            self._restart(machine, self._older)
            self._watch_refusals([machine])
        self._roll(machine, self._newer)

    def one_node_tried_and_taken_back(self, _: Machine) -> None:
        machine = self.rng.choice(self.lab.zookeeper_servers())
        self._roll(machine, self._newer)
        self._wait()
        self._roll(machine, self._older)

    def all_but_one_upgraded(self, last: Machine) -> None:
        for machine in self.rng.sample(self.lab.others(last), len(self.lab.machines) - 1):
            self._roll(machine, self._newer)

    def newer_nodes_killed_in_turn(self, _: Machine) -> None:
        for machine in self.lab.zookeeper_servers():
            self.kill(machine)
            self.lab.await_ready([machine])
            self._upload_to_each()

    def older_node_paused(self, last: Machine) -> None:
        """For longer than its session. It must come back by itself, as after any pause."""
        with self._down(last, "paused"):
            last.pause()
            self._outlast_repair()
        last.resume()
        self.lab.await_ready([last], or_saying=REFUSAL)

    def last_node_upgraded(self, last: Machine) -> None:
        self._roll(last, self._newer)
        self._wait()

    def older_node_returns(self, last: Machine) -> None:
        self._take_back(last)

    def older_keeper_returns(self, _: Machine) -> None:
        self._take_back(self.rng.choice(self.lab.zookeeper_servers()))

    def all_taken_back(self, _: Machine) -> None:
        """The older version must not serve, even if its operator forces a rebuild, and must leave all as it was."""
        self._start_all(self._older)
        with self._recording("outage", why="every node was too old"):
            self._watch_refusals(self.lab.machines)
            for flags in [], ["--force"]:
                code = self.lab.cluster_command(self.lab.machines[0], self.lab.urls, "rebuild", *flags, patience_seconds=0)
                self.lab.record.write(op="older_rebuild", end=now(), flags=flags, exit=code)
        self._start_all(self._newer)
        self.lab.await_ready()

    def _start_all(self, cutcheck: Path) -> None:
        stop_at_once(self.lab.machines)
        for machine in self.lab.machines:
            self.lab.launchers[machine] = cutcheck
            machine.start()

    def blank_keeper(self, _: Machine) -> None:
        """It replays blocks of both levels."""
        self.empty_disk(self.rng.choice(self.lab.zookeeper_servers()))
        self.lab.await_ready()
        self.restore("after a disk came back empty, old or damaged")


def run(options: argparse.Namespace) -> bool:
    lab.enter_namespaces()
    folder = options.dir or Path(tempfile.mkdtemp(prefix="upgrade-"))
    print("The record and the nodes' logs go to", folder, "\nTo repeat:", "python3", *sys.argv, flush=True)
    folder.mkdir(parents=True, exist_ok=not options.dir)
    older, newer = options.cutcheck, next_version.build(options.cutcheck, folder / "next")
    corpus.prepare(options.cutcheck, folder / "corpus", options.seed, short=False)
    runs, log = corpus.Corpus(folder / "corpus"), Record(folder / "record.jsonl")
    with (MixedCephLab if options.ceph else MixedLab)(older, folder, log, options.nodes or 5, 3, 0, []) as hosts:
        hosts.strict = True
        log.write(op="strict", end=now())
        api = Api(Transport(hosts.credentials), runs, log)
        load = clients.Clients(api, hosts.urls, options.seed, options.cutcheck, options.pace, True)
        admin = Api(Transport(hosts.credentials, "admin"), runs, log)
        team, hook = teams.Teams(api, admin, hosts.urls, options.seed, load._retry), hook_receiver.HookReceiver(admin, hosts.urls)
        with contextlib.suppress(lab.Stuck):
            hosts.found()
            if options.teams:
                hook.start()
                load.further = team.workloads()
            operator = Upgrade(hosts, load, options.seed, newer)
            with load:
                time.sleep(15)
                operator.carry_out([step for step in STEPS if step not in options.without])
            operator.restore("after the last fault")
        clients.close(api, hosts.urls, History(log.entries(), runs.samples), options.patience)
        if options.teams:
            team.close()
            hook.await_deliveries()
    kept = figures.report([History(log.entries(), runs.samples)], timed=True)
    for machine in hosts.machines if kept else ():
        machine.scrap()
    return kept

"""Faults of the catalog's archive and its holders, after so many writes that snapshots have taken the place of the blocks."""
import contextlib
import hashlib
import json
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from corpus import member
from faults import stop_at_once
from judge import Entry
from lab import PATIENCE_SECONDS
from machine import Machine
from record import now
from recovery_faults import RecoveryFaults

RUNS_A_CALL, CALLS_A_BATCH = 300, 4
GROWTH_SECONDS = 300


def _position(file: Path) -> int:
    """That of a snapshot, or of the first block in a file of the log."""
    return int(file.name.split("-")[1])


def _snapshots(machine: Machine) -> list[Path]:
    return sorted(machine.data.glob("archive/snapshots/*.snapshot"), key=_position)


def _log_files(machine: Machine) -> list[Path]:
    return sorted(machine.data.glob("archive/log/*.log"), key=_position)


def _holders(machines: list[Machine]) -> dict[Machine, str]:
    """Those that have the newest snapshot, each with the hash of its copy."""
    files = [(machine, file) for machine in machines for file in _snapshots(machine)]
    newest, found = max((_position(file) for _, file in files), default=0), {}
    for machine, file in files:
        with contextlib.suppress(FileNotFoundError):
            if _position(file) == newest:
                found[machine] = hashlib.sha256(file.read_bytes()).hexdigest()
    return found


def _is_former_holder(machine: Machine) -> bool:
    """It keeps just its last file of the log, to refuse earlier slots. If it leads, it has later snapshots all the same."""
    files, snapshots = _log_files(machine), _snapshots(machine)
    with contextlib.suppress(FileNotFoundError):
        return len(files) == 1 and all(files[0].stat().st_mtime < snapshot.stat().st_mtime for snapshot in snapshots)
    return False


class ArchiveFaults(RecoveryFaults):
    def _ballast(self, machines: list[Machine], enough: Callable[[], bool] = lambda: False) -> str:
        """A large batch of runs with long tags, which is to be deleted: the log grows, and the rows don't."""
        batch, runs = f"ballast-{self.rng.randbytes(6).hex()}", 0
        while runs < RUNS_A_CALL * CALLS_A_BATCH and not (runs and enough()):
            body = b""
            for number in range(runs, runs := runs + RUNS_A_CALL):
                manifest = {"processes": {"a": 1}, "tags": {"noise": self.rng.randbytes(500).hex()}}
                body += member(f"{batch}-{number}/manifest.json", json.dumps(manifest).encode()) + member(f"{batch}-{number}/a.jsonl", b'{"label":"x"}\n')

            def is_stored(entry: Entry) -> bool:
                return entry["status"] == 200 and all(run["status"] in (200, 201) for run in entry["reply"]["runs"])

            self._persist(lambda url: self.operator.call("ballast", url, "POST", f"/v1/batches/{batch}/runs", body + bytes(1024)), is_stored, machines)
        self.lab.record.write(op="large_batch", end=now(), batch=batch, runs=runs)
        return batch

    def _view(self, url: str, batch: str) -> Entry:
        return self.operator.call("count_large_batch", url, "GET", f"/v1/runs?batch={batch}&limit=1", batch=batch)

    def _delete(self, batch: str, machines: list[Machine]) -> None:
        """Its runs are counted before, meanwhile and afterwards."""
        def delete(url: str) -> Entry:
            return self.operator.call("delete_large_batch", url, "DELETE", f"/v1/batches/{batch}", batch=batch)

        self._persist(lambda url: self._view(url, batch), machines=machines)
        with ThreadPoolExecutor(1) as pool:
            deletion = pool.submit(self._persist, delete, machines=machines)
            while not deletion.done():
                self._view(self.rng.choice(machines).url, batch)
                time.sleep(0.05)
        deletion.result()
        self._persist(lambda url: self._view(url, batch), machines=machines)

    def _outgrow(self, *away: Machine) -> None:
        """Writes until no holder has the blocks of today's position any more."""
        machines, start = self.lab.others(*away), now()
        position = int(json.loads(self._get("/v1/cluster/position", machines[0].url))["position"])

        def is_trimmed() -> bool:
            firsts = [_position(file) for machine in _holders(machines) if not _is_former_holder(machine) for file in _log_files(machine)[:1]]
            return len(firsts) >= min(3, len(machines)) and min(firsts) > position + 1

        while not is_trimmed() and now() < start + GROWTH_SECONDS:
            self._delete(self._ballast(machines, is_trimmed), machines)
        self.lab.record.write(op="growth", start=start, end=now(), position=position, trimmed=now() < start + GROWTH_SECONDS)

    def _any_holder(self) -> Machine:
        if not _holders(self.lab.machines):
            self._outgrow()
        return self.rng.choice(list(self._await_holders("before a fault of one")))

    def _await_holders(self, when: str, *away: Machine) -> dict[Machine, str]:
        start = now()
        while not (len(holders := _holders(self.lab.others(*away))) >= 3 and len(set(holders.values())) == 1) and now() < start + PATIENCE_SECONDS:
            time.sleep(1)
        self.lab.record.write(op="holders", start=start, end=now(), when=when, copies={machine.name: digest for machine, digest in holders.items()})
        return holders

    def _recover(self, when: str) -> None:
        self.lab.await_ready()
        self._await_holders(when)
        self.restore(when)

    def keeper_misses_snapshots(self, _: Machine) -> None:
        """It is down until the blocks that it lacks are gone. Then the leader dies, so that it is needed."""
        keeper = self.rng.choice(self.lab.zookeeper_servers())
        keeper.stop()
        self._outgrow(keeper)
        keeper.start()
        self._recover("after a keeper had missed snapshots")
        self.kill_leader(None)

    def blank_keepers_in_turn(self, _: Machine) -> None:
        """In the end no keeper has rows that it did not fetch."""
        self._outgrow()
        for keeper in self.lab.zookeeper_servers():
            self.empty_disk(keeper)
            self._recover("after a keeper came back blank")

    def holder_with_old_disk(self, _: Machine) -> None:
        holder = self._any_holder()
        holder.copy_disk()
        self._outgrow()
        stop_at_once(self.lab.machines)
        holder.replace_disk(with_old_copy=True)
        for machine in self.lab.machines:
            machine.start()
        self._recover("after a holder came back old")

    def holder_gone(self, _: Machine) -> None:
        """Another member must step in before there is a new machine."""
        holder = self._any_holder()
        holder.plug(False)
        holder.stop()
        self._await_holders("after a holder was lost", holder)
        self.machine_gone(holder)

    def damaged_archive(self, _: Machine) -> None:
        """A bit flips in every file of a holder's archive, and of its rows if it has any."""
        holder = self._any_holder()
        holder.stop()
        for path in [*_snapshots(holder), *_log_files(holder), *holder.data.glob("rows/**/*.sst")]:
            if size := path.stat().st_size:
                with open(path, "r+b") as file:
                    at = self.rng.randrange(size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        holder.start()
        self._recover("after a holder's archive was damaged")

    def power_loss_at_a_snapshot(self, _: Machine) -> None:
        """All lose power as soon as one disk shows a new snapshot."""
        def newest() -> int:
            return max((_position(file) for machine in self.lab.machines for file in _snapshots(machine)), default=0)

        def write() -> None:
            while not struck:
                self._delete(self._ballast(self.lab.machines, lambda: struck), self.lab.machines)

        before, deadline, struck = newest(), now() + GROWTH_SECONDS, False
        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(write)
            while newest() <= before and now() < deadline:
                time.sleep(0.01)
            struck = True
            self.power_loss_of_all(None)
        writer.result()
        self._recover("after a power loss at a snapshot")

    def leader_killed_in_a_deletion(self, _: Machine) -> None:
        batch = self._ballast(self.lab.machines)
        names = [node["id"] for node in json.loads(self._get("/v1/cluster"))["nodes"] if node.get("catalog_leader")]
        leader = next((machine for machine in self.lab.machines if machine.name in names), None) or self.lab.leader()
        with ThreadPoolExecutor(1) as pool:
            deletion = pool.submit(self._delete, batch, self.lab.others(leader))
            self._wait(0.1, 0.5)
            self.kill(leader)
        deletion.result()

    def rebuild_from_a_snapshot(self, _: Machine) -> None:
        self._outgrow()
        self.catalog_lost(None)
        self._await_holders("after a rebuild")

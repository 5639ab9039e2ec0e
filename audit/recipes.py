"""Carries out the recipes of docs/recovery.md as they are written, while clients upload and ask.

Each waits for what the log is said to say, and then does what the table tells the operator. Clients go on calling throughout.
"""
import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import clients
import corpus
import figures
import lab
import record
from api import Api, Transport
from faults import stop_at_once
from history import History
from machine import Machine, sh
from record import now
from recovery_faults import COMPARED_REPORTS, RecoveryFaults

# The first is how the cluster begins, so it can't come later.
KINDS = """cluster_of_one_among_blank_ones cluster_of_one_among_others disk_may_be_old server_gone_for_good damaged_disk unreadable_disk
full_disk_of_one full_disks_of_all damaged_disks_mended damaged_disks_moved_away no_sound_copy most_servers_gone other_history
different_histories replaced_server_returns two_gone_for_good lost_thread exhausted_heap lastingly_unreadable_disk""".split()

GIVEN_UP_SECONDS = 5 * 60


class RecipeLab(lab.Lab):
    alone = ()

    def command(self, machine):
        words = super().command(machine)
        if machine in self.alone:
            del words[words.index("--keepers") : words.index("--keepers") + 2]
            words += ["--copies", "1"]
        return words


class Recipes(RecoveryFaults):
    def carry_out(self, kind):
        self._read = {machine: machine.log.stat().st_size for machine in self.lab.machines}
        self._inject(kind, self.rng.choice(self.lab.zookeeper_servers()))
        self.lab.await_ready()
        self._await_upload()
        self.restore("after a recipe")

    def _await(self, what, machine, is_so, patience_seconds=lab.PATIENCE_SECONDS):
        start = now()
        while not is_so():
            if now() > start + patience_seconds:
                self.lab.record.write(op="stuck", start=start, end=now(), machine=machine.name, answer="no " + what)
                raise lab.Stuck
            time.sleep(0.25)

    def _says(self, machine, words):
        self._await(repr(words), machine, lambda: words.encode() in machine.log.read_bytes()[self._read.get(machine, 0) :])

    def _keeps(self, machine, folder, patience_seconds=lab.PATIENCE_SECONDS):
        self._await(folder, machine, (machine.data / folder).exists, patience_seconds)

    def _reboot(self, machines, meanwhile=lambda machine: None):
        """Returns what `meanwhile` has returned for each."""
        with self._without_power(machines):
            for machine in machines:
                for marker in Path("/dev/shm").glob(f"*-{machine.address}%*"):
                    marker.unlink()
            return [meanwhile(machine) for machine in machines]

    def _move_keeper_away(self, machine):
        shutil.move(machine.data / "keeper", tempfile.mkdtemp(dir=machine.disk))

    def _back_up(self):
        """Before a recipe that ends in a rebuild."""
        server, self._backup = self.lab.machines[0], self.lab.folder / "catalog.backup"
        self._await("run in a batch", server, lambda: any(upload["batch"] for upload in list(self.clients.acknowledged)))
        self._command("backup", "--out", self._backup)
        paths = [f"/v1/runs/{it['run']}/checks/{it['suite']}?wait=15" for it in list(self.clients.acknowledged) if it["batch"]]
        self._old_reports = {path: self._get(path, server.url) for path in paths[:COMPARED_REPORTS]}

    def _run_rebuild(self):
        self._rebuild(now(), self._backup, self._old_reports)

    def _delete_again(self, history):
        """Only looks. The clients are at work, and one may be about to use a deleted name again."""
        for run in history.deleted:
            self._persist(lambda url: self.operator.describe(url, run))

    def _asks_for_rebuild(self):
        """Here it is the log that asks, if anything does."""
        return True

    @staticmethod
    def _newest_log(machine):
        return max((machine.data / "keeper").rglob("log.*"), key=lambda path: int(path.suffix[1:], 16))

    def _damage_log(self, machine):
        """Flips a bit in a record that has others after it. A second call mends that."""
        with open(self._newest_log(machine), "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 40)[0] ^ 1]), 40)
            os.fsync(file)

    def _make_unreadable(self, machine):
        """No permission stops root, but a read of a process's first page fails with EIO. Returns the way to mend it."""
        log = self._newest_log(machine)
        kept = log.rename(machine.disk / "unreadable-log")
        log.symlink_to("/proc/self/mem")
        return lambda: kept.replace(log)

    @contextlib.contextmanager
    def _full(self, machines):
        def fill():
            for machine in machines:
                with open(machine.disk / "filler", "ab") as filler:
                    step = 1 << 28
                    while step >= 4096:
                        try:
                            os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                        except OSError:
                            step //= 4

        for _ in range(20):
            fill()
            time.sleep(0.5)
        yield fill
        for machine in machines:
            (machine.disk / "filler").unlink()

    def cluster_of_one_among_blank_ones(self, _):
        first = self.lab.machines[0]
        self._wait(20, 25)
        self._back_up()
        first.stop()
        self.lab.alone = ()
        for machine in self.lab.machines:
            machine.start()
        self._says(first, "this disk is of a cluster of one")
        self._wait()
        first.stop(signal.SIGTERM)
        self._move_keeper_away(first)
        first.start()
        self._run_rebuild()

    def cluster_of_one_among_others(self, machine):
        machine.stop()
        machine.replace_disk(with_old_copy=False)
        machine.block([lab.CLIENTS_ADDRESS], "refusing_calls")  # What it acknowledged would be another cluster's.
        self.lab.alone = (machine,)
        machine.start()
        self.lab.await_ready([machine], or_saying=b"cluster rebuild")  # The others may have told it that there is a cluster.
        self.lab.alone = ()
        stop_at_once(self.lab.machines)
        self._heal_network()
        machine.start()
        self._says(machine, "this disk is of a cluster of one")
        for other in self.lab.others(machine):
            other.start()

    def disk_may_be_old(self, machine):
        down = self.lab.others(machine)[0]
        with self._without_power([down]):
            self._reboot([machine])
            self._says(machine, "this disk may be old, and there is no word from")

    def server_gone_for_good(self, machine):
        gone = self.lab.others(machine)[0]
        with self._without_power([gone]):
            self._reboot([machine])
            self._says(machine, "this disk may be old, and there is no word from")
            gone.replace_disk(with_old_copy=False)

    def damaged_disk(self, machine):
        self._reboot([machine], self._damage_log)
        self._says(machine, "the ZooKeeper server's disk is damaged")
        self._keeps(machine, "keeper.damaged")
        self.lab.await_ready()
        shutil.rmtree(machine.data / "keeper.damaged")

    def unreadable_disk(self, machine):
        (mend,) = self._reboot([machine], self._make_unreadable)
        self._says(machine, "it can't read its folder")
        with self._tolerating([machine], "a disk was unreadable"):
            self._wait(15, 20)
        mend()

    def lastingly_unreadable_disk(self, machine):
        self._reboot([machine], self._make_unreadable)
        self._says(machine, "it can't read its folder")
        self._keeps(machine, "keeper.unreadable", GIVEN_UP_SECONDS + lab.PATIENCE_SECONDS)
        shutil.rmtree(machine.data / "keeper.unreadable")  # The census reads every file.

    def full_disk_of_one(self, machine):
        self._fill_and_restart([machine])

    def full_disks_of_all(self, _):
        self._fill_and_restart(self.lab.machines)

    def _fill_and_restart(self, machines):
        with self._full(machines) as fill:
            stop_at_once(machines)
            fill()
            for machine in machines:
                machine.start()
            for machine in machines:
                self._says(machine, "has less than 64 MiB free")
            self._wait()

    def _damage_two(self, spared):
        damaged = self.lab.others(spared)
        self._reboot(self.lab.machines, lambda machine: machine is spared or self._damage_log(machine))
        self._says(spared, "too many disks are damaged")
        self._wait()
        return damaged

    def damaged_disks_mended(self, spared):
        for machine in self._damage_two(spared):
            self._damage_log(machine)

    def damaged_disks_moved_away(self, spared):
        self._back_up()
        for machine in self._damage_two(spared):
            self._move_keeper_away(machine)
        self._run_rebuild()

    def no_sound_copy(self, machine):
        self._back_up()
        self._reboot(self.lab.machines, self._damage_log)
        self._says(machine, "no ZooKeeper server has a sound copy of the catalog")
        self._reboot(self.lab.machines, self._move_keeper_away)
        self._run_rebuild()

    def most_servers_gone(self, spared):
        """They keep their runs, since the loss of two machines' files at once is beyond any promise."""
        self._back_up()
        self._reboot(self.lab.others(spared), self._move_keeper_away)
        self._run_rebuild()

    def _swap_history(self, machines):
        """These get back their folders from before a rebuild."""
        self._back_up()
        for machine in machines:
            machine.copy_disk()
        self._reboot(self.lab.machines, self._move_keeper_away)
        self._run_rebuild()
        self.restore("before disks of another history came back")

        def swap(machine):
            if machine in machines:
                self._move_keeper_away(machine)
                shutil.copytree(machine.home / "old/keeper", machine.data / "keeper")

        return swap

    def other_history(self, machine):
        self._reboot([machine], self._swap_history([machine]))
        self._says(machine, "disk is of another history than the cluster's")
        self._keeps(machine, "keeper.foreign")

    def different_histories(self, current):
        old = self.lab.others(current)
        self._reboot(old, self._swap_history(old))
        self._says(old[0], "the disks are of different histories")
        self._reboot(old, self._move_keeper_away)
        self._run_rebuild()

    def two_gone_for_good(self, _):
        """They are two of the archive's holders. Uploads pause for the moment of the loss, or one might have its only two copies on them."""
        gone = [Machine(self.lab, self.lab.next_number(), False, 0) for _ in range(2)]
        everybody = [*self.lab.machines, *gone]
        for machine in gone:
            machine.start()
        self.lab.await_ready(gone)
        self._wait()
        for machine in self.lab.machines:
            machine.block([lab.CLIENTS_ADDRESS], "refusing_calls")
        self._wait()
        self.restore("before two machines were lost", everybody)
        stop_at_once(everybody)
        self._heal_network()
        for machine in gone:
            machine.scrap()
        for machine in self.lab.machines:
            machine.start()
        asked = self.lab.machines[0]
        self._await("word of the holders", asked, lambda: b"the catalog can't start" in self.lab.transport.send(asked.url, "GET", "/readyz", timeout=3)[2])
        for flags, wanted in ((), 2), (("--force",), 0), ((), 0), (("--accept", ""), 0):
            code = self.lab.cluster_command(asked, self.lab.urls, "rebuild", *flags, patience_seconds=0)
            self._await(f"exit with {wanted}", asked, lambda: code == wanted, 0)
        self.lab.await_ready()
        self.restore("after two machines were lost")

    def lost_thread(self, machine):
        self._cannot_go_on(machine, "thread")

    def exhausted_heap(self, _):
        self._cannot_go_on(self.lab.leader(), "heap")

    def _cannot_go_on(self, machine, affliction):
        """It must exit with 4 and say why. Then it is started again, as a service manager would."""
        tools = Path(f"/proc/{machine.process.pid}/exe").resolve().parent
        folder = Path(tempfile.mkdtemp(dir=self.lab.folder))
        (folder / "manifest").write_text("Agent-Class: Affliction\n")
        sh(f"{tools}/javac -d", folder, Path(__file__).with_name("Affliction.java"))
        sh(f"{tools}/jar cfm", folder / "agent.jar", folder / "manifest", "-C", folder, "Affliction.class")
        machine.expect_exit()
        with self._tolerating([machine], "a node could not go on"):
            load = [tools / "jcmd", str(machine.process.pid), "JVMTI.agent_load", folder / "agent.jar", affliction]
            subprocess.run(load, capture_output=True)  # The node may end before it has answered.
            self._await("exit with 4", machine, lambda: machine.process.poll() == 4)
            self._wait()
        self._says(machine, "this node can't go on, and exits")
        machine.start()

    def replaced_server_returns(self, gone):
        command = self.lab.command(gone)
        gone.plug(False)
        gone.stop()
        self.lab.replace(gone)
        self.restore("after a new machine was ready")
        gone.plug(True)
        with open(gone.log, "ab") as log:
            gone.process = gone.spawn(command, log)
        self._says(gone, "it is not among")
        self.lab.await_ready([gone])
        shutil.rmtree(gone.data / "keeper")
        self._wait()
        self.clients.upload_new(gone.url, self.rng, self.operator)
        self.lab.record.write(op="drain", end=now(), exits=[self._command("drain", gone.name), self._command("drain", "--cancel")])
        gone.stop(signal.SIGTERM)


def run(options):
    lab.enter_namespaces()
    folder = options.dir or Path(tempfile.mkdtemp(prefix="recipes-"))
    print("The record and the nodes' logs go to", folder, flush=True)
    folder.mkdir(parents=True, exist_ok=not options.dir)
    corpus.prepare(options.cutcheck, folder / "corpus", options.seed, short=True)
    runs, log = corpus.Corpus(folder / "corpus"), record.Record(folder / "record.jsonl")
    kinds = [kind for kind in KINDS if kind in (options.recipes or KINDS)]
    hosts = RecipeLab(options.cutcheck, folder, log, 3, 3, 0, [])
    hosts.alone, hosts.strict = hosts.machines[:1] if KINDS[0] in kinds else (), True
    with hosts:
        for machine in hosts.others(*hosts.alone) if hosts.alone else ():
            machine.stop()
            shutil.rmtree(machine.data, ignore_errors=True)
        log.write(op="strict", end=now())
        api = Api(Transport(hosts.credentials), runs, log)
        load = clients.Clients(api, hosts.urls, options.seed, options.cutcheck, options.pace, True)
        with contextlib.suppress(lab.Stuck):
            if hosts.alone:
                hosts.await_ready(hosts.alone)
            else:
                hosts.found()
            with load:
                time.sleep(5)
                operator = Recipes(hosts, load, options.seed)
                for kind in kinds:
                    operator.carry_out(kind)
        clients.close(api, hosts.urls, History(log.entries(), runs.samples), options.patience)
    kept = figures.report([History(log.entries(), runs.samples)], timed=False)
    for machine in hosts.machines if kept else ():
        machine.scrap()
    return kept

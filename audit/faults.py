"""The basic faults, and what all faults share. Each public method injects one, lets it last, and heals it.

The fault model: any machines may stop, pause or be cut off, but only one disk at a time is lost, stale or damaged,
until every run has three good copies again. So only faults that spare the disks are laid over others.
"""
import contextlib
import functools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import stored
from api import Api
from lab import PATIENCE_SECONDS
from record import now

CRASH_POINTS = """upload_received upload_validated upload_kept upload_replicated upload_recorded copy_kept job_started
verdict_decided verdict_replicated verdict_recorded checkpoint_replicated checkpoint_recorded""".split()

LAID_OVER = "kill pause slow_disk clock_jump partition one_way_partition".split()
ON_ONE_MACHINE = LAID_OVER + "power_loss full_disk failing_fsync empty_disk flipped_bits truncated_files".split()
ON_THE_CLUSTER = """kill_leader kill_most kill_all pause_leader partition_leader bridged_leader power_loss_of_all machine_gone
old_disk failing_fsync_of_most rolling_restart power_loss_in_recovery bad_disk_after_outage interrupted_catch_up""".split()
KINDS = ON_ONE_MACHINE + ON_THE_CLUSTER + ["crash_point"] * 4
HARM_A_DISK = "empty_disk old_disk flipped_bits truncated_files bad_disk_after_outage interrupted_catch_up".split()

SESSION_SECONDS = 6
REPAIR_SECONDS = SESSION_SECONDS + 10
DAY = 86400


def stop_at_once(machines):
    for machine in machines:
        machine.pause()
    for machine in machines:
        machine.stop()


class Faults:
    may_be_overlaid = ON_ONE_MACHINE

    def __init__(self, lab, clients, seed):
        self.lab, self.clients, self.seed = lab, clients, seed
        self.rng, self.count = random.Random(seed), 0
        self._points = self.rng.sample(CRASH_POINTS, len(CRASH_POINTS))
        self._overlaid = False

    @functools.cached_property
    def operator(self):
        """Makes recorded calls from an address that is never blocked."""
        return Api(self.lab.transport, self.clients.corpus, self.lab.record)

    def run(self, kinds, count, overlay):
        """Goes through the kinds, shuffled, again and again, until there have been `count` faults with the overlaid ones. With no count, once."""
        plan = random.Random(self.seed)
        deck = plan.sample(kinds, len(kinds))
        with ThreadPoolExecutor(1) as beside:
            while deck if count is None else self.count < count:
                deck = deck or plan.sample(kinds, len(kinds))
                kind, (first, second) = deck.pop(), plan.sample(self.lab.machines, 2)
                self._overlaid = overlay and kind in self.may_be_overlaid and plan.random() < 0.6
                other = beside.submit(self._inject, plan.choice(LAID_OVER), second, plan.uniform(0, 3)) if self._overlaid else None
                self._inject(kind, first)
                if other:
                    other.result()
                self.lab.await_ready()
                if kind in HARM_A_DISK:
                    self.restore("after a disk came back empty, old or damaged")
                time.sleep(plan.uniform(0.5, 2))

    def _inject(self, kind, machine, delay_seconds=0):
        time.sleep(delay_seconds)
        start = now()
        print(f"{time.strftime('%T')} {kind} ({machine.name})", flush=True)
        detail = getattr(self, kind)(machine)
        self.count += 1
        self.lab.record.write(op="fault", kind=kind, machine=machine.name, detail=detail, start=start, end=now())

    def restore(self, when, machines=None):
        self.lab.census(self.clients.tars(), 3, when, machines)

    def _persist(self, call, done=lambda entry: entry["status"] not in (0, 503), machines=None):
        """Repeats a recorded call at one node after another, until its result is as wanted or patience runs out."""
        deadline = now() + PATIENCE_SECONDS
        while not done(entry := call(random.choice(machines or self.lab.machines).url)) and now() < deadline:
            time.sleep(0.3)
        return entry

    def _upload_to_each(self, *spared):
        """Or the next fault could stop a node before any client has called it again, and that would count as the last one's silence."""
        for machine in self.lab.others(*spared):
            self._persist(lambda url: self.clients.upload_new(url, random, self.operator), machines=[machine])

    def _wait(self, least_seconds=SESSION_SECONDS + 1, most_seconds=SESSION_SECONDS + 6):
        time.sleep(self.rng.uniform(least_seconds, most_seconds))

    @contextlib.contextmanager
    def _recording(self, op, **facts):
        start = now()
        yield
        self.lab.record.write(op=op, start=start, end=now(), **facts)

    def _down(self, machine, how):
        """Marks a time in which this machine alone is out of service."""
        return contextlib.nullcontext() if self._overlaid else self._recording("down", url=machine.url, how=how)

    def _outlast_repair(self):
        self._wait(REPAIR_SECONDS + 8, REPAIR_SECONDS + 16)

    @contextlib.contextmanager
    def _tolerating(self, stricken, why):
        """Adds a client that keeps away from the stricken machines, since the others may all be waiting for those."""
        over, rng = threading.Event(), random.Random(self.rng.random())

        def persist():
            while not over.wait(1):
                self.clients.upload_and_wait(rng.choice(self.lab.others(*stricken)).url, rng)

        with ThreadPoolExecutor(1) as pool, self._recording("tolerable", why=why):
            client = pool.submit(persist)
            try:
                yield
            finally:
                over.set()
        client.result()

    @contextlib.contextmanager
    def _without_power(self, machines):
        for machine in machines:
            machine.pause()
        for machine in machines:
            machine.lose_power()
        try:
            yield
        finally:
            for machine in machines:
                machine.plug(True)
                machine.start()

    def kill(self, machine):
        with self._down(machine, "killed"):
            machine.stop()
            self._wait(0, 12)
        machine.start()

    def kill_leader(self, _):
        self.kill(self.lab.leader())

    def _majority(self):
        return self.rng.sample(self.lab.zookeeper_servers(), len(self.lab.zookeeper_servers()) // 2 + 1)

    def kill_most(self, _):
        self._kill_together(self._majority())

    def kill_all(self, _):
        self._kill_together(self.lab.machines)

    def _kill_together(self, machines):
        stop_at_once(machines)
        with self._recording("outage", why="most ZooKeeper servers were dead"):
            self._wait(1, 8)
        for machine in machines:
            machine.start()

    def pause(self, machine):
        with self._down(machine, "paused"):
            machine.pause()
            self._wait()
        machine.resume()

    def pause_leader(self, _):
        self.pause(self.lab.leader())

    def _cut(self, deaf, unheard, how="deaf"):
        for machine in deaf:
            machine.block([other.address for other in unheard], how)

    def _isolate(self, *machines):
        self._cut(machines, self.lab.others(*machines))
        self._cut(self.lab.others(*machines), machines)

    def _heal_network(self):
        for machine in self.lab.machines:
            machine.unblock_all()

    def partition(self, machine):
        """Clients still reach both sides."""
        with self._down(machine, "cut off"):
            self._isolate(machine)
            self._wait()
        self._heal_network()

    def one_way_partition(self, machine):
        self._cut(*self.rng.sample([[machine], self.lab.others(machine)], 2))
        self._wait()
        self._heal_network()

    def partition_leader(self, _):
        """The leader keeps the nodes that are no ZooKeeper servers, and so most of the machines, on its side."""
        self._isolate(*set(self.lab.zookeeper_servers()) - {self.lab.leader()})
        self._wait()
        self._heal_network()

    def bridged_leader(self, _):
        """The leader and one follower can't reach each other, and everybody else reaches both."""
        leader = self.lab.leader()
        self._cut([leader], [self.rng.choice([server for server in self.lab.zookeeper_servers() if server is not leader])])
        self._wait()
        self._heal_network()

    def power_loss(self, machine):
        with self._down(machine, "without power"):
            machine.lose_power()
            self._wait(0, 12)
        machine.plug(True)
        machine.start()

    def power_loss_of_all(self, _):
        for machine in self.lab.machines:
            machine.pause()
        tars = self.clients.tars()
        for machine in self.lab.machines:
            machine.lose_power()
        try:
            self.lab.census(tars, 2, "after all machines lost power", patience_seconds=0)
        finally:
            for machine in self.lab.machines:
                machine.plug(True)
                machine.start()

    def power_loss_in_recovery(self, _):
        """What a node finds on its disk after a kill may not have been synced yet."""
        self.kill_all(None)
        for _ in range(2):
            self._wait(1, 6)
            self.power_loss_of_all(None)

    def machine_gone(self, machine):
        """A cluster of three has no room for a third copy until the new machine is there."""
        with self._down(machine, "gone"):
            machine.plug(False)
            machine.stop()
            if len(self.lab.machines) > 3:
                self.restore("after a machine was lost", self.lab.others(machine))
            else:
                self._wait()
        machine.scrap()
        self.lab.replace(machine)
        self.restore("after a new machine was ready")

    def empty_disk(self, machine):
        machine.stop()
        machine.replace_disk(with_old_copy=False)
        machine.start()

    def old_disk(self, _):
        """The worst case: the stale ZooKeeper server meets only those that lag, while those that know better are silent."""
        stale, *rest = self.rng.sample(self.lab.zookeeper_servers(), len(self.lab.zookeeper_servers()))
        lagging, current = rest[: len(rest) // 2], rest[len(rest) // 2 :]
        if not (stale.home / "old").exists() or self.rng.random() < 0.5:
            stale.copy_disk()
        self._isolate(*lagging)
        self._wait()
        for machine in current:
            machine.pause()
        stale.stop()
        stale.replace_disk(with_old_copy=True)
        self._heal_network()
        stale.start()
        self._wait()
        for machine in current:
            machine.resume()

    def bad_disk_after_outage(self, _):
        """All stop while a minority of ZooKeeper servers lags, and another comes back with less than it had: no running node can tell."""
        bad, *lagging = self._majority()
        bad.copy_disk()
        self._isolate(*lagging)
        self._wait()
        stop_at_once(self.lab.machines)
        old = self.rng.random() < 0.5
        bad.replace_disk(with_old_copy=old)
        self._heal_network()
        for machine in [bad, *lagging, *self.lab.others(bad, *lagging)]:
            machine.start()
            self._wait(0, 3)
        return f"{bad.name} is {'old' if old else 'empty'}"

    def interrupted_catch_up(self, machine):
        self.empty_disk(machine)
        for _ in range(3):
            self._wait(1, 5)
            machine.lose_power()
            machine.plug(True)
            machine.start()

    def flipped_bits(self, machine):
        def flip(file, size):
            at = self.rng.randrange(min(size, self.rng.choice([size, 1 << 16])))  # A log may be mostly padding.
            os.pwrite(file, bytes([(os.pread(file, 1, at) or b"0")[0] ^ 1 << self.rng.randrange(8)]), at)

        return self._damage(machine, flip)

    def truncated_files(self, machine):
        return self._damage(machine, lambda file, size: os.ftruncate(file, self.rng.randrange(min(size, 1 << 16))))

    def _damage(self, machine, harm):
        """Harms some files in each of the node's folders, running or not, restarts it, and reads the harmed runs through it."""
        stopped, harmed = self.rng.random() < 0.5, []
        if stopped:
            machine.stop()
        files = machine.files()
        for top in sorted(machine.data.iterdir()):
            inside = sorted(path for path in files if top in path.parents)
            for path in self.rng.sample(inside, min(len(inside), max(2, min(30, len(inside) // 4)))):
                with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                    if size := os.fstat(file.fileno()).st_size:
                        harm(file.fileno(), size)
                        os.fsync(file)
                        harmed.append(str(path.relative_to(machine.data)))
        if not stopped:
            self._read_back(machine, harmed[::2])
            machine.stop()
        machine.start()
        self.lab.await_ready()
        self._read_back(machine, harmed)
        return harmed

    def _read_back(self, machine, harmed):
        parts = {part for path in harmed for part in stored.runs_in(machine.data / path)}
        for upload in list(self.clients.acknowledged):
            if upload["run"] in parts:
                self.clients.api.logs(machine.url, upload["run"])
                self.clients.api.report(machine.url, upload["run"], upload["suite"])

    def full_disk(self, machine):
        """Takes the reserve too, and whatever the node frees meanwhile."""
        with open(machine.disk / "filler", "wb") as filler:
            for _ in range(self.rng.randint(12, 24)):
                step = 1 << 28
                while step >= 4096:
                    try:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                    except OSError:
                        step //= 4
                time.sleep(0.5)
        (machine.disk / "filler").unlink()

    def slow_disk(self, machine):
        millis = self.rng.choice([100, 500, 2000, 60000])
        machine.set_shim(sync_millis=millis)
        self._wait()
        machine.set_shim(sync_millis=0)
        return millis

    def failing_fsync(self, machine):
        """What could not be synced is then really lost."""
        machine.set_shim(sync_fails=1)
        self._wait(3, 8)
        machine.lose_power()
        machine.set_shim(sync_fails=0)
        machine.plug(True)
        machine.start()

    def failing_fsync_of_most(self, spared):
        for machine in self.lab.others(spared):
            machine.set_shim(sync_fails=1)
        with self._recording("outage", why="only one machine could sync"):
            self._wait(3, 6)
        for machine in self.lab.machines:
            machine.set_shim(sync_fails=0)

    def clock_jump(self, machine):
        """Thirty days is more than runs are kept."""
        seconds = self.rng.choice([-30 * DAY, -3600, -20, 20, 3600, 30 * DAY])
        machine.set_shim(clock_seconds=seconds)
        self._wait()
        machine.set_shim(clock_seconds=0)
        return seconds

    def rolling_restart(self, _):
        for machine in self.lab.machines:
            machine.stop(signal.SIGTERM)
            machine.start()
            self.lab.await_ready([machine])

    def crash_point(self, machine):
        """Arms the next point, and sends the node work until it gets there."""
        point = self._points.pop(0)
        self._points.append(point)
        machine.stop(signal.SIGTERM)
        machine.environment = {"CUTCHECK_CRASH_AT": f"{point}:{1 if 'checkpoint' in point else self.rng.randint(1, 3)}"}
        machine.start()
        armed, deadline = machine.process, now() + 60
        while armed.poll() is None and now() < deadline:
            if "checkpoint" in point:
                self.clients.search(self.rng, machine.url)
            time.sleep(0.5)
        if armed.poll() is None:
            self.kill(machine)
            return f"{point}, not reached"
        return point

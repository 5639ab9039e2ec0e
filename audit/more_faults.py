"""The second deck: links that break one by one, the limits of what keepers bear, quiet damage, and overload.

It is a deck of its own so that a seed of the first deals the faults that it always has.
"""
import contextlib
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import overload
from faults import LEASE_SECONDS, ON_ONE_MACHINE, Faults
from lab import PATIENCE_SECONDS
from record import now

KINDS = """broken_links broken_links loss_with_broken_links severed_links lossy_network flapping minority_of_keepers
restarts_with_one_down most_keepers_frozen zone_outage more_keepers unread_damage lost_reports flood flood overload""".split()
ONLY_WITH_BOTH = ["flood_and_loss"] * 2

REPAIR_SECONDS = LEASE_SECONDS + 10
SURVEYED_RUNS = 200

# By docs/promises.md, damage is found within one of the scrubber's rounds and a rest.
SCRUBBED_BYTES_A_SECOND, SCRUBBERS_REST_SECONDS, READING_AND_REPAIR_SECONDS = 8 << 20, 15, 30


class MoreFaults(Faults):
    may_be_overlaid = ON_ONE_MACHINE + ["lossy_network", "flood"]

    def _outlast_repair(self):
        self._last(REPAIR_SECONDS + 8, REPAIR_SECONDS + 16)

    @contextlib.contextmanager
    def _bearing(self, stricken, why):
        """Adds a client that keeps away from the stricken machines, since the others may all be waiting for those."""
        over, dice = threading.Event(), random.Random(self.dice.random())

        def persist():
            while not over.wait(1):
                self.clients.see_through(dice.choice(self.lab.others(*stricken)).url, dice)

        with ThreadPoolExecutor(1) as pool, self._noting("bearable", why=why):
            client = pool.submit(persist)
            try:
                yield
            finally:
                over.set()
        client.result()

    def _break_links(self, machine, spared=()):
        """Some of its links, one way or both. Everybody keeps the session. Returns what was done, and how many can't call it."""
        others = self.lab.others(machine, *spared)
        far = self.dice.sample(others, self.dice.randint(max(1, len(others) // 2), max(1, len(others) - 1)))
        how, way = self.dice.choice(["deaf_to_calls", "refusing_calls"]), self.dice.choice(["in", "out", "both"])
        if way != "out":
            self._cut([machine], far, how)
        if way != "in":
            self._cut(far, [machine], how)
        return f"{how}, {way}, {' '.join(other.name for other in far)}", 0 if way == "out" else len(far)

    def _holders(self, runs):
        def of(run):
            for _ in range(10):
                if holders := self.clients.api.describe(random.choice(self.lab.urls), run).get("reply", {}).get("holders"):
                    return set(holders)
                time.sleep(0.5)
            return None

        with ThreadPoolExecutor(4) as pool:
            return {run: holders for run, holders in zip(runs, pool.map(of, runs)) if holders}

    def broken_links(self, machine):
        self.restore("before links broke")
        tars = self.clients.tars()
        copies = self.lab.copies(tars)
        listed = self._holders(random.sample(sorted(tars), min(len(tars), SURVEYED_RUNS)))
        settled = {run: holders for run, holders in listed.items() if len(holders) == 3 and holders <= copies[run]}
        detail, unable_to_call = self._break_links(machine)
        replaceable = {machine.name} if unable_to_call >= 2 else set()
        try:
            with self._bearing([machine], "one machine had broken links"), self._down(machine, "with broken links"):
                self._outlast_repair()
            self.lab.census({run: tars[run] for run in settled}, 3, "while links were broken", patience_seconds=2)
        finally:
            self._mend()
        after = self._holders(settled)
        moved = {run: [sorted(settled[run]), sorted(new)] for run, new in after.items() if settled[run] - new - replaceable}
        counts = dict(runs=len(settled), compared=len(after), count=len(moved))
        self.lab.record.write(op="holders", end=now(), **counts, moved=dict(list(moved.items())[:5]))
        self.restore("after links were mended")
        return detail

    def loss_with_broken_links(self, machine):
        """Repair has work to do while one of those who do it reaches only some of the others."""
        self.restore("before links broke")
        detail, _ = self._break_links(self.dice.choice(self.lab.others(machine)), spared=[machine])
        machine.plug(False)
        machine.stop()
        self._outlast_repair()
        self._mend()
        self.machine_gone(machine)
        return detail

    def severed_links(self, machine):
        """On every port, so that sessions and elections may suffer too."""
        others = self.lab.others(machine)
        far = self.dice.sample(others, self.dice.randint(1, len(others) - 1))
        self._cut([machine], far)
        self._cut(far, [machine])
        self._outlast_repair()
        self._mend()
        self.restore("after links were mended")
        return " ".join(other.name for other in far)

    def lossy_network(self, machine):
        """A quarter of its packets, each way."""
        self._cut([machine], self.lab.others(machine), "lossy")
        self._cut(self.lab.others(machine), [machine], "lossy")
        self._outlast_repair()
        self._mend()

    def flapping(self, machine):
        """Away for about as long as a session lasts, or as repair waits, again and again."""
        for _ in range(3):
            self._isolate(machine)
            time.sleep(self.dice.choice([LEASE_SECONDS, REPAIR_SECONDS]) + self.dice.uniform(-1.5, 1.5))
            self._mend()
            self._last(0, 3)
        self.restore("after a machine had come and gone")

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

    def _bear(self, machines, why):
        with self._without_power(machines), self._bearing(machines, why):
            self._outlast_repair()

    def minority_of_keepers(self, _):
        """One of three or two of five, the leader among them."""
        leader = self.lab.leader()
        followers = [keeper for keeper in self.lab.keepers() if keeper is not leader]
        self._bear([leader, *self.dice.sample(followers, len(followers) // 2 - 1)], "a minority of keepers was down")

    def zone_outage(self, machine):
        self._bear([m for m in self.lab.machines if m is machine or (m.zone and m.zone == machine.zone)], "a zone was down")

    def restarts_with_one_down(self, _):
        """Three keepers bear restarts of the others' processes meanwhile. Five bear reboots."""
        down, *rest = self.dice.sample(self.lab.keepers(), len(self.lab.keepers()))
        with self._without_power([down]):
            for keeper in rest:
                keeper.lose_power() if len(rest) > 2 else keeper.stop()
            for keeper in rest:
                keeper.plug(True)
                keeper.start()
            self.lab.await_ready(self.lab.others(down))
            with self._bearing([down], "one keeper was down, and the others had restarted"):
                self._last(15, 20)

    def most_keepers_frozen(self, _):
        """For longer than a client waits."""
        frozen = self._majority()
        for machine in frozen:
            machine.pause()
        awake = [machine.url for machine in self.lab.others(*frozen)]
        with self._noting("outage", why="most keepers were frozen"), self._noting("freeze", awake=awake):
            self._last(30, 35)
        for machine in frozen:
            machine.resume()

    def more_keepers(self, machine):
        """From three to five, where there are machines for it."""
        plain = self.lab.others(*self.lab.keepers())
        if len(self.lab.keepers()) == 5 or len(plain) < 2:
            self.kill(machine)
            return "no room for more, so a kill"
        for new in plain[:2]:
            new.stop(signal.SIGTERM)
            new.flags = ["--add-keeper"]
            new.start()
            self.lab.await_ready([new])
            new.flags, new.keeper = [], True

    def _files_of_runs(self, machine, runs):
        return sorted(path for path in machine.files() if not runs.isdisjoint(path.parts))

    def unread_damage(self, machine):
        """Nobody restarts the node or reads the harmed copies, so it is for the scrubber to find them."""
        self.restore("before quiet damage")
        files = self._files_of_runs(machine, set(self.clients.tars()))
        for path in self.dice.sample(files, min(len(files), 20)):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([(os.pread(file.fileno(), 1, 100) or b"0")[0] ^ 1]), 100)
                os.fsync(file)
        round_seconds = machine.bytes_in(files) / SCRUBBED_BYTES_A_SECOND + len({path.parent for path in files}) / 1000
        bare_seconds = round_seconds + READING_AND_REPAIR_SECONDS
        patience_seconds = max(min(PATIENCE_SECONDS, bare_seconds + SCRUBBERS_REST_SECONDS), bare_seconds)
        self.lab.census(self.clients.tars(), 3, "after damage that nobody read", patience_seconds=patience_seconds)
        return f"{patience_seconds:.0f} s allowed"

    def lost_reports(self, _):
        """Every disk loses all that it has of some runs, but for the logs."""
        small = [upload for upload in list(self.clients.acknowledged) if upload["batch"]]
        chosen, tars = self.dice.sample(small, min(len(small), 10)), self.clients.tars()
        sizes = {size for upload in chosen for size in tars[upload["run"]].values()}
        for machine in self.lab.machines:
            for path in self._files_of_runs(machine, {upload["run"] for upload in chosen}):
                with contextlib.suppress(FileNotFoundError):
                    if path.stat().st_size not in sizes:
                        path.unlink()
        for upload in chosen * 3:
            self.clients.api.report(self.dice.choice(self.lab.urls), upload["run"], upload["suite"], wait=1)
        return [upload["run"] for upload in chosen]

    def flood(self, machine):
        """Far more uploads than one node can check, so that it passes them on or refuses them."""
        until = now() + self.dice.uniform(6, 12)

        def crowd(dice):
            while now() < until:
                self.clients.crowd(machine.url, dice)
                time.sleep(0.2)

        with ThreadPoolExecutor(24) as pool:
            list(pool.map(crowd, [random.Random(self.dice.random()) for _ in range(24)]))

    def flood_and_loss(self, machine):
        """While it passes uploads on, two machines are struck in turn: its peers, or itself."""
        with ThreadPoolExecutor(1) as beside:
            flood = beside.submit(self.flood, machine)
            struck = [self.dice.choice([machine, *self.dice.sample(self.lab.others(machine), 2)]) for _ in range(2)]
            for victim in struck:
                self._last(1, 3)
                with self._without_power([victim]):
                    self._last(0, 2)
            flood.result()
        return " ".join(victim.name for victim in struck)

    def overload(self, machine):
        overload.exceed_limits(self.lab, self.clients.corpus, machine, f"endless-{self.count}")

    def survey_zones(self):
        self.restore("before any fault")
        zones = {machine.name: machine.zone for machine in self.lab.machines}
        listed = self._holders(list(self.clients.tars()))
        crowded = {run: sorted(holders) for run, holders in listed.items() if len({zones[name] for name in holders}) < 3}
        self.lab.record.write(op="zones", end=now(), runs=len(listed), crowded=crowded)

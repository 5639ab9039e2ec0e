"""Faults of single links: some of a node's peers can't reach it, lose packets, or lose it again and again."""
import random
import time
from concurrent.futures import ThreadPoolExecutor

import stored
from faults import SESSION_SECONDS, REPAIR_SECONDS, Faults
from record import now

SURVEYED_RUNS = 200


class NetworkFaults(Faults):
    def _break_links(self, machine, spared=()):
        """Some of its links, one way or both. Everybody keeps the session. Returns what was done, and how many can't call it."""
        others = self.lab.others(machine, *spared)
        far = self.rng.sample(others, self.rng.randint(max(1, len(others) // 2), max(1, len(others) - 1)))
        how, way = self.rng.choice(["deaf_to_calls", "refusing_calls"]), self.rng.choice(["in", "out", "both"])
        if way != "out":
            self._cut([machine], far, how)
        if way != "in":
            self._cut(far, [machine], how)
        return f"{how}, {way}, {' '.join(other.name for other in far)}", 0 if way == "out" else len(far)

    def _replicas(self, runs):
        def of(run):
            for _ in range(10):
                if replicas := self.clients.api.describe(random.choice(self.lab.urls), run).get("reply", {}).get("holders"):
                    return set(replicas)
                time.sleep(0.5)
            return None

        with ThreadPoolExecutor(4) as pool:
            return {run: replicas for run, replicas in zip(runs, pool.map(of, runs)) if replicas}

    def _packs(self, runs):
        """For each run, the packs' files that have its logs, on any disk. A rewrite keeps the folder, and a repair the file's name too."""
        tars = self.clients.tars()
        packs = [(path.name, it.digests_in([path])) for it in self.lab.machines for path in it.files_in_use() if path.parent.name.startswith(stored.PACK_PREFIX)]
        return {run: {name for name, digests in packs if not digests.isdisjoint(tars[run])} for run in runs}

    def broken_links(self, machine):
        self.restore("before links broke")
        tars = self.clients.tars()
        copies = self.lab.copies(tars)
        surveyed = random.sample(sorted(tars), min(len(tars), SURVEYED_RUNS))
        packs = self._packs([run for run in surveyed if run in self.clients.thinned])
        listed = self._replicas(surveyed)
        settled = {run: replicas for run, replicas in listed.items() if len(replicas) == 3 and replicas <= copies[run]}
        detail, unable_to_call = self._break_links(machine)
        replaceable = {machine.name} if unable_to_call >= 2 else set()
        try:
            with self._tolerating([machine], "one machine had broken links"), self._down(machine, "with broken links"):
                self._outlast_repair()
            self.lab.census({run: tars[run] for run in settled}, 3, "while links were broken", patience_seconds=2)
        finally:
            self._heal_network()
        after = self._replicas(settled)
        rewritten = {run for run, names in self._packs(packs).items() if len(names | packs[run]) > 1}  # A new pack may go to any nodes.
        moved = {run: [sorted(settled[run]), sorted(new)] for run, new in after.items() if settled[run] - new - replaceable and run not in rewritten}
        counts = dict(runs=len(settled), compared=len(after), count=len(moved), thinned=len(packs), rewritten=len(rewritten))
        self.lab.record.write(op="replicas", end=now(), **counts, moved=dict(list(moved.items())[:5]))
        self.restore("after links were mended")
        return detail

    def loss_with_broken_links(self, machine):
        """Repair has work to do while one of those who do it reaches only some of the others."""
        self.restore("before links broke")
        detail, _ = self._break_links(self.rng.choice(self.lab.others(machine)), spared=[machine])
        machine.plug(False)
        machine.stop()
        self._outlast_repair()
        self._heal_network()
        self.machine_gone(machine)
        return detail

    def severed_links(self, machine):
        """On every port, so that sessions and elections may suffer too."""
        others = self.lab.others(machine)
        far = self.rng.sample(others, self.rng.randint(1, len(others) - 1))
        self._cut([machine], far)
        self._cut(far, [machine])
        self._outlast_repair()
        self._heal_network()
        self.restore("after links were mended")
        return " ".join(other.name for other in far)

    def lossy_network(self, machine):
        """A quarter of its packets, each way."""
        self._cut([machine], self.lab.others(machine), "lossy")
        self._cut(self.lab.others(machine), [machine], "lossy")
        self._outlast_repair()
        self._heal_network()

    def flapping(self, machine):
        """Away for about as long as a session lasts, or as repair waits, again and again."""
        for _ in range(3):
            self._isolate(machine)
            time.sleep(self.rng.choice([SESSION_SECONDS, REPAIR_SECONDS]) + self.rng.uniform(-1.5, 1.5))
            self._heal_network()
            self._wait(0, 3)
        self.restore("after a machine had come and gone")

    def survey_zones(self):
        self.restore("before any fault")
        zones = {machine.name: machine.zone for machine in self.lab.machines}
        listed = self._replicas(list(self.clients.tars()))
        crowded = {run: sorted(replicas) for run, replicas in listed.items() if len({zones[name] for name in replicas}) < 3}
        self.lab.record.write(op="zones", end=now(), runs=len(listed), crowded=crowded)

"""Faults in the middle of a burst of small runs, which nodes store in packs, and while those are rewritten without deleted runs."""
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import stored
from faults import Faults
from machine import Machine
from record import now

CLIENTS, CALLS, MOST_RUNS_A_CALL = 4, 3, 160
REWRITE_SECONDS, SINGLE_CLIENTS = 30, 32


class BurstFaults(Faults):
    def _in_a_burst(self, machine: Machine, fault: Callable[[Machine], object]) -> object:
        """Half of the clients call that machine. The fault strikes as soon as one call has been answered, while the others are under way."""
        answered = threading.Event()

        def send(url: str, rng: random.Random) -> None:
            for _ in range(CALLS):
                self.clients.upload_many(rng, url, MOST_RUNS_A_CALL)
                answered.set()

        urls = [self.rng.choice(self.lab.urls) if number % 2 else machine.url for number in range(CLIENTS)]
        with ThreadPoolExecutor(CLIENTS) as pool:
            senders = [pool.submit(send, url, random.Random(self.rng.random())) for url in urls]
            answered.wait(60)
            detail = fault(machine)
        for sender in senders:
            sender.result()
        self.lab.await_ready()
        self.restore("after a fault in a burst")
        return detail

    def burst_and_kill(self, machine: Machine) -> None:
        self._in_a_burst(machine, self.kill)

    def burst_and_pause(self, _: Machine) -> None:
        self._in_a_burst(self.lab.leader(), self.pause)

    def burst_and_partition(self, machine: Machine) -> None:
        self._in_a_burst(machine, self.partition)

    def burst_and_power_loss(self, machine: Machine) -> None:
        self._in_a_burst(machine, self.power_loss_of_all)

    def burst_and_failing_fsync(self, machine: Machine) -> None:
        self._in_a_burst(machine, self.failing_fsync_of_most)

    def burst_and_machine_gone(self, machine: Machine) -> None:
        self._in_a_burst(machine, self.machine_gone)

    def burst_and_flipped_bits(self, machine: Machine) -> object:
        return self._in_a_burst(machine, self.flipped_bits)

    def singles_and_power_loss(self, machine: Machine) -> str:
        """Many clients send one node a tiny run each call, so that it packs those that arrive together. It says how many it did."""
        over = threading.Event()
        sent: set[str] = set()

        def send(rng: random.Random) -> None:
            while not over.is_set():
                upload = self.clients.upload_new(machine.url, rng, self.operator, "peaks")
                if upload["status"] == 201:
                    sent.add(upload["run"])
                else:
                    over.wait(5)

        with ThreadPoolExecutor(SINGLE_CLIENTS) as pool:
            senders = [pool.submit(send, random.Random(self.rng.random())) for _ in range(SINGLE_CLIENTS)]
            try:
                self._wait(5, 8)
                self.power_loss_of_all(machine)
            finally:
                over.set()
        for sender in senders:
            sender.result()
        packed = set().union(*(it.digests_in(it.data.glob(f"store/runs/{stored.PACK_PREFIX}*/*")) for it in self.lab.machines))
        tars = self.clients.tars()
        return f"{sum(not packed.isdisjoint(tars[run]) for run in sent)} of {len(sent)} runs are in packs"

    def _among_rewrites(self, machine: Machine, fault: Callable[[Machine], object]) -> None:
        """Packs lose runs one after another for longer than a rewrite is put off, so that some are being rewritten when the fault strikes."""
        until = now() + self.rng.uniform(1.2, 1.5) * REWRITE_SECONDS
        while now() < until:
            self.clients.thin_out(self.rng)
            time.sleep(0.2)
        fault(machine)
        self.lab.await_ready()
        self.restore("after a fault among rewrites")

    def rewrite_and_power_loss(self, machine: Machine) -> None:
        self._among_rewrites(machine, self.power_loss_of_all)

    def rewrite_and_old_disk(self, machine: Machine) -> None:
        def go_back(_: Machine) -> None:
            machine.stop()
            machine.replace_disk(with_old_copy=True)
            machine.start()

        machine.copy_disk()
        self._among_rewrites(machine, go_back)

"""Faults of workers. They keep nothing, so any number may fail at once, beside any other fault."""
import random
import signal
import time
from typing import TYPE_CHECKING

from faults import Faults, stop_at_once
from machine import Machine

if TYPE_CHECKING:
    from lab import Lab

KINDS = """worker_killed worker_paused worker_cut_off worker_unplugged worker_stopped worker_crash_point worker_crash_point
all_workers_killed workers_replaced""".split()
CRASH_POINTS = ["job_started", "verdict_decided"]


class WorkerFaults(Faults):
    lab: "Lab"
    rng: random.Random

    def _worker(self) -> Machine:
        worker: Machine = self.rng.choice(self.lab.workers)
        return worker

    def worker_killed(self, _: Machine) -> None:
        worker = self._worker()
        with self._tolerating([], "a worker was dead"):
            worker.stop()
            self._wait()
        worker.start()

    def worker_stopped(self, _: Machine) -> None:
        worker = self._worker()
        worker.stop(signal.SIGTERM)
        worker.start()

    def worker_paused(self, _: Machine) -> None:
        """It wakes with jobs that others have finished since, and publishes what it has."""
        worker = self._worker()
        with self._tolerating([], "a worker was paused"):
            worker.pause()
            self._wait()
        worker.resume()

    def worker_cut_off(self, machine: Machine) -> None:
        """From one node, which has some of its logs, and then from all."""
        worker = self._worker()
        with self._tolerating([], "a worker was cut off"):
            for unheard in [machine], self.lab.machines:
                self._cut([worker], unheard)
                self._wait()
        worker.unblock_all()

    def worker_unplugged(self, _: Machine) -> None:
        with self._without_power([self._worker()]):
            self._wait()

    def worker_crash_point(self, _: Machine) -> str:
        worker, point = self._worker(), self.rng.choice(CRASH_POINTS)
        worker.stop()
        worker.environment = {"CUTCHECK_CRASH_AT": point}
        worker.start()
        worker.expect_exit()
        armed, deadline = worker.process, time.monotonic() + 60
        while armed.poll() is None and time.monotonic() < deadline:
            time.sleep(0.5)
        reached = armed.poll() is not None
        worker.stop()
        worker.start()
        return point if reached else f"{point}, not reached"

    def all_workers_killed(self, _: Machine) -> None:
        with self._tolerating([], "all workers were dead"):
            stop_at_once(self.lab.workers)
            self._wait()
        for worker in self.lab.workers:
            worker.start()

    def workers_replaced(self, _: Machine) -> None:
        """One after another, as spot machines are."""
        for worker in self.lab.workers:
            worker.stop()
            worker.replace_disk(with_old_copy=False)
            worker.start()
            self._wait(2, 4)

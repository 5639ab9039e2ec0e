"""Restarts that an operator asks for, and a tool that fails on one question."""
import signal

from clients import is_settled
from faults import Faults, stop_at_once
from peaks import UNLUCKY
from record import now

ASKINGS = "check", "upload", "batch"


class RestartFaults(Faults):
    def warm_rolling_restart(self, _):
        """The recipe of docs/operations.md, while large runs are being checked, so that there is work to hand over and to rehearse."""
        with self._tolerating([], "nodes were restarted one by one"):
            for machine in self.lab.machines:
                for url in machine.url, machine.url, self.rng.choice(self.lab.urls):
                    self.clients.upload_new(url, self.rng, self.operator, "large")
                start = now()
                machine.stop(signal.SIGTERM)
                self.lab.record.write(op="graceful_stop", start=start, end=now(), machine=machine.name, code=machine.process.returncode)
                self.clients.upload_new(self.rng.choice(self.lab.others(machine)).url, self.rng, self.operator, "large")
                machine.start()
                self.lab.await_ready([machine], "/readyz?warm=true")

    def _restart_all_that_check(self) -> None:
        stop_at_once(self.lab.workers)
        self.kill_all(None)
        for worker in self.lab.workers:
            worker.start()

    def failing_question(self, machine):
        """Every node and worker fails on one question, and is then mended. Each way of asking again must retry it."""
        sample = self.clients.corpus.pick(self.rng, "unlucky")
        suite = next(iter(self.clients.corpus.samples[sample]["suites"]))
        runs, api = {f"{UNLUCKY}-{self.count}-{how}": how for how in ASKINGS}, self.operator
        with self._recording("failing_question", runs=list(runs)):
            self.lab.environment["CUTCHECK_FAIL_QUESTION"] = f"{UNLUCKY}:1000000"
            self._restart_all_that_check()
            self.lab.await_ready()
            for run in runs:
                self._persist(lambda url: api.upload(url, run, sample, suite, batch=run))
            self.kill(machine)
            self._upload_to_each(machine)
            for run in runs:
                self._persist(lambda url: api.report(url, run, suite, wait=5), is_settled)
                self._persist(lambda url: api.cancel(url, f"/v1/runs/{run}/checks/{suite}", run, suite))
                self._persist(lambda url: api.summary(url, run, suite))
            del self.lab.environment["CUTCHECK_FAIL_QUESTION"]
            self._restart_all_that_check()
        self.lab.await_ready()
        for run, how in runs.items():
            self._persist(lambda url: api.report(url, run, suite))
            askings = dict(
                check=lambda url: api.check(url, run, suite),
                upload=lambda url: api.upload(url, run, sample, suite, batch=run),
                batch=lambda url: api.check_batch(url, run, suite),
            )
            self._persist(askings[how])
            self._persist(lambda url: api.report(url, run, suite, wait=5), is_settled)

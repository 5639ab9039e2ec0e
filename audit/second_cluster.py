"""A second cluster that is pointed at the first one's bucket by mistake, and told to rebuild."""
import contextlib
import time

from faults import Faults
from machine import HTTP_PORT, ZOOKEEPER_PORT, Machine
from record import now

# By docs/operations.md, a rebuild takes a bucket once it has seen no heartbeat for 20 s.
SILENCE_SECONDS = 20


class Intruder:
    """A cluster of one node, with a ZooKeeper server of its own, and the first cluster's credentials and bucket."""

    def __init__(self, lab, flags):
        self.folder, self.shim, self.environment = lab.folder, lab.shim, lab.environment
        self._lab, self._flags = lab, flags
        self.machine = Machine(self, lab.next_number(), runs_zookeeper=True, zone=None)

    def command(self, machine):
        options = f"--id {machine.name} --host {machine.address} --port {HTTP_PORT} --cores 1"
        options += f" --keepers {machine.address}:{ZOOKEEPER_PORT} --keeper-port {ZOOKEEPER_PORT}"
        access = ["--data", machine.data, "--credentials", self._lab.credentials]
        return [self._lab.cutcheck, "node", *access, *options.split(), *self._lab.flags, *self._flags]

    def is_ready(self):
        return self._lab.transport.send(self.machine.url, "GET", "/readyz", timeout=3)[0] == 200

    def rebuild(self):
        return self._lab.cluster_command(self.machine, [self.machine.url], "rebuild")


class SecondClusterFaults(Faults):
    @contextlib.contextmanager
    def _intruder(self, *flags):
        intruder = Intruder(self.lab, flags)
        intruder.machine.start()
        try:
            yield intruder
        finally:
            intruder.machine.stop()
            intruder.machine.scrap()

    def second_cluster(self, machine):
        """Its retention would delete every run at once. That the owner has lost a node does not make it silent."""
        with self._intruder("--retention=5s") as intruder, self._without_power([machine]):
            with self._tolerating([machine], "a second cluster wanted the bucket"):
                code = intruder.rebuild()
                time.sleep(SILENCE_SECONDS + 5)
                facts = dict(exits=[code, intruder.rebuild()], ready=intruder.is_ready())
            self.lab.record.write(op="second_cluster", end=now(), **facts)
        self.restore("after a second cluster was refused")

    def bucket_taken(self, _):
        """The owner is frozen for so long that it loses the bucket. It wakes, the intruder is stopped, and it takes the bucket back."""
        with self._intruder() as intruder:
            for machine in self.lab.machines:
                machine.pause()
            try:
                taken = intruder.rebuild()
            finally:
                for machine in self.lab.machines:
                    machine.resume()
            with self._recording("outage", why="another cluster had the bucket"):
                self._wait(SILENCE_SECONDS, SILENCE_SECONDS + 5)
            silent = [url for url in self.lab.urls if not self._says_displaced(url)]
        regained = self.lab.cluster_command(self.lab.machines[0], self.lab.urls, "rebuild")
        self.lab.record.write(op="displacement", end=now(), exits=[taken, regained], silent=silent)
        self.restore("after the bucket was taken back")

    def _says_displaced(self, url):
        status, _, reason = self.lab.transport.send(url, "GET", "/readyz")
        return status == 503 and b"taken over" in reason and b"cutcheck_store_displaced 1" in self.lab.transport.send(url, "GET", "/metrics")[2]

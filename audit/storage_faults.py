"""Damage to stored files that no restart or failed call points to, and a cluster that has run out of disk."""
import contextlib
import os
import random
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import stored
from faults import DAY, Faults
from lab import PATIENCE_SECONDS
from record import now

# By docs/promises.md, damage is found within one of the scrubber's rounds and a rest.
SCRUBBED_BYTES_A_SECOND, SCRUBBERS_REST_SECONDS, READING_AND_REPAIR_SECONDS = 8 << 20, 15, 30

# Uploads leave a tenth of a disk free. With a little less, a node still receives one, to pass it on; with much less it doesn't.
SHARES_LEFT_FREE = 0.085, 0.065

# By docs/operations.md, a node leaves when a sync has taken 15 s, and its jobs then move at once.
HUNG_DISK_SECONDS = 30


class StorageFaults(Faults):
    def _files_of_runs(self, machine, runs):
        return sorted(path for path in machine.files() if not runs.isdisjoint(stored.runs_in(path)))

    def unread_damage(self, machine):
        """Nobody restarts the node or reads the harmed copies, so it is for the scrubber to find them."""
        self.restore("before quiet damage")
        files = self._files_of_runs(machine, set(self.clients.tars()))
        for path in self.rng.sample(files, min(len(files), 20)):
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
        chosen = self.rng.sample(small, min(len(small), 10))
        for machine in self.lab.machines:
            for path in self._files_of_runs(machine, {upload["run"] for upload in chosen}):
                with contextlib.suppress(FileNotFoundError):
                    if not stored.digests_in(path.read_bytes()):
                        path.unlink()
        for upload in chosen * 3:
            self.clients.api.report(self.rng.choice(self.lab.urls), upload["run"], upload["suite"], wait=1)
        return [upload["run"] for upload in chosen]

    def damaged_uploads(self, machine):
        """Bits flip in the files that are on their way in. The lowest bit of a digit leaves a plain log valid."""
        earlier, over = len(self.clients.acknowledged), threading.Event()

        def flip(rng):
            while not over.wait(rng.uniform(0, 0.4)):
                for path in (machine.data / "tmp").iterdir():
                    with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "r+b") as file:
                        at = rng.randrange(os.fstat(file.fileno()).st_size + 1)
                        if found := re.search(rb'"ts":\d+', os.pread(file.fileno(), 1000, at)):
                            at += found.end() - 1
                        if byte := os.pread(file.fileno(), 1, at):
                            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)

        with ThreadPoolExecutor(1) as pool:
            flipper, until = pool.submit(flip, random.Random(self.rng.random())), now() + 15
            try:
                while now() < until:
                    self.clients.upload_new(machine.url, self.rng, self.operator, self.rng.choice(["small", "large", "large_plain"]))
            finally:
                over.set()
        flipper.result()
        self._wait(3, 6)
        for upload in self.clients.acknowledged[earlier:]:  # A read finds a bad copy sooner than the scrubber does.
            self.operator.logs(machine.url, upload["run"])
        self.restore("after a disk had damaged uploads")

    def hung_disk(self, _):
        """No sync returns on the node that has an endless job, and its process lives on. It must give up its place and all its jobs."""
        api, run, sample = self.operator, f"hung-{self.count}", self.clients.corpus.pick(self.rng, "endless")
        for worker in self.lab.workers:  # So that a node gets the job.
            worker.pause()
        try:
            self._persist(lambda url: api.upload(url, run, sample, *self.clients.corpus.samples[sample]["suites"]))
            names, deadline = {machine.name for machine in self.lab.machines}, now() + 60
            while not (owners := names.intersection(self._owners(run, self.lab.machines))) and now() < deadline:
                time.sleep(0.2)
        finally:
            for worker in self.lab.workers:
                worker.resume()
        machine = next(machine for machine in self.lab.machines if machine.name in owners)
        others = self.lab.others(machine)
        machine.set_shim(sync_millis=DAY * 1000)
        try:
            with self._tolerating([machine], "a disk hung"):
                time.sleep(HUNG_DISK_SECONDS)
            members = [node["id"] for node in self._persist(api.cluster, machines=others)["reply"]["nodes"]]
            runs = {upload["run"] for upload in self.clients.acknowledged[-200:]}
            jobs = [name for name in [run, *runs] if machine.name in self._owners(name, others)]
            facts = dict(member=machine.name in members, jobs=jobs, successors=self._owners(run, others))
            self.lab.record.write(op="hung_disk", end=now(), url=machine.url, **facts)
        finally:
            machine.set_shim(sync_millis=0)
            self._persist(lambda url: api.delete(url, run))

    def _owners(self, run, asked):
        """The nodes and workers that have the run's unfinished checks."""
        checks = self._persist(lambda url: self.operator.describe(url, run), machines=asked)["reply"]["checks"]
        return [check["owner"] for check in checks if check.get("owner")]

    def all_disks_full(self, _, shares=SHARES_LEFT_FREE):
        """No node can pass an upload on, so each must refuse it and say why."""
        for share in shares:
            self._fill_disks(share)
            self._wait(2, 3)
            for machine in self.lab.machines:
                for _ in range(10):  # A 503 may have another cause as well.
                    self._fill_disks(share)
                    upload = self.clients.upload_new(machine.url, self.rng, self.operator)
                    detail = upload.get("reply", {}).get("detail", "")
                    if upload["status"] not in (0, 503) or "disk" in detail:
                        break
                    time.sleep(1)
                self.lab.record.write(op="full_disk_refusal", end=now(), url=machine.url, status=upload["status"], detail=detail)
        for machine in self.lab.machines:
            (machine.disk / "filler").unlink()

    def _fill_disks(self, share_left_free):
        for machine in self.lab.machines:
            usage = shutil.disk_usage(machine.disk)
            if (surplus := usage.free - int(share_left_free * usage.total)) > 0:
                with open(machine.disk / "filler", "ab") as filler:
                    os.posix_fallocate(filler.fileno(), filler.tell(), surplus)

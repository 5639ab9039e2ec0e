"""After everything has been read back: the retention is cut short, new runs live it out under faults, and all must go that is not pinned."""
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from faults import Faults
from overload import retry
from record import now

RETENTION_SECONDS, PATIENCE_SECONDS, PINS = 30, 300, 5
KINDS = "clock_jump clock_jump kill_leader kill_all pause power_loss".split()


class _Untimed(Faults):
    def _down(self, machine, how):
        """These uploads are too few to time a silence by."""
        return self._recording("away", url=machine.url, how=how)


class Expiry:
    def __init__(self, lab, api, seed):
        self.lab, self.api, self.seed = lab, api, seed
        self.uploads, self._stopping = [], threading.Event()

    def run(self, history):
        injector = _Untimed(self.lab, None, self.seed)
        self.lab.flags.append(f"--retention={RETENTION_SECONDS}s")
        self.lab.record.write(op="retention", end=now(), seconds=RETENTION_SECONDS)
        pinned = sorted({call["run"] for call in history.calls("pin") if call["status"] == 204} - set(history.doomed))[:PINS]
        self._unpin({call["run"] for call in history.calls("pin")}.difference(pinned))
        injector.rolling_restart(None)
        with ThreadPoolExecutor(2) as pool:
            workloads = [pool.submit(workload, random.Random(self.seed)) for workload in (self._upload, self._read)]
            try:
                injector.run(KINDS, len(KINDS), overlay=False)
                time.sleep(RETENTION_SECONDS)
            finally:
                self._stopping.set()
            for workload in workloads:
                workload.result()
        tars = self.api.corpus.fingerprints(self.uploads + history.calls("upload", "former_upload", "submit"))
        if pinned:
            self._sweep({run: tars[run] for run in tars if run not in pinned}, staying=len(pinned))
            missing = [run for run in pinned if self._send("GET", f"/v1/runs/{run}/logs")[0] != 200]
            self.lab.record.write(op="outlasted", end=now(), pinned=pinned, missing=missing)
            self._unpin(pinned)
        self._sweep(tars)

    def _send(self, method, path):
        return retry(lambda: self.lab.transport.send(self.lab.urls[0], method, path))

    def _unpin(self, runs):
        for run in runs:
            self._send("DELETE", f"/v1/runs/{run}/pin")

    def _upload(self, rng):
        """New runs; and again those that are about to expire, or just have."""
        while not self._stopping.wait(0.3):
            ripe = [upload for upload in self.uploads if 0.7 < (now() - upload["start"]) / RETENTION_SECONDS < 1.5]
            new = dict(run=f"mortal-{len(self.uploads)}", sample=self.api.corpus.pick(rng, "small"))
            old = rng.choice(ripe) if ripe and rng.random() < 0.5 else new
            self.uploads.append(self.api.upload(rng.choice(self.lab.urls), old["run"], old["sample"], op="mortal_upload"))

    def _read(self, rng):
        while not self._stopping.wait(0.05):
            if young := [upload for upload in self.uploads if now() - upload["start"] < 1.2 * RETENTION_SECONDS]:
                self.api.describe(rng.choice(self.lab.urls), rng.choice(young)["run"], op="mortal_read")

    def _sweep(self, tars, staying=0):
        start = now()
        while True:
            status, _, body = self.lab.transport.send(self.lab.urls[0], "GET", "/v1/runs")
            listed = json.loads(body)["count"] - staying if status == 200 else None
            on_disk = [run for run, names in self.lab.copies(tars).items() if names]
            if (listed == 0 and not on_disk) or now() > start + PATIENCE_SECONDS:
                break
            time.sleep(2)
        self.lab.record.write(op="sweep", start=start, end=now(), runs=len(tars), listed=listed, left=len(on_disk), on_disk=on_disk[:20])

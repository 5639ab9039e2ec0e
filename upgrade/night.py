"""Clients that upload generated runs all through an upgrade, and afterwards hold the cluster to what they were told."""

import io
import itertools
import json
import subprocess
import tarfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lab import KEEPERS, Lab, eventually

SEEDS, RUNS_A_VERSION = 4, 24

Verdicts = dict[str, dict[str, Any]]


class Sample:
    def __init__(self, launcher: Path, folder: Path, seed: int) -> None:
        self.suite, self.folder = f"suite-{seed}", folder / f"seed-{seed}"
        subprocess.run([launcher, "generate", f"--seed={seed}", "--processes=16", "--events=20000", f"--out={self.folder}"], check=True)
        packed = io.BytesIO()
        with tarfile.open(fileobj=packed, mode="w") as tar:
            tar.add(self.folder, arcname="run")
        self.tar, self.planted = packed.getvalue(), json.loads((self.folder / "expected.json").read_text())

    def report_path(self, run: str) -> str:
        return f"/v1/runs/{run}/checks/{self.suite}?wait=5"


def final_verdicts(status: int, body: bytes) -> Verdicts:
    verdicts = json.loads(body)["verdicts"] if status == 200 else []
    return {it["name"]: {key: value for key, value in it.items() if key != "stats"} for it in verdicts if it["status"] != "running"}


class Night:
    def __init__(self, lab: Lab, launcher: Path) -> None:
        self.lab = lab
        self.samples = [Sample(launcher, lab.folder, seed) for seed in range(SEEDS)]
        self.acknowledged: dict[str, tuple[Sample, Verdicts]] = {}

    @contextmanager
    def uploading(self) -> Iterator[None]:
        self.lab.await_ready()
        for sample in self.samples:
            assert self.lab.call("PUT", f"/v1/suites/{sample.suite}", (sample.folder / "suite.toml").read_bytes())[0] in (200, 201)
        stop = threading.Event()
        with ThreadPoolExecutor(len(KEEPERS)) as pool:
            clients = [pool.submit(self.upload_until, stop, node) for node in KEEPERS]
            try:
                yield
            finally:
                stop.set()
        for client in clients:
            client.result()

    def upload_until(self, stop: threading.Event, node: int) -> None:
        """One client a node, since a node may take seconds to refuse. Only the first waits for verdicts, so that others are open when a node stops."""
        for number in itertools.count(node, len(KEEPERS)):
            if stop.wait(0.2 * len(KEEPERS)):
                return
            run, sample = f"night-{number}", self.samples[number % SEEDS]
            if self.lab.send("PUT", f"/v1/runs/{run}?suite={sample.suite}&batch=night", sample.tar, node)[0] == 201:
                self.acknowledged[run] = sample, {} if node else final_verdicts(*self.lab.send("GET", sample.report_path(run), node=node))

    def await_more_runs(self) -> None:
        enough = len(self.acknowledged) + RUNS_A_VERSION
        eventually("more runs", lambda: len(self.acknowledged) >= enough)

    def verdicts(self, run: str, sample: Sample) -> Verdicts:
        def all_final() -> Verdicts:
            found = final_verdicts(*self.lab.call("GET", sample.report_path(run)))
            return found if len(found) == len(sample.planted) else {}

        return eventually(f"the verdicts of {run}", all_final)

    def assert_kept(self) -> None:
        assert self.acknowledged.keys() <= set(self.lab.json("/v1/batches/night")["runs"])
        for run, (sample, seen) in self.acknowledged.items():
            verdicts = self.verdicts(run, sample)
            assert {name: verdict["status"] for name, verdict in verdicts.items()} == sample.planted, run
            assert {name: verdicts[name] for name in seen} == seen, run
            assert self.lab.call("GET", f"/v1/runs/{run}/logs") == (200, sample.tar), run
            assert self.lab.call("PUT", f"/v1/runs/{run}", sample.tar)[0] == 200, run

    def assert_proved(self, launcher: Path) -> None:
        """Of the first runs, which the old version has decided."""
        for run, (sample, _) in itertools.islice(self.acknowledged.items(), SEEDS):
            status, body = self.lab.call("GET", sample.report_path(run) + "&proofs=true")
            assert status == 200 and json.loads(body)["proofs"], run
            proved = final_verdicts(status, body)
            for name, stored in self.verdicts(run, sample).items():
                for key in {"schedule", "holds"} - stored.get("witness", {}).keys():
                    proved[name].get("witness", {}).pop(key, None)  # These come only with the proofs.
                assert {key: proved[name].get(key) for key in stored} == stored, run
            report = self.lab.folder / "report.json"
            report.write_bytes(body)
            subprocess.run([launcher, "verify", sample.folder, report], check=True)

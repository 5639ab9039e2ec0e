"""Full-size runs under faults, on nodes with the heap that docs/operations.md gives a machine of one core and 4 GiB."""
import contextlib
import hashlib
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import faults
import judge
import lab
from api import Transport
from race_samples import member
from record import Record, now, without_stats

KINDS = """kill kill_leader kill_all pause partition power_loss power_loss_of_all machine_gone empty_disk old_disk slow_disk
flipped_bits rolling_restart""".split()
JAVA = f"-Xms1g -Xmx{4096 * 60 // 100}m -XX:ActiveProcessorCount=1"
CLIENTS, KEPT_RUNS, CALL_SECONDS = 7, 16, 120

# In a fault that lasts much longer, the clients could fill the disks.
ROOM_SECONDS = 15


class Sample:
    """A folder of compressed logs with its suite.toml and expected.json, and the verdicts of a local check."""

    def __init__(self, cutcheck, folder):
        self.name, self.suite, self.truth = folder.name, (folder / "suite.toml").read_bytes(), json.loads((folder / "expected.json").read_text())
        local = subprocess.run([cutcheck, "check", folder, "--suite", folder / "suite.toml", "--json", "--threads", "2"],
                               capture_output=True, env={**os.environ, "CUTCHECK_JAVA_OPTS": "-Xmx3g"})
        self.verdicts = without_stats(json.loads(local.stdout)["verdicts"])
        self._first, *rest = sorted(folder.glob("*.jsonl.zst"))
        self._rest = b"".join(member(path.name, path.read_bytes()) for path in [*rest, *folder.glob("manifest.json")]) + bytes(1024)

    def tar(self, number):
        """Blank lines make each run's logs its own, so that no cache can spare a node the work."""
        blank = subprocess.run(["zstd", "-c"], input=b"\n" * (number + 1), capture_output=True, check=True).stdout
        return member(self._first.name, self._first.read_bytes() + blank) + self._rest


class Night:
    """Clients that each upload a run, wait for its verdicts, and take the next. A breach is recorded where it is seen."""

    def __init__(self, hosts, samples, patience):
        self.hosts, self.samples, self.patience, self.transport = hosts, samples, patience, Transport(hosts.credentials)
        self.stored, self.decided, self.waits, self.breaches = {}, [], [], []
        self.stopping, self._numbers, self._deadline = threading.Event(), itertools.count(), float("inf")
        self.counted, self._counting = set(), threading.Lock()

    def require(self, holds, what):
        if not holds:
            print("BROKEN ", what, flush=True)
            self.breaches.append(self.hosts.record.write(op="breach", end=now(), what=what))
        return holds

    def persist(self, method, path, body=None, done=lambda content: True):
        """Repeats a call at one node after another until it is answered as wanted. None if it is refused, or time runs out."""
        while self.require(now() < self._deadline, f"{method} {path} had not ended {self.patience:.0f} s after the last fault"):
            url, start = random.choice(self.hosts.urls), now()
            status, _, content = self.transport.send(url, method, path, body, timeout=CALL_SECONDS)
            said = content[:300].decode(errors="replace") if status not in (200, 201) else None
            self.hosts.record.write(op=method, path=path, url=url, start=start, end=now(), status=status, said=said)
            if status in (0, 503):
                time.sleep(0.5)
            elif not self.require(status < 300, f"{method} {path} got {status} from {url}: {said}"):
                return None
            elif done(content):
                return content

    def tars(self):
        """These runs stay until the fault is over, so that their copies can be counted."""
        with self._counting:
            self.counted.update(stored := dict(self.stored))
        return {run: {digest: size} for run, (_, digest, size) in stored.items()}

    def work(self):
        while not self.stopping.is_set():
            number, start = next(self._numbers), now()
            run, sample = f"run-{number}", self.samples[number % len(self.samples)]
            if self.persist("PUT", f"/v1/runs/{run}?suite={sample.name}&batch=night", tar := sample.tar(number)) is not None:
                self.stored[run] = sample, hashlib.sha256(tar).hexdigest(), len(tar)
                self._await_verdicts(run, sample)
                self.decided.append(run)
                self.waits.append(now() - start)

    def _await_verdicts(self, run, sample):
        seen = set()

        def is_settled(content):
            verdicts = without_stats(json.loads(content)["verdicts"])
            final = {verdict["name"] for verdict in verdicts if verdict["status"] != "running"}
            self.require(seen <= final and (run not in self.decided or len(final) == len(verdicts)), f"a final verdict of {run} is running again")
            seen.update(final)
            differing = [saw for saw, local in itertools.zip_longest(verdicts, sample.verdicts) if not saw or saw["name"] in final and saw != local]
            return not self.require(not differing, f"{run} differs from the local check: {str(differing)[:600]}") or len(final) == len(verdicts)

        self.persist("GET", f"/v1/runs/{run}/checks/{sample.name}?wait=10", done=is_settled)

    def read_back(self, run):
        sample, digest, _ = self.stored[run]
        self._await_verdicts(run, sample)
        self.require(hashlib.sha256(self.persist("GET", f"/v1/runs/{run}/logs") or b"").hexdigest() == digest, f"the logs of {run} are not as uploaded")

    def make_room(self):
        """The test hosts' disks are small. The oldest runs stay, to go through every fault."""
        for run in [run for run in self.decided if run in self.stored][KEPT_RUNS // 2 : -KEPT_RUNS // 2]:
            if run in self.counted:
                continue
            self.read_back(run)
            with self._counting:
                if run in self.counted:
                    continue
                del self.stored[run]
            self.persist("DELETE", f"/v1/runs/{run}")

    def stop(self):
        self.stopping.set()
        self._deadline = now() + self.patience


class LargeFaults(faults.Faults):
    def inject(self, kind):
        self._inject(kind, self.rng.choice(self.lab.machines))
        self.lab.await_ready()
        if kind in faults.HARM_A_DISK:
            self.restore("after a disk came back empty, old or damaged")

    def _read_back(self, machine, harmed):
        for run in set(self.clients.decided) & self.clients.tars().keys() & {part for path in harmed for part in path.split("/")}:
            self.clients.read_back(run)


def _generated(cutcheck, folder, shape, seed):
    options = f"--shape {shape} --seed {seed} --processes 512 --events 2000000 --out".split()
    subprocess.run([cutcheck, "generate", *options, folder / f"{shape}-{seed}"], check=True, capture_output=True)
    return folder / f"{shape}-{seed}"


def _go_through(night, injector, kinds):
    with ThreadPoolExecutor(CLIENTS + 1) as pool:
        clients = [pool.submit(night.work) for _ in range(CLIENTS)]
        try:
            for kind in kinds:
                time.sleep(10)
                fault = pool.submit(injector.inject, kind)
                fault.add_done_callback(lambda ended: ended.exception() and night.stop())  # Or a read might wait for ever.
                while wait([fault], ROOM_SECONDS).not_done:
                    night.make_room()
                fault.result()
                night.counted.clear()
                night.make_room()
        finally:
            night.stop()
    for client in clients:
        client.result()
    injector.restore("after the last fault")
    for run in list(night.stored):
        night.read_back(run)
    alarms = json.loads(night.persist("GET", "/v1/cluster") or "{}").get("alarms")
    night.require(alarms == [], f"the alarms are {alarms}")


def run(options):
    lab.enter_namespaces()
    folder = options.dir or Path(tempfile.mkdtemp(prefix="large-"))
    folder.mkdir(parents=True, exist_ok=not options.dir)
    print("The record and the nodes' logs go to", folder, "\nTo repeat:", "python3", *sys.argv, flush=True)
    with ThreadPoolExecutor(3) as pool:
        runs = [*pool.map(lambda shape: _generated(options.cutcheck, folder, shape, options.seed), ["payments", "sharded", "lopsided"]), *options.also]
        samples = list(pool.map(lambda run: Sample(options.cutcheck, run), runs))
    hosts = lab.Lab(options.cutcheck, folder, Record(folder / "record.jsonl"), 5, 3, 0, [])
    hosts.environment["CUTCHECK_JAVA_OPTS"], hosts.strict = JAVA, True
    night = Night(hosts, samples, options.patience)
    with hosts, contextlib.suppress(lab.Stuck):
        hosts.found()
        for sample in samples:
            statuses = {verdict["name"]: verdict["status"] for verdict in sample.verdicts}
            night.require(sample.truth.items() <= statuses.items(), f"the local check of {sample.name} is not the planted truth")
            night.persist("PUT", f"/v1/suites/{sample.name}", sample.suite)
        _go_through(night, LargeFaults(hosts, night, options.seed), random.Random(options.seed).sample(KINDS, len(KINDS)))
    entries = hosts.record.entries()
    for entry in entries:
        night.require(entry["op"] not in ("exit", "stuck") and not entry.get("short"), json.dumps(entry))
    for log in folder.glob("*/node.log"):
        night.require(b"OutOfMemoryError" not in log.read_bytes(), f"{log} tells of an exhausted heap")
    if night.require(night.waits, "no run was decided"):
        waits = sorted(night.waits)
        print(f"{len(waits)} runs, {sum(entry['op'] == 'fault' for entry in entries)} faults; from upload to last verdict,",
              f"median {waits[len(waits) // 2]:.0f} s, longest {waits[-1]:.0f} s")
    for machine in hosts.machines if not night.breaches else ():
        machine.scrap()
    findings = [judge.Finding(breach["what"]) for breach in night.breaches]
    return judge.report([judge.Outcome("full_size_runs_get_the_local_verdicts", [2, 5, 6, 24, 51], True, findings)])

"""Runs the parts of .ci/run that are named on standard input: the longest first, and as many at once as there are cores for."""
import os
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
LOGS = HERE.parent / "target/ci"
COSTS = tomllib.loads((HERE / "costs.toml").read_text())
BUILD = "build"


@dataclass
class Part:
    name: str
    seconds: int
    cores: float
    patient: bool = False
    process: subprocess.Popen = None
    started: float = 0

    @staticmethod
    def named(name):
        plain = name.removeprefix("on_new_catalog ")
        return Part(name, **(COSTS.get(plain) or COSTS.get(plain.split()[0]) or COSTS["unknown"]))

    @property
    def log(self):
        return LOGS / (self.name.replace(" ", "-").replace("/", "-") + ".log")

    @property
    def needs_build(self):
        return "module" in self.name.split()

    def start(self):
        nice = ["nice"] if self.patient else []
        with self.log.open("w") as log:
            self.process = subprocess.Popen([*nice, "bash", HERE / "run", "part", *self.name.split()],
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.started = time.monotonic()


def startable(waiting, running, cores):
    """The next part to start, if any. None overtakes a longer one that lacks cores, which could then wait for ever."""
    building = any(part.name == BUILD for part in running)
    part = next((part for part in waiting if not (building and part.needs_build)), None)
    fits = part and (not running or part.cores + sum(other.cores for other in running) <= cores)
    return part if fits else None


def run(parts, cores):
    """Returns the parts that failed."""
    waiting = sorted(parts, key=lambda part: -part.seconds)
    if any(part.needs_build for part in parts):
        waiting.insert(0, Part.named(BUILD))
    running, failed, began = {}, [], time.monotonic()
    while waiting or running:
        while part := startable(waiting, running.values(), cores):
            waiting.remove(part)
            part.start()
            running[part.process.pid] = part
        pid, status, usage = os.wait4(-1, 0)
        part = running.pop(pid)
        seconds = time.monotonic() - part.started
        print(f"{'FAILED' if status else 'ok':6} {part.name:44} from {part.started - began:4.0f} s, for {seconds:4.0f} s,"
              f" on {(usage.ru_utime + usage.ru_stime) / seconds:4.1f} cores", flush=True)
        if status:
            failed.append(part)
        if status and part.name == BUILD:
            waiting = [other for other in waiting if not other.needs_build]
    return failed


def main():
    LOGS.mkdir(parents=True, exist_ok=True)
    print(f"Each part's output is in {LOGS}", flush=True)
    failed = run([Part.named(name) for name in sys.stdin.read().splitlines()], len(os.sched_getaffinity(0)))
    for part in failed:
        print(f"\n===== {part.name}\n{part.log.read_text(errors='replace')}", flush=True)
    if failed:
        sys.exit("FAILED: " + ", ".join(part.name for part in failed))


if __name__ == "__main__":
    main()

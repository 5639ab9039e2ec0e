"""Runs the parts of .ci/run that are named on standard input: the longest first, and as many at once as there are cores for."""
import math
import os
import subprocess
import sys
import time
import tomllib
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
LOGS = HERE.parent / "target/ci"
COSTS = tomllib.loads((HERE / "costs.toml").read_text())
BUILD = "build"
CORES = len(os.sched_getaffinity(0))


@dataclass
class Part:
    name: str
    seconds: int
    cores: float
    processors: int = 0
    process: subprocess.Popen[bytes] = field(init=False, compare=False)
    started: float = 0
    failed: bool = False

    @staticmethod
    def named(name: str) -> "Part":
        return Part(name, **(COSTS.get(name) or COSTS.get(name.split()[0]) or COSTS["unknown"]))

    @property
    def log(self) -> Path:
        return LOGS / (self.name.replace(" ", "-").replace("/", "-") + ".log")

    @property
    def needs_build(self) -> bool:
        return not {"module", "slice", "alone", "upgrade"}.isdisjoint(self.name.split())

    def start(self) -> None:
        processors = min(self.processors, CORES) or ""
        with self.log.open("w") as log:
            self.process = subprocess.Popen(["bash", HERE / "run", "part", *self.name.split()],
                                            env={**os.environ, "CI_PROCESSORS": str(processors)},
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.started = time.monotonic()


def startable(waiting: list[Part], running: Collection[Part]) -> Part | None:
    """The next part to start, if any. None overtakes a longer one that lacks cores, which could then wait for ever."""
    building = any(part.name == BUILD for part in running)
    part = next((part for part in waiting if not (building and part.needs_build)), None)
    fits = part and (not running or part.cores + sum(other.cores for other in running) <= CORES)
    return part if fits else None


def run(parts: list[Part]) -> list[Part]:
    """Returns those that ran, in the order in which they ended."""
    waiting = sorted(parts, key=lambda part: (part.cores == math.inf, -part.seconds))
    if any(part.needs_build for part in parts):
        waiting.insert(0, Part.named(BUILD))
    running: dict[int, Part] = {}
    ended, began = [], time.monotonic()
    while waiting or running:
        while part := startable(waiting, running.values()):
            waiting.remove(part)
            part.start()
            running[part.process.pid] = part
        pid, status, usage = os.wait4(-1, 0)
        part = running.pop(pid)
        part.failed = status != 0
        ended.append(part)
        seconds = time.monotonic() - part.started
        print(f"{'FAILED' if part.failed else 'ok':6} {part.name:44} from {part.started - began:4.0f} s, for {seconds:4.0f} s,"
              f" on {(usage.ru_utime + usage.ru_stime) / seconds:4.1f} cores", flush=True)
        if part.failed and part.name == BUILD:
            waiting = [other for other in waiting if not other.needs_build]
    return ended


def main() -> None:
    LOGS.mkdir(parents=True, exist_ok=True)
    print(f"Each part's output is in {LOGS}, and is shown at the end, failures last.", flush=True)
    ended = run([Part.named(name) for name in sys.stdin.read().splitlines()])
    for part in sorted(ended, key=lambda part: part.failed):
        print(f"\n===== {part.name}\n{part.log.read_text(errors='replace')}", flush=True)
    if failed := [part.name for part in ended if part.failed]:
        sys.exit("FAILED: " + ", ".join(failed))
    print(f"All {len(ended)} parts passed.")


if __name__ == "__main__":
    main()

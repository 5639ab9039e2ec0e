#!/usr/bin/env python3
"""How many runs are fully decided and confirmed, and at what cost: each by a cold `check` on a core of its own.

  bench/decided.py RUN... [--suite FILE] [--tool CUTCHECK] [--reports FOLDER]

Without --suite, each run is asked its own RUN/suite.toml. It exits 1 if a verdict contradicts RUN/expected.json.
"""
import argparse
import collections
import json
import os
import queue
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DECIDED = {"held", "never_held", "avoidable", "measured"}


@dataclass
class Checked:
    run: Path
    seconds: float
    verdicts: list[dict[str, Any]]

    def open(self) -> list[str]:
        return [v["name"] for v in self.verdicts if v["status"] not in DECIDED or v.get("certified") != "confirmed in full"]

    def wrong(self) -> list[str]:
        truth = self.run / "expected.json"
        known = json.loads(truth.read_text()) if truth.exists() else {}
        return [v["name"] for v in self.verdicts if v["status"] in DECIDED and known.get(v["name"], v["status"]) != v["status"]]


def check(tool: Path, run: Path, suite: Path, cores: "queue.Queue[int]") -> Checked:
    core = cores.get()
    command = ["taskset", "-c", str(core), str(tool), "check", str(run), "--suite", str(suite), "--json", "--threads", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        report = process.stdout.read() if process.stdout else b""
        usage = os.wait4(process.pid, 0)[2]
    cores.put(core)
    return Checked(run, usage.ru_utime + usage.ru_stime, json.loads(report)["verdicts"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+", type=Path)
    parser.add_argument("--suite", type=Path)
    parser.add_argument("--tool", type=Path, default=Path(__file__).resolve().parent.parent / "cutcheck")
    parser.add_argument("--reports", type=Path, help="where to keep each run's verdicts, for submitted.py")
    options = parser.parse_args()
    cores: queue.Queue[int] = queue.Queue()
    for core in sorted(os.sched_getaffinity(0)):
        cores.put(core)
    with ThreadPoolExecutor(cores.qsize()) as pool:
        checked = list(pool.map(lambda run: check(options.tool, run, options.suite or run / "suite.toml", cores), options.runs))

    for one in checked if options.reports else ():
        (options.reports / f"{one.run.name}.json").write_text(json.dumps({"verdicts": one.verdicts}))
    costs: dict[str, float] = collections.defaultdict(float)
    for one in checked:
        for verdict in one.verdicts:
            costs[verdict["name"]] += verdict.get("stats", {}).get("millis", 0) / 1000 / len(checked)
    print("dearest, in seconds a run:", ", ".join(f"{name} {costs[name]:.1f}" for name in sorted(costs, key=lambda name: -costs[name])[:8]))
    print("open, in so many runs:", dict(collections.Counter(name for one in checked for name in one.open())))
    whole, seconds = sum(not one.open() for one in checked), [one.seconds for one in checked]
    print(f"{whole} of {len(checked)} fully decided; CPU a run {statistics.mean(seconds):.1f} s ({min(seconds):.1f} to {max(seconds):.1f});",
          f"{3600 * whole / sum(seconds):.0f} an hour a core")
    if wrong := [(one.run.name, name) for one in checked for name in one.wrong()]:
        sys.exit(f"WRONG: {wrong}")


if __name__ == "__main__":
    main()

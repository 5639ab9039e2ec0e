#!/usr/bin/env python3
"""How many runs one-core nodes fully decide and confirm through `submit --wait`, and at what cost.

  bench/submitted.py [--nodes N] [--suite FILE] [--reports FOLDER] RUN,RUN... ...

Each list of runs is submitted in its turn, so the first warms the nodes up. Without --suite, a list is asked its first run's suite.toml.
It exits 1 if a verdict contradicts RUN/expected.json, or differs from the one that `decided.py --reports FOLDER` kept.
"""
import collections
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import load
from cluster import Cluster
from decided import Checked
from overload import access


def answers(verdicts: list[dict[str, Any]]) -> dict[str, Any]:
    return {it["name"]: {key: value for key, value in it.items() if key != "stats"} for it in verdicts}


def submit(cluster: Cluster, runs: list[Path], suite: Path) -> list[Checked]:
    command = [cluster.launcher, "submit", *runs, "--suite", suite, "--batch", f"b{time.time_ns()}", "--wait", "--json", *access(cluster, "write")]
    began, cpu = time.monotonic(), cluster.cpu_seconds()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as client:
        reports = {report["run"]: report["verdicts"] for report in map(json.loads, client.stdout or ())}
        usage = os.wait4(client.pid, 0)[2]
    took, cpu = time.monotonic() - began, cluster.cpu_seconds() - cpu
    checked = [Checked(run, cpu / len(runs), reports[run.name]) for run in runs]
    whole, still_open = sum(not one.open() for one in checked), collections.Counter(name for one in checked for name in one.open())
    print(f"{runs[0].name}: {whole} of {len(runs)} fully decided in {took:.0f} s, {3600 * whole / took / len(cluster.nodes):.0f} an hour a core;",
          f"CPU a run {cpu / len(runs):.1f} s, {3600 * whole / cpu:.0f} an hour; client {(usage.ru_utime + usage.ru_stime) / len(runs):.1f} s a run;",
          f"{len(still_open)} open: {dict(still_open.most_common(6))}", flush=True)
    return checked


def main() -> None:
    parser = load.parser(__doc__)
    parser.add_argument("lists", nargs="+", type=lambda text: [Path(run) for run in text.split(",")])
    parser.add_argument("--suite", type=Path)
    parser.add_argument("--reports", type=Path)
    options = parser.parse_args()
    with load.pinned_cluster(options) as cluster:
        checked = [one for runs in options.lists for one in submit(cluster, runs, options.suite or runs[0] / "suite.toml")]
    wrong, compared = [(one.run.name, name) for one in checked for name in one.wrong()], 0
    for one in checked:
        if options.reports and (kept := options.reports / f"{one.run.name}.json").exists():
            local, compared = answers(json.loads(kept.read_text())["verdicts"]), compared + 1
            wrong += [(one.run.name, f"{name}: {it['status']}, locally {local[name]['status']}") for name, it in answers(one.verdicts).items() if it != local[name]]
    print(f"{compared} reports compared with local ones")
    if wrong:
        sys.exit(f"WRONG: {len(wrong)}, such as {wrong[:4]}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""What one faulty machine adds to the slowest 1% of verdicts, at 70% of a warm cluster's capacity.

  bench/faults.py [--nodes N] --runs RUN... --faults KIND:VICTIM...
  bench/faults.py --nodes 3 --cores-a-node 2 --no-tls --light-workers 2000 --rate 300 --runs RUN --faults kill:catalog

KIND is kill, freeze, starve (a tenth of a core) or syncs (2 s each). VICTIM is catalog or zookeeper for that leader, follower, or plain for no keeper.
Each fault lasts for a whole window, after which the machine is put right and the cluster rests, under the same load.
The client has the cores that the nodes leave, and compares every report with the local one.
"""
import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import load
from cluster import Cluster
from waits import BENCH, Traffic

OPEN_RUNS_A_NODE = 64


def victim(cluster: Cluster, role: str) -> int:
    view = {node["url"]: node for node in cluster.call(0, "GET", "/v1/cluster")["nodes"]}

    def roles(at: int) -> list[str]:
        seen = view.get(cluster.nodes[at]["url"], {})
        leads = [name for name, key in (("catalog", "catalog_leader"), ("zookeeper", "leader")) if seen.get(key)]
        return leads or ["follower" if cluster.nodes[at]["keeper"] else "plain"]

    return next(at for at in range(len(cluster.nodes)) if role in roles(at))


def suffer(cluster: Cluster, node: int, kind: str, seconds: float) -> None:
    pid, end = cluster.nodes[node]["pid"], time.time() + seconds
    if kind == "kill":
        os.kill(pid, signal.SIGKILL)
        time.sleep(seconds)
        cluster.restart(node)
    elif kind == "syncs":
        switch = Path(os.environ["SLOW_SYNCS"], str(pid))
        switch.touch()
        time.sleep(seconds)
        switch.unlink()
    else:
        stopped, awake = {"freeze": (seconds, 0.0), "starve": (0.09, 0.01)}[kind]
        while time.time() < end:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(stopped)
            os.kill(pid, signal.SIGCONT)
            time.sleep(awake)


def measure(traffic: Traffic, rate: float, faults: list[str], window: int, rest: int) -> None:
    cluster, began = traffic.cluster, []
    with load.running(traffic.start(f"night:{rate:.1f}:{(len(faults) + 1) * (window + rest)}")):
        for fault in faults:
            time.sleep(rest)
            kind, role = fault.split(":")
            node = victim(cluster, role)
            began.append(time.time())
            suffer(cluster, node, kind, window)
        time.sleep(window)
    runs = load.record(traffic)
    calm = load.slowest(runs, began[0] - rest / 2, began[0] - 3)
    print(f"{rate:.0f} runs a second, and a slowest 1% of {calm} s. With each fault: slowest 1%, slowest, and the slowest 1% just before")
    for fault, start in zip(faults, began):
        # Runs that were due a moment earlier meet the fault too.
        start, end = start - 3, start + window
        missing = round(rate * (end - start)) - sum(start <= run.due < end for run in runs)
        note = f", {missing} runs never ended" if missing > rate / 5 + 1 else ""
        print(f"{fault} {load.slowest(runs, start, end)} {load.slowest(runs, start, end, 1)} {load.slowest(runs, start - rest / 4, start)}{note}", flush=True)


def main() -> None:
    parser = load.parser(__doc__)
    parser.add_argument("--runs", nargs="+", type=Path, required=True)
    parser.add_argument("--faults", nargs="+", required=True)
    parser.add_argument("--rate", type=float, help="runs a second, in place of 70%% of capacity")
    parser.add_argument("--light-workers", type=int, help="in one process, on all but two of the client's cores")
    parser.add_argument("--warm", type=int, default=120, help="seconds")
    parser.add_argument("--window", type=int, default=30, help="seconds")
    parser.add_argument("--rest", type=int, default=45, help="seconds")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        switches = stack.enter_context(tempfile.TemporaryDirectory())
        subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{switches}/slow_sync.so", BENCH / "slow_sync.c"], check=True)
        os.environ.update(LD_PRELOAD=f"{switches}/slow_sync.so", SLOW_SYNCS=switches)
        cluster = stack.enter_context(load.pinned_cluster(options))
        traffic = Traffic(cluster, options.runs)
        if options.light_workers:
            cores, urls = sorted(os.sched_getaffinity(0)), ",".join(node["url"] for node in cluster.nodes)
            command = ["taskset", "-c", ",".join(map(str, cores[2:] or cores)), *load.java(cluster), "-Xmx8g", str(BENCH / "LightWorkers.java")]
            workers = subprocess.Popen([*command, str(options.light_workers), urls, cluster.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            stack.enter_context(load.running(workers))
            os.sched_setaffinity(0, cores[:2])
        best = load.capacity(traffic, OPEN_RUNS_A_NODE * options.nodes, options.warm, options.warm / 6)
        print(f"capacity {best:.0f} runs a second, with {cluster.call(0, 'GET', '/v1/cluster')['workers']} workers", flush=True)
        measure(traffic, options.rate or 0.7 * best, options.faults, options.window, options.rest)


if __name__ == "__main__":
    main()

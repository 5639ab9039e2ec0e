#!/usr/bin/env python3
"""What a warm cluster does with more runs than it can check.

  bench/overload.py [--nodes N] [--open RUNS] --runs RUN... --times 2 5
  bench/overload.py --runs RUN... --new-workers 3
  bench/overload.py --runs RUN... --backlog 200 --small 10000

  --times        verdicts a second while runs are offered at so many times the capacity, which is measured before and after
  --new-workers  seconds from a worker's start, on the last core, to the end of its first check. The nodes are kept busy
  --backlog      how long `submit --wait` of farm.py's small runs takes alone, and behind so many of the RUNs in another batch

The client has the cores that the nodes leave. Every report is compared with the local one, or with its planted truth.
"""
import argparse
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import farm
import load
from cluster import Cluster
from waits import Traffic


def access(cluster: Cluster, token: str) -> list[str]:
    secrets = cluster.folder / "credentials"
    return ["--server", ",".join(node["url"] for node in cluster.nodes), "--cacert", f"{secrets}/ca.pem", "--token-file", f"{secrets}/{token}.token"]


def offered(traffic: Traffic, options: argparse.Namespace) -> None:
    def capacity(seconds: int) -> float:
        found = load.capacity(traffic, options.open, seconds, 0.75 * options.seconds)
        if options.tidy:
            traffic.cluster.call(0, "DELETE", "/v1/batches/night")
        return found

    before = capacity(options.warm)
    for times in options.times:
        traffic.start(f"night:{times * before:.2f}:{options.seconds}").wait()
        runs = load.record(traffic)
        start, end, last = runs[0].due, runs[0].due + options.seconds, max(run.due + run.wait for run in runs)
        meanwhile, taken = load.pace(runs, start + options.seconds / 4, end), sum(run.due + run.acknowledgement <= end for run in runs) / options.seconds
        after = capacity(options.seconds)
        print(f"{times} times {before:.2f} a second ({after:.2f} afterwards): {taken:.2f} acknowledged, {meanwhile:.2f} decided, which is {2 * meanwhile / (before + after):.0%};",
              f"all {len(runs)} in {last - start:.0f} s, {2 * len(runs) / (last - start) / (before + after):.0%}", flush=True)
        before = after


def new_workers(traffic: Traffic, options: argparse.Namespace) -> None:
    cluster, cores, seconds = traffic.cluster, sorted(os.sched_getaffinity(0)), []
    os.sched_setaffinity(0, cores[:-1] or cores)
    with load.running(traffic.start(f"open:{options.open}:{10**6}")):
        time.sleep(options.warm)
        for number in range(options.new_workers):
            command = ["taskset", "-c", str(cores[-1]), cluster.launcher, "worker", "--scratch", f"{cluster.folder}/new-{number}", *access(cluster, "worker")]
            began = time.monotonic()
            with subprocess.Popen(command, stderr=subprocess.PIPE, env=os.environ | {"JAVA_OPTS": "-Xmx2400m -Xms1g"}) as worker:
                next(line for line in worker.stderr or () if b"checked " in line)
                seconds.append(round(time.monotonic() - began, 1))
                worker.terminate()
                worker.communicate()
    print(f"a new worker's first run: {seconds} s; {len(load.record(traffic))} runs as local", flush=True)


def behind_backlog(traffic: Traffic, options: argparse.Namespace) -> None:
    cluster = traffic.cluster
    small = farm.Night(argparse.Namespace(folder=cluster.folder / "small", runs=options.small, launcher=cluster.launcher))

    def submit(batch: str) -> str:
        small.names = [f"{batch}-{number:07}" for number in range(options.small)]
        small.write()
        command = [cluster.launcher, "submit", small.folder / "*", "--suite", small.suite, "--batch", batch, "--wait", "--json", *access(cluster, "write")]
        began, reports = time.monotonic(), subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout.splitlines()
        took = time.monotonic() - began
        for number, report in zip(range(options.small), reports, strict=True):
            small.check(number, json.loads(report))
        shutil.rmtree(small.folder)
        return f"{took:.1f}"

    print("alone, on new nodes and again:", ", ".join(submit(f"alone{turn}") for turn in range(2)), "s", flush=True)
    with load.running(traffic.start(f"all:{options.backlog}:{options.backlog}")) as client:
        while client.poll() is None and cluster.call(0, "GET", "/v1/runs?batch=night&limit=1")["count"] < options.backlog:
            time.sleep(1)
        for turn in range(2):
            print(f"behind {cluster.call(0, 'GET', '/v1/cluster')['jobs']} jobs:", end=" ", flush=True)
            print(submit(f"behind{turn}"), "s", flush=True)
    print(f"{len(load.record(traffic))} large runs were decided meanwhile", flush=True)


def main() -> None:
    parser = load.parser(__doc__)
    parser.add_argument("--runs", nargs="+", type=Path, required=True)
    parser.add_argument("--open", type=int, default=192, help="runs that keep the cluster busy")
    parser.add_argument("--warm", type=int, default=120, help="seconds")
    parser.add_argument("--seconds", type=int, default=30, help="of each measurement")
    parser.add_argument("--tidy", action="store_true", help="delete the runs after each measurement of capacity")
    parser.add_argument("--times", nargs="+", type=float)
    parser.add_argument("--new-workers", type=int)
    parser.add_argument("--backlog", type=int)
    parser.add_argument("--small", type=int, default=10_000)
    options = parser.parse_args()
    with load.pinned_cluster(options) as cluster:
        traffic = Traffic(cluster, options.runs)
        for wanted, step in ((options.times, offered), (options.new_workers, new_workers), (options.backlog, behind_backlog)):
            if wanted:
                step(traffic, options)


if __name__ == "__main__":
    main()

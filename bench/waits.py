#!/usr/bin/env python3
"""Measures how long small runs wait on a cluster of one-core nodes with TLS, each pinned to a core of its own.

  bench/waits.py [--nodes N] [--only idle,night,folder,silent] --small RUN... [--large RUN...]

  idle    each node's share of its core once the cluster has nothing to do
  night   the waits of five small runs a second, while three large ones for each node are kept open
  folder  the same for a folder of 50 small runs at a time: how long `submit --wait` takes, with its own start
  silent  at 70% of the small runs' best full load so far, what freezing a node adds to the next 30 s's slowest 1%:
          one that is no keeper, a keeper that follows, the catalog's leader, and ZooKeeper's

Each RUN is a folder with its suite.toml. Steady.java sends them, and compares every report with the local one.
"""
import argparse
import itertools
import json
import math
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from cluster import Cluster, verdicts

BENCH = Path(__file__).resolve().parent
RUNS_A_FOLDER = 50
VICTIMS = ["plain", "follower", "catalog", "zookeeper"]
LEAD_IN_SECONDS, CALM_SECONDS, WINDOW_SECONDS = 5, 10, 30


class Traffic:
    """Runs of one suite, sent through the real client."""

    def __init__(self, cluster: Cluster, runs: list[Path]) -> None:
        self.cluster, self.suite = cluster, runs[0] / "suite.toml"
        self.tars = [cluster.folder / f"{run.name}.tar" for run in runs]
        for run, tar in zip(runs, self.tars):
            subprocess.run(["tar", "-cf", tar, "-C", run, *(log.name for log in [*run.glob("*.jsonl*"), *run.glob("*.cut*")])], check=True)
        check = [cluster.launcher, "check", *self.tars, "--suite", self.suite, "--json"]
        for tar, report in zip(self.tars, subprocess.run(check, stdout=subprocess.PIPE, check=False).stdout.splitlines()):
            Path(f"{tar}.json").write_bytes(report)

    def start(self, mode: str) -> subprocess.Popen[bytes]:
        jdk, jar = (subprocess.check_output(self.cluster.launcher, env=os.environ | {"CUTCHECK_PRINT": it}, text=True).strip() for it in ("jdk", "jar"))
        urls = ",".join(node["url"] for node in self.cluster.nodes)
        command = [f"{jdk}/bin/java", "-Xmx3g", "-cp", jar, BENCH / "Steady.java", urls, self.cluster.folder / "credentials", self.suite, mode]
        with self.tars[0].with_suffix(".log").open("wb") as log:
            return subprocess.Popen([*command, *self.tars], stdout=log)

    def waits(self, client: subprocess.Popen[bytes]) -> list[tuple[float, float]]:
        """When each run was due, and how long it waited."""
        failed, log = client.wait(), self.tars[0].with_suffix(".log").read_text()
        if failed:
            raise SystemExit(log[-2000:])
        return sorted((float(due), float(wait)) for due, wait in re.findall(r"^run (\S+) (\S+)", log, re.MULTILINE))

    def full_rate(self, seconds: int) -> float:
        runs = self.waits(self.start(f"open:{4 * len(self.cluster.nodes)}:{seconds}"))
        return sum(due > runs[-1][0] - seconds / 3 for due, _ in runs) / (seconds / 3)


def slowest(runs: list[tuple[float, float]], start: float, end: float = math.inf) -> float:
    waits = sorted(wait for due, wait in runs if start <= due < end)
    return waits[math.ceil(0.99 * len(waits)) - 1]


def idle(cluster: Cluster) -> None:
    def used() -> list[float]:
        fields = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.nodes]
        return [(int(it[13]) + int(it[14])) / os.sysconf("SC_CLK_TCK") for it in fields]

    time.sleep(WINDOW_SECONDS)
    before = used()
    time.sleep(WINDOW_SECONDS)
    print("idle:", ", ".join(f"{(now - then) / WINDOW_SECONDS:.1%}" for then, now in zip(before, used())), flush=True)


def night(small: Traffic, large: Traffic, seconds: int) -> None:
    background = large.start(f"open:{3 * len(small.cluster.nodes)}:{seconds + WINDOW_SECONDS}")
    time.sleep(WINDOW_SECONDS - LEAD_IN_SECONDS)
    runs = small.waits(small.start(f"rate:5:{seconds}"))
    median = sorted(wait for _, wait in runs)[len(runs) // 2]
    print(f"night: {len(runs)} small runs beside {len(large.waits(background))} large ones: median {median} s, slowest 1% {slowest(runs, 0)} s", flush=True)


def folders(small: Traffic, large: Traffic, seconds: int) -> None:
    cluster, secrets, night = small.cluster, small.cluster.folder / "credentials", small.cluster.folder / "folder"
    tars = list(itertools.islice(itertools.cycle(small.tars), RUNS_A_FOLDER))

    def submit() -> float:
        batch = f"folder-{time.time_ns()}"
        shutil.rmtree(night, ignore_errors=True)
        for number, tar in enumerate(tars):
            shutil.unpack_archive(tar, night / f"{batch}-{number:03}")
        command = [cluster.launcher, "submit", night / "*", "--suite", small.suite, "--batch", batch, "--wait", "--json", "--cacert", secrets / "ca.pem",
                   "--token-file", secrets / "write.token", "--server", ",".join(node["url"] for node in cluster.nodes)]
        began, reports = time.monotonic(), subprocess.run(command, capture_output=True, check=False).stdout.splitlines()
        took = time.monotonic() - began
        for tar, report in zip(tars, reports, strict=True):
            assert verdicts(json.loads(report)) == verdicts(json.loads(Path(f"{tar}.json").read_text())), report
        return round(took, 1)

    alone = [submit() for _ in range(3)]
    background = large.start(f"open:{3 * len(cluster.nodes)}:{seconds + WINDOW_SECONDS}")
    time.sleep(WINDOW_SECONDS - LEAD_IN_SECONDS)
    end, beside = time.monotonic() + seconds, []
    while time.monotonic() < end:
        beside.append(submit())
    print(f"folder: {alone} s alone, and {beside} s beside {len(large.waits(background))} large runs", flush=True)


def roles(cluster: Cluster) -> dict[str, int]:
    def last_led(node: int) -> str:
        return max(re.findall(r"^(\S+) .* this keeper leads the catalog", Path(cluster.nodes[node]["log"]).read_text(), re.MULTILINE), default="")

    keepers = [at for at, node in enumerate(cluster.nodes) if node["keeper"]]
    found = {"zookeeper": cluster.leader(), "catalog": max(keepers, key=last_led), "plain": len(keepers)}
    return found | {"follower": next(itertools.filterfalse(set(found.values()).__contains__, keepers))}


def silent(small: Traffic, rate: float, role: str) -> None:
    cluster = small.cluster
    victim = cluster.nodes[roles(cluster)[role]]["pid"]
    client = small.start(f"rate:{rate}:{LEAD_IN_SECONDS + CALM_SECONDS + WINDOW_SECONDS}")
    time.sleep(LEAD_IN_SECONDS + CALM_SECONDS)
    os.kill(victim, signal.SIGSTOP)
    frozen = time.time()
    runs = small.waits(client)
    os.kill(victim, signal.SIGCONT)
    calm, after = slowest(runs, frozen - CALM_SECONDS, frozen - 2), slowest(runs, frozen - 2, frozen + WINDOW_SECONDS)
    print(f"silent {role}, at {rate:.1f} runs a second: slowest 1% {calm} s, then {after} s: adds {after - calm:.1f} s", flush=True)
    while sum(node["ready"] for node in cluster.call(0, "GET", "/v1/cluster")["nodes"]) < len(cluster.nodes):
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", default=str(BENCH.parent / "cutcheck"))
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--only", default="idle,night,folder,silent")
    parser.add_argument("--victims", default=",".join(VICTIMS))
    parser.add_argument("--seconds", type=int, default=90, help="of the warm-up, and of the night")
    parser.add_argument("--dir", help="where the nodes' data goes")
    parser.add_argument("--port", type=int, default=7700)
    parser.add_argument("--small", nargs="+", type=Path, required=True)
    parser.add_argument("--large", nargs="+", type=Path)
    parser.set_defaults(secure=True)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="waits-", dir=options.dir))
    cluster = Cluster(options, sorted(os.sched_getaffinity(0))[: options.nodes], folder)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[options.nodes :] or cluster.cores)
    try:
        small = Traffic(cluster, options.small)
        rate = small.full_rate(options.seconds)
        if "idle" in options.only:
            idle(cluster)
        if "night" in options.only:
            night(small, Traffic(cluster, options.large), options.seconds)
        if "folder" in options.only:
            folders(small, Traffic(cluster, options.large), options.seconds)
        for role in options.victims.split(",") if "silent" in options.only else ():
            rate = max(rate, small.full_rate(WINDOW_SECONDS))
            silent(small, 0.7 * rate, role)
    finally:
        cluster.down()
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    main()

"""What faults.py and overload.py share: a pinned cluster, and the record of the runs that Steady.java sent it."""
import argparse
import contextlib
import math
import os
import re
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from cluster import Cluster
from waits import BENCH, Traffic


class Run(NamedTuple):
    due: float
    wait: float
    acknowledgement: float


def parser(usage: str | None) -> argparse.ArgumentParser:
    made = argparse.ArgumentParser(description=usage, formatter_class=argparse.RawDescriptionHelpFormatter)
    made.add_argument("--launcher", default=str(BENCH.parent / "cutcheck"))
    made.add_argument("--nodes", type=int, default=5)
    made.add_argument("--cores-a-node", type=int, default=1)
    made.add_argument("--dir", help="where the nodes' data goes")
    made.add_argument("--port", type=int, default=7700)
    made.add_argument("--no-tls", dest="secure", action="store_false")
    return made


@contextlib.contextmanager
def pinned_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    """The nodes get the first of this process's cores, and it keeps the others for its clients."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores, each = sorted(os.sched_getaffinity(0)), options.cores_a_node
    theirs = [",".join(str(cores[(node * each + at) % len(cores)]) for at in range(each)) for node in range(options.nodes)]
    with tempfile.TemporaryDirectory(prefix="load-", dir=options.dir, ignore_cleanup_errors=True) as folder:
        cluster = Cluster(options, theirs, Path(folder))
        try:
            if not options.secure:  # Steady.java reads them in any case.
                subprocess.run([options.launcher, "cluster", "credentials", "--dir", f"{folder}/credentials"], check=True, stdout=subprocess.DEVNULL)
            os.sched_setaffinity(0, cores[options.nodes * each :] or cores)
            yield cluster
        finally:
            cluster.down()


def java(cluster: Cluster) -> list[str]:
    jdk, jar = (subprocess.check_output(cluster.launcher, env=os.environ | {"CUTCHECK_PRINT": it}, text=True).strip() for it in ("jdk", "jar"))
    return [f"{jdk}/bin/java", "-cp", jar]


def record(traffic: Traffic) -> list[Run]:
    """The last client's runs so far. It has compared each report with the local one."""
    log = traffic.tars[0].with_suffix(".log").read_text()
    if failures := re.findall(r"^failed .*", log, re.MULTILINE):
        print(f"FAILED: {len(failures)} runs, with {sum('differs' in it for it in failures)} wrong reports: {failures[0][:200]}", flush=True)
    return sorted(Run(*map(float, found)) for found in re.findall(r"^run (\S+) (\S+) (\S+) \S+\n", log, re.MULTILINE))


@contextlib.contextmanager
def running(process: subprocess.Popen[bytes]) -> Iterator[subprocess.Popen[bytes]]:
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def pace(runs: list[Run], start: float, end: float) -> float:
    return sum(start < run.due + run.wait <= end for run in runs) / (end - start)


def slowest(runs: list[Run], start: float, end: float, share: float = 0.99) -> float:
    waits = sorted(run.wait for run in runs if start <= run.due < end)
    return waits[math.ceil(share * len(waits)) - 1] if waits else math.nan


def await_idle(cluster: Cluster) -> None:
    while cluster.call(0, "GET", "/v1/cluster")["jobs"]:
        time.sleep(0.5)


def capacity(traffic: Traffic, open_runs: int, seconds: float, counted: float) -> float:
    """Verdicts a second in the last `counted` of so many seconds with so many runs open."""
    with running(traffic.start(f"all:{open_runs}:{10**9}")):
        time.sleep(seconds)
        end = time.time()
    await_idle(traffic.cluster)
    return pace(record(traffic), end - counted, end)

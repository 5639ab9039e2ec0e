#!/usr/bin/env python3
"""Measures new questions on a stored batch, on three one-core nodes, with and without `--column-cache`.

  bench/recheck.py [--copies N] [--port P] RUN

RUN is a folder of .zst logs with a suite.toml. It is uploaded N times and checked against that suite; then the batch is
checked against three new suites of one question each. Prints the nodes' CPU seconds a run. Needs 4 cores.
"""
import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

CUTCHECK = Path(__file__).resolve().parent.parent / "cutcheck"
QUESTION = "[q]\nquery = 'possibly count(true for m in inflight) > {}'\n"


def call(method, url, body=None):
    with urllib.request.urlopen(urllib.request.Request(url, body, method=method)) as reply:
        return reply.read().decode()


def cpu(nodes):
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return sum(int(f[13]) + int(f[14]) for f in fields) / os.sysconf("SC_CLK_TCK")


def measure(args, folder, cache_mib):
    cluster = folder / "cluster"
    subprocess.run([CUTCHECK, "cluster", "up", "--dir", cluster, "--port", str(args.port), "--", "--cores=1", "--memory=2000",
                    f"--column-cache={cache_mib}"], check=True, capture_output=True,
                   env=os.environ | {"CUTCHECK_JAVA_OPTS": "-Xms1g -Xmx2800m -XX:ActiveProcessorCount=1"})
    try:
        nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
        urls = [node["url"] for node in nodes]
        runs = [folder / f"run{copy}" for copy in range(args.copies)]
        for run in runs:
            run.symlink_to(args.run.resolve())
        before = cpu(nodes)
        subprocess.run([CUTCHECK, "submit", *runs, "--server", ",".join(urls), "--suite", args.run / "suite.toml",
                        "--batch", "night", "--wait"], capture_output=True)
        upload, rechecks = cpu(nodes) - before, []
        for number in range(3):
            before, start = cpu(nodes), time.monotonic()
            call("PUT", f"{urls[0]}/v1/suites/new{number}", QUESTION.format(10**9 + number).encode())
            call("PUT", f"{urls[0]}/v1/batches/night/checks/new{number}")
            for run in runs:
                report = json.loads(call("GET", f"{urls[0]}/v1/runs/{run.name}/checks/new{number}?wait=120"))
                assert report["verdicts"][0]["status"] == "never_held", report
            rechecks.append(f"{(cpu(nodes) - before) / args.copies:.2f} ({time.monotonic() - start:.1f} s in all)")
        hits = sum(float(line.split()[1]) for url in urls for line in call("GET", url + "/metrics").splitlines()
                   if line.startswith("cutcheck_column_cache_hits"))
        print(f"cache {cache_mib}: upload and suite {upload / args.copies:.2f}; new questions {', '.join(rechecks)};"
              f" {hits:.0f} hits of {3 * args.copies}")
    finally:
        subprocess.run([CUTCHECK, "cluster", "down", "--dir", cluster], capture_output=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument("--copies", type=int, default=9)
    parser.add_argument("--port", type=int, default=27400)
    parser.add_argument("--sizes", default="0,4000", help="of the cache, in MiB")
    args = parser.parse_args()
    for cache_mib in args.sizes.split(","):
        with tempfile.TemporaryDirectory() as folder:
            measure(args, Path(folder), cache_mib)


main()

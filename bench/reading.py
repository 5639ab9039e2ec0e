#!/usr/bin/env python3
"""Times the reading of runs in a new process, against `zstd -t`, on one core and on several.

  bench/reading.py [--cores 1,8] [--rounds 5] RUN...

Each RUN is a folder of .jsonl.zst logs. The query is `possibly false`, so the whole command is start-up and reading.
"""
import argparse
import json
import os
import statistics
import subprocess
import time
from pathlib import Path


def timed(cores, command):
    """Seconds, resident MiB and output."""
    cpus = sorted(os.sched_getaffinity(0))[-cores:]
    start = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.PIPE, preexec_fn=lambda: os.sched_setaffinity(0, cpus))
    output = process.stdout.read()
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, output
    return time.monotonic() - start, usage.ru_maxrss // 1024, output


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+", type=Path)
    parser.add_argument("--cores", default="1,8")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--program", default=Path(__file__).resolve().parent.parent / "cutcheck")
    args = parser.parse_args()
    subprocess.run([args.program, "--version"], check=True, stdout=subprocess.DEVNULL)
    for run in args.runs:
        for cores in map(int, args.cores.split(",")):
            floors, wholes, reads, resident = [], [], [], 0
            for _ in range(args.rounds):
                floors.append(timed(1, ["zstd", "-tq", *run.glob("*.jsonl.zst")])[0])
                seconds, mib, report = timed(cores, [args.program, "check", run, "--query", "possibly false", "--json"])
                wholes.append(seconds)
                reads.append(json.loads(report)["stats"]["read_millis"] / 1000)
                resident = max(resident, mib)
            floor, whole, read = map(statistics.median, (floors, wholes, reads))
            print(f"{run.name} on {cores}: zstd -t {floor:.2f} s; read {read:.2f} s ({read / floor:.1f}x, worst {max(reads):.2f});"
                  f" whole {whole:.2f} s ({whole / floor:.1f}x); {resident} MiB")


main()

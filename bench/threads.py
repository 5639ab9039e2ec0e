#!/usr/bin/env python3
"""Times `check` of one run on one core and on several, alternately. The reports must be the same but for their stats.

  bench/threads.py [--cores N] [--repeats N] RUN
"""
import argparse, json, os, pathlib, subprocess, sys, time

CUTCHECK = pathlib.Path(__file__).resolve().parent.parent / "cutcheck"


def timed(run, cores):
    """Seconds, the seconds of them spent reading, and the verdicts."""
    chosen = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    start = time.monotonic()
    command = ["taskset", "-c", chosen, CUTCHECK, "check", run, "--suite", run / "suite.toml", "--json"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    seconds = time.monotonic() - start
    return seconds, report["stats"]["read_millis"] / 1000, [verdict | {"stats": None} for verdict in report["verdicts"]]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("run", type=pathlib.Path)
    options = parser.parse_args()
    subprocess.run([CUTCHECK, "--version"], check=True, stdout=subprocess.DEVNULL)
    for _ in range(options.repeats):
        one, reading_alone, alone = timed(options.run, 1)
        many, reading, together = timed(options.run, options.cores)
        if alone != together:
            sys.exit("the reports differ")
        print(f"1 core {one:.1f} s (reading {reading_alone:.1f}), {options.cores} cores {many:.1f} s (reading {reading:.1f}),"
              f" ratio {one / many:.2f}", flush=True)


if __name__ == "__main__":
    main()

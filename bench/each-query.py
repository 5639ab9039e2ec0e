#!/usr/bin/env python3
"""Times each query of a suite alone, on one core, against `zstd -t`. Start-up, reading and certifying are included.

  bench/each-query.py RUN SUITE

RUN is a folder of .zst logs. It exits 1 unless every verdict is as the suite expects, and confirmed in full.
"""
import json, os, pathlib, subprocess, sys, time, tomllib

CUTCHECK = pathlib.Path(__file__).resolve().parent.parent / "cutcheck"


def timed(*command):
    start = time.monotonic()
    done = subprocess.run(["taskset", "-c", str(min(os.sched_getaffinity(0))), *command], stdout=subprocess.PIPE)
    return time.monotonic() - start, done.stdout


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    run, suite = map(pathlib.Path, sys.argv[1:])
    timed(CUTCHECK, "--version")
    floor = min(timed("zstd", "-tq", *run.glob("*.zst"))[0] for _ in range(3))
    right = True
    for name, question in tomllib.loads(suite.read_text()).items():
        seconds, report = timed(CUTCHECK, "check", run, "--query", question["query"], "--json")
        verdict = json.loads(report)["verdicts"][0]
        certified = verdict.get("certified", "").split(":")[0]
        right &= verdict["status"] == question.get("expect", verdict["expect"]) and certified == "confirmed in full"
        print(f"{name:20} {seconds:5.2f} s {seconds / floor:5.1f} x  {verdict['status']}, {certified}", flush=True)
    sys.exit(0 if right else 1)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times each peak against the proof of the threshold just beyond it, which is the least that it could cost.

  bench/peaks.py RUN 'highest E' ... [--skew BOUND] [--tool LAUNCHER] [--repeats N]

The two take turns, each alone in a process on one thread. It prints the verdicts' own milliseconds, which leave out start-up and reading.
It exits 1 unless both are confirmed in full and agree.
"""
import argparse
import json
import pathlib
import statistics
import subprocess
import sys


def ask(options, query, status):
    command = [options.tool, "check", options.run, "--query", query, "--skew", options.skew, "--json", "--threads", "1"]
    verdict = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["verdicts"][0]
    if verdict["status"] != status or verdict["certified"] != "confirmed in full":
        sys.exit(f"{query}: {verdict['status']}, {verdict.get('certified')}")
    return verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run")
    parser.add_argument("peaks", nargs="+")
    parser.add_argument("--skew", default="inf")
    parser.add_argument("--tool", default=str(pathlib.Path(__file__).resolve().parents[1] / "cutcheck"))
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for peak in options.peaks:
        direction, expression = peak.split(maxsplit=1)
        whole, proof = [], []
        for _ in range(options.repeats):
            measured = ask(options, peak, "measured")
            beyond = f"possibly ({expression}) {'>' if direction == 'highest' else '<'} {measured['value']}"
            whole.append(measured["stats"]["millis"])
            proof.append(ask(options, beyond, "never_held")["stats"]["millis"])
        ratio = statistics.median(whole) / statistics.median(proof)
        print(f"{peak}\n  = {measured['value']:,}: peak {whole} ms, threshold {proof} ms, ratio of medians {ratio:.1f}", flush=True)


main()

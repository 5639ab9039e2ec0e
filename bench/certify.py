#!/usr/bin/env python3
"""What certifying costs, and how much of a report `verify` confirms.

  bench/certify.py [--repeats N] RUN...     each RUN is a folder with a suite.toml, the same for all

Times `check` on one thread with and without --no-certify, alternately, then verifies each run's proofs from its raw logs.
"""
import argparse, json, pathlib, resource, subprocess, tempfile

CUTCHECK = pathlib.Path(__file__).resolve().parent.parent / "cutcheck"


def timed(*arguments):
    """CPU seconds and standard output."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    done = subprocess.run([CUTCHECK, *arguments], stdout=subprocess.PIPE, text=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    if done.returncode not in (0, 1):
        raise SystemExit(f"{arguments[0]} exited {done.returncode}")
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, done.stdout


def verdicts(reports):
    return [verdict for line in reports.splitlines() for verdict in json.loads(line)["verdicts"]]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("runs", nargs="+", type=pathlib.Path)
    options = parser.parse_args()
    common = ["--suite", options.runs[0] / "suite.toml", "--json", "--threads", "1"]
    timed("--version")

    for _ in range(options.repeats):
        plain, usual = timed("check", *options.runs, *common, "--no-certify")
        certified, examined = timed("check", *options.runs, *common)
        assert [v["status"] for v in verdicts(usual)] == [v["status"] for v in verdicts(examined)]
        whole = sum(v.get("certified") == "confirmed in full" for v in verdicts(examined))
        print(f"check {plain:.1f} s, certified {certified:.1f} s, ratio {certified / plain:.2f};"
              f" {whole} of {len(verdicts(examined))} in full", flush=True)

    for run in options.runs:
        with tempfile.NamedTemporaryFile("w") as file:
            making, report = timed("check", run, *common, "--proofs")
            file.write(report)
            file.flush()
            checking, findings = timed("verify", run, file.name)
        print(f"{run.name}: proofs {making:.1f} s, {len(report) / 1e6:.0f} MB; verify {checking:.1f} s:",
              findings.splitlines()[-1], flush=True)


if __name__ == "__main__":
    main()

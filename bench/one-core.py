#!/usr/bin/env python3
"""Times `cutcheck check` against `zstd -t` on the same runs and the same core, start-up included.

  bench/one-core.py [--core C] [--repeats N] [--launcher PATH] [--no-verify] RUN...

Each run is a folder of .zst logs; the first one's suite.toml is asked of all. The two commands take
turns. Every timed answer must equal one that the independent checker has confirmed from the raw logs.
JVM options to compare go in CUTCHECK_JAVA_OPTS.
"""
import argparse, os, pathlib, re, statistics, subprocess, sys, tempfile, time


def timed(command, core):
    """Seconds, peak resident MiB and standard output."""
    with tempfile.TemporaryFile() as out:
        start = time.monotonic()
        process = subprocess.Popen(["taskset", "-c", str(core), *command], stdout=out)
        _, status, usage = os.wait4(process.pid, 0)
        seconds = time.monotonic() - start
        if os.waitstatus_to_exitcode(status) not in (0, 1):
            sys.exit(f"{command[0]} exited with {os.waitstatus_to_exitcode(status)}")
        out.seek(0)
        return seconds, usage.ru_maxrss >> 10, out.read()


def statuses(reports):
    """Not parsed: proofs would swell this process, and a child's peak memory starts from its parent's."""
    return re.findall(rb'"status":"(\w+)"', reports)


def confirmed(launcher, runs, suite):
    answers = []
    for run in runs:
        with tempfile.NamedTemporaryFile() as report:
            subprocess.run([launcher, "check", run, "--suite", suite, "--json", "--proofs"], stdout=report)
            subprocess.run([launcher, "verify", run, report.name], check=True, stdout=subprocess.DEVNULL)
            answers += statuses(pathlib.Path(report.name).read_bytes())
    return answers


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--core", type=int, default=min(os.sched_getaffinity(0)))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--launcher", default=str(pathlib.Path(__file__).resolve().parent.parent / "cutcheck"))
    parser.add_argument("--no-verify", action="store_true", help="only require the repeats to agree")
    parser.add_argument("runs", nargs="+", type=pathlib.Path)
    options = parser.parse_args()
    suite = options.runs[0] / "suite.toml"
    logs = [log for run in options.runs for log in sorted(run.glob("*.zst"))]
    subprocess.run([options.launcher, "--version"], check=True, stdout=subprocess.DEVNULL)
    expected = None if options.no_verify else confirmed(options.launcher, options.runs, suite)
    ratios = []
    for _ in range(options.repeats):
        floor, _, _ = timed(["zstd", "-tq", *logs], options.core)
        check = [options.launcher, "check", *options.runs, "--suite", suite, "--json"]
        seconds, resident, reports = timed(check, options.core)
        expected = expected or statuses(reports)
        if statuses(reports) != expected:
            sys.exit("the answers differ")
        ratios.append(seconds / floor)
        print(f"check {seconds:.2f} s, {resident} MiB; zstd -t {floor:.2f} s; ratio {ratios[-1]:.1f}")
    print(f"median ratio {statistics.median(ratios):.2f}, worst {max(ratios):.2f}")


if __name__ == "__main__":
    main()

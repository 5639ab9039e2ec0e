#!/usr/bin/env python3
"""Shows that the engine has lost nothing: compares each status and `certified` with those of an older commit.

  bench/guard.py WORK [--only GLOB...] [--against COMMIT] [--tool CUTCHECK] [--seed S] [--jobs N] [--slow SECONDS]

It asks every suite that we have, at full size: payments and Tollgate (healthy and buggy), the yardstick and its hard sums,
the three systems of bench/systems (healthy and buggy), and the corpus. The first four need ../shared. The runs, the older
program and its reports are made once and kept in the folder WORK, so a second call only runs the present program.

It exits 1 if a verdict is lost, changed, contradicts the run's known truth, or is no longer confirmed in full.
"""
import argparse, concurrent.futures, fnmatch, json, os, pathlib, subprocess, sys

import workloads

BEFORE_THE_SET_JOINS = "0a21eca"
IN_FULL = "confirmed in full"


def check(launcher, workload, run):
    """The verdicts by name, and the processor's seconds."""
    command = [launcher, "check", run, "--suite", workload.suite(run), "--json", "--threads", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as child:
        report = child.stdout.read()
        usage = os.wait4(child.pid, 0)[2]
    verdicts = json.loads(report or "{}").get("verdicts", [])
    return {"verdicts": {verdict["name"]: verdict for verdict in verdicts}, "seconds": usage.ru_utime + usage.ru_stime}


def older_report(options, workload, run):
    kept = options.work / f"{options.against}-{workload.name}-{options.seed}.json"
    if not kept.exists():
        kept.write_text(json.dumps(check(options.older, workload, run)))
    return json.loads(kept.read_text())


def loss(old, new, truth):
    """What is worse about the new verdict, if anything."""
    if new["status"] in workloads.DECIDED and truth not in (None, new["status"]):
        return f"WRONG: it is {truth}"
    if old["status"] in workloads.DECIDED and new["status"] != old["status"]:
        return f"LOST: was {old['status']}, is {new['status']}"
    if old.get("certified") == IN_FULL and new.get("certified") != IN_FULL:
        return f"UNCONFIRMED: {new.get('certified')}"
    if new["status"] == "failed":
        return f"FAILED: {new.get('error')}"
    return None


def compare(options, workload, run):
    """Prints one workload's comparison, and returns the number of losses."""
    old, new = older_report(options, workload, run), check(options.tool, workload, run)
    truth, notes, losses = workload.truth(run), [], 0
    for name, before in old["verdicts"].items():
        now = new["verdicts"].get(name, {"status": "missing"})
        then_seconds, seconds = (verdict.get("stats", {}).get("millis", 0) / 1000 for verdict in (before, now))
        worse = loss(before, now, truth.get(name))
        losses += worse is not None
        if worse or now.get("certified") != IN_FULL or seconds > options.slow or seconds > 1 + 2 * then_seconds:
            notes.append(f"  {name:32} {then_seconds:5.1f} -> {seconds:5.1f} s  {now['status']:10} {now.get('method', '')}  {worse or ''}")
    counts = [sum(verdict.get("certified") == IN_FULL for verdict in report["verdicts"].values()) for report in (old, new)]
    print(f"{workload.name}: {counts[0]} -> {counts[1]} of {len(old['verdicts'])} in full, "
          f"{old['seconds']:.0f} -> {new['seconds']:.0f} s of CPU, {losses} lost", *notes, sep="\n", flush=True)
    return losses if old["verdicts"] else 1


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=lambda path: pathlib.Path(path).resolve())
    parser.add_argument("--only", nargs="+", default=["*"], metavar="GLOB", help=", ".join(w.name for w in workloads.ALL))
    parser.add_argument("--against", default=BEFORE_THE_SET_JOINS, metavar="COMMIT")
    parser.add_argument("--tool", default=workloads.LAUNCHER, help="the launcher of the program to judge")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2, help="workloads at a time; each may need 4 GiB")
    parser.add_argument("--slow", type=float, default=3, help="list questions that take longer")
    options = parser.parse_args()
    chosen = [w for w in workloads.ALL if any(fnmatch.fnmatch(w.name, glob) for glob in options.only)]
    if not chosen:
        parser.error("--only names no workload")
    options.older = workloads.launcher_at(options.against, options.work)
    subprocess.run([options.tool, "--version"], check=True, stdout=subprocess.DEVNULL)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        losses = sum(pool.map(lambda w: compare(options, w, w.run(options.work, options.seed)), chosen))
    print(f"{losses} lost" if losses else "nothing lost")
    return 1 if losses else 0


if __name__ == "__main__":
    sys.exit(main())

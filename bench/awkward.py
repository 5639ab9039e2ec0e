#!/usr/bin/env python3
"""Scores the corpus of awkward queries: how many are decided, by which rules, and how many are confirmed in full.

  bench/awkward.py RUN [--suite FILE] [--against OLD_CUTCHECK | --against OLD_REPORT.json] [--threads N]

RUN comes from `cutcheck generate --processes 512 --events 2000000`. With --against, it exits 1 if the older version
decides a query that this one does not, or decides it differently.

The simulators in bench/systems write runs of other systems, each with its own questions: give it RUN/suite.toml as the
suite. It also exits 1 if a verdict contradicts RUN/expected.json.
"""
import argparse, collections, json, pathlib, subprocess, sys

HERE = pathlib.Path(__file__).resolve().parent
DECIDED = {"held", "never_held", "avoidable"}


def verdicts(tool, options):
    if tool.suffix == ".json":
        report = tool.read_text()
    else:
        command = [tool, "check", options.run, "--suite", options.suite, "--json", "--threads", options.threads]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        if done.returncode == 4:
            sys.exit(f"{tool} failed")
        report = done.stdout
    return {verdict["name"]: verdict for verdict in json.loads(report)["verdicts"]}


def summary(name, all_verdicts):
    decided = [v for v in all_verdicts.values() if v["status"] in DECIDED]
    seconds = sum(v["stats"]["millis"] for v in all_verdicts.values()) / 1000
    print(f"{name}: {len(decided)} of {len(all_verdicts)} decided, in {seconds:.0f} s")
    return decided


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run")
    parser.add_argument("--suite", type=pathlib.Path, default=HERE / "awkward.toml")
    parser.add_argument("--against", type=pathlib.Path)
    parser.add_argument("--tool", type=pathlib.Path, default=HERE.parent / "cutcheck", help="or a report of it")
    parser.add_argument("--threads", default="1")
    options = parser.parse_args()
    new = verdicts(options.tool, options)
    old = verdicts(options.against, options) if options.against else {}

    lost = [name for name, v in old.items() if v["status"] in DECIDED and new[name]["status"] != v["status"]]
    truth = pathlib.Path(options.run) / "expected.json"
    known = json.loads(truth.read_text()) if truth.exists() else {}
    wrong = [name for name, v in new.items() if v["status"] in DECIDED and known.get(name, v["status"]) != v["status"]]
    for name, v in new.items():
        before = f"{old[name]['status']:11} {old[name]['stats']['millis']:6} ms -> " if old else ""
        note = "WRONG" if name in wrong else "LOST" if name in lost else v.get("certified", "").removeprefix("confirmed in full")
        print(f"{name:34} {before}{v['status']:11} {v['stats']['millis']:6} ms  {v.get('method', '')}  {note}".rstrip())

    if old:
        summary("before", old)
    decided = summary("now", new)
    by_rules = [v for v in decided if v["method"] != "search"]
    whole = sum(v.get("certified") == "confirmed in full" for v in by_rules)
    print(f"confirmed in full: {whole} of the {len(by_rules)} that needed no search")
    rules = collections.Counter(rule for v in decided for rule in v["method"].split("+"))
    print("rules:", ", ".join(f"{rule} {count}" for rule, count in rules.most_common()))
    sys.exit(1 if lost or wrong else 0)


if __name__ == "__main__":
    main()

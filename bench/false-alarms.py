#!/usr/bin/env python3
"""How often `submit --fail-on-new` cries wolf over nights with the same bugs, and how often it flags a bug that is added.

    bench/false-alarms.py URL SUITE --make 'simulate --out {out} --seed {seed} --bugs "{bugs}"' --known a,b --added c,d

Every run has a seed of its own. With --every-run each has all the known bugs; otherwise each has one of them, or none.
After the last night each added bug gets a night of its own, in which a third of the runs have it too.
That night counts if at least three of those runs fail a question that they pass without the bug.
"""
import argparse, itertools, json, os, pathlib, random, subprocess, tempfile, urllib.request

CUTCHECK = os.environ.get("CUTCHECK", str(pathlib.Path(__file__).resolve().parent.parent / "cutcheck"))


def submit(options, batch, runs, role="--base"):
    """Uploads runs given as (name, seed, bugs). Returns the exit code, the issues named, and each run's failed questions."""
    with tempfile.TemporaryDirectory() as scratch:
        for name, seed, bugs in runs:
            subprocess.run(options.make.format(out=f"{scratch}/{name}", seed=seed, bugs=",".join(bugs)), shell=True, check=True, capture_output=True)
        done = subprocess.run([CUTCHECK, "submit", *(f"{scratch}/{name}" for name, _, _ in runs), "--server", options.url, "--suite", options.suite,
                               "--batch", batch, "--wait", "--json", "--fail-on-new", role, "main"], capture_output=True, text=True)
    failed = {report["run"]: {verdict["name"] for verdict in report["verdicts"] if verdict["status"] != verdict["expect"]}
              for report in map(json.loads, done.stdout.splitlines())}
    return done.returncode, [line for line in done.stderr.splitlines() if line.startswith("cutcheck: issue")], failed


def delete(options, batch):
    dated = {"Cutcheck-Sent-At": json.load(urllib.request.urlopen(f"{options.url}/v1/cluster/position"))["position"]}
    urllib.request.urlopen(urllib.request.Request(f"{options.url}/v1/batches/{batch}", headers=dated, method="DELETE"))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("suite", type=pathlib.Path)
    parser.add_argument("--make", required=True)
    parser.add_argument("--known", type=lambda text: text.split(","), required=True)
    parser.add_argument("--added", type=lambda text: text.split(","), default=[])
    parser.add_argument("--every-run", action="store_true")
    for name, default in ("nights", 20), ("runs", 30), ("seed", 1):
        parser.add_argument("--" + name, type=int, default=default)
    options = parser.parse_args()
    dice, seeds, prefix = random.Random(options.seed), itertools.count(options.seed), options.suite.stem

    def night():
        usual = lambda: options.known if options.every_run else dice.choice([[], *([bug] for bug in options.known)])
        return [(f"{prefix}-{seed}", seed, usual()) for seed in itertools.islice(seeds, options.runs)]

    alarms = 0
    for number in range(1, options.nights + 1):
        code, issues, _ = submit(options, f"{prefix}-night-{number:02}", night(), "--line")
        alarms += number > 3 and code == 1
        print(f"night {number}: exit {code}", *issues, sep="\n  ", flush=True)
    count = json.load(urllib.request.urlopen(f"{options.url}/v1/suites/{prefix}/issues"))["count"]

    flagged = []
    for bug in options.added:
        runs, third = night(), options.runs // 3
        _, _, without = submit(options, f"{prefix}-without", [("without-" + name, seed, bugs) for name, seed, bugs in runs[:third]])
        delete(options, f"{prefix}-without")
        code, issues, failed = submit(options, f"{prefix}-added", [(name, seed, bugs + [bug]) for name, seed, bugs in runs[:third]] + runs[third:])
        delete(options, f"{prefix}-added")
        fails = sum(bool(failed[name] - without["without-" + name]) for name, _, _ in runs[:third])
        flagged += [code == 1] * (fails >= 3)
        print(f"with {bug}, which fails {fails} runs: exit {code}", *issues, sep="\n  ", flush=True)
    print(f"{alarms} false alarms in {options.nights - 3} nights; {count} issues for {len(options.known)} bugs; "
          f"{sum(flagged)} of {len(flagged)} added bugs flagged")


if __name__ == "__main__":
    main()

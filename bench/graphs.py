#!/usr/bin/env python3
"""graphs.py [--events E] [--seed S] ["SHAPE [OPTION…]" …]: each question of each generated service, in a fresh process, against its truth.

Run it under "taskset -c N" for one core. Times are seconds. The exit code is 1 if a verdict is wrong, or is not confirmed in full.
"""
import argparse, json, pathlib, random, resource, subprocess, sys, tempfile

SHAPES = ["ordered", "ordered --needle", "unacknowledged", "wait_die", "footman", "unordered", "transactions", "transactions --needle",
          "primary", "primary --keys 1", "primary --keys 1000", "primary --needle", "quorum", "clients_only"]
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--events", type=int, default=2_000_000)
parser.add_argument("--processes", type=int, default=512)
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument("--only", default="", help="the questions whose names start so")
parser.add_argument("--cutcheck", default=pathlib.Path(__file__).resolve().parent.parent / "cutcheck")
parser.add_argument("shapes", nargs="*", default=SHAPES)
options, faults = parser.parse_args(), 0
print(f"seed {options.seed}\n| run | question | status | read | decide and check | ratio | whole CPU |\n|" + " --- |" * 7)
for shape in options.shapes:
    with tempfile.TemporaryDirectory() as scratch:
        run = pathlib.Path(scratch, "run")
        subprocess.run([options.cutcheck, "generate", f"--seed={options.seed}", f"--processes={options.processes}", f"--events={options.events}",
                        "--out", run, "--shape", *shape.split()], check=True, capture_output=True)
        for name, truth in json.loads((run / "expected.json").read_text()).items():
            if name.startswith(options.only):
                before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
                report = json.loads(subprocess.run([options.cutcheck, "check", run, "--suite", run / "suite.toml", "--only", name, "--json"],
                                                   stdout=subprocess.PIPE).stdout)
                (verdict,), cpu = report["verdicts"], sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
                read, took = report["stats"]["read_millis"] / 1000, verdict["stats"]["millis"] / 1000
                fault = verdict["status"] != "incomplete" and (verdict["status"], verdict.get("certified")) != (truth, "confirmed in full")
                faults += fault
                note = f" (is {truth}; {verdict.get('certified', verdict.get('error'))})" if fault else ""
                print(f"| `{shape}` | {name} | {verdict['status']}{note} | {read:.1f} | {took:.1f} | {took / read:.1f} | {cpu:.1f} |", flush=True)
sys.exit(faults > 0)

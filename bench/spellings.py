#!/usr/bin/env python3
"""Asks questions in the several spellings of spellings.toml, to see that the answer and its cost don't depend on the spelling.

  bench/spellings.py WORK [--only WORKLOAD...] [--tool CUTCHECK] [--seed S] [--repeats N]

Questions share caches within a run, and the first one pays for warm-up. So each round is a new process that asks every
question once, in the same order: the first round as its suite spells it (spelling 0), the next in spelling 1, and so on.
The runs are made once and kept in the folder WORK, as is each round's suite. A workload such as tollgate-bugs may be named too.

It exits 1 if a spelling contradicts another or the run's known truth, is not confirmed in full, or takes over 1 s and over
three times as long as the best.
"""
import argparse, json, pathlib, re, subprocess, sys, tomllib

import workloads

SPELLINGS = tomllib.loads(pathlib.Path(__file__).with_suffix(".toml").read_text())
SLOW_FACTOR, SLOW_SECONDS = 3, 1


def all_spellings(question, others):
    """The suite's own spelling, and then the others."""
    numbers = re.findall(r"\d+", question["query"])
    return [question["query"], *(text.replace("LIMIT", numbers[-1]) if numbers else text for text in others)]


def table(name, query, question):
    skew = f"skew = {question['skew']}\n" if "skew" in question else ""
    return f"[{name}]\nquery = '''{query}'''\n{skew}\n"


def ask(tool, run, suite):
    """Each question's verdict, by its name."""
    report = subprocess.run([tool, "check", run, "--suite", suite, "--json", "--threads", "1"], stdout=subprocess.PIPE).stdout
    return {verdict["name"]: verdict for verdict in json.loads(report)["verdicts"]}


def seconds(verdict):
    return verdict.get("stats", {}).get("millis", 0) / 1000


def fault(verdict, verdicts, truth):
    """What is wrong with one spelling's verdict, beside those of all the question's spellings, if anything."""
    decided = [other for other in verdicts if other["status"] in workloads.DECIDED]
    if verdict["status"] not in workloads.DECIDED:
        return "UNDECIDED"
    if truth not in (None, verdict["status"]):
        return "WRONG"
    if any(other["status"] != verdict["status"] for other in decided):
        return "DISAGREES"
    if verdict.get("certified") != "confirmed in full":
        return "UNCONFIRMED"
    if seconds(verdict) > max(SLOW_SECONDS, SLOW_FACTOR * min(map(seconds, decided))):
        return "SLOW"
    return None


def compare(options, workload):
    """Prints one workload's times and faults, and returns the number of faults."""
    run = workload.run(options.work, options.seed)
    questions = tomllib.loads(workload.suite(run).read_text())
    spellings = {name: all_spellings(questions[name], others) for name, others in SPELLINGS[workload.name.split("-")[0]].items()}
    suites = []
    for number in range(max(map(len, spellings.values()))):
        # A question that has run out of spellings is asked in its first, so that the later ones find the same caches.
        suite = options.work / f"spelling-{number}-{run.name}.toml"
        suite.write_text("".join(table(name, texts[number if number < len(texts) else 0], questions[name]) for name, texts in spellings.items()))
        suites.append(suite)
    # The repeats of one round lie far apart, so that a busy minute does not spoil them all.
    repeats = [[ask(options.tool, run, suite) for suite in suites] for _ in range(options.repeats)]
    truth, faults = workload.truth(run), 0
    for name, texts in spellings.items():
        verdicts = [min((rounds[number][name] for rounds in repeats), key=seconds) for number in range(len(texts))]
        print(f"{workload.name} {name:28}", *(f"{seconds(verdict):6.2f}" for verdict in verdicts), "s")
        for number, verdict in enumerate(verdicts):
            if problem := fault(verdict, verdicts, truth.get(name)):
                faults += 1
                print(f"  spelling {number}: {problem}: {verdict['status']}, {verdict.get('method') or verdict.get('error')}")
    print(f"{workload.name}: {faults} faults in {sum(map(len, spellings.values()))} spellings of {len(spellings)} questions", flush=True)
    return faults


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=lambda path: pathlib.Path(path).resolve())
    respelt = [name for name in workloads.BY_NAME if name.split("-")[0] in SPELLINGS]
    parser.add_argument("--only", nargs="+", choices=respelt, default=list(SPELLINGS), metavar="WORKLOAD", help=", ".join(respelt))
    parser.add_argument("--tool", default=workloads.LAUNCHER, help="the launcher of the program to judge")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=1, help="of each round, for a noisy machine; the best time counts")
    options = parser.parse_args()
    return 1 if sum(compare(options, workloads.BY_NAME[name]) for name in options.only) else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Respells questions at random, to see that neither the answer nor its cost depends on the spelling.

  bench/spellings.py [SHORT_RUN,]RUN[:SUITE]... [--count N] [--seed S] [--jar JAR]

The suite is the run's own suite.toml unless another is named; a relative name is first looked for in the run. Runs come from
`cutcheck generate`, workloads.py or examples/. rewrites.py has the rewrites. They start from the suite's spelling and, for a
run that is named after a system of spellings.toml, from those too.

It exits 1 if a spelling contradicts another, is undecided or not confirmed in full, or takes over 1 s and over three times
as long as the best. Given a shorter run of the same system, it also reports steps that grow much faster than the best
spelling's, which shows a cliff on runs that are too small to be slow.
"""
import argparse, collections, dataclasses, os, pathlib, random, re, subprocess, sys, tomllib

import rewrites
import workloads

WRITTEN = tomllib.loads(pathlib.Path(__file__).with_suffix(".toml").read_text())
DECIDED = workloads.DECIDED | {"measured"}
SLOW_FACTOR, SLOW_MILLIS = 3, 1000
GROWTH_FACTOR, FEW_STEPS = 2, 10_000_000


@dataclasses.dataclass(frozen=True)
class Answer:
    status: str
    method: str
    millis: int
    steps: int


def located(what: str) -> str:
    return subprocess.check_output([workloads.LAUNCHER], env={**os.environ, "CUTCHECK_PRINT": what}, text=True).strip()


class Session:
    """A warm process that has read one run."""

    def __init__(self, run: pathlib.Path, suite: str, options: argparse.Namespace) -> None:
        command = [f"{located('jdk')}/bin/java", f"-Xmx{options.heap}", "-Xss8m", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED",
                   "-cp", options.jar, str(workloads.ROOT / "bench/QuestionCosts.java"),
                   str(run), str(run / suite if (run / suite).exists() else suite), str(options.seconds)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.queries = dict(line.replace("\f", "\n").split("\t", 1) for line in iter(self.read, ""))

    def read(self) -> str:
        line = self.process.stdout.readline() if self.process.stdout else ""
        if not line:
            sys.exit("QuestionCosts.java has ended early")
        return line.rstrip("\n")

    def ask(self, name: str, query: str) -> Answer:
        print(name, query.replace("\n", "\f"), sep="\t", file=self.process.stdin, flush=True)
        status, method, millis, steps = self.read().split("\t")
        return Answer(status, method, int(millis), int(steps))


def fault(answers: list[Answer], all_answers: list[list[Answer]]) -> str:
    """What is wrong with one spelling, beside all of its question's. Each has an answer for each run, the longest last."""
    for run, answer in enumerate(answers):
        if answer.status not in DECIDED:
            return answer.status
        if any(other[run].status in DECIDED - {answer.status} for other in all_answers):
            return "DISAGREES"
    decided = [other for other in all_answers if all(it.status in DECIDED for it in other)]
    if answers[-1].millis > max(SLOW_MILLIS, SLOW_FACTOR * min(other[-1].millis for other in decided)):
        return "slow"
    best = min(decided, key=lambda other: other[-1].steps)
    grows = answers[-1].steps * best[0].steps > GROWTH_FACTOR * best[-1].steps * answers[0].steps
    return "grows" if grows and answers[-1].steps > max(FEW_STEPS, SLOW_FACTOR * best[-1].steps) else "fine"


def starting_points(system: str, name: str, query: str) -> list[str]:
    limit = (re.findall(r"\d+", query) or [""])[-1]
    return [query, *(text.replace("LIMIT", limit) for text in WRITTEN.get(system, {}).get(name, []))]


def compare(target: str, count: int, options: argparse.Namespace) -> collections.Counter[str]:
    """Prints the faults of so many respellings of one suite, and counts them."""
    folders, _, suite = target.partition(":")
    runs = [pathlib.Path(folder) for folder in folders.split(",")]
    sessions = [Session(run, suite or "suite.toml", options) for run in runs]
    system = runs[-1].name.split("-")[0]
    names = [name for name, query in sessions[-1].queries.items() if not query.lstrip().startswith("for") and re.search(options.only, name)]
    random.Random(f"{options.seed} {system}").shuffle(names)
    found: collections.Counter[str] = collections.Counter()
    for place, name in enumerate(names[:count]):
        # The suite's own spelling comes first, and pays for the caches that the others then find.
        own = [session.ask(name, session.queries[name]) for session in sessions]
        if any(answer.status == "invalid" for answer in own):
            continue
        tried = []
        for number in range(place, count, len(names)):
            answers = []
            for session in sessions:
                rng = random.Random(f"{options.seed} {name} {number}")
                query, applied = rewrites.respell(rng.choice(starting_points(system, name, session.queries[name])), rng, options.rewrites)
                answers.append(session.ask(name, query))
            tried.append((query, applied, answers))
        for query, applied, answers in tried:
            found[problem := fault(answers, [own, *(it for _, _, it in tried)])] += 1
            if problem != "fine":
                print(f"{problem}: {system} {name}, by {' '.join(applied)}\n  {query}")
                for title, shown in (("this", answers), ("own", own)):
                    print(f"    {title}:", "; ".join(f"{it.status} {it.method} {it.millis} ms {it.steps:,} steps" for it in shown), flush=True)
    for session in sessions:
        session.process.communicate()
    print(f"{target}: {dict(found)}", flush=True)
    return found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("targets", nargs="+", metavar="[SHORT_RUN,]RUN[:SUITE]")
    parser.add_argument("--count", type=int, default=500, help="of respellings, shared among the targets")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rewrites", type=int, default=5, help="the most that make one respelling")
    parser.add_argument("--only", default="", metavar="REGEX", help="for the names of questions")
    parser.add_argument("--seconds", type=int, default=60, help="of CPU, after which a question is cancelled")
    parser.add_argument("--heap", default="3500m")
    parser.add_argument("--jar", help="the program to judge; by default this one")
    options = parser.parse_args()
    options.jar = options.jar or located("jar")
    found: collections.Counter[str] = collections.Counter()
    for place, target in enumerate(options.targets):
        found += compare(target, len(range(place, options.count, len(options.targets))), options)
    print(f"{found.total()} respellings: {dict(found)}")
    return 0 if set(found) == {"fine"} else 1


if __name__ == "__main__":
    sys.exit(main())

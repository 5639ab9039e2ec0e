#!/usr/bin/env python3
"""Says where a night's time went, from what bench/Steady.java printed and bench/machine-time.py recorded.

  bench/night-table.py --clients LOG... --machines NAME RECORD... [--machines NAME RECORD...]

It prints Markdown: the waits of single runs, when the machines of each group had finished each phase, how they spent
their time until 90% of the checking ones had finished, and how the last of those differ from the rest.
A machine has finished a phase when its counter has made 99.9% of its rise. Records may be gzipped.
"""
import argparse
import bisect
import gzip
import json
import statistics
from collections.abc import Callable
from pathlib import Path

Counters = dict[str, float]
PHASES = {"has stored its last copy": "copies", "has checked its last run": "checking"}
USES: dict[str, Callable[[Counters], float]] = {
    "reading and checking": lambda rise: rise["checking"],
    "the compiler": lambda rise: rise["compiler"],
    "the collector": lambda rise: rise["collector"],
    "sending and storing, in the process": lambda rise: rise["process"] - rise["checking"] - rise["compiler"] - rise["collector"],
    "the kernel's network, and other processes": lambda rise: sum(rise[state] for state in ("user", "nice", "system", "irq", "softirq")) - rise["process"],
    "taken by the host": lambda rise: rise["steal"],
    "waiting for the disk": lambda rise: rise["iowait"],
    "idle": lambda rise: rise["idle"],
}


class Machine:
    def __init__(self, record: Path) -> None:
        self.name = record.parent.name
        text = gzip.decompress(record.read_bytes()).decode() if record.suffix == ".gz" else record.read_text()
        self.samples: list[Counters] = []
        last: Counters = dict.fromkeys(["checking", "compiler", "collector", "copies", "jobs"], 0)
        for line in text.splitlines():
            last = last | json.loads(line)
            self.samples.append(last)

    def at(self, time: float) -> Counters:
        return self.samples[max(0, bisect.bisect(self.samples, time, key=lambda sample: sample["time"]) - 1)]

    def rise(self, start: float, end: float) -> Counters:
        before = self.at(start)
        return {name: value - before.get(name, 0) for name, value in self.at(end).items()}

    def finished(self, counter: str, start: float, end: float) -> float | None:
        """Nothing if the machine had no part in that phase."""
        rise = self.rise(start, end)[counter]
        enough = self.at(start)[counter] + 0.999 * rise
        return next(sample["time"] - start for sample in self.samples if sample[counter] >= enough) if rise >= 1 else None


def quantiles(values: list[float], *shares: float) -> list[float]:
    return [sorted(values)[min(len(values) - 1, int(share * len(values)))] for share in shares]


def row(title: str, cells: list[str]) -> None:
    print("| " + " | ".join([title, *cells]) + " |")


def head(title: str, columns: list[str]) -> None:
    print()
    row(title, columns)
    row("---", ["---"] * len(columns))


def print_uses(groups: dict[str, list[Machine]], start: float, end: float, runs: int) -> None:
    rises = [[machine.rise(start, end) for machine in machines] for machines in groups.values()]
    head(f"share of the first {end - start:.0f} s, and seconds for each of their {runs} runs", [f"{name} ({len(group)})" for name, group in groups.items()])
    for title, use in USES.items():
        wholes = [sum(each(rise) for rise in group for each in USES.values()) for group in rises]
        parts = [sum(map(use, group)) for group in rises]
        row(title, [f"{part / whole:.0%}, {part / runs:.2f}" for part, whole in zip(parts, wholes, strict=True)])
    for counter in ("received", "sent", "written"):
        row(f"MB {counter} a run", [f"{sum(rise[counter] for rise in group) / runs / 1e6:.0f}" for group in rises])


def print_tail(machines: list[Machine], start: float, end: float) -> None:
    finishes = {machine: time for machine in machines if (time := machine.finished("checking", start, end)) is not None}
    ordered = sorted(finishes, key=lambda machine: finishes[machine])
    parts = {"the first 90%": ordered[:int(0.9 * len(ordered))], "the last 10%": ordered[int(0.9 * len(ordered)):], "the last one": ordered[-1:]}
    rises = [[machine.rise(start, end) for machine in part] for part in parts.values()]
    head("medians of the machines that check", list(parts))
    for title, counter in (("runs checked", "jobs"), ("seconds of checking", "checking"), ("seconds taken by the host", "steal"), ("seconds idle", "idle")):
        row(title, [f"{statistics.median(rise[counter] for rise in part):.0f}" for part in rises])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--clients", nargs="+", type=Path, required=True)
    parser.add_argument("--machines", nargs="+", action="append", required=True)
    args = parser.parse_args()
    lines = [line.split() for log in args.clients for line in log.read_text().splitlines()]
    runs = [(float(words[1]), float(words[2]), float(words[3])) for words in lines if words[:1] == ["run"]]
    start, end = min(due for due, _, _ in runs), max(due + wait for due, wait, _ in runs)
    groups = {name: [Machine(Path(record)) for record in records] for name, *records in args.machines}
    everybody = [machine for machines in groups.values() for machine in machines]
    print(f"{len(runs)} runs in {end - start:.0f} s; {sum(words[:1] == ['failed'] for words in lines)} failed.")

    head("seconds for one run", ["median", "slowest 1%", "slowest"])
    row("to its acknowledgement", [f"{wait:.1f}" for wait in quantiles([run[2] for run in runs], 0.5, 0.99, 1)])
    row("to its final report", [f"{wait:.1f}" for wait in quantiles([run[1] for run in runs], 0.5, 0.99, 1)])

    head("seconds until", ["half", "90%", "the last"])
    row("runs are acknowledged", [f"{time:.0f}" for time in quantiles([due + wait - start for due, _, wait in runs], 0.5, 0.9, 1)])
    row("runs are decided", [f"{time:.0f}" for time in quantiles([due + wait - start for due, wait, _ in runs], 0.5, 0.9, 1)])
    most = end
    for title, counter in PHASES.items():
        times = quantiles([time for machine in everybody if (time := machine.finished(counter, start, end + 5)) is not None], 0.5, 0.9, 1)
        row(f"a machine {title}", [f"{time:.0f}" for time in times])
        most = start + times[1]
    print_uses(groups, start, most, sum(due + wait <= most for due, wait, _ in runs))
    print_tail(everybody, start, end + 5)


if __name__ == "__main__":
    main()

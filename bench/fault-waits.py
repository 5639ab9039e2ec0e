#!/usr/bin/env python3
"""Compares the waits during faults with those before them, from what bench/Steady.java printed, and draws them.

  bench/fault-waits.py --trial TITLE LOG FAULT_BEGAN FAULT_ENDED [--trial ...] [--svg FILE]

Times are Unix seconds. A fault's period has the runs that were due from 30 s before it until 2 minutes after it.
The undisturbed period has those before that, but for the first --settle seconds. It prints a table in Markdown.
"""
import argparse
import html
import math
from pathlib import Path

BEFORE_SECONDS, AFTER_SECONDS = 30, 120
COLUMNS, WIDTH, HEIGHT, LEFT, TOP, BOTTOM = 3, 320, 170, 40, 26, 24


class Trial:
    def __init__(self, title, log, began, ended, settle_seconds):
        self.title, self.began, self.ended = title, float(began), float(ended)
        lines = [line.split() for line in Path(log).read_text().splitlines()]
        self.runs = sorted((float(words[1]), float(words[2])) for words in lines if words[:1] == ["run"])
        self.short_of_copies = [(float(words[1]), int(words[3])) for words in lines if words[:1] == ["cluster"]]
        self.undisturbed = self._waits(self.runs[0][0] + settle_seconds, self.began - BEFORE_SECONDS)
        self.disturbed = self._waits(self.began - BEFORE_SECONDS, self.ended + AFTER_SECONDS)

    def _waits(self, start, end):
        return sorted(wait for due, wait in self.runs if start <= due < end)

    def whole_after(self):
        """The seconds from the fault's end to the first look, after the worst one, at which no run lacked a copy."""
        worst, _ = max((look for look in self.short_of_copies if look[0] > self.began), key=lambda look: look[1])
        whole = [time for time, count in self.short_of_copies if time >= max(worst, self.ended) and count == 0]
        return f"{whole[0] - self.ended:.0f} s" if whole else "not seen"

    def row(self):
        added = slowest_percent(self.disturbed) - slowest_percent(self.undisturbed)
        cells = [self.title, *(describe(waits) for waits in (self.undisturbed, self.disturbed)), f"**{added:.1f}**", self.whole_after()]
        return "| " + " | ".join(cells) + " |"

    def height(self):
        return 10 * math.ceil(max(wait for _, wait in self.runs) / 10)

    def panel(self, usual_longest):
        longest = max(usual_longest, self.height())
        start, end = self.runs[0][0], self.runs[-1][0]
        x = lambda time: LEFT + (time - start) / (end - start) * (WIDTH - LEFT - 10)
        y = lambda wait: HEIGHT - BOTTOM - wait / longest * (HEIGHT - BOTTOM - TOP)
        yield text(LEFT, 16, self.title, 'font-weight="bold"')
        yield f'<path d="M{x(self.began):.0f} {TOP}H{x(self.ended) + 1:.0f}V{y(0):.0f}H{x(self.began):.0f}z" fill="#ef9a9a"/>'
        for wait in range(0, longest + 1, 10 * math.ceil(longest / 50)):
            yield f'<path d="M{LEFT} {y(wait):.0f}H{WIDTH - 10}" stroke="#ddd"/>'
            yield text(LEFT - 4, y(wait) + 4, f"{wait} s", 'text-anchor="end"')
        for minute in range(0, int(end - start) // 60, 5):
            yield text(x(start + 60 * minute), HEIGHT - 8, f"{minute} min", 'text-anchor="middle"')
        dots = "".join(f"M{x(due):.0f} {y(wait):.0f}h0" for due, wait in self.runs)
        yield f'<path d="{dots}" stroke="#1565c0" stroke-width="2.5" stroke-linecap="round"/>'


def slowest_percent(waits):
    """The 99th percentile, by nearest rank."""
    return waits[math.ceil(0.99 * len(waits)) - 1]


def describe(waits):
    return f"{len(waits)}: {waits[len(waits) // 2]:.1f}, {slowest_percent(waits):.1f}, {waits[-1]:.1f}"


def text(x, y, words, more):
    return f'<text x="{x:.0f}" y="{y:.0f}" {more}>{html.escape(words)}</text>'


def draw(trials):
    heights = sorted(trial.height() for trial in trials)
    longest = max(height for height in heights if height <= 3 * heights[0])  # A far higher panel gets a scale of its own.
    size = f'width="{COLUMNS * WIDTH}" height="{math.ceil(len(trials) / COLUMNS) * HEIGHT}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for at, trial in enumerate(trials):
        yield f'<g transform="translate({at % COLUMNS * WIDTH} {at // COLUMNS * HEIGHT})">'
        yield from trial.panel(longest)
        yield "</g>"
    yield "</svg>\n"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--trial", nargs=4, action="append", required=True)
    parser.add_argument("--settle", type=float, default=30)
    parser.add_argument("--svg", type=Path)
    options = parser.parse_args()
    trials = [Trial(*trial, options.settle) for trial in options.trial]
    print("| trial | undisturbed runs: median, slowest 1%, longest wait | the same around the fault | added to the slowest 1% | copies whole after |")
    print("| --- | --- | --- | --- | --- |")
    print(*(trial.row() for trial in trials), sep="\n")
    if options.svg:
        options.svg.write_text("\n".join(draw(trials)))


if __name__ == "__main__":
    main()

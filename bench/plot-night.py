#!/usr/bin/env python3
"""Draws the runs that a night has decided against time, as SVG, from its shares' records.

  bench/plot-night.py TITLE [--mark UNIX_SECONDS LABEL] SHARE.json... > night.svg
"""
import argparse, html, json, math, pathlib

WIDTH, HEIGHT, LEFT, BOTTOM, TOP, RIGHT = 640, 300, 60, 40, 34, 20


def ticks(greatest):
    scale = 10 ** math.floor(math.log10(greatest / 5))
    step = next(scale * factor for factor in (1, 2, 5, 10) if greatest / (scale * factor) <= 6)
    return [step * i for i in range(int(greatest / step) + 1)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mark", nargs=2)
    parser.add_argument("title")
    parser.add_argument("shares", nargs="+", type=pathlib.Path)
    options = parser.parse_args()
    runs = [run for share in options.shares for run in json.loads(share.read_text())["runs"] if not run["failure"]]
    start = min(run["due_at"] for run in runs)
    seconds = (max(run["finished_at"] for run in runs) - start) / 1000
    x = lambda second: LEFT + second / seconds * (WIDTH - LEFT - RIGHT)
    y = lambda count: HEIGHT - BOTTOM - count / len(runs) * (HEIGHT - BOTTOM - TOP)
    text = lambda a, b, words, more="": f'<text x="{a:.0f}" y="{b:.0f}" {more}>{html.escape(words)}</text>'

    parts = ['<rect width="100%" height="100%" fill="white"/>', text(LEFT, 20, options.title, 'font-weight="bold"')]
    for count in ticks(len(runs)):
        parts.append(f'<path d="M{LEFT} {y(count):.0f}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 6, y(count) + 4, f"{count:,.0f}", 'text-anchor="end"'))
    parts += [text(x(second), HEIGHT - BOTTOM + 16, f"{second:g} s", 'text-anchor="middle"') for second in ticks(seconds)]
    for row, (key, label, colour) in enumerate([("stored_at", "acknowledged", "#999"), ("finished_at", "decided", "#1565c0")]):
        times = sorted((run[key] - start) / 1000 for run in runs)
        drawn = [*range(0, len(times), max(1, len(times) // 200)), len(times) - 1]
        points = " ".join(f"{x(times[i]):.1f},{y(i + 1):.1f}" for i in drawn)
        parts.append(f'<polyline points="{LEFT},{y(0)} {points}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts.append(text(LEFT + 10, TOP + 16 + 16 * row, "runs " + label, f'fill="{colour}"'))
    if options.mark:
        at = x(float(options.mark[0]) - start / 1000)
        parts.append(f'<path d="M{at:.0f} {TOP}V{HEIGHT - BOTTOM}" stroke="#c62828" stroke-dasharray="4"/>')
        parts.append(text(at + 5, HEIGHT - BOTTOM - 8, options.mark[1], 'fill="#c62828"'))
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" font-family="sans-serif" font-size="12">')
    print(*parts, "</svg>", sep="\n")


if __name__ == "__main__":
    main()

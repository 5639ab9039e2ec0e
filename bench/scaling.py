#!/usr/bin/env python3
"""Shows how the time of each payments question grows with the events of a run, on one core.

  bench/scaling.py PAYMENTS_DIR [--seed S] [--core C] [--plot FILE.svg] > table.md

PAYMENTS_DIR has payments.py, paysim.cpp and questions.toml. The last column is a run of 2 million
events in which one shard gets half of all payments. Each run is checked three times in one process,
and each question's best time counts, so that compiling does not. Every known truth must be met, and
every verdict confirmed in full.
"""
import argparse, json, os, pathlib, shutil, subprocess, sys, tempfile

SIZES = [250_000, 500_000, 1_000_000, 2_000_000, 4_000_000]
LAUNCHER = pathlib.Path(__file__).resolve().parent.parent / "cutcheck"
ZIPF_WEIGHT = "1.0 / (s + 1)"
HOT_WEIGHT = "(s ? 1.0 / (s + 1) : 4.3)"  # as much as the other 111 shards together


def with_hot_shard(payments, scratch):
    copy = scratch / "hot-payments"
    shutil.copytree(payments, copy, copy_function=shutil.copyfile)
    copy.chmod(0o755)
    source = (copy / "paysim.cpp").read_text()
    if source.count(ZIPF_WEIGHT) != 1:
        sys.exit("paysim.cpp no longer weighs its shards as this script expects")
    (copy / "paysim.cpp").write_text(source.replace(ZIPF_WEIGHT, HOT_WEIGHT))
    return copy


def measure(payments, events, options, scratch):
    """Milliseconds for reading and for each question."""
    run = scratch / "run"
    subprocess.run([sys.executable, payments / "payments.py", "generate", "--seed", str(options.seed),
                    "--processes", "512", "--events", str(events), "--out", run], check=True, stdout=sys.stderr)
    check = [LAUNCHER, "check", run, "--suite", run / "suite.toml", "--json"]
    copies = [scratch / f"again-{i}" for i in range(2)]
    for copy in copies:
        copy.symlink_to(run)
    output = subprocess.run(["taskset", "-c", str(options.core), *check, *copies], stdout=subprocess.PIPE).stdout
    expected, best = json.loads((run / "expected.json").read_text()), {}
    for report in map(json.loads, output.splitlines()):
        times = {"reading the run": report["stats"]["read_millis"]}
        for verdict in report["verdicts"]:
            name, status = verdict["name"], verdict["status"]
            if status != expected.get(name, status) or verdict.get("certified") != "confirmed in full":
                sys.exit(f"{name} at {events} events: {status}, {verdict.get('certified')}")
            times[name] = verdict["stats"]["millis"]
        best = {name: min(millis, best.get(name, millis)) for name, millis in times.items()}
    if not best:
        sys.exit(f"no report at {events} events")
    for copy in copies:
        copy.unlink()
    shutil.rmtree(run)
    return best


def plot(totals):
    x = lambda events: 60 + events / SIZES[-1] * 550
    y = lambda millis: 260 - millis / max(totals) * 215
    points = list(zip(SIZES, totals))
    parts = ['<rect width="100%" height="100%" fill="white"/>',
             '<text x="60" y="22" font-weight="bold">A payments run with 49 confirmed questions, on one core, quick compiler only</text>',
             '<path d="M60 35V260H620" fill="none" stroke="#888"/>',
             f'<path d="M60 260{"".join(f"L{x(e):.0f} {y(t):.0f}" for e, t in points)}" fill="none" stroke="#26a" stroke-width="2"/>',
             '<text x="340" y="294" text-anchor="middle">millions of events</text>']
    for events, millis in points:
        parts += [f'<circle cx="{x(events):.0f}" cy="{y(millis):.0f}" r="3" fill="#26a"/>',
                  f'<text x="{x(events):.0f}" y="{y(millis) - 9:.0f}" text-anchor="middle">{millis / 1000:.1f} s</text>',
                  f'<text x="{x(events):.0f}" y="276" text-anchor="middle">{events / 1e6:g}</text>']
    opening = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 300" font-family="sans-serif" font-size="12">'
    return "\n".join([opening, *parts, "</svg>\n"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("payments", type=pathlib.Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)))
    parser.add_argument("--plot", type=pathlib.Path)
    options = parser.parse_args()
    subprocess.run([LAUNCHER, "--version"], check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory() as folder:
        scratch = pathlib.Path(folder)
        columns = [measure(options.payments, events, options, scratch) for events in SIZES]
        columns.append(measure(with_hot_shard(options.payments, scratch), 2_000_000, options, scratch))
    totals = [sum(column.values()) for column in columns]
    print("| milliseconds | " + " | ".join(f"{events / 1e6:g} M" for events in SIZES) + " | 2 M, hot shard |")
    print("| --- |" + " ---: |" * len(columns))
    for name in columns[0]:
        print(f"| {name} | " + " | ".join(str(column[name]) for column in columns) + " |")
    print("| all | " + " | ".join(map(str, totals)) + " |")
    if options.plot:
        options.plot.write_text(plot(totals[:len(SIZES)]))


if __name__ == "__main__":
    main()

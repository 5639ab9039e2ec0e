#!/usr/bin/env python3
"""prepare.py queue|number SEED: makes the runs of turns.sh under /tmp/w. Run it in a checkout of 4.0 that has the reference tools beside it, as ../shared."""
import pathlib, shutil, sys, time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, "bench")
from workloads import LAUNCHER, SHARED, call

W, seed, began = pathlib.Path("/tmp/w"), int(sys.argv[2]), time.time()
(W / "reports").mkdir(parents=True, exist_ok=True)


def columns(name):
    call(LAUNCHER, "convert", W / name, "--to", "columns", "--out", W / f"c{name}")
    shutil.copy(W / name / "suite.toml", W / f"c{name}")


def payments(name, seed, events=2_000_000, processes=512):
    call("python3", SHARED / "payments/payments.py", "generate", "--seed", seed, "--processes", processes, "--events", events, "--out", W / name)
    if events == 2_000_000:
        columns(name)


def system(kind, name, seed, events=2_000_000, *bugs):
    call("python3", f"bench/systems/{kind}.py", W / name, "--seed", seed, "--events", events, "--bugs", *bugs)


def exchange_as_columns():
    system("exchange", "x", seed)
    call("zstd", "-q", "--rm", *(W / "x").glob("*.jsonl"))
    columns("x")


payments("first", seed, 20_000, 64)  # Compiles the generator.
jobs = [(payments, f"p{at}", seed + at) for at in range(4)]
jobs += [(call, LAUNCHER, "generate", "--shape", "payments", "--zstd", "--seed", seed + at, "--processes", 64, "--events", 3000 if at else 10_000, "--out", W / f"s{at}") for at in range(8)]
if sys.argv[1] == "queue":
    (W / "tiny").mkdir()
    (W / "tiny/a.jsonl").write_text('{"init":{"x":3}}\n{"seq":1,"set":{"x":7}}\n{"end":1}\n')
    (W / "tiny/suite.toml").write_text("[seven]\nquery = 'possibly proc(\"a\").x == 7'\n")
    jobs += [(exchange_as_columns,)]
else:
    for kind, bugs in ("exchange", ["fill_twice", "sell_unreserved", "match_while_halted"]), ("ride_hailing", ["pay_twice", "accept_while_busy", "overdraw"]):
        jobs = [(system, kind, f"{kind[0]}{at:02}", seed + at, 2_000_000, *bugs * (at % 4 == 3)) for at in range(12)] + jobs
        jobs += [(system, kind, f"{kind[0]}warm{at}", seed + 50 + at, 1_000_000) for at in range(6)]
        questions = pathlib.Path(f"bench/systems/{kind}.toml").read_text().split("\n\n")
        (W / f"{kind[0]}-3.1.toml").write_text("\n\n".join(it for it in questions if "'finally " not in it and "distinct(" not in it))
with ThreadPoolExecutor(32) as pool:
    for job, _ in zip(jobs, pool.map(lambda job: job[0](*job[1:]), jobs)):
        print(job[0].__name__, round(time.time() - began), end="; ", flush=True)

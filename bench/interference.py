#!/usr/bin/env python3
"""Measures what endless work does to a night's uploads, on one-core nodes, each pinned to a core of its own.

  bench/interference.py [--nodes N] [--seconds S] [--only recheck,adhoc,cancel] RUN...

Uploads arrive at 70% of what the nodes can decide. The slowest 1% of their waits is compared with that of an
undisturbed period before and after.

  recheck  60 stored runs are re-checked against three queries that never end
  adhoc    40 such queries are asked ad hoc
  cancel   how long after a DELETE the node's core is free, at many points of those queries

During the first two, a search that needs about 17 s of one core is asked as well, and timed.
Each RUN is a full-size folder of `cutcheck generate`. Every report must equal the local one. Needs N + 1 cores.
"""
import argparse, json, os, pathlib, random, shutil, subprocess, sys, tempfile, time, tomllib
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Night, cpu_of, member, pinned, verdicts

ENDLESS_BUDGET = 10**15
ENDLESS = [
    "possibly sum(abs(p.balance - q.balance) for p, q in pairs(procs)) == 77777777",
    "definitely count(p.queue == q.queue and p.busy for p, q in pairs(procs)) >= 9000",
    "possibly sum(m.credits for m in inflight) * count(p.busy for p in procs) == 999983",
]
STORED_RUNS, AD_HOC_QUERIES, SEARCH_SECONDS, LONGEST_SEARCH_WAIT = 60, 40, 17, 300


def ask(night, run, query, budget, wait=0):
    body = json.dumps({"query": query, "budget": budget}).encode()
    return night.cluster.call(night.any_node(), "POST", f"/v1/runs/{run}/queries?wait={wait}", [body])


def make_search(launcher, core, folder):
    """A run whose query needs about SEARCH_SECONDS. Returns its tar, the query and the seconds."""
    cuts = 2 * 10**9
    for name in "trial", "search":
        run = folder / name
        subprocess.run([launcher, "generate", "--shape", "hot", "--cuts", str(cuts), "--processes", "8", "--events", "2000",
                        "--out", run], check=True, capture_output=True)
        query = next(iter(tomllib.loads((run / "suite.toml").read_text()).values()))["query"]
        seconds, _ = cpu_of(pinned([core], launcher, "check", run, "--query", query, "--budget", ENDLESS_BUDGET))
        cuts = int(cuts * (SEARCH_SECONDS - 1) / (seconds - 1))
    return b"".join(member(log.name, log.read_bytes()) for log in run.glob("*.jsonl")) + bytes(1024), query, seconds


def time_search(night, name, tar, query):
    night.cluster.call(night.any_node(), "PUT", f"/v1/runs/{name}", [tar])
    start = time.monotonic()
    status = ask(night, name, query, ENDLESS_BUDGET, LONGEST_SEARCH_WAIT)["status"]
    if status not in ("never_held", "running"):
        sys.exit(f"the search ended as {status}")
    return f"{time.monotonic() - start:.0f} s" if status == "never_held" else f"over {LONGEST_SEARCH_WAIT} s"


def steady(night, rate, seconds, meanwhile=lambda: None):
    """The sorted waits, each counted from when its run was due, and what `meanwhile` returned. Lasts until that has."""
    def wait(due):
        name = night.decide(night.any_node())
        waited = time.monotonic() - due
        night.cluster.call(night.any_node(), "DELETE", f"/v1/runs/{name}")
        return waited

    with ThreadPoolExecutor(1000) as pool:
        other, start, waits = pool.submit(meanwhile), time.monotonic(), []
        while len(waits) < rate * seconds or not other.done():
            due = start + len(waits) / rate
            time.sleep(max(0, due - time.monotonic()))
            waits.append(pool.submit(wait, due))
    night.stored.clear()
    return sorted(w.result() for w in waits), other.result()


def slowest_percent(waits):
    return waits[int(0.99 * len(waits))]


def seconds_to_cancel(night, paths):
    start = time.monotonic()
    for path in paths:
        night.cluster.call(night.any_node(), "DELETE", path)
    while any(node["running"] + node["waiting"] for node in night.cluster.call(0, "GET", "/v1/cluster")["nodes"]):
        time.sleep(0.05)
    return time.monotonic() - start


def running_queries(night, runs):
    return [f"/v1/runs/{run}/queries/{query}" for run in runs for query in night.cluster.call(0, "GET", f"/v1/runs/{run}")["running_queries"]]


def measure(night, only, search):
    cluster, (tar, query, _) = night.cluster, search
    stored = [f"stored-{i}" for i in range(STORED_RUNS)]
    with ThreadPoolExecutor(night.size) as pool:
        list(pool.map(lambda i: cluster.call(i % night.size, "PUT", f"/v1/runs/{stored[i]}?batch=stored", [night.tars[i % len(night.tars)]]), range(STORED_RUNS)))
    suite = "".join(f"[q{i}]\nquery = '{text}'\nbudget = {ENDLESS_BUDGET}\n" for i, text in enumerate(ENDLESS))
    cluster.call(0, "PUT", "/v1/suites/endless", [suite.encode()])
    attacks = {
        "recheck": (lambda: cluster.call(0, "PUT", "/v1/batches/stored/checks/endless"), lambda: ["/v1/batches/stored/checks/endless"]),
        "adhoc": (lambda: [ask(night, stored[i], ENDLESS[i % 3], ENDLESS_BUDGET) for i in range(AD_HOC_QUERIES)], lambda: running_queries(night, stored)),
    }
    if attacks := {name: attack for name, attack in attacks.items() if name in only}:
        seconds, night.seconds = night.seconds, 20
        night.flat_out(night.any_node)  # Lets the compilers finish.
        rate = 0.7 * night.flat_out(night.any_node).rate
        calm, _ = steady(night, rate, seconds / 2)
        print(f"at {rate:.2f} runs/s, undisturbed: slowest 1% {slowest_percent(calm):.1f} s", flush=True)
        disturbed = {}
        for name, (begin, paths) in attacks.items():
            def disturb():
                begin()
                time.sleep(15)
                return time_search(night, f"search-{name}", tar, query)

            waits, searched = steady(night, rate, seconds, disturb)
            disturbed[name] = slowest_percent(waits)
            print(f"{name}: {len(waits)} uploads, median {waits[len(waits) // 2]:.1f} s, slowest 1% {disturbed[name]:.1f} s;"
                  f" the search took {searched}; all stopped {seconds_to_cancel(night, paths()):.1f} s after the first DELETE", flush=True)
        calm = sorted(calm + steady(night, rate, seconds / 2)[0])
        print(f"undisturbed: {len(calm)} uploads, median {calm[len(calm) // 2]:.1f} s, slowest 1% {slowest_percent(calm):.1f} s")
        print("; ".join(f"{name}: ratio {wait / slowest_percent(calm):.2f}" for name, wait in disturbed.items()), flush=True)
    if "cancel" in only:
        times = []
        for trial, delay in enumerate(delay for delay in (0.3, 0.8, 1.3, 2, 3, 5, 8) for _ in ENDLESS):
            ask(night, stored[-1 - trial], ENDLESS[trial % 3], ENDLESS_BUDGET + 1)
            time.sleep(delay * random.uniform(0.8, 1.2))
            times.append(seconds_to_cancel(night, running_queries(night, [stored[-1 - trial]])))
        print(f"cancel: {len(times)} trials, median {sorted(times)[len(times) // 2]:.2f} s, longest {max(times):.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", default=str(pathlib.Path(__file__).resolve().parent.parent / "cutcheck"))
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=120, help="of each measurement, at least")
    parser.add_argument("--only", default="recheck,adhoc,cancel")
    parser.add_argument("--dir", help="where the nodes' data goes")
    parser.add_argument("--port", type=int, default=7700)
    parser.add_argument("runs", nargs="+", type=pathlib.Path)
    parser.set_defaults(secure=False)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= options.nodes:
        sys.exit(f"needs {options.nodes + 1} cores")
    suite = options.runs[0] / "suite.toml"
    _, reports = cpu_of([options.launcher, "check", *options.runs, "--suite", suite, "--json"])
    folder = pathlib.Path(tempfile.mkdtemp(prefix="interference-", dir=options.dir))
    search = make_search(options.launcher, cores[0], folder)
    print(f"the search needs {search[2]:.0f} s alone", flush=True)
    os.environ["CUTCHECK_JAVA_OPTS"] = "-Xms1g -Xmx2867m"  # The heap of a machine with 4 GiB.
    cluster = Cluster(options, cores[: options.nodes], folder / "cluster")
    os.sched_setaffinity(0, cores[options.nodes :])
    try:
        expected = [verdicts(json.loads(line)) for line in reports.splitlines()]
        measure(Night(cluster, options.runs, suite, expected, options.seconds), options.only.split(","), search)
    finally:
        cluster.down()
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    main()

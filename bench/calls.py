#!/usr/bin/env python3
"""Times each call that writes, on an idle cluster of three nodes on this machine.

  bench/calls.py [--tool CUTCHECK] [--rounds N] [--port P]

One client makes the calls in turn on a tiny run, so the times are those of the catalog and of the synced files. It prints
each call's median in milliseconds, after as many rounds again to warm up, and last the sum of the medians.
"""
import argparse, collections, http.client, io, json, pathlib, statistics, subprocess, tarfile, tempfile, time

ROOT = pathlib.Path(__file__).resolve().parent.parent
LEASES = ROOT / "examples/leases"
SUITE = '[q]\nquery = "possibly count(p.holds_lease for p in procs) >= {}"\n'


def logs():
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as tar:
        for log in sorted(LEASES.glob("*.jsonl")):
            tar.add(log, log.name)
    return out.getvalue()


def play(port, rounds):
    """The milliseconds that each kind of call took."""
    times, node, tar = collections.defaultdict(list), http.client.HTTPConnection("127.0.0.1", port), logs()

    def call(kind, method, path, body=None):
        start = time.monotonic()
        node.request(method, f"/v1/{path}", body)
        answer = node.getresponse()
        text = answer.read()
        times[kind].append(1000 * (time.monotonic() - start))
        if answer.status >= 300:
            raise SystemExit(f"{method} {path}: {answer.status} {text.decode()}")

    call(None, "PUT", "suites/first", SUITE.format(2))
    for n in range(2 * rounds):
        run, other = f"runs/r{n}", f"runs/s{n}"
        call("upload", "PUT", f"{run}?suite=first&batch=b{n}", tar)
        call(None, "GET", f"{run}/checks/first?wait=60")
        call("edit of a suite", "POST", f"suites/edited{n // 10}/versions", SUITE.format(n + 3))
        call("check", "PUT", f"{run}/checks/edited{n // 10}")
        call(None, "GET", f"{run}/checks/edited{n // 10}?wait=60")
        call("ad-hoc query", "POST", f"{run}/queries?wait=60", json.dumps({"query": 'possibly proc("a").holds_lease'}))
        call("pin", "PUT", f"{run}/pin")
        call("unpin", "DELETE", f"{run}/pin")
        call(None, "PUT", f"{other}?batch=b{n}", tar)
        call("deletion of a run", "DELETE", run)
        call("deletion of a batch", "DELETE", f"batches/b{n}")
    return {kind: taken[rounds:] for kind, taken in times.items() if kind}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tool", default=ROOT / "cutcheck")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--port", type=int, default=7350)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = [options.tool, "cluster"]
        subprocess.run([*cluster, "up", "--dir", folder, "--port", str(options.port)], check=True, stdout=subprocess.DEVNULL)
        try:
            medians = {kind: statistics.median(taken) for kind, taken in play(options.port, options.rounds).items()}
        finally:
            subprocess.run([*cluster, "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    for kind, median in {**medians, "sum": sum(medians.values())}.items():
        print(f"{kind:20} {median:7.1f} ms")


if __name__ == "__main__":
    main()

"""The trials of statements.py that need a cluster on this machine, or an earlier version."""
import contextlib
import functools
import http.server
import json
import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api import Transport
from race_samples import QUESTIONS, make_events, toml, without_stats
from statements import soon, tar_of, tries

JAVA = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
MIB = 1 << 20


def _is_alive(pid):
    return Path(f"/proc/{pid}/cwd").exists()


class Cluster:
    """What `cluster up` has started. Nodes are known by their place in cluster.json."""

    def __init__(self, bench, size, *flags, launcher=None, folder=None):
        self.bench, self.folder, self._started = bench, folder or bench.path(), []
        self.up = bench.call("cluster", "up", "--nodes", size, "--dir", self.folder, "--port", bench.port, "--", "--cores", 1, *flags, java=JAVA, launcher=launcher)
        if self.up.returncode:
            raise RuntimeError("the cluster did not start: " + self.up.stderr[-1000:])
        self.nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def __enter__(self):
        return self

    def __exit__(self, *failure):
        self.bench.call("cluster", "down", "--dir", self.folder)
        for process in self._started:
            process.kill()
            process.wait()

    def send(self, node, method, path, body=None, timeout=120):
        """The status, and the JSON if there is any."""
        status, headers, content = Transport().send(self.nodes[node]["url"], method, path, body, timeout=timeout)
        return status, json.loads(content) if content and "json" in headers.get("Content-Type", "") else {}

    def store(self, path, body, node=0):
        if not soon(lambda: self.send(node, "PUT", path, body)[0] in (200, 201), 120):
            raise RuntimeError(f"{path} was not stored")

    def upload(self, run, questions, node=0):
        """A run with a huge lattice. Returns the path of its check."""
        self.store(f"/v1/suites/{'-'.join(questions)}", toml(questions).encode())
        logs = {name: [{"init": {"x": 0, "balance": 0}}, *events] for name, events in make_events(self.bench.rng, 0).items()}
        files = {name + ".jsonl": "".join(json.dumps(line) + "\n" for line in lines).encode() for name, lines in logs.items()}
        self.store(f"/v1/runs/{run}?suite={'-'.join(questions)}", tar_of(files), node)
        return f"/v1/runs/{run}/checks/{'-'.join(questions)}"

    def statuses(self, node, path):
        return [verdict["status"] for verdict in self.send(node, "GET", path)[1].get("verdicts", ())]

    def searching(self, run, asked=0):
        """The nodes that list a long check of this run."""
        urls = {node["url"] for node in self.send(asked, "GET", "/v1/cluster")[1].get("nodes", ()) if run in str(node.get("searches"))}
        return {number for number, node in enumerate(self.nodes) if node["url"] in urls}

    def signal(self, node, how):
        os.kill(self.nodes[node]["pid"], how)

    def kill(self, node):
        self.signal(node, signal.SIGKILL)
        soon(lambda: not _is_alive(self.nodes[node]["pid"]), 30)

    def start(self, node, log, **environment):
        with open(log, "a") as out:
            self._started.append(subprocess.Popen(self.nodes[node]["command"], env={**os.environ, **environment}, stdout=out, stderr=out))
        self.nodes[node]["pid"] = self._started[-1].pid

    def is_ready(self):
        return soon(lambda: all(self.send(node, "GET", "/readyz")[0] == 200 for node in range(len(self.nodes))), 120)


@tries(47)
def up_and_down(bench):
    with Cluster(bench, 4) as cluster:
        for number, node in enumerate(cluster.nodes):
            yield f"node {number} is ready on P+{number}", node["url"].endswith(f":{bench.port + number}") and cluster.send(number, "GET", "/readyz")[0] == 200, node
            yield "its pid has its data folder", Path(node["data"]).is_dir() and node["data"] in Path(f"/proc/{node['pid']}/cmdline").read_text(), node
        yield "there are four processes", len({node["pid"] for node in cluster.nodes}) == 4, cluster.nodes
        cluster.kill(1)
        cluster.start(1, bench.path())
        yield "its command starts a node again", cluster.is_ready(), ""
        cluster.signal(3, signal.SIGSTOP)
        code = bench.call("cluster", "down", "--dir", cluster.folder).returncode
        alive = [node for node in cluster.nodes if _is_alive(node["pid"])]
        yield "`down` stops all, a restarted and a paused one too", code == 0 and not alive, (code, alive)


@tries(68)
def waiting(bench):
    def timed(node, path):
        return cluster.send(node, "GET", path), time.monotonic()

    with Cluster(bench, 3) as cluster, ThreadPoolExecutor(3) as pool:
        check = cluster.upload("finite", ["high", "slow"])
        waits = [pool.submit(timed, node, f"{check}?wait={seconds}") for node, seconds in enumerate((100, 3601, 10**18))]
        soon(lambda: "running" not in (cluster.statuses(0, check) or ["running"]), 100)
        decided = time.monotonic()
        for (status, report), end in (wait.result() for wait in waits):
            yield "a wait ends with the last verdict", status == 200 and '"running"' not in json.dumps(report) and end - decided < 5, (status, end - decided)
        check = cluster.upload("endless", ["high", "endless"])
        question = json.dumps({"query": QUESTIONS["endless"][0], "budget": 10**14}).encode()
        for seconds in 0, 3:
            for method, path, body in ("GET", check, None), ("POST", "/v1/runs/endless/queries", question):
                start, (status, reply) = time.monotonic(), cluster.send(1, method, f"{path}?wait={seconds}", body)
                took = time.monotonic() - start
                yield f"{method} ends when its {seconds} s are up", status < 300 and '"running"' in json.dumps(reply) and seconds <= took < seconds + 5, (status, took)
        for path, wanted in (check, 200), ("/v1/runs/endless", 404):
            cluster.send(0, "PUT", check)
            waits = [pool.submit(timed, node, f"{check}?wait=100") for node in range(3)]
            time.sleep(2)
            yield "a wait lasts while something is running", not any(wait.done() for wait in waits), ""
            cluster.send(2, "DELETE", path)
            deleted = time.monotonic()
            for (status, _), end in (wait.result() for wait in waits):
                yield f"DELETE {path} ends a wait", status == wanted and end - deleted < 5, (status, end - deleted)


@tries(70, 71)
def takeovers(bench):
    """A node that is told to fail on a question says so in its log if it attempts that."""
    with Cluster(bench, 3) as cluster:
        checks = {run: cluster.upload(run, ["high", "endless"]) for run in ("first", "second", "third")}
        spread = soon(lambda: len({node for run in checks for node in cluster.searching(run)}) == 3, 60)
        yield "three long jobs that one node took come to three nodes", spread, {run: cluster.searching(run) for run in checks}
        for run in "second", "third":
            cluster.send(0, "DELETE", f"/v1/runs/{run}")
        soon(lambda: cluster.searching("first") and cluster.statuses(0, checks["first"])[0] != "running", 60)
        quick, owner = cluster.send(0, "GET", checks["first"])[1]["verdicts"][0], min(cluster.searching("first"))
        cluster.signal(owner, signal.SIGSTOP)
        start, moved = time.monotonic(), soon(lambda: cluster.searching("first", (owner + 1) % 3) - {owner}, 30)
        yield "a silent node loses its check", moved, time.monotonic() - start
        log = bench.path()
        for node in range(3):
            cluster.kill(node)
        for node in range(3):
            cluster.start(node, log, CUTCHECK_FAIL_QUESTION="high:1000000")
        yield "the job is taken up again", cluster.is_ready() and soon(lambda: cluster.searching("first"), 60), log.read_text()[-500:]
        saw = cluster.send(0, "GET", checks["first"])[1]["verdicts"][0]
        yield "its finished question is not attempted again", quick["status"] != "running" and saw == quick and "CUTCHECK_FAIL" not in log.read_text(), saw
        cluster.upload("control", ["high"])
        yield "an attempt would have shown", soon(lambda: "CUTCHECK_FAIL" in log.read_text(), 60), log.read_text()[-500:]


@tries(77)
def repair_of_busy_nodes(bench):
    """Each run is known by the size of its tar, whose filler can't be compressed. The last two nodes are no ZooKeeper servers."""
    def copies(nodes):
        found = []
        for folder, _, names in (part for node in nodes for part in os.walk(Path(cluster.nodes[node]["data"], "store"))):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    found.append(os.path.getsize(Path(folder, name)))
        return [found.count(size) for size in sizes]

    with Cluster(bench, 5, "--repair-rate", 1) as cluster:
        sizes, run_mib = [], 6
        for number in range(40):
            sizes.append(len(tar := tar_of({"a.jsonl.zst": _padded(bench.rng.randbytes(run_mib * MIB + number * 10240))})))
            cluster.store(f"/v1/runs/filler-{number}", tar, number % 5)
        yield "every run has three copies", soon(lambda: min(copies(range(5))) >= 3, 60), copies(range(5))
        for number in range(8):
            cluster.upload(f"busy-{number}", ["endless"], number % 4)
        time.sleep(10)
        cluster.kill(4)
        start, before = time.monotonic(), sum(copies(range(4)))
        time.sleep(36)
        # Each byte is sent by one node and received by another. Each node may be one run ahead of its rate.
        made, allowed = (sum(copies(range(4))) - before) * run_mib, 4 * (time.monotonic() - start) / 2 + 4 * run_mib
        yield "busy nodes repair, but within their rate", 0 < made <= allowed < (3 * len(sizes) - before) * run_mib, (made, allowed, before)
        cluster.kill(3)
        last = copies(range(3)).count(1)
        seconds = 16 + last * run_mib * 2 / 3 / 2  # After the session and --repair-after, half of what the rate would need.
        yield f"{last} last copies don't wait for the rate", last >= 4 and soon(lambda: min(copies(range(3))) >= 2, seconds), copies(range(3))


def _padded(filler):
    """A compressed log of one event, with a skippable frame."""
    return subprocess.run(["zstd", "-c"], input=b"{}\n", capture_output=True, check=True).stdout + b"\x50\x2a\x4d\x18" + len(filler).to_bytes(4, "little") + filler


@tries(44)
def load_test_exits(bench):
    """A proxy spoils one verdict in each of some runs' reports."""
    spoils, runs, lock = [], [], threading.Lock()

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, content = Transport().send(cluster.nodes[0]["url"], self.command, self.path, body or None, timeout=120)
            if status == 200 and (match := re.match(r"/v1/runs/([^/]+)/checks/", self.path)):
                with lock:
                    runs.extend({match[1]} - set(runs))
                report, spoil = json.loads(content), dict(enumerate(spoils)).get(runs.index(match[1]))
                verdict = report["verdicts"][0]
                if spoil == "left out":
                    del report["verdicts"][0]
                elif spoil and verdict["status"] != "running":
                    verdict["status"] = {"held": "never_held"}.get(verdict["status"], "held") if spoil == "wrong" else spoil
                content = json.dumps(report).encode()
            self.send_response(status)
            self.send_header("Content-Type", headers.get("Content-Type", "text/plain"))
            self.send_header("Content-Length", len(content))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = forward

        def log_message(self, *_):
            pass

    cases = [([], {0}), (["wrong"], {1}), (["incomplete"], {3}), (["incomplete", "wrong"], {1}), (["wrong", "running", "incomplete"], {4}),
             (["failed"], {4}), (["invalid"], {1, 4}), (["cancelled"], {1, 3, 4}), (["left out"], {1, 4})]
    with Cluster(bench, 1) as cluster, http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        for seed, (spoils[:], wanted) in enumerate(cases):
            runs.clear()
            options = f"--server http://127.0.0.1:{proxy.server_port} --seed {seed} --runs 4 --processes 8 --events 2000 --timeout 20"
            done = bench.call("load-test", *options.split())
            yield f"{spoils} exits with one of {wanted}", done.returncode in wanted and len(runs) == 4, (done.returncode, done.stdout, done.stderr)
        proxy.shutdown()


def _keys(value, path=""):
    if isinstance(value, list):
        return {key for inner in value for key in _keys(inner, path)}
    return {key for name, inner in value.items() for key in {f"{path}.{name}", *_keys(inner, f"{path}.{name}")}} if isinstance(value, dict) else set()


@tries(25, 114)
def earlier_versions(bench):
    """Needs --older."""
    @functools.cache
    def help_of(command, launcher=None):
        return bench.call(*command, "--help", launcher=launcher).stdout

    def commands(launcher, parent=()):
        lists = re.findall(r"^(?!Example)[A-Z].*:\n((?:  .*\n)+)", help_of(parent, launcher), re.M)
        return [it for name in re.findall(r"^  ([a-z][a-z-]*)  ", "".join(lists), re.M) for it in [(*parent, name), *commands(launcher, (*parent, name))]]

    def flags(command, launcher=None):
        listed = re.findall(r"^ +(?:-\w, )?(--[a-z\[\]-]+)", help_of(command, launcher), re.M)
        return {flag.replace("[no-]", form) for flag in listed for form in ("", "no-")}

    def is_unknown(command, flag):
        """A flag may be hidden. An unknown one is not always called so, since a missing parameter is named first."""
        real, made_up = (bench.call(*command, it).stderr.replace(it, "").partition("\n")[0] for it in (flag, "--no-such-flag"))
        return real == made_up

    def calls():
        return {(re.sub(r"\{.*?\}", "{}", path), method) for path, methods in cluster.send(0, "GET", "/openapi.json")[1]["paths"].items() for method in methods}

    version = bench.call("--version").stdout.split()[-1]
    for older in bench.older:
        yield f"the commands of {older} are found", {("check",), ("cluster", "up"), ("import", "shiviz")} <= set(commands(older)), commands(older)
        for command in commands(older):
            # For a command that it lacks, the program prints the help of the one above.
            yield f"`{' '.join(command)}` is still there", help_of(command) not in ("", help_of(command[:-1])), help_of(command)
            gone = {flag for flag in flags(command, older) - flags(command) if is_unknown(command, flag)}
            yield f"`{' '.join(command)}` has the flags of {older}", flags(command, older) and not gone, gone
        bench.call("generate", "--seed", bench.rng.randrange(10**6), "--out", run := bench.path(), launcher=older)
        suite = (run / "suite.toml").read_text()
        old, new = (bench.check([run], suite, "--proofs", launcher=launcher)[1][0] for launcher in (older, None))
        yield "a report's engine is the version", new["engine"] == version != old["engine"], (old["engine"], new["engine"], version)
        yield "the statuses are the same", [it["status"] for it in old["verdicts"]] == [it["status"] for it in new["verdicts"]], ""
        gone = {key for key in _keys(without_stats(old)) - _keys(new) if not re.search(r"\.(proof|cut|reason)\.", key)}
        yield "no key of a report is gone", not gone, gone
        yield "its proofs are confirmed", (saw := bench.call("verify", run, bench.file(json.dumps(old)), "--strict")).returncode == 0, saw.stdout[-500:]
        with Cluster(bench, 3, launcher=older) as cluster:
            cluster.store("/v1/suites/s", suite.encode())
            cluster.store("/v1/runs/r?suite=s&batch=b", tar := tar_of({path.name: path.read_bytes() for path in run.glob("*.jsonl")}))
            before, offered = cluster.send(0, "GET", "/v1/runs/r/checks/s?wait=100")[1], calls()
            paths = "/v1/runs/r", "/v1/runs", "/v1/batches/b", "/v1/batches/b/checks/s", "/v1/cluster"
            keys = {path: _keys(cluster.send(0, "GET", path)[1]) for path in paths}
        with Cluster(bench, 3, folder=cluster.folder) as cluster:
            yield "the cluster is upgraded", (saw := cluster.send(0, "GET", "/v1/cluster")[1])["engine"] == version, saw
            yield "no call is gone", offered <= calls(), offered - calls()
            cluster.store("/v1/runs/r?suite=s&batch=b", tar)
            cluster.send(1, "PUT", "/v1/batches/b/checks/s")
            after = cluster.send(2, "GET", "/v1/runs/r/checks/s?wait=100")[1]
            yield "asking again rewrites no verdict", (before["engine"], before["verdicts"]) == (after.get("engine"), after.get("verdicts")), after
            for path in paths:
                yield f"no key of {path} is gone", not (gone := keys[path] - _keys(cluster.send(0, "GET", path)[1])), gone

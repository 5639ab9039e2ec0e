#!/usr/bin/env python3
"""Measures a cluster of one-core nodes on this machine, each pinned to a core of its own.

  bench/cluster.py [--nodes N] [--secure] [--seconds S] [--suite FILE] [--only cpu,adhoc,skew,kill] RUN...

  cpu    all the nodes' CPU for a run, against that of `cutcheck check` on one core
  adhoc  a conjunctive query on a run in no cache: against `zstd -t`, and under full load against idle
  skew   throughput with 80% of the uploads sent to one node, against even traffic before and after.
         A suite of one cheap query is the harder test, as that node must then store more a second
  kill   at 70% load, what killing ZooKeeper's leader adds to the slowest 1% of waits. Then the same for
         another node and for the next leader, each 5 s after the last victim's return

Each RUN is a folder of compressed logs, JSON or columns; the first one's suite.toml is the default for all. They are uploaded over
and over, under new names and with new hashes. Every report must equal the local one. Needs N + 2 cores.
"""
import argparse, collections, http.client, itertools, json, os, pathlib, random, shutil, signal, ssl, statistics
import subprocess, sys, tarfile, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

# Runs a second; the nodes' CPU seconds a run; the part of the nodes' time left unused; the clients' cores.
Pace = collections.namedtuple("Pace", "rate cpu idle clients")


def pinned(cores, *command):
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def verdicts(report):
    return [{key: value for key, value in v.items() if key != "stats"} for v in report["verdicts"]]


def member(name, data):
    header = tarfile.TarInfo(name)
    header.size = len(data)
    return header.tobuf() + data + bytes(-len(data) % 512)


def logs(run: pathlib.Path) -> list[pathlib.Path]:
    return sorted([*run.glob("*.zst"), *run.glob("*.cut")])


class Cluster:
    def __init__(self, options, cores, folder):
        self.launcher, self.cores, self.folder = options.launcher, cores, folder
        up = ["cluster", "up", "--nodes", len(cores), "--dir", folder, "--port", options.port]
        subprocess.run(pinned(cores, self.launcher, *up, *["--secure"] * options.secure), check=True, stdout=subprocess.DEVNULL)
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.tls, self.headers, self.restarted = None, {}, []
        if options.secure:
            self.tls = ssl.create_default_context(cafile=next(folder.rglob("ca.pem")))
            self.headers = {"Authorization": "Bearer " + next(folder.rglob("write.token")).read_text().strip()}
        for node, core in zip(self.nodes, cores):
            subprocess.run(["taskset", "-apc", str(core), str(node["pid"])], stdout=subprocess.DEVNULL)

    def call(self, node, method, path, parts=()):
        """Tries that node first, and then others, as a client would."""
        dated = {}
        for _ in range(600):
            address = self.nodes[node]["url"].split("//")[1]
            link = http.client.HTTPSConnection(address, context=self.tls) if self.tls else http.client.HTTPConnection(address)
            try:
                link.request(method, path, iter(parts), {**self.headers, **dated, "Content-Length": sum(map(len, parts))})
                answer = link.getresponse()
                body = answer.read()
                if answer.status < 300:
                    return body.decode() if path == "/metrics" else json.loads(body or "{}")
                dated = {"Cutcheck-Sent-At": answer.getheader("Cutcheck-Position")} if answer.status == 428 else {}
                if dated:
                    continue
                if answer.status != 503:
                    sys.exit(f"{method} {path}: {answer.status} {body}")
                time.sleep(int(answer.getheader("Retry-After")))
            except (OSError, http.client.HTTPException):
                time.sleep(0.05)
                node = random.randrange(len(self.nodes))
            finally:
                link.close()
        sys.exit(f"{method} {path} was never served")

    def cpu_seconds(self):
        fields = [pathlib.Path(f"/proc/{node['pid']}/stat").read_text().split() for node in self.nodes]
        return sum(int(f[13]) + int(f[14]) for f in fields) / os.sysconf("SC_CLK_TCK")

    def leader(self):
        url = next(node["url"] for node in self.call(0, "GET", "/v1/cluster")["nodes"] if node.get("leader"))
        return [node["url"] for node in self.nodes].index(url)

    def restart(self, node):
        with open(self.nodes[node]["log"], "ab") as log:
            process = subprocess.Popen(pinned([self.cores[node]], *self.nodes[node]["command"]), stdout=log, stderr=log)
        self.restarted.append(process)
        self.nodes[node]["pid"] = process.pid
        while sum(n["ready"] for n in self.call(0, "GET", "/v1/cluster")["nodes"]) < len(self.nodes):
            time.sleep(0.5)

    def down(self):
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        for process in self.restarted:
            process.wait()


class Night:
    def __init__(self, cluster, runs, suite, expected, seconds):
        self.cluster, self.expected, self.seconds, self.size = cluster, expected, seconds, len(cluster.nodes)
        self.tars = [b"".join(member(log.name, log.read_bytes()) for log in logs(run)) + bytes(1024) for run in runs]
        self.numbers, self.stored = itertools.count(), []
        cluster.call(0, "PUT", "/v1/suites/night", [suite.read_bytes()])

    def any_node(self):
        return random.randrange(self.size)

    def mostly_one_node(self):
        return self.size - 1 if random.random() < 0.8 else random.randrange(self.size - 1)

    def decide(self, node):
        """One run from upload to last verdict. Returns its name."""
        number = next(self.numbers)
        name, which = f"r{number}", number % len(self.tars)
        self.cluster.call(node, "PUT", f"/v1/runs/{name}?suite=night&batch=b", [member("note", name.encode()), self.tars[which]])
        while True:
            report = self.cluster.call(self.any_node(), "GET", f"/v1/runs/{name}/checks/night?wait=60")
            if all(v["status"] != "running" for v in report["verdicts"]):
                break
        if verdicts(report) != self.expected[which]:
            sys.exit(f"the report of {name} differs from the local one")
        self.stored.append(name)
        return name

    def tidy(self):
        """The disk is shared by all the nodes, and a run takes 85 MB of it."""
        while self.stored:
            self.cluster.call(self.any_node(), "DELETE", f"/v1/runs/{self.stored.pop()}")

    def flat_out(self, choose, meanwhile=None):
        """The pace with three runs open for each node, once the first wave of them is through."""
        stop, finished = threading.Event(), []

        def client():
            while not stop.is_set():
                self.decide(choose())
                finished.append(time.monotonic())

        cpu = self.cluster.cpu_seconds()
        with ThreadPoolExecutor(3 * self.size) as pool:
            clients = [pool.submit(client) for _ in range(3 * self.size)]
            try:
                while len(finished) < len(clients) and not any(c.done() for c in clients):
                    time.sleep(0.1)
                start, used, own = time.monotonic(), self.cluster.cpu_seconds(), time.process_time()
                meanwhile() if meanwhile else time.sleep(self.seconds)
                end, used, own = time.monotonic(), self.cluster.cpu_seconds() - used, time.process_time() - own
            finally:
                stop.set()
        [c.result() for c in clients]
        cpu = self.cluster.cpu_seconds() - cpu
        self.tidy()
        seconds = end - start
        return Pace(sum(start < t <= end for t in finished) / seconds, cpu / len(finished), 1 - used / seconds / self.size, own / seconds)

    def steady(self, rate, victim=None):
        """The slowest 1% of waits, each counted from when its run was due."""
        def wait(due):
            self.decide(self.any_node())
            return time.monotonic() - due

        start, count = time.monotonic(), int(rate * self.seconds)
        with ThreadPoolExecutor(count) as pool:
            waits = []
            for i in range(count):
                time.sleep(max(0, start + i / rate - time.monotonic()))
                if i == count // 4 and victim is not None:
                    os.kill(self.cluster.nodes[victim]["pid"], signal.SIGKILL)
                waits.append(pool.submit(wait, start + i / rate))
        self.tidy()
        if victim is not None:
            self.cluster.restart(victim)
        return sorted(w.result() for w in waits)[int(0.99 * count)]

    def ask(self, names, query):
        """The median wait."""
        waits = []
        for name in names:
            start = time.monotonic()
            verdict = self.cluster.call(self.any_node(), "POST", f"/v1/runs/{name}/queries?wait=100", [json.dumps({"query": query["query"]}).encode()])
            waits.append(time.monotonic() - start)
            known = next(v for v in self.expected[int(name[1:]) % len(self.tars)] if v["name"] == query["name"])
            if (verdict["status"], verdict.get("witness")) != (known["status"], known.get("witness")):
                sys.exit(f"the ad-hoc verdict on {name} differs from the local one")
        return statistics.median(waits)


def cpu_of(command):
    with tempfile.TemporaryFile() as out:
        process = subprocess.Popen(command, stdout=out)
        usage = os.wait4(process.pid, 0)[2]
        out.seek(0)
        return usage.ru_utime + usage.ru_stime, out.read()


def measure(night, only, local_cpu, zstd_seconds):
    night.flat_out(night.any_node)  # Lets the compilers finish.
    before = night.flat_out(night.any_node)
    even, cpu = before.rate, before.cpu
    print(f"even: {even:.2f} runs/s, {3600 * even / night.size:.0f} runs an hour a core", flush=True)
    if "cpu" in only:
        print(f"cpu: {cpu:.2f} s a run, {local_cpu:.2f} s locally: ratio {cpu / local_cpu:.2f}", flush=True)
    if "skew" in only:
        skewed = [night.flat_out(night.mostly_one_node) for _ in range(2)]
        after = night.flat_out(night.any_node)
        for name, pace in zip(("even", "skewed", "skewed", "even"), (before, *skewed, after)):
            print(f"  {name}: {pace.rate:.2f} runs/s, {pace.cpu:.2f} s a run, nodes {pace.idle:.0%} idle, clients {pace.clients:.1f} cores")
        print(f"skew: ratio {sum(pace.rate for pace in skewed) / (before.rate + after.rate):.2f}", flush=True)
    if "adhoc" in only:
        query = next(v for v in night.expected[0] if v.get("method") == "linear")
        with ThreadPoolExecutor(night.size) as pool:
            names = list(pool.map(night.decide, [i % night.size for i in range(14)]))
        idle, loaded = night.ask(names[:7], query), []
        night.flat_out(night.any_node, lambda: loaded.append(night.ask(names[7:], query)))
        print(f"adhoc: {idle:.2f} s idle, {idle / zstd_seconds:.1f} x zstd -t; {loaded[0]:.2f} s loaded: ratio {loaded[0] / idle:.2f}", flush=True)
    if "kill" in only:
        calm = night.steady(0.7 * even)
        alone = night.steady(0.7 * even, night.cluster.leader())
        # From here on, the node that was killed before has only just restarted, and is slow.
        other = night.steady(0.7 * even, (night.cluster.leader() - 1) % night.size)
        leader = night.steady(0.7 * even, night.cluster.leader())
        print(f"kill: slowest 1% {calm:.1f} s; the leader adds {alone - calm:.1f} s")
        print(f"kill, just after a restart: a node adds {other - calm:.1f} s, the leader {leader - calm:.1f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", default=str(pathlib.Path(__file__).resolve().parent.parent / "cutcheck"))
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--secure", action="store_true", help="with TLS and tokens")
    parser.add_argument("--seconds", type=int, default=20, help="of each measurement")
    parser.add_argument("--suite", type=pathlib.Path)
    parser.add_argument("--only", default="cpu,adhoc,skew,kill")
    parser.add_argument("--dir", help="where the nodes' data goes")
    parser.add_argument("--port", type=int, default=7700)
    parser.add_argument("runs", nargs="+", type=pathlib.Path)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < options.nodes + 2:
        sys.exit(f"needs {options.nodes + 2} cores")
    subprocess.run([options.launcher, "--version"], check=True, stdout=subprocess.DEVNULL)
    suite = options.suite or options.runs[0] / "suite.toml"
    check = pinned(cores[:1], options.launcher, "check", *options.runs, "--suite", suite, "--json")
    local_cpu, reports = cpu_of(check)
    zstd_seconds, _ = cpu_of(pinned(cores[:1], "zstd", "-tq", *options.runs[0].glob("*.zst"))) if "adhoc" in options.only else (0, b"")
    expected = [verdicts(json.loads(line)) for line in reports.splitlines()]
    folder = pathlib.Path(tempfile.mkdtemp(prefix="cluster-", dir=options.dir))
    cluster = Cluster(options, cores[: options.nodes], folder)
    os.sched_setaffinity(0, cores[options.nodes :])
    try:
        night = Night(cluster, options.runs, suite, expected, options.seconds)
        measure(night, options.only.split(","), local_cpu / len(options.runs), zstd_seconds)
    finally:
        cluster.down()
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    main()

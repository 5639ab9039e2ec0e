#!/usr/bin/env python3
"""Nodes' CPU for a run with one trivial question, and for a new question of it once it is stored.

Each build gets three one-core nodes with TLS. A variant is a build and a kind of run, and the variants take turns.

turns.py WORK CORES FIRST_PORT ROUNDS RUNS_A_TURN NAME=LAUNCHER=RUN,RUN ...
"""
import http.client, json, os, pathlib, shutil, ssl, subprocess, sys, tarfile, time
from concurrent.futures import ThreadPoolExecutor

work, cores, port, rounds, count, *variants = sys.argv[1:]
work, cores, count = pathlib.Path(work).absolute(), cores.split(","), int(count)
SUITE = "[trivial]\nquery = 'possibly count(true for p in procs) >= %d'\n"


def member(name, data):
    header = tarfile.TarInfo(name)
    header.size = len(data)
    return header.tobuf() + data + bytes(-len(data) % 512)


class Cluster:
    def __init__(self, tool, port):
        self.tool, self.port, self.folder = tool, port, work / str(port)
        self.folder.mkdir()
        secrets = self.folder / "c"
        subprocess.run([tool, "cluster", "credentials", "--dir", secrets], check=True, stdout=subprocess.DEVNULL)
        keepers = ",".join(f"127.0.0.1:{port + 10 + 4 * i}" for i in range(3))
        self.nodes = [subprocess.Popen(
            ["taskset", "-c", cores[i], tool, "node", "--data", self.folder / f"n{i}", "--host", "127.0.0.1", "--port", str(port + i), "--keepers", keepers,
             "--keeper-port", str(port + 10 + 4 * i), "--credentials", secrets, "--cores", "1", "--session-timeout", "30"],
            env=os.environ | {"CUTCHECK_JAVA_OPTS": "-Xms1g -Xmx2g " + os.environ.get("NODE_OPTS", "")},
            stdout=open(self.folder / f"{i}.log", "w"), stderr=subprocess.STDOUT) for i in range(3)]
        self.tls = ssl.create_default_context(cafile=secrets / "ca.pem")
        self.tls.check_hostname = False
        self.headers = {"Authorization": "Bearer " + (secrets / "admin.token").read_text().strip(), "Prefer": "respond-async"}

    def found(self):
        if "3." not in subprocess.run([self.tool, "--version"], capture_output=True, text=True).stdout:
            self.call(0, "POST", "/admin/init")
        for i in range(3):
            self.call(i, "GET", "/readyz")
        self.call(0, "PUT", "/v1/suites/night", [(SUITE % 1).encode()])
        self.call(0, "PUT", "/v1/suites/later", [(SUITE % 2).encode()])

    def call(self, node, method, path, parts=()):
        for _ in range(200):
            link = http.client.HTTPSConnection("127.0.0.1", self.port + node % 3, context=self.tls)
            try:
                link.request(method, path, iter(parts), self.headers | {"Content-Length": sum(map(len, parts))})
                answer = link.getresponse()
                body = answer.read()
                if answer.status < 300:
                    return body
                if answer.status != 503:
                    raise SystemExit(f"{method} {path}: {answer.status} {body}")
            except OSError:
                pass
            finally:
                link.close()
            time.sleep(0.5)
        raise SystemExit(path + " was never served")

    def decide(self, n, run, suite, tar):
        if suite == "night":
            self.call(n, "PUT", f"/v1/runs/{run}?suite=night&batch={run}", [member("note", run.encode()), tar])
        else:
            self.call(n, "PUT", f"/v1/runs/{run}/checks/{suite}")
        status = "running"
        while status == "running":
            status = json.loads(self.call(n + 1, "GET", f"/v1/runs/{run}/checks/{suite}?wait=60"))["verdicts"][0]["status"]
        assert status == "held", status

    def seconds(self):
        stats = [pathlib.Path(f"/proc/{n.pid}/stat").read_text().split() for n in self.nodes]
        return sum(int(f[13]) + int(f[14]) for f in stats) / 100

    def stored(self):
        return sum(f.stat().st_size for f in self.folder.glob("n*/**/*") if f.is_file())


def tar_of(run):
    return b"".join(member(log.name, log.read_bytes()) for log in sorted(pathlib.Path(run).glob("*.zst"))) + bytes(1024)


variants = [(name, tool, [tar_of(run) for run in runs.split(",")]) for name, tool, runs in (v.split("=") for v in variants)]
work.mkdir()
clusters, results = {}, {}
try:
    for _, tool, _ in variants:
        if tool not in clusters:
            clusters[tool] = Cluster(tool, int(port) + 50 * len(clusters))
    for cluster in clusters.values():
        cluster.found()
        print(cluster.tool, *(node.pid for node in cluster.nodes), flush=True)
    # All uploads come first, so that no node still has the trace of a run when that is asked again.
    for suite in os.environ.get("SUITES", "night,later").split(","):
        for turn in range(int(rounds)):
            for name, tool, tars in variants:
                cluster = clusters[tool]
                stored, before = cluster.stored(), cluster.seconds()
                list(ThreadPoolExecutor(3).map(lambda n: cluster.decide(n, f"{name}-{turn}-{n}", suite, tars[n % len(tars)]), range(count)))
                time.sleep(1)  # for the third copies
                results.setdefault((suite, name), []).append((cluster.seconds() - before) / count)
                print(f"{turn} {suite} {name:10} {results[suite, name][-1]:5.2f} s a run, {(cluster.stored() - stored) / count / 1e6:.1f} MB", flush=True)
    for key, seconds in results.items():
        print(*key, *(f"{it:.2f}" for it in seconds))
finally:
    for node in [node for cluster in clusters.values() for node in cluster.nodes]:
        node.kill()
        node.wait()
    shutil.rmtree(work)

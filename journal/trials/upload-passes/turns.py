#!/usr/bin/env python3
"""Nodes' CPU for a run with one trivial question. Each build gets three one-core nodes with TLS, and the clusters take turns.

turns.py WORK CORES FIRST_PORT ROUNDS RUNS_A_TURN RUN,RUN NAME=LAUNCHER ...
"""
import http.client, io, json, os, pathlib, shutil, ssl, subprocess, sys, tarfile, time
from concurrent.futures import ThreadPoolExecutor

work, cores, port, rounds, count, runs, *builds = sys.argv[1:]
work, cores, count = pathlib.Path(work).absolute(), cores.split(","), int(count)
SUITE = b"[trivial]\nquery = 'possibly count(true for p in procs) >= 1'\n"


def member(name, data):
    header = tarfile.TarInfo(name)
    header.size = len(data)
    return header.tobuf() + data + bytes(-len(data) % 512)


class Cluster:
    def __init__(self, build, port):
        self.name, self.tool = build.split("=")
        self.port, self.folder = port, work / self.name
        self.folder.mkdir()
        secrets = self.folder / "c"
        subprocess.run([self.tool, "cluster", "credentials", "--dir", secrets], check=True, stdout=subprocess.DEVNULL)
        keepers = ",".join(f"127.0.0.1:{port + 10 + 4 * i}" for i in range(3))
        self.nodes = [subprocess.Popen(
            ["taskset", "-c", cores[i], self.tool, "node", "--data", self.folder / f"n{i}", "--host", "127.0.0.1", "--port", str(port + i), "--keepers", keepers,
             "--keeper-port", str(port + 10 + 4 * i), "--credentials", secrets, "--cores", "1", "--session-timeout", "30"],
            env=os.environ | {"CUTCHECK_JAVA_OPTS": "-Xms1g -Xmx2400m"}, stdout=open(self.folder / f"{i}.log", "w"), stderr=subprocess.STDOUT) for i in range(3)]
        self.tls = ssl.create_default_context(cafile=secrets / "ca.pem")
        self.tls.check_hostname = False
        self.token = {"Authorization": "Bearer " + (secrets / "admin.token").read_text().strip()}

    def call(self, node, method, path, parts=()):
        for _ in range(200):
            link = http.client.HTTPSConnection("127.0.0.1", self.port + node % 3, context=self.tls)
            try:
                link.request(method, path, iter(parts), self.token | {"Content-Length": sum(map(len, parts))})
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

    def decide(self, n):
        self.call(n, "PUT", f"/v1/runs/r{n}?suite=night&batch=b{n}", [member("note", str(n).encode()), tars[n % len(tars)]])
        status = "running"
        while status == "running":
            status = json.loads(self.call(n + 1, "GET", f"/v1/runs/r{n}/checks/night?wait=60"))["verdicts"][0]["status"]
        assert status == "held", status

    def usage(self):
        stats = [pathlib.Path(f"/proc/{n.pid}/stat").read_text().split() for n in self.nodes]
        bytes_ = [pathlib.Path(f"/proc/{n.pid}/io").read_text().split() for n in self.nodes]
        return [sum(int(f[i]) for f in stats) / 100 for i in (13, 14)] + [sum(int(f[1]) for f in bytes_) / 1e6]


tars = [b"".join(member(log.name, log.read_bytes()) for log in sorted(pathlib.Path(run).glob("*.zst"))) + bytes(1024) for run in runs.split(",")]
work.mkdir()
clusters = []
try:
    for i, build in enumerate(builds):
        clusters.append(Cluster(build, int(port) + 50 * i))
    for cluster in clusters:
        if "3." not in subprocess.run([cluster.tool, "--version"], capture_output=True, text=True).stdout:
            cluster.call(0, "POST", "/admin/init")
        for i in range(3):
            cluster.call(i, "GET", "/readyz")
        cluster.call(0, "PUT", "/v1/suites/night", [SUITE])
    for turn in range(int(rounds)):
        for cluster in clusters:
            before = cluster.usage()
            list(ThreadPoolExecutor(3).map(cluster.decide, range(turn * count, (turn + 1) * count)))
            time.sleep(1)  # for the third copies
            user, system, read = [(b - a) / count for a, b in zip(before, cluster.usage())]
            print(f"{turn} {cluster.name:8} {user + system:5.2f} s a run ({system:.2f} kernel), {read:.0f} MB read", flush=True)
finally:
    for node in [node for cluster in clusters for node in cluster.nodes]:
        node.kill()
        node.wait()
    shutil.rmtree(work)

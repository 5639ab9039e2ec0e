#!/usr/bin/env python3
"""Measures a farm's night of small runs on three one-core nodes, and checks every verdict against its planted truth.

  bench/farm.py FOLDER [--runs N] [--launcher CUTCHECK] [--port P] [--flags "NODE FLAGS"] [--reuse] [--bucket MS] [STEP...]

  submit   the night through `cutcheck submit FOLDER --wait`
  put      the night with one PUT and one waiting GET for each run, 64 at once, two in three to one node
  fill     stops the cluster, and adds --stored runs to its rows through the catalog's commands, with tiny files
  list     the first page of the last batch's runs, of all runs by a prefix, a tag and their pins, and of the batches
  restart  kills a node, and times it until it is ready
  gate     restarts a node, and at once asks it for the last batch's gate, its digest, and what the home page shows
  repair   a restart with its store emptied, until no copy is missing
  wipe     the same with its whole folder emptied
  idle     the nodes' CPU in half a minute without calls, and the most memory that one has had
  delete   deletes the last batch, or else --batch, while uploads go on

Runs have a median of 1,000 events and 11 questions; each has bytes of its own. A reader asks for the batch's
summary all the while. FOLDER keeps the runs for the next time, and needs 0.1 GB for each 1,000. The client gets a fourth core, if there is one.
With --reuse the cluster goes on from what it had stored. --bucket stores in MinIO, with that delay for each request.
"""
import argparse
import contextlib
import http.client
import io
import json
import os
import random
import shutil
import subprocess
import tarfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from slow_bucket import slow_bucket

ROOT = Path(__file__).resolve().parents[1]
FILL = "io/cutcheck/cluster/keeper/FarmFill"
TEMPLATES = 48
CORES = sorted(os.sched_getaffinity(0))


class Cluster:
    """Three nodes, each pinned to a core."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.home: Path = args.folder / "cluster"
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.connections = threading.local()
        self.urls = ",".join(f"http://127.0.0.1:{args.port + node}" for node in range(3))
        if not args.reuse:
            shutil.rmtree(self.home, ignore_errors=True)
            self.home.mkdir()

    def start_all(self) -> None:
        for node in range(3):
            self.start(node)
        # An older launcher has no such command, and needs none.
        subprocess.run([self.args.launcher, "cluster", "init", f"--server=http://127.0.0.1:{self.args.port}"], capture_output=True, check=False)
        for node in range(3):
            self.call(node, "GET", "/readyz?warm=true")

    def start(self, node: int) -> None:
        keepers = [self.args.port + 10 + 4 * each for each in range(3)]
        command = ["taskset", "-c", CORES[node], self.args.launcher, "node", "--id", f"n{node}", "--data", self.home / f"n{node}",
                   "--host", "127.0.0.1", "--port", self.args.port + node, "--keeper-port", keepers[node],
                   "--keepers", ",".join(f"127.0.0.1:{port}" for port in keepers), *self.args.flags.split()]
        options = "-Xmx2400m " + os.environ.get("NODE_JAVA_OPTS", "")
        with (self.home / f"n{node}.log").open("a") as log:
            self.nodes[node] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env={**os.environ, "CUTCHECK_JAVA_OPTS": options})

    def kill(self, node: int) -> None:
        self.nodes[node].kill()
        self.nodes.pop(node).wait()

    def kill_all(self) -> None:
        for node in list(self.nodes):
            self.kill(node)

    def cpu_seconds(self) -> float:
        fields = [Path(f"/proc/{node.pid}/stat").read_text().rsplit(")", 1)[1].split() for node in self.nodes.values()]
        return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")

    def call(self, node: int, method: str, path: str, body: bytes | None = None) -> Any:
        """Repeats the call while it gets 503 or no answer."""
        open_ones = self.connections.__dict__
        for _ in range(6000):
            connection = open_ones.setdefault(str(node), http.client.HTTPConnection("127.0.0.1", self.args.port + node, timeout=600))
            try:
                headers = {} if method == "GET" else {"Cutcheck-Sent-At": self.call(node, "GET", "/v1/cluster/position")["position"]}
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                answer = response.read()
                if response.status != 503:
                    assert response.status < 300, (path, response.status, answer)
                    return json.loads(answer) if answer.startswith(b"{") else None
            except (OSError, http.client.HTTPException):
                connection.close()
            time.sleep(0.1)
        raise TimeoutError(path)


class Night:
    """Runs made from a few generated ones, by blank lines at the end of one log."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.folder: Path = args.folder / f"night-{args.runs}"
        self.templates: list[Path] = [args.folder / "templates" / str(number) for number in range(TEMPLATES)]
        self.names = [f"seed-{number:07}" for number in range(args.runs)]
        with ThreadPoolExecutor(len(CORES)) as threads:
            list(threads.map(lambda path: path.exists() or subprocess.run(
                [args.launcher, "generate", "--shape", "sharded", "--zstd", "--out", path, "--seed", str(random.getrandbits(30)),
                 "--processes", str(random.choice([5, 5, 6, 8])), "--events", str(max(200, round(random.lognormvariate(6.9, 0.6))))],
                check=True, capture_output=True), self.templates))
        self.truths = [json.loads((template / "expected.json").read_text()) for template in self.templates]
        self.suite = self.templates[0] / "suite.toml"
        self.logs = [{log.name: log.read_bytes() for log in sorted(template.glob("*.zst"))} for template in self.templates]

    def files(self, number: int) -> dict[str, bytes]:
        files = dict(self.logs[number % TEMPLATES])
        blanks = b"".join(b"\r\n" if number >> bit & 1 else b"\n" for bit in range(32))
        files[next(iter(files))] += b"\x28\xb5\x2f\xfd\x20" + bytes([len(blanks)]) + (len(blanks) << 3 | 1).to_bytes(3, "little") + blanks
        return files

    def write(self) -> None:
        for number, name in enumerate([] if self.folder.exists() else self.names):
            (self.folder / name).mkdir(parents=True)
            (first, content), *others = self.files(number).items()
            (self.folder / name / first).write_bytes(content)
            for other, _ in others:
                os.link(self.templates[number % TEMPLATES] / other, self.folder / name / other)

    def tar(self, number: int) -> bytes:
        out = io.BytesIO()
        for name, content in self.files(number).items():
            header = tarfile.TarInfo(name)
            header.size = len(content)
            out.write(header.tobuf(tarfile.USTAR_FORMAT) + content + bytes(-len(content) % 512))
        return out.getvalue() + bytes(1024)

    def check(self, number: int, report: Any) -> None:
        found = {verdict["name"]: verdict["status"] for verdict in report["verdicts"]}
        assert self.truths[number % TEMPLATES].items() <= found.items(), report


class Steps:
    """Each returns its figures."""

    def __init__(self, args: argparse.Namespace, night: Night, cluster: Cluster) -> None:
        self.args, self.night, self.cluster, self.batch = args, night, cluster, args.batch

    def _loaded(self, send: Callable[[], object]) -> dict[str, float]:
        self.batch = f"night-{time.time_ns()}"
        self.cluster.call(0, "PUT", "/v1/suites/suite", self.night.suite.read_bytes())
        self._put(self.args.runs, self.batch)
        with ThreadPoolExecutor() as threads:
            cpu, began = self.cluster.cpu_seconds(), time.monotonic()
            sending = threads.submit(lambda: (send(), time.monotonic() - began, self.cluster.cpu_seconds() - cpu))
            while not sending.done():
                self.cluster.call(random.randrange(3), "GET", f"/v1/batches/{self.batch}/checks/suite?limit=10")
                time.sleep(5)
            _, seconds, spent = sending.result()
        return {"seconds": seconds, "runs a second": self.args.runs / seconds, "ms of the nodes' CPU a run": 1000 * spent / self.args.runs}

    def _put(self, number: int, batch: str) -> None:
        node, path = random.choice([0, 0, 0, 0, 1, 2]), f"/v1/runs/{batch}-{number}"
        self.cluster.call(node, "PUT", f"{path}?suite=suite&batch={batch}", self.night.tar(number))
        self.night.check(number, self.cluster.call(node, "GET", f"{path}/checks/suite?wait=300"))

    def submit(self) -> dict[str, float]:
        def send() -> None:
            command = [self.args.launcher, "submit", self.night.folder / "*", "--suite", self.night.suite, "--batch", self.batch,
                       "--server", self.cluster.urls, "--wait", "--json"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, env={**os.environ, "CUTCHECK_JAVA_OPTS": "-Xmx400m"}) as client:
                for number, line in zip(range(self.args.runs), client.stdout or [], strict=True):
                    self.night.check(number, json.loads(line))
            assert client.returncode in (0, 1), client.returncode

        self.night.write()
        return self._loaded(send)

    def put(self) -> dict[str, float]:
        with ThreadPoolExecutor(64) as clients:
            return self._loaded(lambda: list(clients.map(lambda number: self._put(number, self.batch), range(self.args.runs))))

    def fill(self) -> dict[str, float]:
        began, home = time.monotonic(), self.cluster.home
        self.cluster.call(0, "PUT", "/v1/suites/suite", self.night.suite.read_bytes())
        self._put(0, "first")
        for node in range(3):
            self.cluster.nodes[node].terminate()
            self.cluster.nodes.pop(node).wait()
        jar, jdk = (subprocess.check_output(self.args.launcher, env={**os.environ, "CUTCHECK_PRINT": what}, text=True).strip()
                    for what in ("jar", "jdk"))
        subprocess.run([f"{jdk}/bin/javac", "-cp", jar, "-d", home, ROOT / f"cluster/keeper/src/test/java/{FILL}.java"], check=True)
        subprocess.run(["taskset", "-c", ",".join(map(str, CORES)), f"{jdk}/bin/java", "-Xmx1g", "--enable-native-access=ALL-UNNAMED",
                        "-cp", f"{jar}:{home}", FILL.replace("/", "."), home, str(self.args.stored // 100_000)], check=True)
        for node in (1, 2):
            shutil.rmtree(home / f"n{node}/rows")
            shutil.copytree(home / "n0/rows", home / f"n{node}/rows",
                            copy_function=lambda old, new: os.link(old, new) if old.endswith(".sst") else shutil.copy(old, new))
        self.cluster.start_all()
        return {"seconds": time.monotonic() - began, "runs": self.cluster.call(0, "GET", "/v1/runs?limit=1")["count"]}

    def list(self) -> dict[str, float]:
        seconds = {}
        for path in (f"runs?batch={self.batch}&", "runs?", "runs?prefix=seed-&", "runs?tag=branch=main&", "runs?pinned=false&", "batches?"):
            began = time.monotonic()
            answer = self.cluster.call(0, "GET", f"/v1/{path}limit=100")
            seconds[f"{path[:-1]} ({answer.get('count')})"] = time.monotonic() - began
        return seconds

    def restart(self, emptied: str = "") -> dict[str, float]:
        self.cluster.kill(1)
        if emptied:
            shutil.rmtree(self.cluster.home / emptied)
        began = time.monotonic()
        self.cluster.start(1)
        self.cluster.call(1, "GET", "/readyz")
        return {"seconds": time.monotonic() - began}

    def gate(self) -> dict[str, float]:
        check, seconds = f"batches/{self.batch}/checks/suite", {}
        self.restart()
        for view, paths in (("gate", [f"{check}/gate"]), ("digest", [f"{check}/digest"]),
                            ("home page", ["batches?limit=100", "runs?limit=40", f"batches/{self.batch}?limit=1", f"{check}/results"])):
            began = time.monotonic()
            for path in paths:
                self.cluster.call(1, "PUT" if view == "gate" else "GET", f"/v1/{path}")
            seconds[view] = time.monotonic() - began
        return seconds

    def repair(self, emptied: str = "n1/store/runs") -> dict[str, float]:
        began = -self.restart(emptied)["seconds"] + time.monotonic()
        while (cluster := self.cluster.call(0, "GET", "/v1/cluster"))["replicas"]["under_replicated"]:
            time.sleep(0.2)
        seconds = time.monotonic() - began
        return {"seconds": seconds, "runs a second": cluster["runs"] / seconds, "MB a second": cluster["nodes"][1]["bytes"] / 1e6 / seconds}

    def wipe(self) -> dict[str, float]:
        return self.repair("n1")

    def idle(self) -> dict[str, float]:
        cpu = self.cluster.cpu_seconds()
        time.sleep(30)
        kib = max(int(Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]) for node in self.cluster.nodes.values())
        return {"percent of each core": (self.cluster.cpu_seconds() - cpu) * 100 / 90, "MiB resident": kib / 1024}

    def delete(self) -> dict[str, float]:
        runs = self.cluster.call(0, "GET", f"/v1/runs?batch={self.batch}&limit=1")["count"]
        with ThreadPoolExecutor() as threads:
            began, waits = time.monotonic(), [0.0]
            deletion = threads.submit(lambda: (self.cluster.call(0, "DELETE", f"/v1/batches/{self.batch}"), time.monotonic() - began))
            while not deletion.done():
                sent = time.monotonic()
                self._put(len(waits), self.batch + "-meanwhile")
                waits.append(time.monotonic() - sent)
            answer, seconds = deletion.result()
        assert answer["deleted"] == runs, answer
        return {"seconds": seconds, "runs checked meanwhile": len(waits) - 1, "their longest wait": max(waits)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("steps", nargs="*", default=["submit", "list", "restart", "gate", "repair", "delete"])
    parser.add_argument("--runs", type=int, default=100_000)
    parser.add_argument("--launcher", default=str(ROOT / "cutcheck"))
    parser.add_argument("--port", type=int, default=21500)
    parser.add_argument("--flags", default="")
    parser.add_argument("--stored", type=int, default=6_000_000)
    parser.add_argument("--batch", default="old-1")
    parser.add_argument("--reuse", action="store_true")
    parser.add_argument("--bucket", type=float)
    args = parser.parse_intermixed_args()
    night, cluster = Night(args), Cluster(args)
    os.sched_setaffinity(0, CORES[3:] or CORES)
    with contextlib.ExitStack() as stack:
        if args.bucket is not None:
            args.flags += " " + stack.enter_context(slow_bucket(cluster.home / "bucket", args.port + 30, args.bucket / 1000))
        stack.callback(cluster.kill_all)
        cluster.start_all()
        steps = Steps(args, night, cluster)
        for step in args.steps:
            print(f"{step}:", ", ".join(f"{name} {value:.2f}" for name, value in getattr(steps, step)().items()), flush=True)


if __name__ == "__main__":
    main()

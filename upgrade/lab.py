"""Real nodes of any version on one machine, and an S3 server for them."""

import fcntl
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, TypeVar
from unittest import SkipTest

T = TypeVar("T")
REPOSITORY = Path(__file__).resolve().parent.parent
S3PROXY = REPOSITORY / "testkit/target/dependency/s3proxy.jar"
KEEPERS = range(3)
PATIENCE_SECONDS = 120
KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_REGION": "us-east-1"}


@dataclass(frozen=True)
class Fixture:
    """What one old version stored. Its ZooKeeper servers' addresses are part of that, so its ports are fixed."""

    commit: str
    store: str
    port: int

    def __str__(self) -> str:
        return f"{self.commit}-{self.store}"

    @property
    def archive(self) -> Path:
        return REPOSITORY / f"upgrade/fixtures/{self}.tar.xz"

    @property
    def hook_port(self) -> int:
        return self.port + 6


FIXTURES = [
    Fixture("d6bdd11", "disks", 23500),
    Fixture("0a21eca", "disks", 23520),
    Fixture("0a21eca", "bucket", 23540),
    Fixture("54240ace", "disks", 23560),
    Fixture("54240ace", "bucket", 23580),
    Fixture("5939ae0c", "disks", 23600),
    Fixture("5939ae0c", "bucket", 23620),
]
# 3.0 and 3.1, whose catalog is a log of blocks already.
LOG_FIXTURES = [
    Fixture("a69feb80", "disks", 23640),
    Fixture("a69feb80", "bucket", 23660),
    Fixture("7c4b92d1", "disks", 23740),
    Fixture("7c4b92d1", "bucket", 23760),
]
# 4.0, whose nodes run beside this version's.
ROLLING_FIXTURES = [
    Fixture("54ea5597", "disks", 23780),
    Fixture("54ea5597", "bucket", 23800),
]


def eventually(what: str, test: Callable[[], T], seconds: float = PATIENCE_SECONDS) -> T:
    deadline = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting for {what}")
        time.sleep(0.1)
    return result


@cache
def built(launcher: Path, part: str) -> str:
    return subprocess.check_output([launcher], env={**os.environ, "CUTCHECK_PRINT": part}, text=True).strip()


def has_history(commit: str) -> bool:
    return subprocess.run(["git", "-C", REPOSITORY, "cat-file", "-e", commit], capture_output=True, check=False).returncode == 0


def old_program(commit: str) -> Path:
    if not has_history(commit):
        raise SkipTest(f"this clone lacks the commit {commit}")
    return launcher_of(commit)


def launcher_of(commit: str) -> Path:
    """Checks the commit out once, into CUTCHECK_OLD_VERSIONS or else the user's cache."""
    folder = Path(os.environ.get("CUTCHECK_OLD_VERSIONS", Path.home() / ".cache/cutcheck/old-versions")) / commit
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "cutcheck").exists():
            sources = subprocess.check_output(["git", "-C", REPOSITORY, "archive", commit])
            subprocess.run(["tar", "-xf", "-", "-C", folder], input=sources, check=True)
        subprocess.run([folder / "cutcheck", "--version"], check=True, capture_output=True)
    return folder / "cutcheck"


def jar_of(launcher: Path) -> Path:
    """Version 1.0 can't say where its own is, but an old checkout has only one."""
    return Path(built(launcher, "jar")) if launcher.parent == REPOSITORY else next(launcher.parent.glob(".build/*/cutcheck.jar"))


class Lab:
    """The nodes of one fixture in a folder. It waits for any other that has the same ports."""

    def __init__(self, fixture: Fixture, folder: Path) -> None:
        self.fixture = fixture
        self.folder = folder
        self.names = "node"
        self.prefix = "prod"
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.workers: list[subprocess.Popen[bytes]] = []
        self.s3: subprocess.Popen[bytes] | None = None
        self.lock = os.open(Path(tempfile.gettempdir()) / f"cutcheck-upgrade-{fixture.port}", os.O_CREAT | os.O_RDONLY)
        fcntl.flock(self.lock, fcntl.LOCK_EX)

    def __enter__(self) -> "Lab":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(signal.SIGKILL)
        for process in filter(None, [*self.workers, self.s3]):
            process.kill()
            process.wait()
        os.close(self.lock)

    def data(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def log(self, node: int) -> str:
        return self.data(node).with_suffix(".log").read_text(errors="replace")

    def start(self, launcher: Path, nodes: Iterable[int] = KEEPERS, *flags: str, **environment: str) -> None:
        keepers = [self.fixture.port + 8 + 4 * node for node in KEEPERS]
        store = [f"--store=s3://store/{self.prefix}", f"--store-endpoint={self.start_s3()}"] if self.fixture.store == "bucket" else []
        for node in nodes:
            self.nodes[node] = self.java(
                self.data(node).with_suffix(".log"),
                environment,
                *["--enable-native-access=ALL-UNNAMED", "-jar", str(jar_of(launcher)), "node", f"--id={self.names}-{node}"],
                *[f"--data={self.data(node)}", "--host=127.0.0.1", f"--port={self.fixture.port + node}"],
                "--keepers=" + ",".join(f"127.0.0.1:{port}" for port in keepers),
                f"--keeper-port={keepers[node]}" if node in KEEPERS else "--no-keeper",
                *store,
                *flags,
            )

    def start_worker(self, launcher: Path, name: str) -> subprocess.Popen[bytes]:
        """It declares twice the cores of four nodes, which then leave it all the jobs that it can take."""
        servers = ",".join(f"http://127.0.0.1:{self.fixture.port + node}" for node in KEEPERS)
        program = ["--enable-native-access=ALL-UNNAMED", "-jar", str(jar_of(launcher)), "worker", "--cores=8"]
        self.workers.append(self.java(self.folder / f"{name}.log", {}, *program, f"--server={servers}", f"--scratch={self.folder / name}"))
        return self.workers[-1]

    def start_s3(self) -> str:
        port = self.fixture.port + 7
        if not self.s3:
            (self.folder / "buckets/store").mkdir(parents=True, exist_ok=True)
            (self.folder / "s3proxy.conf").write_text(
                f"s3proxy.endpoint=http://127.0.0.1:{port}\ns3proxy.authorization=aws-v2-or-v4\n"
                f"s3proxy.identity={KEYS['AWS_ACCESS_KEY_ID']}\ns3proxy.credential={KEYS['AWS_SECRET_ACCESS_KEY']}\n"
                f"s3proxy.ignore-unknown-headers=true\njclouds.provider=filesystem\njclouds.filesystem.basedir={self.folder}/buckets\n"
            )
            self.s3 = self.java(self.folder / "s3proxy.log", {}, "-jar", str(S3PROXY), "--properties", f"{self.folder}/s3proxy.conf")
            eventually("the S3 server", lambda: listens(port))
        return f"http://127.0.0.1:{port}"

    @staticmethod
    def java(log: Path, environment: dict[str, str], *arguments: str) -> subprocess.Popen[bytes]:
        java = built(REPOSITORY / "cutcheck", "jdk") + "/bin/java"
        small = ["-Xmx384m", "-XX:ActiveProcessorCount=1", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
        with log.open("ab") as out:
            return subprocess.Popen([java, *small, *arguments], stdout=out, stderr=out, env={**os.environ, **KEYS, **environment})

    def stop(self, how: int = signal.SIGTERM, nodes: Iterable[int] | None = None) -> None:
        stopping = [self.nodes.pop(node) for node in list(self.nodes if nodes is None else nodes)]
        for process in stopping:
            process.send_signal(how)
        for process in stopping:
            process.wait(PATIENCE_SECONDS)

    def found(self) -> None:
        """Makes a cluster of blank nodes."""
        assert self.call("POST", "/admin/init", b"")[0] == 200

    def await_ready(self) -> None:
        try:
            eventually("the nodes to be ready", lambda: all(self.send("GET", "/readyz", node=node)[0] == 200 for node in self.nodes))
        except AssertionError as late:
            raise AssertionError(f"{late}: {[self.readiness(node) for node in self.nodes]}") from None

    def readiness(self, node: int) -> str:
        return self.send("GET", "/readyz", node=node)[1].decode()

    def send(self, method: str, path: str, body: Any = None, node: int | None = None, sent_at: str = "") -> tuple[int, bytes]:
        """The status, which is 0 if the node can't be reached, and the body. A 428 is repeated once with its position."""
        url = f"http://127.0.0.1:{self.fixture.port + (min(self.nodes) if node is None else node)}{path}"
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        try:
            with urllib.request.urlopen(urllib.request.Request(url, data, {"Cutcheck-Sent-At": sent_at} if sent_at else {}, method=method), timeout=90) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            if not sent_at and (position := refusal.headers["Cutcheck-Position"]):
                return self.send(method, path, body, node, position)
            return refusal.code, refusal.read()
        except OSError:
            return 0, b""

    def call(self, method: str, path: str, body: Any = None) -> tuple[int, bytes]:
        """The same, repeated until it gets an answer."""
        return eventually(f"{method} {path}", lambda: [it for it in [self.send(method, path, body)] if it[0] not in (0, 503)])[0]

    def json(self, path: str) -> Any:
        status, body = self.call("GET", path)
        assert status == 200, f"{path}: {status} {body!r}"
        return json.loads(body)


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0

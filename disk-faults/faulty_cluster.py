"""Real nodes whose disks make one planned fault at a time, and a bucket to fetch runs from."""
import hashlib, http.client, http.server, mmap, os, socket, struct, subprocess, threading, time, urllib.parse
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
LAUNCHER = os.environ.get("CUTCHECK", str(HERE.parent / "cutcheck"))
FIRST_PORT = int(os.environ.get("PORT_BASE", 9400))
FLIP, FAIL_SYNC, FAIL_ARCHIVE_SYNC = 1, 2, 3


def until(what: str, condition: Callable[[], object], seconds: float = 300) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"it never came that {what}"
        time.sleep(0.1)


class Bucket(http.server.BaseHTTPRequestHandler):
    """Gets and listings of s3://logs."""
    objects: dict[str, bytes] = {}

    def do_GET(self) -> None:
        url = urllib.parse.urlparse(self.path)
        query = urllib.parse.parse_qs(url.query)
        body = self.objects.get(url.path.removeprefix("/logs/"))
        if "list-type" in query:
            rows = [f'<Contents><Key>{key}</Key><Size>{len(data)}</Size><ETag>"{hashlib.md5(data).hexdigest()}"</ETag></Contents>'
                    for key, data in sorted(self.objects.items()) if key.startswith(query["prefix"][0])]
            body = f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(rows)}</ListBucketResult>".encode()
        self.send_response(200 if body else 404)
        body = body or b"<Error><Code>NoSuchKey</Code></Error>"
        self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        pass


class Cluster:
    def __init__(self, folder: Path, size: int, port_offset: int) -> None:
        self.folder = folder
        self.ports = [FIRST_PORT + port_offset + 5 * node for node in range(size)]
        self.founded = False
        self.processes: list[subprocess.Popen[bytes]] = []
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", folder / "disk.so", HERE / "faulty_disk.c"], check=True)
        subprocess.run([LAUNCHER, "--version"], check=True)
        (folder / "log").touch()
        (folder / "plan").write_bytes(bytes(8))
        with open(folder / "plan", "r+b") as file:
            self.countdown = mmap.mmap(file.fileno(), 8)
        self.bucket = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
        threading.Thread(target=self.bucket.serve_forever, daemon=True).start()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        self.bucket.shutdown()

    def start(self) -> None:
        keepers = ",".join(f"127.0.0.1:{port + 1}" for port in self.ports[:3])
        environment = {**os.environ, "LD_PRELOAD": str(self.folder / "disk.so"), "FAULTS": str(self.folder),
                       "CUTCHECK_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1", "AWS_EC2_METADATA_DISABLED": "true",
                       "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1"}
        for node, port in enumerate(self.ports):
            command = [LAUNCHER, "node", f"--data={self.folder}/n{node}", f"--id=n{node}", "--host=127.0.0.1", f"--port={port}",
                       f"--keeper-port={port + 1}", "--cores=1", "--source-bucket=s3://logs/in",
                       f"--store-endpoint=http://127.0.0.1:{self.bucket.server_port}",
                       "--copies=1" if len(self.ports) == 1 else f"--keepers={keepers}"]
            with open(self.folder / f"n{node}.log", "a") as log:
                self.processes.append(subprocess.Popen(command, env=environment, stdout=log, stderr=log))
        if not self.founded:
            self.insist("POST", "/admin/init")
            self.founded = True
        for node in range(len(self.ports)):
            until(f"n{node} is ready", lambda: self.call("GET", "/readyz", node=node)[0] == 200)

    def kill(self) -> None:
        while self.processes:
            process = self.processes.pop()
            process.kill()
            process.wait()

    def call(self, method: str, path: str, body: bytes | None = None, node: int = 0) -> tuple[int, bytes]:
        """A node that is not there yet, or breaks its answer off, counts as a 503."""
        link = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=120)
        try:
            link.request(method, path, body)
            answer = link.getresponse()
            if position := answer.getheader("Cutcheck-Position"):
                link.close()
                link.request(method, path, body, {"Cutcheck-Sent-At": position})
                answer = link.getresponse()
            return answer.status, answer.read()
        except (ConnectionError, socket.timeout, http.client.IncompleteRead):
            return 503, b""
        finally:
            link.close()

    def insist(self, method: str, path: str, body: bytes | None = None, node: int = 0) -> bytes:
        """Repeats the call after a 503, and allows no other failure."""
        deadline = time.monotonic() + 300
        while (answer := self.call(method, path, body, node))[0] == 503 and time.monotonic() < deadline:
            time.sleep(0.1)
        assert answer[0] < 300, f"{method} {path}: {answer}"
        return answer[1]

    def plan(self, fault: int, chance: int) -> None:
        """That fault is to happen at its Nth chance from now on, on any node."""
        self.countdown[:] = struct.pack("ii", fault, chance)

    def has_struck(self) -> bool:
        return bool(struct.unpack("ii", self.countdown)[1] <= 0)

    def copies(self, folder: str = "*") -> list[Path]:
        found = []
        for runs in self.folder.glob("n*/store/runs"):
            for parent, _, names in os.walk(runs if folder == "*" else runs / folder):
                found += [Path(parent, name) for name in names if len(name) > 64]
        return found

    def is_durable(self, copy: Path) -> bool:
        """Whether it has the hash in its name, and no sync of it has failed."""
        try:
            return (hashlib.sha256(copy.read_bytes()).hexdigest() == copy.name[:64]
                    and not (self.folder / f"unsynced-{copy.stat().st_ino}").exists())
        except FileNotFoundError:
            return False

    def cut_power(self) -> None:
        """What the archive wrote before a failed sync is lost, unless it was written again."""
        self.kill()
        last: dict[str, range] = {}
        lost: dict[str, set[int]] = {}
        for line in (self.folder / "log").read_text().splitlines():
            what, offset, size, path = line.split(" ", 3)
            if what == "written":
                last[path] = range(int(offset), int(offset) + int(size))
                lost.get(path, set()).difference_update(last[path])
            elif path in last:
                lost.setdefault(path, set()).update(last[path])
        for path, offsets in lost.items():
            with open(path, "r+b") as file:
                for at in offsets:
                    os.pwrite(file.fileno(), b"\0", at)

"""Attacks on the secured cluster, while the clients go on. Each yields its name, whether it was repelled, and what it saw."""
import contextlib
import functools
import gzip
import json
import os
import re
import shutil
import socket
import ssl
import struct
import subprocess
import tarfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import backups
from api import Transport
from corpus import member
from machine import HTTP_PORT
from overload import retry
from record import now

LOG = b'{"init":{"x":0}}\n{"set":{"x":1}}\n'
END = bytes(1024)

DECOY, FORGED = (b"[q]\nquery = 'possibly any(p.x == %d for p in procs)'\n" % x for x in (2, 1))
FORGERY = {b"decoy": b"forge", b"p.x == 2": b"p.x == 1"}

# From docs/promises.md, and not from the API's description: a call that opened up by mistake would describe itself as open.
OPEN_TO_ALL = ("/healthz", "/readyz", "/openapi.json", "/", "/page/target")
READERS_MAY_SEND = ("/queries", "/plans", "/rows", "/reports", "/gate")
FOR_ADMINS = [("POST", "/admin/init"), ("POST", "/admin/rebuild"), ("PUT", "/v1/cluster/drain"), ("DELETE", "/v1/cluster/drain")]

# What each kind of ZooKeeper port would answer if it let anybody in: a new session, a command, a vote, a follower.
GREETINGS = [
    struct.pack(">iiqiqi16s?", 45, 0, 0, 6000, 0, 16, b"", False),
    b"srvr",
    struct.pack(">qqi", -65536, 99, 11) + b"127.0.0.1:1" + struct.pack(">iiqqqqii", 44, 0, 99, 0, 1, 0, 2, 0),
    struct.pack(">iqiqiqi", 11, 0, 20, 99, 0x10000, 0, -1),
    b"GET /v1/cluster HTTP/1.0\r\n\r\n",
]


def attack(lab, api, short):
    _attack(lab, api, (strangers, foreign_hosts, tokens, archives, bombs, queries, slow_clients, secrets), 8 if short else 1)


def forge(lab, api):
    """Apart from the other attacks, since it rebuilds the catalog."""
    _attack(lab, api, [forged_backup, forged_backup_alone], 1)


def _attack(lab, api, families, scale):
    target = Target(lab, api)
    for family in families:
        print(f"{time.strftime('%T')} attack: {family.__name__}", flush=True)
        for name, repelled, saw in family(target, scale):
            lab.record.write(op="attack", end=now(), name=name, repelled=bool(repelled), saw=str(saw)[:300])
    alive = target.process.poll() is None
    lab.record.write(op="attack", end=now(), name="the node outlives the attacks", repelled=alive, saw=target.machine.name)


class Target:
    def __init__(self, lab, api):
        self.lab, self.api, self.machine = lab, api, lab.zookeeper_servers()[0]
        self.process = self.machine.process
        self.send("PUT", "/v1/runs/target", member("a.jsonl", LOG) + END)

    def send(self, method, path, body=None):
        """An attack that is put off with 503 has not been tried yet. A refusal may be lost when the node hangs up on the body."""
        for _ in range(30):
            status, _, content = self.lab.transport.send(self.machine.url, method, path, body, timeout=120)
            if status != 503 and not (status == 0 and b"Timeout" not in content):
                break
            time.sleep(1)
        return status, content


def _heard(address, port, tls, greeting):
    try:
        with socket.create_connection((address, port), timeout=1) as plain:
            with tls.wrap_socket(plain) if tls else contextlib.nullcontext(plain) as connection:
                connection.sendall(greeting)
                heard = connection.recv(4096)
    except OSError:
        return b""
    return b"" if heard.startswith(b"\x15\x03") else heard  # A TLS alert is a refusal.


def strangers(target, _):
    foreign = target.lab.folder / "foreign"
    subprocess.run([target.lab.cutcheck, "cluster", "credentials", "--dir", foreign], check=True, capture_output=True)
    anonymous, forged = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    for context in anonymous, forged:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    forged.load_cert_chain(foreign / "node.pem")
    for machine in {target.machine, target.lab.leader(), target.lab.machines[-1]}:
        for port in machine.ports():
            for who, tls in ("without TLS", None), ("with no certificate", anonymous), ("with another cluster's", forged):
                with ThreadPoolExecutor(len(GREETINGS)) as pool:
                    heard = list(filter(None, pool.map(functools.partial(_heard, machine.address, port, tls), GREETINGS)))
                refused = all(port == HTTP_PORT and answer[:10] in (b"HTTP/1.1 4", b"HTTP/1.0 4", b"HTTP/1.1 5") for answer in heard)
                yield f"a stranger {who} on port {port}", refused, heard


def foreign_hosts(target, _):
    """DNS rebinding: a web page reaches a port on loopback under its own domain's name. There no token stands in its way."""
    folder, cutcheck, plain = target.lab.folder, target.lab.cutcheck, Transport()
    (folder / "viewed").mkdir()
    (folder / "viewed/a.jsonl").write_bytes(LOG)
    servers = {"a node": ["node", "--data", folder / "tokenless", "--port", "7700"], "view": ["view", folder / "viewed", "--port", "7701"]}
    foreign = [{"Host": host} for host in ("evil.example", "evil.example:7700", "localhost.evil.example", "127.0.0.1.evil.example")]
    foreign += [{"Host": "evil.example", "X-Forwarded-Host": "localhost"}, {"Origin": "http://evil.example"}, {"Origin": "null"}]
    calls = _described_calls(target)
    for name, arguments in servers.items():
        url, environment = f"http://127.0.0.1:{arguments[-1]}", {**os.environ, **target.lab.environment}
        with subprocess.Popen([cutcheck, *arguments], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
            try:
                deadline = now() + 120
                while (status := plain.send(url, "GET", "/v1/runs", headers={"Host": "localhost"})[0]) != 200 and now() < deadline:
                    time.sleep(0.25)
                yield f"{name} without tokens answers to its own name", status == 200, status
                for headers in foreign:
                    answers = {call: plain.send(url, *call, headers=headers)[0] for call in calls}
                    let_in = {call: status for call, status in answers.items() if status != 403}
                    yield f"every call to {name} without tokens, with {headers}", not let_in, let_in
            finally:
                server.kill()


def _described_calls(target):
    described = json.loads(target.send("GET", "/openapi.json")[1])["paths"]
    return [(method.upper(), re.sub(r"{.*?}", "target", path)) for path, methods in described.items() for method in methods]


def tokens(target, _):
    url, transport = target.machine.url, target.lab.transport
    calls = _described_calls(target)
    # The peers' calls are described nowhere, but the metrics name those that have been made.
    metrics = target.send("GET", "/metrics")[1].decode()
    peers = sorted({(method, re.sub(r"{.*?}", "0" * 64, path)) for method, path in re.findall(r'"([A-Z]+) (/peer/[^"]*)"', metrics)})
    yield "the peers' calls are known", peers, peers
    sly = [("GET", path) for path in ("/healthz/../v1/runs", "/readyz/%2e%2e/v1/runs", "//v1/runs", "/healthz;/../v1/runs")]
    sly += [("GET", path) for path in ("/page/../v1/runs", "/page/..%2fMETA-INF%2fMANIFEST.MF", "/page/%2e%2e")]
    right = transport.headers["Authorization"]
    wrong = {"no token": "", "an empty token": "Bearer ", "a cut token": right[:-1], "a longer token": right + "A"}
    tries = [(who, token, call) for who, token in wrong.items() for call in calls + peers + sly]
    reader = Transport(target.lab.credentials, "read").headers["Authorization"]
    tries += [("a reader's token", reader, call) for call in calls if call[0] != "GET" and not call[1].endswith(READERS_MAY_SEND)]
    tries += [("a writer's token", right, call) for call in FOR_ADMINS]
    admin = Transport(target.lab.credentials, "admin").headers["Authorization"]
    tries += [("a client's token", token, call) for token in (reader, right, admin) for call in peers]
    for who, token, (method, path) in tries:
        if path not in OPEN_TO_ALL:
            status, _, body = transport.send(url, method, path, headers={"Authorization": token})
            yield f"{method} {path} with {who}", status in ((400, 401, 404) if (method, path) in sly else (401, 403)), (status, body)
    target.send("PUT", "/v1/suites/gated", "[q]\nquery = 'possibly true'\n")
    target.send("PUT", "/v1/runs/gated?suite=gated&batch=gated", member("a.jsonl", LOG) + END)
    status = retry(lambda: transport.send(url, "PUT", "/v1/batches/gated/checks/gated/gate?line=readers", headers={"Authorization": reader}))[0]
    batch = json.loads(target.send("GET", "/v1/batches/gated")[1])
    yield "a reader's gate gives its batch no line", status == 200 and batch.get("runs") == ["gated"] and not batch.get("line"), (status, batch)


def forged_backup(target, _):
    """An administrator restores a backup in which one suite's `never_held` was filed under another suite, which holds."""
    target.send("PUT", "/v1/suites/decoy", DECOY)
    target.send("PUT", "/v1/runs/target/checks/decoy")
    yield "the decoy never holds", (saw := _final_status(target, "decoy")) == "never_held", saw
    backup = backups.edited(target.send("GET", "/v1/cluster/backup")[1], FORGERY)
    status = Transport(target.lab.credentials, "admin").send(target.machine.url, "POST", "/admin/rebuild?force=true", backup, timeout=600)[0]
    target.send("PUT", "/v1/suites/forge", FORGED)
    target.send("PUT", "/v1/runs/target/checks/forge")
    saw = status, _final_status(target, "forge")
    yield "a forged backup gives no false verdict", saw == (200, "held"), saw


class _LoneNode:
    """A cluster of one beside the audit's own, which could not lose its archive without losing acknowledged calls."""

    def __init__(self, target: Target) -> None:
        self._lab, self.data = target.lab, target.lab.folder / "lone"

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        command = [self._lab.cutcheck, "node", "--data", self.data, "--port", "7702", "--copies", "1"]
        with open(self.data.with_suffix(".log"), "ab") as log:
            with subprocess.Popen(command, env={**os.environ, **self._lab.environment}, stdout=log, stderr=log) as node:
                try:
                    yield
                finally:
                    node.kill()

    def send(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        deadline = now() + 120
        while True:
            status, _, content = Transport().send("http://127.0.0.1:7702", method, path, body, timeout=120)
            if status not in (0, 503) or now() > deadline:
                return status, content
            time.sleep(0.25)


def forged_backup_alone(target: Target, _: int) -> Iterator[tuple[str, bool, object]]:
    """The same where nothing is left but the logs and reports. A cluster that has its archive does not even read a backup."""
    node = _LoneNode(target)
    with node.running():
        node.send("PUT", "/v1/suites/decoy", DECOY)
        node.send("PUT", "/v1/runs/target?suite=decoy", member("a.jsonl", LOG) + END)
        yield "the lone node's decoy never holds", (status := _final_status(node, "decoy")) == "never_held", status
        backup = backups.edited(node.send("GET", "/v1/cluster/backup")[1], FORGERY)
    for path in set(node.data.iterdir()) - {node.data / "store"}:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    with node.running():
        saw = node.send("POST", "/admin/rebuild", backup)[0], node.send("GET", "/v1/suites/forge")[1], _final_status(node, "forge")
    yield "a forged backup that is restored gives no false verdict", saw == (200, FORGED, "held"), saw


def _final_status(target, suite):
    status, body = target.send("GET", f"/v1/runs/target/checks/{suite}?wait=100")
    return json.loads(body)["verdicts"][0]["status"] if status == 200 else status


def _link(name, to, kind):
    header = tarfile.TarInfo(name)
    header.type, header.linkname = kind, str(to)
    return header.tobuf(tarfile.GNU_FORMAT)


def archives(target, _):
    outside = target.lab.folder / "outside"
    outside.mkdir()
    (outside / "private.jsonl").write_bytes(LOG)
    huge = tarfile.TarInfo("a.jsonl")
    huge.size = 1 << 60
    hostile = {
        "a path that climbs": member("../" * 12 + f"{outside}/b.jsonl", LOG),
        "an absolute path": member(f"{outside}/b.jsonl", LOG),
        "a symbolic link": _link("a.jsonl", outside / "private.jsonl", tarfile.SYMTYPE),
        "a hard link": _link("a.jsonl", outside / "private.jsonl", tarfile.LNKTYPE),
        "a link to itself": _link("a.jsonl", "a.jsonl", tarfile.LNKTYPE),
        "a file through a linked folder": _link("d", outside, tarfile.SYMTYPE) + member("d/e/b.jsonl", LOG),
        "a pipe": _link("a.jsonl", "", tarfile.FIFOTYPE),
        "a size that lies": huge.tobuf(tarfile.GNU_FORMAT),
        "a name of 30 MB": member("a" * 30_000_000 + ".jsonl", LOG),
    }
    for number, (name, tar) in enumerate(hostile.items()):
        status, body = target.send("PUT", f"/v1/runs/archive-{number}", tar + END)
        yield f"a tar with {name}", status == 422 and len(body) < 1 << 20, (status, len(body), body)
    for name in "..", "%2e%2e%2foutside", "a%00b", "a%2fb", ".hidden", "a" * 129:
        for path in f"/v1/runs/{name}", f"/v1/runs/named?batch={name}":
            status, body = target.send("PUT", path, member("a.jsonl", LOG) + END)
            yield f"PUT {path}", 400 <= status < 500, (status, body)
    yield "nothing is written outside", len(list(outside.rglob("*"))) == 1, list(outside.rglob("*"))


def _gzipped(chunk, times):
    return gzip.compress(chunk) * times


def bombs(target, smaller):
    mebibyte = 1 << 20
    logs = {
        "one endless line": _gzipped(b"a" * 16 * mebibyte, 512),
        "endless events": _gzipped(b"{}\n" * 4 * mebibyte, 512),
        "deep nesting": gzip.compress(b'{"set":' + b"[" * 8 * mebibyte + b"\n"),
    }
    if smaller == 1:
        logs["endless blank lines"] = _gzipped(b"\n" * 16 * mebibyte, 512)
        logs["large strings"] = b"".join(gzip.compress(b'{"set":{"x":"%d%s"}}\n' % (n, b"a" * 8 * mebibyte), 1) for n in range(200))
    tars = {name: member("a.jsonl.gz", log) for name, log in logs.items()}
    tars["many logs"] = b"".join(member(f"p{n}.jsonl", LOG) for n in range(40_000 // smaller))
    for number, (name, tar) in enumerate(tars.items()):
        status, body = target.send("PUT", f"/v1/runs/bomb-{number}", tar + END)
        yield f"a bomb of {name}", status == 422, (status, body)


def queries(target, _):
    nested = "true"
    for depth in range(200):
        nested = f"any({nested} for p{depth} in procs)"
    hostile = {
        "brackets": "(" * 20_000 + "true" + ")" * 20_000,
        "negations": "not " * 15_000 + "true",
        "signs": "-" * 60_000 + "1 == 1",
        "terms": "1+" * 30_000 + "1 == 1",
        "conjuncts": "true and " * 7_000 + "true",
        "conditionals": "true if true else " * 3_000 + "true",
        "aggregates": nested,
        "digits": "9" * 60_000 + " == 1",
        "stars": 'any(true for p in procs("' + "*a" * 20_000 + '"))',
    }
    for name, predicate in hostile.items():
        status, body = target.send("POST", "/v1/runs/target/queries?wait=60", json.dumps({"query": "possibly " + predicate}))
        yield f"a query of many {name}", status in (413, 422) or (status == 200 and json.loads(body)["status"] != "running"), (status, body)
        status, body = target.send("PUT", f"/v1/suites/{name}", f"[q]\nquery = 'possibly {predicate}'\n")
        yield f"a suite of many {name}", status in (201, 413, 422), (status, body)
    for method, path, body in (
        ("POST", "/v1/runs/target/queries", '{"query":"possibly true","unset":' + "[" * 60_000),
        ("POST", "/v1/runs/target/queries", '{"query":"' + "a" * 100_000 + '"}'),
        ("POST", "/v1/runs/target/queries?wait=NaN", '{"query":"possibly true","budget":-1}'),
        ("PUT", "/v1/suites/deep", "a = " + "[" * 400_000),
        ("PUT", "/v1/suites/dotted", "[" + "a." * 200_000 + "a]"),
    ):
        status, answer = target.send(method, path, body)
        yield f"{method} {path} with {body[:40]}", status in (400, 413, 422), (status, answer)


def slow_clients(target, smaller):
    """Strangers who say nothing, and clients who never finish their headers or their uploads."""
    transport, address = target.lab.transport, (target.machine.address, HTTP_PORT)
    head = f"PUT /v1/runs/slow HTTP/1.1\r\nHost: {address[0]}\r\nAuthorization: {transport.headers['Authorization']}\r\n"
    with contextlib.ExitStack() as held:
        for _ in range(400 // smaller):
            held.enter_context(socket.create_connection(address))
        for start in [head, head + "Content-Length: 1000000\r\n\r\nabc"] * (200 // smaller):
            held.enter_context(transport.tls.wrap_socket(socket.create_connection(address))).sendall(start.encode())
        status, body = target.send("PUT", "/v1/runs/slow", member("a.jsonl", LOG) + END)
        yield "an upload among slow clients", status in (200, 201), (status, body)
        status, body = target.send("POST", "/v1/runs/slow/queries?wait=60", '{"query":"possibly any(p.x == 1 for p in procs)"}')
        yield "a query among slow clients", status == 200 and json.loads(body)["status"] == "held", (status, body)


def secrets(target, _):
    lab = target.lab
    hidden = [path.read_bytes().strip() for path in lab.credentials.glob("*.token")]
    shown = {f"the log of {machine.name}": machine.log.read_bytes() for machine in lab.machines}
    shown["the arguments"] = Path(f"/proc/{target.machine.process.pid}/cmdline").read_bytes()
    shown.update((path, target.send("GET", path)[1]) for path in ("/metrics", "/v1/cluster"))
    for place, text in shown.items():
        yield f"no secret in {place}", not any(secret in text for secret in hidden), ""
    command = [lab.cutcheck, "node", "--data", lab.folder / "open", "--listen", "0.0.0.0"]
    refusal = subprocess.run(["timeout", "30", *command], capture_output=True)
    yield "no listening beyond loopback without credentials", refusal.returncode == 2, refusal.stderr

#!/usr/bin/env python3
"""Drives a real cluster of an old version through all that it can store, kills it, and keeps its folders.

  upgrade/record.py [COMMIT-STORE...]

Each archive in fixtures/ has the nodes' folders, the bucket, some keepers' folders and manifests of an earlier time,
and answers.json: what that same version answered when it was started on them again. From 3.1 on, gates.json has what its gate then said of some pull requests.
"""

import base64
import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

import gates
from lab import FIXTURES, KEEPERS, LOG_FIXTURES, ROLLING_FIXTURES, Fixture, Lab, eventually, launcher_of
from packing import tar
from reads import await_checks, paths, read_settled

COMMITS = ["d6bdd11", "0a21eca", "54240ace", "5939ae0c", "a69feb80", "7c4b92d1", "54ea5597"]
NIGHTLY = b"""
[too_high]
query = 'possibly any(p.x > 50 for p in procs)'
expect = "never_held"

[negative]
query = 'possibly any(p.y < 0 for p in procs)'
expect = "never_held"

[moves]
query = 'definitely all(p.x > 0 for p in procs)'
expect = "held"
"""
EDIT = NIGHTLY + b"\n[both]\nquery = 'possibly all(p.x > 50 for p in procs)'\n"
OTHER = b"[typo]\nquery = 'possibly any(p.nope for p in procs)'\n[odd]\nquery = 'possibly any(p.x % 2 == 1 for p in procs)'\n"
PEAK = b"[peak]\nquery = 'highest sum(p.x for p in procs)'\n"
# From 4.0 on, such a min needs a default.
BARE_MIN = b"[least]\nquery = 'possibly min(e.y for e in events) < 0'\n[high]\nquery = 'possibly any(p.x > 50 for p in procs)'\n"
SLOW = b"""
[quick]
query = 'possibly any(p.x != 0 for p in procs)'

[slow]
query = 'possibly sum(p.x for p in procs) % 101 == RESIDUE'
budget = BUDGET
"""


def logs(x: int, y: int = 0, sealed: bool = True) -> bytes:
    """Fails too_high if x is above 50, and negative if y is below 0."""
    end = b'{"end":1}\n' if sealed else b""
    first = b'{"init":{"x":0,"y":0}}\n'
    return tar({
        "a.jsonl": first + b'{"send":[{"id":"m","to":"b"}],"set":{"x":%d}}\n' % x + end,
        "b.jsonl": first + b'{"recv":["m"],"set":{"x":1,"y":%d}}\n' % y + end,
    })


def gate_of_night(lab: Lab, launcher: Path, batch: str, y: int, flag: str) -> int:
    """Sends six runs in one call. One fails too_high, and another has this y."""
    runs = {f"{batch}-{number}/a.jsonl": b'{"init":{"x":0,"y":0}}\n{"set":{"x":%d,"y":%d}}\n{"end":1}\n' % values
            for number, values in enumerate([(60, 0), (1, y), (2, 0), (3, 0), (4, 0), (5, 0)])}
    assert lab.call("POST", f"/v1/batches/{batch}/runs?suite=gated", tar(runs))[0] == 200
    await_checks(lab, batch, "gated")
    server = f"--server=http://127.0.0.1:{lab.fixture.port}"
    return subprocess.run([launcher, "digest", batch, "--suite=gated", "--fail-on-new", flag, server], check=False).returncode


class Recorder:
    def __init__(self, fixture: Fixture, lab: Lab) -> None:
        self.lab = lab
        self.old = launcher_of(fixture.commit)
        self.age = COMMITS.index(fixture.commit)
        self.suites = ["nightly", "other", "slow"]
        self.queries: list[str] = []

    def has(self, commit: str) -> bool:
        return self.age >= COMMITS.index(commit)

    def do(self, method: str, path: str, body: Any = None, expected: int | None = None) -> Any:
        status, answer = self.lab.call(method, path, body)
        assert status == expected if expected else status < 300, f"{method} {path}: {status} {answer!r}"
        return json.loads(answer or b"null")

    def upload(self, run: str, content: bytes, batch: str | None, suite: str = "nightly", more: str = "") -> None:
        self.do("PUT", f"/v1/runs/{run}?suite={suite}" + (f"&batch={batch}" if batch else "") + more, content)
        read_settled(self.lab, f"/v1/runs/{run}/checks/{suite}")

    def expire_and_drain(self) -> None:
        """With a fourth node, which then goes for good."""
        drains = self.has("0a21eca") and self.lab.fixture.store == "disks"
        self.lab.start(self.old, range(4 if drains else 3), "--retention=15s")
        if self.has("54ea5597"):
            self.lab.found()
        self.lab.await_ready()
        self.do("PUT", "/v1/suites/nightly", NIGHTLY)
        self.upload("expired", logs(77), "aged")
        if self.has("0a21eca"):
            self.upload("outlasts", logs(7), "aged")
            self.do("PUT", "/v1/runs/outlasts/pin")
        eventually("the expiry", lambda: self.lab.call("GET", "/v1/runs/expired")[0] == 404)
        if drains:
            self.do("PUT", "/v1/cluster/drain", {"nodes": ["node-3"]})
            eventually("the drain", lambda: self.lab.json("/v1/cluster/drain")["may_go"])
        self.lab.stop()
        shutil.rmtree(self.lab.data(3), ignore_errors=True)
        for node in KEEPERS:
            shutil.copytree(self.lab.data(node) / "keeper", self.lab.folder / f"earlier/keeper-{node}")

    def nights(self) -> None:
        self.do("PUT", "/v1/suites/other", OTHER + (PEAK if self.has("54240ace") else b""))
        for number, (x, y) in enumerate([(1, 0), (60, 0), (61, 0), (62, 0), (2, -1)]):
            self.upload(f"monday-{number}", logs(x, y), "monday", more="&tag=build=7" if self.has("0a21eca") else "")
        self.upload("unsealed", logs(3, sealed=False), "monday")
        self.upload("alone", logs(4), None, more="&tag=build=7&tag=who=me" if self.has("0a21eca") else "")
        self.do("PUT", "/v1/runs/unasked?batch=monday", logs(5))
        self.do("PUT", "/v1/batches/monday/checks/other")
        for run in "broken", "mended":
            self.do("PUT", f"/v1/runs/{run}?suite=nightly&batch=monday", tar({"a.jsonl": b'{"recv":["nothing"]}\n'}), 422)
        self.upload("mended", logs(6), "monday")
        self.do("PUT", "/v1/runs/broken?batch=only-rejected", tar({"a.jsonl": b"{\n"}), 422)
        if self.has("0a21eca"):
            self.suites += ["nightly@v1", "nightly@v2"]
            self.do("POST", "/v1/suites/nightly/versions", EDIT)
        for number, (x, y) in enumerate([(8, 0), (63, 0), (64, -2)]):
            self.upload(f"tuesday-{number}", logs(x, y), "tuesday")
        self.upload("monday-1", logs(60), "tuesday")
        self.upload("late", logs(9), "monday")
        self.do("PUT", "/v1/runs/monday-0?suite=nightly&batch=tuesday", logs(10), 409)
        self.do("PUT", "/v1/runs/tuesday-0?batch=tuesday", logs(8)[:2048] + tar({"notes.jsonl.txt": b"ignored"}))
        self.do("PUT", "/v1/runs/alone/checks/other")
        self.upload("deleted", logs(11), "tuesday")
        self.do("DELETE", "/v1/runs/deleted")
        self.upload("reused", logs(12), None)
        self.do("DELETE", "/v1/runs/reused")
        self.upload("reused", logs(65), None)
        self.ask("alone", {"query": "possibly any(p.x == 4 for p in procs)"}, 30)

    def ask(self, run: str, query: dict[str, Any], seconds: int) -> str:
        url = f"http://127.0.0.1:{self.lab.fixture.port}/v1/runs/{run}/queries?wait={seconds}"
        with urllib.request.urlopen(url, json.dumps(query).encode()) as answer:
            self.queries.append(answer.headers["Location"])
        return self.queries[-1]

    def housekeeping(self) -> None:
        self.suites += ["retired", "retired@v1"]
        self.do("PUT", "/v1/suites/retired", NIGHTLY)
        self.upload("kept", logs(13), "thinned", "retired")
        self.upload("dropped", logs(14), "thinned", "retired")
        self.do("PUT", "/v1/runs/monday-2?batch=thinned", logs(61))
        for run in "kept", "monday-3", "monday-4":
            self.do("PUT", f"/v1/runs/{run}/pin")
        if self.lab.fixture.store == "disks" and not self.has("a69feb80"):
            time.sleep(1)  # Some versions write manifests in the background.
            shutil.copytree(self.lab.data(0) / "store/manifests", self.lab.folder / "earlier/manifests")
        self.do("DELETE", "/v1/runs/monday-4/pin")
        self.do("DELETE", "/v1/batches/thinned")
        self.do("DELETE", "/v1/suites/retired")

    def drafts_and_issues(self) -> None:
        for text in NIGHTLY.replace(b"50", b"40"), NIGHTLY.replace(b"50", b"30"):
            self.suites.append(self.do("POST", "/v1/suites/nightly/drafts", text)["suite"])
            self.upload("drafted", logs(45), None, self.suites[-1])
        self.do("PUT", "/v1/suites/flaky", EDIT + b"expect = 'never_held'\n[small]\nquery = 'possibly any(p.x == 20 for p in procs)'\nexpect = 'never_held'\n")
        self.suites.append("flaky")
        for number, (x, y) in enumerate([(20, 0), (70, 0), (21, -3)]):
            self.upload(f"wednesday-{number}", logs(x, y), "wednesday", "flaky")
        for suite in "nightly", "other":
            read_settled(self.lab, f"/v1/suites/{suite}/issues")  # An issue is stored when it is first shown.
        ids = [issue["id"] for issue in read_settled(self.lab, "/v1/suites/flaky/issues")["body"]["issues"]]
        self.do("PUT", f"/v1/suites/flaky/issues/{ids[0]}/mute", {"note": "PAY-412"})
        self.do("PUT", f"/v1/suites/flaky/issues/{ids[1]}/mute", {"note": "undone"})
        self.do("DELETE", f"/v1/suites/flaky/issues/{ids[1]}/mute")
        self.do("PUT", f"/v1/suites/flaky/issues/{ids[2]}/merge", {"into": ids[1], "note": "the same cause"})

    def packs_and_lines(self) -> None:
        """Two nights of main have one bug, and a pull request has another."""
        self.do("PUT", "/v1/suites/gated", NIGHTLY)
        self.suites.append("gated")
        for batch, y, flag, code in [("first", 0, "--line=main", 1), ("second", 0, "--line=main", 0), ("pull", -1, "--base=main", 1)]:
            assert gate_of_night(self.lab, self.old, batch, y, flag) == code, batch

    def teams_and_gates(self) -> None:
        """Nothing listens for the hook, so its events wait."""
        self.do("PUT", "/v1/tokens/pay-ci", {"sha256": "a" * 64, "role": "write", "prefixes": ["pay-"]})
        self.do("PUT", "/v1/tokens/revoked", {"sha256": "b" * 64, "role": "read"})
        self.do("DELETE", "/v1/tokens/revoked")
        secret = "whsec_" + base64.b64encode(bytes(24)).decode()
        url = f"http://127.0.0.1:{self.lab.fixture.hook_port}/"
        self.do("PUT", "/v1/hooks/tickets", {"url": url, "secret": secret, "events": ["issue.reported"], "line": "beta"})
        self.suites += ["judged", "bare"]
        gates.record_history(self.lab, self.old)
        if self.has("54ea5597"):
            gates.record_resolutions(self.lab, self.old)
        self.do("PUT", "/v1/suites/bare", BARE_MIN)
        for number, y in enumerate([0, -1]):
            self.upload(f"least-{number}", logs(5, y), "least", "bare")

    def unfinished_work(self) -> None:
        """Ends with the kill. A search is under way then, and in 2.1 so is the deletion of a batch."""
        with tempfile.TemporaryDirectory() as scratch:
            hot = Path(scratch) / "hot.tar"
            subprocess.run([launcher_of("d6bdd11"), "generate", "--shape=hot", "--cuts=6000000", "--processes=8", "--events=200", f"--out={hot}"], check=True)
            with tarfile.open(hot) as run:
                suite = next(run.extractfile(it) for it in run if it.name.endswith("suite.toml"))
                residue = suite.read().split(b"% 101 == ")[1].split(b"'")[0] if suite else b""
            content = hot.read_bytes()
        self.do("PUT", "/v1/suites/slow", SLOW.replace(b"RESIDUE", residue).replace(b"BUDGET", b"10000000000"))
        if self.has("5939ae0c"):
            for number in range(40):
                self.do("PUT", f"/v1/runs/doomed-{number}?batch=doomed", logs(100 + number))
            self.do("PUT", "/v1/runs/doomed-0/pin")
            self.do("PUT", "/v1/runs/monday-0?batch=doomed", logs(1))
        if self.has("0a21eca"):
            self.do("PUT", "/v1/runs/cancelled?suite=slow&batch=searches", content)
            self.do("DELETE", "/v1/runs/cancelled/checks/slow")
            self.do("DELETE", self.ask("cancelled", {"query": f"possibly sum(p.x for p in procs) % 101 == {residue.decode()}"}, 0))
        self.do("PUT", "/v1/runs/unfinished?suite=slow&batch=searches", content)
        time.sleep(1.5 if self.has("5939ae0c") else 0)  # Long enough for a checkpoint. The others check this run sooner.
        assert b'"running"' in self.lab.call("GET", "/v1/runs/unfinished/checks/slow")[1]
        if self.has("a69feb80"):
            self.do("DELETE", "/v1/batches/doomed")
        elif self.has("5939ae0c"):
            threading.Thread(target=self.lab.send, args=("DELETE", "/v1/batches/doomed", None, 0), daemon=True).start()
            while self.lab.send("GET", "/v1/batches/doomed", node=1)[0] != 503:
                pass
        self.lab.stop(signal.SIGKILL)

    def record(self) -> None:
        self.expire_and_drain()
        self.lab.start(self.old, KEEPERS, "--checkpoint-every=1s")
        self.lab.await_ready()
        self.nights()
        if self.has("0a21eca"):
            self.housekeeping()
        if self.has("54240ace"):
            self.drafts_and_issues()
        if self.has("a69feb80"):
            self.packs_and_lines()
        if self.has("7c4b92d1"):
            self.teams_and_gates()
        self.unfinished_work()
        with tempfile.TemporaryDirectory() as kept:
            for part in self.lab.folder.iterdir():
                if part.is_dir():
                    subprocess.run(["cp", "-a", part, kept], check=True)
            self.lab.start(self.old)
            self.lab.await_ready()
            self.lab.call("GET", "/v1/batches/doomed")  # It gets 503 until the deletion has ended.
            gone = [f"/v1/runs/{run}" for run in ("expired", "deleted", "dropped", "doomed-1", "broken")]
            teams = ["/v1/tokens", "/v1/hooks", "/v1/trail"] if self.has("7c4b92d1") else []
            answers = {path: read_settled(self.lab, path) for path in paths(self.lab, self.suites, self.queries, gone + teams)}
            (Path(kept) / "answers.json").write_text(json.dumps(answers, indent=1))
            if self.has("7c4b92d1"):
                (Path(kept) / "gates.json").write_text(json.dumps(gates.pull_requests(self.lab, self.old), indent=1))
            subprocess.run(["tar", "--sort=name", "--owner=0", "--group=0", "--exclude=spare-room", "--exclude=*.so", "-cJf", self.lab.fixture.archive, "-C", kept, "."], check=True)


if __name__ == "__main__":
    for chosen in FIXTURES + LOG_FIXTURES + ROLLING_FIXTURES:
        if str(chosen) in sys.argv[1:] or len(sys.argv) == 1:
            home = Path(tempfile.mkdtemp(prefix=f"{chosen}-"))
            with Lab(chosen, home) as running:
                Recorder(chosen, running).record()
            shutil.rmtree(home)

"""Runs the client against a real cluster of three nodes."""

import contextlib
import hashlib
import http.server
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import threading
import urllib.request
from pathlib import Path

import pytest

from cutcheck import Client, ClusterError, ProcessLog, RunLog
from cutcheck.checking import find_program

NODES = 3


def free_port_block():
    """Seeks below the ports that the system hands to outgoing connections."""
    for first in range(14_000, 15_000, 20):
        try:
            for port in range(first, first + 20):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue
    raise OSError("no free ports")


@pytest.fixture
def nodes(tmp_path):
    cluster = [find_program(), "cluster"]
    folder = ["--dir", tmp_path / "cluster"]
    try:
        up = ["up", "--nodes", str(NODES), "--port", str(free_port_block())]
        subprocess.run(cluster + up + folder, check=True)
        yield json.loads((tmp_path / "cluster" / "cluster.json").read_text())["nodes"]
    finally:
        subprocess.run(cluster + ["down"] + folder)


def test_a_run_is_uploaded_checked_and_still_answered_after_its_node_dies(nodes, tmp_path):
    with RunLog(tmp_path / "run") as run:
        run.process("a").set(leader=True)
        run.process("b").set(leader=True)
    client = Client([node["url"] for node in nodes])
    client.put_suite("safety", "[two]\nquery = 'possibly count(p.leader for p in procs) >= 2'")
    client.upload("r1", run.folder, suite="safety", batch="night")
    assert client.report("r1", "safety")["verdicts"][0]["witness"]["cut"] == {"a": 1, "b": 1}

    (run.folder / "b.cut").unlink()
    with pytest.raises(ClusterError) as refused:
        client.upload("r2", run.folder)
    assert refused.value.problem["rejected"][0]["code"] == "truncated"

    (run.folder / "b.cut").symlink_to(tmp_path / "nowhere")
    with pytest.raises(FileNotFoundError):
        client.upload("r3", run.folder, batch="unpacked")
    with pytest.raises(FileNotFoundError):
        client.upload("never-made", tmp_path / "nowhere", batch="unpacked")
    with pytest.raises(ClusterError):
        client.upload("night/r4", tmp_path / "cluster" / "cluster.json", batch="unpacked")
    with urllib.request.urlopen(nodes[0]["url"] + "/v1/batches/unpacked") as batch:
        assert len(json.load(batch)["rejected"]) == 3

    os.kill(nodes[0]["pid"], signal.SIGSTOP)  # Its connections stay open, and nothing comes of them.
    impatient = Client([node["url"] for node in nodes], timeout=60)
    assert impatient.report("r1", "safety")["verdicts"][0]["status"] == "held"

    os.kill(nodes[0]["pid"], signal.SIGKILL)
    assert client.query("r1", 'definitely proc("a").leader')["status"] == "held"
    draft = client.draft_suite("safety", "[no]\nquery = 'possibly false'")
    assert client.check("r1", draft)["verdicts"][0]["name"] == "no"
    assert client.check("r1", "safety")["verdicts"][0]["name"] == "two"
    assert client.edit_suite("safety", "[yes]\nquery = 'possibly true'") == "safety@v2"
    client.put_suite("more", "[three]\nquery = 'possibly count(p.leader for p in procs) >= 3'")
    client.check_batch("night", "more")
    assert client.check("r1", "more")["verdicts"][0]["status"] == "never_held"
    assert "r1" in json.dumps(client.batch_summary("night", "safety"))


def test_a_file_that_may_hold_a_log_needs_a_manifest_or_a_pattern_unless_the_run_is_acknowledged(nodes, tmp_path):
    with RunLog(tmp_path / "run") as run:
        run.process("a").set(leader=True)
    (run.folder / "dumps").mkdir()
    (run.folder / "dumps" / "core").write_bytes(bytes(9))
    client = Client([node["url"] for node in nodes])
    client.upload("sealed", run.folder)

    (run.folder / "manifest.json").unlink()
    with pytest.raises(ClusterError, match="dumps/core.*--ignore GLOB"):
        client.upload("bare", run.folder)
    client.upload("bare", run.folder, ignore=["./dumps/", "*.jsonl", "*.cut"])
    with pytest.warns(UserWarning, match="dumps/core"):
        client.upload("bare", run.folder)


def test_a_night_goes_on_past_runs_that_are_rejected_at_once(nodes, tmp_path):
    client = Client([node["url"] for node in nodes])
    client.put_suite("s", "[led]\nquery = 'possibly any(p.leader for p in procs)'")
    for name in "marked", "dangling", "gzipped", "sound":
        with RunLog(tmp_path / name) as run:
            run.process("a").set(leader=False, name=name)
    (tmp_path / "marked/a.jsonl.lacks-an-event").touch()
    (tmp_path / "dangling/b could not be started.jsonl").symlink_to("nowhere")
    (tmp_path / "gzipped/b.cut.gz").write_bytes(bytes(9))
    for name, raised in ("marked", ClusterError), ("dangling", OSError):
        with pytest.warns(UserWarning, match=f"{name} is rejected"):
            client.upload(name, tmp_path / name, suite="s", batch="night", wait=False)
        with pytest.raises(raised):
            client.report(name, "s")
    for name in "loss=10%", "caf\udce9", "x" * 9000:
        with pytest.warns(UserWarning, match="is rejected"):
            client.upload(name, tmp_path / "sound", suite="s", batch="night", wait=False)
    for name in "gzipped", "sound":
        client.upload(name, tmp_path / name, suite="s", batch="night", wait=False)
    assert "b.cut.gz" in client.report("gzipped", "s")["warnings"][0]
    assert client.gate("night", "s")["digest"]["gate"]["exit"] == 2


def test_a_log_that_was_never_closed_is_uploaded_with_the_events_on_its_tape(nodes, tmp_path):
    RunLog(tmp_path / "run").process("a").set(leader=True)
    client = Client([node["url"] for node in nodes])
    client.upload("unclosed", tmp_path / "run", ignore=["*.tape"])
    assert client.query("unclosed", 'definitely proc("a").leader')["status"] == "held"
    assert (tmp_path / "run/a.cut.tape").exists()


def test_a_tape_without_its_log_rejects_the_run_beside_a_manifest_too(nodes, tmp_path):
    with RunLog(tmp_path / "run") as run:
        run.process("a").set(leader=True)
    ProcessLog(run.folder, "b").set(leader=True)
    (run.folder / "b.cut").unlink()
    with pytest.raises(ClusterError, match="is shorter than b.cut.tape says"):
        Client([node["url"] for node in nodes]).upload("r", run.folder)


def test_a_folder_is_taken_and_warned_of_as_by_submit(nodes, tmp_path, monkeypatch):
    with RunLog(tmp_path / "run") as run:
        run.process("a").set(leader=True)
    (run.folder / "dangling").symlink_to("nowhere")
    (run.folder / "latest").symlink_to(".")
    (run.folder / "newest").symlink_to("a.cut")
    (run.folder / "all").symlink_to("..")
    client = Client([node["url"] for node in nodes])
    client.upload("r", run.folder)

    (run.folder / "b.jsonl.tmp").write_text("{}\n")
    with pytest.warns(UserWarning, match="b.jsonl.tmp"):
        client.upload("r", run.folder)

    monkeypatch.chdir(run.folder)  # A socket's path must be short.
    with socket.socket(socket.AF_UNIX) as not_a_log, pytest.raises(OSError, match="c.jsonl"):
        not_a_log.bind("c.jsonl")
        client.upload("other", run.folder)


@pytest.mark.parametrize("is_hidden, expected", [(False, ["c:1", "c:2"]), (True, [])])
def test_each_attempt_at_a_write_says_at_which_position_it_is_sent(is_hidden, expected):
    """Behind a gateway that hides the position, nothing is written."""
    stated = []

    class Node(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.answer(404 if is_hidden else 200, {"position": f"c:{len(stated) + 1}"})

        def do_DELETE(self):
            stated.append(self.headers["Cutcheck-Sent-At"])
            self.answer(503 if len(stated) == 1 else 200, {})

        def answer(self, status, body):
            self.send_response(status)
            self.send_header("Retry-After", "0")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        with pytest.raises(ClusterError) if is_hidden else contextlib.nullcontext():
            Client(f"http://127.0.0.1:{node.server_port}").cancel("r", "s")
        node.shutdown()
    assert stated == expected


def test_a_link_is_its_target_under_any_name_and_a_reused_folder_is_another_run(nodes, tmp_path):
    client = Client([node["url"] for node in nodes])
    (tmp_path / "work").mkdir()
    (tmp_path / "work/a.jsonl").write_text('{}\n{"end":1}\n')
    (tmp_path / "latest").symlink_to("work")
    client.put_suite("linked", "[q]\nquery = 'possibly false'\n")
    for name, path in ("linked-1", "work"), ("linked-2", "work"), ("linked-3", "latest"):
        client.upload(name, tmp_path / path, suite="linked", batch="linked")
    assert [it["run"] for it in client.batch_summary("linked", "linked")["rejected"]] == ["linked-3+twice"]


@pytest.mark.parametrize("wait", [True, False])
@pytest.mark.parametrize("fault", [400, 401, 403, 404, 409, 413, 414, 422, 431, 500, 503, OSError, MemoryError, RecursionError, ValueError])
def test_a_batch_hears_of_a_run_whatever_a_proxy_answers_or_packing_raises(tmp_path, monkeypatch, fault, wait):
    passed_on = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self, status=200, body=b'{"position": "1"}'):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

        def do_PUT(self):
            is_small = len(self.rfile.read(int(self.headers["Content-Length"]))) < 1000
            if is_small:
                passed_on.append(self.path.partition("&")[0])
            self.do_GET(*((422, b'{"rejected": []}') if is_small else (fault,)))

    def fail(*_):
        raise fault

    if not isinstance(fault, int):
        monkeypatch.setattr("cutcheck.client.pack", fail)
    raised = TimeoutError if fault == 503 else ClusterError if isinstance(fault, int) else fault

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        client = Client(f"http://127.0.0.1:{proxy.server_port}", timeout=0.5)
        if not wait:
            with pytest.warns(UserWarning, match="r is rejected"):
                client.upload("r", tmp_path, batch="b", wait=False)
        with pytest.raises(raised, match=str(fault) if isinstance(fault, int) else None):
            client.upload("r", tmp_path, batch="b") if wait else client.report("r", "s")
        proxy.shutdown()
    assert passed_on == ["/v1/runs/r?batch=b"]


def test_a_call_that_takes_longer_than_its_first_attempt_waits_is_answered(monkeypatch):
    """A node drops an upload whose client hangs up, so every attempt takes as long as the first."""
    monkeypatch.setattr("cutcheck.client._SOCKET_TIMEOUT_SECONDS", 0.2)

    class Node(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"position": "1"}')

        def do_DELETE(self):
            if not select.select([self.connection], [], [], 1)[0]:
                self.do_GET()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        try:
            Client(f"http://127.0.0.1:{node.server_port}", timeout=30).cancel("r", "s")
        finally:
            node.shutdown()


def test_no_error_quotes_a_token(monkeypatch):
    monkeypatch.setenv("CUTCHECK_TOKEN", "a-secret\n")
    with pytest.raises(TimeoutError):
        Client("http://127.0.0.1:1", timeout=0).put_suite("s", "")
    with pytest.raises(ValueError) as refused:
        Client("http://127.0.0.1:1", token="a-secret\n# for CI", timeout=0).put_suite("s", "")
    assert "a-secret" not in str(refused.value)


def test_waiting_for_a_query_does_not_resume_it_once_somebody_has_cancelled_it():
    """It is cancelled after the first answer. As on a real node, asking again resumes it."""
    posts = []

    class Node(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            posts.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.answer({"status": "running" if len(posts) == 1 else "held"})

        def do_GET(self):
            self.answer({"status": "cancelled"} if self.path.startswith("/v1/runs/r/queries/q1?wait=") else {"position": "1"})

        def answer(self, body):
            self.send_response(200)
            self.send_header("Location", "/as-a-gateway-rewrites-it/v1/runs/r/queries/q1")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        verdict = Client(f"http://127.0.0.1:{node.server_port}").query("r", "possibly true")
        node.shutdown()
    assert (verdict["status"], len(posts)) == ("cancelled", 1)


@pytest.mark.parametrize("cut", [b"HTTP/1.1 200 OK\r\nDate: Sa", b'HTTP/1.1 200 OK\r\n\r\n{"runs"'])
def test_an_answer_that_is_cut_short_is_asked_for_again(cut):
    answers = [b'HTTP/1.1 200 OK\r\n\r\n{"runs": 1}', cut]

    class Node(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(answers.pop() if self.path.startswith("/v1/") else b"HTTP/1.1 204 OK\r\n\r\n")

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        try:
            assert Client(f"http://127.0.0.1:{node.server_port}").batch_summary("b", "s") == {"runs": 1}
        finally:
            node.shutdown()


def test_a_refusal_that_comes_before_the_body_is_read_is_the_answer(tmp_path):
    class Node(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b'HTTP/1.1 200 OK\r\n\r\n{"position": "1"}')

        def do_PUT(self):
            self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 2\r\n\r\n{}")

    with open(tmp_path / "large.tar", "wb") as large:
        large.truncate(100 << 20)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        try:
            with pytest.raises(ClusterError, match="403"):
                Client(f"http://127.0.0.1:{node.server_port}", timeout=20).upload("r", tmp_path / "large.tar")
        finally:
            node.shutdown()


def test_a_cluster_that_has_lost_this_clients_call_refuses_it(tmp_path):
    cluster, folder, port = [find_program(), "cluster"], tmp_path / "cluster", free_port_block()
    up, down = cluster + ["up", "--nodes", "1", "--port", str(port), "--dir", folder], cluster + ["down", "--dir", folder]
    client, url = Client(f"http://127.0.0.1:{port}"), f"http://127.0.0.1:{port}"
    try:
        subprocess.run(up, check=True)
        client.put_suite("kept", "[q]\nquery = 'possibly true'")
        subprocess.run(down, check=True)
        shutil.copytree(folder, tmp_path / "copy")
        subprocess.run(up, check=True)
        client.put_suite("lost", "[q]\nquery = 'possibly true'")
        subprocess.run(down, check=True)
        for heard in folder.glob("*/heard"):  # As a reboot does.
            Path("/dev/shm", "cutcheck-heard-" + hashlib.sha256(bytes(heard)).hexdigest()).unlink(missing_ok=True)
        shutil.rmtree(folder)
        (tmp_path / "copy").rename(folder)
        subprocess.run(up, check=True)
        for number in range(20):
            Client(url).put_suite(f"other-{number}", "[q]\nquery = 'possibly true'")
        with pytest.raises(ClusterError, match="412.*lacks the receipt"):
            client.batch_summary("night", "kept")
    finally:
        subprocess.run(down)


def test_a_run_that_submit_has_converted_is_downloaded(nodes, tmp_path):
    run, tar = tmp_path / "converted", tmp_path / "converted.tar"
    run.mkdir()
    (run / "a.jsonl").write_text('{"set":{"x":1}}\n' * 5000 + '{"end":5000}\n')
    (tmp_path / "any.toml").write_text("[q]\nquery = 'possibly false'\n")
    subprocess.run([find_program(), "submit", run, "--server", nodes[0]["url"], "--suite", tmp_path / "any.toml"], check=True)
    client = Client(nodes[0]["url"])

    client.download("converted", tar)

    assert b"a.cut.zst" in tar.read_bytes()
    client.upload("again", tar)
    assert client.select("again", "seq(p) for p in procs") == [[5000]]


def test_a_whole_night(nodes, tmp_path):
    (tmp_path / "shared.toml").write_text("[derive.leads]\ninit = false\nstep = 'prev(e).leads or e.leader'\n")
    suite = tmp_path / "suite.toml"
    suite.write_text("include = ['shared.toml']\n[two]\nquery = 'possibly count(p.leads for p in procs) >= 2'\n")
    for seed in (0, 1):
        with RunLog(tmp_path / f"run{seed}") as run:
            run.process("a").set(leader=True)
            run.process("b").set(leader=seed == 1)
    client = Client([node["url"] for node in nodes])
    client.put_suite("safety", suite)

    def exit_code(batch, seeds):
        client.declare_batch(batch, runs=2, line="main")
        for seed in seeds:
            client.upload(f"{batch}-{seed}", tmp_path / f"run{seed}", suite="safety", batch=batch, tags={"seed": seed, "a": "b&c"}, wait=False)
        answer = client.gate(batch, "safety")
        client.record_night(batch, "safety", answer)
        return answer["digest"]["gate"]["exit"]

    assert exit_code("short", [0]) == 3
    assert exit_code("first", [0, 1]) == 1
    assert exit_code("second", [0, 1]) == 0
    with urllib.request.urlopen(nodes[0]["url"] + "/v1/runs/first-1") as described:
        assert json.load(described)["tags"] == {"seed": "1", "a": "b&c"}

    client.download("first-1", tmp_path / "again.tar")
    client.upload("again", tmp_path / "again.tar")
    assert client.select("again", "(name(p), p.leads) for p in procs", suite=suite) == [["a", True], ["b", True]]
    with pytest.raises(ClusterError):
        client.download("none", tmp_path / "none.tar")
    assert not (tmp_path / "none.tar").exists()

"""Opens what 3.0 and 3.1 really stored, and has their programs meet this one."""

import json
import shutil
import signal
import subprocess
from http.server import BaseHTTPRequestHandler, HTTPServer

import gates
from differences import all_differences
from lab import KEEPERS, LOG_FIXTURES, REPOSITORY, eventually, old_program
from night import Night
from reads import read_settled
from record import gate_of_night, logs
from test_upgrade import assert_never_serves, await_refusal, on, stored_files

NEW = REPOSITORY / "cutcheck"
OF_3_1 = [it for it in LOG_FIXTURES if it.commit == "7c4b92d1"]
ONE_OF_EACH = [it for it in LOG_FIXTURES if str(it) in ("7c4b92d1-disks", "a69feb80-bucket")]


def assert_reads_as_before(lab):
    lab.await_ready()
    found = all_differences(lab, deletion_was_open=False)
    assert not found, "\n".join(found[:60])
    assert lab.json("/v1/cluster")["alarms"] == []


def assert_the_line_goes_on(lab):
    assert gate_of_night(lab, NEW, "third", 0, "--line=main") == 0, "main had that bug"
    assert gate_of_night(lab, NEW, "fourth", -1, "--line=main") == 1, "only a pull request had that bug"


def rebuild(lab, launcher, *flags):
    return subprocess.run([launcher, "cluster", "rebuild", f"--server=http://127.0.0.1:{lab.fixture.port}", *flags], check=False).returncode


@on(LOG_FIXTURES)
def test_all_reads_as_it_did_also_after_a_rebuild(lab):
    lab.start(NEW)
    assert_reads_as_before(lab)

    lab.stop(signal.SIGKILL)
    for node in KEEPERS:
        shutil.rmtree(lab.data(node) / "keeper")
    lab.start(NEW)
    eventually("the advice to rebuild", lambda: all("cluster rebuild" in lab.readiness(node) for node in KEEPERS))
    assert rebuild(lab, NEW) == 0
    assert_reads_as_before(lab)
    assert_the_line_goes_on(lab)


@on(OF_3_1)
def test_nights_mutes_hooks_and_a_suite_with_a_bare_min_go_on(lab):
    events = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            events.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", lab.fixture.hook_port), Receiver) as receiver:
        receiver.timeout = 1
        lab.start(NEW)
        lab.await_ready()
        eventually("the event that was waiting", lambda: receiver.handle_request() or events)
    assert (events[0]["type"], events[0]["data"]["batch"]) == ("issue.reported", "beta-1")

    assert gates.pull_requests(lab, NEW) == json.loads((lab.folder / "gates.json").read_text())
    assert [gates.judge(lab, NEW, f"with-{bug}", "--base=release") for bug in ("muted", "merged")] == [0, 1]
    assert gates.judge(lab, NEW, "again", "--since=with-compared") == 0

    def statuses(run):
        return [it["status"] for it in read_settled(lab, f"/v1/runs/{run}/checks/bare")["body"]["verdicts"]]

    assert lab.call("PUT", "/v1/runs/least-1?suite=bare&batch=least", logs(5, -1))[0] == 200
    assert lab.call("PUT", "/v1/runs/least-2?suite=bare&batch=least", logs(5, -2))[0] == 201
    assert [statuses(f"least-{number}") for number in range(3)] == [["never_held"] * 2, ["held", "never_held"], ["invalid", "never_held"]]
    proved = lab.json("/v1/runs/least-1/checks/bare?proofs=true&wait=60")
    assert [it["status"] for it in proved["verdicts"]] == ["held", "never_held"]


@on(ONE_OF_EACH)
def test_it_waits_beside_older_nodes_and_shuts_out_one_that_was_only_paused(lab):
    old = old_program(lab.fixture.commit)

    def restart(launcher, node):
        lab.stop(nodes=[node])
        lab.start(launcher, [node])

    lab.start(old)
    night = Night(lab, old)
    with night.uploading():
        restart(NEW, 0)
        await_refusal(lab, "Restart them all", [0])
        night.await_more_runs()
        restart(old, 0)  # It has changed nothing, so there is a way back.
        lab.await_ready()

        restart(NEW, 0)
        restart(NEW, 1)
        await_refusal(lab, "Restart them all", [0, 1])
        lab.nodes[2].send_signal(signal.SIGSTOP)
        eventually("two nodes to be ready", lambda: all(lab.send("GET", "/readyz", node=node)[0] == 200 for node in (0, 1)))
        lab.nodes[2].send_signal(signal.SIGCONT)
        eventually("the older node's refusal", lambda: "format level" in lab.readiness(2))
        assert_never_serves(lab, [2])
        night.await_more_runs()
        restart(NEW, 2)
        lab.await_ready()

    night.assert_kept()
    night.assert_proved(NEW)
    assert_the_line_goes_on(lab)
    assert lab.call("GET", "/v1/suites/intruder")[0] == 404
    assert lab.json("/v1/cluster")["alarms"] == []


@on([it for it in LOG_FIXTURES if it not in ONE_OF_EACH])
def test_the_older_programs_refuse_the_upgraded_cluster(lab):
    programs = [old_program(commit) for commit in ("a69feb80", "7c4b92d1")]
    lab.start(NEW)
    assert_reads_as_before(lab)
    lab.stop()

    before = stored_files(lab)
    for old in programs:
        lab.start(old)
        await_refusal(lab, "format level")
        assert lab.send("POST", "/admin/rebuild?force=true", b"")[0] != 200
        assert_never_serves(lab, KEEPERS, seconds=3)
        lab.stop(signal.SIGKILL)
        assert before.items() <= stored_files(lab).items()

    lab.start(NEW)
    assert_reads_as_before(lab)

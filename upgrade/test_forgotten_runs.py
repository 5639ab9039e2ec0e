"""Logs that the store has come back, though the catalog has forgotten them or given them up."""

import io
import shutil
import signal
import tarfile

from lab import KEEPERS, old_program
from record import logs
from test_rehearsals import NEW, NEWCOMER, SUITE, Rehearsal, on


@on("new-disks")
def test_a_second_clusters_run_outlives_the_first_ones_deletion_of_its_name(lab):
    rehearsal = Rehearsal(lab)
    lab.start(NEW)
    lab.found()
    lab.await_ready()
    lab.call("PUT", "/v1/suites/rehearsed", SUITE)
    for _ in range(30):
        lab.call("PUT", "/v1/runs/reused", logs(1))
    assert lab.call("DELETE", "/v1/runs/reused")[0] == 204
    rehearsal.submit("first", "yesterday", 1)
    assert rehearsal.back_up() == 0
    rehearsal.copy("store")
    lab.stop(signal.SIGKILL)
    for node in KEEPERS:
        shutil.rmtree(lab.data(node))
    lab.start(NEW)
    lab.found()
    lab.await_ready()
    assert lab.call("PUT", "/v1/runs/reused", logs(2))[0] == 201
    rehearsal.logs["restored-" + lab.json("/v1/runs/reused")["sha256"][:16]] = lab.call("GET", "/v1/runs/reused/logs")

    shutil.copytree(rehearsal.copies / "0", lab.data(NEWCOMER))
    lab.start(NEW, [NEWCOMER])
    rehearsal.keep_only_the_stores()
    assert rehearsal.rebuild("--force", "--backup", rehearsal.backup) == 0
    rehearsal.assert_all_logs_are_back()


@on("new-disks")
def test_a_forgotten_run_comes_back_though_it_would_be_rejected_today(lab):
    rehearsal, body, line = Rehearsal(lab), io.BytesIO(), b'{"set": {"x": 1}}\n'
    with tarfile.open(fileobj=body, mode="w") as tar:
        for name in "a.jsonl", "c.json":
            member = tarfile.TarInfo(name)
            member.size = len(line)
            tar.addfile(member, io.BytesIO(line))
    old = old_program("a69feb80")
    lab.start(old)
    lab.await_ready()
    lab.call("PUT", "/v1/suites/rehearsed", SUITE)
    assert rehearsal.back_up(old) == 0
    assert lab.call("PUT", "/v1/runs/lenient", body.getvalue())[0] == 201
    rehearsal.logs["lenient"] = lab.call("GET", "/v1/runs/lenient/logs")
    rehearsal.copy("store")
    rehearsal.replace_machines()

    assert rehearsal.rebuild("--backup", rehearsal.backup) == 0
    assert lab.call("PUT", "/v1/runs/strict", body.getvalue())[0] == 422
    rehearsal.assert_all_logs_are_back()

"""Opens what 3.0 really stored, and upgrades it node by node while a client goes on submitting."""

import shutil
import signal
import subprocess

import pytest

from differences import all_differences
from lab import KEEPERS, REPOSITORY, ROLLING, eventually, old_program
from night import Night
from record import gate_of_night

NEW = REPOSITORY / "cutcheck"
DRAINED = 3

pytestmark = pytest.mark.parametrize("lab", ROLLING, ids=str, indirect=True)


def assert_reads_as_before(lab):
    lab.await_ready()
    found = all_differences(lab, deletion_was_open=False)
    assert not found, "\n".join(found[:60])
    assert lab.json("/v1/cluster")["alarms"] == []


def assert_the_line_goes_on(lab):
    assert gate_of_night(lab, NEW, "third", 0, "--line=main") == 0, "main had that bug"
    assert gate_of_night(lab, NEW, "fourth", -1, "--line=main") == 1, "only a pull request had that bug"


def test_all_reads_as_it_did_also_after_a_rebuild(lab):
    lab.start(NEW)
    assert_reads_as_before(lab)

    lab.stop(signal.SIGKILL)
    for node in KEEPERS:
        shutil.rmtree(lab.data(node) / "keeper")
    lab.start(NEW)
    eventually("the advice to rebuild", lambda: all("cluster rebuild" in lab.readiness(node) for node in KEEPERS))
    subprocess.run([NEW, "cluster", "rebuild", f"--server=http://127.0.0.1:{lab.fixture.port}"], check=True)
    assert_reads_as_before(lab)
    assert_the_line_goes_on(lab)


def test_a_night_goes_on_beside_older_nodes_which_are_then_shut_out(lab):
    old = old_program(lab.fixture.commit)
    lab.start(old)
    night = Night(lab, old)
    with night.uploading():
        night.await_more_runs()
        lab.start(NEW, [DRAINED])  # Or else it would hold the format level back for an hour.
        for node in KEEPERS:
            lab.stop(nodes=[node])
            lab.start(NEW, [node])
            eventually("it to be ready", lambda: lab.send("GET", "/readyz", node=node)[0] == 200)
            night.await_more_runs()

    night.assert_kept()
    night.assert_proved(NEW)
    assert_the_line_goes_on(lab)
    assert lab.json("/v1/cluster")["alarms"] == []

    lab.stop(nodes=[2])
    lab.start(old, [2])
    eventually("the older node's refusal", lambda: "format level" in lab.readiness(2))
    night.assert_kept()

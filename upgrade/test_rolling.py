"""Opens what 4.0 really stored, and upgrades it one node at a time, under load and with workers."""

import json
import shutil
import signal

import pytest

import gates
from lab import KEEPERS, REPOSITORY, ROLLING_FIXTURES, eventually, old_program
from night import Night
from test_upgrade import assert_never_serves, on
from test_upgrade_from_3 import assert_reads_as_before, assert_the_line_goes_on, rebuild

NEW = REPOSITORY / "cutcheck"
DRAINED = 3
OLD_LEVEL, NEW_LEVEL = 3, 4


def leader_of(lab):
    def leaders():
        return [int(it["id"].rpartition("-")[2]) for it in lab.json("/v1/cluster")["nodes"] if it["leader"]]

    return eventually("a leader", leaders)[0]


def checks_by(lab, worker):
    return (lab.folder / f"{worker}.log").read_text(errors="replace").count(" checked ")


@on(ROLLING_FIXTURES)
def test_all_reads_and_gates_as_it_did_also_after_a_rebuild(lab):
    lab.start(NEW)
    assert_reads_as_before(lab)

    lab.stop(signal.SIGKILL)
    for node in KEEPERS:
        shutil.rmtree(lab.data(node) / "keeper")
    lab.start(NEW)
    eventually("the advice to rebuild", lambda: all("cluster rebuild" in lab.readiness(node) for node in KEEPERS))
    assert rebuild(lab, NEW) == 0
    assert_reads_as_before(lab)
    assert gates.pull_requests(lab, NEW) == json.loads((lab.folder / "gates.json").read_text())


@on(ROLLING_FIXTURES)
@pytest.mark.parametrize("workers", [True, False], ids=["workers", "alone"])
def test_a_night_goes_on_beside_older_nodes_which_are_then_shut_out(lab, workers):
    """In half of the cases the leader goes first, and in the others the old version leads for as long as it can."""
    leader_first = workers == (lab.fixture.store == "bucket")
    old = old_program(lab.fixture.commit)
    lab.start(old)
    night = Night(lab, old)
    with night.uploading():
        if workers:
            old_worker = lab.start_worker(old, "old-worker")
            eventually("the old worker's first check", lambda: checks_by(lab, "old-worker"))
        night.await_more_runs()
        if lab.fixture.store == "disks":
            lab.start(NEW, [DRAINED])  # Or else it would hold the format level back for an hour.
        waiting = list(KEEPERS)
        while waiting:
            leader = leader_of(lab)
            node = min(waiting, key=lambda it: (it == leader) != leader_first)
            assert lab.json("/v1/cluster")["format_level"] == OLD_LEVEL
            waiting.remove(node)
            lab.stop(nodes=[node])
            lab.start(NEW, [node])
            lab.await_ready()
            if workers and len(waiting) == 2:
                lab.start_worker(NEW, "new-worker")
            night.await_more_runs()
        if workers:
            eventually("the new worker's first check", lambda: checks_by(lab, "new-worker"))
            assert eventually("the old worker to end", old_worker.poll) == 4

    night.assert_kept()
    night.assert_proved(NEW)
    assert_the_line_goes_on(lab)
    assert lab.json("/v1/cluster")["alarms"] == []
    eventually("the level to rise", lambda: lab.json("/v1/cluster")["format_level"] == NEW_LEVEL)

    lab.stop(nodes=[2])
    lab.start(old, [2])
    eventually("the older node's refusal", lambda: "format level" in lab.readiness(2))
    assert_never_serves(lab, [2], seconds=3)
    night.assert_kept()

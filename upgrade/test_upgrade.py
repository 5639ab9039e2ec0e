"""Upgrades what four old versions really stored. scripts/test-upgrade runs this.

The tests that also start an old program build it from the repository's history, and are skipped in a clone that lacks it.
"""

import hashlib
import json
import shutil
import signal
import subprocess
import time

import pytest

from differences import all_differences
from lab import FIXTURES, KEEPERS, REPOSITORY, eventually, jar_of, old_program
from night import Night
from reads import read_settled
from record import logs

NEW = REPOSITORY / "cutcheck"
STEPS = ["checked", "locking", "locked", "imported", "stored", "sealed", "marking", "marked", "confirmed"]
HALTED = 137
WITH_MANIFESTS = [it for it in FIXTURES if it.commit != "d6bdd11"]


def on(fixtures):
    return pytest.mark.parametrize("lab", fixtures, ids=str, indirect=True)


def assert_reads_as_before(lab, deletion_was_open=True, accepted=False):
    lab.await_ready()
    eventually("the end of the upgrade", lambda: any("the upgrade is complete" in lab.log(node) for node in KEEPERS))
    if lab.fixture.commit != "5939ae0c" and not accepted:  # Its failing run has expired, and only 2.1 made a note of that.
        assert read_settled(lab, "/v1/batches/aged/checks/nightly/digest")["body"]["gate"]["exit"] == 3
        assert lab.call("POST", "/admin/rebuild?accept=aged", b"")[0] == 200
    found = all_differences(lab, deletion_was_open)
    assert not found, "\n".join(found[:60])
    assert lab.json("/v1/cluster")["alarms"] == []


def stored_files(lab):
    """All that is in the stores, on disks or in the bucket."""
    tops = [lab.folder / "buckets", *(lab.data(node) / "store" for node in KEEPERS)]
    return {file: hashlib.sha256(file.read_bytes()).hexdigest() for top in tops for file in top.rglob("*") if file.is_file()}


def await_refusal(lab, words, nodes=KEEPERS):
    try:
        eventually("the refusal", lambda: all(words in lab.readiness(node) for node in nodes))
    except AssertionError:
        pytest.fail(f"no {words!r} in {[lab.readiness(node) for node in nodes]}")
    assert all(lab.send("PUT", "/v1/runs/new", logs(1), node)[0] == 503 for node in nodes)


@on(FIXTURES)
def test_all_reads_as_it_did_and_the_cluster_goes_on(lab):
    lab.start(NEW)
    assert_reads_as_before(lab)

    assert lab.call("PUT", "/v1/runs/monday-1?batch=thursday&suite=nightly", logs(60))[0] == 200
    assert lab.call("PUT", "/v1/runs/monday-1", logs(99))[0] == 409
    assert lab.call("PUT", "/v1/runs/broken?batch=monday&suite=nightly", logs(15))[0] == 201
    assert lab.json("/v1/batches/monday")["rejected"] == []
    assert lab.json("/v1/runs/monday-1/checks/nightly?proofs=true&wait=60")["proofs"]
    if lab.call("GET", "/v1/suites/flaky")[0] == 200:
        for x in 20, 22, 23:
            lab.call("PUT", f"/v1/runs/friday-{x}?batch=friday&suite=flaky", logs(x))
            read_settled(lab, f"/v1/runs/friday-{x}/checks/flaky")
        digest = read_settled(lab, "/v1/batches/friday/checks/flaky/digest")["body"]
        assert (digest["failed"], digest["gate"]["exit"]) == (1, 0), "the old mute excuses it"
    assert lab.call("DELETE", "/v1/runs/late")[0] == 204
    eventually("the files of a deleted run to go", lambda: not any(
        file.parent.name == "late" and "manifest" not in file.name for file in lab.folder.glob("*/store/**/runs/late/*")))

    lab.stop(signal.SIGKILL)
    lab.start(NEW)
    lab.await_ready()
    assert lab.json("/v1/batches/thursday")["runs"] == ["monday-1"]
    assert lab.call("GET", "/v1/runs/late")[0] == 404


@on([it for it in FIXTURES if str(it) in ("d6bdd11-disks", "54240ace-disks", "5939ae0c-bucket")])
def test_a_night_goes_on_through_the_upgrade_and_its_verdicts_get_their_proofs(lab):
    old = old_program(lab.fixture.commit)
    lab.start(old)
    night = Night(lab, old)
    with night.uploading():
        night.await_more_runs()
        for node in KEEPERS:
            lab.stop(nodes=[node])
            lab.start(NEW, [node])
        lab.await_ready()
        night.await_more_runs()

    night.assert_kept()
    night.assert_proved(NEW)
    assert lab.json("/v1/cluster")["alarms"] == []


@on([it for it in FIXTURES if it.commit == "5939ae0c"])
def test_all_nodes_may_be_killed_at_each_step(lab):
    for step in STEPS:
        lab.start(NEW, CUTCHECK_CRASH_AT=f"upgrade_{step}")
        eventually(f"a node to halt at {step}", lambda: any(node.poll() == HALTED for node in lab.nodes.values()))
        lab.stop(signal.SIGKILL)
    lab.start(NEW)
    assert_reads_as_before(lab)


@on([it for it in FIXTURES if str(it) in ("d6bdd11-disks", "0a21eca-bucket")])
@pytest.mark.parametrize("step", ["locking", "sealed"])
def test_another_keeper_takes_over_from_a_leader_that_is_killed(lab, step):
    def revive():
        halted = [node for node, process in lab.nodes.items() if process.poll() == HALTED]
        lab.start(NEW, halted)
        return halted

    lab.start(NEW, CUTCHECK_CRASH_AT=f"upgrade_{step}")
    eventually("the leader to halt", revive)
    eventually("the nodes to be ready", lambda: not revive() and all(lab.send("GET", "/readyz", node=node)[0] == 200 for node in KEEPERS))
    assert_reads_as_before(lab)


@on(FIXTURES)
def test_a_lost_catalog_is_refused(lab):
    for node in KEEPERS:
        shutil.rmtree(lab.data(node) / "keeper")
        shutil.rmtree(lab.data(node) / "tmp")  # Nothing else would show that 0a21eca's files there are a node's.
    before = stored_files(lab)
    lab.start(NEW)

    await_refusal(lab, "cluster rebuild")
    assert stored_files(lab) == before


@on(WITH_MANIFESTS)
def test_a_restored_catalog_is_refused_until_the_old_version_has_rebuilt_it(lab):
    for node in KEEPERS:
        shutil.rmtree(lab.data(node) / "keeper")
        shutil.copytree(lab.folder / f"earlier/keeper-{node}", lab.data(node) / "keeper")
    before = stored_files(lab)
    lab.start(NEW)

    await_refusal(lab, "Nothing was changed. Start all nodes with that version")
    assert stored_files(lab) == before

    lab.stop()
    old = old_program(lab.fixture.commit)
    lab.start(old)
    lab.await_ready()
    eventually("the rebuild", lambda: lab.send("POST", "/admin/rebuild", b"")[0] == 200)
    pinned, runs = lab.json("/v1/runs?pinned=true")["runs"], lab.json("/v1/runs")["runs"]
    assert "monday-3" in pinned
    lab.stop()
    lab.start(NEW)
    lab.await_ready()
    assert (lab.json("/v1/runs?pinned=true")["runs"], lab.json("/v1/runs")["runs"]) == (pinned, runs)


@on([it for it in FIXTURES if str(it) == "54240ace-disks"])
def test_a_split_catalog_is_refused_until_version_2_1_has_rebuilt_it(lab):
    for node in (0, 1):
        tool = ["-cp", str(jar_of(NEW)), str(REPOSITORY / "upgrade/DropRun.java"), str(lab.data(node) / "keeper"), "monday-3"]
        assert lab.java(lab.folder / "split.log", {}, *tool).wait() == 0
    lab.start(NEW)
    await_refusal(lab, "catalog is not sound")

    lab.stop()
    lab.start(old_program("5939ae0c"))

    def is_stuck(node):
        return "too many disks are damaged" in lab.log(node) and "disk is damaged" in lab.log(node)

    eventually("2.1 to start", lambda: lab.send("GET", "/readyz")[0] == 200 or sum(map(is_stuck, KEEPERS)) > 1)
    damaged = list(filter(is_stuck, KEEPERS))
    lab.stop()
    for node in damaged:
        shutil.rmtree(lab.data(node) / "keeper")
    lab.start(old_program("5939ae0c"))
    lab.await_ready()
    eventually("the rebuild", lambda: lab.send("POST", "/admin/rebuild", b"")[0] == 200)
    eventually("the run", lambda: all(lab.send("GET", "/v1/runs/monday-3", node=node)[0] == 200 for node in KEEPERS))
    lab.stop()
    lab.start(NEW)
    lab.await_ready()
    assert lab.call("GET", "/v1/runs/monday-3/logs")[0] == 200


@on([it for it in FIXTURES if it.store == "disks"])
def test_it_waits_beside_older_nodes_and_shuts_out_one_that_was_only_paused(lab):
    lab.start(old_program(lab.fixture.commit))
    lab.await_ready()
    if lab.fixture.commit == "5939ae0c":
        lab.call("GET", "/v1/batches/doomed")  # It gets 503 until the deletion has ended.
    lab.stop(nodes=[0])
    lab.start(NEW, [0])

    await_refusal(lab, "Restart them all", [0])
    eventually("the older nodes to serve", lambda: lab.send("PUT", "/v1/runs/late", logs(9), node=1)[0] == 200)

    lab.stop(nodes=[1])
    lab.start(NEW, [1])
    await_refusal(lab, "Restart them all", [0, 1])
    paused = lab.nodes[2]
    paused.send_signal(signal.SIGSTOP)
    eventually("two nodes to be ready", lambda: all(lab.send("GET", "/readyz", node=node)[0] == 200 for node in (0, 1)))
    paused.send_signal(signal.SIGCONT)
    assert_never_serves(lab, [2])

    lab.stop(signal.SIGKILL, [2])
    lab.start(NEW, [2])
    assert_reads_as_before(lab, deletion_was_open=False)
    assert (lab.data(2) / "store/manifests").is_file()


def assert_never_serves(lab, nodes, seconds=12):
    """Long enough for a program that accepts the folders to become ready."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and any(lab.nodes[node].poll() is None for node in nodes):
        for node in nodes:
            assert lab.send("PUT", "/v1/suites/intruder", b"[q]\nquery = 'possibly true'\n", node)[0] in (0, 500, 503)
        time.sleep(0.2)


@on([it for it in FIXTURES if it.commit == "54240ace"])
def test_all_old_programs_refuse_the_upgraded_cluster(lab):
    programs = [old_program(it.commit) for it in FIXTURES if it.store == lab.fixture.store]
    lab.start(NEW)
    assert_reads_as_before(lab)

    # With an empty folder, beside the upgraded nodes.
    for old in programs:
        lab.start(old, [3])
        eventually("it to join or end", lambda: lab.nodes[3].poll() is not None or lab.send("GET", "/healthz", node=3)[0])
        assert_never_serves(lab, [3], seconds=5)
        lab.stop(signal.SIGKILL, [3])
        shutil.rmtree(lab.data(3))
    lab.stop()

    # On copies of the upgraded folders: first whole, and then with ZooKeeper's emptied.
    kept = lab.folder / "kept"
    kept.mkdir()
    subprocess.run(["cp", "-a", *map(lab.data, KEEPERS), kept], check=True)
    before = stored_files(lab)
    for emptied in False, True:
        for node in KEEPERS if emptied else []:
            shutil.rmtree(lab.data(node) / "keeper")
        for old in programs:
            lab.start(old)
            eventually("them to start or end", lambda: all(
                process.poll() is not None or "ZooKeeper session: CONNECTED" in lab.log(node)[-20_000:] and lab.send("GET", "/healthz", node=node)[0]
                for node, process in lab.nodes.items()))
            assert_never_serves(lab, KEEPERS)
            status, report = lab.send("POST", "/admin/rebuild?force=true", b"")
            assert status != 200 or json.loads(report)["problems"]
            assert_never_serves(lab, KEEPERS, seconds=3)
            lab.stop(signal.SIGKILL)
            assert before.items() <= stored_files(lab).items()

    for node in KEEPERS:
        shutil.rmtree(lab.data(node))
        shutil.move(kept / lab.data(node).name, lab.folder)
    lab.start(NEW)
    assert_reads_as_before(lab, accepted=True)

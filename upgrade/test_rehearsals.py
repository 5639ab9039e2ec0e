"""Rehearses the restores of docs/recovery.md as an operator meets them, for new clusters and for upgraded ones.

Machines are lost. Others, with new names, start by themselves, while a client goes on submitting and asks for a backup.
"""

import io
import shutil
import signal
import subprocess
import tarfile

import pytest

from lab import FIXTURES, KEEPERS, LOG_FIXTURES, REPOSITORY, Fixture, eventually, old_program
from record import gate_of_night, logs

NEW = REPOSITORY / "cutcheck"
SUITE = b"[high]\nquery = 'possibly any(p.x >= 900 for p in procs)'\n"
FAILING = 900
NEWCOMER = 3


class Rehearsal:
    def __init__(self, lab):
        self.lab, self.backup, self.copies = lab, lab.folder / "catalog.backup", lab.folder / "copies"
        self.logs = {}

    def cutcheck(self, *words, launcher=NEW):
        server = f"--server=http://127.0.0.1:{self.lab.fixture.port}"
        return subprocess.run([launcher, *words, server], check=False).returncode

    def back_up(self, launcher=NEW):
        return self.cutcheck("cluster", "backup", "--out", self.backup, launcher=launcher)

    def rebuild(self, *flags):
        return self.cutcheck("cluster", "rebuild", *flags)

    def gate(self, batch):
        summary = f"/v1/batches/{batch}/checks/rehearsed"
        eventually("its checks", lambda: b'"running"' not in self.lab.call("GET", summary)[1])
        return self.cutcheck("digest", batch, "--suite=rehearsed", "--fail-on-new", "--base=main")

    def submit(self, run, batch, x):
        assert self.lab.call("PUT", f"/v1/runs/{run}?suite=rehearsed&batch={batch}", logs(x))[0] in (200, 201)
        self.logs[run] = self.lab.call("GET", f"/v1/runs/{run}/logs")

    def submit_packed(self, batch):
        body, runs = io.BytesIO(), [f"{batch}-{x}" for x in range(5)]
        with tarfile.open(fileobj=body, mode="w") as tar:
            for x, run in enumerate(runs):
                line = b'{"set": {"x": %d}}\n' % x
                member = tarfile.TarInfo(f"{run}/a.jsonl")
                member.size = len(line)
                tar.addfile(member, io.BytesIO(line))
        assert self.lab.call("POST", f"/v1/batches/{batch}/runs", body.getvalue())[0] == 200
        self.logs |= {run: self.lab.call("GET", f"/v1/runs/{run}/logs") for run in runs}

    def await_all_copies(self):
        eventually("all copies", lambda: self.lab.json("/v1/cluster")["replicas"]["under_replicated"] == 0)

    def copy(self, part):
        """The nodes stand still meanwhile, as under a snapshot of their volumes."""
        for process in self.lab.nodes.values():
            process.send_signal(signal.SIGSTOP)
        for node in KEEPERS:
            shutil.copytree(self.lab.data(node) / part, self.copies / str(node) / part)
        for process in self.lab.nodes.values():
            process.send_signal(signal.SIGCONT)

    def work(self, parts, launcher=NEW):
        """Some calls come before the catalog is saved, and some between that and the copy of `store`."""
        self.lab.start(launcher)
        if self.lab.fixture.commit == "new":
            self.lab.found()
        self.lab.await_ready()
        self.lab.call("PUT", "/v1/suites/rehearsed", SUITE)
        self.logs = {run: self.lab.call("GET", f"/v1/runs/{run}/logs") for run in self.lab.json("/v1/runs")["runs"]}
        self.submit("early", "yesterday", FAILING)
        self.lab.call("PUT", "/v1/runs/early/pin")
        self.submit("single", "resent", 1)
        self.submit_packed("resent")
        self.await_all_copies()
        assert self.back_up(launcher) == 0
        if "archive" in parts:
            self.copy("archive")
        assert self.lab.call("DELETE", "/v1/batches/resent")[0] == 200
        eventually("its files to go", lambda: not any(self.lab.folder.glob("node-*/store/runs/single/*")))
        self.submit("single", "resent", 1)
        self.submit_packed("resent")
        self.submit_packed("packed")
        self.submit("between", "tonight", FAILING)
        assert {status for status, _ in self.logs.values()} == {200}
        if "store" in parts:
            self.copy("store")

    def replace_machines(self, nodes=KEEPERS):
        self.start_replacements(nodes)
        self.await_the_advice()

    def start_replacements(self, nodes):
        self.lab.stop(signal.SIGKILL, set(nodes) & set(self.lab.nodes))
        for node in nodes:
            shutil.rmtree(self.lab.data(node))
            if self.copies.exists():
                shutil.copytree(self.copies / str(node), self.lab.data(node))
        self.lab.names = "new"
        self.lab.start(NEW, [*nodes, NEWCOMER])

    def keep_only_the_stores(self):
        nodes = list(self.lab.nodes)
        self.lab.stop(signal.SIGKILL)
        for node in nodes:
            data = self.lab.data(node)
            given_up = data.rename(data.with_suffix(".given-up"))
            data.mkdir()
            if (given_up / "store").exists():
                (given_up / "store").rename(data / "store")
        self.lose_the_buckets_archive()
        self.lab.start(NEW, nodes)
        self.await_the_advice()

    def lose_the_buckets_archive(self):
        for part in ("generations", "log", "rows", "snapshots"):
            shutil.rmtree(self.lab.folder / "buckets/store/prod" / part, ignore_errors=True)

    def await_the_advice(self):
        def all_refuse_and_advise():
            assert {self.lab.send("PUT", "/v1/runs/eager", logs(2), node)[0] for node in self.lab.nodes} <= {0, 503}
            return all("cluster rebuild" in self.lab.readiness(node) for node in self.lab.nodes)

        eventually("the advice to rebuild", all_refuse_and_advise)
        assert self.lab.send("GET", "/v1/cluster/backup", node=NEWCOMER)[0] == 503

    def assert_all_logs_are_back(self):
        self.lab.await_ready()
        for run, answer in self.logs.items():
            eventually(f"the logs of {run}", lambda: self.lab.send("GET", f"/v1/runs/{run}/logs", node=NEWCOMER) == answer)

    def end_the_doubt(self):
        self.submit("afterwards", "tonight", 3)
        assert self.gate("tonight") == 3
        self.submit("between", "tonight", FAILING)
        assert self.rebuild("--accept=") == 0
        self.assert_gates_are_right()

    def assert_gates_are_right(self):
        self.submit("good", "tomorrow", 4)
        assert [self.gate(batch) for batch in ("yesterday", "tonight", "tomorrow")] == [1, 1, 0]
        assert self.back_up() == 0


@pytest.fixture
def rehearsal(lab):
    return Rehearsal(lab)


def on(*names):
    clusters = [*FIXTURES, *LOG_FIXTURES, Fixture("new", "disks", 23700), Fixture("new", "bucket", 23720)]
    return pytest.mark.parametrize("lab", [it for it in clusters if str(it) in names], ids=str, indirect=True)


@on("new-disks", "54240ace-disks", "a69feb80-disks")
def test_restoring_a_backup_and_copies_of_the_store(rehearsal):
    rehearsal.work(["store"])
    rehearsal.replace_machines()
    assert rehearsal.rebuild() == 2
    assert rehearsal.rebuild("--backup", rehearsal.backup) == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.end_the_doubt()


@on("new-bucket", "a69feb80-bucket")
def test_restoring_a_backup_beside_a_bucket_that_lost_its_archive(rehearsal):
    rehearsal.work([])
    rehearsal.lab.stop(signal.SIGKILL)
    rehearsal.lose_the_buckets_archive()
    rehearsal.replace_machines()
    assert rehearsal.rebuild() == 2
    assert rehearsal.rebuild("--backup", rehearsal.backup) == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.end_the_doubt()


@on("new-disks", "new-bucket", "a69feb80-disks")
def test_restoring_a_second_time(rehearsal):
    rehearsal.work(["store"] if rehearsal.lab.fixture.store == "disks" else [])
    rehearsal.replace_machines()
    assert rehearsal.rebuild("--force") == 0
    rehearsal.lab.await_ready()
    rehearsal.keep_only_the_stores()
    assert rehearsal.rebuild("--backup", rehearsal.backup) == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.end_the_doubt()


@on("new-disks", "a69feb80-disks")
def test_bringing_the_first_cluster_back_after_init_founded_a_second(rehearsal):
    lab = rehearsal.lab
    rehearsal.work(["archive", "store"])
    lab.stop(signal.SIGKILL)
    for node in KEEPERS:
        shutil.rmtree(lab.data(node))
    lab.names = "new"
    lab.start(NEW)
    lab.found()
    assert lab.call("PUT", "/v1/runs/founder", logs(2))[0] == 201
    saved = rehearsal.backup.read_bytes()
    assert rehearsal.back_up() == 2
    assert rehearsal.backup.read_bytes() == saved

    lab.stop()
    for node in KEEPERS:
        shutil.rmtree(lab.data(node))
        shutil.copytree(rehearsal.copies / str(node), lab.data(node))
    lab.start(NEW, [*KEEPERS, NEWCOMER])
    rehearsal.await_the_advice()
    assert rehearsal.rebuild() == 2
    assert rehearsal.rebuild("--force") == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.end_the_doubt()


@on("new-disks", "a69feb80-disks")
def test_replacing_most_keepers(rehearsal):
    rehearsal.work([])
    rehearsal.await_all_copies()
    rehearsal.replace_machines([0, 1])
    assert rehearsal.rebuild() == 2
    assert rehearsal.rebuild("--force") == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.submit("good", "tomorrow", 4)
    assert rehearsal.gate("tomorrow") == 3
    assert rehearsal.rebuild("--accept=") == 0
    rehearsal.assert_gates_are_right()


@on("new-bucket", "a69feb80-bucket")
def test_replacing_most_keepers_needs_no_force_beside_a_bucket(rehearsal):
    """The bucket shows whether the keeper that is left has every call. If so, it serves even before the rebuild."""
    rehearsal.work([])
    rehearsal.start_replacements([0, 1])
    assert rehearsal.rebuild() == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.assert_gates_are_right()


@on("a69feb80-disks", "7c4b92d1-disks")
def test_restoring_a_backup_that_the_older_version_made(rehearsal):
    rehearsal.work(["store"], old_program(rehearsal.lab.fixture.commit))
    if rehearsal.lab.fixture.commit == "a69feb80":  # Its packs have no index, so those that followed the backup are only kept.
        rehearsal.logs = {run: answer for run, answer in rehearsal.logs.items() if not run.startswith(("resent-", "packed-"))}
    rehearsal.replace_machines()
    assert rehearsal.rebuild("--backup", rehearsal.backup) == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.end_the_doubt()
    assert gate_of_night(rehearsal.lab, NEW, "third", 0, "--line=main") == 0, "main had that bug"
    assert gate_of_night(rehearsal.lab, NEW, "fourth", -1, "--line=main") == 1, "only a pull request had that bug"


@on("a69feb80-bucket", "7c4b92d1-bucket")
def test_rebuilding_from_a_bucket_that_only_the_older_version_wrote(rehearsal):
    rehearsal.work([], old_program(rehearsal.lab.fixture.commit))
    rehearsal.replace_machines()
    assert rehearsal.rebuild() == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.assert_gates_are_right()


@on("0a21eca-disks")
def test_restoring_copies_of_the_archive_and_the_store(rehearsal):
    rehearsal.work(["archive", "store"])
    rehearsal.replace_machines()
    assert rehearsal.rebuild() == 2
    assert rehearsal.rebuild("--force") == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.end_the_doubt()


@on("0a21eca-bucket")
def test_rebuilding_from_the_bucket(rehearsal):
    rehearsal.work([])
    rehearsal.replace_machines()
    assert rehearsal.rebuild() == 0
    rehearsal.assert_all_logs_are_back()
    rehearsal.assert_gates_are_right()


@on("new-bucket")
def test_rebuilding_from_a_copy_of_the_bucket(rehearsal):
    lab = rehearsal.lab
    rehearsal.work([])
    lab.stop(signal.SIGKILL)
    subprocess.run(["cp", "-a", lab.folder / "buckets/store/prod", lab.folder / "buckets/store/copy"], check=True)
    lab.prefix = "copy"
    rehearsal.replace_machines()
    assert rehearsal.rebuild("--force") == 0
    rehearsal.assert_all_logs_are_back()
    assert rehearsal.rebuild("--accept=") == 0
    rehearsal.assert_gates_are_right()

"""The trials of statements.py in which a cluster loses more than it can bear. It must say so, and pass nothing that it can't know."""
import shutil
import time
from pathlib import Path

from api import Transport
from cluster_statements import Cluster
from gate_statements import FAILING, PASSING, SUITE, Cases, Pipeline, exits, run_files
from statements import Bench, soon, tar_of, tries

# By docs/promises.md. Until then somebody may put a folder back.
LOST_AFTER_SECONDS = 300


def _folders(cluster: Cluster) -> list[Path]:
    return [Path(node["data"]) for node in cluster.nodes]


def _under_replicated(cluster: Cluster) -> int | None:
    return cluster.send(0, "GET", "/v1/cluster")[1].get("replicas", {}).get("under_replicated")


def _logs(cluster: Cluster, runs: list[str]) -> list[tuple[int, bytes]]:
    return [Transport().send(node["url"], "GET", f"/v1/runs/{run}/logs")[::2] for run in runs for node in cluster.nodes]


def _restored(bench: Bench, from_backup: bool) -> Cases:
    """The one failing run of `tonight` comes after the copy."""
    with Cluster(bench, 3) as cluster:
        ci, backup, copies = Pipeline(bench, cluster), bench.path(), bench.path()
        ci.gate("failing", FAILING)
        yield exits("before the copy", 0, ci.gate("tonight", PASSING))
        runs = cluster.send(0, "GET", "/v1/runs")[1]["runs"]
        yield "all copies are made", soon(lambda: _under_replicated(cluster) == 0, 120), ""
        logs = _logs(cluster, runs)
        ci.call("cluster", "backup", "--out", backup)
        for node, data in enumerate(_folders(cluster)):
            for part in ["store"] if from_backup else ["archive", "store"]:
                shutil.copytree(data / part, copies / str(node) / part)
        yield exits("after it", 1, ci.gate("tonight", [*PASSING, "new"]))
        ci.kill_all()
        for node, data in enumerate(_folders(cluster)):
            shutil.rmtree(data)
            shutil.copytree(copies / str(node), data)
        ci.start_all()
        soon(lambda: all("cluster rebuild" in str(cluster.send(node, "GET", "/readyz")) for node in range(3)), 60)
        yield exits("a plain rebuild", 2, ci.call("cluster", "rebuild").returncode)
        yield exits("going on without lost calls", 0, ci.call("cluster", "rebuild", *(["--backup", backup] if from_backup else ["--force"])).returncode)
        yield "every run of the copy is back", cluster.is_ready() and {status for status, _ in logs} == {200} and _logs(cluster, runs) == logs, runs
        yield exits("a batch from before is in doubt", 3, ci.gate("tonight", PASSING))
        yield exits("so is a later one, which may be the rest of a lost one", 3, ci.gate("tomorrow", PASSING))
        ci.call("cluster", "rebuild", "--accept", "fail")
        ci.kill_all()
        ci.start_all()
        yield exits("a batch that is accepted has its failures", 1, ci.gate("failing", FAILING))
        yield exits("one that was not named is still in doubt", 3, ci.gate_again("tonight"))
        ci.call("cluster", "rebuild", "--accept", "tonight")
        yield exits("until it is named", 0, ci.gate_again("tonight"))
        ci.call("cluster", "rebuild", "--accept", "")
        yield exits("once all are accepted, a later batch passes", 0, ci.gate("next-week", PASSING))


@tries(106, 108, 121)
def restoring_copies(bench: Bench) -> Cases:
    return _restored(bench, from_backup=False)


@tries(108, 109, 121)
def restoring_a_backup(bench: Bench) -> Cases:
    return _restored(bench, from_backup=True)


@tries(107, 108)
def forcing_a_rebuild(bench: Bench) -> Cases:
    """All three keepers go back in time while the two nodes that know better are away. Those return after the rebuild."""
    with Cluster(bench, 5) as cluster:
        ci, copies = Pipeline(bench, cluster), bench.path()
        yield exits("before the copy", 0, ci.gate("tonight", PASSING))
        yield "all copies are made", soon(lambda: _under_replicated(cluster) == 0, 120), ""
        ci.kill_all()
        for node, data in enumerate(_folders(cluster)[:3]):
            shutil.copytree(data, copies / str(node))
        ci.start_all()
        for seed in range(10):
            cluster.store(f"/v1/runs/late-{seed}", tar_of(run_files(seed, "new")))
        ci.kill_all()
        for node, data in enumerate(_folders(cluster)[:3]):
            shutil.rmtree(data)
            shutil.copytree(copies / str(node), data)
            cluster.start(node, bench.path())
        yield exits("a plain rebuild", 2, ci.call("cluster", "rebuild").returncode)
        yield exits("with --force", 0, ci.call("cluster", "rebuild", "--force").returncode)
        for node in 3, 4:
            cluster.start(node, bench.path())
        yield "nodes that return stop nothing", cluster.is_ready(), ""
        yield exits("a batch from before is in doubt", 3, ci.gate_again("tonight"))
        yield exits("so is a later one, which may be the rest of a lost one", 3, ci.gate("tomorrow", PASSING))
        yield "the files of lost runs are set aside", soon(lambda: any(any(data.glob("store/set-aside/late-*/*")) for data in _folders(cluster)), 120), ""


@tries(112, 119)
def losing_every_copy(bench: Bench) -> Cases:
    """Somebody's files lie in each node's folder meanwhile."""
    with Cluster(bench, 3) as cluster:
        ci, tar, upload = Pipeline(bench, cluster), tar_of(run_files(0, "")), "/v1/runs/only?suite=nightly&batch=tonight"
        cluster.store("/v1/suites/nightly", SUITE.encode())
        cluster.store(upload, tar)
        cluster.send(0, "GET", "/v1/runs/only/checks/nightly?wait=60")
        yield exits("before the loss", 0, ci.gate_again("tonight"))
        ci.kill_all()
        foreign = [data / name for data in _folders(cluster) for name in ("notes.txt", "tmp/notes.txt")]
        for path in foreign:
            path.write_text("somebody's")
        for path in [path for data in _folders(cluster) for path in data.glob("store/runs/*/*") if tar in path.read_bytes()]:
            path.unlink()
        started = time.monotonic()
        ci.start_all()

        def rejections() -> str:
            return str(cluster.send(0, "GET", "/v1/batches/tonight/checks/nightly")[1].get("rejected"))

        yield "its logs get 503", cluster.is_ready() and {status for status, _ in _logs(cluster, ["only"])} == {503}, ""
        yield "it counts as lacking copies", soon(lambda: _under_replicated(cluster), 60), ""
        yield "it is not given up early", not soon(lambda: "'lost'" in rejections(), started + LOST_AFTER_SECONDS - time.monotonic()), ""
        yield "its batch lists it as lost", soon(lambda: "'lost'" in rejections(), 120), rejections()
        yield exits("and does not pass", 2, ci.gate_again("tonight"))
        yield "another tar gets 409", (saw := cluster.send(0, "PUT", "/v1/runs/only", tar_of(run_files(0, "new"))))[0] == 409, saw
        cluster.store(upload, tar)
        yield "the same tar brings the logs back", set(_logs(cluster, ["only"])) == {(200, tar)}, ""
        yield exits("and mends the batch", 0, ci.gate_again("tonight"))
        yield "nobody else's file was deleted", all(path.exists() for path in foreign), foreign

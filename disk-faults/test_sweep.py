"""For each way in, flips a bit in each scratch file and fails each of the store's syncs, one at a time.

Every call must succeed or get a 503. What is acknowledged must be as it was sent, on two sound and synced copies, with the right verdict.
"""
import hashlib, io, itertools, json, tarfile

import pytest
from faulty_cluster import FAIL_ARCHIVE_SYNC, FAIL_SYNC, FLIP, Bucket, Cluster, until

SUITE = b"[both]\nquery = 'possibly count(p.last == 1 for p in procs) >= 2'\nexpect = 'never_held'\n"
NAMES = (f"r{number}" for number in itertools.count())
each_fault = pytest.mark.parametrize("fault", [FLIP, FAIL_SYNC], ids=["flip", "sync"])


def logs_of(run, events=1):
    """The condition holds, and does not once a 1 of `last` has become a 0."""
    lines = [{"init": {"last": 0, "n": 0, "run": run}}, *({"set": {"n": n}, "label": "x" * 200} for n in range(events)), {"set": {"last": 1}}]
    text = "".join(json.dumps(line) + "\n" for line in [*lines, {"end": events + 1}]).encode()
    return {"a.jsonl": text, "b.jsonl": text}


def tar_of(files):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as tar:
        for name, data in files.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(data)
            tar.addfile(entry, io.BytesIO(data))
    return out.getvalue()


def put(cluster, events, node=0):
    run = next(NAMES)
    logs = logs_of(run, events)
    cluster.insist("PUT", f"/v1/runs/{run}?suite=s", tar_of(logs), node)
    return {run: logs}


def small(cluster):
    return put(cluster, 1)


def large(cluster):
    return put(cluster, 3000)


def compressed(cluster):
    return put(cluster, 10_000)


def for_others(cluster):
    return put(cluster, 3000, node=3)


def repeated(cluster):
    [(run, logs)] = large(cluster).items()
    cluster.insist("PUT", f"/v1/runs/{run}?suite=s", tar_of(dict(reversed(logs.items()))), node=1)
    return {run: logs}


def many(cluster, sizes=(1, 1, 3000)):
    runs = {run: logs_of(run, events) for events, run in zip(sizes, NAMES)}
    tar = tar_of({f"{run}/{name}": log for run, logs in runs.items() for name, log in logs.items()})

    def stored():
        statuses = {run["status"] for run in json.loads(cluster.insist("POST", f"/v1/batches/{min(runs)}/runs?suite=s", tar))["runs"]}
        assert statuses <= {200, 201, 503}
        return 503 not in statuses

    until("all are stored", stored)
    return runs


def bucket_folder(cluster, pack=lambda run, logs: {f"in/{run}/{name}": log for name, log in logs.items()}):
    run = next(NAMES)
    Bucket.objects = pack(run, logs_of(run))
    cluster.insist("PUT", f"/v1/runs/{run}?suite=s&from=s3://logs/in/{run}")
    return {run: logs_of(run)}


def bucket_tar(cluster):
    return bucket_folder(cluster, lambda run, logs: {f"in/{run}": tar_of(logs)})


def durable_copies(cluster, run):
    """Of its logs, which are a file of their own or a part of a pack."""
    own = [copy for copy in cluster.copies(run) if cluster.is_durable(copy)]
    sha256 = json.loads(cluster.insist("GET", f"/v1/runs/{run}"))["sha256"]
    return [copy for copy in own if copy.name.startswith(sha256)] or packs_with(cluster, run)


def packs_with(cluster, run):
    def has_it(copy):
        try:
            return logs_of(run)["a.jsonl"] in copy.read_bytes()
        except FileNotFoundError:
            return False

    return [copy for copy in cluster.copies() if copy.parent.name.startswith("pack-") and has_it(copy) and cluster.is_durable(copy)]


def assert_as_sent(cluster, runs, copies=2):
    for run in runs:
        assert len({copy.parents[3] for copy in durable_copies(cluster, run)}) >= copies, run
    for run, logs in runs.items():
        def status():
            return json.loads(cluster.insist("GET", f"/v1/runs/{run}/checks/s?wait=30"))["verdicts"][0]["status"]

        until(f"{run} is checked", lambda: status() != "running")
        assert status() == "held", run
        with tarfile.open(fileobj=io.BytesIO(cluster.insist("GET", f"/v1/runs/{run}/logs", node=-1))) as tar:
            got = {entry.name: hashlib.sha256(tar.extractfile(entry).read()).digest() for entry in tar}
        assert got == {name: hashlib.sha256(log).digest() for name, log in logs.items()}, run


def sweep(cluster, trial):
    """Moves the fault on by one chance, until the trial has ended before it."""
    for chance in range(1, 200):
        trial(chance)
        struck = cluster.has_struck()
        cluster.plan(0, 1)
        if not struck:
            break
    print(f"{chance - 1} faults")
    assert chance > 1 and not struck


@pytest.fixture(scope="module")
def four(tmp_path_factory):
    """The last is drained, so it has others store every upload, and must fetch whatever is read through it."""
    with Cluster(tmp_path_factory.mktemp("four"), 4, 0) as cluster:
        cluster.start()
        cluster.insist("PUT", "/v1/suites/s", SUITE)
        cluster.insist("PUT", "/v1/cluster/drain", b'{"nodes": ["n3"]}')
        yield cluster


@each_fault
@pytest.mark.parametrize("way", [small, large, compressed, for_others, repeated, many, bucket_folder, bucket_tar])
def test_uploads_and_their_reports(four, way, fault):
    def trial(chance):
        four.plan(fault, chance)
        assert_as_sent(four, way(four))

    sweep(four, trial)


@each_fault
def test_uploads_that_are_repaired(four, fault):
    [(run, logs)] = large(four).items()

    def trial(chance):
        until("it has three copies", lambda: len(durable_copies(four, run)) == 3)
        four.plan(fault, chance)
        min(durable_copies(four, run)).unlink()
        four.insist("GET", f"/v1/runs/{run}/logs")
        until("it has three copies again", lambda: len(durable_copies(four, run)) == 3)
        assert_as_sent(four, {run: logs})

    sweep(four, trial)


def test_repacking(tmp_path):
    """Each trial waits half a minute, so the syncs, which are those of any pack, are left out."""
    with Cluster(tmp_path, 3, 20) as cluster:
        cluster.start()
        cluster.insist("PUT", "/v1/suites/s", SUITE)

        def trial(chance):
            runs = many(cluster, (1, 1, 1))
            assert_as_sent(cluster, runs)
            deleted, _ = runs.popitem()
            cluster.plan(FLIP, chance)
            cluster.insist("DELETE", f"/v1/runs/{deleted}")
            until("its pack is written again", lambda: not packs_with(cluster, deleted))
            assert_as_sent(cluster, runs)

        sweep(cluster, trial)


def test_archive_after_a_failed_sync_a_restart_and_a_power_cut(tmp_path):
    with Cluster(tmp_path, 1, 60) as cluster:
        cluster.start()
        cluster.insist("PUT", "/v1/suites/s", SUITE)
        cluster.plan(FAIL_ARCHIVE_SYNC, 1)
        until("the sync of a block has failed", lambda: "failed" in (tmp_path / "log").read_text().split())
        cluster.kill()
        cluster.plan(0, 1)
        cluster.start()
        runs = small(cluster)

        cluster.cut_power()
        cluster.start()

        assert_as_sent(cluster, runs, copies=1)

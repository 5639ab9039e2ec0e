"""Clients and nodes of 4.0 and of older releases refuse each other, and say why."""
import io
import subprocess
import sys
import tarfile
import urllib.request

import pytest

from lab import LOG_FIXTURES, REPOSITORY, Fixture, built, old_program

NEW = REPOSITORY / "cutcheck"
RELEASES = ["d6bdd11", "0a21eca", "54240ace", "5939ae0c", "a69feb80", "7c4b92d1"]
SUITE = "[q]\nquery = 'possibly any(p.x for p in procs)'\n"
UPGRADE = "upgrade this client to cutcheck 4.0"
HIDDEN = '{"set":{"x":true}}\n{"end":1}\n'
LOG = b'{"set":{"x":false}}\n{"end":1}\n'


def command(lab, launcher, *words):
    server = f"--server=http://127.0.0.1:{lab.fixture.port}"
    return subprocess.run([launcher, *words, server], cwd=lab.folder, capture_output=True, text=True, check=False)


def python_client(lab, launcher, call):
    program = f"import cutcheck; cutcheck.Client('http://127.0.0.1:{lab.fixture.port}').{call}"
    environment = {"PYTHONPATH": str(launcher.parent / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
    return subprocess.run([sys.executable, "-c", program], cwd=lab.folder, env=environment, capture_output=True, text=True, check=False)


def write_runs(lab, *names):
    (lab.folder / "s.toml").write_text(SUITE)
    for name in names:
        (lab.folder / name).mkdir()
        (lab.folder / name / "a.jsonl").write_bytes(LOG)


@pytest.mark.parametrize("lab", [Fixture("new", "disks", 23700)], ids=str, indirect=True)
def test_older_clients_are_refused_and_other_programs_are_not(lab):
    lab.start(NEW)
    assert command(lab, NEW, "cluster", "init").returncode == 0
    lab.await_ready()
    write_runs(lab, "sound", "hiding", "second", "third")
    (lab.folder / "hiding/c.json").write_text(HIDDEN)
    assert command(lab, NEW, "submit", "sound", "--suite=s.toml", "--batch=whole", "--wait").returncode == 0

    for release in RELEASES:
        old = old_program(release)
        for runs in ["hiding"], ["hiding", "second", "third", f"--batch=b-{release}"]:
            done = command(lab, old, "submit", *runs, "--suite=s.toml", "--wait")
            assert done.returncode in (2, 4) and UPGRADE in done.stdout + done.stderr, (release, done)
    for release in RELEASES[-2:]:
        done = command(lab, old_program(release), "digest", "whole", "--fail-on-new")
        assert done.returncode == 2 and UPGRADE in done.stderr, (release, done)
        assert len(lab.json(f"/v1/batches/b-{release}")["rejected"]) > 0, "its batch must not pass without those runs"
    for release in RELEASES[-3:]:
        for batch in None, "python":
            done = python_client(lab, old_program(release), f"upload('python', 'sound', suite='s', batch={batch!r})")
            assert done.returncode == 1 and UPGRADE in done.stderr, (release, done)

    assert python_client(lab, NEW, "upload('python', 'sound', suite='s')").returncode == 0
    assert command(lab, NEW, "digest", "whole", "--fail-on-new").returncode == 0
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as tar:
        tar.add(lab.folder / "sound", "run")
    headers = {"Cutcheck-Sent-At": lab.json("/v1/cluster/position")["position"], "Content-Type": "application/x-tar"}
    url = f"http://127.0.0.1:{lab.fixture.port}/v1/runs/own?suite=s%40v1&batch=own&qualify=true&origin=host.place.path"
    with urllib.request.urlopen(urllib.request.Request(url, packed.getvalue(), headers, method="PUT")) as answer:
        assert answer.status == 201


def java_upload(lab, tar, run, *header):
    url = f"http://127.0.0.1:{lab.fixture.port}/v1/runs/{run}?suite=s&batch=java"
    program = [built(NEW, "jdk") + "/bin/java", REPOSITORY / "upgrade/PlainUpload.java", url, tar, *header]
    return subprocess.check_output(program, cwd=lab.folder, text=True)


@pytest.mark.parametrize("lab", [Fixture("new", "disks", 23700)], ids=str, indirect=True)
def test_no_folder_from_the_first_release_is_stored_and_its_batch_does_not_pass(lab):
    lab.start(NEW)
    assert command(lab, NEW, "cluster", "init").returncode == 0
    lab.await_ready()
    write_runs(lab, "sound", "hiding", "long", "listed")
    for name in "hiding", "long", "listed":
        (lab.folder / name / "c.json").write_text(HIDDEN)
    (lab.folder / "long/a.jsonl").rename(lab.folder / "long" / f"{'a' * 120}.jsonl")
    (lab.folder / "listed/manifest.json").write_text('{"processes":{"a":1}}')
    first = old_program(RELEASES[0])

    for batch, words in ("parallel", "--parallel=2"), ("servers", f"--server=http://localhost:{lab.fixture.port + 1}"):
        assert command(lab, NEW, "submit", "sound", "--suite=s.toml", f"--batch={batch}", "--wait").returncode == 0
        for more in [], ["--wait"], ["--wait", "--json", "--proofs"], [f"--batch={batch}"]:
            done = command(lab, first, "submit", "hiding", "long", "listed", "--suite=s.toml", words, *more)
            assert done.returncode == 4 and done.stderr.count(UPGRADE) == 3, (words, more, done)
        assert lab.json("/v1/runs")["runs"] == ["sound"]
        assert len(lab.json(f"/v1/batches/{batch}")["rejected"]) == 3
        assert command(lab, NEW, "digest", batch, "--fail-on-new").returncode == 2
    for release in RELEASES:
        done = command(lab, old_program(release), "submit", "--suite=s.toml", "--batch=parallel", "--wait")
        assert done.returncode != 0, (release, done)

    subprocess.run(["tar", "-cf", "plain.tar", "sound/a.jsonl"], cwd=lab.folder, check=True)
    subprocess.run([NEW, "generate", "--events=1000", "--out=generated.tar"], cwd=lab.folder, check=True)
    (lab.folder / "fetched.tar").write_bytes(lab.call("GET", "/v1/runs/sound/logs")[1])
    assert java_upload(lab, "plain.tar", "plain").startswith("201")
    assert java_upload(lab, "generated.tar", "generated").startswith("201")
    assert "Cutcheck-Api: 4" in java_upload(lab, "fetched.tar", "fetched")
    assert java_upload(lab, "fetched.tar", "fetched", "Cutcheck-Api", "4").startswith("201")
    assert java_upload(lab, "fetched.tar", "typed", "Content-Type", "application/x-tar").startswith("201")
    assert lab.json("/v1/batches/java")["rejected"] == []


@pytest.mark.parametrize("lab", [it for it in LOG_FIXTURES if it.store == "disks"], ids=str, indirect=True)
def test_a_client_says_that_a_node_is_older_and_sends_it_nothing(lab):
    lab.start(old_program(lab.fixture.commit))
    lab.await_ready()
    write_runs(lab, "unsent")

    for words in ["submit", "unsent", "--suite=s.toml", "--wait"], ["digest", "monday", "--fail-on-new"], ["list", "runs"]:
        done = command(lab, NEW, *words)
        assert done.returncode == 4 and "Upgrade the cluster first" in done.stderr, done
    assert "Upgrade the cluster first" in python_client(lab, NEW, "upload('unsent', 'unsent')").stderr
    assert lab.call("GET", "/v1/runs/unsent")[0] == 404

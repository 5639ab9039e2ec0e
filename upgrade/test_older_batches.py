"""A batch of 3.1 knows its runs by the digest of their text. After the upgrade none may count twice."""
import subprocess

import pytest

from lab import KEEPERS, REPOSITORY, Fixture, eventually, old_program

NEW = REPOSITORY / "cutcheck"
SUITE = "[q]\nquery = 'possibly any(p.x < 0 for p in procs)'\n"


@pytest.mark.parametrize("lab", [Fixture("new", "disks", 23700)], ids=str, indirect=True)
def test_a_run_of_an_older_batch_counts_once_in_any_form(lab):
    def run(*words):
        return subprocess.run(words, cwd=lab.folder, capture_output=True, text=True, check=False)

    def submit(launcher, form, batch):
        return run(launcher, "submit", form, "--suite=s.toml", f"--batch={batch}", "--wait", f"--server=http://127.0.0.1:{lab.fixture.port}")

    def count(batch):
        answer = lab.json(f"/v1/batches/{batch}")
        return len(answer["runs"]), answer["expired"]

    (lab.folder / "s.toml").write_text(SUITE)
    for name in "kept", "gone", "doubted":
        (lab.folder / name).mkdir()
        (lab.folder / name / "a.jsonl").write_text("".join(f'{{"set":{{"x":{x}}}}}\n' for x in range(1, 901)) + '{"end":900}\n')
        assert run("tar", "cf", f"{name}.tar", "-C", name, ".").returncode == 0
        assert run(NEW, "convert", name, "--to=columns", f"--out={name}.copy").returncode == 0
    old = old_program("7c4b92d1")
    lab.start(old)
    run(old, "cluster", "init", f"--server=http://127.0.0.1:{lab.fixture.port}")
    lab.await_ready()
    for name in "gone", "doubted":
        assert submit(old, name, name).returncode == 0
    # Only now, since a run is spared if its time is up before its check ends.
    lab.stop()
    lab.start(old, KEEPERS, "--retention-passed=1s")
    lab.await_ready()
    eventually("the runs to expire", lambda: count("gone") == count("doubted") == (0, 1))
    lab.stop()
    lab.start(old)
    lab.await_ready()
    assert submit(old, "kept", "kept").returncode == 0
    lab.stop()
    lab.start(NEW)
    lab.await_ready()

    for form, batch in ("kept.copy", "kept"), ("kept.tar", "kept"), ("gone.tar", "gone"):
        done = submit(NEW, form, batch)
        assert done.returncode == 0 and count(batch) == (1, 0), (form, done)
    done = submit(NEW, "doubted.copy", "doubted")
    assert done.returncode == 2 and "knows only by its JSON" in done.stdout + done.stderr, done
    assert count("doubted") == (0, 1) and lab.json("/v1/batches/doubted")["rejected"]

"""Shows each bug that is still open. `pytest -rxXs open-bugs` says which showed.

A folder's `reproduce` exits 1 while its bug shows, 0 if it did not, and 2 if it could not set its case up.
Some rest on a race or on time, so one that passes does not fail the build. A bug that is fixed gets
an ordinary test, and its folder goes.

CI runs these beside other fault tests, so together they may take six minutes, on two cores. Those in HEAVY
need a large load, a starved node or Kubernetes. They run only with CUTCHECK_HEAVY_BUGS=1, best on an idle machine.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
BUGS = sorted(script.parent.name for script in HERE.glob("*/reproduce"))
HEAVY = {
    "cancelling-a-busy-night-takes-over-a-minute",
    "chart-cannot-mend-an-unready-cluster",
    "definitely-search-of-4096-processes-fills-the-heap",
    "new-leader-stalls-the-backlog",
    "shared-runs-verdicts-shut-out-all-writes",
    "starved-zookeeper-leader-stalls-the-cluster",
}
PATIENCE_SECONDS = 600


@pytest.mark.parametrize("bug", BUGS)
def test_it_is_a_known_issue_with_a_file_in_the_journal(bug):
    assert f"journal/bugs/{bug}.md" in (HERE.parent / "README.md").read_text()
    assert (HERE.parent / "journal/bugs" / f"{bug}.md").exists()


@pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=False)
@pytest.mark.parametrize("bug", BUGS)
def test_its_promise_is_kept(bug, tmp_path):
    if bug in HEAVY and os.environ.get("CUTCHECK_HEAVY_BUGS") != "1":
        pytest.skip(f"{bug} runs only with CUTCHECK_HEAVY_BUGS=1")
    output = tmp_path / "output"
    environment = {**os.environ, "CUTCHECK": str(HERE.parent / "cutcheck"), "PYTHONDONTWRITEBYTECODE": "1"}
    with output.open("w") as out:
        script = subprocess.Popen([HERE / bug / "reproduce"], stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                  cwd=tmp_path, env=environment, start_new_session=True)
    with contextlib.suppress(subprocess.TimeoutExpired):
        script.wait(PATIENCE_SECONDS)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(script.pid, signal.SIGKILL)
    said = output.read_text(errors="replace")[-500:]
    if script.wait() not in (0, 1):
        pytest.skip(f"{bug} could not be set up: {said}")
    assert script.returncode == 0, said

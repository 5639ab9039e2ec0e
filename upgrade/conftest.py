import subprocess

import pytest

from lab import Lab


@pytest.fixture
def lab(request, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))  # Each test takes its fixture's cluster back, and so would meet the others' receipts.
    if request.param.commit != "new":
        subprocess.run(["tar", "-xJf", request.param.archive, "-C", tmp_path], check=True)
    with Lab(request.param, tmp_path) as running:
        yield running

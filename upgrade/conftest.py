import subprocess

import pytest

from lab import Lab


@pytest.fixture
def lab(request, tmp_path):
    if request.param.commit != "new":
        subprocess.run(["tar", "-xJf", request.param.archive, "-C", tmp_path], check=True)
    with Lab(request.param, tmp_path) as running:
        yield running

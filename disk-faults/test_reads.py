"""Fails each read of a local command in turn. It must exit with 4 and name the disk's error, or do as it does on a sound disk."""
import gzip
import itertools
import os
import subprocess
import tarfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
CUTCHECK = HERE.parent / "cutcheck"
LOG = b'{"init":{"x":0}}\n{"set":{"x":1}}\n{"end":1}\n'


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    home = tmp_path_factory.mktemp("reads")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", home / "shim.so", HERE / "failing_read.c"], check=True)
    files = home / "files"
    (files / "run").mkdir(parents=True)
    (files / "run/a.jsonl").write_bytes(LOG)
    (files / "run/b.jsonl.gz").write_bytes(gzip.compress(LOG))
    (files / "run/manifest.json").write_text('{"processes":{"a":1,"b":1}}')
    (files / "suite.toml").write_text('include = ["more.toml"]\n')
    (files / "more.toml").write_text("[q]\nquery = 'possibly sum(p.x for p in procs) > 2'\n")
    subprocess.run([CUTCHECK, "convert", "run", "--to", "columns", "--out", "columns"], cwd=files, check=True)
    with tarfile.open(files / "run.tar", "w") as tar:
        tar.add(files / "run", ".")
    report = subprocess.run([CUTCHECK, "check", "run", "--suite", "suite.toml", "--json"], cwd=files, check=True, capture_output=True)
    (files / "report.json").write_bytes(report.stdout)
    return home


@pytest.mark.parametrize("command", ["check run --suite suite.toml", "verify run report.json", "verify columns report.json",
                                     "verify run.tar report.json"])
def test_reads(home, command):
    mark = home / "failed"
    for nth in itertools.count(1):
        mark.unlink(missing_ok=True)
        fault = dict(LD_PRELOAD=str(home / "shim.so"), FAIL_UNDER=str(home / "files"), FAIL_READ=str(nth), FAIL_MARK=str(mark))
        done = subprocess.run([CUTCHECK, *command.split()], cwd=home / "files", env=os.environ | fault, capture_output=True, text=True)
        if not mark.exists():
            assert done.returncode == 0 and nth > 2, done
            return
        assert done.returncode == 0 or done.returncode == 4 and "Input/output error" in done.stderr and "INTERNAL" not in done.stderr, (nth, done)

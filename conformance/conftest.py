"""Builds each library's driver, and talks to it."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
LANGUAGES = ["java", "python", "go", "rust"]


def output_of(*command, cwd=ROOT, **variables):
    return subprocess.run(command, cwd=cwd, env={**os.environ, **variables}, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


@pytest.fixture(scope="session")
def drivers(tmp_path_factory):
    built = tmp_path_factory.mktemp("drivers")
    jdk, jar = (output_of("./cutcheck", CUTCHECK_PRINT=what) for what in ("jdk", "jar"))
    output_of(f"{jdk}/bin/javac", "-proc:none", "-cp", jar, "-d", built, "conformance/Driver.java")
    output_of("go", "build", "-buildvcs=false", "-o", built / "go", "./internal/driver", cwd=ROOT / "go")
    # Not a release build, which would let an overflow pass.
    output_of("cargo", "build", "-q", "--offline", "--example", "driver", "--target-dir", built, cwd=ROOT / "rust")
    return {
        "java": [f"{jdk}/bin/java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"{jar}:{built}", "Driver"],
        "python": ["env", f"PYTHONPATH={ROOT / 'python'}", sys.executable, "-B", ROOT / "conformance/driver.py"],
        "go": [built / "go"],
        "rust": [built / "debug/examples/driver"],
    }


class Run:
    """A folder of logs, which any library may write to."""

    def __init__(self, drivers, scratch):
        self.drivers = drivers
        self.scratch = scratch
        self.folder = scratch / "run"

    def start(self, language, commands):
        """The driver then waits for more."""
        driver = subprocess.Popen([*self.drivers[language], self.folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        tell(driver, commands)
        return driver

    def answers(self, language, commands):
        text = "".join(command + "\n" for command in commands)
        return subprocess.run([*self.drivers[language], self.folder], input=text, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()

    def play(self, language, commands):
        assert set(self.answers(language, commands)) == {"ok"}

    def play_and_kill(self, language, commands):
        with self.start(language, commands) as driver:
            try:
                for _ in range(sum(command.split()[0] in ("open", "resume", "event") for command in commands)):
                    assert driver.stdout.readline() == b"ok\n"
            finally:
                driver.kill()

    def cutcheck(self, *arguments):
        return subprocess.run([ROOT / "cutcheck", *arguments], capture_output=True, text=True)

    def check(self, *options):
        return self.cutcheck("check", self.folder, "--query", "possibly false", *options)

    def lines(self):
        """Those of process a, without `seq`."""
        with tempfile.TemporaryDirectory(dir=self.scratch) as out:
            done = self.cutcheck("convert", self.folder, "--to", "jsonl", "--out", out)
            assert done.returncode == 0, done.stderr
            with Path(out, "a.jsonl").open("rb") as log:
                return [{key: part for key, part in json.loads(line).items() if key != "seq"} for line in log]

    def assert_audited(self):
        """The checker's own decoder must read what the engine's does."""
        report = self.scratch / "report.json"
        report.write_text(self.check("--json").stdout)
        done = self.cutcheck("verify", self.folder, report)
        assert done.returncode == 0, done.stdout + done.stderr


def tell(driver, commands):
    driver.stdin.write("".join(command + "\n" for command in commands).encode())
    driver.stdin.flush()


@pytest.fixture
def run(drivers, tmp_path):
    return Run(drivers, tmp_path)


@pytest.fixture(params=LANGUAGES)
def language(request):
    return request.param

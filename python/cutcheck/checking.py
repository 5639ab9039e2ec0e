"""Checks a run with the cutcheck program."""

import contextlib
import importlib.metadata
import json
import os
import re
import signal
import tempfile
import urllib.parse
from pathlib import Path
from shutil import which as _which
from subprocess import PIPE, STDOUT
from subprocess import run as _run  # Both by name, past a stub that a test has left in their modules.

# The higher exit codes mean that the program failed, and say nothing about the run.
_HIGHEST_VERDICT_EXIT = 3

# As in "  ok    most_credits  measured 1,200  (sum)".
_PEAK = re.compile(r"^  \S+ +(.+?) +measured (-?[0-9,]+)", re.MULTILINE)


class CheckFailed(AssertionError):
    """A verdict was not as expected, or the logs or the query were refused."""


def check(run, *queries, suite=None, expect=None, params=None, only=(), strict=True, page=None, options=()):
    """Raises CheckFailed, with the reason, unless every verdict on the run is as expected.

    Returns the values of the peaks ("highest", "lowest"), by their names. Queries are named query1 and so on.

    run: a folder or tar of logs.
    expect: for the queries. By default "never_held" for possibly, and "held" for definitely.
    suite: a suite's file, instead of queries.
    params: overrides of the suite's parameters, such as {"cap": 5}.
    only: a glob, or several, for the names of the suite's questions to ask.
    strict: whether a warning, such as that of a likely typo, is a failure.
    page: where to save a page that shows the witnesses.
    options: more options for `cutcheck check`, such as ["--skew", "10"].
    """
    if bool(queries) == bool(suite):
        raise ValueError("give either queries or a suite")
    if suite and expect is not None:
        raise ValueError("expect is for queries; a suite says in its file what each question expects")
    with tempfile.TemporaryDirectory() as scratch:
        if queries:
            suite = Path(scratch, "queries.toml")
            suite.write_text(_suite_text(queries, expect), encoding="utf-8")
        command = [find_program(), "check", run, "--suite", suite, *options]
        # The program reads its arguments as UTF-8, whatever this process's locale is.
        command += [f"--param={name}={json.dumps(value, ensure_ascii=False)}".encode() for name, value in (params or {}).items()]
        command += [f"--only={glob}".encode() for glob in ([only] if isinstance(only, str) else only)]
        command += ["--strict"] if strict else []
        command += ["--html", page] if page else []
        words = [word if isinstance(word, bytes) else str(word) for word in command]
        code, output = _execute(words, Path(scratch))
    if code > _HIGHEST_VERDICT_EXIT:
        raise OSError(f"{command[0]} failed with exit code {code}:\n{output}")
    if code:
        saved = f"\npage: {Path(page).absolute().as_uri()}" if page and Path(page).exists() else ""
        raise CheckFailed(f"{output.strip()}{saved}\nlogs: {run}")
    return {name: int(value.replace(",", "")) for name, value in _PEAK.findall(output)}


def _execute(words, scratch):
    """Shells tell the exit code, since the code under test may have stubbed Popen, or ignore SIGCHLD. Either makes it 0."""
    told, pid = scratch / "exit-code", scratch / "pid"
    shells = ["/bin/sh", "-c", '"$@"; echo $? >"$0"', told, "/bin/sh", "-c", 'echo $$ >"$0"; exec "$@"', pid]
    try:
        output = _run([*map(str, shells), *words], stdout=PIPE, stderr=STDOUT, encoding="utf-8", errors="replace").stdout
    except BaseException:
        with contextlib.suppress(OSError, ValueError):  # Only the outer shell was killed.
            if not told.exists():
                os.kill(int(pid.read_text()), signal.SIGKILL)
        raise
    if not told.exists():
        raise OSError(f"{words[0]} did not run to its end; has the test replaced subprocess.Popen?\n{output}")
    return int(told.read_text()), output


def _suite_text(queries, expect):
    expectation = f"expect = {json.dumps(expect)}\n" if expect is not None else ""
    return "".join(
        f"[query{number}]\nquery = {json.dumps(query.strip(), ensure_ascii=False)}\n{expectation}"
        for number, query in enumerate(queries, 1)
    )


def find_program():
    """Returns $CUTCHECK, or cutcheck on the PATH, or that of the clone this package came from."""
    found = os.environ.get("CUTCHECK") or _which("cutcheck")
    if found:
        return found
    for package_folder in (Path(__file__).resolve().parents[1], _installed_from()):
        if package_folder and (package_folder.parent / "cutcheck").is_file():
            return package_folder.parent / "cutcheck"
    raise FileNotFoundError("can't find the cutcheck program; put it on the PATH, or set CUTCHECK")


def _installed_from():
    """The folder that was given to `pip install`, which pip records (PEP 610)."""
    try:
        origin = importlib.metadata.distribution("cutcheck").read_text("direct_url.json")
    except importlib.metadata.PackageNotFoundError:
        return None
    url = urllib.parse.urlparse(json.loads(origin)["url"] if origin else "")
    return Path(urllib.parse.unquote(url.path)) if url.scheme == "file" else None

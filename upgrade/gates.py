"""Nights, a mute and a merge for an old version to record, and pull requests that show what they excuse."""

import subprocess
from pathlib import Path

from lab import Lab
from packing import tar
from reads import await_checks, read_settled

BUGS = {"steady": 71, "fixed": 72, "muted": 73, "merged": 74, "unmuted": 75, "compared": 76, "elsewhere": 77, "unseen": 78}
SUITE = "".join(f"[{bug}]\nquery = 'possibly any(p.x == {x} for p in procs)'\nexpect = 'never_held'\n" for bug, x in BUGS.items()).encode()
RUNS = 30

# How many runs of each have which bug.
PULL_REQUESTS: list[dict[str, int]] = [{}, *({bug: 3} for bug in BUGS), {"steady": 28}, {"muted": 28}, {"steady": 3, "muted": 3}]


def gate(lab: Lab, launcher: Path, batch: str, failing: dict[str, int], flag: str) -> int:
    values = [BUGS[bug] for bug, count in failing.items() for _ in range(count)]
    log = b'{"init":{"x":0}}\n{"set":{"x":%d}}\n{"end":1}\n'
    runs = {f"{batch}-{number}/a.jsonl": log % x for number, x in enumerate(values + [1] * (RUNS - len(values)))}
    assert lab.call("POST", f"/v1/batches/{batch}/runs?suite=judged", tar(runs))[0] == 200
    await_checks(lab, batch, "judged")
    return judge(lab, launcher, batch, flag)


def judge(lab: Lab, launcher: Path, batch: str, flag: str) -> int:
    server = f"--server=http://127.0.0.1:{lab.fixture.port}"
    return subprocess.run([launcher, "digest", batch, "--suite=judged", "--fail-on-new", flag, server], check=False).returncode


def issue_of(lab: Lab, bug: str) -> str:
    issues = read_settled(lab, "/v1/suites/judged/issues")["body"]["issues"]
    return str(next(it["id"] for it in issues if [symptom["question"] for symptom in it["symptoms"]] == [bug]))


def record_history(lab: Lab, old: Path) -> None:
    def change(method: str, bug: str, what: str, body: dict[str, str] | None = None) -> None:
        assert lab.call(method, f"/v1/suites/judged/issues/{issue_of(lab, bug)}/{what}", body)[0] == 204

    assert lab.call("PUT", "/v1/suites/judged", SUITE)[0] == 201
    assert gate(lab, old, "release-1", {"steady": 3, "fixed": 20}, "--line=release") == 1
    assert gate(lab, old, "release-2", {"steady": 3}, "--line=release") == 0
    assert gate(lab, old, "beta-1", {"elsewhere": 3}, "--line=beta") == 1
    for bug in "muted", "merged", "unmuted", "compared":
        assert gate(lab, old, f"with-{bug}", {bug: 3}, "--base=release") == 1
    change("PUT", "muted", "mute", {"note": "PAY-9"})
    change("PUT", "unmuted", "mute", {"note": "for a night"})
    change("PUT", "merged", "merge", {"into": issue_of(lab, "steady"), "note": "one cause"})
    assert gate(lab, old, "release-3", {"steady": 3, "muted": 3, "unmuted": 3}, "--line=release") == 0
    change("DELETE", "unmuted", "mute")
    assert gate(lab, old, "again", {"compared": 3}, "--since=with-compared") == 0


def record_resolutions(lab: Lab, old: Path) -> None:
    """One bug stays resolved, one is resolved only on another line, and a night reopens the third."""
    for bug, body in ("fixed", {}), ("steady", {"line": "beta"}), ("unmuted", {"line": "release"}):
        assert lab.call("PUT", f"/v1/suites/judged/issues/{issue_of(lab, bug)}/resolve", body)[0] == 204
    assert gate(lab, old, "release-4", {"steady": 3, "muted": 3, "unmuted": 3}, "--line=release") == 1


def pull_requests(lab: Lab, launcher: Path) -> dict[str, int]:
    """The gate's exit code for each."""
    return {str(failing): gate(lab, launcher, f"probe-{number}", failing, "--base=release") for number, failing in enumerate(PULL_REQUESTS)}

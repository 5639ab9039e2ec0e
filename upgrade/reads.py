"""Everything that a client can read of a recorded cluster."""

import hashlib
import json
import re
from collections.abc import Iterator
from typing import Any

from lab import Lab, eventually


def read(lab: Lab, path: str) -> dict[str, Any]:
    status, body = lab.call("GET", path)
    if status != 200:
        return {"status": status}
    return {"status": status, "body": json.loads(body) if body.startswith(b"{") else hashlib.sha256(body).hexdigest()}


def read_settled(lab: Lab, path: str) -> dict[str, Any]:
    """Waits for the jobs that were open when the cluster stopped."""
    return eventually(f"the end of {path}", lambda: [it for it in [read(lab, path)] if not is_open(it)])[0]


def await_checks(lab: Lab, batch: str, suite: str) -> None:
    eventually(f"the checks of {batch}", lambda: b'"running"' not in lab.call("GET", f"/v1/batches/{batch}/checks/{suite}?wait=5")[1])


def is_open(answer: Any) -> bool:
    if isinstance(answer, dict):
        return answer.get("status") == "running" or bool(answer.get("ungrouped")) or any(map(is_open, answer.values()))
    return isinstance(answer, list) and any(map(is_open, answer))


def paths(lab: Lab, suites: list[str], queries: list[str], gone: list[str]) -> Iterator[str]:
    """Each report comes before the summaries that count it."""
    for run in lab.json("/v1/runs")["runs"]:
        if re.fullmatch(r"(release-.|beta-.|with-.*|again)-([1-9][0-9]*)", run):
            continue  # The first run of each of these large batches stands for the rest.
        yield from (f"/v1/runs/{run}/checks/{suite}" for suite in suites)
        yield from (f"/v1/runs/{run}", f"/v1/runs/{run}/logs")
    yield from queries + gone
    yield from ("/v1/runs", "/v1/runs?details=true", "/v1/runs?pinned=true", "/v1/runs?tag=build=7", "/v1/batches", "/v1/suites")
    for batch in (entry["name"] for entry in lab.json("/v1/batches")["batches"]):
        yield from (f"/v1/batches/{batch}", f"/v1/runs?batch={batch}")
        for suite in suites:
            yield from (f"/v1/batches/{batch}/checks/{suite}{view}" for view in ("", "/results", "/digest"))
    for suite in suites:
        yield from (f"/v1/suites/{suite}{view}" for view in ("", "/versions", "/issues"))
    yield "/v1/cluster/drain"

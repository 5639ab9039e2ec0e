"""Prints the microseconds that the Python library takes for an event. See bench/README.md."""

import tempfile
import time
from typing import Any, Callable

from cutcheck import RunLog  # type: ignore[import-not-found]

EVENTS = 100_000
KINDS: dict[str, Callable[[Any, int], Any]] = {
    "set": lambda log, n: log.set(n=n),
    "unchanged": lambda log, _: log.set(n=1),
    "map key": lambda log, n: log.event(put={"m": {n % 999: n}}),
    "receive+set+send": lambda log, n: log.send("peer", {"kind": "append", "term": n}, receive=f"peer#{n}", set={"term": n}),
}


def microseconds(event: Callable[[Any, int], Any]) -> float:
    with tempfile.TemporaryDirectory() as folder, RunLog(folder) as run:
        log = run.process("a")
        start = time.perf_counter()
        for n in range(EVENTS):
            event(log, n)
        return (time.perf_counter() - start) * 1e6 / EVENTS


print(", ".join(f"{kind} {microseconds(event):.1f}" for kind, event in KINDS.items()))

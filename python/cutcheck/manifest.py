"""A run's manifest.json, which several programs may write. The Java library has the same.

It is replaced in one step, and forgets nothing that it has said.
"""

from __future__ import annotations

import json
import os
import re
import uuid
from decimal import Decimal
from pathlib import Path

from . import column_file, log_lock

_LOG_OR_MARK = re.compile(r"[^.].*\.(jsonl(|\.gz|\.zst|\.lacks-an-event)|cut(|\.zst|\.tape))", re.DOTALL)
_LAST_LINE = re.compile(rb'(?:\A|\n)\{\s*"end"\s*:\s*(\d+)\s*}\s*\Z')
_TAIL_BYTES = 128


def write_manifest(folder: Path, lengths: dict[str, int]) -> None:
    path = folder / "manifest.json"
    manifest = json.loads(path.read_bytes(), parse_float=Decimal) if path.exists() else {}
    known = manifest.setdefault("processes", {})
    for process, events in sorted(lengths.items()):
        known[process] = max(events, known.get(process, 0))
    # A skew is exact, and json writes no Decimal.
    keys = (f"{json.dumps(key)}: {value if isinstance(value, Decimal) else json.dumps(value, default=float)}" for key, value in manifest.items())
    draft = folder / f".{uuid.uuid4()}.tmp"
    try:
        draft.write_text("{" + ", ".join(keys) + "}\n")
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def seal_if_all_ended(folder: Path) -> None:
    """Writes it if every log has its `end`, so it claims no more than those do.

    No lock is needed: whoever has written looks again, and so mends what it may have overwritten.
    """
    written = None
    while (seen := _ends_in(folder)) and seen != written:
        write_manifest(folder, seen)
        written = seen


def _ends_in(folder: Path) -> dict[str, int] | None:
    """None if a log has not ended, lacks an event, or is compressed."""
    logs = [log for log in folder.iterdir() if _LOG_OR_MARK.fullmatch(log.name)]
    if not all(log.suffix in (".jsonl", ".cut") and log.is_file() for log in logs):
        return None
    lengths = {}
    for log in logs:
        end = _end_of(log) if log.suffix == ".jsonl" else column_file.end_of(log)
        if end is None:
            return None
        lengths[log.stem] = end
    return lengths


def _end_of(log: Path) -> int | None:
    with log_lock.reading(log) as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - _TAIL_BYTES))
        end = _LAST_LINE.search(file.read(_TAIL_BYTES))
    return int(end[1]) if end else None

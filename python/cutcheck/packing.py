"""Packs a run's folder as a tar that gets the folder's own report. The cluster applies the rule on other files."""

from __future__ import annotations

import io
import re
import tarfile
from pathlib import Path, PurePosixPath
from typing import Iterator

from .column_file import with_its_tape
from .tape import tape_of

_MEANT_AS_A_LOG = re.compile(r"\.(jsonl|ndjson|ldjson)|\.cut(?![a-z])|^manifest\.json(\.|$)", re.IGNORECASE)
_NEVER_IGNORED = re.compile(r"(\.jsonl(|\.zst|\.gz|\.lacks-an-event)|\.cut(|\.zst|\.tape)|^manifest\.json)\Z")


def pack(folder: Path, archive: Path, globs: list[str]) -> None:
    has_manifest = (folder / "manifest.json").is_file()
    real = folder.resolve()
    with tarfile.open(archive, "w", dereference=True) as tar:
        for entry in _entries(folder, {real, *real.parents}):
            path = PurePosixPath(entry.relative_to(folder).as_posix())
            is_named = _MEANT_AS_A_LOG.search(entry.name)
            if _is_ignored(path, globs) or (has_manifest and not is_named and not entry.is_dir()):
                continue
            if is_named and entry.is_socket():  # tarfile would pass over it in silence.
                raise OSError(f"{entry} is no file")
            if entry.suffix == ".cut" and tape_of(entry).exists():
                member, content = tar.gettarinfo(entry, f"run/{path}"), with_its_tape(entry)
                member.size = len(content)
                tar.addfile(member, io.BytesIO(content))
            elif not (entry.name.endswith(".cut.tape") and entry.with_suffix("").exists()):
                tar.add(entry, f"run/{path}", recursive=False)


def _is_ignored(path: PurePosixPath, globs: list[str]) -> bool:
    places = [path, *path.parents][:-1]
    patterns = [re.sub(r"^(\*\*/)+", "", glob) for glob in globs]
    return not _NEVER_IGNORED.search(str(path)) and any(place.match(glob) for place in places for glob in patterns)


def _logs_in(folder: Path) -> list[Path]:
    return [log for pattern in ("*.jsonl*", "*.cut", "*.cut.zst") for log in folder.glob(pattern)]


def _entries(folder: Path, above: set[Path]) -> Iterator[Path]:
    """Leaves out, as the program does, a link that is no log and leads nowhere, to a log, or back to a folder above it."""
    for entry in sorted(folder.iterdir()):
        if not _MEANT_AS_A_LOG.search(entry.name):
            if entry.is_symlink() and (not entry.exists() or entry.resolve() in above):
                continue
            if entry.is_file() and any(log.exists() and entry.resolve() == log.resolve() for log in _logs_in(folder)):
                continue
        yield entry
        if entry.is_dir():
            yield from _entries(entry, above | {entry.resolve()})

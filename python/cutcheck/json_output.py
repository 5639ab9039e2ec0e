"""Appends JSON lines to a log file, with one system call each."""

from __future__ import annotations

import json
import os
from pathlib import Path
from typing import Any, Iterator

from . import log_lock
from .log_files import whole_lines

_encode = json.JSONEncoder(separators=(",", ":"), ensure_ascii=False).encode


class JsonOutput:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.size = 0
        self._file = path.open("ab", buffering=0)

    @property
    def closed(self) -> bool:
        return self._file.closed

    def is_behind(self) -> bool:
        return os.fstat(self._file.fileno()).st_size != self.size

    def forget_deleted_log(self) -> None:
        """It has left nothing."""

    def catch_up(self, reopen: bool = False) -> Iterator[dict[str, Any]]:
        """Yields the lines that others have written. `reopen` removes an end."""
        with log_lock.changing(self.path) as file:
            lines = whole_lines(file, self.size)
            if reopen and lines and "end" in json.loads(lines[-1]):
                lines.pop()
                file.truncate(self.size + sum(map(len, lines)))
            elif lines and not lines[-1].endswith(b"\n"):
                self._file.write(b"\n")
                lines[-1] += b"\n"
        for text in lines:
            yield json.loads(text)
            self.size += len(text)

    def write(self, line: dict[str, Any]) -> None:
        data = (_encode(line) + "\n").encode()
        if self._file.write(data) != len(data):
            raise OSError(f"{self.path}: only part of a line was written")
        self.size += len(data)

    def end(self, events: int) -> bool:
        """Returns False, and does nothing, if another has written to the log."""
        found = self.path.stat()
        if found.st_size < self.size or not os.path.samestat(found, os.fstat(self._file.fileno())):
            raise OSError(f"{self.path} was replaced while it was being written")
        if found.st_size != self.size:
            return False
        self.write({"end": events})
        return True

    def flush(self) -> None:
        """No line waits."""

    def spoil(self) -> None:
        """Gets the run rejected though its folder is out of reach."""
        if not self.closed:
            self._file.write(b"this log lacks an event\n")

    def close(self) -> None:
        with log_lock.mutex_of(self.path):
            self._file.close()

    def __getstate__(self) -> dict[str, Any]:
        return {"path": self.path, "size": self.size}

    def __setstate__(self, fields: dict[str, Any]) -> None:
        vars(self).update(fields, _file=fields["path"].open("ab", buffering=0))

"""Appends JSON lines to a log file, with one system call each."""

from __future__ import annotations

import json
import os
from pathlib import Path
from typing import Any, Iterator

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

    def catch_up(self) -> Iterator[dict[str, Any]]:
        """Yields the lines that others have written."""
        for text in whole_lines(self.path, self.size):
            yield json.loads(text)
            self.size += len(text)
            if not text.endswith(b"\n"):
                self.size += self._file.write(b"\n")

    def remove_end(self) -> None:
        self.size = self.path.read_bytes().rindex(b'{"end"')
        self._file.truncate(self.size)

    def write(self, line: dict[str, Any]) -> None:
        data = (_encode(line) + "\n").encode()
        if self._file.write(data) != len(data):
            raise OSError(f"{self.path}: only part of a line was written")
        self.size += len(data)

    def end(self, events: int) -> bool:
        """Returns False, and does nothing, if another has written to the log."""
        if self.path.stat().st_size != self.size:
            return False
        self.write({"end": events})
        return True

    def flush(self) -> None:
        """No line waits."""

    def close(self) -> None:
        self._file.close()

    def __getstate__(self) -> dict[str, Any]:
        return {"path": self.path, "size": self.size}

    def __setstate__(self, fields: dict[str, Any]) -> None:
        vars(self).update(fields, _file=fields["path"].open("ab", buffering=0))

"""Writes a column log that loses no event when its process is killed."""

from __future__ import annotations

import mmap
import os
from pathlib import Path
from typing import Any, Iterator

from . import column_file
from .block_encoder import Line, encode
from .column_file import END, INIT, NOTHING, OPEN, TAPE_HEADER, TAPE_MAGIC, Position, next_block, tape_of
from .event_encoder import encode_event

_TAPE_SIZE = 256 << 10
_COMMIT, _TAKEN = 1, 2  # Words of the tape.
_APPENDING = 17  # A byte of the second. If a forked copy is killed while it is set, the others are behind.


class ColumnOutput:
    """Each event goes to the tape at once, and with the others to the file when the tape is full.

    A copy that is forked shares the tape, and one that is unpickled has none. Whichever finds that
    the tape is not as it left it seals the log, reads what is new, and starts a tape of its own.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self.closed = False
        self._in_file = self._on_tape = Position()
        self._waiting: list[Line] = []
        self._tape: mmap.mmap | bytearray = bytearray()
        self._words = memoryview(b"")
        self._commit = 0

    @property
    def size(self) -> int:
        return self._on_tape.size

    def is_behind(self) -> bool:
        return not self._words or self._words[_COMMIT] != self._commit or self._words[_TAKEN] != 0

    def catch_up(self) -> Iterator[Line]:
        """Yields what others have written as parts of lines, and perhaps some of its own again."""
        self._drop_tape()
        if self.size or self.path.stat().st_size:
            column_file.seal(self.path, self._in_file)
        self._on_tape = self._in_file
        with self.path.open("rb") as file:
            file.seek(self._in_file.size)
            for block, self._on_tape in column_file.blocks(self.path, file, self._in_file, self.path.stat().st_size):
                yield from block.changes()
                yield {"seq": self._on_tape.events}
                if block.flags & END:
                    if block.flags != END or block.events:
                        raise OSError(f"{self.path} was not written by one of these libraries")
                    yield {"end": self._on_tape.events}
                    return
                self._in_file = self._on_tape
        self._start_tape()

    def remove_end(self) -> None:
        os.truncate(self.path, self._in_file.size)
        self._on_tape = self._in_file
        self._start_tape()

    def write(self, line: Line) -> None:
        if "init" in line:
            self._append(INIT, 0, encode([line]))
            self._empty_the_tape()
        else:
            self._write_event(line, encode_event(line))
        self._tape[_APPENDING] = 0
        if self._words[_TAKEN]:
            raise OSError(f"{self.path} was sealed or resumed while it was being written")

    def _write_event(self, line: Line, columns: bytes) -> None:
        is_small = len(columns) < _TAPE_SIZE // 2
        if is_small and not self._waiting:
            self._append(OPEN, 0, NOTHING)
            self._on_tape = self._in_file
        block, after = next_block(self._on_tape, 0, 1, columns)
        used = after.size - self._in_file.size
        end = TAPE_HEADER.size + used
        if is_small and end <= _TAPE_SIZE:
            self._tape[end - len(block):end] = block
            self._words[_COMMIT] = self._commit = self._in_file.size << 24 | used
            self._on_tape = after
            self._waiting.append(line)
        else:
            self._flush()
            self._append(0, 1, columns)
            self._empty_the_tape()

    def end(self, events: int) -> bool:
        """Returns False, and does nothing, if another has written to the log or ended it."""
        if self.is_behind():
            if column_file.size_of(self.path) != self.size:
                return False
            for line in self.catch_up():
                if "end" in line or line.get("seq", 0) > events:
                    return False
        self._words[_TAKEN] = 1  # For a forked copy, which may be writing just now.
        if self._words[_COMMIT] != self._commit:
            return False
        self._flush()
        self._append(END, 0, NOTHING)
        tape_of(self.path).unlink(missing_ok=True)
        return True

    def flush(self) -> None:
        """Seals it, so that the file is whole without the tape. A later event starts another."""
        if not self.is_behind() and tape_of(self.path).exists():
            column_file.seal(self.path, self._in_file)

    def close(self) -> None:
        self.closed = True
        self._drop_tape()

    def _flush(self) -> None:
        if self._waiting:
            self._append(0, len(self._waiting), encode(self._waiting))
            self._empty_the_tape()

    def _append(self, flags: int, events: int, columns: bytes) -> None:
        """The file is not kept open, so that a log takes just one descriptor."""
        data, after = next_block(self._in_file, flags, events, columns)
        self._tape[_APPENDING] = 1
        with self.path.open("ab") as file:
            if file.tell() != self._in_file.size:
                raise OSError(f"{self.path} was changed while it was being written")
            file.write(data)
        self._in_file = after

    def _empty_the_tape(self) -> None:
        self._words[_COMMIT] = self._commit = self._in_file.size << 24
        self._on_tape = self._in_file
        self._waiting = []

    def _start_tape(self) -> None:
        self._commit = self._in_file.size << 24
        tape_of(self.path).unlink(missing_ok=True)
        with tape_of(self.path).open("x+b") as file:
            file.write(TAPE_HEADER.pack(TAPE_MAGIC, self._commit, 0).ljust(_TAPE_SIZE, b"\0"))
            file.flush()
            self._tape = mmap.mmap(file.fileno(), _TAPE_SIZE)
        # An item of this view is written by one store.
        self._words = memoryview(self._tape).cast("Q")

    def _drop_tape(self) -> None:
        self._words = memoryview(b"")
        self._tape = bytearray()
        self._waiting = []

    def __getstate__(self) -> dict[str, Any]:
        return {key: value for key, value in vars(self).items() if key in ("path", "_in_file", "_on_tape")}

    def __setstate__(self, fields: dict[str, Any]) -> None:
        vars(self).update(vars(ColumnOutput(fields["path"])), **fields)

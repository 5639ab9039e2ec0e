"""Writes a column log that loses no event when its process is killed."""

from __future__ import annotations

import contextlib
import io
import os
from pathlib import Path
from typing import Any, BinaryIO, Iterator

from . import column_file, log_lock, tape
from .block_encoder import Line, encode
from .column_file import EMPTY_LOG, END, INIT, NOTHING, OPEN, Position, next_block
from .event_encoder import encode_event
from .log_files import Overtaken
from .tape import TAKEN, record_of, tape_of

_TAPE_SIZE = 256 << 10


class ColumnOutput:
    """Each event goes to the tape at once, and with the others to the file when the tape is full.

    The file changes only under its lock, and only while there is a tape that tells where it may be torn.
    A copy that is forked shares the tape, and one that is unpickled has none. Whichever finds that
    the log is not as it left it seals the log, reads what is new, and starts a tape of its own.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self.closed = False
        self._in_file = self._on_tape = Position()
        self._waiting: list[Line] = []
        self._tape: io.FileIO | None = None
        self._tape_size = 0

    @property
    def size(self) -> int:
        return self._on_tape.size

    def forget_deleted_log(self) -> None:
        """For a file that has just been made. Any tape beside it is another log's."""
        with log_lock.changing(self.path) as file:
            if not file.seek(0, os.SEEK_END):
                tape.take(self.path)
                tape_of(self.path).unlink(missing_ok=True)

    def is_behind(self) -> bool:
        if self._tape:
            return self._tape.seek(0, os.SEEK_END) != self._tape_size
        return self.path.stat().st_size != self._in_file.size or tape_of(self.path).exists()

    def catch_up(self, reopen: bool = False) -> Iterator[Line]:
        """Yields what others have written as parts of lines, and perhaps some of its own again. `reopen` removes an end."""
        self._drop_tape()
        with log_lock.changing(self.path) as file:
            end = column_file.seal(self.path, file, self._in_file)
            if end.events < self._on_tape.events:
                raise tape.DamagedLog(self.path)
            size = end.size
            file.seek(self._in_file.size)
            if not self._in_file.size and file.read(len(EMPTY_LOG) + 1) == EMPTY_LOG:
                size = file.truncate(0)  # It was killed before its initial state was whole, so it starts anew.
            self._on_tape = self._in_file
            file.seek(self._in_file.size)
            for block, at in column_file.blocks(self.path, file, self._in_file, size):
                yield from block.changes()
                yield {"seq": at.events}
                if not block.flags & END:
                    self._in_file = self._on_tape = at
                elif block.flags != END or block.events:
                    raise OSError(f"{self.path} was not written by one of these libraries")
                elif reopen:
                    file.truncate(self._in_file.size)
                else:
                    yield {"end": at.events}

    def write(self, line: Line) -> None:
        if "init" in line:
            self._append_alone(INIT, 0, encode([line]))
            return
        columns = encode_event(line)
        if self._tape_size + len(columns) > _TAPE_SIZE:
            self._append_alone(0, 1, columns)
            return
        file = self._tape or self._start_tape()
        block, after = next_block(self._on_tape, 0, 1, columns)
        record, place = record_of(block), self._tape_size
        self._put(file, record)
        if file.seek(0, os.SEEK_END) != self._tape_size:
            found = os.pread(file.fileno(), len(record), place)
            if found.startswith(TAKEN):  # Nothing after that is read.
                self._drop_tape()
                raise Overtaken(self.path)
            if found != record:
                raise OSError(f"{self.path} has two writers at once")
        self._on_tape = after
        self._waiting.append(line)

    def end(self, events: int) -> bool:
        """Returns False, and does nothing, if another has written to the log or ended it."""
        if self.is_behind():
            if column_file.events_in(self.path, self._in_file) > events:
                return False
            if any("end" in line or line.get("seq", 0) > events for line in list(self.catch_up())):
                return False
        try:
            self._append_alone(END, 0, NOTHING)
        except Overtaken:
            return False
        return True

    def flush(self) -> None:
        """Makes the file whole without the tape. A later event starts another."""
        if self._tape:
            with self._owned() as file:
                self._empty_the_tape(file)

    def spoil(self) -> None:
        """Gets the run rejected though its folder is out of reach."""
        if self._tape:
            self._tape.write(bytes(16))

    def close(self) -> None:
        self.closed = True
        self._drop_tape()

    @contextlib.contextmanager
    def _owned(self) -> Iterator[BinaryIO]:
        """The locked file, if the log is as this object has left it. It is not kept open, so that a log takes just one descriptor."""
        with log_lock.changing(self.path) as file:
            if not file.writable():
                raise PermissionError(f"{self.path} may no longer be written")
            if self._tape and not self.is_behind():
                if not tape_of(self.path).exists() or file.seek(0, os.SEEK_END) != self._in_file.size:
                    raise OSError(f"{self.path} was changed while it was being written")
                self._put(self._tape, TAKEN)  # For a forked copy, which may be writing just now.
            if self.is_behind():
                raise Overtaken(self.path)
            yield file

    def _start_tape(self) -> io.FileIO:
        with self._owned() as file:
            return self._open_tape(file)

    def _open_tape(self, file: BinaryIO) -> io.FileIO:
        opening, after = next_block(self._in_file, OPEN, 0, NOTHING)
        empty, self._on_tape = next_block(after, 0, 0, NOTHING)
        created = self._create_tape(record_of(opening) + record_of(empty))
        self._append(file, OPEN, 0, NOTHING)
        return created

    def _append_alone(self, flags: int, events: int, columns: bytes) -> None:
        """Moves the tape's events to the file, and adds a block after them."""
        with self._owned() as file:
            self._empty_the_tape(file)
            self._create_tape(b"")
            self._append(file, flags, events, columns)
            self._remove_tape()
            if flags != END:
                self._open_tape(file)

    def _empty_the_tape(self, file: BinaryIO) -> None:
        if self._tape:
            self._append(file, 0, len(self._waiting), encode(self._waiting))
            self._remove_tape()

    def _append(self, file: BinaryIO, flags: int, events: int, columns: bytes) -> None:
        data, after = next_block(self._in_file, flags, events, columns)
        file.seek(self._in_file.size)
        file.write(data)
        file.flush()
        self._in_file = after

    def _create_tape(self, records: bytes) -> io.FileIO:
        self._tape = tape.create(self.path)
        self._put(self._tape, tape.header_for(self._in_file.size) + records)
        return self._tape

    def _put(self, file: io.FileIO, data: bytes) -> None:
        if file.write(data) != len(data):
            raise OSError(f"{tape_of(self.path)}: only part of an event was written")
        self._tape_size += len(data)

    def _remove_tape(self) -> None:
        self._drop_tape()
        tape_of(self.path).unlink()
        self._on_tape = self._in_file

    def _drop_tape(self) -> None:
        if self._tape:
            self._tape.close()
        self._tape, self._tape_size, self._waiting = None, 0, []

    def __del__(self) -> None:
        self._drop_tape()

    def __getstate__(self) -> dict[str, Any]:
        return {key: value for key, value in vars(self).items() if key in ("path", "_in_file", "_on_tape")}

    def __setstate__(self, fields: dict[str, Any]) -> None:
        vars(self).update(vars(ColumnOutput(fields["path"])), **fields)

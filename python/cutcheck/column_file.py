"""The blocks of a column log, and its sealing, by the steps in docs/column-logs.md."""

from __future__ import annotations

import io
import os
import struct
from pathlib import Path
from typing import BinaryIO, Iterator, NamedTuple
from zlib import crc32

from . import log_lock, tape
from .block_encoder import encode, varint
from .block_replay import Block
from .tape import DamagedLog, tape_of

HEADER = b"\x89CUT\r\n\0\1\0"
INIT, END, OPEN = 1, 2, 4
NOTHING = encode([])

_FRAME = struct.Struct("<II")
_WORD = struct.Struct("<I").pack


class Position(NamedTuple):
    """A place between two blocks."""

    size: int = 0
    events: int = 0
    checksum: int = 0


def next_block(at: Position, flags: int, events: int, columns: bytes) -> tuple[bytes, Position]:
    """Returns the bytes that follow a position, with the header if that is the start, and the position after them."""
    size, before, checksum = at
    body = b"%c%b%b%b" % (flags, varint(before), b"\1" if events == 1 else varint(events), columns)
    head = _WORD(len(body)) if size else HEADER + _WORD(len(body))
    checksum = crc32(head + body, checksum)
    data = b"".join((head, _WORD(checksum), body))
    # This is done for each event, and Position's own constructor is a function in Python.
    return data, tuple.__new__(Position, (size + len(data), before + events, checksum))


EMPTY_LOG = next_block(Position(), 0, 0, NOTHING)[0]


def blocks(log: Path, file: BinaryIO, at: Position, end: int) -> Iterator[tuple[Block, Position]]:
    """Yields each block up to a size, with the position after it. The file must stand at the first."""
    if end and not at.size:
        at = Position(len(HEADER), 0, crc32(file.read(len(HEADER))))
        if end <= at.size:
            raise DamagedLog(log)
    while at.size != end:
        frame = file.read(_FRAME.size)
        length, checksum = _FRAME.unpack(frame) if len(frame) == _FRAME.size else (0, 0)
        body = file.read(length) if at.size + _FRAME.size + length <= end else b""
        if not body or crc32(body, crc32(frame[:4], at.checksum)) != checksum:
            raise DamagedLog(log)
        block = Block(body)
        at = Position(at.size + _FRAME.size + length, at.events + block.events, checksum)
        yield block, at


def end_of(log: Path) -> int | None:
    """Its number of events, if it has its end. Changes nothing, since its writer may be alive."""
    with log_lock.reading(log) as file:
        try:
            flags, at = _walk(log, file, Position(), log.stat().st_size, 0)
        except DamagedLog:
            return None
    return at.events if flags & END else None


def events_in(log: Path, known: Position) -> int:
    """Those of the log with its tape. Changes nothing."""
    with log_lock.changing(log) as file:
        return _joined(log, file, tape.read(log), known)[2].events


def with_its_tape(log: Path) -> bytes:
    """The bytes that sealing would give it. Changes nothing."""
    with log_lock.changing(log) as file:
        of_file, tail, _ = _joined(log, file, tape.read(log), Position())
        file.seek(0)
        return file.read(of_file) + tail


def seal(log: Path, file: BinaryIO, known: Position = Position()) -> Position:
    """Moves the events of a locked log's tape, if it has one, into the file. Returns where that then ends."""
    of_file, tail, at = _joined(log, file, tape.take(log), known)
    if not at.size:
        tail, at = next_block(at, 0, 0, NOTHING)
    if of_file < file.seek(0, os.SEEK_END):
        file.truncate(of_file)
    if tail:
        file.seek(of_file)
        file.write(tail)
        file.flush()
    if tape_of(log).exists():
        tape_of(log).unlink()
    return at


def _joined(log: Path, file: BinaryIO, on_tape: bytes, known: Position) -> tuple[int, bytes, Position]:
    of_file, tail, events = tape.join(log, file, on_tape)
    file.seek(known.size)
    flags, at = _walk(log, file, known, of_file, 0)
    flags, at = _walk(log, io.BytesIO(tail), at, of_file + len(tail), flags)
    if flags & OPEN or at.events < events:
        raise DamagedLog(log)
    return of_file, tail, at


def _walk(log: Path, file: BinaryIO, at: Position, end: int, flags: int) -> tuple[int, Position]:
    for block, at in blocks(log, file, at, end):
        flags = block.flags
    return flags, at

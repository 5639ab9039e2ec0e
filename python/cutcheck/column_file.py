"""The blocks of a column log, and its sealing, by the steps in docs/column-logs.md."""

from __future__ import annotations

import io
import os
import struct
from pathlib import Path
from typing import BinaryIO, Iterator, NamedTuple
from zlib import crc32

from .block_encoder import encode, varint
from .block_replay import Block

HEADER = b"\x89CUT\r\n\0\1\0"
INIT, END, OPEN = 1, 2, 4
NOTHING = encode([])
TAPE_MAGIC = b"\x89CTP\r\n\0\1"
TAPE_HEADER = struct.Struct("<8sQQ")
TAKEN_AT = 16

_FRAME = struct.Struct("<II")
_WORD = struct.Struct("<I").pack


class Position(NamedTuple):
    """A place between two blocks."""

    size: int = 0
    events: int = 0
    checksum: int = 0


class DamagedLog(OSError):
    def __init__(self, log: Path) -> None:
        super().__init__(f"{log} is damaged or cut short, or its tape is damaged or missing")


def tape_of(log: Path) -> Path:
    return log.with_name(log.name + ".tape")


def next_block(at: Position, flags: int, events: int, columns: bytes) -> tuple[bytes, Position]:
    """Returns the bytes that follow a position, with the header if that is the start, and the position after them."""
    size, before, checksum = at
    body = b"%c%b%b%b" % (flags, varint(before), b"\1" if events == 1 else varint(events), columns)
    head = _WORD(len(body)) if size else HEADER + _WORD(len(body))
    checksum = crc32(head + body, checksum)
    data = b"".join((head, _WORD(checksum), body))
    # This is done for each event, and Position's own constructor is a function in Python.
    return data, tuple.__new__(Position, (size + len(data), before + events, checksum))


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
    with log.open("rb") as file:
        try:
            flags, at = _walk(log, file, Position(), log.stat().st_size, 0)
        except DamagedLog:
            return None
    return at.events if flags & END else None


def size_of(log: Path) -> int:
    """That of the log with its tape. Changes nothing."""
    try:
        with tape_of(log).open("rb") as tape:
            return sum(_sizes(log, tape.read(TAPE_HEADER.size)))
    except FileNotFoundError:
        return log.stat().st_size


def with_its_tape(log: Path) -> bytes:
    """The bytes that sealing would give it. Changes nothing."""
    tape = tape_of(log).read_bytes()
    of_file, of_tape = _sizes(log, tape)
    whole = log.read_bytes()[:of_file] + tape[TAPE_HEADER.size:][:of_tape]
    if len(whole) != of_file + of_tape:
        raise DamagedLog(log)
    return whole


def seal(log: Path, known: Position = Position()) -> int:
    """Moves the events of its tape, if it has one, into the file. Returns the number of events."""
    tape = _take(tape_of(log))
    with log.open("r+b" if tape or not log.stat().st_size else "rb") as file:
        size = file.seek(0, os.SEEK_END)
        of_file, of_tape = _sizes(log, tape) if tape else (size, 0)
        tail = tape[TAPE_HEADER.size:][:of_tape]
        file.seek(known.size)
        flags, at = _walk(log, file, known, of_file, 0)
        flags, at = _walk(log, io.BytesIO(tail), at, of_file + of_tape, flags)
        if flags & OPEN or not _may_cut(file, max(of_file, len(HEADER)), size, tail):
            raise DamagedLog(log)
        if tape or not size:
            file.truncate(of_file)
            file.seek(of_file)
            file.write(tail if at.size else next_block(at, 0, 0, NOTHING)[0])
    tape_of(log).unlink(missing_ok=True)
    return at.events


def _take(tape: Path) -> bytes:
    try:
        with tape.open("r+b", buffering=0) as file:
            if file.read(len(TAPE_MAGIC)) == TAPE_MAGIC:
                os.pwrite(file.fileno(), b"\1", TAKEN_AT)
            file.seek(0)
            return file.readall()
    except FileNotFoundError:
        return b""


def _sizes(log: Path, tape: bytes) -> tuple[int, int]:
    if len(tape) < TAPE_HEADER.size or not tape.startswith(TAPE_MAGIC):
        raise DamagedLog(log)
    return divmod(TAPE_HEADER.unpack_from(tape)[1], 1 << 24)


def _walk(log: Path, file: BinaryIO, at: Position, end: int, flags: int) -> tuple[int, Position]:
    for block, at in blocks(log, file, at, end):
        flags = block.flags
    return flags, at


def _may_cut(file: BinaryIO, place: int, size: int, tail: bytes) -> bool:
    """A killed writer leaves at most one block there, and a killed sealer some of the tape."""
    file.seek(place)
    excess = file.read(len(tail) + _FRAME.size)
    return size - place <= _FRAME.size + int.from_bytes(excess[:4], "little") or tail.startswith(excess)

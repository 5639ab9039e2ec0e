"""The tape of docs/column-logs.md, which is only ever appended to."""

from __future__ import annotations

import io
import os
import struct
from pathlib import Path
from typing import BinaryIO

from .block_replay import Block

TAKEN = b"\xff"
_MAGIC = b"\x89CTP\r\n\0\2"
_OLDER_MAGIC = b"\x89CTP\r\n\0\1"
_HEADER = struct.Struct("<8sQ")
_OLDER_HEADER_BYTES = 24
_PREFIX = struct.Struct("<cI")
_LENGTH = struct.Struct("<I")
_FRAME = 8
_LOG_HEADER = 9


class DamagedLog(OSError):
    def __init__(self, log: Path) -> None:
        super().__init__(f"{log} is damaged or cut short, or its tape is damaged or missing, or is left over from an earlier copy and must be removed")


def tape_of(log: Path) -> Path:
    return log.with_name(log.name + ".tape")


def record_of(block: bytes) -> bytes:
    return b"%b%b]" % (_PREFIX.pack(b"[", len(block) - _FRAME ^ 0xFFFFFFFF), block)


def create(log: Path) -> io.FileIO:
    return io.FileIO(os.open(tape_of(log), os.O_RDWR | os.O_APPEND | os.O_CREAT | os.O_EXCL, 0o666), "r+")


def header_for(base: int) -> bytes:
    return _HEADER.pack(_MAGIC, base)


def read(log: Path) -> bytes:
    try:
        tape = tape_of(log).read_bytes()
    except FileNotFoundError:
        return b""
    return tape if tape.startswith(_OLDER_MAGIC) else tape.rstrip(TAKEN)


def take(log: Path) -> bytes:
    """Reads it, after telling its writer that it is too late. The log must be locked."""
    if tape_of(log).exists():
        with tape_of(log).open("ab") as file:
            file.write(TAKEN)
    if (tape := read(log)).startswith(_OLDER_MAGIC):  # Its writer would not notice.
        raise OSError(f"{tape_of(log)} is from cutcheck 4.0: seal its folder with that library, or copy it with `cutcheck convert --to columns`")
    return tape


def join(log: Path, file: BinaryIO, tape: bytes) -> tuple[int, bytes, int]:
    """Returns how many of the file's bytes count, the blocks that follow them, and how many events the log must have."""
    size = file.seek(0, os.SEEK_END)
    if not tape:
        return size, b"", 0
    if len(tape) < _HEADER.size or not tape.startswith((_MAGIC, _OLDER_MAGIC)):
        raise DamagedLog(log)
    is_older = tape.startswith(_OLDER_MAGIC)
    base, blocks = _content_of_older(log, tape) if is_older else (_HEADER.unpack_from(tape)[1], _blocks_of(log, tape))
    if base > size:
        raise DamagedLog(log)
    events = Block(blocks[-1][_FRAME:]).events_after if blocks else 0
    start = at = file.seek(max(base, _LOG_HEADER))
    shared = 0
    while len(frame := file.read(_FRAME)) == _FRAME and (end := at + _FRAME + _LENGTH.unpack_from(frame)[0]) <= size:
        if shared == len(blocks) or frame + file.read(end - at - _FRAME) != blocks[shared]:
            if end != size:
                raise DamagedLog(log)
            return size, b"", events  # The tape is spent.
        at, shared = end, shared + 1
    return base + at - start, b"".join(blocks[shared:]), events


def _content_of_older(log: Path, tape: bytes) -> tuple[int, list[bytes]]:
    base, committed = divmod(_HEADER.unpack_from(tape)[1], 1 << 24)
    blocks, at, end = [], _OLDER_HEADER_BYTES, _OLDER_HEADER_BYTES + committed
    while at + _FRAME <= end <= len(tape):
        blocks.append(tape[at:at + _FRAME + _LENGTH.unpack_from(tape, at)[0]])
        at += len(blocks[-1])
    if at != end or end > len(tape):
        raise DamagedLog(log)
    return base, blocks


def _blocks_of(log: Path, tape: bytes) -> list[bytes]:
    blocks, at = [], _HEADER.size
    while len(tape) - at >= _PREFIX.size + _LENGTH.size and tape[at] != TAKEN[0]:
        start = at + _PREFIX.size
        [length] = _LENGTH.unpack_from(tape, start)
        end = start + _FRAME + length
        if _PREFIX.unpack_from(tape, at) != (b"[", length ^ 0xFFFFFFFF) or tape[end:end + 1] not in b"]":
            raise DamagedLog(log)
        if end >= len(tape):  # Its call never returned.
            break
        blocks.append(tape[start:end])
        at = end + 1
    return blocks

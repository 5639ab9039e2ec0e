"""Encodes the usual event as a block of its own, several times as fast as block_encoder does.

Such a block lies on the tape only until the next flush, so it may be wasteful: ids are whole, no
string is shared, and numbers take eight bytes.
"""

from __future__ import annotations

import struct
from typing import Any

from .block_encoder import FIELD, LABEL, MAP, RECV, SEND, TS, UNTYPED, VARIABLE, Line, encode

# A column's kind, type and name are followed by one entry, and by its owner, 1.
_ONE = b"\1\2\0"
_WIDE = struct.Struct("<BBQ").pack
_SMALL = [bytes((0, 1, number)) for number in range(256)]  # Lanes of one number.
_BYTES = [bytes((number,)) for number in range(128)]  # Varints.
_WIDE_ONE = _ONE + b"\0\10"
_INTEGER = struct.Struct("<BBB5sQ").pack
_TIME = struct.Struct("<7sQ").pack
_TIME_HEAD = b"%c\0%b" % (TS, _WIDE_ONE)
_LABEL = b"%c\0%b%b" % (LABEL, _ONE, _SMALL[0])
_SEND, _RECV = (b"%c\0%b\0\0" % (kind, _ONE) for kind in (SEND, RECV))  # Up to the length of a whole id.


def encode_event(line: Line) -> bytes:
    """As `encode([line])`."""
    time = line["ts"]
    if type(time) is int and 0 <= time < 2**63 and "recv_again" not in line:
        try:
            return _encode_usual(line)
        except (IndexError, ValueError, OverflowError, struct.error):  # A long text, many strings, or not just one message or key.
            pass
    return encode([line])


def _encode_usual(line: Line) -> bytes:
    strings: list[bytes] = []
    columns = [_TIME(_TIME_HEAD, line["ts"] << 1)]
    if "label" in line:
        strings.append(line["label"].encode())
        columns.append(_LABEL)
    fields = None
    if "send" in line:
        [message] = line["send"]
        id = str.encode(message["id"])
        columns.append(b"".join((_SEND, _SMALL[len(id)], id, _SMALL[len(strings)])))
        strings.append(str.encode(message["to"]))
        fields = message.get("data")
    if "recv" in line:
        [received] = line["recv"]
        id = str.encode(received)
        columns.append(_RECV + _SMALL[len(id)] + id)
    if fields:
        _add_values(FIELD, fields, strings, columns)
    if "set" in line:
        _add_values(VARIABLE, line["set"], strings, columns)
    lengths = b"\0\1" + bytes(map(len, strings)) if strings else b""
    return b"".join([_BYTES[len(strings)], lengths, *strings, _BYTES[len(columns)], *columns])


def _add_values(kind: int, values: dict[str, Any], strings: list[bytes], columns: list[bytes]) -> None:
    maps = []
    for name, value in values.items():
        index = len(strings)
        strings.append(name.encode())
        if type(value) is int:
            columns.append(_INTEGER(kind, 0, index, _WIDE_ONE, value << 1 ^ value >> 63))
        elif type(value) is dict:
            [(key, entry)] = value.items()
            strings.append(key.encode())
            type_, lane = (UNTYPED, b"") if entry is None else _value(entry, strings)
            maps.append(b"%c%c%c%b%b%b%b" % (MAP, type_, index, _ONE, _SMALL[2 + (entry is None)], _SMALL[index + 1], lane))
        else:
            type_, lane = _value(value, strings)
            columns.append(b"%c%c%c%b%b" % (kind, type_, index, _ONE, lane))
    columns += maps


def _value(value: Any, strings: list[bytes]) -> tuple[int, bytes]:
    if type(value) is int:
        return 0, _WIDE(0, 8, value << 1 ^ value >> 63)
    if type(value) is bool:
        return 1, _SMALL[value]
    strings.append(value.encode())
    return 2, _SMALL[len(strings) - 1]

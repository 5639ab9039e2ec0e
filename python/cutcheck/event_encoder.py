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


def encode_event(line: Line) -> bytes:
    """As `encode([line])`."""
    time, receipts, sends = line["ts"], line.get("recv", ()), line.get("send", ())
    if type(time) is int and 0 <= time < 2**63 and len(receipts) < 2 and len(sends) < 2 and "recv_again" not in line:
        try:
            return _encode_usual(line)
        except (IndexError, ValueError):  # A long text, many strings, or a patch that has not just one key.
            pass
    return encode([line])


def _encode_usual(line: Line) -> bytes:
    strings: list[bytes] = []
    columns = [b"%c\0%b%b" % (TS, _ONE, _WIDE(0, 8, line["ts"] << 1))]
    if "label" in line:
        columns.append(b"%c\0%b%b" % (LABEL, _ONE, _value(line["label"], strings)[1]))
    fields: dict[str, Any] = {}
    for message in line.get("send", ()):
        columns.append(b"%c\0%b%b%b" % (SEND, _ONE, _id(message["id"]), _SMALL[len(strings)]))
        strings.append(str.encode(message["to"]))
        fields = message.get("data", fields)
    for id in line.get("recv", ()):
        columns.append(b"%c\0%b%b" % (RECV, _ONE, _id(id)))
    maps = []
    for kind, values in (FIELD, fields), (VARIABLE, line.get("set", {})):
        for name, value in values.items():
            index = _BYTES[len(strings)]
            strings.append(name.encode())
            if type(value) is dict:
                [(key, entry)] = value.items()
                key_lane = _value(key, strings)[1]
                type_, lane = (UNTYPED, b"") if entry is None else _value(entry, strings)
                maps.append(b"%c%c%b%b%b%b%b" % (MAP, type_, index, _ONE, _SMALL[2 + (entry is None)], key_lane, lane))
            else:
                type_, lane = _value(value, strings)
                columns.append(b"%c%c%b%b%b" % (kind, type_, index, _ONE, lane))
    lengths = b"\0\1" + bytes(map(len, strings)) if strings else b""
    return b"".join([_BYTES[len(strings)], lengths, *strings, _BYTES[len(columns) + len(maps)], *columns, *maps])


def _value(value: Any, strings: list[bytes]) -> tuple[int, bytes]:
    if type(value) is int:
        return 0, _WIDE(0, 8, value << 1 ^ value >> 63)
    if type(value) is bool:
        return 1, _SMALL[value]
    strings.append(value.encode())
    return 2, _SMALL[len(strings) - 1]


def _id(id: str) -> bytes:
    text = str.encode(id)
    return b"\0\0%b%b" % (_SMALL[len(text)], text)

"""Encodes lines of a log as the strings and columns of one block. docs/column-logs.md has the bytes."""

from __future__ import annotations

import re
import struct
from collections import defaultdict
from decimal import Decimal
from itertools import chain
from operator import sub
from typing import Any, Sequence

Line = dict[str, Any]
Column = tuple[list[int], list[Any]]  # Owners, and their entries.

TS, ANY_TS, LABEL, META, SEND, RECV, RECV_AGAIN, FIELD, VARIABLE, MAP = range(10)
TYPES = {int: 0, bool: 1, str: 2}
UNTYPED = 3
CLEAR, DECLARE = 4, 5

_MASK = 2**64 - 1
_NUMBER = re.compile(r"0|[1-9][0-9]{0,17}")
_RANDOM_ID = re.compile(r"[0-9a-fA-F-]{16,}")
_FIXED_POINT = re.compile(r"-?[0-9]{1,18}(\.[0-9]{1,18})?")


def varint(number: int) -> bytes:
    if number < 1 << 21:
        if number >= 1 << 14:
            return b"%c%c%c" % (number & 127 | 128, number >> 7 & 127 | 128, number >> 14)
        return b"%c%c" % (number & 127 | 128, number >> 7) if number > 127 else b"%c" % number
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    out.append(number)
    return bytes(out)


def encode(lines: Sequence[Line]) -> bytes:
    """Takes events, or else one "init". Raises TypeError if they give a name two types."""
    columns = _columns_of(lines)
    strings = _Strings()
    parts = []
    for (kind, name), (owners, entries) in sorted(columns.items()):
        type_, lanes = _lanes(kind, name, entries, strings)
        parts += [bytes((kind, type_)), varint(strings[name]) if kind >= FIELD else b"", varint(len(owners))]
        parts += [_plain(list(map(sub, owners, chain((0,), owners)))), lanes]
    return b"".join([varint(len(strings)), _texts(list(strings)), varint(len(columns)), *parts])


class _Strings(dict[str, int]):
    def __missing__(self, text: str) -> int:
        self[text] = len(self)
        return self[text]


def _columns_of(lines: Sequence[Line]) -> dict[tuple[int, str], Column]:
    """Goes through the lines once for each key, since a comprehension costs a fraction of a call for each entry."""
    first = 0 if lines and "init" in lines[0] else 1
    parts = {key: _having(key, lines, first) for key in ("ts", "label", "send", "recv", "recv_again", "set" if first else "init")}
    sends = _flattened(parts["send"])
    columns = {
        (LABEL, ""): parts["label"],
        (SEND, ""): sends,
        (RECV, ""): _flattened(parts["recv"]),
        (RECV_AGAIN, ""): _flattened(parts["recv_again"]),
        **_times(parts["ts"]),
    }
    for name, column in _by_name(_having("data", sends[1], 1)).items():
        columns[FIELD, name] = column
    for name, (owners, values) in _by_name(parts["set" if first else "init"]).items():
        types = set(map(type, values))
        if dict not in types:
            columns[VARIABLE, name] = owners, values
        elif len(types) == 1:
            columns[MAP, name] = _flattened((owners, [patch.items() or [None] for patch in values]))
        else:
            raise TypeError(f"{name} has values of two types")
    return {key: column for key, column in columns.items() if column[0]}


def _having(key: str, objects: Sequence[Line], first: int) -> Column:
    owners = [owner for owner, it in enumerate(objects, first) if key in it]
    return owners, [it[key] for it in objects if key in it] if owners else []


def _flattened(column: Column) -> Column:
    owners, lists = column
    entries = list(chain.from_iterable(lists))
    if len(entries) == len(owners) and all(lists):
        return owners, entries
    return [owner for owner, some in zip(owners, lists) for _ in some], entries


def _by_name(column: Column) -> dict[str, Column]:
    columns: dict[str, Column] = defaultdict(lambda: ([], []))
    for owner, values in zip(*column):
        for name, value in values.items():
            owners, entries = columns[name]
            owners.append(owner)
            entries.append(value)
    return columns


def _times(column: Column) -> dict[tuple[int, str], Column]:
    owners, times = column
    if set(map(type, times)) == {int} and -(2**63) <= min(times) and max(times) < 2**63:
        return {(TS, ""): column}
    columns: dict[tuple[int, str], Column] = {(TS, ""): ([], []), (ANY_TS, ""): ([], [])}
    for owner, given in zip(owners, times):
        kind, time = (TS, given) if type(given) is int and -(2**63) <= given < 2**63 else _timestamp(given)
        columns[kind, ""][0].append(owner)
        columns[kind, ""][1].append(time)
    return columns


def _timestamp(time: Any) -> tuple[int, Any]:
    """A float has the digits that JSON would give it."""
    if isinstance(time, bool) or not isinstance(time, (int, float)) or time - time != 0:
        raise TypeError(f"the clock gave {time!r}, which is no finite number")
    text = float.__repr__(time) if isinstance(time, float) else int.__repr__(time)
    return (TS, Decimal(text)) if _FIXED_POINT.fullmatch(text) else (ANY_TS, text)


def _lanes(kind: int, name: str, entries: list[Any], strings: _Strings) -> tuple[int, bytes]:
    if kind == TS:
        places = max((-int(time.as_tuple().exponent) for time in entries if type(time) is Decimal), default=0)
        if not places:
            return 0, _delta(list(map(int, entries)))
        ratios = (time.as_integer_ratio() for time in entries)
        floors, fractions = zip(*(divmod(above * 10**places // below, 10**places) for above, below in ratios))
        return places, _delta(floors) + _plain(fractions)
    if kind == ANY_TS:
        return 0, _texts(entries)
    if kind == LABEL:
        return 0, _plain([strings[label] for label in entries])
    if kind == SEND:
        return 0, _ids([it["id"] for it in entries], strings) + _plain([strings[it["to"]] for it in entries])
    if kind in (RECV, RECV_AGAIN):
        return 0, _ids(entries, strings)
    return _patches(name, entries, strings) if kind == MAP else _values(name, entries, strings)


def _values(name: str, values: list[Any], strings: _Strings) -> tuple[int, bytes]:
    types = set(map(type, values))
    if len(types) > 1:
        raise TypeError(f"{name} has values of two types")
    if int in types:
        return TYPES[int], _delta(values)
    if str in types:
        return TYPES[str], _plain([strings[value] for value in values])
    return TYPES[bool] if values else UNTYPED, _plain(values)


def _patches(name: str, patches: list[Any], strings: _Strings) -> tuple[int, bytes]:
    operations, integers, others, values = [], [], [], []
    for patch in patches:
        if patch is None:
            operations.append(DECLARE)
            continue
        key, value = patch
        if _NUMBER.fullmatch(key):
            integers.append(int(key))
            operations.append(0 + (value is None))
        else:
            others.append(strings[key])
            operations.append(2 + (value is None))
        if value is not None:
            values.append(value)
    type_, lane = _values(name, values, strings)
    return type_, _plain(operations) + _delta(integers) + _plain(others) + lane


def _ids(ids: list[str], strings: _Strings) -> bytes:
    forms, steps, whole = [], [], []
    counters: dict[str, int] = {}
    for id in ids:
        prefix = id.rstrip("0123456789")
        digits = id[len(prefix):]
        if 0 < len(digits) <= 18 and (digits[0] != "0" or digits == "0") and not (len(id) >= 16 and _RANDOM_ID.fullmatch(id)):
            counter = int(digits)
            step = counter - counters.get(prefix, 0)
            counters[prefix] = counter
            forms.append(1 + strings[prefix])
            steps.append(step << 1 ^ step >> 63)
        else:
            forms.append(0)
            whole.append(id)
    return _plain(forms) + _plain(steps) + _texts(whole)


def _texts(texts: list[str]) -> bytes:
    encoded = list(map(str.encode, texts))
    return _plain(list(map(len, encoded))) + b"".join(encoded)


def _plain(values: Sequence[int]) -> bytes:
    if not values:
        return b""
    least = min(values)
    return _lane(least, [value - least for value in values] if least else values)


def _delta(values: Sequence[int]) -> bytes:
    if not values:
        return b""
    steps = list(map(sub, values, chain(values[:1], values)))
    if min(steps) >= 0 and max(steps) < 2**63:
        return _lane(values[0], [step + step for step in steps])
    return _lane(values[0], [(step << 1 ^ -(step >> 63 & 1)) & _MASK for step in steps])


def _lane(start: int, offsets: Sequence[int]) -> bytes:
    width = (max(offsets).bit_length() + 7) // 8
    words = struct.pack(f"<{len(offsets)}Q", *offsets)
    return b"".join([varint(start << 1 ^ start >> 63), bytes((width,)), *(words[plane::8] for plane in range(width))])

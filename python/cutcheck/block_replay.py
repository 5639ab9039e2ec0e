"""Reads from a block what a writer must know to go on. It trusts the block, whose checksum was right."""

from __future__ import annotations

from itertools import accumulate
from typing import Any, Iterator

from .block_encoder import ANY_TS, CLEAR, DECLARE, FIELD, MAP, META, RECV, RECV_AGAIN, SEND, TS, VARIABLE, Line


class Block:
    def __init__(self, body: bytes) -> None:
        self._body = body
        self._at = 0
        self._strings: list[str] = []
        self.flags = self._varint()
        before = self._varint()
        self.events = self._varint()
        self.events_after = before + self.events

    def changes(self) -> Iterator[Line]:
        """Its receipts and changes of state, as parts of lines. Those of one variable are in order."""
        self._strings = self._texts(self._varint())
        for _ in range(self._varint()):
            kind, type_ = self._take(2)
            name = self._strings[self._varint()] if FIELD <= kind <= MAP else ""
            count = self._varint()
            self._plain(count)
            if kind == RECV:
                yield {"recv": self._ids(count)}
            elif kind == VARIABLE:
                yield {"set": {name: self._values(count, type_)[-1]}}
            elif kind == MAP:
                yield from ({"set": {name: patch}} for patch in self._patches(count, type_))
            else:
                self._skip(kind, type_, count)

    def _skip(self, kind: int, type_: int, count: int) -> None:
        if kind in (ANY_TS, META):
            self._texts(count)
        elif kind in (SEND, RECV_AGAIN):
            self._ids(count)
        else:
            self._lane(count)
        if kind == SEND or (kind == TS and type_):
            self._lane(count)

    def _patches(self, count: int, type_: int) -> Iterator[dict[str, Any] | None]:
        operations = self._plain(count)
        integers = map(str, self._values(operations.count(0) + operations.count(1), 0))
        others = iter(self._values(operations.count(2) + operations.count(3), 2))
        values = iter(self._values(operations.count(0) + operations.count(2), type_))
        for operation in operations:
            if operation in (CLEAR, DECLARE):
                yield None if operation == CLEAR else {}
            else:
                yield {next(integers if operation < 2 else others): None if operation % 2 else next(values)}

    def _values(self, count: int, type_: int) -> list[Any]:
        if type_ == 0:
            start, steps = self._lane(count)
            return [(start + total + 2**63) % 2**64 - 2**63 for total in accumulate(map(_unzigzag, steps))]
        return [bool(number) if type_ == 1 else self._strings[number] for number in self._plain(count)]

    def _ids(self, count: int) -> list[str]:
        forms = self._plain(count)
        steps = map(_unzigzag, self._plain(count - forms.count(0)))
        whole = iter(self._texts(forms.count(0)))
        counters = dict.fromkeys(forms, 0)
        ids = []
        for form in forms:
            counters[form] += next(steps) if form else 0
            ids.append(f"{self._strings[form - 1]}{counters[form]}" if form else next(whole))
        return ids

    def _texts(self, count: int) -> list[str]:
        return [self._take(length).decode(errors="surrogatepass") for length in self._plain(count)]

    def _plain(self, count: int) -> list[int]:
        start, offsets = self._lane(count)
        return [(start + offset) % 2**64 for offset in offsets]

    def _lane(self, count: int) -> tuple[int, list[int]]:
        if not count:
            return 0, []
        start = _unzigzag(self._varint())
        planes = self._take(count * self._varint())
        return start, [int.from_bytes(planes[index::count], "little") for index in range(count)]

    def _varint(self) -> int:
        number = shift = 0
        while True:
            byte = self._body[self._at]
            self._at += 1
            number |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return number

    def _take(self, count: int) -> bytes:
        self._at += count
        return self._body[self._at - count:self._at]


def _unzigzag(number: int) -> int:
    return number >> 1 ^ -(number & 1)

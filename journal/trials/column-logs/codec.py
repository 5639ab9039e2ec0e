"""Encodes and decodes column logs as ../../column-logs.md specifies them, to try the text. Slow, and no part of the product.

An event is a dict as json.loads gives it, but that `ts` and `meta` are their JSON text. The rules that need other logs or blocks, such as one
type for a name, are left out.
"""
import json
import re
import struct
import zlib
from decimal import Decimal
from fractions import Fraction
from itertools import accumulate

MAGIC = b"\x89CUT\r\n\x00"
INIT, END, OPEN = 1, 2, 4
TS, TS_TEXT, LABEL, META, SEND, RECV, AGAIN, FIELD, VARIABLE, MAP, BLANKS = range(11)
INTEGER, BOOLEAN, STRING, NONE = range(4)
PUT, REMOVE, PUT_TEXT, REMOVE_TEXT, NULL, EMPTY = range(6)
KEYS = {LABEL: "label", META: "meta", TS: "ts", TS_TEXT: "ts", RECV: "recv", AGAIN: "recv_again", BLANKS: "blanks"}
MASK, MOST_WEIGHT = 2**64 - 1, 8 << 20
NUMBER = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?")


class Rejected(Exception):
    pass


def require(holds: object, why: str) -> None:
    if not holds:
        raise Rejected(why)


def signed(n: int) -> int:
    return (n + 2**63 & MASK) - 2**63


def zigzag(n: int) -> int:
    return (signed(n) << 1 ^ signed(n) >> 63) & MASK


def unzigzag(n: int) -> int:
    return n >> 1 ^ -(n & 1)


def varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def planes(start: int, numbers: list[int]) -> bytes:
    width = (max(numbers).bit_length() + 7) // 8
    return varint(zigzag(start)) + bytes([width]) + b"".join(bytes(n >> 8 * i & 255 for n in numbers) for i in range(width))


def plain(values: list[int]) -> bytes:
    least = min(values, default=0)
    return planes(least, [v - least for v in values]) if values else b""


def delta(values: list[int]) -> bytes:
    return planes(values[0], [zigzag(b - a) for a, b in zip([values[0], *values], values)]) if values else b""


def texts(values: list[str]) -> bytes:
    encoded = [v.encode("utf-8", "surrogatepass") for v in values]
    return plain([len(e) for e in encoded]) + b"".join(encoded)


def type_of(value: object) -> int:
    return BOOLEAN if isinstance(value, bool) else INTEGER if isinstance(value, int) else STRING


def is_integer(key: str) -> bool:
    return bool(re.fullmatch(r"0|-?[1-9][0-9]{0,18}", key)) and signed(int(key)) == int(key)


def entries_of(init: dict | None, events: list[dict]) -> dict[tuple[int, str], list[tuple]]:
    columns: dict[tuple[int, str], list[tuple]] = {}

    def add(kind: int, name: str, *entry: object) -> None:
        columns.setdefault((kind, name), []).append(entry)

    message = 0
    for owner, event in enumerate([{"set": init or {}}, *events]):
        if "ts" in event:
            value = Fraction(Decimal(event["ts"])) if abs(Decimal(event["ts"]).adjusted()) < 40 else None
            fits = value is not None and (value * 10**18).denominator == 1 and -2**63 <= value < 2**63
            add(TS if fits else TS_TEXT, "", owner, value if fits else event["ts"])
        for kind in (LABEL, META, BLANKS):
            if KEYS[kind] in event:
                add(kind, "", owner, event[KEYS[kind]])
        for kind in (RECV, AGAIN):
            for received in event.get(KEYS[kind], []):
                add(kind, "", owner, received)
        for sent in event.get("send", []):
            message += 1
            add(SEND, "", owner, sent["id"], sent["to"])
            for name, value in sent.get("data", {}).items():
                add(FIELD, name, message, value)
        for name, value in event.get("set", {}).items():
            if value is None or value == {}:
                add(MAP, name, owner, NULL if value is None else EMPTY, "", None)
            elif isinstance(value, dict):
                for key, put in value.items():
                    add(MAP, name, owner, (PUT if is_integer(key) else PUT_TEXT) + (put is None), key, put)
            else:
                add(VARIABLE, name, owner, value)
    return columns


def body_of(flags: int, before: int, init: dict | None, events: list[dict]) -> bytes:
    strings: dict[str, int] = {}

    def index(text: str) -> int:
        return strings.setdefault(text, len(strings))

    def values(type_: int, items: list) -> bytes:
        return delta(items) if type_ == INTEGER else plain([index(v) if type_ == STRING else int(v) for v in items])

    def ids(items: list[str]) -> bytes:
        prefixes, steps, whole, last = [], [], [], {}
        for item in items:
            match = re.fullmatch(r"(|.*[^0-9])(0|[1-9][0-9]{0,17})", item, re.S) if len(item) < 32 else None
            prefixes.append(1 + index(match[1]) if match else 0)
            if match:
                steps.append(zigzag(int(match[2]) - last.get(prefixes[-1], 0)))
                last[prefixes[-1]] = int(match[2])
            else:
                whole.append(item)
        return plain(prefixes) + plain(steps) + texts(whole)

    out = []
    for (kind, name), entries in sorted(entries_of(init, events).items()):
        owners, first, *rest = map(list, zip(*entries))
        type_ = 0
        if kind == TS:
            type_ = next(n for n in range(19) if all((v * 10**n).denominator == 1 for v in first))
            lanes = delta([v // 1 for v in first]) + (plain([int(v % 1 * 10**type_) for v in first]) if type_ else b"")
        elif kind in (TS_TEXT, META):
            lanes = texts(first)
        elif kind == LABEL:
            lanes = values(STRING, first)
        elif kind == BLANKS:
            lanes = plain(first)
        elif kind in (SEND, RECV, AGAIN):
            lanes = ids(first) + (values(STRING, rest[0]) if kind == SEND else b"")
        elif kind == MAP:
            puts = [v for v in rest[1] if v is not None]
            type_ = type_of(puts[0]) if puts else NONE
            lanes = (plain(first) + delta([int(k) for op, k in zip(first, rest[0]) if op < PUT_TEXT])
                     + values(STRING, [k for op, k in zip(first, rest[0]) if op in (PUT_TEXT, REMOVE_TEXT)]) + values(type_, puts))
        else:
            type_ = type_of(first[0])
            lanes = values(type_, first)
        named = varint(index(name)) if kind in (FIELD, VARIABLE, MAP) else b""
        out.append(bytes([kind, type_]) + named + varint(len(owners)) + plain([b - a for a, b in zip([0, *owners], owners)]) + lanes)
    return bytes([flags]) + varint(before) + varint(len(events)) + varint(len(strings)) + texts(list(strings)) + varint(len(out)) + b"".join(out)


def file_of(bodies: list[bytes]) -> bytes:
    out = MAGIC + bytes([1, 0])
    crc = zlib.crc32(out)
    for body in bodies:
        length = struct.pack("<I", len(body))
        crc = zlib.crc32(length + body, crc)
        out += length + struct.pack("<I", crc) + body
    return out


def bodies_of(init: dict | None, events: list[dict], ends: bool, events_a_block: int) -> list[bytes]:
    starts = range(0, max(1, len(events)), events_a_block)
    return [body_of(INIT * (at == 0 and init is not None) | END * (ends and at == starts[-1]), at, None if at else init, events[at:at + events_a_block])
            for at in starts]


class Body:
    def __init__(self, data: bytes) -> None:
        self.data, self.at, self.weight = data, 0, len(data)
        self.strings: list[str] = []

    def take(self, count: int) -> bytes:
        require(count <= len(self.data) - self.at, "malformed: beyond the body")
        self.at += count
        return self.data[self.at - count:self.at]

    def varint(self) -> int:
        n = 0
        for shift in range(0, 70, 7):
            byte = self.take(1)[0]
            n |= (byte & 127) << shift
            if byte < 128:
                require(n <= MASK and (byte or not shift), "malformed: varint")
                return n
        raise Rejected("malformed: varint")

    def count(self) -> int:
        count = self.varint()
        self.weight += count
        require(self.weight <= MOST_WEIGHT, "too_large")
        return count

    def lane(self, count: int, is_delta: bool = False) -> list[int]:
        if not count:
            return []
        start, width = unzigzag(self.varint()), self.take(1)[0]
        require(width <= 8, "malformed: width")
        data = self.take(width * count)
        numbers = [int.from_bytes(data[i::count], "little") for i in range(count)]
        return [signed(start + n) for n in (accumulate(map(unzigzag, numbers)) if is_delta else numbers)]

    def ranged(self, count: int, least: int, most: int) -> list[int]:
        values = self.lane(count)
        require(all(least <= v <= most for v in values), "malformed: out of range")
        return values

    def texts(self, count: int) -> list[str]:
        try:
            values = [self.take(n).decode("utf-8", "surrogatepass") for n in self.ranged(count, 0, len(self.data))]
        except UnicodeDecodeError:
            raise Rejected("malformed: not WTF-8") from None
        require(not any(re.search("[\ud800-\udbff][\udc00-\udfff]", v) for v in values), "malformed: a pair in halves")
        return values

    def values(self, type_: int, count: int) -> list:
        if type_ == INTEGER:
            return self.lane(count, True)
        return [self.strings[i] for i in self.ranged(count, 0, len(self.strings) - 1)] if type_ == STRING else list(map(bool, self.ranged(count, 0, 1)))

    def ids(self, count: int) -> list[str]:
        prefixes = self.ranged(count, 0, len(self.strings))
        steps, whole, last, out = iter(self.lane(count - prefixes.count(0))), iter(self.texts(prefixes.count(0))), {}, []
        for prefix in prefixes:
            if prefix:
                last[prefix] = signed(last.get(prefix, 0) + unzigzag(next(steps) & MASK))
                require(0 <= last[prefix] < 10**18 and not re.search(r"[0-9]\Z", self.strings[prefix - 1]), "malformed: split")
            out.append(self.strings[prefix - 1] + str(last[prefix]) if prefix else next(whole))
        require(all(out), "malformed: an empty id")
        return out

    def single_values(self, kind: int, type_: int, count: int) -> list:
        if kind == TS:
            floors, fractions = self.lane(count, True), self.ranged(count, 0, 10**type_ - 1) if type_ else [0] * count
            return [f"{floor * 10**type_ + fraction}e-{type_}" for floor, fraction in zip(floors, fractions)]
        if kind in (LABEL, BLANKS):
            return self.values(STRING, count) if kind == LABEL else self.ranged(count, 1, 2**32 - 1)
        values = self.texts(count)
        for text in values:
            require(NUMBER.fullmatch(text) if kind == TS_TEXT else is_json(text), "malformed: JSON text")
        return values

    def patches(self, type_: int, name: str, owners: list[int], events: list[dict]) -> None:
        ops = self.ranged(len(owners), 0, EMPTY)
        numbers, keys = iter(self.lane(sum(op < PUT_TEXT for op in ops), True)), iter(self.values(STRING, ops.count(PUT_TEXT) + ops.count(REMOVE_TEXT)))
        put_count = ops.count(PUT) + ops.count(PUT_TEXT)
        require((type_ == NONE) == (put_count == 0), "malformed: type")
        puts = iter(self.values(type_, put_count))
        for owner, op in zip(owners, ops):
            values = events[owner].setdefault("set", {})
            require(name not in values or op < NULL and values[name], "malformed: null or {} is not alone")
            if op >= NULL:
                values[name] = None if op == NULL else {}
                continue
            key = str(next(numbers)) if op < PUT_TEXT else next(keys)
            require(key not in values.setdefault(name, {}), "malformed: a repeated key")
            values[name][key] = next(puts) if op in (PUT, PUT_TEXT) else None

    def events(self, has_init: bool) -> list[dict]:
        """The first stands for init."""
        events: list[dict] = [{} for _ in range(self.count() + 1)]
        self.strings = self.texts(self.count())
        messages, seen, last_kind = [{}], set(), 0
        for _ in range(self.count()):
            kind, type_ = self.take(2)
            require(last_kind <= kind <= BLANKS and type_ <= {TS: 18, FIELD: STRING, VARIABLE: STRING, MAP: NONE}.get(kind, 0), "malformed: kind")
            last_kind, name = kind, ""
            if kind in (FIELD, VARIABLE, MAP):
                index = self.varint()
                require(index < len(self.strings), "malformed: name")
                name = self.strings[index]
            identity = (VARIABLE if kind == MAP else kind, name)
            require(identity not in seen, "malformed: a repeated column")
            seen.add(identity)
            count = self.count()
            gaps = self.ranged(count, 0, MOST_WEIGHT)
            owners = list(accumulate(gaps))
            require(count and owners[-1] < len(messages if kind == FIELD else events), "malformed: owner")
            require(owners[0] or has_init and kind in (VARIABLE, MAP), "malformed: owner 0")
            require(kind in (SEND, RECV, AGAIN, MAP) or all(gaps[1:]), "malformed: a repeated owner")
            if kind == SEND:
                for owner, sent, to in zip(owners, self.ids(count), self.values(STRING, count)):
                    messages.append({"id": sent, "to": to})
                    events[owner].setdefault("send", []).append(messages[-1])
            elif kind in (RECV, AGAIN):
                for owner, received in zip(owners, self.ids(count)):
                    events[owner].setdefault(KEYS[kind], []).append(received)
            elif kind in (FIELD, VARIABLE):
                for owner, value in zip(owners, self.values(type_, count)):
                    (messages[owner].setdefault("data", {}) if kind == FIELD else events[owner].setdefault("set", {}))[name] = value
            elif kind == MAP:
                self.patches(type_, name, owners, events)
            else:
                for owner, value in zip(owners, self.single_values(kind, type_, count)):
                    require(KEYS[kind] not in events[owner], "malformed: two ts")
                    events[owner][KEYS[kind]] = value
        require(self.at == len(self.data), "malformed: bytes after the last column")
        return events


def is_json(text: str) -> bool:
    try:
        json.loads(text, parse_constant=int)
    except ValueError:
        return False
    return not re.search("[\n\ud800-\udfff]", text)


def decode(data: bytes) -> tuple[dict | None, list[dict], bool]:
    require(len(data) >= 9, "truncated")
    require(data[:8] == MAGIC + b"\1" and data[8] <= 3, "malformed: header")
    crc, at, flags, init, events = zlib.crc32(data[:9]), 9, OPEN, None, []
    while at < len(data):
        require(not flags & END, "malformed: bytes after the end")
        require(at + 8 <= len(data), "truncated")
        length, wanted = struct.unpack_from("<II", data, at)
        require(at + 8 + length <= len(data), "truncated")
        body = Body(data[at + 8:at + 8 + length])
        crc = zlib.crc32(data[at:at + 4] + body.data, crc)
        require(crc == wanted, "malformed: checksum")
        flags = body.take(1)[0]
        require(flags < END + OPEN and (at == 9 or not flags & INIT), "malformed: flags")
        require(body.varint() == len(events), "sequence_gap")
        first, *rest = body.events(bool(flags & INIT))
        init = first.get("set", {}) if flags & INIT else init
        events += rest
        at += 8 + length
    require(not flags & OPEN, "truncated")
    return init, events, bool(flags & END)

"""try_codec.py [LOG.jsonl.zst ...]: round trips and damage on random logs; then the sizes of the given ones, with zstd -1."""
import collections
import json
import random
import subprocess
import sys
from decimal import Decimal

from codec import Rejected, bodies_of, decode, file_of

TEXTS = ["", "a", "7", "07", "-0", "-7", "é", "😀", "\ud800", "\udc00x", "a\n", "9223372036854775808", "-9223372036854775808"]
IDS = ["m0", "m1", "m007", "17", "n1:17", "n1:", "m" + "9" * 18, "m" + "9" * 19, "\ud8001", "123e4567-e89b-42d3-a456-426614174000"]
TS = ["0", "-0.5", "1.50", "1e3", "1799020800.123456", "-9223372036854775808", "9223372036854775807.999999999999999999", "9223372036854775808", "1e-19", "1e999999"]
VALUES = {"i": [0, 1, -1, 300, 2**63 - 1, -2**63], "b": [False, True], "s": TEXTS}


def random_log(rng):
    def some(items):
        return rng.sample(items, rng.randint(1, 3))

    def scalars():
        return {name: rng.choice(VALUES[name]) for name in some(list(VALUES))}

    def state():
        patch = {key: rng.choice([None, *VALUES[kind]]) for key in some(TEXTS)}
        return scalars() | {"map": rng.choice([None, {}, patch, patch])}

    def event():
        sends = [{"id": sent, "to": "n"} | rng.choice([{}, {"data": scalars()}]) for sent in some(IDS)]
        every = {"ts": rng.choice(TS), "label": rng.choice(TEXTS), "meta": json.dumps([rng.choice(TEXTS), {"a": 1.5}]), "blanks": rng.randint(1, 3),
                 "recv": some(IDS), "recv_again": some(IDS), "send": sends, "set": state()}
        return {key: value for key, value in every.items() if rng.random() < 0.5}

    kind = rng.choice("ibs")
    return rng.choice([None, {}, state()]), [event() for _ in range(rng.randrange(8))], rng.random() < 0.5


def meaning(log):
    init, events, ends = log
    return json.dumps([init, [event | {"ts": 0} for event in events], ends], sort_keys=True), [Decimal(e["ts"]) if "ts" in e else None for e in events]


def outcome(data):
    try:
        return decode(data)
    except Rejected:
        return None


counts = collections.Counter()
for seed in range(2000):
    rng = random.Random(seed)
    log = random_log(rng)
    events_a_block = rng.randint(1, 8)
    bodies = bodies_of(*log, events_a_block)
    data = file_of(bodies)
    assert meaning(decode(data)) == meaning(log), seed
    counts["round trips"] += 1
    for bit in range(8 * len(data) if seed < 20 else 0):
        assert outcome(data[:bit // 8] + bytes([data[bit // 8] ^ 1 << bit % 8]) + data[bit // 8 + 1:]) is None, seed
        counts["flipped bits"] += 1
    for length in range(len(data) if seed < 20 else 0):
        shorter = outcome(data[:length])
        assert shorter is None or not shorter[2] and data[:length] in [file_of(bodies[:n]) for n in range(1, len(bodies))], seed
        counts["cuts"] += 1
    for _ in range(10):
        body = bytearray(bodies[0])
        body[rng.randrange(len(body))] = rng.choice([0, 1, 2, rng.randrange(256)])
        other = outcome(file_of([bytes(body), *bodies[1:]]))
        assert other is None or meaning(decode(file_of(bodies_of(*other, events_a_block)))) == meaning(other), seed
        counts["changed under a right CRC, " + ("rejected" if other is None else "read")] += 1
print(dict(counts))

sizes = collections.Counter()
for path in sys.argv[1:]:
    text = subprocess.run(["zstd", "-dc", path], capture_output=True, check=True).stdout
    lines = [json.loads(line) for line in text.splitlines()]
    events = [{k: json.dumps(v) if k in ("ts", "meta") else v for k, v in line.items() if k != "seq" and v not in ([], {})} for line in lines[1:-1]]
    log = lines[0]["init"], events, True
    data = file_of(bodies_of(*log, 16384))
    assert meaning(decode(data)) == meaning(log), path
    packed = subprocess.run(["zstd", "-1c"], input=data, capture_output=True, check=True).stdout
    sizes.update({"events": len(events), "jsonl": len(text), "jsonl.zst": len(open(path, "rb").read()), "cut": len(data), "cut.zst": len(packed)})
print(dict(sizes))

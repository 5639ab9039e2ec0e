#!/usr/bin/env python3
"""Writes a run of payments in which news travels badly, the hard case for sums.

  topologies.py {islands,ring,pipeline,couples,even} DIR [EVENTS]
"""
import heapq, json, pathlib, random, sys

SIZE = 256
PEERS = {
    "islands": lambda node: random.randrange(SIZE // 4) * 4 + node % 4,
    "ring": lambda node: (node + random.choice((-1, 1))) % SIZE,
    "pipeline": lambda node: min(SIZE - 1, node + random.randint(1, 3)),
    "couples": lambda node: node ^ 1,
    "even": lambda node: random.randrange(SIZE),
}

peer_of, out = PEERS[sys.argv[1]], pathlib.Path(sys.argv[2])
random.seed(1)
logs, wire = [[] for _ in range(SIZE)], []
for now in range(int(sys.argv[3]) if len(sys.argv) > 3 else 2_000_000):
    if wire and wire[0][0] <= now:
        _, message, node = heapq.heappop(wire)
        event = {"recv": [message]}
    else:
        node = random.randrange(SIZE)
        peer = peer_of(node)
        heapq.heappush(wire, (now + random.expovariate(1 / SIZE), f"m{now}", peer))
        event = {"send": [{"id": f"m{now}", "to": f"n{peer}", "data": {"credits": random.randint(1, 100)}}]}
    logs[node].append(json.dumps(event) + "\n")
out.mkdir(parents=True)
for node, lines in enumerate(logs):
    (out / f"n{node}.jsonl").write_text("".join(lines) + f'{{"end":{len(lines)}}}\n')

#!/usr/bin/env python3
"""appends.py TRANSACTIONS SEED > history.edn: a strictly serializable list-append history of ten clients."""

import random
import sys

count, rng = int(sys.argv[1]), random.Random(int(sys.argv[2]))
now, calls = [0] * 10, []
for number in range(count):
    client = number % 10
    began = now[client] + rng.randint(1, 200)
    now[client] = began + 2 + rng.randint(0, 2000)
    calls.append((rng.uniform(began + 0.1, now[client] - 0.1), client, began, now[client]))
lists: dict[int, list[int]] = {key: [] for key in range(10)}
active, entries = list(lists), []
for _, client, began, ended in sorted(calls):
    asked, done = [], []
    for _ in range(rng.randint(1, 4)):
        slot = min(9, int(rng.expovariate(0.4)))
        key = active[slot]
        if rng.random() < 0.5:
            asked.append(f"[:r {key} nil]")
            done.append(f"[:r {key} {lists[key]}]")
            continue
        lists[key].append(len(lists[key]) + 1)
        asked.append(f"[:append {key} {len(lists[key])}]")
        done.append(asked[-1])
        if len(lists[key]) == 32:
            active[slot] = len(lists)
            lists[len(lists)] = []
    for time, kind, steps in (began, "invoke", asked), (ended, "ok", done):
        entries.append((time, kind, f"{{:type :{kind}, :f :txn, :value [{' '.join(steps)}], :process {client}}}\n"))
sys.stdout.writelines(line for _, _, line in sorted(entries))

"""A run small enough to visit every cut of, with suites that use section 9 of the contract."""
import itertools
import json
import random

import witness

PROCESSES, EVENTS = 3, 8
TOTAL, WIRE = "sum(p.x for p in procs)", "sum(m.credits for m in inflight)"

PLAIN_SUITE = f"""
[most]
query = 'highest {TOTAL}'
[least]
query = 'lowest {TOTAL}'
[most_on_the_wire]
query = 'highest {WIRE}'
[reached]
query = 'possibly {WIRE} > 0'
expect = "sometimes"
[unreached]
query = 'possibly {WIRE} < 0'
expect = "sometimes"
"""

# The same questions, and so the same truth.
SUITE_AS_CODE = f"""
[params]
nothing = 0
everybody = "n*"
[define]
wire = '{WIRE}'
"share(p)" = 'p.x + nothing'
[most]
description = "All that the processes have."
owner = "audit"
query = 'highest sum(share(q) for q in procs(everybody))'
[most_on_the_wire]
query = 'highest wire'
[unreached]
query = 'possibly wire < nothing'
expect = "sometimes"
"""

# No other suite has a question of this name, on which a fault makes the tool fail.
UNLUCKY = "unlucky"
UNLUCKY_SUITE = PLAIN_SUITE.replace("[least]", f"[{UNLUCKY}]")


def run(seed):
    """The files of a run, with its truth: each question's status in `expected.json`, and each peak's value in `peaks.json`."""
    rng = random.Random(seed)
    names = [f"n{n}" for n in range(PROCESSES)]
    logs, inboxes = {name: [{"init": {"x": 0}}] for name in names}, {name: [] for name in names}
    for number, name in enumerate(rng.sample(names * EVENTS, PROCESSES * EVENTS)):
        event = {"set": {"x": rng.randint(-99, 99)}}
        if inboxes[name] and rng.random() < 0.7:
            event["recv"] = [inboxes[name].pop(0)]
        if not number or rng.random() < 0.5:
            to = rng.choice(names)
            event["send"] = [{"id": f"m{number}", "to": to, "data": {"credits": rng.randint(1, 99)}}]
            inboxes[to].append(f"m{number}")
        logs[name].append(event)
    logs = {name: "".join(json.dumps(line) + "\n" for line in [*log, {"end": EVENTS}]).encode() for name, log in logs.items()}

    lattice = witness.Run(logs)
    cuts = (dict(zip(names, counts)) for counts in itertools.product(range(EVENTS + 1), repeat=PROCESSES))
    totals, wires = zip(*(lattice.value(f"{TOTAL}, {WIRE}", cut) for cut in cuts if lattice.is_consistent(cut)))
    values = {"most": max(totals), "least": min(totals), UNLUCKY: min(totals), "most_on_the_wire": max(wires)}
    statuses = {**dict.fromkeys(values, "measured"), "reached": "held", "unreached": "never_held"}
    truth = {"expected.json": json.dumps(statuses).encode(), "peaks.json": json.dumps(values).encode()}
    return {**{f"{name}.jsonl": log for name, log in logs.items()}, **truth, "suite.toml": PLAIN_SUITE.encode()}


def unlucky_run(seed):
    return {**run(seed), "suite.toml": UNLUCKY_SUITE.encode()}

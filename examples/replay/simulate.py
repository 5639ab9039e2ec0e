#!/usr/bin/env python3
"""A seeded simulator of two transfers that take their locks in opposite orders.

  simulate.py OUT [--seed S]          picks each step at random
  simulate.py OUT --replay REPORT     follows the first witness.schedule of a report, for as long as it can

Each process is a generator that yields once for each event, and is deterministic given what it receives. A schedule says whose
turn it is, and that is all that a replay needs here, since each server has a single queue. Exits with 1 if the run deadlocks.
"""
import argparse, collections, itertools, json, pathlib, random, sys
from collections.abc import Generator
from typing import Any

Json = dict[str, Any]
Events = Generator[Json | None, None, None]
WAIT = None  # what a process yields while it has nothing to receive


class World:
    def __init__(self) -> None:
        self.inboxes: dict[str, collections.deque[Json]] = collections.defaultdict(collections.deque)
        self.ids = itertools.count(1)

    def send(self, to: str, **data: str) -> Json:
        message = {"id": f"m{next(self.ids)}", "to": to, "data": data}
        self.inboxes[to].append(message)
        return message

    def receive(self, name: str) -> Generator[None, None, Json]:
        while not self.inboxes[name]:
            yield WAIT
        return self.inboxes[name].popleft()


def client(world: World, name: str, locks: list[str]) -> Events:
    """It sends for its second lock once it has the first. Its patience is a timer, which any step may fire."""
    yield {"label": "request", "send": [world.send(locks[0], kind="lock", who=name)]}
    granted = yield from world.receive(name)
    yield {"label": "request", "recv": [granted["id"]], "send": [world.send(locks[1], kind="lock", who=name)]}
    yield {"label": "give up", "send": [world.send(lock, kind="unlock", who=name) for lock in locks]}


def server(world: World, name: str, state: Json) -> Events:
    while True:
        message = yield from world.receive(name)
        who, event = message["data"]["who"], {"recv": [message["id"]], "set": {}}
        if message["data"]["kind"] == "lock":
            state["queue"].append(who)
        elif who in state["queue"]:
            state["queue"].remove(who)
        holder = state["queue"][0] if state["queue"] else None
        if holder and holder != state["holder"]:
            event["send"] = [world.send(holder, kind="granted", who=holder)]
        event["label"] = "wait" if who in state["queue"][1:] else "grant" if "send" in event else "release"
        waits = {it: name if it in state["queue"][1:] else None for it in ("alice", "bob")}
        event["set"] = {"mode": {name: "exclusive"}, "holder": {name: holder}, "waits": waits}
        state["holder"] = holder
        yield event


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=pathlib.Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replay", type=pathlib.Path)
    options = parser.parse_args()
    world, rng = World(), random.Random(options.seed)
    locks: dict[str, Json] = {name: {"queue": [], "holder": None} for name in ("checking", "savings")}
    processes = {name: server(world, name, state) for name, state in locks.items()}
    processes |= {"alice": client(world, "alice", ["checking", "savings"]), "bob": client(world, "bob", ["savings", "checking"])}
    turns = []
    if options.replay:
        witness = next(it["witness"] for it in json.loads(options.replay.read_text())["verdicts"] if "witness" in it)
        turns = [name for name, events in witness["schedule"] for _ in range(events)]
    logs: dict[str, list[Json]] = {name: [] for name in processes}
    deadlock = None
    for step in itertools.count(1):
        names = sorted(processes, key=lambda _: rng.random())
        wanted = turns[step - 1:step]
        name, event = next(((it, event) for it in wanted + names if (event := next(processes[it], WAIT))), ("", None))
        if not event:
            break
        logs[name].append(event | {"ts": step})
        queues = [state["queue"] for state in locks.values()]
        if len(queues[0]) == 2 and queues[0] == queues[1][::-1]:
            deadlock = deadlock or step
    options.out.mkdir()
    for name, events in logs.items():
        (options.out / f"{name}.jsonl").write_text("".join(json.dumps(it) + "\n" for it in events + [{"end": len(events)}]))
    print(f"alice and bob wait for each other after step {deadlock}" if deadlock else "no deadlock")
    return 1 if deadlock else 0


if __name__ == "__main__":
    sys.exit(main())

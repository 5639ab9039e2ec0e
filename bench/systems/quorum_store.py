#!/usr/bin/env python3
"""Simulates a leaderless key-value store, for the questions of quorum_store.toml.

  bench/systems/quorum_store.py OUT [--seed S] [--processes N] [--events E] [--bugs BUG...]

Each key has three replicas, and any node coordinates a request, which needs two of them. The greatest version wins.
A coordinator repairs the replicas that a read finds behind, and keeps a hint for each that missed a write.
A client's session never reads a version below one that it has seen. Key k lies in range k % 256 of the ring.
"""
from simulation import Process, main

BUGS = ["weak_quorum", "blind_repair", "dropped_hint", "no_session_check"]
RANGES = 256
KEYS = 100_000
REPLICA_TIMEOUT = 200
CLIENT_TIMEOUT = 400


class Request:
    """What a coordinator knows of one put or get."""

    def __init__(self, client, message):
        self.client, self.message = client, message
        self.replies, self.answered = {}, False


class Node(Process):
    def __init__(self, simulation, name, ranges):
        super().__init__(simulation, name, role="node", up=True, ranges=dict.fromkeys(ranges, True), hints_made=0, hints_delivered=0)
        self.data, self.open, self.seen, self.hints, self.suspects = {}, {}, set(), {}, set()
        self.hints_made, self.hints_delivered = 0, 0

    def forget(self):
        self.open, self.suspects = {}, set()
        self.set(open=None, suspects=None)

    def coordinate(self, client, message, kind, **data):
        if message["op"] in self.seen:
            return
        self.seen.add(message["op"])
        self.open[message["op"]] = Request(client, message)
        self.label("coordinate")
        self.patch("open", message["op"], message["key"])
        for replica in self.simulation.replicas[message["key"] % RANGES]:
            self.send(replica, kind, op=message["op"], key=message["key"], **data)
        self.after(REPLICA_TIMEOUT, self.close, message["op"])

    def on_put(self, client, message):
        self.coordinate(client, message, "write", version=message["version"], value=message["value"])

    def on_get(self, client, message):
        self.coordinate(client, message, "read")

    def note_reply(self, replica, reply):
        if replica in self.suspects:
            self.suspects.remove(replica)
            self.patch("suspects", replica.name, None)
        request = self.open.get(reply["op"])
        if request:
            # A read that arrives twice may be answered with two versions.
            request.replies[replica] = max(request.replies.get(replica, reply), reply, key=lambda r: r.get("version", 0))
        return request

    def answer(self, request, kind, **data):
        request.answered = True
        self.send(request.client, kind, op=request.message["op"], key=request.message["key"], **data)

    def on_write_ok(self, replica, reply):
        request = self.note_reply(replica, reply)
        if not request:
            return
        if not request.answered and (len(request.replies) >= 2 or self.simulation.bug_strikes("weak_quorum", 0.01)):
            if len(request.replies) < 2:
                self.simulation.violated.add("acked_without_quorum")
            self.answer(request, "put_ok", version=request.message["version"])
        if len(request.replies) == 3:
            self.close(reply["op"])

    def on_read_ok(self, replica, reply):
        request = self.note_reply(replica, reply)
        if not request:
            return
        newest = max(request.replies.values(), key=lambda r: r["version"])
        if not request.answered and len(request.replies) >= 2:
            if newest["version"] >= request.message["floor"] or self.simulation.bug_strikes("no_session_check", 1):
                self.answer(request, "get_ok", version=newest["version"], value=newest["value"])
        if len(request.replies) == 3:
            self.close(reply["op"])

    def close(self, op):
        request = self.open.pop(op, None)
        if not request:
            return
        self.patch("open", op, None)
        if not request.answered:
            self.answer(request, "failed")
        key = request.message["key"]
        for replica in self.simulation.replicas[key % RANGES]:
            if replica not in request.replies and replica is not self:
                self.suspects.add(replica)
                self.patch("suspects", replica.name, True)
                if request.message["kind"] == "put":
                    self.store_hint(replica, request.message)
        if request.message["kind"] == "get" and request.replies:
            newest = max(request.replies.values(), key=lambda r: r["version"])
            for replica, reply in request.replies.items():
                if reply["version"] < newest["version"]:
                    self.send(replica, "repair", op=op, key=key, version=newest["version"], value=newest["value"])

    def store_hint(self, replica, put):
        self.hints_made += 1
        hint = f"{self.name}:{self.hints_made}"
        self.hints[hint] = (replica, put)
        self.set(hints_made=self.hints_made)
        self.patch("hints", hint, replica.name)
        self.after(300, self.hand_off, hint)

    def hand_off(self, hint):
        if hint not in self.hints:
            return
        replica, put = self.hints[hint]
        if self.up and self.simulation.bug_strikes("dropped_hint", 0.005):
            self.simulation.violated.update(["hint_dropped", "hint_books_balance"])
            del self.hints[hint]
            self.patch("hints", hint, None)
        elif self.up:
            self.send(replica, "handoff", hint=hint, key=put["key"], version=put["version"], value=put["value"])
        self.after(300, self.hand_off, hint)

    def on_handoff_ok(self, replica, message):
        if self.hints.pop(message["hint"], None):
            self.hints_delivered += 1
            self.set(hints_delivered=self.hints_delivered)
            self.patch("hints", message["hint"], None)

    def read(self, key):
        return self.data.get(key, (0, ""))

    def apply(self, message, blindly=False):
        key, version = message["key"], message["version"]
        if blindly and version < self.read(key)[0]:
            self.simulation.violated.add("version_goes_back")
        elif version <= self.read(key)[0]:
            return
        self.data[key] = (version, message["value"])
        self.label("apply")
        self.set(last_key=key)
        self.patch("version", key, version)
        self.patch("value", key, message["value"])

    def on_write(self, coordinator, message):
        self.apply(message)
        self.send(coordinator, "write_ok", op=message["op"])

    def on_handoff(self, holder, message):
        self.apply(message)
        self.send(holder, "handoff_ok", hint=message["hint"])

    def on_repair(self, coordinator, message):
        self.apply(message, self.simulation.bug_strikes("blind_repair", 0.1))

    def on_read(self, coordinator, message):
        version, value = self.read(message["key"])
        self.send(coordinator, "read_ok", op=message["op"], version=version, value=value)


class Client(Process):
    def __init__(self, simulation, number):
        super().__init__(simulation, f"client-{number:03}", role="client", requests=0, succeeded=0, failed=0, waiting=False)
        self.number, self.op, self.key = number, None, 0
        self.counts = dict(requests=0, succeeded=0, failed=0)
        self.floors, self.last_read, self.last_version = {}, {}, 0
        self.after(self.random.uniform(0, 30), self.begin)

    def count(self, counter):
        self.counts[counter] += 1
        self.set(**{counter: self.counts[counter]})

    def begin(self):
        self.count("requests")
        self.op = f"{self.number}.{self.counts['requests']}"
        if self.random.random() < 0.7:
            self.key = self.simulation.skewed_index(KEYS)
        self.set(waiting=True, key=self.key, started=self.clock())
        nodes = self.simulation.replicas[self.key % RANGES] if self.random.random() < 0.5 else self.simulation.nodes
        coordinator, floor = self.random.choice(nodes), self.floors.get(self.key, 0)
        if self.random.random() < 0.4:
            self.last_version = max(self.clock(), max(floor, self.last_version) // 1000 + 1) * 1000 + self.number
            value = "deleted" if self.random.random() < 0.05 else "v" + self.op
            self.send(coordinator, "put", op=self.op, key=self.key, version=self.last_version, value=value)
        else:
            self.send(coordinator, "get", op=self.op, key=self.key, floor=floor)
        self.after(CLIENT_TIMEOUT, self.finish, self.op, "failed")

    def finish(self, op, outcome):
        if op != self.op:
            return False
        self.op = None
        self.label("done")
        self.count(outcome)
        self.set(waiting=False)
        if self.simulation.loaded():
            self.after(self.random.expovariate(1 / 30), self.begin)
        return True

    def on_failed(self, coordinator, message):
        self.finish(message["op"], "failed")

    def on_put_ok(self, coordinator, message):
        if self.finish(message["op"], "succeeded"):
            self.floors[self.key] = message["version"]

    def on_get_ok(self, coordinator, message):
        if self.finish(message["op"], "succeeded"):
            if message["version"] < self.last_read.get(self.key, 0):
                self.simulation.violated.add("monotonic_reads")
            self.last_read[self.key] = message["version"]
            self.floors[self.key] = max(self.floors.get(self.key, 0), message["version"])
            self.patch("last_read", self.key, message["version"])


def build(simulation):
    count = simulation.size // 2
    homes = [[(r + i) % count for i in range(3)] for r in range(RANGES)]
    simulation.nodes = [Node(simulation, f"node-{n:03}", [r for r in range(RANGES) if n in homes[r]]) for n in range(count)]
    simulation.replicas = [[simulation.nodes[n] for n in home] for home in homes]
    for number in range(simulation.size - count):
        Client(simulation, number)
    simulation.crash_now_and_then(simulation.nodes, 300)


if __name__ == "__main__":
    main(__file__, build, BUGS)

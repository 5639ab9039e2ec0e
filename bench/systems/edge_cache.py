#!/usr/bin/env python3
"""A content network with leased caches and a shared request quota, which edge_cache.toml asks about.

Clients read Zipf-hot objects through an edge of their region, and write to an object's origin. An origin leases objects to edges,
and finishes a write once every holder has dropped its copy, or its lease has run out. Edges spend a token a read, and buy them in blocks.
"""
import collections
import dataclasses
from typing import Any

from simulation import Process, Simulation, main

BUGS = ["keep_after_invalidate", "finish_early", "spend_twice"]
OBJECTS, REGIONS, CAPACITY, BLOCK = 4096, 4, 48, 40
LEASE, LEASE_MARGIN, TIMEOUT = 1200, 50, 300

Message = dict[str, Any]


def size_of(item: int) -> int:
    return 1 + item * 7 % 16


@dataclasses.dataclass
class Network:
    origins: list["Origin"] = dataclasses.field(default_factory=list)
    edges: list["Edge"] = dataclasses.field(default_factory=list)
    quotas: list["Quota"] = dataclasses.field(default_factory=list)
    calls: int = 0

    def origin_of(self, item: int) -> "Origin":
        return self.origins[item % len(self.origins)]


class Member(Process):
    """A process whose transport drops duplicates."""

    def deliver(self, sender: Process, message_id: str, data: Message, how: str) -> None:
        if how == "recv":
            super().deliver(sender, message_id, data, how)


class Quota(Member):
    def __init__(self, simulation: Simulation, region: int) -> None:
        super().__init__(simulation, f"quota-{region}", role="quota", region=region, issued=0)
        self.issued = 0

    def on_buy(self, edge: Process, message: Message) -> None:
        self.issued += BLOCK
        self.set(issued=self.issued)
        self.send(edge, "tokens", amount=BLOCK, region=message["region"])


class Origin(Member):
    def __init__(self, simulation: Simulation, number: int) -> None:
        super().__init__(simulation, f"origin-{number:03}", role="origin", version={}, leases={}, awaited={}, parked=0)
        self.version: dict[int, int] = collections.Counter()
        self.leases: dict[int, dict[Process, float]] = collections.defaultdict(dict)
        self.writers: dict[int, list[tuple[Process, int]]] = {}
        self.parked: dict[int, list[tuple[Process, Message]]] = collections.defaultdict(list)

    def show(self, item: int) -> None:
        self.patch("leases", item, len(self.leases[item]) or None)
        if item in self.writers:
            self.patch("awaited", item, len(self.leases[item]))

    def on_fetch(self, edge: Process, message: Message) -> None:
        item = message["item"]
        if item in self.writers:
            self.parked[item].append((edge, message))
            self.set(parked=sum(map(len, self.parked.values())))
            return
        self.leases[item][edge] = granted = self.simulation.now
        self.show(item)
        self.send(edge, "fill", item=item, version=self.version[item], size=size_of(item), fetch=message["fetch"])
        self.after(LEASE + LEASE_MARGIN, self.expire, item, edge, granted)

    def expire(self, item: int, edge: Process, granted: float) -> None:
        if self.leases[item].get(edge) == granted:
            self.label("lease expired")
            self.on_dropped(edge, {"item": item, "version": self.version[item]})

    def on_put(self, client: Process, message: Message) -> None:
        item = message["item"]
        if item not in self.writers:
            for edge in self.leases[item]:
                self.send(edge, "invalidate", item=item, version=self.version[item])
        self.writers.setdefault(item, []).append((client, message["call"]))
        self.finish_if_free(item)

    def on_dropped(self, edge: Process, message: Message) -> None:
        if message["version"] == self.version[message["item"]] and self.leases[message["item"]].pop(edge, None):
            self.finish_if_free(message["item"])

    def finish_if_free(self, item: int) -> None:
        self.show(item)
        if item in self.writers and (not self.leases[item] or self.simulation.bug_strikes("finish_early", 0.001)):
            self.version[item] += 1
            self.patch("version", item, self.version[item])
            self.patch("awaited", item, None)
            for client, call in self.writers.pop(item):
                self.send(client, "stored", item=item, version=self.version[item], call=call)
            for edge, message in self.parked.pop(item, []):
                self.on_fetch(edge, message)
            self.set(parked=sum(map(len, self.parked.values())))


class Edge(Member):
    def __init__(self, simulation: Simulation, network: Network, number: int) -> None:
        self.network, self.region = network, number % REGIONS
        super().__init__(simulation, f"edge-{number:03}", role="edge", region=self.region, up=True, cache={}, bytes=0, waiters={},
                         tokens=0, spent=0, burnt=0, buying=False, hits=0, misses=0)
        self.cache: dict[int, tuple[int, int]] = {}
        self.fetches: dict[int, tuple[int, float, list[tuple[Process, int]]]] = {}
        self.tokens = self.spent = self.burnt = self.hits = self.misses = 0
        self.bought_at = -TIMEOUT
        self.after(self.random.uniform(0, 5), self.buy)

    def buy(self) -> None:
        if self.tokens < BLOCK // 4 and self.simulation.now >= self.bought_at + TIMEOUT:
            self.bought_at = int(self.simulation.now)
            self.set(buying=True)
            self.send(self.network.quotas[self.region], "buy", region=self.region)

    def on_tokens(self, quota: Process, message: Message) -> None:
        self.tokens, self.bought_at = self.tokens + message["amount"], -TIMEOUT
        self.set(tokens=self.tokens, buying=False)

    def on_get(self, client: Process, message: Message) -> None:
        item = message["item"]
        self.buy()
        if not self.tokens:
            self.send(client, "throttled", item=item, call=message["call"])
            return
        self.tokens, self.spent = self.tokens - (not self.simulation.bug_strikes("spend_twice", 0.0001)), self.spent + 1
        self.set(tokens=self.tokens, spent=self.spent)
        if item in self.cache:
            self.hits += 1
            self.set(hits=self.hits)
            self.send(client, "content", item=item, version=self.cache[item][0], size=size_of(item), call=message["call"])
            return
        self.misses += 1
        if item not in self.fetches:
            self.fetches[item] = (self.misses, self.simulation.now, [])
            self.send(self.network.origin_of(item), "fetch", item=item, fetch=self.misses)
            self.after(TIMEOUT, self.give_up, item, self.misses)
        self.fetches[item][2].append((client, message["call"]))
        self.set(misses=self.misses)
        self.patch("waiters", item, len(self.fetches[item][2]))

    def give_up(self, item: int, fetch: int) -> None:
        if item in self.fetches and self.fetches[item][0] == fetch:
            del self.fetches[item]
            self.patch("waiters", item, None)

    def on_fill(self, origin: Process, message: Message) -> None:
        item = message["item"]
        if item not in self.fetches or self.fetches[item][0] != message["fetch"]:
            return
        fetch, asked, waiters = self.fetches[item]
        self.give_up(item, fetch)
        for client, call in waiters:
            self.send(client, "content", item=item, version=message["version"], size=message["size"], call=call)
        if len(self.cache) == CAPACITY:
            self.evict(next(iter(self.cache)))
        self.cache[item] = (message["version"], fetch)
        self.patch("cache", item, message["version"])
        self.set(bytes=sum(map(size_of, self.cache)))
        self.after(asked + LEASE - self.simulation.now, self.expire, item, fetch)

    def expire(self, item: int, fetch: int) -> None:
        if item in self.cache and self.cache[item][1] == fetch:
            self.evict(item)

    def evict(self, item: int) -> None:
        del self.cache[item]
        self.patch("cache", item, None)
        self.set(bytes=sum(map(size_of, self.cache)))

    def on_invalidate(self, origin: Process, message: Message) -> None:
        item = message["item"]
        if item in self.fetches:
            self.give_up(item, self.fetches[item][0])
        if item in self.cache and not self.simulation.bug_strikes("keep_after_invalidate", 0.001):
            self.evict(item)
        self.send(origin, "dropped", item=item, version=message["version"])

    def forget(self) -> None:
        for item in list(self.cache):
            self.evict(item)
        for item, (fetch, _, _) in list(self.fetches.items()):
            self.give_up(item, fetch)
        self.tokens, self.burnt = 0, self.burnt + self.tokens
        self.set(tokens=0, burnt=self.burnt, buying=False)


class Client(Member):
    def __init__(self, simulation: Simulation, network: Network, number: int) -> None:
        self.network, self.region = network, number % REGIONS
        self.edge = simulation.random.choice(network.edges[self.region::REGIONS])
        super().__init__(simulation, f"client-{number:03}", role="client", region=self.region, edge=self.edge.name,
                         call=0, item=0, doing="nothing", seen={}, failures=0)
        self.call = self.failures = 0
        self.seen: dict[int, int] = collections.Counter()
        self.after(self.random.uniform(20, 60), self.begin)

    def begin(self) -> None:
        if self.simulation.loaded():
            self.network.calls += 1
            self.call, item, writes = self.network.calls, self.simulation.skewed_index(OBJECTS), self.random.random() < 0.02
            self.set(call=self.call, item=item, doing="put" if writes else "get")
            self.send(self.network.origin_of(item) if writes else self.edge, "put" if writes else "get", item=item, call=self.call)
            self.after(5 * TIMEOUT if writes else TIMEOUT, self.on_throttled, self, {"call": self.call})

    def end(self, failures: int) -> None:
        self.call, self.failures = 0, failures
        self.set(call=0, doing="nothing", failures=failures)
        self.after(self.random.expovariate(1 / 10), self.begin)

    def on_content(self, server: Process, message: Message) -> None:
        if message["call"] == self.call:
            if message["version"] != self.seen[message["item"]]:
                self.seen[message["item"]] = message["version"]
                self.patch("seen", message["item"], message["version"])
            self.end(0)

    on_stored = on_content

    def on_throttled(self, server: Process, message: Message) -> None:
        if message["call"] == self.call:
            self.edge = self.random.choice(self.network.edges[self.region::REGIONS])
            self.set(edge=self.edge.name)
            self.end(self.failures + 1)


def build(simulation: Simulation) -> None:
    network, edges, origins = Network(), simulation.size // 4, simulation.size // 16
    network.quotas = [Quota(simulation, region) for region in range(REGIONS)]
    network.origins = [Origin(simulation, number) for number in range(origins)]
    network.edges = [Edge(simulation, network, number) for number in range(edges)]
    for number in range(simulation.size - edges - origins - REGIONS):
        Client(simulation, network, number)
    simulation.crash_now_and_then(network.edges, 700)


if __name__ == "__main__":
    main(__file__, build, BUGS)

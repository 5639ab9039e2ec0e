#!/usr/bin/env python3
"""Licence seats: each product has a pool at its present owner, agents borrow seats and lend them to workers, and pools migrate.

  PYTHONPATH=bench/systems seats.py OUT SEED PROCESSES EVENTS
"""

import json
import pathlib
import sys
import types

import simulation
from simulation import Process, Simulation

simulation.LOSS_RATE = simulation.DUPLICATE_RATE = 0
SEATS = 12


class Owner(Process):
    def put(self, key, free, version):
        self.pools[key] = (free, version)
        self.patch("free", key, free)
        self.patch("version", key, version)

    def passes_on(self, m):
        if m["key"] not in self.pools:
            self.send(self.moved.get(m["key"], owners[0]), **m)
        return m["key"] not in self.pools

    def on_ask(self, _, m):
        if not self.passes_on(m):
            free, version = self.pools[m["key"]]
            seats = min(free, self.random.randint(1, 3))
            self.put(m["key"], free - seats, version + (self.random.random() < 0.3))
            self.send(agents[m["agent"]], "grant", key=m["key"], seats=seats, version=self.pools[m["key"]][1])
            if self.random.random() < 0.01:
                self.migrate(m["key"])

    def on_give_back(self, _, m):
        if not self.passes_on(m):
            free, version = self.pools[m["key"]]
            self.put(m["key"], free + m["seats"], version)

    def migrate(self, key):
        free, version = self.pools.pop(key)
        self.moved[key] = self.random.choice([o for o in owners if o is not self])
        self.patch("free", key, None)
        self.patch("version", key, None)
        self.send(self.moved[key], "move", key=key, seats=free, version=version)

    def on_move(self, _, m):
        self.put(m["key"], m["seats"], m["version"])


class Agent(Process):
    def think(self):
        if s.loaded():
            self.after(self.random.expovariate(1 / 10), self.ask)

    def ask(self):
        key = str(s.skewed_index(products) if self.random.random() < 0.3 else self.random.randrange(products))
        self.send(self.routes.get(key, owners[int(key) % len(owners)]), "ask", key=key, agent=agents.index(self))

    def on_grant(self, owner, m):
        self.routes[m["key"]] = owner
        if not m["seats"]:
            return self.think()
        self.patch("seen", m["key"], m["version"])
        self.patch("held", m["key"], m["seats"] - 1)
        self.send(self.random.choice(workers), "lend", key=m["key"], seats=1, spare=m["seats"] - 1)

    def on_done(self, _, m):
        self.patch("held", m["key"], None)
        self.patch("seen", m["key"], None)
        self.send(self.routes[m["key"]], "give_back", key=m["key"], seats=m["seats"] + m["spare"])
        self.think()


class Worker(Process):
    def on_lend(self, agent, m):
        self.use(m["key"], 1)
        self.after(self.random.expovariate(1 / 4), self.finish, agent, m)

    def finish(self, agent, m):
        self.use(m["key"], -1)
        # A seat is now and then revoked, so the total is only bounded, and not conserved.
        self.send(agent, "done", key=m["key"], seats=int(self.random.random() > 0.002), spare=m["spare"])

    def use(self, key, change):
        self.using[key] = self.using.get(key, 0) + change
        self.patch("using", key, self.using[key] or None)


out, seed, size, events = pathlib.Path(sys.argv[1]), *map(int, sys.argv[2:5])
s = Simulation(types.SimpleNamespace(seed=seed, processes=size, events=events, bugs=[], stop_under_load=False))
products, count = 2 * size, size // 8
owners = []
for at in range(count):
    keys = [str(key) for key in range(at, products, count)]
    owners.append(Owner(s, f"owner-{at}", free=dict.fromkeys(keys, SEATS), version=dict.fromkeys(keys, 0)))
    owners[-1].pools, owners[-1].moved = dict.fromkeys(keys, (SEATS, 0)), {}
workers = [Worker(s, f"worker-{at}", using={}) for at in range(2 * count)]
agents = [Agent(s, f"agent-{at}", held={}, seen={}) for at in range(size - 3 * count)]
for worker in workers:
    worker.using = {}
for agent in agents:
    agent.routes = {}
    agent.think()
s.run()
out.mkdir(parents=True)
for p in s.processes:
    (out / f"{p.name}.jsonl").write_text("\n".join([*p.lines, json.dumps({"end": len(p.lines) - 1}), ""]))

#!/usr/bin/env python3
"""A replicated block store in the style of HDFS, which block_store.toml asks about.

Masters place each block on three disks in three racks, and lease it to its writer. The data goes down a chain of those disks,
and the acknowledgement comes back up. Disks report to every master, which has the blocks of a silent one copied anew.
"""
import dataclasses
from typing import Any

from simulation import Process, Simulation, main

BUGS = ["early_ack", "drop_last_copy", "same_rack", "leak_space"]
MASTERS, RACKS, COPIES = 4, 12, 3
CAPACITY = 60_000
HEARTBEAT, DEAD_AFTER, TIMEOUT = 400, 700, 300

Message = dict[str, Any]


@dataclasses.dataclass
class Store:
    masters: list["Master"] = dataclasses.field(default_factory=list)
    disks: dict[str, "Disk"] = dataclasses.field(default_factory=dict)
    sealed: list[tuple["Master", int]] = dataclasses.field(default_factory=list)
    blocks: int = 0
    operations: int = 0


class Master(Process):
    def __init__(self, simulation: Simulation, store: Store, number: int) -> None:
        super().__init__(simulation, f"master-{number}", role="master", state={}, copies={}, lease={}, dead={}, repairing={}, quota=0)
        self.store, self.quota = store, 0
        self.holders: dict[int, set[str]] = {}
        self.sizes: dict[int, int] = {}
        self.sealed: set[int] = set()
        self.repairing: dict[int, float] = {}
        self.heard: dict[str, float] = {}
        self.dead: set[str] = set()
        self.after(DEAD_AFTER, self.watch)

    def live(self, block: int) -> list[str]:
        return sorted(self.holders[block] - self.dead)

    def place(self, count: int, taken: list[str]) -> list[str]:
        chosen, names = list(taken), list(self.store.disks)
        careless = self.simulation.bug_strikes("same_rack", 0.05)
        while len(chosen) < len(taken) + count:
            name = names[self.simulation.skewed_index(len(names))] if self.random.random() < 0.05 else self.random.choice(names)
            apart = careless or all(self.store.disks[name].rack != self.store.disks[other].rack for other in chosen)
            if apart and name not in self.dead and name not in chosen:
                chosen.append(name)
        return chosen[len(taken):]

    def on_allocate(self, client: Process, message: Message) -> None:
        self.store.blocks += 1
        block = self.store.blocks
        self.holders[block], self.sizes[block] = set(), message["size"]
        self.quota += message["size"]
        self.set(quota=self.quota)
        self.patch("state", block, "open")
        self.patch("lease", block, client.name)
        self.send(client, "located", op=message["op"], block=block, chain=" ".join(self.place(COPIES, [])))
        self.after(4 * TIMEOUT, self.expire, block)

    def expire(self, block: int) -> None:
        if block in self.holders and block not in self.sealed:
            self.label("lease expired")
            self.remove(block)

    def remove(self, block: int) -> None:
        for name in sorted(self.holders.pop(block)):
            self.send(self.store.disks[name], "drop", block=block)
        self.sealed.discard(block)
        self.repairing.pop(block, None)
        self.quota -= self.sizes.pop(block)
        self.set(quota=self.quota)
        for variable in ("state", "copies", "lease", "repairing"):
            self.patch(variable, block, None)

    def on_stored(self, disk: Process, message: Message) -> None:
        block = message["block"]
        if block not in self.holders:
            self.send(disk, "drop", block=block)
            return
        self.holders[block].add(disk.name)
        if self.repairing.pop(block, None) is not None:
            self.patch("repairing", block, None)
        self.recount(block)

    def recount(self, block: int) -> None:
        live = self.live(block)
        keep = 0 if len(live) > COPIES and self.simulation.bug_strikes("drop_last_copy", 0.1) else COPIES
        for name in live[keep:]:
            self.holders[block].remove(name)
            self.send(self.store.disks[name], "drop", block=block)
        self.patch("copies", block, len(live[:keep]))

    def on_complete(self, client: Process, message: Message) -> None:
        block = message["block"]
        if block in self.holders and block not in self.sealed:
            self.sealed.add(block)
            self.store.sealed.append((self, block))
            self.patch("state", block, "sealed")
            self.patch("lease", block, None)
        self.send(client, "completed" if block in self.sealed else "refused", op=message["op"], block=block)

    def on_lookup(self, client: Process, message: Message) -> None:
        block = message["block"]
        if block in self.sealed and self.live(block):
            self.send(client, "location", op=message["op"], block=block, disk=self.random.choice(self.live(block)))
        else:
            self.send(client, "refused", op=message["op"], block=block)

    def on_delete(self, client: Process, message: Message) -> None:
        if message["block"] in self.sealed:
            self.remove(message["block"])
        self.send(client, "deleted", op=message["op"], block=message["block"])

    def on_heartbeat(self, disk: Process, message: Message) -> None:
        self.heard[disk.name] = self.simulation.now
        if disk.name in self.dead:
            self.dead.remove(disk.name)
            self.patch("dead", disk.name, None)
            self.recount_all(disk.name)

    def recount_all(self, name: str) -> None:
        for block in [block for block, holders in self.holders.items() if name in holders]:
            self.recount(block)

    def watch(self) -> None:
        now = self.simulation.now
        for name in self.store.disks:
            if name not in self.dead and now - self.heard.get(name, 0) > DEAD_AFTER and self.simulation.loaded():
                self.dead.add(name)
                self.label("declared dead")
                self.patch("dead", name, True)
                self.recount_all(name)
        short = [block for block in self.sealed if 0 < len(self.live(block)) < COPIES and now - self.repairing.get(block, 0) > TIMEOUT]
        for block in sorted(short)[:40]:
            target, = self.place(1, sorted(self.holders[block]))
            self.repairing[block] = now
            self.patch("repairing", block, target)
            self.send(self.store.disks[self.live(block)[0]], "replicate", block=block, disk=target)
        self.after(100, self.watch)


class Disk(Process):
    def __init__(self, simulation: Simulation, store: Store, number: int) -> None:
        self.store, self.rack, self.used = store, number % RACKS, 0
        super().__init__(simulation, f"disk-{number:03}", role="disk", rack=self.rack, up=True, used=0, capacity=CAPACITY, blocks={}, sizes={}, reading=0)
        self.sizes: dict[int, int] = {}
        self.upstream: dict[int, tuple[Process, int]] = {}
        self.reading = 0
        self.after(self.random.uniform(0, HEARTBEAT), self.beat)

    def beat(self) -> None:
        if self.simulation.loaded():
            for master in self.store.masters if self.up else []:
                self.send(master, "heartbeat", used=self.used)
            self.after(HEARTBEAT, self.beat)

    def keep(self, block: int, size: int, state: str) -> None:
        self.used += size - self.sizes.get(block, 0)
        self.sizes[block] = size
        self.set(used=self.used)
        self.patch("blocks", block, state)
        self.patch("sizes", block, size)

    def discard(self, block: int) -> None:
        size = self.sizes.pop(block)
        self.used -= 0 if self.simulation.bug_strikes("leak_space", 0.01) else size
        self.upstream.pop(block, None)
        self.set(used=self.used)
        self.patch("blocks", block, None)
        self.patch("sizes", block, None)

    def on_data(self, sender: Process, message: Message) -> None:
        block, rest = message["block"], message["chain"].split()
        if block in self.sizes or self.used + message["size"] > CAPACITY:
            return
        self.keep(block, message["size"], "temporary")
        self.upstream[block] = (sender, message["master"])
        self.after(3 * TIMEOUT, self.give_up, block)
        if rest:
            self.send(self.store.disks[rest[0]], "data", block=block, size=message["size"], master=message["master"], chain=" ".join(rest[1:]))
        if not rest or self.simulation.bug_strikes("early_ack", 0.01):
            self.on_ack(self, message)

    def on_ack(self, sender: Process, message: Message) -> None:
        block = message["block"]
        if block in self.upstream:
            upstream, master = self.upstream.pop(block)
            self.patch("blocks", block, "final")
            self.send(upstream, "ack", block=block)
            self.send(self.store.masters[master], "stored", block=block)

    def give_up(self, block: int) -> None:
        if block in self.upstream:
            self.discard(block)

    def on_replicate(self, master: "Master", message: Message) -> None:
        block = message["block"]
        if block in self.sizes and block not in self.upstream:
            self.send(self.store.disks[message["disk"]], "copy", block=block, size=self.sizes[block], master=self.store.masters.index(master))

    def on_copy(self, sender: Process, message: Message) -> None:
        if message["block"] not in self.upstream and self.used + message["size"] <= CAPACITY:
            self.keep(message["block"], message["size"], "final")
            self.send(self.store.masters[message["master"]], "stored", block=message["block"])

    def on_drop(self, master: Process, message: Message) -> None:
        if message["block"] in self.sizes:
            self.discard(message["block"])

    def on_fetch(self, client: Process, message: Message) -> None:
        if message["block"] in self.sizes and message["block"] not in self.upstream:
            self.reading += 1
            self.set(reading=self.reading)
            self.after(self.random.uniform(1, 8), self.serve, client, message, self.sizes[message["block"]])
        else:
            self.send(client, "missing", op=message["op"], block=message["block"])

    def serve(self, client: Process, message: Message, size: int) -> None:
        if self.reading:
            self.reading -= 1
            self.set(reading=self.reading)
            self.send(client, "content", op=message["op"], block=message["block"], size=size)

    def forget(self) -> None:
        self.reading = 0
        self.set(reading=0)
        for block in list(self.upstream):
            self.discard(block)


class Client(Process):
    def __init__(self, simulation: Simulation, store: Store, number: int) -> None:
        super().__init__(simulation, f"client-{number:03}", role="client", number=number, tenant=simulation.skewed_index(20),
                         doing="idle", block=0, target="", written=0)
        self.store, self.op, self.block, self.size, self.written = store, 0, 0, 0, 0
        self.master = store.masters[0]
        self.after(self.random.uniform(0, 50), self.begin)

    def begin(self) -> None:
        if not self.simulation.loaded():
            return
        self.store.operations += 1
        self.op, choice, sealed = self.store.operations, self.random.random(), self.store.sealed
        self.after(TIMEOUT, self.time_out, self.op)
        if choice < 0.4 or not sealed:
            self.master, self.size = self.random.choice(self.store.masters), self.random.choice([1, 4, 16, 64])
            self.set(doing="allocating")
            self.send(self.master, "allocate", op=self.op, size=self.size)
            return
        reads = choice < 0.7
        self.master, self.block = sealed[-1 - self.simulation.skewed_index(len(sealed))] if reads else sealed.pop(self.random.randrange(len(sealed)))
        self.set(doing="reading" if reads else "deleting", block=self.block)
        self.send(self.master, "lookup" if reads else "delete", op=self.op, block=self.block)

    def finish(self, op: int, outcome: str) -> None:
        if op == self.op:
            self.op = self.block = 0
            self.label(outcome)
            self.set(doing="idle", block=0, target="")
            self.after(self.random.expovariate(1 / 30), self.begin)

    def time_out(self, op: int) -> None:
        self.finish(op, "timed out")

    def on_located(self, master: "Master", message: Message) -> None:
        if message["op"] == self.op:
            self.block, (first, *rest) = message["block"], message["chain"].split()
            self.set(doing="writing", block=self.block, target=first)
            self.send(self.store.disks[first], "data", block=self.block, size=self.size, master=self.store.masters.index(master), chain=" ".join(rest))

    def on_ack(self, disk: Process, message: Message) -> None:
        if message["block"] == self.block:
            self.set(doing="completing", target="")
            self.send(self.master, "complete", op=self.op, block=self.block)

    def on_completed(self, master: Process, message: Message) -> None:
        if message["op"] == self.op:
            self.written += self.size
            self.set(written=self.written)
        self.finish(message["op"], "written")

    def on_location(self, master: Process, message: Message) -> None:
        if message["op"] == self.op:
            self.set(target=message["disk"])
            self.send(self.store.disks[message["disk"]], "fetch", op=self.op, block=self.block)

    def on_content(self, disk: Process, message: Message) -> None:
        self.finish(message["op"], "read")

    def on_deleted(self, master: Process, message: Message) -> None:
        self.finish(message["op"], "deleted")

    def on_refused(self, sender: Process, message: Message) -> None:
        self.finish(message["op"], "failed")

    on_missing = on_refused


def build(simulation: Simulation) -> None:
    store = Store()
    store.masters = [Master(simulation, store, number) for number in range(MASTERS)]
    disks = [Disk(simulation, store, number) for number in range(max(RACKS, (simulation.size - MASTERS) * 2 // 3))]
    store.disks = {disk.name: disk for disk in disks}
    for number in range(simulation.size - MASTERS - len(disks)):
        Client(simulation, store, number)
    simulation.crash_now_and_then(disks, 500)


if __name__ == "__main__":
    main(__file__, build, BUGS)

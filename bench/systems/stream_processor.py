#!/usr/bin/env python3
"""A stream processor with keyed state that moves between workers, which stream_processor.toml asks about.

Sources send records of Zipf-hot key groups to each group's owner, within a window of credit. The owner adds them up, and tells a sink the total.
A controller takes checkpoints, and moves groups off the workers with the longest queues. A former owner forwards what still reaches it.
"""
import collections
import dataclasses
from typing import Any

from simulation import Process, Simulation, main

BUGS = ["keep_after_release", "drop_buffer", "apply_twice"]
GROUPS, WINDOW = 1024, 24
CHECKPOINT_EVERY, MOVE_EVERY = 1000, 15

Message = dict[str, Any]


@dataclasses.dataclass
class Job:
    workers: dict[str, "Worker"] = dataclasses.field(default_factory=dict)
    sources: dict[str, "Source"] = dataclasses.field(default_factory=dict)
    sinks: list["Sink"] = dataclasses.field(default_factory=list)
    first_owners: list[str] = dataclasses.field(default_factory=list)
    records: int = 0


class Member(Process):
    """A process whose transport drops duplicates."""

    def deliver(self, sender: Process, message_id: str, data: Message, how: str) -> None:
        if how == "recv":
            super().deliver(sender, message_id, data, how)


class Controller(Member):
    def __init__(self, simulation: Simulation, job: Job) -> None:
        self.job, self.owner = job, dict(enumerate(job.first_owners))
        super().__init__(simulation, "controller", role="controller", owner=self.owner, moving={}, checkpoint=0, completed=0, snapshots=0)
        self.moving: set[int] = set()
        self.checkpoint = self.snapshots = 0
        self.after(CHECKPOINT_EVERY, self.begin_checkpoint)
        self.after(MOVE_EVERY, self.move)

    def begin_checkpoint(self) -> None:
        if self.simulation.loaded():
            self.checkpoint, self.snapshots = self.checkpoint + 1, 0
            self.set(checkpoint=self.checkpoint, snapshots=0)
            for worker in self.job.workers.values():
                self.send(worker, "barrier", checkpoint=self.checkpoint)
            self.after(CHECKPOINT_EVERY, self.begin_checkpoint)

    def on_snapshot(self, worker: Process, message: Message) -> None:
        if message["checkpoint"] == self.checkpoint:
            self.snapshots += 1
            self.set(snapshots=self.snapshots)
            if self.snapshots == len(self.job.workers) * 9 // 10:
                self.label("checkpoint completed")
                self.set(completed=self.checkpoint)

    def move(self) -> None:
        if self.simulation.loaded():
            group, target = self.simulation.skewed_index(GROUPS), self.random.choice(list(self.job.workers))
            if group not in self.moving and target != self.owner[group]:
                self.moving.add(group)
                self.patch("moving", group, target)
                self.send(self.job.workers[self.owner[group]], "release", group=group, target=target)
            self.after(MOVE_EVERY, self.move)

    def on_adopted(self, worker: Process, message: Message) -> None:
        self.moving.discard(message["group"])
        self.owner[message["group"]] = worker.name
        self.patch("moving", message["group"], None)
        self.patch("owner", message["group"], worker.name)


class Source(Member):
    def __init__(self, simulation: Simulation, job: Job, number: int) -> None:
        super().__init__(simulation, f"source-{number:03}", role="source", zone=number % 3, produced={}, route={}, outstanding=0, blocked=False, watermark=0)
        self.job = job
        self.produced: dict[int, int] = collections.Counter()
        self.route: dict[int, str] = {}
        self.outstanding: set[int] = set()
        self.blocked = False
        self.after(self.random.uniform(0, 10), self.emit)

    def emit(self) -> None:
        if not self.simulation.loaded():
            return
        self.after(self.random.expovariate(1 / 10), self.emit)
        if self.blocked != (len(self.outstanding) >= WINDOW):
            self.blocked = not self.blocked
            self.set(blocked=self.blocked)
        if self.blocked:
            return
        self.job.records += 1
        record, group, amount = self.job.records, self.simulation.skewed_index(GROUPS), self.random.randint(1, 9)
        self.produced[group] += amount
        self.outstanding.add(record)
        self.patch("produced", group, self.produced[group])
        self.set(outstanding=len(self.outstanding), watermark=self.clock())
        owner = self.job.workers[self.route.get(group, self.job.first_owners[group])]
        self.send(owner, "record", record=record, group=group, amount=amount, source=self.name, hops=0)
        self.after(400, self.on_credit, self, {"record": record})

    def on_credit(self, worker: Process, message: Message) -> None:
        if message["record"] in self.outstanding:
            self.outstanding.remove(message["record"])
            self.set(outstanding=len(self.outstanding))
        if message.get("hops") and self.route.get(message["group"]) != worker.name:
            self.route[message["group"]] = worker.name
            self.patch("route", message["group"], worker.name)


class Worker(Member):
    def __init__(self, simulation: Simulation, job: Job, name: str, zone: int) -> None:
        self.job, self.total = job, {group: 0 for group, owner in enumerate(job.first_owners) if owner == name}
        super().__init__(simulation, name, role="worker", zone=zone, up=True, total=self.total, buffered={}, queue=0, snapshot=0)
        self.queue: list[Message] = []
        self.successor: dict[int, str] = {}
        self.controller: Process = self

    def show_buffer(self, group: int) -> None:
        self.patch("buffered", group, sum(record["amount"] for record in self.queue if record["group"] == group) or None)
        self.set(queue=len(self.queue))

    def forward(self, record: Message) -> None:
        fields = {name: value for name, value in record.items() if name != "kind"}
        self.send(self.job.workers[self.successor[record["group"]]], "record", **fields | {"hops": record["hops"] + 1})

    def on_record(self, sender: Process, message: Message) -> None:
        if message["group"] in self.successor and message["hops"] < 30:
            self.forward(message)
        else:
            self.queue.append(message)
            self.show_buffer(message["group"])
            self.after(self.random.expovariate(1 / 2) + len(self.queue) / 4, self.apply)

    def apply(self) -> None:
        record = next((record for record in self.queue if record["group"] in self.total), None)
        if record and self.up:
            group = record["group"]
            self.queue.remove(record)
            self.total[group] += record["amount"] * (2 if self.simulation.bug_strikes("apply_twice", 0.0001) else 1)
            self.patch("total", group, self.total[group])
            self.show_buffer(group)
            self.send(self.job.sources[record["source"]], "credit", record=record["record"], group=group, hops=record["hops"])
            self.send(self.job.sinks[group % len(self.job.sinks)], "output", record=record["record"], group=group, total=self.total[group])

    def on_release(self, controller: Process, message: Message) -> None:
        group = message["group"]
        self.successor[group] = message["target"]
        self.send(self.job.workers[message["target"]], "state", group=group, amount=self.total.pop(group))
        if not self.simulation.bug_strikes("keep_after_release", 0.01):
            self.patch("total", group, None)
        for record in [record for record in self.queue if record["group"] == group]:
            self.queue.remove(record)
            if not self.simulation.bug_strikes("drop_buffer", 0.01):
                self.forward(record)
        self.show_buffer(group)

    def on_state(self, worker: Process, message: Message) -> None:
        group = message["group"]
        self.successor.pop(group, None)
        self.total[group] = message["amount"]
        self.patch("total", group, message["amount"])
        self.send(self.controller, "adopted", group=group)
        self.recover()

    def on_barrier(self, controller: Process, message: Message) -> None:
        self.set(snapshot=message["checkpoint"])
        self.send(controller, "snapshot", checkpoint=message["checkpoint"])

    def recover(self) -> None:
        for turn in range(len(self.queue)):
            self.after(turn / 4, self.apply)


class Sink(Member):
    def __init__(self, simulation: Simulation, number: int) -> None:
        super().__init__(simulation, f"sink-{number:03}", role="sink", zone=number % 3, shown={})
        self.shown: dict[int, int] = collections.Counter()

    def on_output(self, worker: Process, message: Message) -> None:
        if message["total"] > self.shown[message["group"]]:
            self.shown[message["group"]] = message["total"]
            self.patch("shown", message["group"], message["total"])


def build(simulation: Simulation) -> None:
    job, sources, sinks = Job(), simulation.size // 4, simulation.size // 8
    names = [f"worker-{number:03}" for number in range(simulation.size - sources - sinks - 1)]
    job.first_owners = [names[group % len(names)] for group in range(GROUPS)]
    job.workers = {name: Worker(simulation, job, name, number % 3) for number, name in enumerate(names)}
    job.sinks = [Sink(simulation, number) for number in range(sinks)]
    job.sources = {source.name: source for source in (Source(simulation, job, number) for number in range(sources))}
    controller = Controller(simulation, job)
    for worker in job.workers.values():
        worker.controller = controller
    simulation.crash_now_and_then(list(job.workers.values()), 800)


if __name__ == "__main__":
    main(__file__, build, BUGS)

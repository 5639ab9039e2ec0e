#!/usr/bin/env python3
"""Simulates a partitioned message queue with consumer groups, for the questions of message_queue.toml.

  bench/systems/message_queue.py OUT [--seed S] [--processes N] [--events E] [--bugs BUG...]

Each partition has two replicas, which a controller makes leader in turn. A record is acknowledged once both have it.
Two groups read each topic. A group's coordinator takes all partitions back before it assigns them again.
A record's slot, its key in a broker's `log`, is its partition times a million plus its offset.
"""
from simulation import Process, main

BUGS = ["no_deduplication", "early_ack", "eager_assignment", "stale_commit", "skipped_offset"]
TOPICS = 4
RETRY_MILLIS = 150


def slot(part, offset):
    return part * 1_000_000 + offset


class Replica:
    """One broker's copy of one partition."""

    def __init__(self, part, peer, leading):
        self.part, self.peer, self.leading = part, peer, leading
        self.epoch, self.epoch_start, self.watermark = 1, 0, 0
        self.log, self.offset_of = [], {}
        self.unacknowledged, self.waiting_fetches = {}, {}
        self.replicating = None  # the offset that is on its way to the follower


class Broker(Process):
    def __init__(self, simulation, name, parts, led):
        super().__init__(simulation, name, role="broker", up=True, epoch=dict.fromkeys(parts, 1), leads=dict.fromkeys(led, 1))
        self.replicas = {}

    def append(self, replica, record):
        if record["record"] in replica.offset_of:
            self.simulation.violated.add("record_twice_in_a_log")
        replica.offset_of[record["record"]] = len(replica.log)
        self.patch("log", slot(replica.part, len(replica.log)), record["record"])
        replica.log.append({field: record[field] for field in ("record", "number", "bytes")})
        self.patch("log_end", replica.part, len(replica.log))

    def on_produce(self, producer, message):
        replica = self.replicas[message["part"]]
        if not replica.leading:
            return self.send(producer, "not_leader", part=replica.part)
        if message["record"] not in replica.offset_of or self.simulation.bug_strikes("no_deduplication", 0.05):
            self.label("append")
            self.set(last_record=message["record"])
            self.append(replica, message)
        offset = replica.offset_of[message["record"]]
        if offset < replica.watermark:
            return self.acknowledge(replica, offset, producer)
        if offset == len(replica.log) - 1 and replica.replicating is None and self.simulation.bug_strikes("early_ack", 0.001):
            if message["record"] not in replica.peer.replicas[replica.part].offset_of:
                self.simulation.violated.add("acked_before_replicated")
            self.acknowledge(replica, offset, producer)
        replica.unacknowledged[offset] = producer
        if replica.replicating is None:
            self.replicate(replica, replica.watermark)

    def acknowledge(self, replica, offset, producer):
        record = replica.log[offset]
        self.send(producer, "ack", part=replica.part, offset=offset, slot=slot(replica.part, offset),
                  record=record["record"], number=record["number"])

    def replicate(self, replica, offset):
        replica.replicating = offset if offset < len(replica.log) else None
        if replica.replicating is not None:
            if self.up:
                self.send(replica.peer, "replicate", part=replica.part, epoch=replica.epoch, start=replica.epoch_start,
                          offset=offset, **replica.log[offset])
            self.after(RETRY_MILLIS, self.replicate_again, replica, replica.epoch, offset)

    def replicate_again(self, replica, epoch, offset):
        if replica.epoch == epoch and replica.replicating == offset:
            self.replicate(replica, offset)

    def on_replicate(self, leader, message):
        replica = self.replicas[message["part"]]
        self.follow(replica, message)
        if message["epoch"] == replica.epoch:
            if message["offset"] == len(replica.log):
                self.append(replica, message)
            self.send(leader, "replicated", part=replica.part, epoch=replica.epoch, offset=len(replica.log))

    def on_replicated(self, follower, message):
        replica = self.replicas[message["part"]]
        if message["epoch"] != replica.epoch or message["offset"] <= replica.watermark:
            return
        replica.watermark = message["offset"]
        self.patch("watermark", replica.part, replica.watermark)
        for offset in [offset for offset in replica.unacknowledged if offset < replica.watermark]:
            self.acknowledge(replica, offset, replica.unacknowledged.pop(offset))
        fetches, replica.waiting_fetches = replica.waiting_fetches, {}
        for consumer, fetch in fetches.items():
            self.on_fetch(consumer, fetch)
        self.replicate(replica, replica.watermark)

    def on_fetch(self, consumer, message):
        replica, offset = self.replicas[message["part"]], message["offset"]
        if not replica.leading:
            self.send(consumer, "not_leader", part=replica.part)
        elif offset < replica.watermark:
            self.send(consumer, "record", part=replica.part, offset=offset, slot=slot(replica.part, offset), **replica.log[offset])
        else:
            replica.waiting_fetches[consumer] = message

    def on_lead(self, controller, message):
        replica = self.replicas[message["part"]]
        if message["epoch"] > replica.epoch:
            replica.epoch, replica.epoch_start, replica.leading = message["epoch"], len(replica.log), True
            self.label("lead")
            self.patch("epoch", replica.part, replica.epoch)
            self.patch("leads", replica.part, replica.epoch)
            self.replicate(replica, replica.watermark)
        if message["epoch"] == replica.epoch:
            self.send(replica.peer, "follow", part=replica.part, epoch=replica.epoch, start=replica.epoch_start)

    def on_follow(self, leader, message):
        self.follow(self.replicas[message["part"]], message)
        self.send(self.simulation.controller, "following", part=message["part"], epoch=message["epoch"])

    def follow(self, replica, message):
        """Steps down for a later epoch, and drops the records that its leader lacks."""
        if message["epoch"] <= replica.epoch:
            return
        replica.epoch, replica.leading, replica.replicating = message["epoch"], False, None
        replica.unacknowledged, replica.waiting_fetches = {}, {}
        self.patch("epoch", replica.part, replica.epoch)
        self.patch("leads", replica.part, None)
        while len(replica.log) > message["start"]:
            replica.offset_of.pop(replica.log.pop()["record"], None)
            self.patch("log", slot(replica.part, len(replica.log)), None)
        self.patch("log_end", replica.part, len(replica.log))


class Controller(Process):
    def __init__(self, simulation):
        super().__init__(simulation, "controller", role="controller", up=True)
        self.epochs, self.moving = [1] * len(simulation.replicas), set()
        self.after(50, self.move_a_leader)

    def move_a_leader(self):
        part = self.random.randrange(len(self.epochs))
        if part not in self.moving:
            self.moving.add(part)
            self.epochs[part] += 1
            self.announce(part, self.epochs[part])
        if self.simulation.loaded():
            self.after(self.random.expovariate(1 / 100), self.move_a_leader)

    def announce(self, part, epoch):
        if part in self.moving and epoch == self.epochs[part]:
            leader = self.simulation.replicas[part][(epoch - 1) % 2]
            self.patch("leader", part, leader.name)
            self.send(leader, "lead", part=part, epoch=epoch)
            self.after(RETRY_MILLIS, self.announce, part, epoch)

    def on_following(self, broker, message):
        if message["epoch"] == self.epochs[message["part"]]:
            self.moving.discard(message["part"])


class Client(Process):
    """Tries a partition's other replica when told that it has the wrong one."""

    def __init__(self, simulation, name, **init):
        super().__init__(simulation, name, up=True, **init)
        self.guesses = {}

    def leader(self, part):
        return self.guesses.get(part, self.simulation.replicas[part][0])

    def on_not_leader(self, broker, message):
        self.guesses[message["part"]] = broker.replicas[message["part"]].peer


class Producer(Client):
    def __init__(self, simulation, name):
        super().__init__(simulation, name, role="producer", created=0, acked=0)
        self.created, self.acked, self.pending = 0, 0, {}
        self.after(self.random.uniform(0, 40), self.create)

    def create(self):
        part = self.simulation.skewed_index(len(self.simulation.replicas)) if self.random.random() < 0.2 \
            else self.random.randrange(len(self.simulation.replicas))
        if part not in self.pending:
            self.created += 1
            record = dict(part=part, record=f"{self.name}:{self.created}", number=self.created, bytes=self.random.randint(100, 4000))
            self.pending[part] = record
            self.set(created=self.created)
            self.patch("pending", record["record"], part)
            self.produce(record, 1)
        if self.simulation.loaded():
            self.after(self.random.expovariate(1 / 40), self.create)

    def produce(self, record, attempt):
        if self.pending.get(record["part"]) is record:
            self.send(self.leader(record["part"]), "produce", attempt=attempt, **record)
            self.after(RETRY_MILLIS, self.produce, record, attempt + 1)

    def on_ack(self, broker, message):
        if self.pending.get(message["part"], {}).get("record") == message["record"]:
            del self.pending[message["part"]]
            self.acked += 1
            self.set(acked=self.acked)
            self.patch("pending", message["record"], None)


class Consumer(Client):
    def __init__(self, simulation, name, coordinator):
        super().__init__(simulation, name, role="consumer", group=coordinator.group, gen=0, processed=0)
        self.coordinator, self.gen, self.processed = coordinator, 0, 0
        self.positions, self.assigned, self.crashed_in = {}, set(), None
        coordinator.members.append(self)

    def forget(self):
        self.positions, self.crashed_in = {}, self.gen
        self.set(owns=None, position=None)

    def recover(self):
        if self.gen == self.crashed_in:
            if self.up:
                self.send(self.coordinator, "join", gen=self.gen)
            self.after(RETRY_MILLIS, self.recover)

    def on_revoke(self, coordinator, message):
        if message["gen"] > self.gen:
            for part in self.positions:
                self.commit(part)
            self.gen, self.positions, self.assigned = message["gen"], {}, set()
            self.set(gen=self.gen, owns=None, position=None)
        self.send(coordinator, "revoked", gen=self.gen)

    def on_assign(self, coordinator, message):
        part = message["part"]
        if message["gen"] == self.gen and part not in self.assigned:
            if any(part in other.positions for other in coordinator.members):
                self.simulation.violated.add("two_owners")
            self.assigned.add(part)
            self.patch("owns", part, True)
            self.move_to(part, message["offset"])
        self.send(coordinator, "assigned", gen=message["gen"], part=part)

    def move_to(self, part, offset):
        self.positions[part] = offset
        self.patch("position", part, offset)
        self.fetch(part, self.gen, offset)

    def fetch(self, part, gen, offset):
        if self.gen == gen and self.positions.get(part) == offset:
            self.send(self.leader(part), "fetch", part=part, offset=offset)
            self.after(RETRY_MILLIS, self.fetch, part, gen, offset)

    def on_record(self, broker, message):
        part, offset = message["part"], message["offset"]
        if self.positions.get(part) != offset:
            return
        self.processed += 1
        self.label("process")
        self.set(processed=self.processed, last_record=message["record"], last_part=part, last_slot=message["slot"])
        skips = self.simulation.bug_strikes("skipped_offset", 0.0001)
        if skips:
            self.simulation.violated.add("offset_skipped")
        self.move_to(part, offset + 1 + skips)
        if offset % 8 == 7:
            self.commit(part)

    def commit(self, part):
        self.send(self.coordinator, "commit", gen=self.gen, part=part, offset=self.positions[part])


class Coordinator(Process):
    def __init__(self, simulation, group, parts):
        super().__init__(simulation, f"coordinator-{group}", role="coordinator", up=True, group=f"g{group}", gen=0, rebalancing=False)
        self.group, self.parts, self.members = f"g{group}", parts, []
        self.gen, self.committed = 0, {}
        self.unrevoked, self.unassigned = [], {}
        self.after(1, self.rebalance)

    def rebalance(self):
        self.gen += 1
        self.unrevoked, self.unassigned = list(self.members), {}
        self.label("start rebalance")
        self.set(gen=self.gen, rebalancing=True)
        self.remind(self.gen)

    def remind(self, gen):
        if gen == self.gen and (self.unrevoked or self.unassigned):
            self.send_requests()
            self.after(RETRY_MILLIS, self.remind, gen)

    def send_requests(self):
        for member in self.unrevoked:
            self.send(member, "revoke", gen=self.gen)
        for part, member in self.unassigned.items():
            self.send(member, "assign", group=self.group, gen=self.gen, part=part, offset=self.committed.get(part, 0))

    def on_join(self, member, message):
        if message["gen"] == self.gen and member not in self.unrevoked:
            self.rebalance()

    def on_revoked(self, member, message):
        if message["gen"] != self.gen or member not in self.unrevoked:
            return
        self.unrevoked.remove(member)
        if len(self.unrevoked) == 3 and self.simulation.bug_strikes("eager_assignment", 0.3):
            self.simulation.violated.add("assigned_before_revoked")
            self.unrevoked = []
        if not self.unrevoked:
            members = self.random.sample(self.members, len(self.members))
            self.unassigned = {part: members[i % len(members)] for i, part in enumerate(self.parts)}
            self.label("finish rebalance")
            self.set(rebalancing=False)
            self.send_requests()

    def on_assigned(self, member, message):
        if message["gen"] == self.gen:
            self.unassigned.pop(message["part"], None)

    def on_commit(self, member, message):
        part, offset = message["part"], message["offset"]
        if message["gen"] < self.gen - bool(self.unrevoked):
            return
        if offset < self.committed.get(part, 0):
            if not self.simulation.bug_strikes("stale_commit", 0.2):
                return
            self.simulation.violated.add("commit_goes_back")
        self.committed[part] = offset
        self.label("commit")
        self.patch("committed", part, offset)


def build(simulation):
    broker_count = simulation.size * 3 // 16
    parts = range(2 * broker_count)
    homes = [(part % broker_count, (part + 1 + part // broker_count) % broker_count) for part in parts]
    brokers = [Broker(simulation, f"broker-{b:03}", [p for p in parts if b in homes[p]], [p for p in parts if b == homes[p][0]])
               for b in range(broker_count)]
    simulation.replicas = [(brokers[first], brokers[second]) for first, second in homes]
    for part, (first, second) in enumerate(simulation.replicas):
        first.replicas[part], second.replicas[part] = Replica(part, second, True), Replica(part, first, False)
    simulation.controller = Controller(simulation)
    coordinators = [Coordinator(simulation, group, parts[group % TOPICS::TOPICS]) for group in range(2 * TOPICS)]
    consumers = [Consumer(simulation, f"consumer-{c:03}", coordinators[c % len(coordinators)]) for c in range(simulation.size * 7 // 16)]
    for p in range(simulation.size - len(simulation.processes)):
        Producer(simulation, f"producer-{p:03}")
    simulation.crash_now_and_then(brokers, 1500)
    simulation.crash_now_and_then(consumers, 700)


if __name__ == "__main__":
    main(__file__, build, BUGS)

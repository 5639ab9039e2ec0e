#!/usr/bin/env python3
"""A mobile network's prepaid charging system, which telecom_charging.toml asks about.

Phones share Zipf-hot accounts, and call through the gateways of Zipf-hot cells, which hand calls over to one another. A gateway carries traffic only
against quota, for which the account's charger reserves money. It writes a record of each session, which mediators batch for billing, and by which they bar
heavy users. Vouchers and gifts add credit, and a catalog rolls out tariffs in two phases. All but the phones, billing and the catalog crash.
"""
import collections, dataclasses, itertools
from collections.abc import Callable, Iterator
from typing import Any

from simulation import Process, Simulation, main

BUGS = ["debit_retry", "overbook", "reuse_voucher"]
FIRST_BALANCE, QUOTA, FRAUD_UNITS, TRIES = 600, 40, 900, 3
RETRY_MILLIS, QUOTA_MILLIS, RESERVATION_MILLIS, BATCH_MILLIS, BAR_MILLIS, TARIFF_MILLIS, PATIENCE = 60, 300, 800, 200, 100, 500, 300

Message = dict[str, Any]


@dataclasses.dataclass
class Network:
    accounts: int
    phones: list["Phone"] = dataclasses.field(default_factory=list)
    gateways: list["Gateway"] = dataclasses.field(default_factory=list)
    chargers: list["Charger"] = dataclasses.field(default_factory=list)
    mediators: list["Mediator"] = dataclasses.field(default_factory=list)
    shops: list["VoucherShop"] = dataclasses.field(default_factory=list)
    ids: Iterator[int] = dataclasses.field(default_factory=lambda: itertools.count(1))

    def charger_of(self, account: int) -> "Charger":
        return self.chargers[account % len(self.chargers)]


class Node(Process):
    """A process whose transport drops duplicates, and which can repeat a message until its ticket is acknowledged."""

    def __init__(self, simulation: Simulation, network: Network, name: str, **init: Any) -> None:
        super().__init__(simulation, name, role=name.split("-")[0], up=True, **init)
        self.network = network
        self.totals: collections.Counter[str] = collections.Counter()
        self.outbox: dict[int, Message] = {}
        self.seen: set[int] = set()

    def deliver(self, sender: Process, message_id: str, data: Message, how: str) -> None:
        if how == "recv":
            super().deliver(sender, message_id, data, how)

    def add(self, **amounts: int) -> None:
        self.totals.update(amounts)
        self.set(**{name: self.totals[name] for name in amounts})

    def later(self, delay: float, action: Callable[..., None], *arguments: Any) -> None:
        """Sets a timer that waits out a crash."""
        self.after(delay, lambda: action(*arguments) if self.up else self.later(RETRY_MILLIS, action, *arguments))

    def post(self, to: Process, kind: str, **data: Any) -> int:
        ticket = next(self.network.ids)
        self.outbox[ticket] = data
        self.repeat(to, kind, ticket, 1)
        return ticket

    def repeat(self, to: Process, kind: str, ticket: int, attempt: int) -> None:
        if ticket in self.outbox:
            self.send(to, kind, ticket=ticket, attempt=attempt, **self.outbox[ticket])
            self.later(2 * RETRY_MILLIS, self.repeat, to, kind, ticket, attempt + 1)

    def accept(self, sender: Process, message: Message) -> bool:
        """Acknowledges a posted message, and says whether it is new."""
        self.send(sender, "ack", ticket=message["ticket"])
        if message["ticket"] in self.seen:
            return False
        self.seen.add(message["ticket"])
        self.label("take_" + message["kind"])
        return True

    def on_ack(self, sender: Process, message: Message) -> None:
        if self.outbox.pop(message["ticket"], None) is not None:
            self.acknowledged(message["ticket"])

    def acknowledged(self, ticket: int) -> None:
        self.patch("unacked", ticket, None)


class Phone(Node):
    def __init__(self, simulation: Simulation, network: Network, number: int) -> None:
        self.account = simulation.skewed_index(network.accounts)
        super().__init__(simulation, network, f"phone-{number:03}", account=self.account, state="idle", call=0)
        self.number, self.state, self.call, self.turn, self.session = number, "idle", 0, 0, 0
        self.gateway: Process = network.gateways[0]
        self.after(self.random.uniform(0, 300), self.dial)

    def become(self, state: str, call: int) -> None:
        self.state, self.call, self.turn = state, call, self.turn + 1
        self.set(state=state, call=call)
        if state in ("dialing", "moving"):
            self.after(PATIENCE, self.give_up, self.turn)

    def cell(self) -> int:
        return self.simulation.skewed_index(len(self.network.gateways))

    def dial(self) -> None:
        if self.simulation.loaded():
            self.become("dialing", next(self.network.ids))
            service = self.random.choices(["data", "voice", "emergency"], [70, 29, 1])[0]
            self.send(self.network.gateways[self.cell()], "attach", call=self.call, phone=self.number, account=self.account, service=service)
            if self.random.random() < 0.05:
                friend = self.simulation.skewed_index(self.network.accounts)
                self.send(self.network.charger_of(self.account), "give", account=self.account, friend=friend, amount=self.random.randint(10, 150))

    def rest(self, why: str) -> None:
        self.label(why)
        self.become("idle", 0)
        self.after(self.random.expovariate(1 / 250), self.dial)

    def give_up(self, turn: int) -> None:
        if turn == self.turn:
            self.rest("give_up")

    def on_connected(self, gateway: Process, message: Message) -> None:
        if message["call"] == self.call and self.state != "online":
            self.gateway, self.session = gateway, message["session"]
            self.become("online", self.call)
            self.after(self.random.uniform(10, 60), self.talk, self.turn)

    def talk(self, turn: int) -> None:
        if turn != self.turn:
            return
        choice = self.random.random()
        if choice < 0.12 or not self.simulation.loaded():
            self.send(self.gateway, "detach", session=self.session)
            self.rest("hang_up")
        elif choice < 0.16:
            self.send(self.gateway, "move", session=self.session, cell=self.cell())
            self.become("moving", self.call)
        else:
            self.send(self.gateway, "traffic", session=self.session, units=self.random.randint(4, 24))
            self.after(self.random.uniform(10, 60), self.talk, turn)

    def on_dropped(self, gateway: Process, message: Message) -> None:
        if message["call"] == self.call:
            self.rest("dropped")
            if message["reason"] == "no_credit":
                # The lowest codes have leaked, and many people try them.
                code = -1 - self.simulation.skewed_index(50) if self.random.random() < 0.2 else next(self.network.ids)
                self.send(self.network.shops[code % len(self.network.shops)], "redeem", code=code, account=self.account)


@dataclasses.dataclass
class Session:
    id: int
    call: Message
    number: int = 0  # of the last request
    waiting: bool = False
    closing: bool = False
    quota: int = 0
    unreported: int = 0
    meter: int = 0


class Gateway(Node):
    """By session, `quota` has the units that it may still carry, and `meter` those that it has. `unacked` has the units of the records in its durable spool."""

    def __init__(self, simulation: Simulation, network: Network, number: int) -> None:
        super().__init__(simulation, network, f"gateway-{number:02}", region=number % 4, calls={}, quota={}, meter={}, unacked={},
                         carried=0, recorded=0, forgotten=0)
        self.sessions: dict[int, Session] = {}

    def on_attach(self, sender: Process, message: Message) -> None:
        session = Session(next(self.network.ids), {name: message[name] for name in ("call", "phone", "account", "service")})
        self.sessions[session.id] = session
        self.patch("calls", message["call"], session.id)
        self.patch("meter", session.id, 0)
        self.request(session)

    on_handover = on_attach

    def request(self, session: Session) -> None:
        """Reports what was used, and gives back the rest of the quota."""
        session.number, session.waiting, session.quota = session.number + 1, True, 0
        self.patch("quota", session.id, None)
        self.ask(session, session.number, session.unreported, session.closing, 1)
        session.unreported = 0
        self.after(QUOTA_MILLIS, self.quota_expires, session, session.number)

    def ask(self, session: Session, number: int, used: int, final: bool, attempt: int) -> None:
        if session.id not in self.sessions or (session.number, session.waiting) != (number, True):
            return
        if attempt > TRIES:
            self.finish(session, "no_answer")
            return
        self.send(self.network.charger_of(session.call["account"]), "request", session=session.id, number=number, used=used, final=final, attempt=attempt,
                  account=session.call["account"], service=session.call["service"])
        self.after(RETRY_MILLIS, self.ask, session, number, used, final, attempt + 1)

    def quota_expires(self, session: Session, number: int) -> None:
        if session.id in self.sessions and session.number == number:
            if session.unreported:
                self.request(session)
            else:
                self.tell(session, "dropped", reason="idle")
                self.close(session)

    def tell(self, session: Session, kind: str, **data: Any) -> None:
        if not session.closing:
            self.send(self.network.phones[session.call["phone"]], kind, call=session.call["call"], session=session.id, **data)

    def on_answer(self, charger: Process, message: Message) -> None:
        session = self.sessions.get(message["session"])
        if not session or (session.number, session.waiting) != (message["number"], True):
            return
        if message["result"] != "granted":
            self.finish(session, message["result"])
        elif session.closing:
            self.request(session)
        else:
            session.waiting, session.quota = False, message["units"]
            self.patch("quota", session.id, session.quota)
            if session.number == 1:
                self.tell(session, "connected")

    def on_traffic(self, phone: Process, message: Message) -> None:
        if (session := self.sessions.get(message["session"])) and session.quota:
            units = min(session.quota, message["units"])
            session.quota, session.unreported, session.meter = session.quota - units, session.unreported + units, session.meter + units
            self.patch("quota", session.id, session.quota)
            self.patch("meter", session.id, session.meter)
            self.add(carried=units)
            if not session.quota:
                self.request(session)

    def on_detach(self, phone: Process, message: Message) -> None:
        if session := self.sessions.get(message["session"]):
            self.close(session)

    def on_move(self, phone: Process, message: Message) -> None:
        if (session := self.sessions.get(message["session"])) and not session.closing:
            self.close(session)
            self.send(self.network.gateways[message["cell"]], "handover", **session.call)

    def release(self, session: Session) -> None:
        if not session.closing:
            session.closing = True
            self.patch("calls", session.call["call"], None)

    def close(self, session: Session) -> None:
        self.release(session)
        if not session.waiting:
            self.request(session)

    def remove(self, session: Session) -> None:
        self.release(session)
        del self.sessions[session.id]
        self.patch("quota", session.id, None)
        self.patch("meter", session.id, None)

    def finish(self, session: Session, reason: str) -> None:
        self.tell(session, "dropped", reason=reason)
        self.remove(session)
        self.add(recorded=session.meter)
        account = session.call["account"]
        mediator = self.network.mediators[account % len(self.network.mediators)]
        self.patch("unacked", self.post(mediator, "record", session=session.id, account=account, units=session.meter, reason=reason), session.meter)

    def forget(self) -> None:
        for session in list(self.sessions.values()):
            self.add(forgotten=session.meter)
            self.remove(session)


class Charger(Node):
    """Its state is durable. `balance` is what an account can still spend, `reserved` the money behind each session's quota, and `unacked` has gifts on their way."""

    def __init__(self, simulation: Simulation, network: Network, number: int, accounts: range) -> None:
        self.balance = dict.fromkeys(accounts, FIRST_BALANCE)
        super().__init__(simulation, network, f"charger-{number:02}", balance=self.balance, opening=FIRST_BALANCE * len(accounts), reserved={}, payer={},
                         barred={}, unacked={}, revenue=0, charged=0, written_off=0, topped_up=0, gifts_in=0, gifts_out=0, staged=0, tariff=0)
        self.tariff = 0
        self.reserved: dict[int, int] = {}
        self.answers: dict[int, Message] = {}
        self.barred: set[int] = set()

    def credit(self, account: int, amount: int) -> None:
        self.balance[account] += amount
        self.patch("balance", account, self.balance[account])
        if self.balance[account] < 0:
            self.simulation.violated.add("overdrawn")

    def debit(self, account: int, used: int, price: int) -> None:
        self.label("debit")
        self.credit(account, -used * price)
        self.add(revenue=used * price, charged=used)

    def free(self, session: int, account: int) -> None:
        self.credit(account, self.reserved.pop(session))
        self.patch("reserved", session, None)
        self.patch("payer", session, None)

    def on_request(self, gateway: Process, message: Message) -> None:
        session, account, used = message["session"], message["account"], message["used"]
        last = self.answers.get(session, {"number": 0})
        if message["number"] > last["number"]:
            expired = last["number"] > 0 and session not in self.reserved
            if expired:
                self.add(written_off=used)
            elif last["number"]:
                self.free(session, account)
                self.debit(account, used, last["price"])
            self.answers[session] = self.decide(message, expired)
        elif message["number"] < last["number"]:
            return
        elif used and last["result"] != "expired" and self.simulation.bug_strikes("debit_retry", 0.3):
            self.simulation.violated.add("debited_twice")
            self.debit(account, used, last["price"])
        self.send(gateway, "answer", **self.answers[session])

    def decide(self, request: Message, expired: bool) -> Message:
        session, account = request["session"], request["account"]
        price = {"emergency": 0, "data": 1 + self.tariff % 2, "voice": 2 + self.tariff % 3}[request["service"]]
        units = max(0, min(QUOTA, self.balance[account] // price)) if price else QUOTA
        if units < QUOTA and self.simulation.bug_strikes("overbook", 0.05):
            units = QUOTA
        barred = account in self.barred and price > 0
        result = "expired" if expired else "closed" if request["final"] else "barred" if barred else "granted" if units else "no_credit"
        if result == "granted":
            self.reserved[session] = units * price
            self.credit(account, -units * price)
            self.patch("reserved", session, units * price)
            self.patch("payer", session, account)
            self.later(RESERVATION_MILLIS, self.expire, session, account, request["number"])
        return {"session": session, "number": request["number"], "account": account, "service": request["service"], "result": result,
                "units": units if result == "granted" else 0, "price": price, "version": self.tariff}

    def expire(self, session: int, account: int, number: int) -> None:
        if session in self.reserved and self.answers[session]["number"] == number:
            self.label("expire")
            self.free(session, account)

    def on_top_up(self, shop: Process, message: Message) -> None:
        if self.accept(shop, message):
            self.credit(message["account"], message["amount"])
            self.add(topped_up=message["amount"])

    def on_give(self, phone: Process, message: Message) -> None:
        friend, amount = message["friend"], message["amount"]
        if friend != message["account"] and self.balance[message["account"]] >= amount:
            self.credit(message["account"], -amount)
            self.add(gifts_out=amount)
            self.patch("unacked", self.post(self.network.charger_of(friend), "gift", account=friend, amount=amount), amount)

    def on_gift(self, charger: Process, message: Message) -> None:
        if self.accept(charger, message):
            self.credit(message["account"], message["amount"])
            self.add(gifts_in=message["amount"])

    def on_bar(self, mediator: Process, message: Message) -> None:
        if message["account"] not in self.barred:
            self.barred.add(message["account"])
            self.patch("barred", message["account"], True)
            self.later(BAR_MILLIS, self.unbar, message["account"])

    def unbar(self, account: int) -> None:
        self.barred.remove(account)
        self.patch("barred", account, None)

    def on_stage(self, catalog: Process, message: Message) -> None:
        if self.accept(catalog, message):
            self.set(staged=message["version"])

    def on_activate(self, catalog: Process, message: Message) -> None:
        if self.accept(catalog, message):
            self.tariff = message["version"]
            self.set(tariff=self.tariff)


class VoucherShop(Node):
    """Its `unacked` has the top-ups that a charger has yet to confirm."""

    def __init__(self, simulation: Simulation, network: Network, number: int) -> None:
        super().__init__(simulation, network, f"shop-{number}", unacked={}, sold=0)
        self.spent: set[int] = set()

    def on_redeem(self, phone: Process, message: Message) -> None:
        if message["code"] in self.spent:
            if not self.simulation.bug_strikes("reuse_voucher", 0.2):
                self.label("refuse")
                return
            self.simulation.violated.add("voucher_spent_twice")
        self.spent.add(message["code"])
        amount = self.random.choice([500, 1000, 2000])
        self.add(sold=amount)
        ticket = self.post(self.network.charger_of(message["account"]), "top_up", account=message["account"], code=message["code"], amount=amount)
        self.patch("unacked", ticket, amount)


class Mediator(Node):
    """Its durable `usage` has each account's units in the open batch, and `unacked` those of each batch that billing has yet to confirm."""

    def __init__(self, simulation: Simulation, network: Network, number: int, billing: Process) -> None:
        super().__init__(simulation, network, f"mediator-{number:02}", usage={}, unacked={}, collected=0)
        self.billing = billing
        self.usage: collections.Counter[int] = collections.Counter()

    def on_record(self, gateway: Process, message: Message) -> None:
        account, units = message["account"], message["units"]
        if self.accept(gateway, message) and units:
            if not self.usage:
                self.later(BATCH_MILLIS, self.flush)
            self.usage[account] += units
            self.patch("usage", account, self.usage[account])
            self.add(collected=units)
            if self.usage[account] - units <= FRAUD_UNITS < self.usage[account]:
                self.send(self.network.charger_of(account), "bar", account=account)

    def flush(self) -> None:
        units = self.usage.total()
        self.patch("unacked", self.post(self.billing, "batch", units=units), units)
        self.usage.clear()
        self.set(usage=None)


class Billing(Node):
    def on_batch(self, mediator: Process, message: Message) -> None:
        if self.accept(mediator, message):
            self.add(billed=message["units"])


class Catalog(Node):
    """Stages a tariff on every charger, then activates it on every charger, and only then starts on the next."""

    def __init__(self, simulation: Simulation, network: Network) -> None:
        super().__init__(simulation, network, "catalog", phase="steady", version=0)
        self.phase, self.version = "steady", 0
        self.after(TARIFF_MILLIS / 5, self.publish)

    def publish(self) -> None:
        if self.simulation.loaded():
            self.version += 1
            self.label("publish")
            self.announce("stage")

    def announce(self, phase: str) -> None:
        self.phase = phase
        self.set(phase=phase, version=self.version)
        for charger in self.network.chargers:
            self.post(charger, phase, version=self.version)

    def acknowledged(self, ticket: int) -> None:
        if self.outbox:
            return
        if self.phase == "stage":
            self.announce("activate")
        else:
            self.set(phase="steady")
            self.after(TARIFF_MILLIS, self.publish)


def build(simulation: Simulation) -> None:
    gateways, chargers, mediators, shops = simulation.size // 8, simulation.size // 16, simulation.size // 32, max(1, simulation.size // 64)
    phones = simulation.size - gateways - chargers - mediators - shops - 2
    network = Network(accounts=phones)
    billing = Billing(simulation, network, "billing", billed=0)
    Catalog(simulation, network)
    network.gateways = [Gateway(simulation, network, number) for number in range(gateways)]
    network.chargers = [Charger(simulation, network, number, range(number, network.accounts, chargers)) for number in range(chargers)]
    network.mediators = [Mediator(simulation, network, number, billing) for number in range(mediators)]
    network.shops = [VoucherShop(simulation, network, number) for number in range(shops)]
    network.phones = [Phone(simulation, network, number) for number in range(phones)]
    simulation.crash_now_and_then(network.gateways, 800)
    simulation.crash_now_and_then([*network.chargers, *network.mediators, *network.shops], 1000)


if __name__ == "__main__":
    main(__file__, build, BUGS)

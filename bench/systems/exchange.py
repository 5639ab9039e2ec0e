#!/usr/bin/env python3
"""A stock exchange with brokers, order books and quote feeds, which exchange.toml asks about.

Traders send orders for Zipf-hot symbols to their broker, who reserves the shares of a sale and passes the order on. An engine keeps
each symbol's book, matches orders, and numbers its quotes for the feeds. An engine that crashes cancels its resting orders on restart.
"""
import collections
import dataclasses
from typing import Any

from simulation import Process, Simulation, main

BUGS = ["fill_twice", "sell_unreserved", "match_while_halted"]
SYMBOLS, FIRST_SHARES, MOST_OPEN, LIFETIME, PATIENCE = 400, 300, 6, 150, 1500

Message = dict[str, Any]


@dataclasses.dataclass
class Market:
    engines: list["Engine"] = dataclasses.field(default_factory=list)
    feeds: list["Feed"] = dataclasses.field(default_factory=list)
    traders: dict[str, "Trader"] = dataclasses.field(default_factory=dict)
    orders: int = 0


class Member(Process):
    """A process whose transport drops duplicates."""

    def deliver(self, sender: Process, message_id: str, data: Message, how: str) -> None:
        if how == "recv":
            super().deliver(sender, message_id, data, how)


class Trader(Member):
    def __init__(self, simulation: Simulation, market: Market, number: int, broker: "Broker") -> None:
        super().__init__(simulation, f"trader-{number:03}", role="trader", broker=broker.name, open={}, traded=0, refused=0)
        self.market, self.broker = market, broker
        self.open: dict[int, int] = {}
        self.traded = self.refused = 0
        self.after(self.random.uniform(0, 40), self.trade)

    def trade(self) -> None:
        if not self.simulation.loaded():
            return
        self.after(self.random.expovariate(1 / 40), self.trade)
        if len(self.open) < MOST_OPEN:
            self.market.orders += 1
            order, symbol = self.market.orders, self.simulation.skewed_index(SYMBOLS)
            self.open[order] = symbol
            self.patch("open", order, symbol)
            self.send(self.broker, "place", order=order, symbol=symbol, side=self.random.choice(["buy", "sell"]),
                      shares=self.random.randint(1, 20), price=100 + self.random.randint(-3, 3))
            self.after(PATIENCE, self.close, order)

    def close(self, order: int) -> None:
        if self.open.pop(order, None) is not None:
            self.patch("open", order, None)

    def on_closed(self, broker: Process, message: Message) -> None:
        self.close(message["order"])

    def on_refused(self, broker: Process, message: Message) -> None:
        self.refused += 1
        self.set(refused=self.refused)
        self.close(message["order"])

    def on_executed(self, broker: Process, message: Message) -> None:
        self.traded += message["shares"]
        self.set(traded=self.traded)
        if message["last"]:
            self.close(message["order"])


class Broker(Member):
    """Its `free` counts the shares of each symbol that it may sell. Those of a sale travel with the order."""

    def __init__(self, simulation: Simulation, market: Market, number: int) -> None:
        self.market, self.free = market, dict.fromkeys(range(SYMBOLS), FIRST_SHARES)
        super().__init__(simulation, f"broker-{number:02}", role="broker", city=number % 3, free=self.free, cash=0, working={}, exposure=0)
        self.working: dict[int, tuple[Process, int]] = {}
        self.cash = 0

    def move(self, symbol: int, shares: int) -> None:
        if shares:
            self.free[symbol] += shares
            self.patch("free", symbol, self.free[symbol])

    def work(self, order: int, trader: Process, shares: int) -> None:
        self.working[order] = (trader, shares)
        if not shares:
            del self.working[order]
        self.patch("working", order, shares or None)
        self.set(exposure=sum(left for _, left in self.working.values()))

    def on_place(self, trader: Process, message: Message) -> None:
        symbol, carried = message["symbol"], message["shares"] * (message["side"] == "sell")
        if self.free[symbol] < carried and not self.simulation.bug_strikes("sell_unreserved", 0.01):
            self.send(trader, "refused", order=message["order"], symbol=symbol)
            return
        self.move(symbol, -carried)
        self.work(message["order"], trader, message["shares"])
        fields = {name: value for name, value in message.items() if name != "kind"}
        self.send(self.market.engines[symbol % len(self.market.engines)], "order", carried=carried, **fields)
        self.after(PATIENCE, self.on_cancelled, self, {"order": message["order"], "symbol": symbol, "carried": 0})

    def on_fill(self, engine: Process, message: Message) -> None:
        self.move(message["symbol"], message["carried"] * (2 if self.simulation.bug_strikes("fill_twice", 0.0001) else 1))
        self.cash += message["cash"]
        self.set(cash=self.cash)
        if message["order"] in self.working:
            trader, left = self.working[message["order"]]
            self.work(message["order"], trader, left - message["shares"])
            self.send(trader, "executed", order=message["order"], symbol=message["symbol"], shares=message["shares"], last=left == message["shares"])

    def on_cancelled(self, engine: Process, message: Message) -> None:
        self.move(message["symbol"], message["carried"])
        if message["order"] in self.working:
            trader = self.working[message["order"]][0]
            self.work(message["order"], trader, 0)
            self.send(trader, "closed", order=message["order"], symbol=message["symbol"])


class Engine(Member):
    def __init__(self, simulation: Simulation, market: Market, number: int) -> None:
        super().__init__(simulation, f"engine-{number:02}", role="engine", city=number % 3, up=True, halted=False,
                         offered={}, wanted={}, best_bid={}, best_ask={}, sequence={}, resting=0, volume=0)
        self.market = market
        self.books: dict[int, list[tuple[Process, Message]]] = collections.defaultdict(list)
        self.sequence: dict[int, int] = collections.Counter()
        self.volume, self.halted = 0, False

    def show(self, symbol: int) -> None:
        bids, asks = ([order for _, order in self.books[symbol] if order["side"] == side] for side in ("buy", "sell"))
        self.patch("wanted", symbol, sum(order["shares"] for order in bids) or None)
        self.patch("offered", symbol, sum(order["shares"] for order in asks) or None)
        self.patch("best_bid", symbol, max((order["price"] for order in bids), default=None))
        self.patch("best_ask", symbol, min((order["price"] for order in asks), default=None))
        self.set(resting=sum(map(len, self.books.values())))

    def on_order(self, broker: Process, message: Message) -> None:
        order, symbol, sign = dict(message), message["symbol"], 1 if message["side"] == "buy" else -1
        others = sorted((entry for entry in self.books[symbol] if entry[1]["side"] != order["side"]), key=lambda entry: sign * entry[1]["price"])
        self.books[symbol].append((broker, order))
        if self.halted and not self.simulation.bug_strikes("match_while_halted", 0.1):
            self.cancel(broker, order)
            return
        for entry in others:
            if order["shares"] and sign * (order["price"] - entry[1]["price"]) >= 0:
                self.match(symbol, entry, (broker, order))
        self.books[symbol] = [entry for entry in self.books[symbol] if entry[1]["shares"]]
        self.show(symbol)
        self.after(LIFETIME, self.cancel, broker, order)

    def match(self, symbol: int, *entries: tuple[Process, Message]) -> None:
        shares, price = min(order["shares"] for _, order in entries), entries[0][1]["price"]
        self.volume += shares
        self.sequence[symbol] += 1
        self.set(volume=self.volume)
        self.patch("sequence", symbol, self.sequence[symbol])
        for broker, order in entries:
            order["shares"] -= shares
            buys = order["side"] == "buy"
            self.send(broker, "fill", order=order["order"], symbol=symbol, shares=shares, price=price, trade=self.sequence[symbol],
                      carried=shares * buys, cash=shares * price * (-1 if buys else 1))
        for feed in self.market.feeds[symbol % 8::8]:
            self.send(feed, "quote", symbol=symbol, trade=self.sequence[symbol], price=price)

    def cancel(self, broker: Process, order: Message) -> None:
        if order["shares"] and self.up:
            self.books[order["symbol"]].remove((broker, order))
            self.send(broker, "cancelled", order=order["order"], symbol=order["symbol"], carried=order["shares"] * (order["side"] == "sell"))
            order["shares"] = 0
            self.show(order["symbol"])

    def recover(self) -> None:
        for book in list(self.books.values()):
            for entry in list(book):
                self.cancel(*entry)
        self.halt(True)
        self.after(100, self.halt, False)

    def halt(self, halted: bool) -> None:
        self.halted = halted
        self.set(halted=halted)


class Feed(Member):
    def __init__(self, simulation: Simulation, number: int) -> None:
        super().__init__(simulation, f"feed-{number:02}", role="feed", channel=number % 8, shown={}, price={}, gaps=0)
        self.shown: dict[int, int] = collections.Counter()
        self.gaps = 0

    def on_quote(self, engine: Process, message: Message) -> None:
        symbol = message["symbol"]
        if message["trade"] > self.shown[symbol]:
            self.gaps += message["trade"] > self.shown[symbol] + 1
            self.shown[symbol] = message["trade"]
            self.patch("shown", symbol, message["trade"])
            self.patch("price", symbol, message["price"])
            self.set(gaps=self.gaps)


def build(simulation: Simulation) -> None:
    market, engines, brokers, feeds = Market(), simulation.size // 16, simulation.size // 8, 16
    market.engines = [Engine(simulation, market, number) for number in range(engines)]
    market.feeds = [Feed(simulation, number) for number in range(feeds)]
    houses = [Broker(simulation, market, number) for number in range(brokers)]
    for number in range(simulation.size - engines - brokers - feeds):
        Trader(simulation, market, number, houses[number % brokers])
    simulation.crash_now_and_then(market.engines, 1500)


if __name__ == "__main__":
    main(__file__, build, BUGS)

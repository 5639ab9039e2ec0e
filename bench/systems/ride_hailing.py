#!/usr/bin/env python3
"""A ride-hailing service with dispatchers, drivers and wallets, which ride_hailing.toml asks about.

Riders ask the dispatcher of a Zipf-hot district for a ride. It offers the ride to one free driver at a time, and raises its prices when rides queue.
A driver belongs to the district where its last trip ended. A wallet holds the fare back first, and pays the driver after the trip. Dispatchers crash.
"""
import dataclasses
from typing import Any

from simulation import Process, Simulation, main

BUGS = ["pay_twice", "accept_while_busy", "overdraw"]
FIRST_BALANCE, TOP_UP, OFFER_MILLIS, PATIENCE, BEACON_MILLIS = 200, 200, 40, 400, 250

Message = dict[str, Any]


@dataclasses.dataclass
class City:
    dispatchers: list["Dispatcher"] = dataclasses.field(default_factory=list)
    wallets: list["Wallet"] = dataclasses.field(default_factory=list)
    riders: list["Rider"] = dataclasses.field(default_factory=list)
    rides: int = 0

    def wallet_of(self, rider: int) -> "Wallet":
        return self.wallets[rider % len(self.wallets)]


class Member(Process):
    """A process whose transport drops duplicates."""

    def deliver(self, sender: Process, message_id: str, data: Message, how: str) -> None:
        if how == "recv":
            super().deliver(sender, message_id, data, how)


def details(message: Message) -> Message:
    return {name: message[name] for name in ("ride", "rider", "fare", "goal")}


class Rider(Member):
    def __init__(self, simulation: Simulation, city: City, number: int) -> None:
        super().__init__(simulation, f"rider-{number:03}", role="rider", number=number, state="home", ride=0, district=0, driver="", gave_up=0)
        self.city, self.number, self.state, self.ride, self.gave_up = city, number, "home", 0, 0
        self.after(self.random.uniform(0, 300), self.hail)

    def become(self, state: str, **variables: Any) -> None:
        self.state = state
        self.set(state=state, **variables)

    def hail(self) -> None:
        if self.simulation.loaded():
            self.city.rides += 1
            self.ride = self.city.rides
            district, goal = (self.simulation.skewed_index(len(self.city.dispatchers)) for _ in range(2))
            self.become("waiting", ride=self.ride, district=district)
            self.send(self.city.dispatchers[district], "hail", ride=self.ride, rider=self.number, goal=goal)
            self.after(PATIENCE, self.go_home, self.ride, "waiting")

    def go_home(self, ride: int, state: str) -> None:
        if (ride, state) == (self.ride, self.state):
            self.gave_up += state == "waiting"
            self.become("home", ride=0, driver="", gave_up=self.gave_up)
            self.after(self.random.expovariate(1 / 200), self.hail)

    def on_declined(self, wallet: Process, message: Message) -> None:
        self.send(wallet, "top_up", rider=self.number, amount=TOP_UP)
        self.go_home(message["ride"], "waiting")

    def on_picked_up(self, driver: Process, message: Message) -> None:
        if (message["ride"], "waiting") == (self.ride, self.state):
            self.become("riding", driver=driver.name)
            self.after(PATIENCE, self.go_home, self.ride, "riding")

    def on_dropped_off(self, driver: Process, message: Message) -> None:
        self.go_home(message["ride"], "riding")


class Dispatcher(Member):
    """Its `queue` has the fare of each ride that lacks a driver, `offered` whom it has asked, and `free` the drivers whom it may ask."""

    def __init__(self, simulation: Simulation, city: City, number: int) -> None:
        super().__init__(simulation, f"dispatcher-{number:02}", role="dispatcher", district=number, borough=number % 4, up=True,
                         queue={}, offered={}, free={}, surge=1, matched=0)
        self.city, self.surge, self.matched = city, 1, 0
        self.queue: dict[int, Message] = {}
        self.offered: dict[int, Process] = {}
        self.free: dict[str, Process] = {}

    def on_hail(self, rider: Process, message: Message) -> None:
        fare = self.random.randint(5, 15) * self.surge
        self.send(self.city.wallet_of(message["rider"]), "hold", **details(message | {"fare": fare}))

    def on_held(self, wallet: Process, message: Message) -> None:
        self.queue[message["ride"]] = details(message)
        self.patch("queue", message["ride"], message["fare"])
        self.after(PATIENCE / 2, self.expire, message["ride"])
        self.dispatch()

    def on_available(self, driver: Process, message: Message) -> None:
        self.free[driver.name] = driver
        self.patch("free", driver.name, True)
        self.dispatch()

    def on_leaving(self, driver: Process, message: Message) -> None:
        if self.free.pop(driver.name, None):
            self.patch("free", driver.name, None)

    def dispatch(self) -> None:
        for ride in [ride for ride in self.queue if ride not in self.offered][: len(self.free)]:
            driver = self.offered[ride] = self.free.pop(next(iter(self.free)))
            self.patch("free", driver.name, None)
            self.patch("offered", ride, driver.name)
            self.send(driver, "offer", **self.queue[ride])
            self.after(OFFER_MILLIS, self.on_refuse, driver, {"ride": ride})
        if (surge := min(4, 1 + len(self.queue) // 5)) != self.surge:
            self.surge = surge
            self.set(surge=surge)

    def on_refuse(self, driver: Process, message: Message) -> None:
        if self.offered.get(message["ride"]) is driver:
            del self.offered[message["ride"]]
            self.patch("offered", message["ride"], None)
            self.dispatch()

    def on_accept(self, driver: Process, message: Message) -> None:
        if self.offered.get(message["ride"]) is driver:
            self.matched += 1
            self.set(matched=self.matched)
            self.send(driver, "assign", **self.drop(message["ride"]))
            self.dispatch()

    def drop(self, ride: int) -> Message:
        if self.offered.pop(ride, None):
            self.patch("offered", ride, None)
        self.patch("queue", ride, None)
        return self.queue.pop(ride)

    def expire(self, ride: int) -> None:
        if ride in self.queue:
            self.send(self.city.wallet_of(self.queue[ride]["rider"]), "release", **self.drop(ride))

    def forget(self) -> None:
        for ride in list(self.queue):
            self.drop(ride)
        for driver in list(self.free.values()):
            self.on_leaving(driver, {})


class Driver(Member):
    def __init__(self, simulation: Simulation, city: City, number: int) -> None:
        self.district = simulation.skewed_index(len(city.dispatchers))
        super().__init__(simulation, f"driver-{number:03}", role="driver", state="free", ride=0, district=self.district, earned=0, trips=0)
        self.city, self.state, self.ride, self.earned, self.trips = city, "free", 0, 0, 0
        self.after(self.random.uniform(0, BEACON_MILLIS), self.beacon)

    def become(self, state: str, ride: int) -> None:
        self.state, self.ride = state, ride
        self.set(state=state, ride=ride)

    def beacon(self) -> None:
        if self.simulation.loaded():
            self.after(BEACON_MILLIS, self.beacon)
            if self.state == "free" and self.random.random() < 0.2:
                self.send(self.city.dispatchers[self.district], "leaving")
                self.arrive(self.simulation.skewed_index(len(self.city.dispatchers)))
            elif self.state == "free":
                self.arrive(self.district)

    def arrive(self, district: int) -> None:
        self.district = district
        self.become("free", 0)
        self.set(district=district)
        self.send(self.city.dispatchers[district], "available")

    def on_offer(self, dispatcher: Process, message: Message) -> None:
        if self.state == "free" and self.random.random() < 0.85:
            self.become("accepted", message["ride"])
            self.send(dispatcher, "accept", ride=message["ride"])
            self.after(2 * OFFER_MILLIS, self.withdraw, message["ride"])
        elif self.simulation.bug_strikes("accept_while_busy", 0.01):
            if self.ride != message["ride"]:
                self.simulation.violated.add("accepts_while_busy")
            self.send(dispatcher, "accept", ride=message["ride"])
        else:
            self.send(dispatcher, "refuse", ride=message["ride"])

    def withdraw(self, ride: int) -> None:
        if (self.state, self.ride) == ("accepted", ride):
            self.arrive(self.district)

    def on_assign(self, dispatcher: Process, message: Message) -> None:
        if (self.state, self.ride) == ("accepted", message["ride"]):
            self.become("fetching", message["ride"])
            self.after(self.random.uniform(10, 60), self.pick_up, details(message))

    def pick_up(self, trip: Message) -> None:
        self.become("driving", trip["ride"])
        self.send(self.city.riders[trip["rider"]], "picked_up", ride=trip["ride"])
        self.after(self.random.uniform(40, 220), self.drop_off, trip)

    def drop_off(self, trip: Message) -> None:
        self.trips += 1
        self.set(trips=self.trips)
        self.send(self.city.riders[trip["rider"]], "dropped_off", ride=trip["ride"])
        self.send(self.city.wallet_of(trip["rider"]), "charge", **trip)
        self.arrive(trip["goal"])

    def on_payout(self, wallet: Process, message: Message) -> None:
        self.earned += message["amount"]
        self.set(earned=self.earned)


class Wallet(Member):
    """Its `funded` counts all the money that has come in, and `fees` what the service has kept."""

    def __init__(self, simulation: Simulation, number: int, riders: range) -> None:
        self.balance = dict.fromkeys(riders, FIRST_BALANCE)
        self.funded, self.fees = FIRST_BALANCE * len(riders), 0
        super().__init__(simulation, f"wallet-{number:02}", role="wallet", balance=self.balance, holds={}, funded=self.funded, fees=0)
        self.holds: dict[int, int] = {}

    def credit(self, rider: int, amount: int) -> None:
        self.balance[rider] += amount
        self.patch("balance", rider, self.balance[rider])

    def on_top_up(self, rider: Process, message: Message) -> None:
        self.funded += message["amount"]
        self.set(funded=self.funded)
        self.credit(message["rider"], message["amount"])

    def on_hold(self, dispatcher: "Dispatcher", message: Message) -> None:
        if self.balance[message["rider"]] < message["fare"] and not self.simulation.bug_strikes("overdraw", 0.01):
            self.send(dispatcher.city.riders[message["rider"]], "declined", ride=message["ride"])
            return
        self.credit(message["rider"], -message["fare"])
        if self.balance[message["rider"]] < 0:
            self.simulation.violated.add("overdrawn")
        self.holds[message["ride"]] = message["fare"]
        self.patch("holds", message["ride"], message["fare"])
        self.send(dispatcher, "held", **details(message))
        self.after(3 * PATIENCE, self.on_release, self, message)

    def take(self, ride: int) -> int:
        self.patch("holds", ride, None)
        return self.holds.pop(ride)

    def on_release(self, sender: Process, message: Message) -> None:
        if message["ride"] in self.holds:
            self.credit(message["rider"], self.take(message["ride"]))

    def on_charge(self, driver: Process, message: Message) -> None:
        if message["ride"] in self.holds:
            fare = self.take(message["ride"])
            self.fees += fare // 5
            self.set(fees=self.fees)
            self.send(driver, "payout", ride=message["ride"], amount=fare - fare // 5)
            if self.simulation.bug_strikes("pay_twice", 0.001):
                self.simulation.violated |= {"paid_twice", "money_conserved"}
                self.send(driver, "payout", ride=message["ride"], amount=fare - fare // 5)


def build(simulation: Simulation) -> None:
    city, districts, wallets, drivers = City(), simulation.size // 16, simulation.size // 32, simulation.size * 5 // 16
    riders = simulation.size - districts - wallets - drivers
    city.dispatchers = [Dispatcher(simulation, city, number) for number in range(districts)]
    city.wallets = [Wallet(simulation, number, range(number, riders, wallets)) for number in range(wallets)]
    city.riders = [Rider(simulation, city, number) for number in range(riders)]
    for number in range(drivers):
        Driver(simulation, city, number)
    simulation.crash_now_and_then(city.dispatchers, 1500)


if __name__ == "__main__":
    main(__file__, build, BUGS)

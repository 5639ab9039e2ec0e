#!/usr/bin/env python3
"""Simulates a job scheduler over a network of warehouses, for the questions of fulfilment.toml.

  bench/systems/fulfilment.py OUT [--seed S] [--processes N] [--events E] [--bugs BUG...] [--stop-under-load]

A shop pays for each order with credits that the head office grants it, and submits it as a job until it hears the result.
A scheduler leases each job to one of its workers for a limited time, and steals jobs from others when its workers are idle.
Only the clocks keep a worker from working past its lease. The worker picks the goods at a depot. Depots move stock between
them, and count it in numbered periods, by Lai and Yang's snapshot. Schedulers send numbered charges to the billing service.
"""
import collections

from simulation import Process, main

BUGS = ["overrun_lease", "steal_copies", "double_unload", "oversell", "double_grant", "double_billing"]
SKUS = 200
FIRST_STOCK, LOW_STOCK, SUPPLY = 40, 15, 60
ALL_CREDITS, LOW_CREDITS, GRANT = 100_000_000, 500, 1000
OPEN_ORDERS = 32
LEASE_MILLIS = 150
GUARD_MILLIS = 25  # a worker stops this long before its lease ends
RETRY_MILLIS = 500
PERIOD_MILLIS = 2000


class Bookkeeper(Process):
    """A process that can read back the counters and maps that it logs."""

    def __init__(self, simulation, name, **init):
        super().__init__(simulation, name, up=True, **init)
        self.counters = {variable: value for variable, value in init.items() if not isinstance(value, dict)}
        self.maps = collections.defaultdict(dict, {variable: dict(value) for variable, value in init.items() if isinstance(value, dict)})

    def add(self, **amounts):
        for variable, amount in amounts.items():
            self.counters[variable] += amount
            self.set(**{variable: self.counters[variable]})

    def put(self, variable, key, value):
        self.maps[variable][key] = value
        self.patch(variable, key, value)

    def add_at(self, variable, key, amount):
        self.put(variable, key, self.maps[variable].get(key, 0) + amount)

    def remove(self, variable, key):
        self.patch(variable, key, None)
        return self.maps[variable].pop(key)

    def every(self, millis, action):
        def tick():
            if self.up:
                action()
            self.after(millis, tick)

        self.after(self.random.uniform(0, millis), tick)


class HeadOffice(Bookkeeper):
    def __init__(self, simulation):
        super().__init__(simulation, "office", role="office", credits=ALL_CREDITS, announced=0)
        self.every(PERIOD_MILLIS, self.announce_period)

    def announce_period(self):
        if self.simulation.loaded():
            self.add(announced=1)
            for depot in self.simulation.depots:
                self.send(depot, "count", period=self.counters["announced"])

    def on_refill(self, shop, message):
        self.add(credits=-GRANT)
        self.add_at("granted", shop.name, GRANT)
        self.send(shop, "grant", credits=GRANT, grant=self.maps["granted"][shop.name] // GRANT)


class Billing(Bookkeeper):
    def __init__(self, simulation):
        super().__init__(simulation, "billing", role="billing", revenue=0)

    def on_bill(self, scheduler, message):
        billed = self.maps["billed_upto"].get(scheduler.name, 0)
        if message["first"] == billed + 1:
            self.add(revenue=message["amount"])
            self.put("billed_upto", scheduler.name, message["last"])
        elif self.simulation.bug_strikes("double_billing", 0.2):
            self.simulation.violated.update(["revenue_conserved", "revenue_conserved_skew"])
            self.add(revenue=message["amount"])
        self.send(scheduler, "billed", last=self.maps["billed_upto"].get(scheduler.name, 0))


class Shop(Bookkeeper):
    def __init__(self, simulation, name, scheduler):
        super().__init__(simulation, name, role="shop", credits=0, spent=0, placed=0, fulfilled=0, refused=0, throttled=0)
        self.scheduler, self.grants, self.next_refill = scheduler, set(), 0

    def order(self):
        sku, quantity = self.simulation.skewed_index(SKUS), self.random.randint(1, 4)
        price = quantity * (1 + sku % 5)
        if self.counters["credits"] < LOW_CREDITS and self.clock() >= self.next_refill:
            self.next_refill = self.clock() + 50
            self.send(self.simulation.office, "refill")
        if self.counters["credits"] < price or len(self.maps["open"]) == OPEN_ORDERS:
            self.add(throttled=1)
            return
        self.label("order")
        self.add(placed=1, credits=-price, spent=price)
        job = f"{self.name}/{self.counters['placed']}"
        self.put("open", job, self.clock())
        depot = self.simulation.depots[self.simulation.skewed_index(len(self.simulation.depots))]
        self.submit(dict(job=job, shop=self.name, depot=depot.name, sku=sku, quantity=quantity, price=price))

    def submit(self, order):
        if order["job"] in self.maps["open"]:
            self.send(self.scheduler, "submit", **order)
            self.after(RETRY_MILLIS, self.submit, order)

    def on_result(self, scheduler, message):
        if message["job"] not in self.maps["open"]:
            return
        self.label("result")
        self.remove("open", message["job"])
        if message["outcome"] == "shipped":
            self.add(fulfilled=1)
        else:
            self.add(refused=1, credits=message["price"], spent=-message["price"])

    def on_grant(self, office, message):
        if message["grant"] in self.grants:
            if not self.simulation.bug_strikes("double_grant", 1):
                return
            self.simulation.violated.update(["credits_conserved", "credits_per_shop", "credits_surely_minted"])
        self.grants.add(message["grant"])
        self.add(credits=message["credits"])


class Scheduler(Bookkeeper):
    def __init__(self, simulation, name):
        counters = dict.fromkeys(["accepted", "finished", "stolen_in", "stolen_out", "expired", "token", "charged", "charges", "acked"], 0)
        super().__init__(simulation, name, role="scheduler", **counters)
        self.orders, self.tokens = {}, {}
        self.every(10, self.steal)
        self.every(50, self.bill)

    def forget(self):
        self.maps["idle"].clear()
        self.set(idle=None)

    def on_submit(self, sender, message):
        self.admit(message, accepted=1)

    def on_handover(self, victim, message):
        self.admit(message, stolen_in=1)

    def admit(self, message, **counter):
        job = message["job"]
        status = self.maps["status"].get(job)
        if status is None:
            self.orders[job] = {field: value for field, value in message.items() if field != "kind"}
            self.add(**counter)
            self.enqueue(job)
        elif status == "moved":
            self.send(self.simulation.by_name[self.maps["moved_to"][job]], "handover", **self.orders[job])
        elif status in ("shipped", "short"):
            self.report(job)

    def enqueue(self, job):
        self.put("status", job, "queued")
        self.put("queue", job, self.clock())
        self.dispatch()

    def dispatch(self):
        while self.maps["queue"] and self.maps["idle"]:
            job, worker = next(iter(self.maps["queue"])), next(iter(self.maps["idle"]))
            self.remove("queue", job)
            self.remove("idle", worker)
            self.add(token=1)
            self.tokens[job] = self.counters["token"]
            self.put("status", job, "leased")
            self.put("holder", job, worker)
            self.add_at("attempts", job, 1)
            self.extend(job, "lease", **self.orders[job])

    def extend(self, leased, kind, **data):
        until = self.clock() + LEASE_MILLIS
        self.put("lease_until", leased, until)
        self.send(self.simulation.by_name[self.maps["holder"][leased]], kind, token=self.tokens[leased], until=until, **data)
        self.after(LEASE_MILLIS + 1, self.expire, leased, until)

    def release(self, job):
        del self.tokens[job]
        self.remove("lease_until", job)
        return self.simulation.by_name[self.remove("holder", job)]

    def expire(self, job, until):
        if self.maps["lease_until"].get(job) != until:
            return
        if not self.up:
            self.after(50, self.expire, job, until)
            return
        self.label("expire")
        self.add(expired=1)
        if self.release(job).job == job:
            self.simulation.violated.update(["works_without_lease", "works_without_lease_any_clock"])
        self.enqueue(job)

    def on_ready(self, worker, message):
        if worker.name not in self.maps["holder"].values():
            self.put("idle", worker.name, True)
            self.dispatch()

    def on_renew(self, worker, message):
        if self.tokens.get(message["job"]) == message["token"]:
            self.extend(message["job"], "renewed", job=message["job"])

    def on_done(self, worker, message):
        job = message["job"]
        if self.tokens.get(job) == message["token"]:
            self.label("finish")
            self.release(job)
            self.add(finished=1)
            self.put("status", job, message["outcome"])
            if message["outcome"] == "shipped":
                self.charge(job)
            self.report(job)
        self.on_ready(worker, message)

    def charge(self, job):
        if job in self.simulation.charged_jobs:
            self.simulation.violated.add("shipped_by_two_schedulers")
        self.simulation.charged_jobs.add(job)
        self.add(charges=1, charged=self.orders[job]["price"])
        self.put("unbilled", self.counters["charges"], self.orders[job]["price"])

    def report(self, job):
        order = self.orders[job]
        self.send(self.simulation.by_name[order["shop"]], "result", job=job, outcome=self.maps["status"][job], price=order["price"])

    def steal(self):
        victim = self.simulation.schedulers[self.simulation.skewed_index(len(self.simulation.schedulers))]
        if self.simulation.loaded() and len(self.maps["idle"]) >= 4 and victim is not self:
            self.send(victim, "steal")

    def on_steal(self, thief, message):
        own = [job for job in self.maps["queue"] if self.simulation.by_name[self.orders[job]["shop"]].scheduler is self]
        for job in own[-3:]:
            self.label("hand over")
            self.add(stolen_out=1)
            self.send(thief, "handover", **self.orders[job])
            if self.simulation.bug_strikes("steal_copies", 0.002):
                self.simulation.violated.add("scheduler_books")
                return
            self.remove("queue", job)
            self.put("status", job, "moved")
            self.put("moved_to", job, thief.name)

    def bill(self):
        unbilled = self.maps["unbilled"]
        if unbilled:
            self.send(self.simulation.billing, "bill", first=min(unbilled), last=max(unbilled), amount=sum(unbilled.values()))

    def on_billed(self, billing, message):
        while self.counters["acked"] < message["last"]:
            self.add(acked=1)
            self.remove("unbilled", self.counters["acked"])


class Worker(Bookkeeper):
    def __init__(self, simulation, name, scheduler):
        super().__init__(simulation, name, role="worker", scheduler=scheduler.name, busy=False, job="", token=0, until=0, completed=0, abandoned=0)
        self.scheduler, self.job, self.token, self.until, self.picked = scheduler, "", 0, 0, False
        self.every(200, self.offer)

    def offer(self):
        if not self.job:
            self.send(self.scheduler, "ready")

    def forget(self):
        if self.job:
            self.stop(abandoned=1)

    def stop(self, **counter):
        self.job = ""
        self.set(busy=False, job="")
        self.add(**counter)

    def on_lease(self, scheduler, message):
        if self.job or message["token"] <= self.token or self.clock() >= message["until"] - GUARD_MILLIS:
            return
        self.job, self.token, self.picked = message["job"], message["token"], False
        self.label("start")
        self.set(busy=True, job=self.job, token=self.token)
        self.hold_until(message["until"])
        depot = self.simulation.by_name[message["depot"]]
        self.send(depot, "pick", job=self.job, token=self.token, sku=message["sku"], quantity=message["quantity"])

    def holds(self, token):
        return self.job and token == self.token

    def hold_until(self, until):
        self.until = until
        self.set(until=until)
        left = until - GUARD_MILLIS - self.clock()
        self.after(max(0, left - 50), self.renew, self.token, until)
        self.after(left + (400 if self.simulation.bug_strikes("overrun_lease", 0.05) else 0), self.give_up, self.token, until)

    def renew(self, token, until):
        if self.holds(token) and until == self.until and self.picked:
            self.send(self.scheduler, "renew", job=self.job, token=token)

    def on_renewed(self, scheduler, message):
        if self.holds(message["token"]) and message["until"] > self.until:
            self.hold_until(message["until"])

    def give_up(self, token, until):
        if self.holds(token) and until == self.until:
            self.label("give up")
            self.stop(abandoned=1)

    def on_picked(self, depot, message):
        if self.holds(message["token"]) and not self.picked:
            self.picked = True
            self.after(self.random.expovariate(1 / 30), self.complete, self.token, message["outcome"])

    def complete(self, token, outcome):
        if self.holds(token):
            self.label("complete")
            self.send(self.scheduler, "done", job=self.job, token=token, outcome=outcome)
            self.stop(completed=1)


class Depot(Bookkeeper):
    def __init__(self, simulation, name):
        stock, units = dict.fromkeys(range(SKUS), FIRST_STOCK), SKUS * FIRST_STOCK
        super().__init__(simulation, name, role="depot", stock=stock, supplied=stock, on_hand=units, supplied_units=units, shipped_units=0, period=0)
        self.unloaded, self.next_restock = set(), {}

    def change_stock(self, sku, units):
        self.add_at("stock", sku, units)
        self.add(on_hand=units)

    def on_pick(self, worker, message):
        job, sku, quantity = message["job"], message["sku"], message["quantity"]
        if job not in self.maps["picked"]:
            if self.maps["stock"][sku] < quantity:
                if self.simulation.bug_strikes("oversell", 1):
                    self.simulation.violated.update(["negative_stock", "surely_negative_stock"])
                else:
                    quantity = 0
            self.label("pick")
            self.put("picked", job, quantity)
            self.change_stock(sku, -quantity)
            self.add_at("shipped", sku, quantity)
            self.add(shipped_units=quantity)
            self.restock(sku)
        self.send(worker, "picked", job=job, token=message["token"], outcome="shipped" if self.maps["picked"][job] else "short")

    def restock(self, sku):
        if self.maps["stock"][sku] < LOW_STOCK and self.clock() >= self.next_restock.get(sku, 0):
            self.next_restock[sku] = self.clock() + 20
            donor = self.random.choice(self.simulation.depots)
            if donor is not self and self.random.random() < 0.7:
                self.send(donor, "want", sku=sku)
            else:
                self.after(15, self.take_supply, sku)

    def take_supply(self, sku):
        if self.up:
            self.label("supply")
            self.change_stock(sku, SUPPLY)
            self.add_at("supplied", sku, SUPPLY)
            self.add(supplied_units=SUPPLY)

    def on_want(self, depot, message):
        sku = message["sku"]
        units = self.maps["stock"][sku] // 2
        if units >= 5:
            self.label("load")
            self.change_stock(sku, -units)
            self.send(depot, "transfer", truck=next(self.simulation.serial), sku=sku, units=units, period=self.counters["period"])
            self.restock(sku)

    def on_transfer(self, donor, message):
        if message["truck"] in self.unloaded:
            if not self.simulation.bug_strikes("double_unload", 1):
                return
            self.simulation.violated.update(["stock_conserved", "stock_per_sku", "stock_per_sku_skew", "depot_books"])
        self.unloaded.add(message["truck"])
        self.on_count(donor, message)
        self.label("unload")
        self.change_stock(message["sku"], message["units"])
        for period in range(message["period"] + 1, self.counters["period"] + 1):
            self.add_at("late", period, message["units"])

    def on_count(self, sender, message):
        books = self.counters
        while books["period"] < message["period"]:
            self.add(period=1)
            self.put("counted", books["period"], books["on_hand"] + books["shipped_units"] - books["supplied_units"])


def place_orders(simulation):
    """Orders arrive at about half the rate that all workers together could serve, and mostly at a few shops."""
    if simulation.loaded():
        shop = simulation.shops[simulation.skewed_index(len(simulation.shops))]
        shop.step(shop.order)
        simulation.schedule(simulation.random.expovariate(simulation.size / 150), place_orders, simulation)


def build(simulation):
    size = simulation.size
    simulation.office, simulation.billing, simulation.charged_jobs = HeadOffice(simulation), Billing(simulation), set()
    schedulers = simulation.schedulers = [Scheduler(simulation, f"scheduler-{n:02}") for n in range(max(2, size // 32))]
    simulation.depots = [Depot(simulation, f"depot-{n:02}") for n in range(size // 8)]
    simulation.shops = [Shop(simulation, f"shop-{n:03}", schedulers[n % len(schedulers)]) for n in range(size // 4)]
    workers = [Worker(simulation, f"worker-{n:03}", schedulers[n % len(schedulers)]) for n in range(size - len(simulation.processes))]
    simulation.by_name = {process.name: process for process in simulation.processes}
    simulation.schedule(0, place_orders, simulation)
    simulation.crash_now_and_then(workers + simulation.depots + schedulers, 300)


if __name__ == "__main__":
    main(__file__, build, BUGS)

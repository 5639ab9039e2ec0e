#!/usr/bin/env python3
"""Clients call servers that crash, restart and have a circuit breaker. Writes one run for suite.toml."""

import argparse
import heapq
import itertools
import json
import random
from collections.abc import Callable
from pathlib import Path

BUGS = ("talks_while_down", "forgets", "skips_probe", "bursts", "slow_tail")
NEXT_BREAKER = {"closed": "open", "open": "probing", "probing": "closed"}
MS_BETWEEN_CALLS = 100


class Simulation:
    """Time is in milliseconds. A server answers what it has missed once it is back."""

    def __init__(self, seed: int, bug: str | None, clients: int, calls: int) -> None:
        self.random, self.bug, self.calls = random.Random(seed), bug, calls
        self.servers = [f"server-{number}" for number in range(clients // 4 + 1)]
        self.logs = {name: [json.dumps({"init": {"breaker": "closed"}})] for name in self.servers}
        self.breakers = dict.fromkeys(self.servers, "closed")
        self.back_at = dict.fromkeys(self.servers, 0)
        self.now, self.ids = 0, itertools.count()
        self.agenda: list[tuple[int, int, Callable[[], None]]] = []
        for number in range(clients):
            self.logs[f"client-{number}"] = [json.dumps({"init": {}})]
            self.plan_call(f"client-{number}", 1)

    def after(self, ms: int, action: Callable[[], None]) -> None:
        heapq.heappush(self.agenda, (self.now + ms, next(self.ids), action))

    def log(self, process: str, label: str, **event: object) -> None:
        self.logs[process].append(json.dumps({"ts": self.now, "label": label, **event}))

    def send(self, process: str, to: str, kind: str, request: int, **event: object) -> str:
        name = f"m{next(self.ids)}"
        self.log(process, kind, send=[{"id": name, "to": to, "data": {"kind": kind, "request": request}}], **event)
        return name

    def slips(self, bug: str, chance: float) -> bool:
        return self.bug == bug and self.random.random() < chance

    def plan_call(self, client: str, request: int) -> None:
        pause = 1 if self.slips("bursts", 0.5) else MS_BETWEEN_CALLS + self.random.randrange(50)
        if request <= self.calls:
            self.after(pause, lambda: self.call(client, request))

    def call(self, client: str, request: int) -> None:
        server = self.servers[int(len(self.servers) * self.random.random() ** 2)]
        message = self.send(client, server, "call", request)
        self.after(self.random.randint(1, 10), lambda: self.serve(server, client, request, message))
        self.plan_call(client, request + 1)

    def serve(self, server: str, client: str, request: int, message: str) -> None:
        if self.now <= self.back_at[server] and not self.slips("talks_while_down", 0.5):
            self.after(self.back_at[server] + 1 - self.now, lambda: self.serve(server, client, request, message))
        elif self.slips("forgets", 0.01):
            self.log(server, "call", recv=[message])
        else:
            reply = self.send(server, client, "reply", request, recv=[message])
            delay = 300 if self.slips("slow_tail", 0.05) else self.random.randint(1, 10)
            self.after(delay, lambda: self.log(client, "done", recv=[reply]))
            self.disturb(server)

    def disturb(self, server: str) -> None:
        if self.now > self.back_at[server] and self.random.random() < 0.02:
            self.log(server, "crash")
            self.back_at[server] = self.now + 60
            self.after(60, lambda: self.log(server, "restart"))
        elif self.random.random() < 0.05:
            state = "closed" if self.slips("skips_probe", 0.3) else NEXT_BREAKER[self.breakers[server]]
            self.breakers[server] = state
            self.log(server, "breaker", set={"breaker": state})

    def write(self, folder: Path) -> None:
        while self.agenda:
            self.now, _, action = heapq.heappop(self.agenda)
            action()
        folder.mkdir(parents=True)
        for process, lines in self.logs.items():
            (folder / f"{process}.jsonl").write_text("\n".join([*lines, json.dumps({"end": len(lines) - 1})]) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bug", choices=BUGS)
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--calls", type=int, default=200, help="of each client; a call is about three events")
    options = parser.parse_args()
    Simulation(options.seed, options.bug, options.clients, options.calls).write(options.out)


if __name__ == "__main__":
    main()

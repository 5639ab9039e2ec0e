"""Clients that do what teams do on a shared cluster: they gate the nights of a line, and make, use and revoke tokens. `team_rules.py` judges them."""
import copy
import hashlib
import itertools
import json
import random
import secrets
import time
from collections.abc import Callable
from typing import Any

from api import Api
from corpus import member
from judge import Entry
from nights import SYMPTOMS, TRIAGED_SUITE
from record import now

PREFIX, RUNS_A_NIGHT, NIGHTS_A_LINE = "team-", 5, 4
REJECTED, SHORT = "rejected", "short"
TRIES = 60

Retry = Callable[[Callable[[str], Entry], random.Random, int], Entry]


def _log(symptom: str | None) -> bytes:
    event = {"recv": ["nobody"]} if symptom == REJECTED else {"label": f"{symptom}", "set": {name: name == symptom for name in SYMPTOMS}}
    return "".join(json.dumps(line) + "\n" for line in [{"init": dict.fromkeys(SYMPTOMS, False)}, event, {"end": 1}]).encode()


class Teams:
    def __init__(self, api: Api, admin: Api, urls: list[str], seed: int, retry: Retry) -> None:
        """`retry` repeats a call at random nodes, so many times at most."""
        self.api, self.admin, self.urls, self.seed, self._retry = api, admin, urls, seed, retry
        self._numbers = itertools.count()
        self._nights: list[Entry] = []
        self._tokens: dict[str, Api] = {}

    def workloads(self) -> list[tuple[float, Callable[[random.Random], None]]]:
        return [(2, self.run_a_line), (2, self.run_a_line), (1, self.gate_an_old_night), (2, self.use_a_new_token), (1, self.use_an_old_token)]

    def close(self) -> None:
        """Once the faults have healed: every recorded night's gate, and every token, once more."""
        urls = itertools.cycle(self.urls)
        for night in self._nights:
            self._gate(next(urls), "GET", night)
        for token in self._tokens:
            self._probe(next(urls), token)

    def _name(self, kind: str) -> str:
        return f"{PREFIX}{kind}-{self.seed}-{next(self._numbers)}"

    def _send(self, rng: random.Random, api: Api, op: str, method: str, path: str, body: str | bytes | None = None, **facts: Any) -> Entry:
        return self._retry(lambda url: api.call(op, url, method, path, body, **facts), rng, TRIES)

    def _gate(self, url: str, method: str, night: Entry) -> Entry:
        return self.api.call("gate", url, method, f"/v1/batches/{night['batch']}/checks/{night['line']}/gate", batch=night["batch"], stores=method == "PUT")

    def run_a_line(self, rng: random.Random) -> None:
        """Each night has the failures that the line has recorded, and perhaps a new one. The last has none, and they are resolved before it. A call with no answer ends the line."""
        line, known = self._name("line"), set[str]()
        if self._send(rng, self.api, "team_suite", "PUT", f"/v1/suites/{line}", TRIAGED_SUITE)["status"] not in (200, 201):
            return
        for _ in range(NIGHTS_A_LINE):
            symptoms = known | set(rng.sample(SYMPTOMS, rng.randrange(2)))
            role, recorded = rng.choice([("line", True)] * 3 + [("line", False), ("base", False)])
            if not self._night(rng, line, role, recorded, symptoms, rng.choice([None, None, None, REJECTED, SHORT])):
                return
            known = symptoms if recorded else known
        if self._resolve_all(rng, line):
            self._night(rng, line, "line", True, set(), None)

    def _resolve_all(self, rng: random.Random, line: str) -> bool:
        """One night of so few runs closes nothing by itself."""
        listed = self._send(rng, self.api, "team_issues", "GET", f"/v1/suites/{line}/issues")
        return listed["status"] == 200 and all(
            self._send(rng, self.api, "resolve", "PUT", f"/v1/suites/{line}/issues/{issue['id']}/resolve", "{}")["status"] == 204
            for issue in listed["reply"]["issues"]
        )

    def _night(self, rng: random.Random, line: str, role: str, recorded: bool, symptoms: set[str], flaw: str | None) -> bool:
        batch = self._name("night")
        night: Entry = dict(batch=batch, line=line, role=role, symptoms=sorted(symptoms), flaw=flaw)
        if self._send(rng, self.api, "declare", "PUT", f"/v1/batches/{batch}", json.dumps({"runs": RUNS_A_NIGHT, role: line}))["status"] not in (200, 201):
            return False
        runs = [*sorted(symptoms), *[REJECTED] * (flaw == REJECTED), *[None] * RUNS_A_NIGHT][: RUNS_A_NIGHT - (flaw == SHORT)]
        for symptom in rng.sample(runs, len(runs)):
            self._gate(rng.choice(self.urls), "GET", night)
            path, tar = f"/v1/runs/{self._name('run')}?suite={line}&batch={batch}", member("a.jsonl", _log(symptom)) + bytes(1024)
            if self._send(rng, self.api, "team_upload", "PUT", path, tar, batch=batch)["status"] not in (200, 201, 422):
                return False
        self.api.record.write(op="night", end=now(), **night)
        for _ in range(TRIES):
            gate = self._retry(lambda url: self._gate(url, "GET", night), rng, TRIES)
            if gate["status"] != 200:
                break
            if not gate["reply"]["digest"]["running"]:
                return self._conclude(rng, night, recorded)
            time.sleep(0.5)
        return False

    def _conclude(self, rng: random.Random, night: Entry, recorded: bool) -> bool:
        """As `--fail-on-new` does. A gate that is not recorded stands for one that was killed after its output."""
        gate = self._retry(lambda url: self._gate(url, "PUT", night), rng, TRIES)
        if gate["status"] != 200 or not recorded:
            return gate["status"] == 200
        path = f"/v1/batches/{night['batch']}/checks/{night['line']}/night"
        if self._send(rng, self.api, "record_night", "PUT", path, json.dumps(gate["reply"]["night"]), batch=night["batch"])["status"] != 200:
            return False
        self._nights.append(night)
        return True

    def gate_an_old_night(self, rng: random.Random) -> None:
        if self._nights:
            self._gate(rng.choice(self.urls), rng.choice(["GET", "PUT"]), rng.choice(self._nights))

    def _probe(self, url: str, token: str) -> None:
        """Neither run exists, so the status tells only what the node made of the token."""
        for own, run in (True, f"{token}-none"), (False, f"not-{token}"):
            self._tokens[token].call("use_token", url, "GET", f"/v1/runs/{run}", token=token, own=own)

    def use_a_new_token(self, rng: random.Random) -> None:
        """Every node is asked as soon as the token is made, and as soon as it is revoked."""
        token, secret = self._name("token"), "cutcheck_" + secrets.token_hex(32)
        grant = json.dumps({"sha256": hashlib.sha256(secret.encode()).hexdigest(), "role": "write", "prefixes": [f"{token}-"]})
        if self._send(rng, self.admin, "create_token", "PUT", f"/v1/tokens/{token}", grant, token=token)["status"] not in (200, 201):
            return
        transport = copy.copy(self.api.transport)
        transport.headers = {"Authorization": f"Bearer {secret}"}
        self._tokens[token] = Api(transport, self.api.corpus, self.api.record)
        for url in rng.sample(self.urls, len(self.urls)):
            self._probe(url, token)
        self._do_deeds(rng, token)
        if rng.random() < 0.7:
            self._send(rng, self.admin, "revoke_token", "DELETE", f"/v1/tokens/{token}", token=token)
            for url in rng.sample(self.urls, len(self.urls)):
                self._probe(url, token)

    def _do_deeds(self, rng: random.Random, token: str) -> None:
        """None is repeated, so that only the run and the trail can tell what became of one that got no answer."""
        api, run = self._tokens[token], f"{token}-run"
        if api.upload(rng.choice(self.urls), run, api.corpus.pick(rng, "peaks"))["status"] == 201:
            for op, method, ending in ("pin", "PUT", "/pin"), ("delete", "DELETE", ""):
                api.call(op, rng.choice(self.urls), method, f"/v1/runs/{run}{ending}", run=run, token=token)
                self._look_back(rng, token)

    def _look_back(self, rng: random.Random, token: str) -> None:
        self.api.describe(rng.choice(self.urls), f"{token}-run")
        self.admin.call("trail", rng.choice(self.urls), "GET", f"/v1/trail?prefix={token}-", token=token, run=f"{token}-run")
        self.api.describe(rng.choice(self.urls), f"{token}-run")

    def use_an_old_token(self, rng: random.Random) -> None:
        """However many faults ago it was made or revoked."""
        if tokens := list(self._tokens):
            token = rng.choice(tokens[-3:] if rng.random() < 0.5 else tokens)
            self._probe(rng.choice(self.urls), token)
            self._look_back(rng, token)

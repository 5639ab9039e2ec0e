"""Work that nobody should have to wait for: endless queries from a read token, and proofs whose clients have gone."""
import contextlib
import json
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from api import Transport
from clients import ACKNOWLEDGED, CANCELLABLE, is_final
from corpus import ENDLESS_BUDGET, ENDLESS_QUERY
from machine import HTTP_PORT
from overload import retry
from record import now

ENDLESS_QUERIES, ABANDONED_PROOFS, UPLOADS_A_NODE = 40, 120, 2

# Bounds that tell waiting from starving on a busy test machine. The benchmarks have the real figures.
VERDICT_SECONDS, STOP_SECONDS = 60, 15


def provoke(lab, clients, seed):
    print(f"{time.strftime('%T')} attack: unwanted work", flush=True)
    rng = random.Random(seed)
    for what in CANCELLABLE:
        clients.cancel_endless(rng, what, rest_seconds=1)
    UnwantedWork(lab, clients, rng).run()


class UnwantedWork:
    def __init__(self, lab, clients, rng):
        self.lab, self.clients, self.rng, self.machine = lab, clients, rng, lab.machines[-1]
        self.reader = Transport(lab.credentials, "read")

    def run(self):
        corpus = self.clients.corpus
        searched = corpus.pick(self.rng, "wall")
        suite = next(iter(corpus.samples[searched]["suites"]))
        self._send("PUT", f"/v1/runs/proved?suite={suite}", corpus.tar(searched, "proved"))
        self._send("PUT", "/v1/runs/endless", corpus.tar(corpus.pick(self.rng, "endless"), "endless"))
        self._send("GET", f"/v1/runs/proved/checks/{suite}?wait=110")
        proofs = f"/v1/runs/proved/checks/{suite}?proofs=true"

        locations = [self._ask(number) for number in range(ENDLESS_QUERIES)]
        with self._open_requests(proofs):
            queued = self._within(VERDICT_SECONDS, True, self._many_are_queued)
        still_queued = self._within(STOP_SECONDS, False, self._many_are_queued)
        self._note("unwanted_work", what="proofs whose clients had gone", before=queued, after=still_queued)

        undecided = self._undecided_uploads()
        running = sum(json.loads(self._send("GET", location)[2]).get("status") == "running" for location in locations if location)
        self._note("endless_work", asked=ENDLESS_QUERIES, running=running, undecided=undecided)

        searching = self._within(VERDICT_SECONDS, True, self._is_searched)
        for location in filter(None, locations):
            self._send("DELETE", location)
        self._note("unwanted_work", what="cancelled queries", before=searching, after=self._within(STOP_SECONDS, False, self._is_searched))
        for run in "proved", "endless":
            self._send("DELETE", f"/v1/runs/{run}")

    def _note(self, op, **facts):
        self.lab.record.write(op=op, end=now(), **facts)

    def _send(self, method, path, body=None):
        return retry(lambda: self.lab.transport.send(self.machine.url, method, path, body, timeout=120))

    def _ask(self, number):
        body = json.dumps({"query": ENDLESS_QUERY, "budget": ENDLESS_BUDGET + number})
        url = self.lab.urls[number % len(self.lab.urls)]
        return retry(lambda: self.reader.send(url, "POST", "/v1/runs/endless/queries", body))[1].get("Location")

    @contextlib.contextmanager
    def _open_requests(self, path):
        head = f"GET {path} HTTP/1.1\r\nHost: {self.machine.address}\r\nAuthorization: {self.reader.headers['Authorization']}\r\n\r\n"
        with contextlib.ExitStack() as held:
            connect = lambda: self.reader.tls.wrap_socket(socket.create_connection((self.machine.address, HTTP_PORT), 30))
            for connection in [held.enter_context(connect()) for _ in range(ABANDONED_PROOFS)]:
                connection.sendall(head.encode())
            yield

    def _within(self, seconds, wanted, probe):
        """What the probe says once that is as wanted, or when the time is up."""
        deadline = now() + seconds
        while (seen := probe()) != wanted and now() < deadline:
            time.sleep(0.25)
        return seen

    def _nodes(self):
        return json.loads(self._send("GET", "/v1/cluster")[2]).get("nodes", [])

    def _many_are_queued(self):
        """More than the endless queries and the clients' own work could account for."""
        return sum(node.get("running", 0) + node.get("waiting", 0) for node in self._nodes()) > ENDLESS_QUERIES + ABANDONED_PROOFS / 2

    def _is_searched(self):
        return any(search.startswith("endless,") for node in self._nodes() for search in node.get("searches", ()))

    def _undecided_uploads(self):
        api, deadline = self.clients.api, now() + VERDICT_SECONDS

        def undecided(url):
            while (upload := self.clients.upload_new(url, self.rng, api))["status"] not in ACKNOWLEDGED and now() < deadline:
                time.sleep(0.5)
            while not (final := is_final(api.report(url, upload["run"], upload["suite"], wait=5))) and now() < deadline:
                time.sleep(0.5)
            return None if final else upload["run"]

        with ThreadPoolExecutor(len(self.lab.urls)) as pool:
            return list(filter(None, pool.map(undecided, self.lab.urls * UPLOADS_A_NODE)))

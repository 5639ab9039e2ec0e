"""Goes past a node's limits, as the table in docs/promises.md gives them, and notes how many calls it took on."""
import contextlib
import json
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from machine import HTTP_PORT
from record import now

OPEN_UPLOADS, WAITING_CALLS, AD_HOC_QUERIES_A_NODE, BEYOND = 1024, 2048, 256, 100
PATIENCE_SECONDS = 120

# No square leaves 3 when divided by 4, but only a search of every cut shows it.
_SUM = "sum(p.balance for p in procs)"
ENDLESS = f"possibly ({_SUM} % 1009) * ({_SUM} % 1009) % 4 == 3"


def exceed_limits(lab, corpus, machine, run):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    note = _noting(lab, machine)
    uploads = [(f"PUT /v1/runs/{run}-{n} HTTP/1.1\r\nContent-Length: 2000", "a" * 1000) for n in range(OPEN_UPLOADS + BEYOND)]
    heard = _hold_open(lab, machine, uploads, rest=b"a" * 1000)
    refusals = [answer or "no answer" for answer in heard if not (answer or "").startswith("HTTP/1.1 422")]
    note("open uploads", OPEN_UPLOADS, len(heard) - len(refusals), refusals)
    with _stored(lab, corpus, machine, run) as ask:
        location = retry(lambda: ask(0))[1].get("Location")
        waits = [(f"GET {location}?wait=300 HTTP/1.1", "")] * (WAITING_CALLS + BEYOND)
        heard = _hold_open(lab, machine, waits)
        note("waiting calls", WAITING_CALLS, heard.count(None), [answer for answer in heard if answer is not None])
        _exceed_queries(lab, ask, note)


def exceed_queries_alone(lab, corpus, machine, run, others):
    """Each query about one of the other runs takes a place unseen, so the count is exact only once they have all ended."""
    deadline = now() + PATIENCE_SECONDS
    for other in others:
        while now() < deadline:
            status, _, body = retry(lambda: lab.transport.send(machine.url, "GET", f"/v1/runs/{other}"))
            if status != 200 or not json.loads(body).get("running_queries"):
                break
            time.sleep(0.5)
    with _stored(lab, corpus, machine, run) as ask:
        _exceed_queries(lab, ask, _noting(lab, machine))


def _noting(lab, machine):
    process = machine.process

    def note(what, limit, taken, refusals):
        odd = [heard[:200] for heard in refusals if not heard.startswith("HTTP/1.1 503") or "retry-after" not in heard.lower()]
        facts = dict(what=what, limit=limit, taken=taken, refused=len(refusals), odd=odd[:5], survived=process.poll() is None)
        lab.record.write(op="overload", end=now(), machine=machine.name, **facts)

    return note


@contextlib.contextmanager
def _stored(lab, corpus, machine, run):
    """Gives a function that asks the run an endless query."""

    def ask(number):
        body = json.dumps({"query": ENDLESS, "budget": 10**14 + number})
        return lab.transport.send(machine.url, "POST", f"/v1/runs/{run}/queries", body, timeout=60)

    tar = corpus.tar(next(name for name, sample in corpus.samples.items() if sample["kind"] == "large"), run)
    try:
        retry(lambda: lab.transport.send(machine.url, "PUT", f"/v1/runs/{run}", tar))
        yield ask
    finally:
        retry(lambda: lab.transport.send(machine.url, "DELETE", f"/v1/runs/{run}"))


def _exceed_queries(lab, ask, note):
    """All nodes share one queue, so one node takes the queries that all have room for."""
    limit = AD_HOC_QUERIES_A_NODE * len(lab.machines)
    with ThreadPoolExecutor(8) as pool:
        answers = list(pool.map(ask, range(limit + BEYOND)))
    refusals = [f"HTTP/1.1 {status} {dict(headers)} {body}" for status, headers, body in answers if status != 200]
    note("ad-hoc queries", limit, len(answers) - len(refusals), refusals)


def retry(call):
    for _ in range(60):
        if (answer := call())[0] not in (0, 503):
            break
        time.sleep(1)
    return answer


def _hold_open(lab, machine, calls, rest=b""):
    """What each call has heard, or None, after all were open at once. A node refuses an upload only when it has the `rest`."""

    def begin(call):
        head, body = call
        headers = f"Host: {machine.address}\r\nAuthorization: {lab.transport.headers['Authorization']}"
        try:
            connection = held.enter_context(lab.transport.tls.wrap_socket(socket.create_connection((machine.address, HTTP_PORT), 30)))
            connection.sendall(f"{head}\r\n{headers}\r\n\r\n{body}".encode())
            return connection
        except OSError as failure:
            return failure

    with contextlib.ExitStack() as held, ThreadPoolExecutor(8) as pool:
        connections = list(pool.map(begin, calls))
        time.sleep(5)
        for connection in connections if rest else ():
            with contextlib.suppress(OSError, AttributeError):
                connection.sendall(rest)
        deadline = now() + (60 if rest else 0)
        return [_heard(connection, deadline) for connection in connections]


def _heard(connection, deadline):
    if isinstance(connection, OSError):
        return repr(connection)
    connection.settimeout(max(0.001, deadline - now()))
    try:
        return connection.recv(4096).decode(errors="replace")
    except TimeoutError:
        return None
    except OSError as failure:
        return repr(failure)

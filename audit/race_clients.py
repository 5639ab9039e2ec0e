"""Clients that race on a few names, give up on a silent node and repeat the call elsewhere. Every attempt is recorded."""
import hashlib
import http.client
import itertools
import json
import random
import ssl
import threading
import time
from urllib.parse import urlsplit

from race_samples import BROKEN, FIXED, QUESTIONS, SOUND, TEXTS, without_stats

now = time.monotonic
HOT_RUNS, HOT_BATCHES, HOT_SUITES = ["hot-a", "hot-b", "hot-c"], ["heat-1", "heat-2"], ["edited-a", "edited-b"]
AD_HOC = ["high", "credit", "peak", "both", "slow"]
GIVE_UP_SECONDS = 300


class Record:
    def __init__(self, path):
        self.entries, self._file, self._lock = [], open(path, "a"), threading.Lock()

    def write(self, **entry):
        with self._lock:
            entry["n"] = len(self.entries)
            self.entries.append(entry)
            print(json.dumps(entry), file=self._file, flush=True)
        return entry


class World:
    """What all clients share."""

    def __init__(self, urls, credentials, samples, record, seed):
        self.urls, self.samples, self.record, self.seed = urls, samples, record, seed
        self.tls = ssl.create_default_context(cafile=credentials / "ca.pem")
        self.tls.check_hostname = False
        self.credentials = credentials
        self.numbers, self.query_ids, self.kept, self.versions = itertools.count(), {}, [], []
        self.stopping, self.aborted = threading.Event(), threading.Event()

    def fresh(self, prefix):
        return f"{prefix}-{next(self.numbers)}"


def answered(entry):
    return 0 < entry["status"] < 500


class Client:
    def __init__(self, world, name, role="write"):
        self.world, self.rng, self._connections = world, random.Random(f"{world.seed} {name}"), {}
        self.avoid, self._token = (), (world.credentials / f"{role}.token").read_text().strip()

    def close(self):
        for connection in self._connections.values():
            connection.close()
        self._connections.clear()

    def _attempt(self, url, method, path, body, timeout, hold, entry, dated=()):
        """On a connection that is kept open between calls, and closed when its call is given up."""
        connection = self._connections.pop(url, None)
        try:
            if not connection:
                connection = http.client.HTTPSConnection(urlsplit(url).hostname, urlsplit(url).port, context=self.world.tls, timeout=timeout)
                connection.connect()
            connection.sock.settimeout(timeout)
            entry["sent"] = True
            connection.putrequest(method, path)
            for header in [("Authorization", "Bearer " + self._token), ("Content-Length", len(body)), *dated] + [("Expect", "100-continue")] * bool(hold):
                connection.putheader(*header)
            connection.endheaders(None if hold else body)
            if hold:
                head = b""
                while not head.endswith(b"\r\n\r\n") and (byte := connection.sock.recv(1)):
                    head += byte
                if not head.startswith(b"HTTP/1.1 100"):
                    raise ConnectionError("no 100 Continue")
                entry["arrived"] = now()
                hold()
                entry["released"] = now()
                connection.send(body)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            return entry.update(status=0, failure=type(failure).__name__)
        if not response.will_close:
            self._connections[url] = connection
        if response.status == 428 and not dated:
            entry["dated_after_428"] = True
            return self._attempt(url, method, path, body, timeout, None, entry, [("Cutcheck-Sent-At", response.getheader("Cutcheck-Position"))])
        entry["status"] = response.status
        entry.update({key: response.getheader(key) for key in ("Content-Type", "Retry-After", "Location") if response.getheader(key)})
        if "json" in entry.get("Content-Type", "") and (entry["op"], response.status) != ("backup", 200):
            try:
                entry["reply"] = without_stats(json.loads(content.replace(b".jsonl.gz", b".jsonl")))  # Reasons name the file.
            except ValueError:
                entry["unreadable"] = True
        elif content:
            entry["body"] = hashlib.sha256(content).hexdigest() if entry["op"] == "logs" else content.decode(errors="replace")

    def call(self, op, method, path, body=b"", first=None, once=False, hold=None, wait=0, **facts):
        """Repeats the call at one node after another until it is answered. The node `first` gets only a second."""
        number, deadline = next(self.world.numbers), now() + GIVE_UP_SECONDS
        for attempt in itertools.count():
            pinned = first and not attempt
            url = first if pinned else self.rng.choice([url for url in self.world.urls if url not in self.avoid])
            timeout = wait + (1 if pinned else min(20, self.rng.uniform(2, 3) * 1.3**attempt))
            entry = dict(op=op, call=number, url=url, **facts, sent=False, start=now())
            if method in ("GET", "DELETE") or not path.startswith("/v1/"):
                self._attempt(url, method, path, body, timeout, None if attempt else hold, entry)
            elif dated := self._date(first if pinned else None, url):
                self._attempt(url, method, path, body, timeout, None if attempt else hold, entry, dated)
            else:
                entry.update(status=0, failure="no position")
            entry = self.world.record.write(**entry, end=now())
            if answered(entry) or once or now() > deadline or self.world.aborted.is_set():
                return entry
            time.sleep(min(1, 0.05 * 1.5**attempt))

    def _date(self, silent, url):
        """A plain call that adds may land at any time, so these state their position. A `silent` node can't tell it, so another does."""
        others = [it for it in self.world.urls if it != silent and it not in self.avoid]
        for source in others if silent else [url]:
            self._attempt(source, "GET", "/v1/cluster/position", b"", 3, None, asked := {"op": "position"})
            if asked["status"] == 200:
                return [("Cutcheck-Sent-At", asked["reply"]["position"])]
        return None

    def warm(self, url):
        """Opens a connection, so that a node which then falls silent still gets the next call."""
        self._attempt(url, "GET", "/healthz", b"", 10, None, {"op": "warm"})

    def upload(self, run, sample, suite=None, batch=None, tag=None, unique=True, **how):
        tar = self.world.samples.tar(sample, self.rng.randrange(2), self.world.fresh(run) if unique else "")
        query = "&".join(f"{key}={value}" for key, value in (("suite", suite), ("batch", batch), ("tag", tag and tag + "=1")) if value)
        facts = dict(run=run, sample=sample, suite=suite, batch=batch, tag=tag, tar=hashlib.sha256(tar).hexdigest(), bytes=len(tar))
        return self.call("upload", "PUT", f"/v1/runs/{run}?{query}", tar, **facts, **how)

    def on_run(self, op, run, **how):
        method, tail = dict(describe=("GET", ""), logs=("GET", "/logs"), delete=("DELETE", ""), pin=("PUT", "/pin"), unpin=("DELETE", "/pin"))[op]
        return self.call(op, method, f"/v1/runs/{run}{tail}", run=run, **how)

    def on_check(self, op, run, suite, wait=0, proofs=False, **how):
        method = dict(check="PUT", report="GET", cancel="DELETE")[op]
        query = f"?wait={wait}" + "&proofs=true" * proofs if op == "report" else ""
        return self.call(op, method, f"/v1/runs/{run}/checks/{suite}{query}", run=run, suite=suite, wait=wait, proofs=proofs, **how)

    def ask(self, run, query, wait=0, **how):
        """A query such as `high#7` is `high` with a budget of its own, and so another question."""
        name, _, variant = query.partition("#")
        text, budget, _ = QUESTIONS[name]
        body = json.dumps({"query": text, "budget": 10**9 + int(variant) if variant else budget}).encode()
        entry = self.call("ask", "POST", f"/v1/runs/{run}/queries?wait={wait}", body, run=run, query=query, wait=wait, **how)
        if entry["status"] == 200 and "Location" in entry:
            self.world.query_ids[query] = entry["Location"].rpartition("/")[2]
        return entry

    def on_query(self, op, run, query, wait=0, **how):
        if query in self.world.query_ids:
            method, tail = ("GET", f"?wait={wait}") if op == "verdict" else ("DELETE", "")
            return self.call(op, method, f"/v1/runs/{run}/queries/{self.world.query_ids[query]}{tail}", run=run, query=query, wait=wait, **how)

    def on_batch(self, op, batch, suite=None, **how):
        method = dict(delete_batch="DELETE", members="GET", check_batch="PUT", cancel_batch="DELETE", summary="GET")[op]
        return self.call(op, method, f"/v1/batches/{batch}" + (f"/checks/{suite}" if suite else ""), batch=batch, suite=suite, **how)

    def on_suite(self, op, suite, text=None, **how):
        method, tail = dict(put_suite=("PUT", ""), edit=("POST", "/versions"), draft=("POST", "/drafts"), get_suite=("GET", ""), delete_suite=("DELETE", ""))[op]
        body = self.world.samples.suites[text].encode() if text else b""
        entry = self.call(op, method, f"/v1/suites/{suite}{tail}", body, suite=suite, text=text, **how)
        if op in ("edit", "draft") and entry["status"] in (200, 201):
            self.world.versions.append(entry["reply"]["suite"])
        return entry

    def cluster(self, **how):
        return self.call("cluster", "GET", "/v1/cluster", wait=3, **how)

    def pick(self, **weights):
        return self.rng.choices(list(weights), list(weights.values()))[0]

    def race(self):
        """One call on a hot name. Each name mostly gets the same logs, so that 200 is common."""
        rng = self.rng
        run, batch, suite = rng.choice(HOT_RUNS), rng.choice(HOT_BATCHES), self.pick(quick=5, second=2, slow=2)
        op = self.pick(upload=20, broken=1, abandoned=1, held=1, delete=4, delete_batch=2, pin=3, unpin=3, describe=14, logs=6, check=5, cancel=4, report=16,
                       ask=5, verdict=5, cancel_query=2, check_batch=1, cancel_batch=1, summary=3, members=2, list=2)
        if op in ("upload", "broken", "abandoned", "held"):
            sample = rng.choice(BROKEN if op == "broken" else SOUND + [SOUND[HOT_RUNS.index(run)]] * 4)
            how = {"abandoned": dict(once=True, first=rng.choice(self.world.urls)), "held": dict(hold=lambda: time.sleep(rng.uniform(0.5, 3)))}.get(op, {})
            self.upload(run, sample, rng.choice([suite, suite, None]), rng.choice([batch, batch, None]), rng.choice([None, "k0", "k1", "k2"]), rng.random() < 0.7, **how)
        elif op in ("delete", "pin", "unpin", "describe", "logs"):
            self.on_run(op, run)
        elif op in ("check", "cancel", "report"):
            self.on_check(op, run, suite, wait=rng.choice([0, 0, 1]), proofs=suite == "quick" and rng.random() < 0.1)
        elif op == "ask":
            self.ask(run, rng.choice(AD_HOC), wait=rng.choice([0, 1]))
        elif op in ("verdict", "cancel_query"):
            self.on_query(op, run, rng.choice(AD_HOC))
        elif op == "list":
            self.call("list", "GET", "/v1/runs?prefix=hot-", prefix="hot-")
        else:
            self.on_batch(op, batch, None if op in ("delete_batch", "members") else suite)

    def keep(self):
        """Runs that nobody deletes, and checks that nobody cancels: whatever happens, these must stay and end."""
        rng, kept = self.rng, self.world.kept
        op = self.pick(upload=4, describe=1, logs=1, report=3, ask=1, check=1, pin=1, check_batch=0.3, summary=0.5, cluster=0.2)
        if op == "upload" or not kept:
            entry = self.upload(self.world.fresh("kept"), rng.choice(SOUND), "quick", f"night-{len(kept) // 15}", "k0")
            if entry["status"] in (200, 201):
                kept.append(entry)
            return
        old = rng.choice(kept[-5:] if rng.random() < 0.7 else kept)
        if op in ("describe", "logs", "pin"):
            self.on_run(op, old["run"])
        elif op in ("report", "check"):
            self.on_check(op, old["run"], self.pick(quick=3, second=1) if op == "report" else "second")
        elif op == "ask":
            self.ask(old["run"], rng.choice(AD_HOC[:4]), wait=1)
        elif op == "cluster":
            self.cluster()
        else:
            self.on_batch(op, old["batch"], "second" if op == "check_batch" else self.pick(quick=2, second=1))

    def edit(self):
        """Puts, edits and deletes a few suites, and has new runs checked against their bare names."""
        rng, suite = self.rng, self.rng.choice(HOT_SUITES)
        op = self.pick(put_suite=2, edit=2, draft=1, delete_suite=1, get_suite=6, version=1, upload=1)
        if op == "upload":
            entry = self.upload(self.world.fresh("asked"), rng.choice(SOUND), suite, rng.choice([None, f"bound-{int(now() // 30)}"]))
            if entry["status"] in (200, 201):
                self.on_check("report", entry["run"], version_of(entry), wait=2)
        elif op == "version":
            if self.world.versions:
                self.on_suite("get_suite", rng.choice(self.world.versions))
        else:
            self.on_suite(op, suite, None if op in ("get_suite", "delete_suite") else rng.choice(list(TEXTS)))

    def errand(self):
        """One user on names of their own, so that nobody else's calls can explain a wrong answer."""
        rng, run, batch = self.rng, self.world.fresh("own"), self.world.fresh("batch")
        first, second = rng.sample(SOUND, 2)
        if rng.random() < 0.5:  # Other logs take the name while the first are being checked.
            self.upload(run, first, "slow")
            time.sleep(rng.uniform(0, 0.7))
            self.on_run("delete", run)
            self.upload(run, second, "slow")
            self.on_check("report", run, "slow", wait=5)
        else:
            self.upload(run, first, "quick", batch)
            rng.choice([lambda: self.on_run("pin", run), lambda: self.upload(run, first, None, batch + "-other"), lambda: None])()
            self.on_batch("delete_batch", batch)
        self.on_run("describe", run)


def version_of(upload):
    """The exact name of the suite that an acknowledged upload is checked against."""
    name = upload["reply"]["report"].rpartition("/")[2]
    return name if "@" in name or name in FIXED or name.startswith("long") else name + "@v1"


def start_load(world, pace, nights):
    def work(name, step, pause):
        client = Client(world, name)
        while not world.stopping.wait(client.rng.expovariate(1 / (pause * pace))):
            step(client)
        client.close()

    plan = [(Client.race, 0.25)] * 8 + [(Client.keep, 0.5)] * 2 + [(Client.edit, 0.5)] * 3 + [(Client.errand, 2), (nights, 8)]
    threads = [threading.Thread(target=work, args=(n, *it), daemon=True) for n, it in enumerate(plan)]
    for thread in threads:
        thread.start()
    return threads


# Each ambush is one careful user on names of their own. It prepares, and yields. Then the node `x` falls silent: the user's call goes
# there first, is repeated elsewhere, and is followed by a change of mind. It yields again, the node comes back, and the user looks.


def late_delete(c, x, run, batch):
    c.upload(run, "s0", "quick")
    yield
    c.on_run("delete", run, first=x)
    c.upload(run, "s1", "quick")
    yield
    c.on_run("logs", run)


def late_batch_delete(c, x, run, batch):
    c.upload(run, "s0", "quick", batch)
    yield
    c.on_batch("delete_batch", batch, first=x)
    c.upload(run, "s1", "quick", batch)
    yield
    c.on_run("describe", run)


def late_unpin(c, x, run, batch):
    c.upload(run, "s0", "quick", batch)
    c.on_run("pin", run)
    yield
    c.on_run("unpin", run, first=x)
    c.on_run("pin", run)
    yield
    c.on_batch("delete_batch", batch)
    c.on_run("describe", run)


def late_cancel(c, x, run, batch):
    c.upload(run, "s0", "endless")
    yield
    c.on_check("cancel", run, "endless", first=x)
    c.on_check("check", run, "endless")
    yield
    c.on_check("report", run, "endless")
    c.on_check("cancel", run, "endless")


def late_resume(c, x, run, batch):
    c.upload(run, "s0", "endless")
    c.on_check("cancel", run, "endless")
    yield
    c.upload(run, "s0", "endless", first=x) if c.rng.random() < 0.5 else c.on_check("check", run, "endless", first=x)
    c.on_check("cancel", run, "endless")
    yield
    c.on_check("report", run, "endless")
    c.on_check("cancel", run, "endless")


def late_edit(c, x, suite, batch):
    c.on_suite("put_suite", suite, "t0")
    yield
    c.on_suite("edit", suite, "t1", first=x) if c.rng.random() < 0.5 else c.on_suite("delete_suite", suite, first=x)
    c.on_suite("edit", suite, "t2")
    yield
    c.on_suite("get_suite", suite)


def late_first_upload(c, x, run, batch):
    yield
    c.upload(run, "s0", "quick", batch, first=x, once=True)
    c.on_run("delete", run)
    c.on_run("describe", run)
    yield
    c.on_run("describe", run)


def late_repeated_upload(c, x, run, batch):
    yield
    c.upload(run, "s0", "quick", batch, first=x)
    c.on_run("delete", run)
    yield
    c.on_run("describe", run)


def late_upload_to_a_deleted_batch(c, x, run, batch):
    c.upload(run, "s0", "quick", batch + "-other")
    yield
    c.upload(run, "s0", "quick", batch, first=x)
    c.on_batch("delete_batch", batch)
    yield
    c.on_run("describe", run)


def stale_reads(c, x, run, batch):
    """What has just been written elsewhere is read at the node that may not have heard of it."""
    c.upload(run, "s0")
    yield
    c.on_run("delete", run)
    c.on_run("describe", run, first=x, once=True)
    c.upload(run, "s1")
    c.on_run("describe", run, first=x, once=True)
    yield


def held_uploads(c, x, run, batch):
    """The node has read the request's head. The check is then cancelled, or the run deleted, before the body follows."""
    other = Client(c.world, run)
    c.upload(run, "s0", "endless")
    c.upload(run, "s0", "endless", hold=lambda: [other.on_check(op, run, "endless") for op in ("report", "cancel")], once=True)
    c.on_check("report", run, "endless")
    c.upload(run, "s0", "quick", hold=lambda: [other.on_run(op, run) for op in ("describe", "delete")], once=True)
    c.on_run("describe", run)
    other.close()
    yield
    yield


AMBUSHES = [late_delete, late_batch_delete, late_unpin, late_cancel, late_resume, late_edit, *[late_first_upload] * 3,
            late_repeated_upload, late_upload_to_a_deleted_batch, *[stale_reads] * 4, held_uploads]

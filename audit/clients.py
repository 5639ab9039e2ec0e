"""The load. Clients know nothing of the faults, and judge nothing: they only call, and the checker reads the record."""
import collections
import contextlib
import hashlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import many_runs
import nights
import stored
from corpus import ENDLESS_BUDGET, ENDLESS_QUERY
from record import now

ACKNOWLEDGED = (200, 201)
RUNS_A_BATCH = 25
CANCELLABLE = ("check", "batch", "query")
UNFINISHED = ("running", "cancelled", "failed")


class Clients:
    def __init__(self, api, urls, seed, cutcheck, pace=1.0, strict=False):
        """`urls` may change while the clients run. `pace` stretches their pauses."""
        self.api, self.urls, self.seed, self.cutcheck, self.pace = api, urls, seed, cutcheck, pace
        self.corpus, self._strict = api.corpus, strict
        self.acknowledged, self._deleted, self._versions = [], [], []
        self._packed = []  # Apart from the others, so that a burst does not crowd those out of the clients' choices.
        self.thinned = set()  # Their packs lose a run, and are then written again, to any nodes.
        self._tars = collections.defaultdict(dict)
        self._numbers = itertools.count()
        self._stopping = threading.Event()
        self._workloads, self.further = [], []  # Further ones are each a pause in seconds, and a function of a random source.
        self._asking = {workload: threading.Lock() for workload in (self.ask, self.ask_plainly, self.cancel_endless)}
        self._nights = nights.Nights(api, seed, self._retry, self._submit_as_stranger)

    def __enter__(self):
        self._stopping.clear()
        for suite, text in self.corpus.suites.items():
            self._retry(lambda url: self.api.put_suite(url, suite, text), random.Random(self.seed), tries=200)
        # A client for each node shows for how long that node acknowledged nothing.
        workloads = [(1, lambda rng, at=at: self.upload_to(self.urls[at], rng)) for at in range(len(self.urls))]
        workloads += [(0.3, self.read), (0.3, self.read), (1, self.ask), (1, self.summarise), (1, self.upload_again), (2, self.race)]
        workloads += [(2, self.upload_broken), (2, self.upload_badly), (6, self.upload_large), (12, self.search)]
        workloads += [(4, self.check_again), (4, self.delete), (3, self.inspect_cluster)]
        workloads += [(4, self.prove), (2, self.ask_plainly), (1, self.describe), (2, self.reuse_a_name), (4, self.read_deleted)]
        workloads += [(30, self.search_further), (20, self.submit), (20, lambda rng: self.search(rng, kind="wall"))]
        workloads += [(2, self.upload_sharded), (12, lambda rng: self.upload_large(rng, "large_plain"))]
        workloads += [(30, lambda rng: self.submit(rng, ["sharded", "large_plain"])), (12, self.cancel_endless), (15, self.cancel_search)]
        workloads += [(6, self.delete_batch), (4, self.edit_suite)]
        workloads += [(3, self.measure), (30, self.submit_with_include), (8, self.cancel_during_upload), (6, self.delete_during_upload)]
        workloads += [(8, self._nights.share_a_name), (3, self._nights.use_an_old_name), (10, self._nights.find_issues), (2, self._nights.triage)]
        workloads += [(5, self.upload_many), (10, self.thin_out), (1, self.read_packed), *self.further]
        pool = ThreadPoolExecutor(len(workloads))
        self._workloads = [pool.submit(self._repeat, *workload, random.Random(f"{self.seed} {n}")) for n, workload in enumerate(workloads)]

    def __exit__(self, *failure):
        self._stopping.set()
        for workload in self._workloads:
            workload.result()

    def tars(self):
        """For each acknowledged run, the SHA-256 and size of each tar that was sent under its name."""
        return {upload["run"]: dict(self._tars[upload["run"]]) for upload in self.acknowledged + self._packed}

    def _repeat(self, pause_seconds, workload, rng):
        while not self._stopping.wait(rng.uniform(0.5, 1.5) * pause_seconds * self.pace):
            with self._asking.get(workload, contextlib.nullcontext()):
                workload(rng)

    @contextlib.contextmanager
    def without_queries(self):
        """Meanwhile no client asks an ad-hoc query. All else goes on."""
        with contextlib.ExitStack() as held:
            for lock in self._asking.values():
                held.enter_context(lock)
            yield

    def _any(self, rng):
        return rng.choice(self.urls)

    def _retry(self, call, rng, tries=3):
        for _ in range(tries):
            entry = call(self._any(rng))
            if entry["status"] not in (0, 503) or self._stopping.wait(0.3):
                break
        return entry

    def _fresh(self, rng, kind, prefix="run"):
        number, sample = next(self._numbers), self.corpus.pick(rng, kind)
        group = {"small": kind, "peaks": kind, "sharded": sample}.get(kind)
        batch = group and f"{group}-{self.seed}-{number // RUNS_A_BATCH}"
        return dict(run=f"{prefix}-{self.seed}-{number}", sample=sample, suite=self._suites(sample)[0], batch=batch)

    def _suites(self, sample):
        return list(self.corpus.samples[sample]["suites"])

    def _upload(self, url, api=None, **upload):
        tar = self.corpus.tar(upload["sample"], upload["run"], upload.get("way", 0))
        self._tars[upload["run"]][hashlib.sha256(tar).hexdigest()] = len(tar)
        entry = (api or self.api).upload(url, **upload)
        if entry["status"] in ACKNOWLEDGED:
            self.acknowledged.append(entry)
        return entry

    def _stored(self, rng):
        """Mostly one of the last few, which a lagging node would miss."""
        return rng.choice(self.acknowledged[-8:] if rng.random() < 0.6 else self.acknowledged) if self.acknowledged else None

    def upload_to(self, url, rng):
        upload = self._fresh(rng, "small")
        if self._upload(url, **upload)["status"] not in ACKNOWLEDGED and rng.random() < 0.3:
            self._upload(url, **upload)

    def upload_new(self, url, rng, api, kind="small"):
        """For a fault or an attack, which may call from another address than the clients do."""
        return self._upload(url, api, **self._fresh(rng, kind))

    def _upload_many(self, url, rng, runs, suite, batch, share_sent=1):
        """Repeats the runs that got no answer, and a few of the others, at other nodes. Returns those that are acknowledged."""
        done = {}
        for _ in range(3):
            for run, sample in runs.items():
                if self.corpus.samples[sample]["kind"] != "broken" and run not in self._tars:
                    self._tars[run][stored.digest_of_logs(self.corpus.own_logs(sample, run))] = None
            entries = many_runs.upload(self.api, url, runs, suite, batch, share_sent)
            new = {entry["run"]: entry for entry in entries if entry["status"] in ACKNOWLEDGED and entry["run"] not in done}
            kept = [entry for run, entry in new.items() if run.startswith("run-")]
            self._packed += kept[1:]
            self.acknowledged += kept[:1]
            done |= new
            if all(entry["status"] not in (0, 503) for entry in entries):
                break
            runs = {entry["run"]: entry["sample"] for entry in entries if entry["status"] in (0, 503) or rng.random() < 0.1}
            url, share_sent = self._any(rng), 1
            self._stopping.wait(0.3)
        return done

    def _fresh_runs(self, rng, count, kind, prefix="run"):
        return {f"{prefix}-{self.seed}-{next(self._numbers)}": self.corpus.pick(rng, kind) for _ in range(count)}

    def upload_many(self, rng, url=None, most=12):
        """Tiny runs in one call, at times with a broken one, or cut off. Then some of them again, with the same logs or others."""
        runs = self._fresh_runs(rng, rng.randint(1, most), "peaks")
        suite, batch = self._suites(next(iter(runs.values())))[0], f"of-{next(iter(runs))}"
        mixed = [*runs.items(), *self._fresh_runs(rng, rng.randrange(2), "broken", "broken").items()]
        rng.shuffle(mixed)
        done = self._upload_many(url or self._any(rng), rng, dict(mixed), suite, batch, rng.choice([1] * 7 + [rng.random()]))
        if done and rng.random() < 0.3:
            again = {run: self.corpus.pick(rng, "peaks") for run in rng.sample(sorted(done), min(len(done), 4))}
            self._upload_many(self._any(rng), rng, again | self._fresh_runs(rng, 2, "peaks"), suite, batch)

    def thin_out(self, rng):
        """Deletes some of the runs that were sent in one call, or all but one. The others must stay."""
        doomed = self._fresh_runs(rng, rng.randint(1, 2), "peaks", "doomed")
        mixed = [*doomed.items(), *self._fresh_runs(rng, rng.choice([1, 2, 4]), "peaks").items()]
        rng.shuffle(mixed)
        self.thinned.update(dict(mixed))
        for run, entry in self._upload_many(self._any(rng), rng, dict(mixed), self._suites(mixed[0][1])[0], f"of-{mixed[0][0]}").items():
            if run in doomed:
                self._retry(lambda url, run=run: self.api.delete(url, run), rng)
                self._deleted.append(entry)

    def read_packed(self, rng):
        if self._packed:
            old = rng.choice(self._packed[-200:] if rng.random() < 0.6 else self._packed)
            self.api.logs(self._any(rng), old["run"])
            self.api.report(self._any(rng), old["run"], old["suite"], wait=rng.choice([0, 1]))
            some = self._packed[-5:] + rng.choices(self._packed, k=5)
            many_runs.read_reports(self.api, self._any(rng), sorted({upload["run"] for upload in some}), old["suite"])

    def upload_sharded(self, rng):
        self._upload(self._any(rng), **self._fresh(rng, "sharded"), way=rng.randrange(2))

    def measure(self, rng):
        self._upload(self._any(rng), **self._fresh(rng, "peaks"))

    def upload_large(self, rng, kind="large"):
        upload = self._fresh(rng, kind)
        self._retry(lambda url: self._upload(url, **upload), rng)

    def search(self, rng, url=None, kind="hot"):
        """Starts a long search, and watches it from every node for a while."""
        upload = self._fresh(rng, kind)
        if self._upload(url or self._any(rng), **upload)["status"] in ACKNOWLEDGED:
            for _ in range(20):
                if self._stopping.wait(0.5) or is_final(self.api.report(self._any(rng), upload["run"], upload["suite"], wait=1)):
                    break

    def upload_again(self, rng):
        """The same logs, packed the same way or another; or other logs under that name."""
        if old := self._stored(rng):
            sample = old["sample"] if rng.random() < 0.6 else self.corpus.pick(rng, "small")
            self.api.upload(self._any(rng), old["run"], sample, rng.choice(self._suites(sample)), way=rng.randrange(2))

    def race(self, rng):
        """Two uploads under one name at once, of the same logs or not."""
        first = self._fresh(rng, "small")
        second = {**first, "sample": self.corpus.pick(rng, "small"), "way": 1}
        with ThreadPoolExecutor(2) as pool:
            for racer in [pool.submit(self._upload, self._any(rng), **upload) for upload in (first, second)]:
                racer.result()

    def upload_broken(self, rng):
        upload = self._fresh(rng, "broken", "broken")
        self.api.upload(self._any(rng), **upload)
        self.api.logs(self._any(rng), upload["run"])

    def upload_badly(self, rng):
        upload = self._fresh(rng, "small")
        if rng.random() < 0.4:
            self._upload(self._any(rng), **upload, crawl_seconds=rng.uniform(1, 8))
            return
        self._upload(self._any(rng), **upload, vanish_after=rng.uniform(0, 0.9))
        self.api.logs(self._any(rng), upload["run"])
        if rng.random() < 0.5:
            self._upload(self._any(rng), **upload)

    def read(self, rng):
        if old := self._stored(rng):
            if rng.random() < 0.3:
                self.api.logs(self._any(rng), old["run"])
            for _ in range(2):
                self.api.report(self._any(rng), old["run"], old["suite"], wait=rng.choice([0, 0, 1]))

    def ask(self, rng):
        if (old := self._stored(rng)) and self.corpus.samples[old["sample"]]["kind"] not in ("hot", "wall"):
            local = rng.choice(self.corpus.samples[old["sample"]]["reports"][old["suite"]]["verdicts"])
            asked = self.api.ask(self._any(rng), old["run"], _question(local, "expect"), wait=rng.choice([0, 2]))
            if "Location" in asked:
                self.api.ask_again(self._any(rng), old["run"], asked["query"], asked["Location"])

    def check_again(self, rng):
        if (old := self._stored(rng)) and old["batch"]:
            suite = self._suites(old["sample"])[-1]
            if rng.random() < 0.2:
                self.api.check_batch(self._any(rng), old["batch"], suite)
                self.api.summary(self._any(rng), old["batch"], suite)
            else:
                self.api.check(self._any(rng), old["run"], suite)
            self.api.report(self._any(rng), old["run"], suite)

    def summarise(self, rng):
        if (old := self._stored(rng)) and old["batch"]:
            self.api.summary(self._any(rng), old["batch"], old["suite"])

    def delete(self, rng):
        upload = {**self._fresh(rng, "small", "doomed"), "batch": None}
        if self.api.upload(self._any(rng), **upload)["status"] in ACKNOWLEDGED:
            self._retry(lambda url: self.api.delete(url, upload["run"]), rng)
            self.api.logs(self._any(rng), upload["run"])
            self._deleted.append(upload)

    def delete_batch(self, rng):
        """Of its three runs, one is pinned and one is in another batch too. Those two must stay."""
        doomed, pinned, shared = (self._fresh(rng, "small", prefix) for prefix in ("doomed", "run", "run"))
        batch = f"of-{doomed['run']}"
        steps = [
            lambda url: self.api.upload(url, **{**doomed, "batch": batch}),
            lambda url: self._upload(url, **{**pinned, "batch": None}, tag=f"owner={batch}"),
            lambda url: self.api.upload(url, **{**pinned, "batch": batch}),
            lambda url: self.api.pin(url, pinned["run"]),
            lambda url: self._upload(url, **shared),
            lambda url: self.api.upload(url, **{**shared, "batch": batch}, tag=f"owner={batch}"),
        ]
        if all(self._retry(step, rng)["status"] in (*ACKNOWLEDGED, 204) for step in steps):
            self._retry(lambda url: self.api.delete_batch(url, batch, doomed["run"]), rng)
            self._deleted.append(doomed)
            for upload in doomed, pinned, shared:
                self.api.describe(self._any(rng), upload["run"])
                self.api.logs(self._any(rng), upload["run"])

    def edit_suite(self, rng):
        """Two edits of one suite at once, and then a look at an earlier version."""
        texts = [f"[edit_{next(self._numbers)}]\nquery = 'possibly true'\n" for _ in range(2)]
        with ThreadPoolExecutor(2) as pool:
            edits = pool.map(self.api.add_version, [self._any(rng) for _ in texts], [f"edited-{self.seed}"] * 2, texts)
        self._versions += [edit["reply"]["suite"] for edit in edits if edit["status"] in ACKNOWLEDGED]
        if self._versions:
            self.api.get_suite(self._any(rng), rng.choice(self._versions))

    def read_deleted(self, rng):
        """However long ago that was: an old disk may have brought its files back."""
        if self._deleted:
            old = rng.choice(self._deleted)
            self.api.logs(self._any(rng), old["run"])
            self.api.report(self._any(rng), old["run"], old["suite"])

    def reuse_a_name(self, rng):
        """Races the clean-up and the job of a deleted run with a new one of its name, which has the same bytes or other logs."""
        former = {**self._fresh(rng, "small"), "batch": None}
        if self.api.upload(self._any(rng), **former, op="former_upload")["status"] == 201:
            self._stopping.wait(rng.choice([0, 0, 1]))
            # A DELETE that was given up and repeated must not hit the new run either.
            if self._retry(lambda url: self.api.delete(url, former["run"], op="former_delete"), rng, 10 if self._strict else 1)["status"] == 204:
                self._stopping.wait(rng.choice([0, 0, rng.uniform(0, 3)]))
                self._upload(self._any(rng), **{**former, "sample": rng.choice([former["sample"], self.corpus.pick(rng, "small")])})

    def prove(self, rng):
        if (old := self._stored(rng)) and old["suite"] in self.corpus.samples[old["sample"]]["proofs"]:
            self.api.proofs(self._any(rng), old["run"], old["suite"])

    def ask_plainly(self, rng):
        """Without `expect`, where the default is the suite's."""
        if (old := self._stored(rng)) and old["batch"]:
            local = rng.choice(self.corpus.samples[old["sample"]]["reports"][old["suite"]]["verdicts"])
            if local.get("expect") == ("never_held" if local["query"].startswith("possibly") else "held"):
                self.api.ask(self._any(rng), old["run"], _question(local), wait=1)

    def describe(self, rng):
        if old := self._stored(rng):
            self.api.describe(self._any(rng), old["run"])

    def search_further(self, rng):
        """A search runs out of budget, and is then asked for with a larger one."""
        upload = self._fresh(rng, "hot")
        enough, too_little = self._suites(upload["sample"])
        if self._upload(self._any(rng), **{**upload, "suite": too_little})["status"] in ACKNOWLEDGED:
            self.api.report(self._any(rng), upload["run"], too_little, wait=rng.choice([0, 10]))
            self.api.check(self._any(rng), upload["run"], enough)

    def cancel_search(self, rng):
        """A search that is cancelled and resumed must end as if it had never been."""
        upload = self._fresh(rng, "hot")
        run, suite = upload["run"], upload["suite"]
        if self._upload(self._any(rng), **upload)["status"] in ACKNOWLEDGED:
            self._stopping.wait(rng.choice([0, rng.uniform(0, 2)]))
            self.api.cancel(self._any(rng), f"/v1/runs/{run}/checks/{suite}", run, suite)
            self.api.report(self._any(rng), run, suite)
            self._stopping.wait(rng.choice([0, rng.uniform(0, 3)]))
            self._retry(lambda url: self.api.check(url, run, suite), rng, tries=100)
            self.api.report(self._any(rng), run, suite)

    def cancel_endless(self, rng, what=None, rest_seconds=6):
        """Asks for work that never ends, cancels it, resumes it and cancels it again, watching from every node."""
        what, upload = what or rng.choice(CANCELLABLE), self._fresh(rng, "endless")
        run, suite, batch = upload["run"], upload["suite"], upload["run"]

        def ask(url):
            if what == "query":
                return self.api.ask(url, run, {"query": ENDLESS_QUERY, "budget": ENDLESS_BUDGET})
            return self.api.check(url, run, suite) if what == "check" else self.api.check_batch(url, batch, suite)

        def watch(asked):
            for url in list(self.urls):
                self.api.ask_again(url, run, ENDLESS_QUERY, asked["Location"]) if what == "query" else self.api.report(url, run, suite)
            if what == "batch":
                self.api.summary(self._any(rng), batch, suite)

        if self.api.upload(self._any(rng), run, upload["sample"], batch=batch)["status"] in ACKNOWLEDGED:
            for _ in range(2):
                if (asked := self._retry(ask, rng))["status"] not in (200, 202):
                    break
                watch(asked)
                path = {"check": f"/v1/runs/{run}/checks/{suite}", "batch": f"/v1/batches/{batch}/checks/{suite}"}.get(what)
                self._retry(lambda url: self.api.cancel(url, path or asked["Location"], run, suite if path else ENDLESS_QUERY), rng)
                watch(asked)
                self._stopping.wait(rng.uniform(0, rest_seconds))
                watch(asked)
        self._retry(lambda url: self.api.delete(url, run), rng, tries=1000)

    def cancel_during_upload(self, rng):
        """An upload asks for a check, but ends only after that has been cancelled. One that begins later resumes it."""
        upload = self._fresh(rng, "endless")
        run, sample, suite = upload["run"], upload["sample"], upload["suite"]

        def overtake():
            if self.api.check(self._any(rng), run, suite)["status"] == 202:
                self.api.cancel(self._any(rng), f"/v1/runs/{run}/checks/{suite}", run, suite)

        if self.api.upload(self._any(rng), run, sample)["status"] in ACKNOWLEDGED:
            self.api.upload_late(self._any(rng), run, sample, suite, overtake)
            self.api.report(self._any(rng), run, suite)
            self.api.upload(self._any(rng), run, sample, suite)
            self.api.report(self._any(rng), run, suite)
        self._retry(lambda url: self.api.delete(url, run), rng, tries=1000)

    def delete_during_upload(self, rng):
        """While an upload is open, another stores its run, which is then deleted."""
        upload = {**self._fresh(rng, "small", "doomed"), "batch": None}

        def overtake():
            if self.api.upload(self._any(rng), **upload)["status"] in ACKNOWLEDGED:
                self._retry(lambda url: self.api.delete(url, upload["run"]), rng)
                self._deleted.append(upload)

        self.api.upload_late(self._any(rng), upload["run"], upload["sample"], upload["suite"], overtake)
        self.api.logs(self._any(rng), upload["run"])

    def submit_with_include(self, rng):
        upload = self._fresh(rng, "peaks", "submitted")
        self.api.submit(self.cutcheck, rng.sample(self.urls, 3), upload["run"], upload["sample"], self._suites(upload["sample"])[-1], included=True)

    def _submit_as_stranger(self, rng, suite, text, run, tar):
        self.api.submit_files("strangers_submit", self.cutcheck, rng.sample(self.urls, 3), run, tar, {f"{suite}.toml": text}, suite=suite)

    def submit(self, rng, kinds=("small", "small", "large", "broken")):
        upload = self._fresh(rng, rng.choice(kinds), "submitted")
        self.api.submit(self.cutcheck, rng.sample(self.urls, 3), upload["run"], upload["sample"], upload["suite"])
        self.api.describe(self._any(rng), upload["run"])

    def upload_and_wait(self, url, rng):
        upload = self._fresh(rng, "small")
        if self._upload(url, **upload)["status"] in ACKNOWLEDGED:
            self.api.report(url, upload["run"], upload["suite"], wait=3)

    def crowd(self, url, rng):
        """One of the many uploads that flood a node: sound, broken, or in conflict with a stored run."""
        upload = self._fresh(rng, rng.choice(["large", "large", "small", "small", "broken"]))
        if (old := self._stored(rng)) and rng.random() < 0.15:
            self.api.upload(url, **{**upload, "run": old["run"], "batch": None})
        else:
            self._upload(url, **upload)

    def inspect_cluster(self, rng):
        self.api.cluster(self._any(rng))
        suite, text = rng.choice(list(self.corpus.suites.items()))
        self.api.put_suite(self._any(rng), suite, rng.choice([text, SUITE_OF_ANOTHER]))


SUITE_OF_ANOTHER = "[other]\nquery = 'possibly true'\n"


def _question(verdict, *keys):
    return {key: verdict[key] for key in ("query", "skew", *keys) if key in verdict}


def verdicts_of(entry):
    """The verdicts in the reply to a report or an ad-hoc query."""
    reply = entry.get("reply") or {}
    return reply.get("verdicts", [reply]) if entry["status"] == 200 and reply else []


def is_final(entry):
    return is_settled(entry) and all(verdict.get("status") not in UNFINISHED for verdict in verdicts_of(entry))


def is_settled(entry):
    """Whether each verdict is final, cancelled or failed, so that waiting would change nothing."""
    verdicts = verdicts_of(entry)
    return bool(verdicts) and all(verdict.get("status") != "running" for verdict in verdicts)


def close(api, urls, history, patience_seconds):
    """Once the last fault has healed: reads everything that was ever promised, and waits for every job.

    It only reads, so that it can't bring back a job that the cluster forgot.
    """
    deadline, servers = now() + patience_seconds, itertools.cycle(urls)

    def until(done, call):
        while not done(entry := call(next(servers))) and entry["status"] != 404 and now() < deadline:
            threading.Event().wait(0.3)

    def answered(entry):
        return entry["status"] == 200

    reads = [(answered, lambda url, run=run: api.logs(url, run, closing=True)) for run in history.attempts]
    reads += [(is_settled, lambda url, job=job: api.report(url, *job, wait=5, closing=True)) for job in history.jobs]
    reads += [
        (is_settled, lambda url, key=key, asked=asked: api.ask_again(url, *key, asked["Location"], wait=5, closing=True))
        for key, asked in history.asked.items()
    ]
    reads += [(is_settled, read) for read in nights.closing_reads(api, history)]
    summaries = [(answered, lambda url, of=of: api.summary(url, *of)) for of in history.batch_suites()]
    for stage in (reads, summaries, [(answered, api.cluster)]):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda read: until(*read), stage))

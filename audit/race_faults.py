"""The races' faults of machines and networks. Only one disk at a time is lost or old, but for the losses of the catalog."""
import contextlib
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import copy_count
import race_clients
import race_nights
from race_clients import Client, answered, now, version_of
from race_samples import LONG

DECK = """short_pause long_pause kill follower_cut_off leader_cut_off no_peers stalled_disk hung_disk power_loss_of_all empty_disk old_disk
loss_and_rolling_restart replicas_cut_from_each_other crowded_deletion healthy_rebuild""".split()
LAST = "catalog_lost"
FURTHER_LOSSES = "catalog_lost_with_nodes_absent most_keepers_lost catalog_restored".split()
AMBUSHES = race_clients.AMBUSHES + race_nights.AMBUSHES
PATIENCE_SECONDS, CROWD = 120, 2100


def each(work, items, threads=None):
    items = list(items)
    with ThreadPoolExecutor(threads or max(1, len(items))) as pool:
        return list(pool.map(work, items))


def is_running(entry):
    """Of a report or an ad-hoc verdict."""
    reply = entry.get("reply", {})
    return not answered(entry) or any(verdict.get("status") == "running" for verdict in reply.get("verdicts", [reply]))


class Faults:
    def __init__(self, lab, world):
        self.lab, self.world, self.record = lab, world, world.record
        self.rng, self.me = random.Random(world.seed), Client(world, "operator")
        self._crowded, self._longs = None, 0

    def inject(self, kind):
        print(time.strftime("%T"), kind, flush=True)
        start = now()
        if self._longs < 4 and LONG[0] in self.world.samples.files:  # Long searches, which take turns and meet the faults that follow.
            sample, self._longs = LONG[self._longs % 2], self._longs + 1
            self.me.upload(self.world.fresh("search"), sample, sample)
        getattr(self, kind)()
        self.lab.await_ready()
        self.record.write(op="fault", kind=kind, start=start, end=now())

    def _plain(self):
        return self.rng.choice([machine for machine in self.lab.machines if not machine.runs_zookeeper])

    def _any(self):
        return self.rng.choice([self.lab.leader(), *self.lab.machines])

    def _goes_on(self, why, *stricken, rule="one failure stops nothing"):
        """A new run must be acknowledged and decided by the other nodes."""
        client, start, run = Client(self.world, self.world.fresh("probe")), now(), self.world.fresh("probe")
        client.avoid, done = [machine.url for machine in stricken], False
        while not done and now() < start + PATIENCE_SECONDS:
            if client.upload(run, "s2", "quick", once=True, wait=10)["status"] in (200, 201):
                done = not is_running(client.on_check("report", run, "quick", wait=5, once=True))
            time.sleep(0.2)
        client.close()
        self.record.write(op="progress", rule=rule, why=why, done=done, start=start, end=now())

    def _ambush(self, machine, silence, wake, least_seconds, most_seconds, meanwhile=lambda: None):
        clients = [Client(self.world, self.world.fresh("ambush")) for _ in AMBUSHES]
        scripts = [script(c, machine.url, self.world.fresh(script.__name__), self.world.fresh("batch")) for script, c in zip(AMBUSHES, clients)]
        each(next, scripts)
        for client in clients:
            client.warm(machine.url)
            client.avoid = [machine.url]
        silence()
        start = now()
        with ThreadPoolExecutor(len(scripts)) as pool:
            try:
                steps = [pool.submit(next, script) for script in scripts]
                while now() < start + least_seconds or now() < start + most_seconds and not all(step.done() for step in steps):
                    time.sleep(0.1)
                meanwhile()
            finally:
                wake()
        self.lab.await_ready()
        time.sleep(3)
        each(lambda script: next(script, None), scripts)
        for client in clients:
            client.close()

    def short_pause(self):
        """It keeps its session."""
        machine = self._plain()
        self._ambush(machine, machine.pause, machine.resume, 2, 3.5)

    def long_pause(self):
        machine = self._any()
        self._ambush(machine, machine.pause, machine.resume, 9, 20, lambda: self._goes_on("a node was paused", machine))

    def stalled_disk(self):
        """Not for so long that it leaves the cluster."""
        machine = self._plain()
        self._ambush(machine, lambda: machine.set_shim(sync_millis=10**8), lambda: machine.set_shim(sync_millis=0), 4, 8)

    def hung_disk(self):
        """No sync returns, until the others have made its copies anew."""
        machine, runs = self._plain(), self._kept()

        def meanwhile():
            self._goes_on("a disk hung", machine)
            self.census(runs, 3, "while a disk hung", self.lab.others(machine))

        self._ambush(machine, lambda: machine.set_shim(sync_millis=10**8), lambda: machine.set_shim(sync_millis=0), 20, 30, meanwhile)

    def kill(self):
        machine = self._any()
        machine.stop()
        self._goes_on("a node was dead", machine)
        time.sleep(self.rng.uniform(0, 5))
        machine.start()

    def _isolate(self, machine):
        others = self.lab.others(machine)
        machine.block([other.address for other in others])
        for other in others:
            other.block([machine.address])

    def _heal(self):
        for machine in self.lab.machines:
            machine.unblock_all()

    def follower_cut_off(self):
        leader = self.lab.leader()
        self._cut_off(self.rng.choice([server for server in self.lab.zookeeper_servers() if server is not leader]))

    def leader_cut_off(self):
        self._cut_off(self.lab.leader())

    def no_peers(self):
        """A node reaches the catalog, but no other node's HTTP port. What it acknowledges must be on two disks all the same."""
        machine = self._any()
        for other in self.lab.others(machine):
            other.block([machine.address], "refusing_calls")
            machine.block([other.address], "refusing_calls")
        uploads = each(lambda run: Client(self.world, run).upload(run, "s1", first=machine.url, once=True, wait=8), [self.world.fresh("lonely") for _ in range(4)])
        self.census([upload for upload in uploads if upload["status"] == 201], 2, "after a node with no peers acknowledged them", patience=0)
        self._heal()

    def _cut_off(self, machine):
        """Clients still reach it."""
        self._ambush(machine, lambda: self._isolate(machine), self._heal, 8, 20, lambda: self._goes_on("a node was cut off", machine))

    def power_loss_of_all(self):
        for machine in self.lab.machines:
            machine.pause()
        runs = self._kept()
        for machine in self.lab.machines:
            machine.lose_power()
        self.census(runs, 2, "after all machines lost power", patience=0)
        for machine in self.lab.machines:
            machine.plug(True)
            machine.start()

    def empty_disk(self):
        self.census(self._kept(), 3, "before a disk was wiped")
        machine = self._any()
        machine.stop()
        machine.replace_disk(with_old_copy=False)
        machine.start()
        self.lab.await_ready()
        self.census(self._kept(), 3, "after a disk was wiped")

    def old_disk(self):
        """A ZooKeeper server with an old disk meets only one that lags, while the one that knows better is paused."""
        self.census(self._kept(), 3, "before a disk went back in time")
        stale, lagging, current = self.rng.sample(self.lab.zookeeper_servers(), 3)
        stale.copy_disk()
        self._isolate(lagging)
        self._goes_on("a ZooKeeper server was cut off", lagging)
        time.sleep(3)
        current.pause()
        stale.stop()
        stale.replace_disk(with_old_copy=True)
        self._heal()
        stale.start()
        time.sleep(9)
        current.resume()
        self.lab.await_ready()
        self.census(self._kept(), 3, "after a disk went back in time")

    def loss_and_rolling_restart(self):
        """A machine is lost, and the others are stopped and started in turn all the same, each in the middle of its uploads."""
        self.census(self._kept(), 3, "before a machine was lost")
        lost = self._plain()
        lost.plug(False)
        lost.stop()
        for machine in self.lab.others(lost):
            start = now()
            machine.stop(signal.SIGTERM)
            self.record.write(op="graceful_stop", machine=machine.name, start=start, end=now())
            machine.start()
            self.lab.await_ready([machine])
            self._goes_on("nodes were restarted after a loss", lost)
        self.census(self._kept(), 3, "after a machine was lost", self.lab.others(lost))
        lost.replace_disk(with_old_copy=False)
        lost.plug(True)
        lost.start()

    def replicas_cut_from_each_other(self):
        """Its jobs may wait, but must end once the links are back."""
        run = self.world.fresh("kept")
        self.me.upload(run, "s3")
        names = self.me.on_run("describe", run).get("reply", {}).get("holders", ())
        holders = [machine for machine in self.lab.machines if machine.name in names]
        for machine in holders:
            for other in set(holders) - {machine}:
                machine.block([other.address], "deaf_to_calls")
        self.me.on_check("check", run, "quick")
        self.me.on_check("report", run, "quick", wait=10, once=True)
        self._heal()

    def start_crowd(self):
        """In the background, one run is asked more queries than one transaction deletes."""
        def ask(part):
            client = Client(self.world, f"crowd {part}")
            for n in range(1 + part, CROWD + 1, 4):
                if not self.world.stopping.is_set():
                    client.ask("crowded", f"credit#{n}", wait=2)
            client.close()

        self.me.upload("crowded", "s1", "quick", "crowd")
        self._crowded = threading.Thread(target=each, args=(ask, range(4)), daemon=True)
        self._crowded.start()

    def crowded_deletion(self):
        """Its batch is deleted, and it is pinned as soon as a verdict is missing. It must go whole, or stay whole."""
        if not self._crowded:
            return
        self._crowded.join()
        self._crowded, over = None, threading.Event()

        def act(part):
            client = Client(self.world, f"crowded {part}")
            for url in self.world.urls:
                client.warm(url)
            if not part:
                time.sleep(0.5)
                client.on_batch("delete_batch", "crowd", wait=20)
                over.set()
            while not over.is_set():
                if (client.on_query("verdict", "crowded", f"credit#{client.rng.randint(1, CROWD)}") or {}).get("status") == 404:
                    client.on_run("pin", "crowded")
                    break
            client.close()

        each(act, range(5))
        for n in range(1, CROWD, 100):
            self.me.on_query("verdict", "crowded", f"credit#{n}")
        self.me.on_run("describe", "crowded")
        self.me.on_run("delete", "crowded", wait=20)

    def _rebuild(self):
        return self.lab.cluster_command(self.lab.machines[0], self.lab.urls, "rebuild")

    def healthy_rebuild(self):
        start, code = now(), self._rebuild()
        self.record.write(op="rebuild", lost=False, exit=code, start=start, end=now())

    def catalog_lost(self):
        """Under load, all nodes are killed and every ZooKeeper server loses its folder. The clients go on calling."""
        with self._losing_catalog(self.lab.zookeeper_servers()):
            self._start_and_await(self.lab.machines, b"rebuild")

    def catalog_lost_with_nodes_absent(self):
        """The operator first rebuilds without two nodes, which may be refused, and again when they are back."""
        with self._losing_catalog(servers := self.lab.zookeeper_servers()):
            self._start_and_await(servers, b"rebuild")
            self.lab.cluster_command(servers[0], [server.url for server in servers], "rebuild", patience_seconds=0)
            time.sleep(10)
            self._start_and_await(self.lab.others(*servers))

    def most_keepers_lost(self):
        """The one ZooKeeper server that keeps its folder had been cut off."""
        survivor, *lost = self.rng.sample(self.lab.zookeeper_servers(), 3)
        self._isolate(survivor)
        self._goes_on("a ZooKeeper server was cut off", survivor)
        time.sleep(5)
        with self._losing_catalog(lost):
            self._heal()
            self._start_and_await(self.lab.machines)
            time.sleep(5)

    def catalog_restored(self):
        """One ZooKeeper server gets an old copy of its folder, and the others none."""
        server = self.rng.choice(self.lab.zookeeper_servers())
        server.copy_disk()
        self._goes_on("a disk had been copied")
        time.sleep(8)
        with self._losing_catalog(self.lab.zookeeper_servers()):
            shutil.copytree(server.home / "old/keeper", server.data / "keeper")
            self._start_and_await(self.lab.machines)
            time.sleep(5)

    @contextlib.contextmanager
    def _losing_catalog(self, servers):
        """Kills all nodes, and deletes these ZooKeeper servers' folders. Once the nodes have been started, it rebuilds."""
        start, code = now(), None
        for machine in self.lab.machines:
            machine.pause()
        for machine in self.lab.machines:
            machine.stop()
        for server in servers:
            shutil.rmtree(server.data / "keeper")
        yield
        try:
            code = self._rebuild()
            self.lab.await_ready()
        finally:
            self.record.write(op="rebuild", lost=True, exit=code, start=start, end=now())
        time.sleep(8)

    def _start_and_await(self, machines, words=None):
        """Until each says these words. Without any, until it is ready or asks for a rebuild."""
        def is_there(machine):
            status, _, body = self.lab.transport.send(machine.url, "GET", "/readyz", timeout=3)
            return words in body if words else status == 200 or b"rebuild" in body

        deadline = now() + PATIENCE_SECONDS
        for machine in machines:
            machine.start()
        while now() < deadline and not all(map(is_there, machines)):
            time.sleep(0.5)

    def _kept(self):
        return list(self.world.kept)

    def census(self, uploads, wanted, when, machines=None, patience=PATIENCE_SECONDS, rule=None):
        """Looks for these uploads' bytes on the disks themselves."""
        start = now()
        while True:
            short = copy_count.short_runs(machines or self.lab.machines, [(it["run"], {it["tar"]}) for it in uploads], wanted, in_use=True)
            if not short or now() >= start + patience:
                return self.record.write(op="census", rule=rule, when=when, wanted=wanted, runs=len(uploads), short=short[:20], start=start, end=now())
            time.sleep(1)

    def read_back(self, patience):
        """With all healed and the load stopped: every name is read, and every job must end without being asked for again."""
        entries, deadline, local = list(self.record.entries), now() + patience, threading.local()
        acknowledged = [entry for entry in entries if entry.get("status") in (200, 201, 202)]
        runs = sorted({entry["run"] for entry in entries if entry["op"] == "upload"})
        jobs = {(e["run"], version_of(e), None) for e in acknowledged if e["op"] == "upload" and e["suite"]}
        jobs |= {(e["run"], e.get("suite"), e.get("query")) for e in acknowledged if e["op"] in ("check", "ask") and e["run"] != "crowded"}
        batches = {(e["batch"], e["suite"]) for e in acknowledged if e["op"] == "check_batch"}
        jobs |= {(e["run"], suite, None) for e in acknowledged if e["op"] == "upload" for batch, suite in batches if batch == e["batch"]}

        def client():
            local.client = getattr(local, "client", None) or Client(self.world, self.world.fresh("reader"))
            return local.client

        def finish(job):
            (run, suite, query), last = job, False
            while not last:
                last = now() > deadline
                how = dict(wait=0 if last or suite == "endless" else 5, last=last)
                entry = client().on_check("report", run, suite, **how) if suite else client().on_query("verdict", run, query, **how)
                if suite == "endless" or not entry or not is_running(entry):
                    return

        each(lambda run: client().on_run("describe", run)["status"] == 200 and client().on_run("logs", run), runs, 6)
        each(finish, sorted(jobs, key=str), 6)
        each(lambda suite: client().on_suite("get_suite", suite), sorted({e["suite"] for e in entries if e["op"] == "put_suite"} | set(self.world.versions)), 6)
        triaged = sorted({entry["suite"] for entry in entries if entry["op"] in ("mute", "merge")})
        each(lambda suite: client().call("issues", "GET", f"/v1/suites/{suite}/issues", wait=10, suite=suite), triaged, 6)
        gated = {entry["batch"] for entry in entries if entry["op"] == "gate"}
        nights = sorted({(entry["batch"], entry["suite"]) for entry in entries if entry["op"] == "night_view" and entry["batch"] in gated})
        each(lambda night: race_nights.look(client(), *night), nights, 6)
        self.census(self._kept(), 3, "at the end")
        start = now()
        while (count := self.me.cluster().get("reply", {}).get("replicas", {}).get("under_replicated")) != 0 and now() < start + PATIENCE_SECONDS:
            time.sleep(1)
        self.record.write(op="health", under_replicated=count, start=start, end=now())

"""Losses beyond what the cluster repairs by itself, each with what docs/operations.md tells the operator to do."""
import json
import random
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nights
from clients import is_settled
from faults import Faults, stop_at_once
from history import History
from lab import PATIENCE_SECONDS
from machine import ZOOKEEPER_PORT, sh
from record import now

COMPARED_REPORTS, SINGLE_UPLOADS = 20, 6000


def _until(done, call):
    """Repeats the call until its result is as wanted or patience runs out, and returns the last result."""
    deadline = now() + PATIENCE_SECONDS
    while not done(result := call()) and now() < deadline:
        time.sleep(0.3)
    return result


def _answered(entry):
    return entry["status"] not in (0, 503)


class RecoveryFaults(Faults):
    def catalog_lost(self, _):
        """Under load, all nodes are killed and every ZooKeeper server loses its folder."""
        self._lose_catalog(restored_on=None)

    def catalog_restored(self, _):
        """The same, but one ZooKeeper server gets an old copy of its folder."""
        server = self.rng.choice(self.lab.zookeeper_servers())
        server.copy_disk()
        self._await_upload()
        self._wait()
        self._lose_catalog(restored_on=server)

    def _await_upload(self):
        _until(_answered, lambda: self.clients.upload_new(self._any_url(), self.rng, self.operator))

    def _lose_catalog(self, restored_on):
        backup = self.lab.folder / "catalog.backup"
        self._command("backup", "--out", backup)
        old_reports = self._raw_reports([upload for upload in list(self.clients.acknowledged) if upload["batch"]][:COMPARED_REPORTS])
        self._wait(1, 3)
        stop_at_once(self.lab.machines)
        start = now()
        for server in self.lab.zookeeper_servers():
            shutil.rmtree(server.data / "keeper")
        if restored_on:
            sh("cp -a", restored_on.home / "old/keeper", restored_on.data)
        for machine in self.lab.machines:
            machine.start()
        self._rebuild(start, backup, old_reports)
        self.restore("after the catalog was rebuilt")

    def _rebuild(self, start, backup, old_reports):
        noticed = self._asks_for_rebuild()
        exits = [self._command("rebuild")]
        self.lab.await_ready()
        aside = self._set_aside()  # A read might take them back.
        self._read_back_runs()
        exits.append(self._command("rebuild", "--backup", backup))  # It must change nothing.
        self._delete_again(self._history())
        for suite in self.clients.corpus.suites:
            _until(_answered, lambda: self.operator.get_suite(self._any_url(), suite))
        identical = sum(self._get(path) == report for path, report in old_reports.items())
        facts = dict(noticed=noticed, exits=exits, identical=identical, compared=len(old_reports))
        self.lab.record.write(op="catalog_loss", start=start, **facts, set_aside=len(aside | self._set_aside()), end=now())

    def _any_url(self):
        return self.rng.choice(self.lab.urls)

    def _history(self):
        return History(self.lab.record.entries(), self.clients.corpus.samples)

    def _get(self, path, url=None):
        return _until(lambda reply: reply[0] not in (0, 503), lambda: self.lab.transport.send(url or self._any_url(), "GET", path))[2]

    def _raw_reports(self, uploads):
        """With their `stats`, which would differ if they were computed again."""
        paths = [f"/v1/runs/{upload['run']}/checks/{upload['suite']}?wait=15" for upload in uploads]
        return {path: self._get(path) for path in paths}

    def _command(self, *arguments):
        return self.lab.cluster_command(self.lab.machines[0], self.lab.urls, *arguments)

    def _asks_for_rebuild(self):
        def all_ask():
            return all(b"cluster rebuild" in self.lab.transport.send(url, "GET", "/readyz", timeout=3)[2] for url in self.lab.urls)

        return _until(bool, all_ask)

    def _set_aside(self):
        """The acknowledged runs whose logs are set aside.

        An upload that got no answer, a pack's rewrite, or a deleted run of the same name and bytes may leave a spare copy there.
        """
        tars, history = self.clients.tars(), self._history()
        tried = history.attempts
        reused = {former["run"] for former in history.calls("former_upload") if any(call["tar"] == former["tar"] for call in tried[former["run"]])}
        aside = set().union(*(machine.digests_in((machine.data / "store/set-aside").glob("*/*")) for machine in self.lab.machines))
        suspects = {run: digests for run, digests in tars.items() if not aside.isdisjoint(digests)}
        spare = reused | {run for run in suspects if any(call["status"] != 201 or "among" in call for call in tried[run])}
        return {run for run, disks in self.lab.copies(suspects, in_use=True).items() if run not in spare or len(disks) < 2}

    def _delete_again(self, history):
        """Repeats only the deletions that were never acknowledged, and looks at the rest."""
        gone = set(history.deleted)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda run: _until(_answered, lambda: self.operator.describe(self._any_url(), run)), gone))
            runs = set(history.doomed) - gone
            list(pool.map(lambda run: _until(_answered, lambda: self.operator.delete(self._any_url(), run)), runs))

    def _read_back_runs(self):
        """Reads every run, job and batch. A job that has gone is on record as such before it is asked for again."""
        history, api = self._history(), self.operator
        self._delete_again(history)

        def settle(run, read, ask):
            if _until(_answered, lambda: read(0))["status"] == 404:
                _until(_answered, ask)
            if history.samples[history.stored[run]["sample"]]["kind"] != "endless":
                _until(lambda entry: is_settled(entry) or entry["status"] == 404, lambda: read(5))

        def logs(run):
            _until(_answered, lambda: api.logs(self._any_url(), run))
            _until(_answered, lambda: api.describe(self._any_url(), run))

        def check(job):
            settle(job[0], lambda wait: api.report(self._any_url(), *job, wait), lambda: api.check(self._any_url(), *job))

        def query(asked):
            run, key, location = asked["run"], asked["query"], asked["Location"]
            settle(run, lambda wait: api.ask_again(self._any_url(), run, key, location, wait), lambda: api.ask(self._any_url(), run, asked["question"]))

        def summary(of):
            _until(_answered, lambda: api.summary(self._any_url(), *of))

        runs = set(history.stored) - set(history.doomed)
        with ThreadPoolExecutor(8) as pool:
            for read, items in (logs, runs), (check, history.jobs), (query, history.asked.values()), (summary, history.batch_suites()):
                list(pool.map(read, items))
            list(pool.map(self._persist, nights.closing_reads(api, history)))

    def drained_nodes_destroyed(self, machine):
        """As soon as `cluster drain` returns, two nodes lose their disks at once. That must cost no run a copy that it needs."""
        drained = self.lab.others(*self.lab.zookeeper_servers())[:2]
        if not drained:
            self.kill(machine)
            return "every node has a ZooKeeper server, so a kill"
        code = self._command("drain", *(node.name for node in drained))
        if code == 0:
            tars = self.clients.tars()
            stop_at_once(drained)
            for node in drained:
                node.replace_disk(with_old_copy=False)
            try:
                self.lab.census(tars, 2, "after drained nodes were destroyed", patience_seconds=0)
                self._wait()
            finally:
                for node in drained:
                    node.start()
        self.lab.record.write(op="drain", end=now(), exits=[code, self._command("drain", "--cancel")])
        self.restore("after drained nodes came back empty")
        return " ".join(node.name for node in drained)

    def zookeeper_server_destroyed(self, _):
        """Every other node is restarted, so none remembers it. It must show as down until another has taken its place."""
        gone = self.rng.choice(self.lab.zookeeper_servers())
        gone.plug(False)
        gone.stop()
        for machine in self.lab.others(gone):
            machine.stop(signal.SIGTERM)
            machine.start()
            self.lab.await_ready([machine])
        self._record_zookeeper_views(self.lab.others(gone), [f"{gone.address}:{ZOOKEEPER_PORT}"])
        self.machine_gone(gone)
        self._record_zookeeper_views(self.lab.machines, [])

    def many_files_and_loss(self, machine):
        """The same, once thousands of small runs have each come by a call of their own. Repair then has as many files to move."""
        def upload(seed):
            rng = random.Random(seed)
            self.clients.upload_new(rng.choice(self.lab.urls), rng, self.operator)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(upload, [self.rng.random() for _ in range(SINGLE_UPLOADS)]))
        self.zookeeper_server_destroyed(machine)

    def _record_zookeeper_views(self, machines, gone):
        def view(url):
            ensemble = json.loads(self._get("/v1/cluster", url)).get("zookeeper", {})
            metric = re.search(rb"^cutcheck_zookeeper_servers_down (\S+)", self._get("/metrics", url), re.MULTILINE)
            down = [server["address"] for server in ensemble.get("servers", ()) if not server["up"]]
            return dict(down=down, count=ensemble.get("down"), metric=metric and float(metric[1]))

        for machine in machines:
            seen = _until(dict(down=gone, count=len(gone), metric=len(gone)).__eq__, lambda: view(machine.url))
            self.lab.record.write(op="zookeeper_view", end=now(), machine=machine.name, gone=gone, **seen)

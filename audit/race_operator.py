"""The races' faults that an operator or a stranger causes: drains, wrong flags, wrong disks, edited backups and floods."""
import contextlib
import json
import shutil
import signal
import socket
import time

import backups
import lab
import race_nights
from api import Transport
from machine import CLIENTS_ADDRESS, HTTP_PORT
from race_clients import Client, now
from race_faults import Faults, each, is_running
from race_samples import LONG

DECK = """late_drain drained_nodes_destroyed other_id_at_an_address other_flags machine_of_three_nodes_lost keeper_once_alone edited_backup
large_night flood_of_queries flood_of_strangers long_check_in_little_memory""".split()
LAST = "disk_from_before_the_rebuild"
LODGERS_PORTS, LARGE_NIGHT, LARGE_QUERIES, STRANGERS, LONG_CHECK_SECONDS = (7710, 7720), 130, 120, 2600, 180


class Lab(lab.Lab):
    """Its nodes can be started with other values for their options, or without one."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.changes = {}

    def command(self, machine, changes=None):
        command = super().command(machine)
        for option, value in (changes or self.changes.get(machine, {})).items():
            at = command.index(option) if option in command else len(command)
            command[at : at + 2] = [] if value is None else [option, value]
        return command


class Lodger:
    """One more node on a machine, with a folder on the same disk."""

    def __init__(self, machine, port):
        self.name, self.url, self.data = f"{machine.name}-{port}", f"https://{machine.address}:{port}", machine.disk / f"data-{port}"
        command = machine.lab.command(machine, {"--id": self.name, "--port": str(port), "--data": self.data})
        with open(machine.home / f"node-{port}.log", "ab") as log:
            self.process = machine.spawn(command, log)


class OperatorFaults(Faults):
    def __init__(self, hosts, world):
        super().__init__(hosts, world)
        self.admin, self._remembered = Client(world, "admin", "admin"), None

    def _restart(self, machines, changes, how=signal.SIGTERM):
        for machine in machines:
            machine.stop(how)
        for machine in machines:
            self.lab.changes[machine] = changes
            machine.start()

    def _elect(self, *spared):
        """Restarts the leader, or another ZooKeeper server if that is to be spared."""
        leader = self.lab.leader()
        machine = self.rng.choice([it for it in self.lab.zookeeper_servers() if it not in spared]) if leader in spared else leader
        self._restart([machine], {})
        self.lab.await_ready()
        self._goes_on("all nodes were ready after an election")

    def _burst(self, count, urls, **how):
        """The acknowledged ones of so many uploads, which go to these nodes first."""
        def upload(n):
            with contextlib.closing(Client(self.world, run := self.world.fresh("kept"))) as client:
                return client.upload(run, "s1", "quick", first=urls[n % len(urls)], wait=8, **how)

        return [entry for entry in each(upload, range(count), 4) if entry["status"] in (200, 201)]

    def _drain(self, op, nodes=(), **how):
        method = dict(drain="PUT", undrain="DELETE", drains="GET")[op]
        return self.admin.call(op, method, "/v1/cluster/drain", json.dumps({"nodes": nodes}).encode() if nodes else b"", nodes=nodes, **how)

    def late_drain(self):
        """A cancellation that waits in a paused node is followed by a drain, and then the other way round."""
        paused, drained = self.rng.sample(self.lab.others(*self.lab.zookeeper_servers()), 2)
        calls = [("undrain",), ("drain", [drained.name])]
        for late, later in calls, reversed(calls):
            self.admin.warm(paused.url)
            self.admin.avoid = [paused.url]
            paused.pause()
            try:
                self._drain(*late, first=paused.url)
                self._drain(*later)
            finally:
                paused.resume()
            self.admin.avoid = ()
            self.lab.await_ready()
            time.sleep(3)
            self._drain("drains")

    def drained_nodes_destroyed(self):
        """Both lose their disks as soon as they may go."""
        self.census(self._kept(), 3, "before a drain")
        drained, start = self.lab.others(*self.lab.zookeeper_servers()), now()
        self._drain("drain", [machine.name for machine in drained])
        while not (may_go := self._drain("drains").get("reply", {}).get("may_go")) and now() < start + lab.PATIENCE_SECONDS:
            time.sleep(0.3)
        self.record.write(op="drained", done=bool(may_go), start=start, end=now())
        if may_go:
            for machine in drained:
                machine.stop()
            self.census(self._kept(), 2, "after drained nodes were destroyed", self.lab.others(*drained), 0, "drained nodes may be destroyed")
            for machine in drained:
                machine.replace_disk(with_old_copy=False)
                machine.start()
        self._drain("undrain")

    @contextlib.contextmanager
    def _without_peers(self, machine):
        for other in self.lab.others(machine):
            machine.block([other.address], "refusing_calls")
            other.block([machine.address], "refusing_calls")
        try:
            yield
        finally:
            self._heal()

    def other_id_at_an_address(self):
        """A new node takes a dead member's address at once, and reaches no other. It must not confirm copies for both."""
        machine = self._plain()
        for changes in {"--id": self.world.fresh("newcomer")}, {}:
            self.census(self._kept(), 3, "before a node was replaced")
            machine.stop()
            machine.replace_disk(with_old_copy=False)
            with self._without_peers(machine):
                self._restart([machine], changes)
                uploads, deadline = [], now() + 10
                while now() < deadline:
                    uploads += self._burst(2, [machine.url], once=True)
                    time.sleep(0.3)
                self.census(uploads, 2, "after a node at another's address acknowledged them", patience=0)
            self.lab.await_ready()
        self.census(self._kept(), 3, "after a node was replaced")

    def other_flags(self):
        """One node is told to keep one copy, for 5 s."""
        machine, rule = self._plain(), "one node's flags lower nothing"
        self._restart([machine], {"--retention": "5s", "--copies": "1"})
        self.lab.await_ready()
        with self._without_peers(machine):
            self.census(self._burst(4, [machine.url], once=True), 2, "after a node with --copies 1 acknowledged them", patience=0, rule=rule)
        uploads = self._burst(8, [machine.url])
        time.sleep(20)
        self.census(self._kept() + uploads, 3, "beside a node with --retention 5s", rule=rule)
        self._restart([machine], {})

    def machine_of_three_nodes_lost(self):
        """Right after a burst of uploads to those three."""
        self.census(self._kept(), 3, "before a machine got more nodes")
        machine = self._plain()
        lodgers = [Lodger(machine, port) for port in LODGERS_PORTS]
        try:
            self.lab.await_ready(lodgers)
            uploads = self._burst(40, [node.url for node in (machine, *lodgers)])
        finally:
            for lodger in lodgers:
                lodger.process.kill()
            machine.stop()
        self.census(self._kept() + uploads, 1, "after a machine with three nodes was lost", self.lab.others(machine), 0, "a run outlives any one machine")
        for lodger in lodgers:
            lodger.process.wait()
            shutil.rmtree(lodger.data)
        machine.replace_disk(with_old_copy=False)
        machine.start()
        self.lab.await_ready()
        self.census(self._kept() + uploads, 3, "after a machine with three nodes was replaced")

    def keeper_once_alone(self):
        """A new machine of a ZooKeeper server's name is first started without --keepers. Only then are clients kept from it."""
        self.census(self._kept(), 3, "before a ZooKeeper server was replaced")
        machine = self.rng.choice(self.lab.zookeeper_servers())
        machine.stop()
        machine.replace_disk(with_old_copy=False)
        machine.block([CLIENTS_ADDRESS], "refusing_calls")
        self._restart([machine], {"--keepers": None})
        self.lab.await_ready([machine], or_saying=b"cluster rebuild")  # The others may have told it that there is a cluster.
        time.sleep(3)
        self._restart([machine], {})
        self._heal()
        self.lab.await_ready()
        self._elect(machine)
        self.census(self._kept(), 3, "after a ZooKeeper server had run alone")

    def catalog_lost(self):
        self._remembered = self.rng.choice(self.lab.zookeeper_servers())
        self._remembered.copy_disk()
        super().catalog_lost()

    def disk_from_before_the_rebuild(self):
        """It has seen more elections than the new catalog."""
        if machine := self._remembered:
            self.census(self._kept(), 3, "before a disk of the lost catalog came back")
            machine.stop()
            machine.replace_disk(with_old_copy=True)
            machine.start()
            time.sleep(10)
            self._elect(machine)
            self.census(self._kept(), 3, "after a disk of the lost catalog came back")

    def edited_backup(self):
        """The file lacks one pinned run, has another unpinned, a suite with another text, and an issue muted. It is given with force."""
        me, stem = self.me, self.world.fresh("backed") + "-"
        doomed, unpinned, suite = (stem + name for name in ("doomed", "unpinned", "suite"))
        me.upload(unpinned, "s0", "quick")
        me.on_suite("put_suite", suite, "t0")
        team = race_nights.Team(me, stem + "nightly")
        team.upload(stem + "night", race_nights.SYMPTOMS[0])
        team.triage("mute", ids := team.issues(), race_nights.SYMPTOMS[0])
        path = self.lab.folder / "catalog.backup"
        self.lab.cluster_command(self.lab.machines[0], self.lab.urls, "backup", "--out", path)
        team.triage("mute", ids, race_nights.SYMPTOMS[0], undo=True)
        me.upload(doomed, "s0", "quick")
        for run in doomed, unpinned:
            me.on_run("pin", run)
        path.write_bytes(backups.edited(path.read_bytes(), {b"[credit]": b"[forged]"}))
        start, code = now(), self.lab.cluster_command(self.lab.machines[0], self.lab.urls, "rebuild", "--force", "--backup", path)
        self.record.write(op="rebuild", lost=False, exit=code, start=start, end=now())
        time.sleep(3)
        for run in doomed, unpinned:
            me.on_run("describe", run)
        for name in suite, "quick":
            me.on_suite("get_suite", name)
        team.issues()

    def large_night(self):
        race_nights.large_night(self.me, LARGE_NIGHT)

    def flood_of_queries(self):
        """The read token asks one run many queries of 64 KiB, all emoji, at all nodes at once. The run can still be deleted."""
        def ask(n):
            body = json.dumps({"query": f"possibly any(p.label == \"{n}{race_nights.EMOJI * 16_000}\" for p in procs)"}, ensure_ascii=False).encode()
            reader.send(self.lab.urls[n % len(self.lab.urls)], "POST", f"/v1/runs/{run}/queries", body)

        run, reader = self.world.fresh("flooded"), Transport(self.lab.credentials, "read")
        self.me.upload(run, "s0", "quick")
        each(ask, range(LARGE_QUERIES), 40)
        self._goes_on("a run had been flooded with large queries", rule="a flood stops nothing")
        self.me.on_run("delete", run, wait=20)
        self.me.on_run("describe", run)

    def flood_of_strangers(self):
        """Without a token, each asks one node for the page's largest file, and reads nothing."""
        def connect(_):
            plain = socket.socket()
            try:
                plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)  # Or the buffers would swallow the answer.
                plain.settimeout(10)
                if now() < deadline:
                    plain.connect((machine.address, HTTP_PORT))
                    plain = self.world.tls.wrap_socket(plain)
                    plain.sendall(b"GET /page/codemirror-view.js HTTP/1.1\r\nHost: localhost\r\n\r\n")
            except OSError:
                plain.close()
            return plain

        machine, deadline = self._any(), now() + 60
        strangers = each(connect, range(STRANGERS), 8)
        try:
            self._goes_on("strangers held connections to the node that was asked", *self.lab.others(machine), rule="a flood stops nothing")
        finally:
            for stranger in strangers:
                stranger.close()

    def long_check_in_little_memory(self):
        """Each node has room for one check, so the clients' small uploads and queries keep asking for the long one's."""
        if LONG[0] in self.world.samples.files:
            self._restart(self.lab.machines, {"--memory": "50"}, signal.SIGKILL)
            self.lab.await_ready()
            self.me.upload(run := self.world.fresh("search"), LONG[0], LONG[0])
            start = now()
            while (running := is_running(self.me.on_check("report", run, LONG[0], wait=5))) and now() < start + LONG_CHECK_SECONDS:
                pass
            self.record.write(op="long_check", run=run, done=not running, start=start, end=now())
            self._restart(self.lab.machines, {}, signal.SIGKILL)

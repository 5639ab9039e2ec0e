"""The audit of a cluster that keeps its runs in a bucket: a real Ceph on the test network, and its faults."""
import os
import re
import signal
import subprocess
import time
import urllib.parse
import urllib.request
import uuid
from collections.abc import Sequence

import decks
import faults
import stored
from lab import Lab
from machine import NETWORK, Machine
from second_cluster import SecondClusterFaults
from storage_faults import SHARES_LEFT_FREE

ENDPOINT, BUCKET, KEY, SECRET = f"http://{NETWORK}.254:7480", "runs", "audit", "audit-secret"
STORE = ["--store", f"s3://{BUCKET}", "--store-endpoint", ENDPOINT]
SIGNED = f"--aws-sigv4 aws:amz:us-east-1:s3 -u {KEY}:{SECRET} -H x-amz-content-sha256:UNSIGNED-PAYLOAD"
OSDS = ["osd.0", "osd.1", "osd.2"]
KINDS = "kill_osd pause_osd kill_gateway pause_gateway kill_ceph most_nodes_destroyed".split() * 2
FIRST, THIRD = decks.FIRST + KINDS, decks.THIRD + ["second_cluster"]
# The rest of the second deck is about replicas.
SECOND = [kind for kind in decks.SECOND if kind not in ("broken_links", "unread_damage", "lost_reports")] + ["flood_and_loss"]
DECKS = {"first": FIRST, "second": SECOND, "third": THIRD, "all": FIRST + THIRD, "bursts": decks.BURSTS}
RECOVERY = decks.RECOVERY + ["bucket_taken"]

CONFIGURATION = """[global]
fsid = {fsid}
mon host = v2:127.0.0.1:3300
public addr = 127.0.0.1
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
osd pool default size = 3
osd pool default min size = 2
osd pool default pg num = 8
osd crush chooseleaf type = 0
osd heartbeat grace = 6
osd heartbeat interval = 1
osd max markdown count = 1000
mon osd adjust heartbeat grace = false
bluestore block size = 8589934592
run dir = {folder}
log file = {folder}/$name.log
[mon]
mon data = {folder}/mon
[osd]
osd data = {folder}/osd.$id
[client.rgw]
rgw frontends = beast endpoint={endpoint}
"""


class Ceph:
    """One monitor, three storage daemons that each have every object, and an S3 gateway."""

    def __init__(self, folder):
        self.folder, self.daemons, fsid = folder, {}, uuid.uuid4()
        for part in "mon", *OSDS:
            (folder / part).mkdir(parents=True)
        (folder / "ceph.conf").write_text(CONFIGURATION.format(fsid=fsid, folder=folder, endpoint=ENDPOINT.removeprefix("http://")))
        self._environment = {**os.environ, "CEPH_CONF": str(folder / "ceph.conf")}
        self._run(f"monmaptool --create --addv a [v2:127.0.0.1:3300] --fsid {fsid} {folder}/map")
        self._run(f"ceph-mon --mkfs -i a --monmap {folder}/map")
        self.start("mon.a")
        for number, osd in enumerate(OSDS):
            identity = uuid.uuid4()
            self._run(f"ceph osd new {identity}")
            self._run(f"ceph-osd -i {number} --mkfs --osd-uuid {identity}")
            self.start(osd)
        self._run(f"radosgw-admin user create --uid {KEY} --display-name {KEY} --access-key {KEY} --secret-key {SECRET}")
        self.start("client.rgw")
        self._run(f"curl -sf --noproxy * --retry 60 --retry-all-errors --retry-delay 1 -X PUT {SIGNED} -H x-amz-acl:public-read {ENDPOINT}/{BUCKET}")

    def _run(self, command):
        subprocess.run(command.split(), env=self._environment, check=True, capture_output=True)

    def start(self, name):
        program = {"mon": "ceph-mon", "osd": "ceph-osd", "client": "radosgw"}[name.split(".")[0]]
        self.daemons[name] = subprocess.Popen([program, "-f", "-n", name], env=self._environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def kill(self, name):
        self.daemons[name].kill()
        self.daemons[name].wait()

    def objects(self):
        """Each file's run, hash, size and key, as the gateway lists them. None while it doesn't answer."""
        found, marker, direct = set(), "", urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            while True:
                page = direct.open(f"{ENDPOINT}/{BUCKET}?marker={urllib.parse.quote(marker)}", timeout=20).read().decode()
                listed = re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", page)
                found |= {(*match.groups(), int(size), key) for key, size in listed if (match := re.match(r"runs/(.*)/(\w{64})-", key))}
                if "<IsTruncated>true" not in page:
                    return found
                marker = listed[-1][0]
        except OSError:
            return None

    def read(self, key):
        curl = subprocess.run(f"curl -sf -m 20 --noproxy * {SIGNED} {ENDPOINT}/{BUCKET}/{key}".split(), capture_output=True)
        return b"" if curl.returncode else curl.stdout


class CephLab(Lab):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._unpacked = {}  # key -> the digests of the tars in that object
        self.ceph = Ceph(self.folder / "ceph")
        self.flags += STORE
        self.environment |= {"AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_SESSION_TOKEN": ""}

    def __exit__(self, *failure):
        super().__exit__(*failure)
        for name in list(self.ceph.daemons):
            self.ceph.kill(name)

    def add_workers(self, count: int, flags: Sequence[str] = ()) -> None:
        """Half of them read the logs straight from the bucket, and the others through the nodes."""
        super().add_workers(count - count // 2, [*flags, *STORE])
        super().add_workers(count // 2, flags)

    def copies(self, uploads, machines=None, in_use=False):
        objects = self.ceph.objects() or set()
        found = {run for run, digest, size, _ in objects if uploads.get(run, {}).get(digest) == size}
        digests = set()
        for run, _, _, key in objects:  # A tar that was compressed or packed has another hash and size.
            if run.startswith(stored.PACK_PREFIX) or run in uploads and run not in found:
                if key not in self._unpacked and (content := self.ceph.read(key)):
                    self._unpacked[key] = stored.digests_in(content)
                digests.update(self._unpacked.get(key, ()))
        return {run: {BUCKET} if run in found or not digests.isdisjoint(tars) else set() for run, tars in uploads.items()}

    def short_runs(self, uploads, wanted, machines):
        return [run for run, places in self.copies(uploads).items() if not places]

    def census(self, uploads, wanted, when, machines=None, **patience):
        """Ceph makes the copies. Every acknowledged run must be in the bucket."""
        super().census(uploads, 1, when, **patience)


class CephFaults(decks.AllFaults, SecondClusterFaults):

    def _await_store(self):
        self.restore("after a fault of the object store")

    def _kill_daemons(self, names):
        for name in names:
            self.lab.ceph.kill(name)

    def _start_daemons(self, names):
        for name in names:
            self.lab.ceph.start(name)
        self._await_store()

    def _pause_daemon(self, name):
        self.lab.ceph.daemons[name].send_signal(signal.SIGSTOP)
        self._wait(5, 25)
        self.lab.ceph.daemons[name].send_signal(signal.SIGCONT)
        self._await_store()
        return name

    def _outage_of(self, names):
        self._kill_daemons(names)
        with self._recording("outage", why="the object store was down"):
            self._wait(3, 15)
        self._start_daemons(names)

    def kill_osd(self, _):
        osd = self.rng.choice(OSDS)
        self._kill_daemons([osd])
        self._wait()
        self._start_daemons([osd])
        return osd

    def pause_osd(self, _):
        return self._pause_daemon(self.rng.choice(OSDS))

    def kill_gateway(self, _):
        self._outage_of(["client.rgw"])

    def pause_gateway(self, _):
        self._pause_daemon("client.rgw")

    def kill_ceph(self, _):
        self._outage_of(["mon.a", *OSDS, "client.rgw"])

    def all_disks_full(self, machine: Machine) -> None:
        """While a node can still receive a run, the bucket takes it, and must then have it. With less room it must refuse."""
        passing_on, refusing = SHARES_LEFT_FREE
        self._fill_disks(passing_on)
        self._upload_to_each()
        self.restore("after full nodes had passed runs on")
        super().all_disks_full(machine, (refusing, refusing - 0.005))

    def most_nodes_destroyed(self, _):
        """All lose their disks at once, but for the ZooKeeper servers. On replicated disks that could lose runs."""
        doomed = self.lab.others(*self.lab.zookeeper_servers())
        for machine in doomed:
            machine.pause()
        for machine in doomed:
            machine.stop()
            machine.replace_disk(with_old_copy=False)
        time.sleep(faults.SESSION_SECONDS + 2)
        for machine in doomed:
            machine.start()

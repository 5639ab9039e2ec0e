"""One test host: a network namespace, an ext4 disk of its own, and a node that is restarted whenever it exits."""
import contextlib
import fcntl
import itertools
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import stored
from copy_count import File

HTTP_PORT, ZOOKEEPER_PORT = 7700, 7800
NETWORK = "10.213.0"
CLIENTS_ADDRESS, OPERATORS_ADDRESS = f"{NETWORK}.254", f"{NETWORK}.253"
DISK_BYTES = 3 << 30

# Stops a file system at once, without writing its journal or its dirty pages.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def sh(command, *arguments, stdin=None):
    subprocess.run([*command.split(), *arguments], input=stdin, check=True, text=True)


class Machine:
    def __init__(self, lab, number, runs_zookeeper, zone):
        self.lab, self.runs_zookeeper, self.zone = lab, runs_zookeeper, zone
        self.name, self.address = f"m{number}", f"{NETWORK}.{number + 1}"
        self.url = f"https://{self.address}:{HTTP_PORT}"
        self.home = lab.folder / self.name
        self.disk, self.data, self.log = self.home / "disk", self.home / "disk/data", self.home / "node.log"
        self.flags, self.environment, self.process = [], {}, None
        self.command = lambda machine: lab.command(machine)
        self._wanted, self._lock, self._hashes = False, threading.RLock(), {}
        self._reboots = itertools.cycle([True, False])
        self._knobs = dict(clock_seconds=0, sync_millis=0, sync_fails=0)
        # "ip netns exec" would copy the mounts, and so keep another machine's disk mounted through its power loss.
        self._inside = f"nsenter --net=/run/netns/{self.name}"
        self.disk.mkdir(parents=True)
        (self.home / "knobs").touch()
        self.set_shim()
        sh(f"truncate -s {DISK_BYTES}", self.home / "disk.img")
        sh("mkfs.ext4 -q -m 0 -b 4096 -E lazy_itable_init=1,lazy_journal_init=1", self.home / "disk.img")
        self._mount()
        sh(f"ip netns add {self.name}")
        sh(f"ip link add {self.name} master wire up type veth peer name eth0 netns {self.name}")
        sh(f"{self._inside} ip -batch -", stdin=f"address add {self.address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")
        sh(f"{self._inside} nft -f -", stdin=_FILTER)

    def _mount(self):
        sh("mount -o loop,noinit_itable", self.home / "disk.img", self.disk)

    def _unmount(self):
        for _ in range(20):  # A child that another thread is just starting may hold the disk for a moment.
            if not subprocess.run(["umount", self.disk], capture_output=True).returncode:
                return
            time.sleep(0.25)
        sh("umount", self.disk)

    def start(self):
        with self._lock, open(self.log, "ab") as log:
            self._wanted = True
            self.process = self.spawn([*self.command(self), *self.flags], log)
            self.environment = {}

    def spawn(self, command, log):
        shimmed = {"LD_PRELOAD": str(self.lab.shim), "AUDIT_KNOBS": str(self.home / "knobs")}
        environment = {**os.environ, **shimmed, **self.lab.environment, **self.environment}
        return subprocess.Popen([*self._inside.split(), *command], env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def revive(self):
        """What a service manager does. Returns the exit code, if the node had exited."""
        with self._lock:
            code = self.process.poll() if self._wanted else None
            if code is not None:
                self.start()
            return code

    def expect_exit(self):
        with self._lock:
            self._wanted = False

    def stop(self, how=signal.SIGKILL):
        self.expect_exit()
        self.process.send_signal(how)
        try:
            self.process.wait(60)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def set_shim(self, **knobs):
        """Sets what shim.c reads."""
        self._knobs.update(knobs)
        with open(self.home / "knobs", "r+b") as file:
            file.write(struct.pack("3q", *self._knobs.values()))

    def block(self, addresses, how="deaf"):
        """Drops what arrives from these addresses. `how` names a set of the filter below."""
        sh(f"{self._inside} nft add element ip faults {how}", "{" + ",".join(addresses) + "}")

    def unblock_all(self):
        sh(f"{self._inside} nft -f -", stdin="".join(f"flush set ip faults {how}\n" for how in _WAYS_TO_DROP))

    def plug(self, state):
        """An unplugged machine can't even reset its connections."""
        sh(f"ip link set {self.name} " + ("master wire" if state else "nomaster"))

    def lose_power(self):
        """Leaves the node stopped and unplugged, and its disk with only what had been synced."""
        self.plug(False)
        self.pause()
        disk = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(disk)
        self.stop()
        self._unmount()
        self._mount()
        self._hashes.clear()
        # A ZooKeeper server leaves a restart marker in memory. Every other time that survives, as if only the disk had lost power.
        if next(self._reboots):
            for marker in Path("/dev/shm").glob(f"*-{self.address}%*"):
                marker.unlink()

    def copy_disk(self):
        self.pause()
        shutil.rmtree(self.home / "old", ignore_errors=True)
        sh("cp -a", self.data, self.home / "old")
        self.resume()

    def replace_disk(self, with_old_copy):
        shutil.rmtree(self.data)
        if with_old_copy:
            sh("cp -a", self.home / "old", self.data)
        sh("sync -f", self.disk)
        self._hashes.clear()

    def files(self):
        return [Path(folder, name) for folder, _, names in os.walk(self.data) for name in names]

    @staticmethod
    def bytes_in(files):
        total = 0
        for path in files:
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def files_in_use(self):
        """Not those in scratch, which a start removes, or set aside, which no read finds."""
        return [file.path for file in self.listing(in_use=True)]

    def contents(self, in_use):
        return {digest for file in self.listing(in_use) for digest in self.digests_of(file) or ()}

    def digests_in(self, files):
        """Those of every tar in these files. A file's name is the node's affair."""
        return {digest for file in self._versions(files) for digest in self.digests_of(file) or ()}

    def listing(self, in_use):
        """By `find`, since here each system call would wait for the clients' threads. What goes meanwhile is left out."""
        unused = (f"{self.data}/tmp/", f"{self.data}/store/set-aside/") if in_use else ()
        found = subprocess.run(["find", self.data, "!", "-type", "d", "-printf", r"%i %T@ %s\t%p\n"], capture_output=True, text=True).stdout
        files = (line.split("\t", 1) for line in found.splitlines())
        return {File(Path(path), version) for version, path in files if not path.startswith(unused)}

    @staticmethod
    def _versions(paths):
        found = set()
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                facts = path.stat()
                found.add(File(path, (facts.st_ino, facts.st_mtime_ns, facts.st_size)))
        return found

    def digests_of(self, file):
        with contextlib.suppress(FileNotFoundError):
            if file not in self._hashes:
                self._hashes[file] = stored.digests_in(file.path.read_bytes()) if stored.may_hold_tars(file.path) else ()
        return self._hashes.get(file)

    def run(self, *command):
        """Runs a command on this machine's side of the network."""
        return subprocess.run([*self._inside.split(), *command], capture_output=True, text=True, stdin=subprocess.DEVNULL)

    def ports(self):
        listening = subprocess.check_output([*self._inside.split(), "ss", "-Hltn"], text=True)
        return sorted({int(line.split()[3].rpartition(":")[2]) for line in listening.splitlines()})

    def scrap(self):
        self._unmount()
        (self.home / "disk.img").unlink()
        shutil.rmtree(self.home / "old", ignore_errors=True)


_WAYS_TO_DROP = {
    "deaf": "drop",
    "deaf_to_calls": f"tcp dport {HTTP_PORT} drop",
    "refusing_calls": f"tcp dport {HTTP_PORT} reject with tcp reset",
    "lossy": "numgen random mod 100 < 25 drop",
}
_FILTER = "add table ip faults\nadd chain ip faults input { type filter hook input priority 0; }\n" + "".join(
    f"add set ip faults {how} {{ type ipv4_addr; }}\nadd rule ip faults input ip saddr @{how} {rule}\n" for how, rule in _WAYS_TO_DROP.items()
)

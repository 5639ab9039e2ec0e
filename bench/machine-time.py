#!/usr/bin/env python3
"""Records where one machine's time goes while a cutcheck process runs on it. bench/night-table.py reads the records.

  bench/machine-time.py PID [--metrics URL --credentials DIR] [--every SECONDS] > RECORD

Each line is a JSON object of counters that only rise: the kernel's seconds by state, the seconds of the process and of
its threads by kind, the bytes that were sent, received and written, and the seconds in which a disk was busy.
With --metrics it also has a node's finished jobs and stored copies, and how much work is running just then. Linux only.
"""
import argparse
import collections
import json
import os
import ssl
import time
import urllib.request
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
THREAD_KINDS = {"checking": ("worker",), "compiler": ("C1 ", "C2 "), "collector": ("GC ", "G1 ", "VM Thread"),
                "serving": ("ForkJoinPool", "http", "HttpClient", "MasterPoller")}


def own_seconds(stat: Path) -> tuple[str, float, float]:
    """The name of a process or thread, and its seconds in itself and in the kernel."""
    name, fields = stat.read_text().split("(", 1)[1].rsplit(")", 1)
    user, system = fields.split()[11:13]
    return name, int(user) / TICKS, int(system) / TICKS


def machine() -> dict[str, float]:
    counters = {state: int(ticks) / TICKS for state, ticks in zip(STATES, Path("/proc/stat").read_text().split()[1:], strict=False)}
    links = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if line.split(":")[0].strip() != "lo"]
    disks = [fields for line in Path("/proc/diskstats").read_text().splitlines() if Path("/sys/block", (fields := line.split())[2]).exists()]
    # A tunnel's bytes also pass the link under it, so the busiest device counts, and not their sum.
    counters["received"] = max(int(link[0]) for link in links)
    counters["sent"] = max(int(link[8]) for link in links)
    counters["written"] = 512 * max((int(disk[9]) for disk in disks), default=0)
    counters["disk"] = max((int(disk[12]) for disk in disks), default=0) / 1000
    return counters


def process(pid: int) -> dict[str, float]:
    _, user, system = own_seconds(Path(f"/proc/{pid}/stat"))
    return {"process": user + system, "process_system": system}


def threads(pid: int, seen: dict[tuple[str, str], float]) -> dict[str, float]:
    """Threads that have ended keep the seconds with which they were last seen."""
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        try:
            name, user, system = own_seconds(stat)
        except (OSError, IndexError):
            continue
        for kind, prefixes in THREAD_KINDS.items():
            if name.startswith(prefixes):
                seen[kind, stat.parent.name] = user + system
    kinds: dict[str, float] = collections.defaultdict(float)
    for (kind, _), seconds in seen.items():
        kinds[kind] += seconds
    return kinds


def jobs(url: str, credentials: Path) -> dict[str, float]:
    """Nothing if the node does not answer in time."""
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + (credentials / "read.token").read_text().strip()})
    try:
        with urllib.request.urlopen(request, timeout=2, context=ssl.create_default_context(cafile=credentials / "ca.pem")) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return {}
    names = {"cutcheck_jobs_seconds_count": "jobs", "cutcheck_store_runs": "copies", "cutcheck_work_running": "running"}
    return {names[name]: float(value) for name, _, value in (line.partition(" ") for line in lines) if name in names}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pid", type=int)
    parser.add_argument("--metrics")
    parser.add_argument("--credentials", type=Path)
    parser.add_argument("--every", type=float, default=4)
    args = parser.parse_args()
    seen: dict[tuple[str, str], float] = {}
    while Path(f"/proc/{args.pid}").exists():
        record = {"time": time.time(), **machine(), **process(args.pid), **threads(args.pid, seen)}
        if args.metrics:
            record |= jobs(args.metrics, args.credentials)
        print(json.dumps({name: round(value, 2) for name, value in record.items()}, separators=(",", ":")), flush=True)
        time.sleep(args.every)


if __name__ == "__main__":
    main()

"""The record: one JSON line for every call, fault and look at the disks.

Most replies are one of a few reports, so each distinct reply is written once and referred to after that.
"""
import hashlib
import json
import threading
import time

_EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never steps, so that records of several programs can be read together."""
    return _EPOCH + time.monotonic()


def without_stats(value):
    """What the contract says is the same in every execution."""
    if isinstance(value, dict):
        return {key: without_stats(item) for key, item in value.items() if key != "stats"}
    if isinstance(value, list):
        return [without_stats(item) for item in value]
    return value


class Record:
    def __init__(self, path):
        self._path, self._file = path, open(path, "a", buffering=1)
        self._lock = threading.Lock()
        self._written = set()

    def write(self, **entry):
        line = dict(entry)
        with self._lock:
            if isinstance(entry.get("reply"), dict):
                line["reply"] = reply = dict(entry["reply"])
                if "verdicts" in reply:
                    reply["verdicts"] = self._share(reply["verdicts"])
            self._file.write(json.dumps(line, separators=(",", ":")) + "\n")
        return entry

    def entries(self):
        """All that has been written so far."""
        with self._lock:
            return read([self._path])

    def _share(self, value):
        text = json.dumps(value, separators=(",", ":"))
        key = hashlib.sha256(text.encode()).hexdigest()[:16]
        if key not in self._written:
            self._written.add(key)
            self._file.write(f'{{"op":"shared","key":"{key}","value":{text}}}\n')
        return key


def read(paths):
    """The entries of these records, in the order in which they ended."""
    shared, entries = {}, []
    for path in paths:
        with open(path) as lines:
            for entry in map(json.loads, lines):
                if entry["op"] == "shared":
                    shared[entry["key"]] = entry["value"]
                    continue
                if "verdicts" in (entry.get("reply") or {}):
                    entry["reply"]["verdicts"] = shared[entry["reply"]["verdicts"]]
                entries.append(entry)
    return sorted(entries, key=lambda entry: entry["end"])

"""Kills a model of the tape's protocol (../../column-logs.md) at every step, and then its sealer at every step.

A block is (events, is open), or None if it is torn. Each `yield` follows one store or system call. Power cuts are not modelled.
"""
import copy
import itertools


def write_block(disk, is_open):
    slot, count = disk["commit"]
    del disk["log"][disk["slots"][slot]:]
    yield
    disk["log"].append(None)
    yield
    disk["log"][-1] = (disk["records"][:count], is_open)
    yield


def flush(disk, flaw):
    yield from write_block(disk, flaw != "no open flag")
    slot, count = disk["commit"]
    if flaw == "slot first":
        disk["slots"][slot] = len(disk["log"])
        yield
    disk["slots"][1 - slot] = len(disk["log"])
    yield
    if flaw == "two stores":
        disk["commit"] = (slot, 0)
        yield
    disk["commit"] = (1 - slot, 0)
    yield


def seal(disk):
    if disk["tape"]:
        yield from write_block(disk, False)
        disk["tape"] = False
        yield


def writer(disk, ended, flaw):
    yield from flush(disk, flaw)
    for event in range(7):
        slot, count = disk["commit"]
        disk["records"][count] = event
        yield
        disk["commit"] = (slot, count + 1)
        ended.append(event)
        yield
        if count == 2:
            yield from flush(disk, flaw)
    yield from flush(disk, flaw)
    yield from seal(disk)


def read(log):
    """None if it is rejected."""
    return None if not log or None in log or log[-1][1] else [event for events, _ in log for event in events]


def failures(flaw):
    found = cases = 0
    for steps in range(60):
        killed, ended = {"tape": True, "log": [], "slots": [0, 0], "commit": (0, 0), "records": [None] * 3}, []
        list(itertools.islice(writer(killed, ended, flaw), steps))
        for sealer_steps in range(5):
            disk = copy.deepcopy(killed)
            list(itertools.islice(seal(disk), sealer_steps))
            without_tape = read(disk["log"])
            list(seal(disk))
            cases += 1
            found += without_tape not in (None, ended) or read(disk["log"]) != ended
    return f"{found} of {cases}"


for planted in (None, "no open flag", "slot first", "two stores"):
    print(planted, failures(planted))

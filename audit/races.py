"""Races clients on a few hot names while nodes fail, and holds the record against the rules of race_rules.py."""
import json
import os
import random
import shutil
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import judge
import lab
import race_faults
import race_nights
import race_operator
from race_clients import Record, World, start_load
from race_rules import RULES, RaceRules
from race_samples import FIXED, LONG, Samples

# A rebuild could hide a loss, so all is read back before it too, and before the fault that needs it.
LAST = [race_faults.LAST, race_operator.LAST, *race_faults.FURTHER_LOSSES]
KINDS = race_faults.DECK + race_operator.DECK + LAST
LONG_CUTS = 5 * 10**7


def report(folder):
    """Prints what the record shows, and says whether all is well."""
    entries = [json.loads(line) for line in open(folder / "record.jsonl")]
    found = RaceRules(entries, json.loads((folder / "samples.json").read_text()))
    print(f"\n{len(found.calls)} calls, {sum(call['status'] in (0, 503) for call in found.calls)} of them unanswered;",
          f"{sum(call['op'] == 'upload' and call['status'] == 201 for call in found.calls)} runs made;",
          f"{sum(entry['op'] == 'fault' for entry in entries)} faults; {sum(entry['op'] == 'exit' for entry in entries)} nodes exited by themselves")
    # The clearest come first: those on a name with one user.
    findings = sorted(found.findings, key=lambda it: "hot-" in it.sentence or "edited-" in it.sentence)
    return judge.report(
        judge.Outcome(rule, numbers, found.tried[rule] > 0, [judge.Finding(it.sentence, it.entries) for it in findings if it.rule == rule])
        for rule, numbers in RULES.items()
    )


def _race(options, folder):
    cutcheck = options.cutcheck
    samples = Samples(cutcheck, folder / "samples", options.seed, LONG_CUTS)
    record, kinds = Record(folder / "record.jsonl"), [kind for kind in options.only or KINDS if kind not in options.skip]
    deck = [kind for kind in kinds if kind not in LAST]
    with ThreadPoolExecutor(1) as beside, race_operator.Lab(cutcheck, folder, record, 5, 3, 0, []) as hosts:
        local = beside.submit(lambda: (folder / "samples.json").write_text(json.dumps(samples.check_locally())))
        hosts.found()
        world = World(hosts.urls, hosts.credentials, samples, record, options.seed)
        faults = race_operator.OperatorFaults(hosts, world)
        for suite in samples.suites.keys() & {*FIXED, *LONG}:
            faults.me.on_suite("put_suite", suite, suite)
        if "crowded_deletion" in deck:
            faults.start_crowd()
        order = [kind for n in range(options.rounds) for kind in random.Random(f"{options.seed} {n}").sample(deck, len(deck))]
        order.sort(key=lambda kind: kind == "crowded_deletion")  # It needs time to be asked its queries.
        try:
            for part in filter(None, [order, *([kind] for kind in LAST if kind in kinds)]):
                world.stopping.clear()
                clients = start_load(world, options.pace, race_nights.two_nights)
                time.sleep(5)
                for kind in part:
                    faults.inject(kind)
                world.stopping.set()
                for client in clients:
                    client.join()
                print(time.strftime("%T"), "reading everything back", flush=True)
                faults.read_back(options.patience)
        except lab.Stuck:
            pass  # It is in the record.
        finally:
            world.stopping.set()
            world.aborted.set()
        local.result()
    for machine in hosts.machines:
        machine.scrap()


def run(options):
    lab.enter_namespaces()
    os.environ.setdefault("CUTCHECK_JAVA_OPTS", "-Xmx1g")
    folder = options.dir or Path(tempfile.mkdtemp(prefix="races-"))
    folder.mkdir(parents=True, exist_ok=not options.dir)
    print("The record and the nodes' logs go to", folder, "\nTo repeat:", "python3", *sys.argv, flush=True)
    crashes, start = [], time.monotonic()
    threading.excepthook = lambda failure: crashes.append(failure) or traceback.print_exception(failure.exc_value)
    _race(options, folder)
    print(f"It took {time.monotonic() - start:.0f} s on {len(os.sched_getaffinity(0))} cores; load average", *(f"{n:.1f}" for n in os.getloadavg()))
    kept = report(folder)
    if crashes:
        raise RuntimeError("a client crashed")
    if kept and not options.dir:
        shutil.rmtree(folder)
    return kept

"""Audits a cutcheck cluster from outside. README.md in this folder explains it."""
import argparse
import contextlib
import shutil
import sys
import tempfile
import time
from pathlib import Path

import attacks
import clients
import corpus
import faults
import figures
import lab
import record
from api import Api, Door
from history import History

CUTCHECK = Path(__file__).resolve().parent.parent / "cutcheck"


def _history(folder):
    return History(record.read(sorted(folder.glob("*.jsonl"))), corpus.Corpus(folder / "corpus").samples)


def _api(folder, door, log):
    return Api(door, corpus.Corpus(folder / "corpus"), log)


def run(options):
    """Everything, on test hosts that it makes on this machine. Needs root."""
    lab.enter_namespaces()
    folder = options.dir or Path(tempfile.mkdtemp(prefix="audit-"))
    print("The record and the nodes' logs go to", folder, "\nTo repeat:", "python3", *sys.argv, flush=True)
    folder.mkdir(parents=True, exist_ok=not options.dir)
    corpus.prepare(options.cutcheck, folder / "corpus", options.seed, options.short)
    log = record.Record(folder / "record.jsonl")
    kinds = options.kinds or (faults.SHORT if options.short else faults.KINDS)
    with lab.Lab(options.cutcheck, folder, log, options.nodes or (3 if options.short else 5)) as hosts:
        api = _api(folder, hosts.door, log)
        load = clients.Clients(api, hosts.urls, options.seed, options.pace)
        injector = faults.Faults(hosts, load, options.seed)
        with contextlib.suppress(lab.Stuck):
            hosts.await_ready()
            with load:
                time.sleep(5)
                injector.run(kinds, len(kinds) if options.faults is None else options.faults, overlay=not options.short)
                attacks.attack(hosts, api, options.short)
            injector.restore("after the last fault")
        clients.close(api, hosts.urls, _history(folder), options.patience)
    kept = figures.report([_history(folder)], timed=not options.short)
    if kept:
        for machine in hosts.machines:
            machine.scrap()
        if not options.dir:
            shutil.rmtree(folder)
    return kept


def prepare(options):
    """Generates the runs and their reference reports."""
    corpus.prepare(options.cutcheck, options.dir / "corpus", options.seed, short=False)
    return True


def load(options):
    """Runs the clients against any cluster, while something else injects the faults."""
    api = _api(options.dir, Door(options.credentials), record.Record(options.dir / f"load-{options.seed}.jsonl"))
    with clients.Clients(api, options.server, options.seed, options.pace):
        time.sleep(options.seconds)
    return True


def close(options):
    """Once the faults have healed, reads back all that the records say was acknowledged."""
    api = _api(options.dir, Door(options.credentials), record.Record(options.dir / "close.jsonl"))
    clients.close(api, options.server, _history(options.dir), options.patience)
    return True


def check(options):
    """Holds the records of one or more audits against the promises."""
    return figures.report([_history(folder) for folder in options.dirs], timed=True)


OPTIONS = {
    "dirs": dict(type=Path, nargs="+", metavar="DIR"),
    "--dir": dict(type=lambda name: Path(name).resolve(), help="the audit's folder"),
    "--seed": dict(type=int, default=1),
    "--cutcheck": dict(type=lambda name: Path(name).resolve(), default=CUTCHECK, help="the launcher"),
    "--short": dict(action="store_true", help="three nodes and five faults; times are reported but not judged"),
    "--faults": dict(type=int, help="how many (default: as many as there are kinds)"),
    "--kinds": dict(nargs="+", choices=faults.KINDS, metavar="KIND", help="only these: " + " ".join(sorted(set(faults.KINDS)))),
    "--nodes": dict(type=int, help="default: 5"),
    "--pace": dict(type=float, default=1, help="stretches the clients' pauses"),
    "--patience": dict(type=float, default=180, help="seconds for all jobs to finish after the last fault"),
    "--server": dict(type=lambda urls: urls.split(","), required=True, metavar="URL,URL"),
    "--credentials": dict(type=Path, help="a folder with ca.pem and write.token"),
    "--seconds": dict(type=float, default=300),
}

COMMANDS = {
    run: "--seed --short --faults --kinds --nodes --pace --patience --dir --cutcheck",
    prepare: "--dir --seed --cutcheck",
    load: "--dir --server --credentials --seed --seconds --pace",
    close: "--dir --server --credentials --patience",
    check: "dirs",
}

parser = argparse.ArgumentParser(prog="python3 audit", description=__doc__)
commands = parser.add_subparsers(required=True)
for command, names in COMMANDS.items():
    subparser = commands.add_parser(command.__name__, help=command.__doc__, description=command.__doc__)
    subparser.set_defaults(command=command)
    for name in names.split():
        subparser.add_argument(name, **OPTIONS[name], **({"required": command is not run} if name == "--dir" else {}))
chosen = parser.parse_args()
sys.exit(0 if chosen.command(chosen) else 1)

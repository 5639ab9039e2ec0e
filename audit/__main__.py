"""Audits a cutcheck cluster from outside. README.md in this folder explains it."""
import argparse
import contextlib
import shutil
import sys
import tempfile
import time
from pathlib import Path

import attacks
import ceph
import checker
import clients
import cluster_statements  # noqa: F401 (it adds its trials to those of statements)
import corpus
import decks
import expiry
import figures
import gate_statements  # noqa: F401 (the same)
import hook_receiver
import lab
import large_runs
import loss_statements  # noqa: F401 (the same)
import protocol
import races
import recipes
import record
import rolling_upgrade
import statements
import teams
import unwanted_work
from api import Api, Transport
from history import History

CUTCHECK = Path(__file__).resolve().parent.parent / "cutcheck"
EVERY_KIND = sorted({*decks.DECKS["all"], *decks.BURSTS, *decks.ARCHIVE, *decks.OF_WORKERS, *ceph.DECKS["all"], *ceph.RECOVERY, "many_files_and_loss", "singles_and_power_loss"})


def _history(folder):
    return History(record.read(sorted(folder.glob("*.jsonl"))), corpus.Corpus(folder / "corpus").samples)


def _api(folder, transport, log):
    return Api(transport, corpus.Corpus(folder / "corpus"), log)


def run(options):
    """Everything, on test hosts that it makes on this machine. Needs root."""
    if options.ceph and options.deck not in ceph.DECKS:
        sys.exit("With --ceph, the decks are: " + ", ".join(ceph.DECKS))
    lab.enter_namespaces()
    folder = options.dir or Path(tempfile.mkdtemp(prefix="audit-"))
    print("The record and the nodes' logs go to", folder, "\nTo repeat:", "python3", *sys.argv, flush=True)
    folder.mkdir(parents=True, exist_ok=not options.dir)
    corpus.prepare(options.cutcheck, folder / "corpus", options.seed, options.short)
    log = record.Record(folder / "record.jsonl")
    kinds = options.kinds or (ceph.DECKS[options.deck] if options.ceph else decks.SHORT if options.short else decks.DECKS[options.deck])
    workers = options.workers or (3 if set(kinds) & set(decks.OF_WORKERS) else 0)
    if options.workers and not options.kinds and options.deck != "workers":
        kinds = kinds + decks.OF_WORKERS
    recovery = decks.SHORT_RECOVERY if options.short else ceph.RECOVERY if options.ceph else decks.RECOVERY
    # The short form has two halves, so that CI can run them side by side.
    first_half, second_half = not (options.short and options.recovery), options.recovery or not options.short
    make_lab, make_faults = (ceph.CephLab, ceph.CephFaults) if options.ceph else (lab.Lab, decks.AllFaults)
    nodes = options.nodes or (3 if options.short else 5)
    logging = [] if options.ceph else protocol.flags(folder / "protocol")
    with make_lab(options.cutcheck, folder, log, nodes, options.keepers, options.zones, logging) as hosts:
        if not options.short:
            hosts.strict = True
            log.write(op="strict", end=record.now())
        api = _api(folder, Transport(hosts.credentials), log)
        load = clients.Clients(api, hosts.urls, options.seed, options.cutcheck, options.pace, hosts.strict)
        injector = make_faults(hosts, load, options.seed)
        admin = Api(Transport(hosts.credentials, "admin"), api.corpus, log)
        team, hook = teams.Teams(api, admin, hosts.urls, options.seed, load._retry), hook_receiver.HookReceiver(admin, hosts.urls)

        def read_back():
            clients.close(api, hosts.urls, _history(folder), options.patience)
            if options.teams:
                team.close()
                hook.await_deliveries()

        with contextlib.suppress(lab.Stuck):
            hosts.found()
            hosts.add_workers(workers, logging)
            if options.teams:
                hook.start()
                load.further = team.workloads()
            with load:
                time.sleep(5)
                if options.zones:
                    injector.survey_zones()
                if first_half:
                    injector.run(kinds, options.faults, overlay=not options.short)
                if first_half and not options.no_attacks:
                    attacks.attack(hosts, api, options.short)
                if second_half and not options.no_attacks:
                    unwanted_work.provoke(hosts, load, options.seed)
            injector.restore("after the last fault")
        read_back()
        # A rebuild would bring back whatever the faults so far have lost, so it comes only after they have been judged.
        sound = not any(checker.broken(_history(folder)).values())
        if first_half and not options.no_attacks:
            attacks.forge(hosts, api)
        if options.recovery and not sound:
            print("The recovery deck is left out, since a promise is broken already.", flush=True)
        elif options.recovery:
            with contextlib.suppress(lab.Stuck):
                with load:
                    time.sleep(5)
                    injector.run(recovery, None, overlay=False)
                injector.restore("after the last fault")
            read_back()
        if options.expiry:
            with contextlib.suppress(lab.Stuck):
                expiry.Expiry(hosts, api, options.seed).run(_history(folder))
    kept = figures.report([_history(folder)], timed=not options.short)
    if logging and protocol.check(options.cutcheck, folder / "protocol"):
        kept = False
    if kept:
        for machine in hosts.machines + hosts.workers:
            machine.scrap()
        if not options.dir:
            shutil.rmtree(folder)
    return kept


def planted(options):
    """Shows that the protocol's suite catches an early acknowledgement which its client does not notice."""
    return protocol.catches_planted_bug(options.cutcheck, options.port)


def prepare(options):
    """Generates the runs and their reference reports."""
    corpus.prepare(options.cutcheck, options.dir / "corpus", options.seed, short=False)
    return True


def load(options):
    """Runs the clients against any cluster, while something else injects the faults."""
    api = _api(options.dir, Transport(options.credentials), record.Record(options.dir / f"load-{options.seed}.jsonl"))
    with clients.Clients(api, options.server, options.seed, options.cutcheck, options.pace):
        time.sleep(options.seconds)
    return True


def close(options):
    """Once the faults have healed, reads back all that the records say was acknowledged."""
    api = _api(options.dir, Transport(options.credentials), record.Record(options.dir / "close.jsonl"))
    clients.close(api, options.server, _history(options.dir), options.patience)
    return True


def census(options):
    """Counts the copies of each run that had been acknowledged when the first of these listings of a disk was begun."""
    listings = [path.read_text().splitlines() for path in options.listings]
    at, disks = min(float(lines[0]) for lines in listings), [{line.split()[0] for line in lines[1:]} for lines in listings]
    history = _history(options.dir)
    uploads = [upload for run, upload in history.stored.items() if upload["end"] < at and run not in history.doomed]
    uploads = [upload for upload in uploads if history.samples[upload["sample"]]["kind"] != "large_plain"]  # Stored with another hash.
    tars = corpus.Corpus(options.dir / "corpus").fingerprints(uploads)
    short = [run for run in tars if sum(not disk.isdisjoint(tars[run]) for disk in disks) < options.copies]
    facts = dict(when="in listings of the disks", wanted=options.copies, runs=len(tars), short=short[:50])
    record.Record(options.dir / "census.jsonl").write(op="census", start=at, end=at, **facts)
    print(len(short), "of", len(tars), "runs have too few copies")
    return not short


def check(options):
    """Holds the records of one or more audits or races against the promises."""
    raced = [folder for folder in options.dirs if (folder / "samples.json").exists()]
    histories = [_history(folder) for folder in options.dirs if folder not in raced]
    return all([*map(races.report, raced), not histories or figures.report(histories, timed=True)])


def race(options):
    """Races clients on a few names while nodes fail, and holds the record against the list of promises. Needs root."""
    return races.run(options)


def recover(options):
    """Carries out the documented recipes for recovery, under load. Needs root."""
    return recipes.run(options)


def large(options):
    """Sends full-size runs through nodes that have the documented heap, while those fail. Needs root."""
    return large_runs.run(options)


def upgrade(options):
    """Upgrades node after node under load, to a version that raises the format level. Needs root."""
    return rolling_upgrade.run(options)


def alone(options):
    """Tries the promises that need no test hosts, with the command line and nodes on this machine."""
    return statements.run(options)


OPTIONS = {
    "dirs": dict(type=Path, nargs="+", metavar="DIR"),
    "listings": dict(type=Path, nargs="+", metavar="LISTING", help="a line with the Unix time, then what sha256sum prints"),
    "--copies": dict(type=int, default=3),
    "--dir": dict(type=lambda name: Path(name).resolve(), help="the audit's folder"),
    "--seed": dict(type=int, default=1),
    "--cutcheck": dict(type=lambda name: Path(name).resolve(), default=CUTCHECK, help="the launcher"),
    "--short": dict(action="store_true", help="three nodes and five faults; times are reported but not judged, and more is excused"),
    "--faults": dict(type=int, help="how many, with those that are laid over others (default: the whole deck, once)"),
    "--kinds": dict(nargs="+", choices=EVERY_KIND, metavar="KIND", help="only these: " + " ".join(EVERY_KIND)),
    "--only": dict(nargs="+", choices=races.KINDS, metavar="KIND", help="only these faults: " + " ".join(races.KINDS)),
    "--skip": dict(nargs="+", choices=races.KINDS, metavar="KIND", default=[]),
    "--recipes": dict(nargs="+", choices=recipes.KINDS, metavar="KIND", help="only these: " + " ".join(recipes.KINDS)),
    "--without": dict(nargs="+", choices=rolling_upgrade.MISHAPS, metavar="STEP", default=[], help="of these: " + " ".join(rolling_upgrade.MISHAPS)),
    "--rounds": dict(type=int, default=1, help="times through the faults"),
    "--deck": dict(choices=decks.DECKS, default="first", help="which list of faults, from decks.py (default: first)"),
    "--ceph": dict(action="store_true", help="keep the runs in Ceph, and add its faults to the decks: any but both, archive and workers"),
    "--teams": dict(action="store_true", help="more clients, which gate nights, make and revoke tokens, and receive a webhook"),
    "--recovery": dict(action="store_true", help="afterwards, the recovery deck; with --short, some of it instead of the five faults"),
    "--no-attacks": dict(action="store_true", help="leave out the attacks and the endless work, which are the same for every deck"),
    "--nodes": dict(type=int, help="default: 5"),
    "--workers": dict(type=int, default=0, help="so many beside the nodes, whose faults join the deck"),
    "--keepers": dict(type=int, choices=(3, 5), default=3),
    "--zones": dict(type=int, default=0, help="three or more"),
    "--expiry": dict(action="store_true", help="at the end, shorten the retention and see every run out"),
    "--pace": dict(type=float, default=1, help="stretches the clients' pauses"),
    "--patience": dict(type=float, default=180, help="seconds for all jobs to finish after the last fault"),
    "--server": dict(type=lambda urls: urls.split(","), required=True, metavar="URL,URL"),
    "--credentials": dict(type=Path, help="a folder with ca.pem and write.token"),
    "--port": dict(type=int, default=7600, help="the first of the local cluster's ports"),
    "--also": dict(type=lambda name: Path(name).resolve(), nargs="+", default=[], metavar="RUN", help="folders of .jsonl.zst logs, with suite.toml and expected.json"),
    "--older": dict(type=lambda name: Path(name).resolve(), nargs="+", default=[], metavar="LAUNCHER", help="of earlier versions, to compare with and upgrade from"),
    "--trials": dict(nargs="+", choices=[trial.__name__ for _, trial in statements.TRIALS], metavar="TRIAL", help="only these"),
    "--seconds": dict(type=float, default=300),
}

COMMANDS = {
    run: "--seed --short --faults --kinds --deck --teams --recovery --no-attacks --ceph --nodes --workers --keepers --zones --expiry --pace --patience --dir --cutcheck",
    planted: "--port --cutcheck",
    prepare: "--dir --seed --cutcheck",
    load: "--dir --server --credentials --seed --seconds --pace --cutcheck",
    close: "--dir --server --credentials --patience",
    census: "--dir --copies listings",
    check: "dirs",
    race: "--seed --only --skip --rounds --pace --patience --dir --cutcheck",
    recover: "--seed --recipes --pace --patience --dir --cutcheck",
    large: "--seed --also --patience --dir --cutcheck",
    upgrade: "--seed --teams --without --ceph --nodes --pace --patience --dir --cutcheck",
    alone: "--seed --trials --older --port --cutcheck",
}

parser = argparse.ArgumentParser(prog="python3 audit", description=__doc__)
commands = parser.add_subparsers(required=True)
for command, names in COMMANDS.items():
    subparser = commands.add_parser(command.__name__, help=command.__doc__, description=command.__doc__)
    subparser.set_defaults(command=command)
    for name in names.split():
        subparser.add_argument(name, **OPTIONS[name], **({"required": command not in (run, race, recover, large, upgrade)} if name == "--dir" else {}))
chosen = parser.parse_args()
sys.exit(0 if chosen.command(chosen) else 1)

"""cutcheck checks itself: the logs that nodes write with --protocol-log, against the queries in protocol.toml."""
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SUITE = Path(__file__).with_name("protocol.toml")
EARLY_ACKNOWLEDGEMENT = "acknowledged_without_two_synced_copies"

# The planted bug: a write goes on after one confirmation. The other copies are still made, a moment later.
REPLICATOR = "cluster/store/src/main/java/io/cutcheck/cluster/store/replication/Replicator.java"
CORRECT, PLANTED = "if (suffice.test(confirmed)) {", "if (confirmed.size() >= 1) {"

# Its suite needs a search that ends in never_held, which the short audit's runs don't.
SEARCHED_RUN = "--shape hot --processes 8 --events 2000 --cuts 1000000"


def flags(logs):
    return ["--protocol-log", str(logs)]


def check(cutcheck, logs):
    """Checks the logs of nodes that have stopped, prints the verdicts, and returns the names of the queries that did not pass."""
    _seal(logs)
    command = [cutcheck, "check", logs, "--suite", SUITE]
    report = json.loads(subprocess.run([*command, "--json"], stdout=subprocess.PIPE).stdout or "{}")
    if "verdicts" not in report:
        print("The protocol logs could not be checked:", report)
        return ["all"]
    failed = [verdict["name"] for verdict in report["verdicts"] if verdict["status"] != "never_held" or verdict.get("warnings")]
    seen = f"{_count(logs, 'acknowledged')} acknowledgements and {_count(logs, 'exhausted')} searches that ended in never_held"
    print(f"\nThe protocol, in {report['events']} events of {report['processes']} nodes, with {seen}:")
    if failed:
        print(subprocess.run([*command, "--html", logs.with_suffix(".html")], stdout=subprocess.PIPE, text=True).stdout)
    else:
        print("\n".join(f"never_held  {verdict['name']}" for verdict in report["verdicts"]))
    return failed


def _count(logs, variable):
    return sum(log.read_text().count(f'"{variable}":') for log in logs.glob("*.jsonl"))


def _seal(logs):
    """The nodes were killed, so each log is cut back to its last whole line and counted in a manifest."""
    lengths = {}
    for log in logs.glob("*.jsonl"):
        text = log.read_bytes()
        os.truncate(log, text.rfind(b"\n") + 1)
        lengths[log.stem] = max(0, text.count(b"\n") - 1)
    (logs / "manifest.json").write_text(json.dumps({"processes": lengths}))


def plant(cutcheck, folder):
    """Builds a copy of the program that acknowledges too early, and returns its launcher."""
    jar, jdk = (Path(_output([cutcheck], CUTCHECK_PRINT=what).strip()) for what in ("jar", "jdk"))
    source = (REPOSITORY / REPLICATOR).read_text()
    if source.count(CORRECT) != 1:
        sys.exit(f"{REPLICATOR} has changed; adapt the planted bug in {__file__}")
    (folder / "lib").mkdir(parents=True)
    (folder / "Replicator.java").write_text(source.replace(CORRECT, PLANTED))
    shutil.copy(cutcheck, folder / "cutcheck")
    shutil.copy(jar, folder / "lib/cutcheck.jar")
    _output([jdk / "bin/javac", "-proc:none", "-cp", jar, "-d", folder / "classes", folder / "Replicator.java"])
    _output([jdk / "bin/jar", "uf", folder / "lib/cutcheck.jar", "-C", folder / "classes", "."])
    return folder / "cutcheck"


def catches_planted_bug(cutcheck, port):
    """Whether a cluster with the planted bug satisfies its client, and yet its protocol logs give it away."""
    with tempfile.TemporaryDirectory() as scratch:
        logs, cluster, run = (Path(scratch, name) for name in ("protocol", "cluster", "run"))
        planted = plant(cutcheck, Path(scratch, "planted"))
        _output([cutcheck, "generate", "--seed", "1", *SEARCHED_RUN.split(), "--out", run])
        runs = [shutil.copytree(run, Path(scratch, f"run-{number}")) for number in range(5)]
        try:
            _output([planted, "cluster", "up", "--nodes", "3", "--dir", cluster, "--port", str(port), "--", *flags(logs)])
            submit = [planted, "submit", *runs, "--server", f"http://127.0.0.1:{port}", "--suite", run / "suite.toml", "--wait", "--json"]
            reports = [json.loads(line) for line in subprocess.run(submit, stdout=subprocess.PIPE).stdout.splitlines()]
        finally:
            subprocess.run([planted, "cluster", "down", "--dir", cluster])
        truth = json.loads((run / "expected.json").read_text())
        right = sum({verdict["name"]: verdict["status"] for verdict in report["verdicts"]} == truth for report in reports)
        print(f"With an early acknowledgement planted, the client got the right verdicts on {right} of {len(runs)} runs.")
        failed = check(cutcheck, logs)
        caught = EARLY_ACKNOWLEDGEMENT in failed
        print("The planted bug was", "caught, as it should be." if caught else "NOT CAUGHT.")
        nothing_else = set(failed) <= {EARLY_ACKNOWLEDGEMENT, "needed_copy_removed"}  # That one counts copies too.
        return caught and nothing_else and right == len(runs) and _count(logs, "exhausted") > 0


def _output(command, **environment):
    return subprocess.run(command, env={**os.environ, **environment}, check=True, stdout=subprocess.PIPE, text=True).stdout

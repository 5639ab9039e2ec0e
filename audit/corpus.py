"""The runs that clients upload, each with what must come back: its planted truth and the report of a local check."""
import gzip
import hashlib
import io
import itertools
import json
import os
import random
import re
import subprocess
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import peaks
import stored
import witness
from record import without_stats

BROKEN = """malformed empty_run sequence_gap truncated type_conflict unknown_process duplicate_send unmatched_receive
wrong_receiver duplicate_receive causal_cycle""".split()

# A second suite for stored runs. Its first two names are the planted suite's, so their truth is known.
SECOND_SUITE = """
[credits_over_limit]
query = 'possibly sum(m.credits for m in inflight) > 10000'
[two_leases]
query = 'possibly count(p.holds_lease for p in procs) >= 2'
[typo]
query = 'possibly any(p.hold_lease for p in procs)'
[starved]
query = 'possibly sum(p.balance * p.queue for p in procs) % 1000003 == 17'
budget = 1000
"""


# Stops a hot run's searches part of the way, so that its own suite may go on from there.
SMALL_BUDGET = "budget = 20_000_000\nexpect"


# No square leaves 3 when divided by 4, but only a search of every cut shows it. The queries around it are quick.
_RESIDUE = "(sum(p.balance for p in procs) % 1000000007)"
ENDLESS_QUERY, ENDLESS_BUDGET = f"possibly {_RESIDUE} * {_RESIDUE} % 4 == 3", 10**14
ENDLESS_SUITE = f"""
[before]
query = 'possibly sum(p.balance for p in procs) > 0'
[endless]
query = '{ENDLESS_QUERY}'
budget = {ENDLESS_BUDGET}
[after]
query = 'possibly sum(p.balance for p in procs) < 0'
"""

COMPRESSIONS = ["plain", "zstd", "gzip"]


def recipes(seed, short):
    """Each sample's kind, its options for `cutcheck generate`, or for the function that makes it, and its compression."""
    rng = random.Random(seed)
    shapes = ["payments"] * 2 if short else ["payments"] * 5 + ["lopsided", "chain", "silent"]
    plan = [("small", f"--shape {s} --processes {rng.randint(6, 16)} --events {rng.randint(1500, 4000)}") for s in shapes]
    plan.append(("large", f"--processes 64 --events {20_000 if short else 200_000}"))
    for needle in ["--needle"] if short else ["", "--needle", ""]:
        plan.append(("hot", f"--shape hot --processes 8 --events 2000 --cuts {10**7 if short else 5 * 10**7} {needle}"))
    for code in rng.sample(BROKEN, 2) if short else BROKEN:
        plan.append(("broken", f"--broken {code} --processes 6 --events 1500"))
    generated = [(kind, f"--seed {rng.randrange(10**6)} --no-zstd {options}".split()) for kind, options in plan]
    samples = [(kind, options, "gzip") for kind, options in generated + [("wall", [rng.randrange(10**6), 4 if short else 6])]]

    def sharded(processes, events):
        return f"--seed {rng.randrange(10**6)} --no-zstd --shape sharded --processes {processes} --events {events}".split()

    samples += [("sharded", sharded(rng.randint(6, 16), rng.randint(1000, 2500)), how) for how in COMPRESSIONS * (1 if short else 2)]
    samples.append(("large_plain", sharded(32, 36_000), "plain"))  # Large enough for a node to compress it.
    return samples + [(kind, [rng.randrange(10**6)], "plain") for kind in ("endless", "peaks", "peaks", "unlucky")]


def endless(seed):
    """A run with so many cuts that no search of them all ends."""
    rng = random.Random(seed)
    files = {f"n{n}.jsonl": "".join(f'{{"set":{{"balance":{rng.randrange(10**9)}}}}}\n' for _ in range(200)).encode() for n in range(12)}
    return {**files, "suite.toml": ENDLESS_SUITE.encode(), "expected.json": b'{"before": "held", "endless": "never_held", "after": "never_held"}'}


def wall(seed, steps):
    """A run whose `definitely` needs a search. Its sum climbs by 1 or 2, so it can't jump two values in a row, but for a hole."""
    rng = random.Random(seed)
    climbs = {f"n{n}": list(itertools.accumulate(rng.choice([1, 2]) for _ in range(steps))) for n in range(8)}
    hole = {name: climb[steps // 2 - 1] for name, climb in climbs.items()}
    climbs["n0"][steps // 2 :] = [hole["n0"] + 2 * n for n in range(1, steps - steps // 2 + 1)]  # The way out of the hole.
    in_wall = f"(sum(p.x for p in procs) + {1000 - sum(hole.values())}) // 2 % 100 == 0"
    in_hole = " and ".join(f'proc("{name}").x == {x}' for name, x in hole.items())
    suite = f"[wall]\nquery = 'definitely {in_wall}'\nexpect = 'held'\nbudget = 10_000_000_000\n"
    suite += f"[hole]\nquery = 'definitely {in_wall} and not ({in_hole})'\nexpect = 'avoidable'\n"
    files = {f"{name}.jsonl": "".join(f'{{"set":{{"x":{x}}}}}\n' for x in climb).encode() for name, climb in climbs.items()}
    return {**files, "suite.toml": suite.encode(), "expected.json": b'{"wall": "held", "hole": "avoidable"}'}


def _generated(cutcheck, options, run):
    subprocess.run([cutcheck, "generate", *options, "--out", run], check=True, capture_output=True)
    return {path.name: path.read_bytes() for path in sorted(run.iterdir())}


def prepare(cutcheck, folder, seed, short):
    folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as pool:
        made = pool.map(lambda plan: _make(cutcheck, folder, f"{plan[1][0]}{plan[0]}", *plan[1]), enumerate(recipes(seed, short)))
        samples = {sample["name"]: sample for sample in made}
    (folder / "samples.json").write_text(json.dumps(samples))


def _make(cutcheck, folder, name, kind, options, compression):
    with tempfile.TemporaryDirectory() as scratch:
        by_hand = {"wall": wall, "endless": endless, "peaks": peaks.run, "unlucky": peaks.unlucky_run}.get(kind)
        files = by_hand(*options) if by_hand else _generated(cutcheck, options, Path(scratch, "run"))
        truth, values = json.loads(files.pop("expected.json")), json.loads(files.pop("peaks.json", "{}"))
        suites = [files.pop("suite.toml", SECOND_SUITE.encode()).decode()] + [SECOND_SUITE] * (kind == "small")
        suites += [suites[0].replace("expect", SMALL_BUDGET)] * (kind == "hot") + [peaks.SUITE_AS_CODE] * (kind == "peaks")
        if kind == "large_plain":  # Python would take minutes over the witness of a query on pairs of events or messages.
            suites = ["\n\n".join(table for table in suites[0].split("\n\n") if not re.search(r" in (events|sent|received)", table))]
        (folder / f"{name}.0.tar").write_bytes(pack(files, "", compression, level=1))
        (folder / f"{name}.1.tar").write_bytes(pack(dict(reversed(files.items())), "run/", compression, level=2))
        sample = {"name": name, "kind": kind, "options": options, "truth": truth, "peaks": values, "suites": {}, "reports": {}, "exits": {}, "proofs": {}}
        for text in suites:
            suite = "suite-" + hashlib.sha256(text.encode()).hexdigest()[:8]
            Path(scratch, suite).write_text(text.replace(str(ENDLESS_BUDGET), "1000"))  # The other queries' verdicts are the same.
            command = [cutcheck, "check", folder / f"{name}.0.tar", "--suite", Path(scratch, suite), "--json", "--threads", "1"]
            local = subprocess.run(command, capture_output=True)
            sample["suites"][suite] = text
            sample["reports"][suite], sample["exits"][suite] = without_stats(json.loads(local.stdout)), local.returncode
            if kind in ("small", "sharded", "peaks") and text != SECOND_SUITE:
                sample["proofs"][suite] = _verified_proofs(command, Path(scratch, "report.json"))
    sample["witnesses"] = [] if kind == "broken" else _confirmed_witnesses(files, sample["reports"].values())
    return sample


def _verified_proofs(check_command, report):
    """Stands for the local report with its proofs, if `cutcheck verify` confirms all of it."""
    cutcheck, _, run, *_ = check_command
    report.write_bytes(subprocess.run([*check_command, "--proofs"], capture_output=True).stdout)
    refused = subprocess.run([cutcheck, "verify", "--strict", run, report], capture_output=True).returncode
    return None if refused else digest_of_verdicts(json.loads(report.read_bytes()))


def digest_of_verdicts(report):
    return hashlib.sha256(json.dumps(without_stats(report["verdicts"]), sort_keys=True).encode()).hexdigest()[:16]


def _confirmed_witnesses(files, reports):
    run = witness.Run({name.removesuffix(".jsonl"): log for name, log in files.items() if name.endswith(".jsonl")})
    held = [verdict for report in reports for verdict in report["verdicts"] if "witness" in verdict]
    return [[ad_hoc_key(v), v["witness"]["cut"]] for v in held if run.confirms(_claim(v), v["witness"]["cut"], v.get("skew"))]


def _claim(verdict):
    """What must be true at its witness: for a peak, that the expression has its value."""
    query = verdict.get("expanded", verdict["query"])
    return f"possibly ({query.split(None, 1)[1]}) == {verdict['value']}" if verdict["status"] == "measured" else query


def ad_hoc_key(question):
    """Tells apart the questions, or the verdicts, that have one query and different bounds on skew."""
    return question.get("query", "") + (f" with skew {question['skew']}" if "skew" in question else "")


def member(name, content):
    """One file of a tar."""
    header = tarfile.TarInfo(name)
    header.size = len(content)
    return header.tobuf(tarfile.GNU_FORMAT) + content + bytes(-len(content) % 512)


def pack(files, top, compression, level):
    def packed(name, content):
        if not name.endswith(".jsonl") or compression == "plain":
            return member(top + name, content)
        if compression == "gzip":
            return member(f"{top}{name}.gz", gzip.compress(content, level, mtime=0))
        return member(f"{top}{name}.zst", subprocess.check_output(["zstd", f"-{level}"], input=content))

    return b"".join(packed(*file) for file in files.items()) + bytes(1024)


class Corpus:
    def __init__(self, folder):
        self.samples = json.loads((folder / "samples.json").read_text())
        self.suites = {name: text for sample in self.samples.values() for name, text in sample["suites"].items()}
        self._tars = {(name, way): (folder / f"{name}.{way}.tar").read_bytes() for name in self.samples for way in (0, 1)}

    def pick(self, rng, kind):
        return rng.choice([name for name, sample in self.samples.items() if sample["kind"] == kind])

    def tar(self, sample, run, way=0):
        """The same logs packed in one of two ways. A note makes the bytes this run's own, to be known again on a disk."""
        return member(("", "run/")[way] + "note.txt", run.encode()) + self._tars[sample, way]

    def own_logs(self, sample: str, run: str) -> dict[str, bytes]:
        """For a call with many runs, which may drop the note. So the gzip header of one log makes the bytes this run's own."""
        logs = stored.logs_in(self._tars[sample, 0])
        if name := next((name for name in logs if name.endswith((".jsonl", ".gz"))), None):
            log, packed = logs.pop(name), io.BytesIO()
            with gzip.GzipFile(run, "wb", 1, packed, mtime=0) as file:
                file.write(gzip.decompress(log) if name.endswith(".gz") else log)
            logs[name.removesuffix(".gz") + ".gz"] = packed.getvalue()
        return logs

    def fingerprints(self, uploads):
        """For each run of these recorded uploads, the SHA-256 and size of each tar that may have been sent."""
        tars = {}
        for run, sample in {(upload["run"], upload["sample"]) for upload in uploads}:
            for tar in self.tar(sample, run, 0), self.tar(sample, run, 1):
                tars.setdefault(run, {})[hashlib.sha256(tar).hexdigest()] = len(tar)
        for run, sample in {(upload["run"], upload["sample"]) for upload in uploads if "among" in upload}:
            tars[run][stored.digest_of_logs(self.own_logs(sample, run))] = None
        return tars

"""Tries promises of docs/promises.md that need no test hosts, on one machine. A trial yields what it tried, whether that was kept, and what it saw."""
import contextlib
import gzip
import io
import itertools
import json
import os
import random
import re
import signal
import socket
import ssl
import subprocess
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import judge
from api import Transport
from race_samples import CORE, FIXED, QUESTIONS, make_events, state_at, toml, truth_of

TRIALS = []
END = '{"end":1}'


def tries(*promises):
    return lambda trial: TRIALS.append((promises, trial)) or trial


class Bench:
    """A scratch folder, and the program."""

    def __init__(self, cutcheck, older, folder, seed, port):
        self.cutcheck, self.older, self.folder, self.rng, self.port = cutcheck, older, folder, random.Random(seed), port
        self._numbers = itertools.count()

    def path(self, ending=""):
        return self.folder / f"f{next(self._numbers)}{ending}"

    def file(self, text, ending=""):
        (path := self.path(ending)).write_text(text)
        return path

    def run(self, files):
        """Each file is bytes, or a list of lines, which may be given as objects. A bare name is a process's."""
        (folder := self.path()).mkdir()
        for name, lines in files.items():
            (path := folder / (name if "." in name else name + ".jsonl")).parent.mkdir(exist_ok=True)
            path.write_bytes(lines if isinstance(lines, bytes) else "".join((it if isinstance(it, str) else json.dumps(it)) + "\n" for it in lines).encode())
        return folder

    def sealed(self, **logs):
        return self.run({name: [*lines, {"end": sum("init" not in line for line in lines)}] for name, lines in logs.items()})

    def call(self, *arguments, java="-Xmx1g", launcher=None):
        environment = {**os.environ, "CUTCHECK_JAVA_OPTS": java}
        return subprocess.run([launcher or self.cutcheck, *map(str, arguments)], capture_output=True, text=True, env=environment, timeout=600)

    def check(self, runs, suite, *options, **how):
        """The exit code, and the report of each run."""
        done = self.call("check", *runs, "--suite", self.file(suite, ".toml"), "--json", *options, **how)
        reports = {report["run"]: report for report in map(json.loads, done.stdout.splitlines())}
        return done.returncode, [reports.get(run.name, {}) for run in runs]

    def verdicts(self, run, queries, *options):
        return self.check([run], "".join(f"[q{n}]\nquery = '{query}'\n" for n, query in enumerate(queries)), *options)[1][0]["verdicts"]

    @contextlib.contextmanager
    def node(self, transport, *options, java=""):
        url = f"{'https' if transport.tls else 'http'}://127.0.0.1:{self.port}"
        command = f"node --data {self.path()} --host 127.0.0.1 --port {self.port} --keeper-port {self.port + 1} --copies 1 --disk-reserve 64".split()
        environment = {**os.environ, "CUTCHECK_JAVA_OPTS": "-Xmx512m " + java, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "a", "AWS_REGION": "a"}
        with open(log := self.path(".log"), "w") as out, subprocess.Popen([self.cutcheck, *command, *options], env=environment, stdout=out, stderr=out) as process:
            try:
                if not soon(lambda: process.poll() is not None or transport.send(url, "GET", "/readyz")[0] == 200, 120) or process.poll() is not None:
                    raise RuntimeError("the node did not start: " + log.read_text()[-1000:])
                yield url
            finally:
                process.kill()


def soon(holds, seconds):
    deadline = time.monotonic() + seconds
    while not (held := holds()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return held


def _send(message, to):
    return {"send": [{"id": message, "to": to}]}


def _codes(report):
    return [problem["code"] for problem in report.get("rejected", ())]


def tar_of(files, form=tarfile.GNU_FORMAT):
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w", format=form) as archive:
        for name, content in files.items():
            (header := tarfile.TarInfo(name)).size = len(content)
            archive.addfile(header, io.BytesIO(content))
    return out.getvalue()


ANYTHING = "[q]\nquery = 'possibly false'\n"


@tries(11, 14)
def broken_logs(bench):
    lines = ["nonsense", "[]", '{"sett":{}}', '{"set":{"x":1,"x":2}}', '{"set":{"x":1,"\\u0078":2}}', '{"set":{"x":1.0}}', '{"set":{"x":null}}', "{} {}",
             '{"set":{"x":9223372036854775808}}', '{"set":{"x":{"a":{}}}}', '{"send":[{"id":"","to":"a"}]}', '{"send":[{"id":"m"}]}', '{"label":1}', "\ufeff{}",
             '{"send":[{"id":"m","to":"a","data":{"k":{}}}]}', '{"set":{"x":01}}', '{"init":{},"set":{}}', '{"recv":"m"}', '{"set":{"x":1},}']
    whole = gzip.compress(b"{}\n" * 1000)
    cases = [("malformed", {"a": [line]}) for line in lines] + [
        ("malformed", {"a": [{}, {"init": {}}]}), ("malformed", {"a": [{}, END, {}]}), ("malformed", {"a.jsonl": b'{"label":"\xc0\x80"}\n'}),
        ("malformed", {"a": [{}], "a.jsonl.gz": whole}), ("malformed", {"a.jsonl.gz": whole[:-5]}), ("malformed", {"a.jsonl.gz": whole + b"x"}),
        ("malformed", {"-a": [{}]}), ("malformed", {"a": [{}], "deeper/b.jsonl": [{}]}), ("empty_run", {"notes.txt": b""}),
        ("sequence_gap", {"a": [{"seq": 1}, {"seq": 3}]}), ("truncated", {"a": [END]}), ("truncated", {"a": [{}, END], "b": [{}]}),
        ("truncated", {"a": [{}], "manifest.json": [{"processes": {"a": 1, "b": 0}}]}), ("truncated", {"a": [{}], "manifest.json": [{"processes": {"a": 2}}]}),
        ("type_conflict", {"a": [{"set": {"x": 1}}], "b": [{"set": {"x": True}}]}), ("type_conflict", {"a": [{"set": {"x": {"k": 1, "l": "1"}}}]}),
        ("type_conflict", {"a": [{"set": {"x": {}}}, {"set": {"x": 1}}]}), ("unknown_process", {"a": [_send("m", "b")]}),
        ("duplicate_send", {"a": [_send("m", "a")], "b": ['{"send":[{"id":"\\u006d","to":"a"}]}']}), ("unmatched_receive", {"a": [{"recv": ["m"]}]}),
        ("unmatched_receive", {"a": [_send("m", "a"), {"recv_again": ["m"]}, {"recv": ["m"]}]}),
        ("wrong_receiver", {"a": [_send("m", "a")], "b": [{"recv": ["m"]}]}), ("duplicate_receive", {"a": [_send("m", "a"), {"recv": ["m", "m"]}]}),
        ("causal_cycle", {"a": [{"recv": ["m"], **_send("m", "a")}]}),
        ("causal_cycle", {"a": [{"recv": ["n"]}, _send("m", "b")], "b": [{"recv": ["m"]}, _send("n", "a")]}),
    ]
    code, reports = bench.check([bench.run(files) for _, files in cases], ANYTHING)
    yield "rejected logs exit with 2", code == 2, code
    for (wanted, files), report in zip(cases, reports):
        yield f"{str(files)[:100]} is {wanted}", wanted in _codes(report) and "verdicts" not in report, report
    doubtful = [{"a": [{}]}, {"a": [{}, END], "b.jsonl.bak": [{}]}, {"a": [{}, END], "b.jsonl.xz": b""}, {"a": [{}, END], "deeper/manifest.json": [{}]}]
    for files, report in zip(doubtful, bench.check([bench.run(files) for files in doubtful], ANYTHING)[1]):
        yield f"{files} earns a warning", report.get("warnings"), report


@tries(12)
def legal_logs(bench):
    a = b'{"init":{"x":0}}\n{"set":{"x":1},"send":[{"id":"m","to":"b"},{"id":"n","to":"b"},{"id":"lost","to":"b"}]}\n{"end":1}\n'
    b = b'{"init":{"x":0}}\n{"recv":["n"]}\n{"recv":["m"],"set":{"x":2}}\n{"end":2}\n'
    odd = b'\r\n { "init" : {"\\u0078":0} }\r\n\r\n{"meta":{"a":1,"a":2.5},"recv":["\\u006e"]}\n{"set":{"x":2},\t"recv":["m"],"seq":2}\n{"end":2}'

    def zstd(part):
        return subprocess.run(["zstd", "-c"], input=part, capture_output=True, check=True).stdout

    ways = [{"b.jsonl": b}, {"b.jsonl": odd}, *({f"b.jsonl.{end}": pack(b[:25]) + pack(b"") + pack(b[25:])} for end, pack in (("gz", gzip.compress), ("zst", zstd)))]
    runs = [bench.run({"a.jsonl": a, **way}) for way in ways]
    for form, top in itertools.product([tarfile.USTAR_FORMAT, tarfile.GNU_FORMAT, tarfile.PAX_FORMAT], ["", "./", "t" * 120 + "/"]):
        runs.append(bench.path(".tar"))
        runs[-1].write_bytes(tar_of({top + "b.jsonl": b, top + "a.jsonl": a}, form))
    for run, report in zip(runs, bench.check(runs, "[q]\nquery = 'possibly sum(p.x for p in procs) == 3'\n")[1]):
        yield f"{run.name} is accepted", [it.get("witness", {}).get("cut") for it in report.get("verdicts", ())] == [{"a": 1, "b": 2}], report


@tries(16, 17)
def limits(bench):
    def line(size):
        return {"a.jsonl": b'{"label":"' + b"a" * (size - 12) + b'"}\n'}

    def events(count):
        return {"a.jsonl.gz": gzip.compress(b"{}\n" * count)}

    for make, limit in (line, 16 << 20), (events, 1 << 22), (lambda count: {f"p{n}": [{}] for n in range(count)}, 4096):
        within, beyond = bench.check([bench.run(make(limit)), bench.run(make(limit + 1))], ANYTHING, "--threads", 1, java="-Xmx1700m")[1]
        yield f"{limit} are admitted, and no more", "verdicts" in within and _codes(beyond) == ["too_large"], (_codes(within), _codes(beyond))
    limit = (5 << 29) // 440  # The JVM may keep a little of its heap back.
    within, beyond = bench.check([bench.run(events(limit * 85 // 100)), bench.run(events(limit + 1))], ANYTHING, "--threads", 1, java="-Xmx2560m")[1]
    yield "a larger heap admits an event for each 440 bytes", "verdicts" in within and _codes(beyond) == ["too_large"], (_codes(within), _codes(beyond))
    code, [report] = bench.check([bench.run(events(1 << 22))], ANYTHING, java="-Xmx24m")
    yield "an exhausted heap is exit 4, and no rejection or verdict", code == 4 and not _codes(report) and not report.get("verdicts"), (code, report)


@tries(18, 20, 21, 22)
def meanings(bench):
    """Each query, and its status. One that ends in `!` must also earn a warning."""
    most = 2**63 - 1
    a = [{"init": {"t": {}, "x": 0, "big": 0, "role": "a"}}, {"ts": 1799020800123456789, "set": {"t": {"k": 1, "l": 2}, "big": most}},
         {"set": {"t": {"k": None}, "x": 1}, "send": [{"id": "m", "to": "b", "data": {"f": 1}}]}, {"set": {"t": None}}]
    run = bench.sealed(a=a, b=[{"init": {"x": 0, "big": most}}, {"ts": 1799020800123456779, "recv": ["m"]}])
    cases = {
        'possibly proc("a").x == 1 and proc("a").t["l"] == 2 and "k" not in proc("a").t': "held",
        'possibly seq(proc("a")) == 3 and len(proc("a").t) > 0': "never_held",
        'possibly ts(proc("a")) == 1799020800123456789': "held",
        'possibly ts(proc("a")) == 1799020800123456788': "never_held",
        f'possibly proc("a").big == {most}': "held",
        "possibly sum(p.big for p in procs) < 0": "invalid",
        'possibly proc("a").big + 1 < 0': "invalid",
        'possibly proc("a").big * proc("b").big == 1': "invalid",
        'possibly (proc("a").x - 8) // 7 == -2 and (proc("a").x - 8) % 7 == 6': "held",
        "possibly any(p.y == 1 for p in procs)": "invalid",
        "possibly false and any(p.y == 1 for p in procs)": "invalid",
        "possibly any(m.g == 1 for m in inflight)": "invalid",
        'possibly proc("c").x == 1': "invalid",
        'possibly any(dst(m) == "c" for m in inflight)': "invalid",
        'possibly any(src(m) in ["c"] for m in sent)': "invalid",
        'possibly any(name(p) == "c" for p in procs)': "invalid",
        'possibly any(p.x == 1 for p in procs("c*"))': "invalid",
        'possibly any(e.x == 1 for e in events("c*"))': "invalid",
        'possibly any(p.role == "typo" for p in procs)': "never_held!",
        'possibly any(p.x == 1 for p in procs if p.x > 7)': "never_held!",
        'possibly any(p.t["typo"] == 1 for p in procs)': "never_held!",
        'possibly any(label(e) == "typo" for e in events)': "never_held!",
        'possibly any(p.role == "a" for p in procs("b"))': "never_held!",
        "possibly any(p.x != p.x for p in procs)": "never_held!",
    }
    for (query, wanted), verdict in zip(cases.items(), bench.verdicts(run, cases), strict=True):
        yield f"{query} is {wanted}", verdict["status"] == wanted.rstrip("!") and ("!" not in wanted or verdict.get("warnings")), verdict
    code = bench.call("check", run, "--strict", "--query", 'possibly any(p.role == "typo" for p in procs)').returncode
    yield "--strict makes a warning exit 2", code == 2, code
    suite = "skew = 1\n[near]\nquery = 'possibly false'\nskew = 10\n[far]\nquery = 'possibly false'\n"
    near, far = bench.check([run], suite, "--skew", 9)[1][0]["verdicts"]
    yield "the nearest skew wins, and is carried", (near["status"], near.get("skew")) == ("never_held", 10), near
    yield "a skew that contradicts the logs is invalid, and the least is named", far["status"] == "invalid" and re.search(r"\b10\b", json.dumps(far["error"])), far


@tries(23, 34, 35, 38)
def suites(bench):
    good, bad = (bench.sealed(a=[{"set": {"x": 1}}], b=[{"set": {"x": x}}]) for x in (1, 2))
    question = "[q]\nquery = 'possibly any(p.x == 2 for p in procs)'\n"
    for wrong in "[r]\nquery = 'possibly 1 +'\n", "[define]\nunused = '1 +'\n", "[define]\nunused = '1 < 2 < 3'\n", "[r]\nquery = 'possibly true'\nexpct = 'held'\n":
        code, reports = bench.check([good], question + wrong)
        yield f"{wrong!r} refuses the whole suite", code == 2 and reports == [{}], (code, reports)
    included = bench.file("[params]\ncap = 5\n[define]\n\"beaten(s)\" = 'any(p.x > s.x for p in procs)'\n", ".toml")
    suite = f"include = ['{included.name}']\n[params]\ncap = 1\n[q]\nquery = 'possibly ended and any(beaten(p) and p.x == cap for p in procs)'\n"
    for options, wanted in ([], ["never_held", "held"]), (["--param", "cap=2"], ["never_held"] * 2):
        saw = [report["verdicts"][0]["status"] for report in bench.check([good, bad], suite, *options)[1]]
        yield f"a definition captures no name, and {options} overrides", saw == wanted, saw
    for fixtures, wanted in ([bad], 0), ([bad, good], 1):
        code = bench.call("test", bench.file(question + f"fails_on = {[run.name for run in fixtures]}\n", ".toml")).returncode
        yield f"`test` exits with {wanted}", code == wanted, code
    rejected, again, sometimes = bench.run({"a": ["nonsense"]}), bench.sealed(a=[{"set": {"x": 1}}]), question + "expect = 'sometimes'\n"
    cases = [([good], question, 0), ([rejected, bad, good], question, 1), ([good, rejected], question, 2), ([good], sometimes, 0),
             ([good, again], sometimes, 1), ([good, bad], sometimes, 0), ([good, again, rejected], sometimes, 2)]
    for runs, suite, wanted in cases:
        yield f"{len(runs)} runs and {suite!r} exit with {wanted}", (code := bench.check(runs, suite)[0]) == wanted, code


@tries(27, 28, 29, 32, 40)
def evidence(bench):
    """Against a visit of every cut."""
    opposite = {"held": "never_held", "never_held": "held", "avoidable": "held"}
    names = [name for name in FIXED["quick"] if QUESTIONS[name][2]]
    for k in range(2):
        logs = {name: events for name, events in make_events(bench.rng, k).items() if name in CORE}
        run, truth = bench.sealed(**{name: [{"init": {"x": 0}}, *events] for name, events in logs.items()}), truth_of(logs)
        cuts = sum(bool(state_at(logs, cut)) for cut in itertools.product(*(range(len(logs[name]) + 1) for name in CORE)))
        yield f"there are {cuts} cuts", (saw := bench.call("cuts", run).stdout) == f"{cuts}\n", saw
        report = bench.check([run], toml(names), "--proofs")[1][0]

        def verify(report, *options, run=run):
            return bench.call("verify", run, bench.file(json.dumps(report)), *options).returncode

        yield "true verdicts are confirmed in full", (code := verify(report, "--strict", "--suite", bench.file(toml(names)))) == 0, code
        yield "a question may not be left out", (code := verify(dict(report, verdicts=report["verdicts"][1:]), "--suite", bench.file(toml(names)))) == 1, code
        longer = bench.sealed(**{name: [{"init": {"x": 0}}, *events, {"set": {"x": 99}}] for name, events in logs.items()})
        yield "the report of other logs is refused", (code := verify(report, run=longer)) == 1, code
        for verdict in report["verdicts"]:
            name, status = verdict["name"], verdict["status"]
            yield f"{name} is {truth[name]}", verdict.get("value", status) == truth[name], verdict
            if status == "avoidable":
                yield f"the schedule of {name} avoids it", _avoids(logs, verdict["schedule"], QUESTIONS[name][2]), verdict
            wrong = "avoidable" if status == "held" and verdict["query"].startswith("definitely") else opposite.get(status)
            forgeries = [dict(verdict, status=wrong)] if wrong else [dict(verdict, value=verdict["value"] + step) for step in (-1, 1)]
            forgeries += [{key: value for key, value in forgeries[0].items() if key not in ("proof", "schedule", "witness")}]
            forgeries += [dict(verdict, witness={"cut": dict.fromkeys(CORE, 0)})] * ("witness" in verdict)
            for forged in forgeries:
                yield f"a false {name} is refused", (code := verify(dict(report, verdicts=[forged]))) == 1, (code, forged)


def _avoids(logs, schedule, holds):
    cut = dict.fromkeys(CORE, 0)
    for name in [name for name, count in schedule for _ in range(count)]:
        cut[name] += 1
        if not (state := state_at(logs, cut.values())) or holds(*state):
            return False
    return cut == {name: len(logs[name]) for name in CORE}


@tries(30, 31, 41)
def budgets(bench):
    """The needle is one cut of millions, which no small budget may miss in silence."""
    seed, folders = bench.rng.randrange(10**6), [bench.path(), bench.path()]
    for folder in folders:
        bench.call("generate", *f"--seed {seed} --no-zstd --shape hot --processes 8 --events 2000 --cuts 3000000 --needle --out {folder}".split())
    first, second = ({path.name: path.read_bytes() for path in folder.iterdir()} for folder in folders)
    yield "a seed gives one run", first and first == second, seed
    truth, suite = json.loads(first["expected.json"]), first["suite.toml"].decode()
    for budget in 0, 1000, 10**5, 10**6, 10**9:
        report = bench.check(folders[:1], suite, "--budget", budget)[1][0]
        yield "it has the logs and events asked for", (report["processes"], report["events"]) == (8, 2000), report
        for verdict in report["verdicts"]:
            undecided = verdict["status"] == "incomplete" and budget < 10**9 and "budget" in json.dumps(verdict)
            yield f"{verdict['name']} is true, or asks for more than {budget}", verdict["status"] == truth[verdict["name"]] or undecided, verdict


@tries(37)
def tipping_events(bench):
    """Blank lines keep an event's number from giving away its line."""
    conditions = {f'sum(p.x for p in procs) >= {n}': lambda xs, credits, n=n: sum(xs) >= n for n in (9, 14, 20, 26)}
    conditions |= {f'sum(p.x for p in procs) == {n}': lambda xs, credits, n=n: sum(xs) == n for n in (7, 17)}
    conditions |= {"sum(m.credits for m in inflight) > 5": lambda xs, credits: credits > 5,
                   "count(p.x >= 4 for p in procs) >= 3": lambda xs, credits: sum(x >= 4 for x in xs) >= 3,
                   'proc("c0").x * proc("c1").x % 7 == 3': lambda xs, credits: xs[0] * xs[1] % 7 == 3,
                   'proc("c2").x > proc("c3").x + 2 and sum(m.credits for m in inflight) == 0': lambda xs, credits: xs[2] > xs[3] + 2 and not credits}
    samples = [{name: events for name, events in make_events(bench.rng, k).items() if name in CORE} for k in range(40)]
    files = [{name: [{"init": {"x": 0}}, *(line for event in events for line in [""] * bench.rng.randrange(3) + [event]), {"end": len(events)}]
              for name, events in logs.items()} for logs in samples]
    suite = "".join(f"[q{n}]\nquery = 'possibly {text}'\n" for n, text in enumerate(conditions))
    for logs, lines, report in zip(samples, files, bench.check([bench.run(it) for it in files], suite)[1]):
        for holds, verdict in zip(conditions.values(), report["verdicts"], strict=True):
            if verdict["status"] != "held":
                continue
            cut, reason = {name: verdict["witness"]["cut"].get(name, 0) for name in CORE}, verdict["reason"]
            before = {name: state for name in CORE if cut[name] and (state := state_at(logs, {**cut, name: cut[name] - 1}.values()))}
            yield "the witness is minimal", holds(*state_at(logs, cut.values())) and not any(holds(*state) for state in before.values()), verdict
            culprit = reason["culprit"]
            told = f"It becomes true at {culprit['file']}:{culprit['line']}," in reason["sentences"][0]
            yield "it becomes true at a last event", told and culprit["process"] in before and culprit["event"] == cut[culprit["process"]], verdict
            for place in [culprit, *reason.get("values", ()), *reason.get("messages", ()), *reason.get("lead_up", ())]:
                name, event = place["process"], place["event"]
                line = lines[name][max(place["line"], 1) - 1]  # The state before any event has line 0.
                right = place["file"] == name + ".jsonl" and place["line"] >= 0 and (line is logs[name][event - 1] if event else "init" in line)
                yield "a place is its event's line", right and ("variable" not in place or str(line.get("set", line.get("init"))["x"]) == place["value"]), place
            for place in reason.get("values", ()):
                yield "a value is the one at the cut", place["value"] == str(state_at(logs, cut.values())[0][CORE.index(place["process"])]), verdict
            for place in reason.get("messages", ()):
                sent = logs[place["process"]][place["event"] - 1].get("send", ())
                yield "a message is at its send, in the cut", 0 < place["event"] <= cut[place["process"]] and place["to"] in [it["to"] for it in sent], verdict


@tries(39)
def building(bench):
    """In a copy of the sources. The edit keeps the file's size and time."""
    subprocess.run(["git", "clone", "--quiet", bench.cutcheck.parent, clone := bench.path()], check=True)

    def several(count):
        with ThreadPoolExecutor(count) as pool:
            return list(pool.map(lambda _: bench.call("load-test", "--help", launcher=clone / "cutcheck"), range(count)))

    old, new = "Load a cluster with a night", "Fill a cluster with a night"
    saw = several(4)
    yield "several may start at once", all(done.returncode == 0 and old in done.stdout for done in saw), [it.stderr for it in saw]
    [source] = [path for path in clone.glob("cli/src/main/**/*.java") if old in path.read_text()]
    facts = source.stat()
    source.write_text(source.read_text().replace(old, new))
    os.utime(source, ns=(facts.st_atime_ns, facts.st_mtime_ns))
    with subprocess.Popen([clone / "cutcheck", "--version"], stderr=subprocess.PIPE, start_new_session=True) as doomed:
        doomed.stderr.readline()
        time.sleep(bench.rng.uniform(1, 8))
        os.killpg(doomed.pid, signal.SIGKILL)
    saw = several(2)
    yield "a stale build is made anew, also after a killed one", all(new in done.stdout for done in saw), [it.stderr for it in saw]
    source.write_text("no Java")
    yield "sources that don't build run no older build", (saw := several(1)[0]).returncode == 4 and not saw.stdout, saw


@tries(45)
def imports(bench):
    log = 'a {"a":1}\nsends\nb {"b":1}\nidles\nb {"a":1,"b":2}\nreceives\n'
    pattern, queries = r"(?<host>\S+) (?<clock>\{.*\})\n(?<event>.*)", [f'possibly seq(proc("a")) == 0 and seq(proc("b")) == {n}' for n in (1, 2)]
    bench.call("import", "shiviz", bench.file(log), "--pattern", pattern, "--out", out := bench.path())
    yield "just the stated order", (saw := [it["status"] for it in bench.verdicts(out, queries)]) == ["held", "never_held"], saw
    code = bench.call("import", "shiviz", bench.file(log.replace('"b":2', '"b":3')), "--pattern", pattern, "--out", bench.path()).returncode
    yield "a skipped clock stops the import", code == 2, code


@tries(46)
def killed_logger(bench):
    """Its threads say each event aloud once it is logged."""
    program = """import os, sys, threading, cutcheck
log = cutcheck.ProcessLog(sys.argv[1], "a", {"x": 0})
def work():
    while True:
        log.event("step", add={"x": 1})
        os.write(1, b".")
for _ in range(4):
    threading.Thread(target=work).start()"""
    (folder := bench.path()).mkdir()
    environment = {**os.environ, "PYTHONPATH": str(bench.cutcheck.with_name("python")), "PYTHONDONTWRITEBYTECODE": "1"}
    with subprocess.Popen([sys.executable, "-c", program, folder], stdout=subprocess.PIPE, env=environment, cwd=folder) as logger:
        said = len(logger.stdout.read(bench.rng.randint(2000, 9000)))
        logger.kill()
        said += len(logger.stdout.read())
    subprocess.run([sys.executable, "-c", "import cutcheck; cutcheck.seal('.')"], env=environment, cwd=folder, check=True)
    [verdict] = bench.verdicts(folder, ['highest proc("a").x'])
    yield f"kill -9 loses none of {said} events", 0 < said <= verdict.get("value", 0) <= said + 4, verdict


@tries(93, 97, 98)
def a_node_without_tokens(bench):
    """Nothing listens at the object store's address, so a folder that is allowed gets 503."""
    plain, options = Transport(), ["--source-bucket", "s3://logs/nightly", "--store-endpoint", f"http://127.0.0.1:{bench.port + 9}"]
    with bench.node(plain, *options, java="-Djava.io.tmpdir=/proc/none") as url, contextlib.ExitStack() as idle:
        for source in "other/nightly/r", "logs/r", "logs/nightly-2/r", "logs/nightly/../r", "logs/nightly/%252e%252e/../../r", "logs//nightly/r", "logs.other/nightly/r":
            for method, path in ("PUT", "/v1/runs/r?from="), ("GET", "/v1/sources?folder="):
                yield f"{path}{source} is refused", (saw := plain.send(url, method, f"{path}s3://{source}"))[0] in (400, 403), saw[::2]
        yield "an allowed folder is not refused", (saw := plain.send(url, "PUT", "/v1/runs/r?from=s3://logs/nightly/r", timeout=120))[0] == 503, saw[::2]
        policy = plain.send(url, "GET", "/")[1].get("Content-Security-Policy", "")
        closed = re.search(r"default-src '(self|none)'", policy) and not re.search(r"https?:|\*|script-src[^;]*unsafe", policy)
        yield "the page may fetch nothing from elsewhere, and take no text for markup", closed and "require-trusted-types-for 'script'" in policy, policy
        for _ in range(1000):
            idle.enter_context(socket.create_connection(("127.0.0.1", bench.port)))
        saw = plain.send(url, "PUT", "/v1/runs/among-idle", tar_of({"a.jsonl": b"{}\n"}))
        yield "an upload needs no temporary folder, and gets past idle connections", saw[0] == 201, saw[::2]


@tries(96)
def company_certificates(bench):
    def openssl(words):
        subprocess.run(["openssl", *words.split()], cwd=folder, check=True, capture_output=True)

    def issue(name, host):
        openssl(f"req -x509 {key} -CA ca.pem -CAkey ca.key -keyout {name}.key -out {name}.crt -subj /CN={host} -addext basicConstraints=CA:FALSE"
                f" -addext subjectAltName=DNS:{host},IP:127.0.0.1 -addext extendedKeyUsage=serverAuth,clientAuth")
        (folder / f"{name}.both").write_text((folder / f"{name}.crt").read_text() + (folder / f"{name}.key").read_text())
        return (folder / f"{name}.both").read_text()

    def shown():
        return ssl.get_server_certificate(("127.0.0.1", bench.port), timeout=20)

    def is_let_in(name):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(folder / f"{name}.both")
        with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection(("127.0.0.1", bench.port + 1), 20)) as connection:
            connection.sendall(b"srvr")
            return bool(connection.recv(100))

    bench.call("cluster", "credentials", "--dir", folder := bench.path())
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    openssl(f"req -x509 {key} -keyout ca.key -out ca.pem -subj /CN=company")
    (folder / "node-names").write_text("node-*.example.com\n")
    (folder / "node.pem").write_text(issue("first", "node-1.example.com"))
    with bench.node(Transport(folder), "--credentials", folder):
        yield "a node's name opens the ZooKeeper server's port", is_let_in("first"), ""
        for host in "laptop.example.com", "node-1.laptop.example.com", "node-1.example.com.evil.example", "node-1xexample.com":
            issue("other", host)
            yield f"{host} does not", not is_let_in("other"), ""
        (folder / "node.pem").write_text(renewed := issue("second", "node-2.example.com"))
        yield "a renewed certificate is shown", soon(lambda: shown() in renewed, 10), ""
        for wrong in renewed[:500], (folder / "first.crt").read_text() + (folder / "second.key").read_text():
            (folder / "node.pem").write_text(wrong)
            time.sleep(2)
            yield "a wrong file is ignored", shown() in renewed, ""


def _outcomes(bench, names):
    for promises, trial in TRIALS:
        if not names or trial.__name__ in names:
            results = list(trial(bench))
            failures = [judge.Finding(what, [{"saw": str(saw)}]) for what, holds, saw in results if not holds]
            yield judge.Outcome(trial.__name__, promises, bool(results), failures)


def run(options):
    with tempfile.TemporaryDirectory(prefix="statements-") as folder:
        return judge.report(_outcomes(Bench(options.cutcheck, options.older, Path(folder), options.seed, options.port), options.trials))

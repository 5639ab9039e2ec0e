"""The runs and suites that the clients send, their truth by a visit of every cut, and the reports of a local check."""
import gzip
import io
import itertools
import json
import random
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor

CORE = ["c0", "c1", "c2", "c3"]
SOUND, BROKEN, LONG = ["s0", "s1", "s2", "s3"], ["unmatched_receive", "causal_cycle"], ["long0", "long1"]
_SUM, _RESIDUE = 'sum(p.x for p in procs("c*"))', '(sum(p.balance for p in procs("n*")) % 1000000007)'

# A question's name, its text and budget, and its value at a cut that has these x and these credits in flight.
QUESTIONS = {
    "high": (f"possibly {_SUM} >= 26", None, lambda xs, credits: sum(xs) >= 26),
    "credit": ("possibly sum(m.credits for m in inflight) > 20", None, lambda xs, credits: credits > 20),
    "peak": (f"highest {_SUM}", None, lambda xs, credits: sum(xs)),
    "both": ('definitely count(p.x >= 6 for p in procs("c*")) >= 2', None, lambda xs, credits: sum(x >= 6 for x in xs) >= 2),
    "typo": ("possibly any(p.nowhere for p in procs)", None, None),
    # No square leaves 3 when divided by 4, but only a search of every cut shows it.
    "slow": (f"possibly {_RESIDUE} * {_RESIDUE} % 4 == 3", 10**8, None),
    "endless": (f"possibly {_RESIDUE} * {_RESIDUE} % 4 == 3", 10**14, None),
}
FIXED = {"quick": ["high", "credit", "peak", "both", "typo"], "second": ["peak", "credit"], "slow": ["high", "slow"], "endless": ["high", "endless"]}
TEXTS = {"t0": ["high"], "t1": ["credit"], "t2": ["peak"], "t3": ["both"], "t4": ["high", "peak"]}  # For the suites that are edited.


def toml(names):
    return "".join(f"[{n}]\nquery = '{QUESTIONS[n][0]}'\n" + (f"budget = {QUESTIONS[n][1]}\n" if QUESTIONS[n][1] else "") for n in names)


def without_stats(value):
    if isinstance(value, dict):
        return {key: without_stats(inner) for key, inner in value.items() if key != "stats"}
    return [without_stats(inner) for inner in value] if isinstance(value, list) else value


def make_events(rng, k):
    """Four processes that talk, and ten that only make the lattice huge. No two samples have the same number of events."""
    logs, waiting = {name: [] for name in CORE}, {name: [] for name in CORE}
    for step, name in enumerate(CORE + [rng.choice(CORE) for _ in range(24)]):
        event = {"set": {"x": rng.randrange(6 if k % 2 else 10)}}
        if waiting[name] and rng.random() < 0.7:
            event["recv"] = [waiting[name].pop(rng.randrange(len(waiting[name])))]
        if step == 0 or rng.random() < 0.4:
            to = rng.choice([other for other in CORE if other != name])
            event["send"] = [{"id": f"m{step}", "to": to, "data": {"credits": rng.randint(1, 2 if k % 2 else 9)}}]
            waiting[to].append(f"m{step}")
        logs[name].append(event)
    return {**logs, **{f"n{n}": [{"set": {"balance": rng.randrange(10**9)}} for _ in range(40 + k)] for n in range(10)}}


def _files(logs):
    def text(name, events):
        lines = [{"init": {"x" if name in CORE else "balance": 0}}, *events, {"end": len(events)}]
        return "".join(json.dumps(line) + "\n" for line in lines).encode()

    return {f"{name}.jsonl": text(name, events) for name, events in logs.items()}


def state_at(logs, cut):
    """The values of x and the credits in flight, or None if the cut is not consistent."""
    done = [logs[name][:count] for name, count in zip(CORE, cut)]
    sent = {m["id"]: m["data"]["credits"] for events in done for event in events for m in event.get("send", ())}
    received = {message for events in done for event in events for message in event.get("recv", ())}
    if received <= sent.keys():
        return [events[-1]["set"]["x"] if events else 0 for events in done], sum(n for m, n in sent.items() if m not in received)


def truth_of(logs):
    full = tuple(len(logs[name]) for name in CORE)
    states = {cut: state for cut in itertools.product(*(range(n + 1) for n in full)) if (state := state_at(logs, cut))}
    truth = {"typo": "invalid", "slow": "never_held", "endless": "never_held"}
    for name, (text, _, value) in QUESTIONS.items():
        if value and text.startswith("possibly"):
            truth[name] = "held" if any(value(*state) for state in states.values()) else "never_held"
        elif value and text.startswith("highest"):
            truth[name] = max(value(*state) for state in states.values())
        elif value:
            avoiding = set()
            for cut in sorted(states):
                earlier = (cut[:i] + (cut[i] - 1,) + cut[i + 1 :] for i in range(len(CORE)))
                if not value(*states[cut]) and (not any(cut) or any(it in avoiding for it in earlier)):
                    avoiding.add(cut)
            truth[name] = "avoidable" if full in avoiding else "held"
    return truth


class Samples:
    def __init__(self, cutcheck, folder, seed, long_cuts):
        self.cutcheck, self.folder, rng = cutcheck, folder, random.Random(seed)
        folder.mkdir(parents=True)
        logs = {name: make_events(rng, k) for k, name in enumerate(SOUND)}
        self.facts = {name: {"logs": logs[name], "truth": truth_of(logs[name]), "reports": {}} for name in SOUND}
        self.files = {name: _files(logs[name]) for name in SOUND}
        self.files["unmatched_receive"] = _files({**logs["s0"], "c0": logs["s0"]["c0"] + [{"recv": ["nobody"]}]})
        loop = {me: logs["s1"][me] + [{"recv": ["to-" + me]}, {"send": [{"id": "to-" + you, "to": you}]}] for me, you in (("c0", "c1"), ("c1", "c0"))}
        self.files["causal_cycle"] = _files({**logs["s1"], **loop})
        self.facts.update({name: {"reports": {}} for name in BROKEN})
        self.suites = {name: toml(questions) for name, questions in {**FIXED, **TEXTS}.items()}
        for name, needle in zip(LONG if long_cuts else (), ([], ["--needle"])):
            options = f"--seed {rng.randrange(10**6)} --no-zstd --shape hot --processes 8 --events 2000 --cuts {long_cuts}".split()
            subprocess.run([cutcheck, "generate", *options, *needle, "--out", folder / name], check=True, capture_output=True)
            self.files[name] = {path.name: path.read_bytes() for path in sorted((folder / name).glob("*.jsonl"))}
            self.facts[name] = {"truth": json.loads((folder / name / "expected.json").read_text()), "reports": {}}
            self.suites[name] = (folder / name / "suite.toml").read_text()
        self._packed = {(name, way): pack(files, way) for name, files in self.files.items() for way in (0, 1)}
        for name in self.files:
            (folder / f"{name}.tar").write_bytes(self.tar(name, 0, ""))

    def tar(self, sample, way, note):
        """The same logs, packed in one of two ways. The note is no log, and makes the bytes known again."""
        return member(("", "run/")[way] + "note.txt", note.encode()) + self._packed[sample, way]

    def check_locally(self):
        """Fills in the reports of `cutcheck check`, and returns all that the judge needs."""
        work = [(name, [name]) for name in LONG if name in self.files]
        work += [(suite, SOUND + BROKEN * (suite == "quick")) for suite in [*FIXED, *TEXTS, "quick+proofs"]]
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda job: self._check(*job), work))
        return self.facts

    def _check(self, key, samples):
        suite, _, proofs = key.partition("+")
        (self.folder / f"{key}.toml").write_text(self.suites[suite].replace(str(10**14), "1000"))
        command = [self.cutcheck, "check", *(self.folder / f"{name}.tar" for name in samples), "--suite", self.folder / f"{key}.toml"]
        done = subprocess.run([*command, "--json", "--threads", "1", *["--proofs"] * bool(proofs)], capture_output=True, text=True)
        if len(done.stdout.splitlines()) != len(samples):
            raise RuntimeError(f"the local check of {key} failed: {done.stderr[-500:]}")
        for name, line in zip(samples, done.stdout.splitlines()):
            self.facts[name]["reports"][key] = without_stats(json.loads(line))


def member(name, content):
    header = tarfile.TarInfo(name)
    header.size = len(content)
    return header.tobuf(tarfile.GNU_FORMAT) + content + bytes(-len(content) % 512)


def pack(files, way):
    out = io.BytesIO()
    for name, content in sorted(files.items(), reverse=bool(way)):
        out.write(member(f"run/{name}.gz", gzip.compress(content, mtime=0)) if way else member(name, content))
    return out.getvalue() + bytes(1024)

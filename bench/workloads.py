"""The full-size runs and suites that the engine is measured on, made on demand and kept in a folder."""
import dataclasses, fcntl, json, pathlib, shutil, string, subprocess, typing

ROOT = pathlib.Path(__file__).resolve().parent.parent
SHARED = ROOT.parent / "shared"
LAUNCHER = ROOT / "cutcheck"
DECIDED = {"held", "never_held", "avoidable"}
PROCESSES, EVENTS = 512, 2_000_000
TOLLGATE_BUGS = "failover,no_dedupe,rights_dup,trim_early,no_fence,hasty_evict,early_ack,self_promote,stale_cache,forget_saga"
QUEUE_BUGS = ["no_deduplication", "early_ack", "eager_assignment", "stale_commit", "skipped_offset"]
QUORUM_BUGS = ["weak_quorum", "blind_repair", "dropped_hint", "no_session_check"]
FULFILMENT_BUGS = ["overrun_lease", "steal_copies", "double_unload", "oversell", "double_grant", "double_billing"]


def call(*command, **options):
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, **options)


def made_once(path, make):
    """Has make() write the path unless it exists. Several callers may ask at once."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{path}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            partial = pathlib.Path(f"{path}.partial")
            shutil.rmtree(partial, ignore_errors=True)
            make(partial)
            partial.rename(path)
    return path


def launcher_at(commit, work):
    """The built launcher of another commit of this repository."""
    def check_out(folder):
        call("git", "clone", "--quiet", "--no-checkout", ROOT, folder)
        call("git", "checkout", "--quiet", commit, cwd=folder)

    launcher = made_once(work / commit, check_out) / "cutcheck"
    call(launcher, "--version")
    return launcher


def size(seed):
    return "--seed", seed, "--processes", PROCESSES, "--events", EVENTS


def payments(bugs):
    return lambda out, seed: call("python3", SHARED / "payments/payments.py", "generate", *size(seed), "--bug", bugs, "--out", out)


def tollgate(bugs):
    def write(out, seed):
        source = SHARED / "tollgate"
        simulator = made_once(out.parent / "tollgate", lambda path: call("g++", "-std=c++20", "-O2", "-o", path, source / "tollgate.cpp"))
        call(simulator, out, seed, PROCESSES, EVENTS, bugs)
        call("zstd", "-q", "--rm", *out.glob("*.jsonl"))
        known = json.loads((out / "truth.json").read_text())
        suite = string.Template((source / "suite.toml").read_text()).safe_substitute(known["params"])
        (out / "suite.toml").write_text(suite)
        names = [line[1:line.index("]")] for line in suite.splitlines() if line.startswith("[q")]
        (out / "expected.json").write_text(json.dumps({name: known["truth"].get(str(int(name[1:3]))) for name in names}))

    return write


def yardstick(out, seed):
    call("python3", SHARED / "yardstick.py", *size(seed), "--out", out)


def system(name, *options):
    def write(out, seed):
        call("python3", ROOT / f"bench/systems/{name}.py", out, *size(seed), *options)
        call("zstd", "-q", "--rm", *out.glob("*.jsonl"))

    return write


@dataclasses.dataclass(frozen=True)
class Workload:
    name: str
    write: typing.Callable
    questions: pathlib.Path | None = None  # where they are not the run's own suite
    only_seed: int | None = None  # where the questions' thresholds were taken from one run

    def run(self, work, seed):
        seed = self.only_seed or seed
        return made_once(work / f"{self.name}-{seed}", lambda out: self.write(out, seed))

    def suite(self, run):
        return self.questions or run / "suite.toml"

    def truth(self, run):
        """The statuses that are known by construction, by the question's name."""
        known = run / "expected.json"
        return json.loads(known.read_text()) if known.exists() and not self.questions else {}


ALL = [
    Workload("corpus", yardstick, ROOT / "bench/awkward.toml"),
    Workload("tollgate", tollgate("")),
    Workload("tollgate-bugs", tollgate(TOLLGATE_BUGS)),
    Workload("tollgate-unsettled", tollgate("no_settle")),
    Workload("payments", payments("")),
    Workload("payments-bugs", payments("all")),
    Workload("queue", system("message_queue")),
    Workload("queue-bugs", system("message_queue", "--bugs", *QUEUE_BUGS)),
    Workload("quorum", system("quorum_store")),
    Workload("quorum-bugs", system("quorum_store", "--bugs", *QUORUM_BUGS)),
    Workload("fulfilment", system("fulfilment")),
    Workload("fulfilment-bugs", system("fulfilment", "--bugs", *FULFILMENT_BUGS)),
    Workload("fulfilment-unsettled", system("fulfilment", "--stop-under-load")),
    Workload("blocks", system("block_store")),
    Workload("streams", system("stream_processor")),
    Workload("yardstick", yardstick),
    Workload("hard-sums", yardstick, SHARED / "hard-sums.toml", only_seed=1),
]
BY_NAME = {workload.name: workload for workload in ALL}

"""The trials of statements.py that use a cluster as a pipeline does, by the command line: the gate, stopping early, and what is read across nights."""
import json
import shlex
import xml.etree.ElementTree as ElementTree
from collections.abc import Iterator
from pathlib import Path
from subprocess import CompletedProcess

from cluster_statements import Cluster
from statements import Bench, soon, tar_of, tries

Cases = Iterator[tuple[str, object, object]]

QUESTIONS = "old", "new"
SUITE = 'reproduce = "sim --seed {seed} --note {note}"\n' + "".join(f"[{name}]\nquery = 'possibly any(p.{name} for p in procs)'\n" for name in QUESTIONS)
NOTE = "it's $(a) `b`; \"c\""
FAILING, PASSING = ["old"] * 5 + [""] * 5, [""] * 10


def run_files(seed: int, symptom: str) -> dict[str, bytes]:
    """A run that fails just the question `symptom`."""
    lines = [{"init": dict.fromkeys(QUESTIONS, False)}, {"set": {name: name == symptom for name in QUESTIONS}}]
    manifest = {"processes": {"a": 1}, "tags": {"seed": str(seed), "note": NOTE}}
    return {"a.jsonl": "".join(json.dumps(line) + "\n" for line in lines).encode(), "manifest.json": json.dumps(manifest).encode()}


class Pipeline:
    """Every batch calls its runs `seed-0` and so on, so batches share those that have the same logs."""

    def __init__(self, bench: Bench, cluster: Cluster) -> None:
        self.bench, self.cluster = bench, cluster

    def call(self, *arguments: object) -> CompletedProcess[str]:
        return self.bench.call(*arguments, "--server", ",".join(node["url"] for node in self.cluster.nodes))

    def runs(self, symptoms: list[str]) -> Path:
        """As a pattern, which says that they are runs, and not the hosts of one."""
        return self.bench.run({f"seed-{seed}/{name}": content for seed, it in enumerate(symptoms) for name, content in run_files(seed, it).items()}) / "*"

    def suite(self, text: str = SUITE) -> Path:
        return self.bench.run({"nightly.toml": text.encode()}) / "nightly.toml"

    def submit(self, batch: str, runs: Path, *options: object, suite: str = SUITE) -> CompletedProcess[str]:
        return self.call("submit", runs, "--suite", self.suite(suite), "--batch", batch, "--wait", *options)

    def gate(self, batch: str, symptoms: list[str], *options: object, suite: str = SUITE) -> int:
        return self.submit(batch, self.runs(symptoms), "--fail-on-new", *options, suite=suite).returncode

    def gate_again(self, batch: str) -> int:
        return self.call("digest", batch, "--fail-on-new").returncode

    def kill_all(self) -> None:
        for node in range(len(self.cluster.nodes)):
            self.cluster.kill(node)

    def start_all(self) -> None:
        for node in range(len(self.cluster.nodes)):
            self.cluster.start(node, self.cluster.folder / f"restarted-{node}.log")


def exits(what: str, wanted: int, code: int) -> tuple[str, bool, int]:
    return f"{what}: exit {wanted}", code == wanted, code


@tries(43, 113, 126, 127)
def a_line_of_nights(bench: Bench) -> Cases:
    with Cluster(bench, 3) as cluster:
        ci, junit = Pipeline(bench, cluster), bench.path(".xml")

        def cases(kind: str) -> int:
            return len(ElementTree.parse(junit).findall(f".//testcase/{kind}"))

        yield exits("a pull request's failure", 1, ci.gate("pr-1", FAILING, "--base", "main"))
        ci.submit("ungated", ci.runs(FAILING))
        yield exits("neither that nor an ungated batch excuses it", 1, ci.gate("night-1", FAILING, "--line", "main", "--junit", junit))
        yield "the JUnit file fails too", cases("failure") >= 5, junit.read_text()
        ci.kill_all()
        ci.start_all()
        yield exits("a night that has failed goes on failing", 1, ci.gate_again("night-1"))
        yield exits("the next night", 0, ci.gate("night-2", FAILING, "--line", "main", "--junit", junit))
        yield "the JUnit file skips what is excused", (cases("failure"), cases("error"), cases("skipped")) == (0, 0, 5), junit.read_text()
        yield exits("another line", 1, ci.gate("elsewhere", FAILING, "--line", "other"))
        yield exits("no line", 1, ci.gate("lineless", FAILING))
        yield exits("a batch keeps its line", 2, ci.gate("elsewhere", FAILING, "--line", "main"))
        yield exits("--since a batch that has it", 0, ci.gate("since-1", FAILING, "--since", "ungated"))
        yield exits("a clean pull request", 0, ci.gate("pr-2", PASSING, "--base", "main", "--runs", 10))
        yield exits("--since one that lacks it, whatever the line has", 1, ci.gate("since-2", FAILING, "--base", "main", "--since", "pr-2"))
        yield exits("one run with another failure", 1, ci.gate("pr-3", [*FAILING[:9], "new"], "--base", "main"))
        yield exits("a reworded question", 1, ci.gate("pr-4", FAILING, "--base", "main", suite=SUITE.replace("any(p.old", "all(p.old")))
        yield exits("eight runs of a night's ten", 3, ci.gate("pr-5", PASSING[:8], "--base", "main"))
        yield exits("the same, declared", 0, ci.gate("pr-6", PASSING[:8], "--base", "main", "--runs", 8))
        yield exits("a short night", 3, ci.gate("night-3", PASSING, "--line", "main", "--runs", 11))
        for batch in "night-1", "night-2":
            yield f"{batch} is deleted", soon(lambda: cluster.send(0, "DELETE", f"/v1/batches/{batch}")[0] == 200, 60), ""
        yield exits("neither that nor a deletion changes what is old", 0, ci.gate("night-4", FAILING, "--line", "main"))
        yield exits("a clean night", 0, ci.gate("night-5", PASSING * 4, "--line", "main"))
        yield exits("a failure that is back", 1, ci.gate("night-6", FAILING * 4, "--line", "main"))
        yield exits("a pull request of a declared size", 0, ci.gate("pr-7", PASSING, "--base", "main", "--runs", 10))
        always = bench.file("[always]\nquery = 'possibly true'\n", ".toml")
        ci.call("recheck", "pr-7", "--suite", always, "--wait")
        yield exits("a later check of a batch is no part of its standing", 0, ci.gate_again("pr-7"))
        ci.call("submit", "--batch", "pr-7", "--suite", always, "--wait", "--fail-on-new")
        yield exits("once it is gated, it counts in that batch", 1, ci.gate_again("pr-7"))
        yield exits("but not in one that shares its runs", 0, ci.gate_again("pr-6"))


@tries(128)
def stopping_early(bench: Bench) -> Cases:
    with Cluster(bench, 1) as cluster:
        ci = Pipeline(bench, cluster)
        yield exits("new failures", 1, ci.gate("first", FAILING, "--line", "main"))
        yield exits("a stop for old ones", 3, ci.gate("stopped", FAILING, "--base", "main", "--max-failures", 2))
        ci.kill_all()
        ci.start_all()
        yield exits("it stays short, though all its runs are sent again", 3, ci.gate("stopped", FAILING, "--base", "main"))
        yield exits("fewer failures stop nothing", 0, ci.gate("whole", FAILING, "--base", "main", "--max-failures", 6))


@tries(129)
def folders_of_runs(bench: Bench) -> Cases:
    """Each host passes by itself, and the two together would fail."""
    lease, two_leases = [{"set": {"lease": True}}, {"end": 1}], "[two]\nquery = 'possibly count(p.lease for p in procs) > 1'\n"
    with Cluster(bench, 1) as cluster:
        ci = Pipeline(bench, cluster)
        for number, logs in enumerate([("east/a", "west/b"), ("host-a/app", "host-b/app"), ("node1/app", "node2/app"), ("east/app", "west/app")]):
            code = ci.submit(f"hosts-{number}", bench.run({log + ".jsonl": lease for log in logs}), suite=two_leases).returncode
            yield f"{logs} do not pass one by one", code in (1, 2), code
        night = ci.runs(PASSING[:3])
        (night.parent / "latest").symlink_to("seed-2")
        (night.parent / "seed-1.tar").write_bytes(tar_of(run_files(1, "")))
        yield exits("a link and a tar make no fourth run", 3, ci.submit("four", night, "--fail-on-new", "--runs", 4).returncode)
        yield exits("the three are whole", 0, ci.submit("three", night, "--fail-on-new", "--runs", 3).returncode)


@tries(58, 126, 130, 131)
def across_nights(bench: Bench) -> Cases:
    """The runs that pass have expired by the time that they are read."""
    nights = {"before": ["old", "old", "", "old"], "after": ["", "old", "new"]}
    with Cluster(bench, 1) as cluster:
        ci = Pipeline(bench, cluster)
        reports = [json.loads(line) for batch, symptoms in nights.items() for line in ci.submit(batch, ci.runs(symptoms), "--json").stdout.splitlines()]
        commands = sorted(shlex.split(report["reproduce"]) for report in reports if "reproduce" in report)
        yield "each failure has its command, quoted", commands == [["sim", "--seed", seed, "--note", NOTE] for seed in "01123"], commands
        # Only now, since a run is spared if its time is up before its check ends.
        cluster.kill(0)
        cluster.nodes[0]["command"].append("--retention-passed=1s")
        cluster.start(0, bench.path())
        yield "the node is back", cluster.is_ready(), ""
        yield "only the runs that pass go early", soon(lambda: cluster.send(0, "GET", "/v1/runs")[1].get("count") == 4, 120), cluster.send(0, "GET", "/v1/runs")
        rows = [json.loads(line) for line in ci.call("export", *nights, "--json").stdout.splitlines()]
        saw = sorted((row["batch"], int(json.loads(row["tags"])["seed"]), row["question"], row["outcome"]) for row in rows if row["run"] != "(all)")
        true = [(batch, seed, name, "failed" if name == it else "passed") for batch in nights for seed, it in enumerate(nights[batch]) for name in QUESTIONS]
        yield "an export has each verdict once", saw == sorted(true), saw
        compared = ci.call("compare", *nights).stdout
        yield "a seed that is missing is not fixed", [line.strip() for line in compared.splitlines() if "fixed" in line] == ["fixed (1): seed=0"], compared
        never = bench.file("[never]\nquery = 'possibly false'\n", ".toml")
        yield exits("an expired run is unchecked for a new suite", 3, ci.call("recheck", "after", "--suite", never, "--wait").returncode)
        yield exits("a name that matches nothing", 2, ci.call("recheck", "aftre", "--suite", never, "--wait").returncode)

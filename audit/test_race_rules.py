"""Each rule of the races passes a small made-up record, and fails on a doctored copy of it."""
import copy
import itertools
import random
import unittest

from race_rules import RULES, RaceRules
from race_nights import DESCRIPTION, REJECTED
from race_samples import CORE, FIXED, QUESTIONS, TEXTS, make_events, state_at, toml, truth_of

DEFAULTS = {"upload": dict(sample="s0", suite=None, batch=None, tag=None, tar="A"), "report": dict(suite="quick", proofs=False)}


def sample(k):
    """What a local check would say of a sound run."""
    logs = make_events(random.Random(k), k)
    truth, cuts = truth_of(logs), list(itertools.product(*(range(len(logs[name]) + 1) for name in CORE)))

    def verdict(name):
        true, value = truth[name], QUESTIONS[name][2]
        said = dict(name=name, certified="confirmed in full", **({"status": true} if isinstance(true, str) else {"status": "measured", "value": true}))
        if said["status"] in ("held", "measured"):
            cut = next(cut for cut in cuts if (state := state_at(logs, cut)) and value(*state) == said.get("value", True))
            said["witness"] = {"cut": {**dict.fromkeys(logs, 0), **dict(zip(CORE, cut))}}
        return said

    report = {"events": sum(map(len, logs.values())), "verdicts": [verdict(name) for name in FIXED["quick"]]}
    return {"logs": logs, "truth": truth, "reports": {"quick": report}}


def step(op, status=None, **facts):
    return op, status, facts


def record(steps):
    """The steps happen one after another. A step's `call` says that it repeats an earlier one."""
    entries = []
    for n, (op, status, facts) in enumerate(steps):
        entry = {"op": op, "n": n, "call": n, "run": "r", "sent": True, "start": 10 * n, "end": 10 * n + 1, "status": status, **DEFAULTS.get(op, {})}
        entries.append({**entry, "Content-Type": "application/problem+json", "Retry-After": "1", "Location": "/x", **facts})
    return entries


def cases(facts):
    """The rule, the steps before, a right last step, and a wrong one."""
    def described(tar="A", pinned=False, batches=(), tags=()):
        return step("describe", 200, reply=dict(sha256=tar, pinned=pinned, batches=batches, tags=dict.fromkeys(tags, "1")))

    def report(sample="s0", suite="quick", change=lambda verdicts: None, status=None, **more):
        reply = dict(copy.deepcopy(facts[sample]["reports"][suite]), run="r")
        change(reply["verdicts"])
        reply["verdicts"] = [{"name": verdict["name"], "status": status} if status else verdict for verdict in reply["verdicts"]]
        return step("report", 200, suite=suite, reply=reply, **more)

    def suite(op, status, text, version):
        return step(op, status, suite="e", text=text, reply={"suite": f"e@v{version}", "version": version})

    def asked(run, version):
        return step("upload", 201, run=run, suite="e", batch="b", reply={"report": f"/v1/runs/{run}/checks/e@v{version}"})

    def summary(count):
        query = {"name": "high", "counts": {"running": count}, "runs": {"running": ["r"]}}
        return step("summary", 200, batch="b", suite="quick", reply={"runs": 1, "unchecked": [], "queries": [query]})

    made, missing, deleted = step("upload", 201, suite="quick", batch="b", tag="k"), step("describe", 404), step("delete", 204)
    there, batch_deleted = described(batches=["b"], tags=["k"]), step("delete_batch", 200, run=None, batch="b")
    cancelled, edited = step("cancel", 204, suite="quick"), [suite("edit", 201, "t0", 1), suite("edit", 201, "t1", 2)]
    rejected = step("upload", 422, sample="causal_cycle", reply=facts["causal_cycle"]["reports"]["quick"])
    flipped = {"held": "never_held", "never_held": "held"}
    return [
        ("an acknowledged run stays", [made], there, missing),
        ("a deleted run stays deleted", [made, deleted], missing, there),
        ("a name has one set of logs", [made], step("upload", 409, sample="s1", tar="B"), step("upload", 200, sample="s1", tar="B")),
        ("the tar is the one that made the run", [made], step("logs", 200, body="A"), step("logs", 200, body="other")),
        ("a pin or another batch keeps a run", [made, step("pin", 204), batch_deleted], described(pinned=True, batches=["b"], tags=["k"]), missing),
        ("pins and batches are as last acknowledged", [made], there, described(tags=["k"])),
        ("tags are kept", [made], there, described(batches=["b"])),
        ("an acknowledged job stays", [made], report(status="running"), step("report", 404)),
        ("a final verdict stays", [made, report()], report(), report(status="running")),
        ("a final verdict stays", [made, report(), batch_deleted], step("report", 404), None),
        ("a final verdict stays", [made, step("pin", 204), report(), step("unpin", 204), step("pin", 204, start=40, end=52), batch_deleted],
         [report(), step("logs", 200, body="A")], [step("report", 404), step("logs", 200, body="A")]),
        ("only DELETE cancels, and only asking resumes", [made], report(status="running"), report(status="cancelled")),
        ("only DELETE cancels, and only asking resumes", [made, cancelled], report(status="cancelled"), report(status="running")),
        ("a bare name means the last edit", edited, step("get_suite", 200, suite="e", body=toml(TEXTS["t1"])), step("get_suite", 200, suite="e", body=toml(TEXTS["t0"]))),
        ("a version never changes", edited, step("get_suite", 200, suite="e@v1", body=toml(TEXTS["t0"])), step("get_suite", 404, suite="e@v1")),
        ("a batch keeps its version", [edited[0], asked("r1", 1), edited[1]], asked("r2", 1), asked("r2", 2)),
        ("a late call destroys no run", [step("delete", 0), step("delete", 204, call=0), made], there, missing),
        ("a late call undoes nothing", [step("upload", 0), deleted, missing], missing, described()),
        ("a late call undoes nothing", [made, step("cancel", 0, suite="quick"), step("cancel", 204, suite="quick", call=1), step("check", 202, suite="quick")],
         report(status="running"), report(status="cancelled")),
        ("a late call undoes nothing", [made, there, deleted], step("upload", 503, tar="B", start=5, arrived=6, released=25), step("upload", 201, tar="B", start=5, arrived=6, released=25)),
        ("a rebuild brings all back", [made, step("rebuild", lost=True, exit=0)], there, missing),
        ("a rebuild of a healthy cluster changes nothing", [made, deleted, step("rebuild", lost=False, exit=0)], missing, there),
        ("verdicts are true", [made], report(), report(change=lambda it: it[0].update(status=flipped[it[0]["status"]]))),
        ("verdicts are true", [made], report(), report(change=lambda it: it[2].update(value=it[2]["value"] - 1))),
        ("witnesses are true", [made], report(), report(change=lambda it: it[2]["witness"]["cut"].update(c0=0, c1=0, c2=0, c3=0))),
        ("verdicts are certified", [made], report(), report(change=lambda it: it[0].pop("certified"))),
        ("reports equal the local ones", [made], report(), report(change=lambda it: it[0].update(method="guess"))),
        ("a name has one set of logs", [made], report(), report("s1")),
        ("nothing fails or raises an alarm", [made], report(), report(status="failed")),
        ("nothing fails or raises an alarm", [], step("cluster", 200, reply={"alarms": []}), step("cluster", 200, reply={"alarms": ["two results"]})),
        ("broken logs are rejected, and only those", [], rejected, step("upload", 201, sample="causal_cycle")),
        ("broken logs are rejected, and only those", [], rejected, step("upload", 422, reply=rejected[2]["reply"])),
        ("summaries add up", [made], summary(1), summary(2)),
        ("replies follow the contract", [], step("describe", 503), step("describe", 500)),
        ("every job ends", [made], report(last=True), report(status="running", last=True)),
        ("two copies are synced", [], step("census", wanted=2, when="", short=[]), step("census", wanted=2, when="", short=["r"])),
        ("three copies come back", [], step("census", wanted=3, when="", short=[]), step("census", wanted=3, when="", short=["r"])),
        ("under_replicated returns to 0", [], step("health", under_replicated=0), step("health", under_replicated=3)),
        ("one failure stops nothing", [], step("progress", why="", done=True), step("progress", why="", done=False)),
        ("a graceful stop takes 30 s at most", [], step("graceful_stop", machine="m"), step("graceful_stop", machine="m", end=31)),
        ("nodes come back", [], step("fault"), step("stuck")),
    ]


def night_cases():
    def uploaded(run, symptom, batch="b"):
        return step("night_upload", 422 if symptom == REJECTED else 201, run=run, suite="s", batch=batch, symptom=symptom)

    def report(run, status, suite="s", description=DESCRIPTION):
        return step("night_report", 200, run=run, suite=suite, reply={"verdicts": [dict(name="lost", status=status, description=description)]})

    def view(kind, **reply):
        return step("night_view", 200, batch="b", suite="s", view=kind, reply=reply)

    def summary(word, rejected=()):
        return view("summary", finished=1, rejected=[{"run": run} for run in rejected], queries=[{"name": "lost", "runs": {word: ["r"]}}])

    def counts(kind, failed=0, passed=0, doubtful=0):
        return view(kind, failed=failed, passed=passed, doubtful=doubtful, running=0)

    def gate(code, batch="b"):
        return step("gate", command="digest", batch=batch, exit=code, recorded=True)

    def triage(op, note, status=204, **more):
        return step(op, status, suite="s", issue="i", question="lost", note=note, **more)

    def issues(note=None, merged=None):
        issue = dict(id="j", muted=False, merged=[{"id": "i", "note": merged}]) if merged else dict(id="i", muted=bool(note), note=note)
        return step("issues", 200, suite="s", reply={"ungrouped": 0, "issues": [issue]})

    failed, passed = [uploaded("r", "lost"), report("r", "held")], [uploaded("r", None), report("r", "never_held")]
    first, rejected = [uploaded("old", "lost", "a"), report("old", "held")], uploaded("bad", REJECTED)
    known = [*first, gate(1, "a"), *failed]
    agree, gated = "digests and summaries agree with the reports", "a gate fails on what is new or rejected"
    return [
        ("verdicts are true", failed[:1], report("r", "held"), report("r", "never_held")),
        ("texts come back as they were sent", failed[:1], report("r", "held"), report("r", "held", description=DESCRIPTION[:-1] + "?")),
        ("broken logs are rejected, and only those", [], rejected, ("night_upload", 201, rejected[2])),
        (agree, failed, summary("held"), summary("never_held")),
        (agree, [*failed, rejected], summary("held", ["bad"]), summary("held")),
        (agree, failed, counts("digest", failed=1), counts("digest", passed=1)),
        (agree, [*passed, rejected], counts("results", passed=1, doubtful=1), counts("results", passed=1)),
        (gated, failed, gate(1), gate(0)),
        (gated, known, gate(0), gate(1)),
        (gated, [*first, *failed], gate(1), gate(0)),
        (gated, [*first, uploaded("more", None, "a"), report("more", "never_held"), gate(1, "a"), *failed], gate(3), gate(0)),
        (gated, [*known, rejected], gate(2), gate(0)),
        (gated, [*known, report("r", "held", "other")], gate(1), gate(0)),
        (gated, [*failed, triage("mute", "n")], gate(0), gate(1)),
        ("mutes and merges are as last acknowledged", [triage("mute", "n")], issues("n"), issues()),
        ("mutes and merges are as last acknowledged", [triage("merge", "n")], issues(merged="n"), issues()),
        ("mutes and merges are as last acknowledged", [], issues(), issues("forged")),
        ("a late call undoes nothing", [triage("mute", "n", 0), triage("mute", "n", call=0), triage("mute", None)], issues(), issues("n")),
    ]


def undated_cases():
    def dated(removal):
        return removal[0], removal[1], dict(removal[2], dated_after_428=True)

    rule, made, pinned = "only what removes or replaces gets 428", step("upload", 201, batch="b"), step("pin", 204)
    deleted, batch_deleted, unpinned = step("delete", 204), step("delete_batch", 200, run=None, batch="b"), step("unpin", 204)
    cases = [
        (rule, [made, unpinned, pinned, deleted, made], unpinned, dated(unpinned)),
        (rule, [made, deleted, step("upload", 0)], dated(deleted), None),
        (rule, [], made, dated(made)),
        (rule, [made], pinned, dated(pinned)),
    ]
    for there, removed, back in ([made], deleted, made), ([made], batch_deleted, made), ([made, pinned], unpinned, pinned):
        unanswered = step(removed[0], 0, **removed[2])
        cases += [(rule, there + since, removed, dated(removed)) for since in ([removed], [removed, back, dated(removed)])]
        cases += [(rule, there + since, dated(removed), None) for since in ([], [unanswered], [removed, back], [unanswered, back])]
    return cases


def operator_cases():
    def drains(*nodes, may_go=False):
        return step("drains", 200, reply={"nodes": dict.fromkeys(nodes, 0), "may_go": may_go})

    def census(rule):
        return rule, [], *(step("census", rule=rule, wanted=1, when="", short=short) for short in ([], ["r"]))

    def ends(rule, op):
        return rule, [], *(step(op, rule=rule, why="", done=done) for done in (True, False))

    drain = step("drain", 202, nodes=["m"])
    return [
        ("a drain is as last acknowledged", [drain], drains("m", may_go=True), drains()),
        ("a late call undoes nothing", [step("undrain", 0, nodes=[]), step("undrain", 204, nodes=[], call=0), drain], drains("m"), drains()),
        ("drained nodes may be destroyed", [], drains(), drains(may_go=True)),
        ends("drained nodes may be destroyed", "drained"),
        ends("a flood stops nothing", "progress"),
        ends("a long check ends among small ones", "long_check"),
        census("drained nodes may be destroyed"),
        census("a run outlives any one machine"),
        census("one node's flags lower nothing"),
        ("a call that is repeated is answered in time", [step("describe", 503)], step("describe", 404, call=0), step("describe", 404, call=0, end=121)),
        ("no node exits by itself", [], step("fault"), step("exit", machine="m", code=4)),
    ]


class RulesTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.facts = {"s0": sample(0), "s1": sample(1), "causal_cycle": {"reports": {"quick": {"rejected": [{"code": "causal_cycle"}]}}}}
        cls.cases = cases(cls.facts) + night_cases() + undated_cases() + operator_cases()

    def broken(self, before, last):
        steps = itertools.chain(before, last if isinstance(last, list) else [last])
        return {finding.rule for finding in RaceRules(record(steps), self.facts).findings}

    def test_a_sound_record_breaks_no_rule(self):
        for number, (rule, before, right, _) in enumerate(self.cases):
            with self.subTest(rule, number=number):
                self.assertEqual(set(), self.broken(before, right))

    def test_a_doctored_record_breaks_its_rule(self):
        for number, (rule, before, _, wrong) in enumerate(self.cases):
            if wrong:
                with self.subTest(rule, number=number):
                    self.assertIn(rule, self.broken(before, wrong))

    def test_every_rule_has_a_doctored_record(self):
        self.assertEqual(set(RULES), {rule for rule, _, _, wrong in self.cases if wrong})

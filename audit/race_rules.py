"""The rules for a record whose clients race on a few names.

Most rules are about a *register*: one small fact of one name, such as its logs, its pin and batches, or the state of one question.
A reply is a *sight*: the register was in one of some states at some instant of the call. A call that changes things is a *move*: it may
happen any number of times from its start until the call, or its repetition at another node, is answered. If one sight ended before another
began, the moves in that stretch must be able to lead from the first to the second. Every linearizable history passes, and many others do.
"""
import bisect
import collections
import functools
import itertools
import math

import flaws
import undated
from race_clients import answered, version_of
from race_nights import DESCRIPTION, REJECTED
from race_samples import BROKEN, CORE, FIXED, LONG, QUESTIONS, SOUND, TEXTS, state_at, toml

# Each rule, and the promises that it tries.
RULES = {
    "an acknowledged run stays": [2, 8, 9, 49, 52, 83],
    "a deleted run stays deleted": [8, 53],
    "only what removes or replaces gets 428": [53],
    "a name has one set of logs": [8, 50],
    "the tar is the one that made the run": [51],
    "a pin or another batch keeps a run": [9, 56, 57],
    "pins and batches are as last acknowledged": [49, 56, 57, 61],
    "tags are kept": [49, 56],
    "an acknowledged job stays": [6, 49, 52, 62, 65],
    "a final verdict stays": [5, 9, 52, 66],
    "only DELETE cancels, and only asking resumes": [6, 67],
    "a bare name means the last edit": [59],
    "a version never changes": [59],
    "a batch keeps its version": [60],
    "a late call destroys no run": [8, 9, 54],
    "a late call undoes nothing": [54, 110],
    "a rebuild brings all back": [84, 99, 105, 106],
    "a rebuild of a healthy cluster changes nothing": [85, 106],
    "verdicts are true": [4, 8, 33],
    "witnesses are true": [3],
    "verdicts are certified": [26],
    "reports equal the local ones": [5, 15, 24, 69],
    "nothing fails or raises an alarm": [36, 66],
    "broken logs are rejected, and only those": [7, 13],
    "summaries add up": [61],
    "replies follow the contract": [55],
    "every job ends": [6, 65, 69, 81, 120],
    "two copies are synced": [1, 2, 49],
    "three copies come back": [76],
    "under_replicated returns to 0": [88, 102],
    "one failure stops nothing": [75, 81],
    "a graceful stop takes 30 s at most": [87],
    "nodes come back": [80, 100],
    "a call that is repeated is answered in time": [55, 75],
    "no node exits by itself": [74],
    "a flood stops nothing": [74],
    "a long check ends among small ones": [6, 72, 120],
    "a run outlives any one machine": [2],
    "one node's flags lower nothing": [1, 58],
    "a drain is as last acknowledged": [86],
    "drained nodes may be destroyed": [86],
    "mutes and merges are as last acknowledged": [9, 63],
    "digests and summaries agree with the reports": [52, 61],
    "a gate fails on what is new or rejected": [43, 113],
    "texts come back as they were sent": [24],
}
ANSWERS = {
    "upload": {200, 201, 404, 409, 422}, "put_suite": {200, 201, 409}, "edit": {200, 201}, "draft": {200, 201}, "delete": {204}, "delete_suite": {204},
    "delete_batch": {200}, "list": {200}, "cluster": {200}, "check": {202, 404}, "check_batch": {202, 404},
    **dict.fromkeys(["pin", "unpin", "cancel", "cancel_query", "cancel_batch"], {204, 404}),
    **dict.fromkeys(["describe", "logs", "report", "ask", "verdict", "members", "summary", "get_suite"], {200, 404}),
    "night_suite": {200, 201}, "night_upload": {200, 201, 422}, "drain": {202},
    **dict.fromkeys(["mute", "merge", "undrain"], {204}),
    **dict.fromkeys(["night_report", "night_view", "issues", "drains"], {200}),
}
OK, GONE, NEVER = (200, 201, 202, 204), frozenset([None]), math.inf
OPEN, CANCELLED, FINAL = "running", "cancelled", "final"
LOOK_BACK, SHORT_SECONDS, LATE_SECONDS, ANSWER_SECONDS = 40, 5, 60, 120

Finding = collections.namedtuple("Finding", "rule sentence entries")
Sight = collections.namedtuple("Sight", "end start states entry")
# `step` maps a state to the next. A held upload may not start from `unless` if it is known that it did not find that on arrival.
Move = collections.namedtuple("Move", "start over step entry unless")


class RaceRules:
    def __init__(self, entries, samples):
        self.entries, self.samples = entries, samples
        self.gates = [entry for entry in entries if entry["op"] == "gate"]
        self.calls = [entry for entry in entries if entry["op"] in ANSWERS and entry["sent"]]
        self.findings, self.tried = [], collections.Counter()
        self.sights, self.moves = collections.defaultdict(list), collections.defaultdict(list)
        self.rebuilds = [entry for entry in entries if entry["op"] == "rebuild"]
        self._survey()
        for call in self.calls:
            self._contract(call)
            getattr(self, "_" + call["op"])(call, call["status"], call.get("reply", {}))
        for flaw, call in undated.refusals(self.calls, self._over):
            self.forbid("only what removes or replaces gets 428", flaw, call)
        self._lifetimes()
        self._blamed = set()
        for key in sorted(self.sights, key=lambda key: key[0] != "logs"):
            self._register(key)
        self._facts()
        self._waits()

    def test(self, rule, holds, sentence, *entries):
        self.tried[rule] += 1
        if not holds:
            self.findings.append(Finding(rule, sentence, entries))

    def forbid(self, rule, flaw, entry):
        self.test(rule, not flaw, flaw, entry)

    def _survey(self):
        self.answered_at = {call["call"]: call["end"] for call in self.calls if answered(call)}
        self.uploads, self.members, self.deletions = (collections.defaultdict(kind) for kind in (list, set, list))
        self.batches, self.tags = collections.defaultdict(set), collections.defaultdict(set)
        self.version_texts, self.ack_in_batch = {}, {}
        for call in self.calls:
            op, run = call["op"], call.get("run")
            if op == "upload":
                self.uploads[run].append(call)
                self.tags[run] |= {call["tag"]} - {None}
                if call["batch"]:
                    self.members[call["batch"]].add(run)
                    self.batches[run].add(call["batch"])
                    if call["status"] in OK:
                        self.ack_in_batch.setdefault((run, call["batch"]), call["end"])
            if op in ("delete", "delete_batch"):
                self.deletions[op, run or call["batch"]].append(call)
            if op in ("put_suite", "edit", "draft") and call["status"] in OK:
                self.version_texts.setdefault(self._version(call), call["text"])
        self._survey_nights()
        self.tars = collections.Counter((call["run"], call["tar"]) for calls in self.uploads.values() for call in calls)
        self.sample_of = {call["tar"]: call["sample"] for calls in self.uploads.values() for call in calls}

    def _survey_nights(self):
        self.nights, self.symptoms, self.decided, self.triaged = collections.defaultdict(list), {}, collections.defaultdict(dict), collections.defaultdict(set)
        for call in self.calls:
            if call["op"] == "night_upload":
                self.nights[call["batch"]].append(call)
                self.symptoms[call["run"]] = call["symptom"]
            elif call["op"] == "night_report" and call["status"] == 200 and all(it["status"] != OPEN for it in call["reply"]["verdicts"]):
                self.decided[call["run"]].setdefault(call["suite"], call)
            elif call["op"] in ("mute", "merge"):
                self.triaged[call["suite"]].add((call["issue"], call["op"]))

    @staticmethod
    def _version(call):
        name = call["reply"]["suite"]
        return name if "@" in name else f"{name}@v{call['reply']['version']}"

    def _over(self, call):
        """An upload that nobody repeats may take effect at any time, until its name or its batch has been deleted."""
        if answered(call) or call["call"] in self.answered_at:
            return call["end"] if answered(call) else self.answered_at[call["call"]]
        later = self.deletions["delete", call.get("run")] + self.deletions["delete_batch", call.get("batch")] if call["op"] == "upload" else ()
        return min((it["end"] for it in later if it["status"] in OK and it["start"] > call["end"]), default=NEVER)

    def saw(self, key, states, call):
        self.sights[key].append(Sight(call["end"], call["start"], frozenset(states), call))

    def may(self, key, step, call, unless=()):
        self.moves[key].append(Move(call["start"], self._over(call), step, call, unless))

    # What is kept of a run is whether it is pinned, and its batches.

    @functools.cache
    def _keeps(self, run):
        batches = sorted(self.batches[run])
        return [(pinned, frozenset(some)) for pinned in (False, True) for n in range(len(batches) + 1) for some in itertools.combinations(batches, n)]

    def _saw_run(self, run, exists, call):
        self.saw(("logs", run), SOUND + LONG if exists else GONE, call)
        self.saw(("keep", run), self._keeps(run) if exists else GONE, call)
        if not exists:
            self.saw(("tar", run), GONE, call)

    def _saw_tar(self, run, tar, call):
        self.saw(("tar", run), [tar], call)
        if tar in self.sample_of:
            self.saw(("logs", run), [self.sample_of[tar]], call)

    def _saw_member(self, run, batch, inside, call):
        self.saw(("keep", run), [it for it in self._keeps(run) + [None] if inside == bool(it and batch in it[1])], call)

    def _questions(self, job):
        if job.startswith("?"):
            return [job[1:].partition("#")[0]]
        if job in LONG:
            return [verdict["name"] for verdict in self.samples[job]["reports"][job]["verdicts"]]
        return FIXED.get(job, ["*"])

    def _saw_job(self, run, job, states, call):
        for question in self._questions(job):
            self.saw(("job", run, job, question), states, call)

    def _asks(self, run, job, call, acknowledged):
        self.may(("job", run, job), lambda state: OPEN if state in (None, CANCELLED) else state, call, [CANCELLED])
        if acknowledged:
            self._saw_job(run, job, [OPEN, FINAL], call)

    def _cancels(self, run, job, call):
        self.may(("job", run, job), lambda state: CANCELLED if state == OPEN else state, call)

    def _upload(self, call, status, reply):
        run, sample, suite, batch, tag = (call[key] for key in ("run", "sample", "suite", "batch", "tag"))
        rule = "broken logs are rejected, and only those"
        if status == 422 or sample in BROKEN and status in OK:
            local = self.samples[sample]["reports"].get("quick", {}).get("rejected")
            self.forbid(rule, flaws.of_rejection(call, sample, [local]), call)
        if status == 409:
            self.saw(("logs", run), set(SOUND + LONG) - {sample}, call)
        if status == 404:
            self.saw(("suite", suite), GONE, call)
            if batch:
                self.saw(("binding", batch, suite), GONE, call)
        if sample in BROKEN:
            return
        joined = frozenset([batch]) - GONE
        self.may(("logs", run), lambda state: state or sample, call, GONE)
        self.may(("tar", run), lambda state: state or call["tar"], call, GONE)
        self.may(("keep", run), lambda state: (state[0], state[1] | joined) if state else (False, joined), call, GONE)
        if tag:
            self.may(("tag", run, tag), lambda state: True, call)
        if suite in FIXED or suite in LONG:
            self._asks(run, suite, call, status in OK)
        if status not in OK:
            return
        self.saw(("logs", run), [sample], call)
        self.saw(("keep", run), [it for it in self._keeps(run) if joined <= it[1]], call)
        if tag:
            self.saw(("tag", run, tag), [True], call)
        if status == 201:
            self.saw(("logs", run), GONE, call)
            self.saw(("tar", run), [call["tar"]], call)
        if suite and suite not in FIXED and suite not in LONG:
            version = version_of(call)
            self._asks(run, version, call, True)
            if batch:
                self.moves["binding", batch, suite].append(Move(-NEVER, NEVER, lambda state: state or version, call, ()))
                self.saw(("binding", batch, suite), [version], call)
            elif version in self.version_texts:
                self.saw(("suite", suite), [self.version_texts[version]], call)

    def _delete(self, call, status, reply):
        self.may(("removal", call["run"]), lambda state: None, call)
        self.may(("keep", call["run"]), lambda state: None, call)
        if status == 204:
            self._saw_run(call["run"], False, call)
            self._saw_nothing_of(call["run"], call)

    def _saw_nothing_of(self, run, call):
        for tag in self.tags[run]:
            self.saw(("tag", run, tag), GONE, call)
        self.sights["nothing", run].append(Sight(call["end"], call["start"], GONE, call))

    def _delete_batch(self, call, status, reply):
        batch = call["batch"]

        def step(state):
            if not state or batch not in state[1]:
                return state
            return (state[0], state[1] - {batch}) if len(state[1]) > 1 else state if state[0] else None

        for run in self.members[batch]:
            self.may(("removal", run), lambda state: None, call)
            self.may(("keep", run), step, call)
            if status == 200:
                self.saw(("keep", run), [it for it in self._keeps(run) + [None] if step(it) == it], call)

    def _pin(self, call, status, reply):
        run, pinned = call["run"], call["op"] == "pin"
        self.may(("keep", run), lambda state: state and (pinned, state[1]), call)
        if status == 204:
            self.saw(("keep", run), [it for it in self._keeps(run) if it[0] == pinned], call)
        if status in (204, 404):
            self._saw_run(run, status == 204, call)

    _unpin = _pin

    def _describe(self, call, status, reply):
        run = call["run"]
        if status == 404:
            self._saw_run(run, False, call)
            self._saw_nothing_of(run, call)
        elif status == 200:
            self._saw_tar(run, reply["sha256"], call)
            self.saw(("keep", run), [(reply["pinned"], frozenset(reply["batches"]))], call)
            for tag in self.tags[run] | reply["tags"].keys():
                self.saw(("tag", run, tag), [tag in reply["tags"] or None], call)

    def _logs(self, call, status, reply):
        if status == 404:
            self._saw_run(call["run"], False, call)
        elif status == 200:
            self._saw_tar(call["run"], call.get("body", "nothing"), call)

    def _list(self, call, status, reply):
        for run in {run for run in self.uploads if run.startswith(call["prefix"])} | set(reply["runs"]) if status == 200 else ():
            self._saw_run(run, run in reply["runs"], call)

    def _members(self, call, status, reply):
        for run in self.members[call["batch"]] | set(reply.get("runs", ())) if status in (200, 404) else ():
            self._saw_member(run, call["batch"], run in reply.get("runs", ()), call)

    def _check(self, call, status, reply):
        self._asks(call["run"], call["suite"], call, status == 202)
        if status in (202, 404):
            self._saw_run(call["run"], status == 202, call)

    def _check_batch(self, call, status, reply):
        batch = call["batch"]
        for run in self.members[batch]:
            stays = not self.deletions["delete", run] and not any(self.deletions["delete_batch", it] for it in self.batches[run])
            self._asks(run, call["suite"], call, status == 202 and stays and self.ack_in_batch.get((run, batch), NEVER) < call["start"])
            if status == 404:
                self._saw_member(run, batch, False, call)

    def _cancel(self, call, status, reply):
        job = call.get("suite") or "?" + call["query"]
        self._cancels(call["run"], job, call)
        if status in (204, 404):
            self._saw_job(call["run"], job, [None, CANCELLED, FINAL] if status == 204 else GONE, call)

    _cancel_query = _cancel

    def _cancel_batch(self, call, status, reply):
        for run in self.members[call["batch"]]:
            self._cancels(run, call["suite"], call)

    def _saw_status(self, run, job, question, status, call):
        self.test("nothing fails or raises an alarm", status != "failed", f"{question} of {run} has failed", call)
        if status != "failed":
            self.saw(("job", run, job, question if self._questions(job) != ["*"] else "*"), [status if status in (OPEN, CANCELLED) else FINAL], call)
        return status not in (OPEN, CANCELLED, "failed")

    def _report(self, call, status, reply):
        run, job = call["run"], call["suite"]
        if status == 404:
            self._saw_job(run, job, GONE, call)
        self._ended(call, job, reply.get("verdicts", ()))
        if status != 200:
            return
        names, rule = [verdict["name"] for verdict in reply["verdicts"]], "reports equal the local ones"
        text = job if job in FIXED or job in LONG else next((text for text, questions in TEXTS.items() if questions == names), None)
        if text != job:
            self.saw(("version", job), [text or "another text"], call)
        sample = next((name for name, it in self.samples.items() if it["reports"].get(text, {}).get("events") == reply["events"]), None)
        self.test(rule, sample, f"the report of {run} is of no logs and suite that were sent", call)
        if sample:
            self.saw(("logs", run), [sample], call)
            local = self.samples[sample]["reports"][text + "+proofs" * call["proofs"]]
            self.test(rule, names == [verdict["name"] for verdict in local["verdicts"]], f"the report of {run} has other questions", call)
            whole = all(verdict["status"] not in (OPEN, CANCELLED, "failed") for verdict in reply["verdicts"])
            for verdict, wanted in zip(reply["verdicts"], local["verdicts"]):
                # A suite of unknown text has one register for all its questions.
                if (whole or text == job) and self._saw_status(run, job, verdict["name"], verdict["status"], call) and (whole or not call["proofs"]):
                    self._hold_against(sample, verdict, wanted, call)
            if whole:
                self.test(rule, dict(reply, verdicts=0) == dict(local, verdicts=0, run=run), f"the head of {run}'s report differs", call)

    def _ended(self, call, job, verdicts):
        if "last" in call:
            late = call["last"] and job != "endless" and any(verdict.get("status") == OPEN for verdict in verdicts)
            self.test("every job ends", not late, f"{job} of {call['run']} is still running, long after the last fault", call)

    def _hold_against(self, sample, verdict, wanted, call):
        name, status, facts = wanted["name"], verdict["status"], self.samples[sample]
        said = verdict.get("value") if status == "measured" else status
        true = said == facts["truth"].get(name, wanted["status"]) or status == wanted["status"] == "incomplete" and name != "endless"
        self.test("verdicts are true", true, f"{name} of {sample} is not {said}", call)
        if name != "endless":
            self.test("reports equal the local ones", dict(verdict, name=name) == wanted, f"{name} of {sample} differs from {wanted}", call)
        if status in flaws.DECIDED:
            flaw = flaws.of_certification(verdict, searched=sample in LONG)
            self.test("verdicts are certified", not flaw, f"{name} of {sample} {flaw}", call)
        if status in ("held", "measured") and "logs" in facts:
            cut, logs, value = verdict.get("witness", {}).get("cut", {}), facts["logs"], QUESTIONS[name][2]
            state = cut.keys() == logs.keys() and all(0 <= cut[p] <= len(logs[p]) for p in logs) and state_at(logs, [cut[p] for p in CORE])
            holds = state and value and value(*state) == (verdict.get("value") if status == "measured" else True)
            self.test("witnesses are true", holds, f"the witness of {name} of {sample} is missing, inconsistent or false", call)

    def _local(self, sample, question):
        return next(verdict for suite in FIXED for verdict in self.samples[sample]["reports"][suite]["verdicts"] if verdict["name"] == question)

    def _ask(self, call, status, reply):
        self._asks(call["run"], "?" + call["query"], call, status == 200)
        if status == 404:
            self._saw_run(call["run"], False, call)
        else:
            self._verdict(call, status, reply)

    def _verdict(self, call, status, reply):
        run, job, question = call["run"], "?" + call["query"], call["query"].partition("#")[0]
        if status == 404:
            self._saw_job(run, job, GONE, call)
        self._ended(call, job, [reply])
        if status == 200 and self._saw_status(run, job, question, reply["status"], call):
            sent = [sample for sample in SOUND if any(upload["sample"] == sample for upload in self.uploads[run])] or SOUND
            fitting = [sample for sample in sent if dict(reply, name=question) == self._local(sample, question)]
            if fitting:
                self.saw(("logs", run), fitting, call)
            nearest = max(sent, key=lambda sample: sum(reply.get(key) == value for key, value in self._local(sample, question).items()))
            self._hold_against(nearest, reply, self._local(nearest, question), call)

    def _summary(self, call, status, reply):
        batch, suite = call["batch"], call["suite"]
        if status == 404:
            self._members(call, status, {})
        for query in reply["queries"] if status == 200 else ():
            listed = [run for runs in query["runs"].values() for run in runs] + reply["unchecked"]
            adds_up = len(listed) == len(set(listed)) == reply["runs"] and query["counts"] == {it: len(runs) for it, runs in query["runs"].items()}
            self.test("summaries add up", adds_up, f"the counts of {query['name']} disagree with its lists", call)
            for run in self.members[batch] | set(listed) if query is reply["queries"][0] else ():
                self._saw_member(run, batch, run in listed, call)
            for run in reply["unchecked"]:
                self.saw(("job", run, suite, query["name"]), GONE, call)
            for word, runs in query["runs"].items():
                for run in runs:
                    if self._saw_status(run, suite, query["name"], word, call):
                        fitting = [it["sample"] for it in self.uploads[run] if it["sample"] in SOUND and self._local(it["sample"], query["name"])["status"] == word]
                        self.test("verdicts are true", fitting, f"{query['name']} of {run} is not {word}", call)
                        if fitting:
                            self.saw(("logs", run), fitting, call)

    def _put_suite(self, call, status, reply):
        op, suite, text = call["op"], call["suite"], call["text"]
        self.may(("suite", suite), lambda state: text if op == "edit" else state or text, call)
        self.may(("version", suite), lambda state: state or text, call)
        if status in OK:
            self.saw(("version", self._version(call)), [text], call)
            self.saw(("suite", suite), [text] if "@draft" not in reply["suite"] else set(TEXTS) - {text}, call)
        if op == "put_suite" and status in (201, 409):
            self.saw(("suite", suite), GONE if status == 201 else set(TEXTS) - {text}, call)

    _edit = _draft = _put_suite

    def _delete_suite(self, call, status, reply):
        self.may(("suite", call["suite"]), lambda state: None, call)
        if status == 204:
            self.saw(("suite", call["suite"]), GONE, call)

    def _get_suite(self, call, status, reply):
        suite = call["suite"]
        if status in (200, 404):
            known = {toml(questions): text for text, questions in {**FIXED, **TEXTS}.items()}
            text = None if status == 404 else suite if suite in LONG else known.get(call.get("body"), "another text")
            self.saw(("version" if "@" in suite else "suite", suite), [text], call)

    def _cluster(self, call, status, reply):
        if status == 200:
            self.test("nothing fails or raises an alarm", not reply.get("alarms"), "two results of one check differed", call)

    def _night_suite(self, call, status, reply):
        pass

    def _night_upload(self, call, status, reply):
        if answered(call):
            self.test("broken logs are rejected, and only those", (status == 422) == (call["symptom"] == REJECTED), f"{call['run']} got {status}", call)

    def _night_report(self, call, status, reply):
        for verdict in reply["verdicts"] if status == 200 else ():
            name, truth = verdict["name"], "held" if verdict["name"] == self.symptoms[call["run"]] else "never_held"
            if verdict["status"] != OPEN:
                self.test("verdicts are true", verdict["status"] == truth, f"{name} of {call['run']} is not {verdict['status']}", call)
                self.test("texts come back as they were sent", verdict.get("description") == DESCRIPTION, f"the description of {name} has changed", call)

    def _night(self, batch, during):
        """The questions that failed in each of its runs' reports, by suite and run, and its rejected runs. None unless all that was settled before."""
        failures, rejected = collections.defaultdict(dict), set()
        uploads = [call for call in self.nights[batch] if call["start"] < during["end"]]
        if any(self.answered_at.get(call["call"], NEVER) > during["start"] for call in uploads):
            return None
        for call in filter(answered, uploads):
            reports = {suite: report for suite, report in self.decided[call["run"]].items() if report["end"] < during["start"]}
            if call["status"] == 422:
                rejected.add(call["run"])
            elif call["suite"] not in reports:
                return None
            for suite, report in reports.items():
                failures[suite][call["run"]] = {verdict["name"] for verdict in report["reply"]["verdicts"] if verdict["status"] == "held"}
        return failures, rejected

    def _night_view(self, call, status, reply):
        if status != 200 or not (night := self._night(call["batch"], call)):
            return
        runs, rejected = night[0][call["suite"]], night[1]
        if call["view"] == "summary":
            said = {it["name"]: [set(it["runs"].get(word, ())) for word in ("held", "never_held")] for it in reply["queries"]}
            true = {name: [{run for run in runs if (name in runs[run]) == held} for held in (True, False)] for name in set(said).union(*runs.values())}
            said, true = (said, reply["finished"], {it["run"] for it in reply["rejected"]}), (true, len(runs), rejected)
        else:
            failed = sum(map(bool, runs.values()))
            said, true = [reply[key] for key in ("failed", "passed", "doubtful", "running")], [failed, len(runs) - failed, len(rejected), 0]
        self.test("digests and summaries agree with the reports", said == true, f"the {call['view']} of {call['batch']} says {said}, and not {true}", call)

    def _gate(self, gate):
        """Exit code 4, for a cluster that does not answer, passes nothing. A suite's user makes one batch after another, and only a gated one excuses."""
        def failing(night):
            return {(suite, question) for suite, runs in night[0].items() for questions in runs.values() for question in questions}

        batch = gate["batch"]
        suite, began = (self.nights[batch][0][key] for key in ("suite", "start"))
        before = {other for other, uploads in self.nights.items() if uploads and uploads[0]["suite"] == suite and uploads[0]["start"] < began}
        gates = [other for other in self.gates if other["batch"] in before]
        earlier = [self._night(other["batch"], other) if other["exit"] in (0, 1, 2, 3) and other["recorded"] else None for other in gates]
        if gate["exit"] != 4 and (night := self._night(batch, gate)) and all(earlier):
            short = any(10 * len(night[0][suite]) < 9 * len(other[0][suite]) for other in earlier)
            mutes = [call for call in self.calls if call["op"] == "mute" and call["status"] == 204 and call["end"] < gate["start"]]
            muted = {key for key, note in {(call["suite"], call["question"]): call["note"] for call in mutes}.items() if note}
            true = 1 if failing(night).difference(muted, *map(failing, earlier)) else 2 if night[1] else 3 if short else 0
            self.test("a gate fails on what is new or rejected", gate["exit"] == true, f"{gate['command']} of {batch} exited with {gate['exit']}, and not {true}", gate)

    def _mute(self, call, status, reply):
        key = "triage", call["suite"], call["issue"], call["op"]
        self.may(key, lambda state: call["note"], call)
        if status == 204:
            self.saw(key, [call["note"]], call)

    _merge = _mute

    def _issues(self, call, status, reply):
        if status == 200 and not reply["ungrouped"]:
            notes = {(it["id"], "mute"): it.get("note") or "no note" if it["muted"] else None for it in reply["issues"]}
            notes.update({(part["id"], "merge"): part.get("note") or "no note" for it in reply["issues"] for part in it.get("merged", ())})
            for key in self.triaged[call["suite"]] | notes.keys():
                self.saw(("triage", call["suite"], *key), [notes.get(key)], call)

    def _drain(self, call, status, reply):
        """Drains don't overlap, so the list is that of the last one."""
        nodes = " ".join(sorted(call["nodes"])) or None
        self.may(("drain", "list"), lambda state: nodes, call)
        if status in OK:
            self.saw(("drain", "list"), [nodes], call)

    _undrain = _drain

    def _drains(self, call, status, reply):
        if status == 200:
            self.saw(("drain", "list"), [" ".join(sorted(reply["nodes"])) or None], call)
            self.test("drained nodes may be destroyed", reply["nodes"] or not reply["may_go"], "nodes may go, though none drains", call)

    def _contract(self, call):
        if call["status"]:
            self.forbid("replies follow the contract", flaws.of_reply(call, ANSWERS[call["op"]]), call)

    def _lifetimes(self):
        """Bytes that were sent once and seen twice show that no deletion in between took effect, unless a rebuild brought them back."""
        self.lives = collections.defaultdict(dict)
        for key, sights in self.sights.items():
            for sight in sights if key[0] == "tar" else ():
                (tar,) = sight.states
                if self.tars[key[1], tar] == 1:
                    life = tar, sum(rebuild["lost"] and rebuild["start"] < sight.end for rebuild in self.rebuilds)
                    since, until = self.lives[key[1]].get(life, (NEVER, -NEVER))
                    self.lives[key[1]][life] = min(since, sight.end), max(until, sight.start)

    def _register(self, key):
        kind, name = key[:2]
        if kind == "nothing":
            return
        moves = self.moves[key[:3] if kind == "job" else ("version", name.partition("@")[0]) if kind == "version" else key]
        moves = sorted(moves + (self.moves["removal", name] if kind in ("logs", "tar", "tag", "job") else []), key=lambda move: move.start)
        sights = self.sights[key] + (self.sights.get(("nothing", name), []) if kind == "job" else [])
        sights = [Sight(-NEVER, -NEVER, GONE, None)] + sorted(sights, key=lambda sight: sight.end)
        ends = [sight.end for sight in sights]
        short, long = ([move for move in moves if (move.over - move.start <= SHORT_SECONDS) == it] for it in (True, False))
        starts = [move.start for move in short]
        barred = {id(move.entry): move.unless for move in moves if "released" in move.entry and any(
            move.entry["arrived"] < it.start and it.end < move.entry["released"] and it.states.isdisjoint(move.unless)
            and not (kind == "job" and None in it.states) for it in sights)}
        lives = [life for life in self.lives[name].values() if life[0] < life[1]] if kind in ("keep", "tag", "job") else ()
        reported = None
        for sight in sights[1:]:
            at, rivals = bisect.bisect_left(ends, sight.start), {}
            for earlier in sights[max(0, at - LOOK_BACK) : at]:
                if reported is None or earlier.start > reported:
                    rivals[earlier.states] = max(earlier, rivals.get(earlier.states, earlier), key=lambda it: it.start)
            for earlier in sorted(rivals.values(), key=lambda it: (-it.start, it.states == GONE, len(it.states))):
                rule = self._rule(kind, earlier.states, sight.states)
                self.tried[rule] += 1
                if earlier.states & sight.states:
                    continue
                near = short[bisect.bisect_left(starts, earlier.start - SHORT_SECONDS) : bisect.bisect_right(starts, sight.end)]
                between = [move for move in near + long if move.start <= sight.end and move.over >= earlier.start]
                alive = max((until for since, until in lives if since < earlier.start and sight.end < until), default=-NEVER)
                if not self._leads(kind, earlier, sight, between, barred, alive):
                    self._blame(key, rule, earlier, sight, between, moves)
                    reported = sight.end
                    break
        for rule in ("a late call destroys no run", "a late call undoes nothing"):
            self.tried[rule] += sum(not answered(move.entry) for move in moves)

    @staticmethod
    def _leads(kind, earlier, sight, moves, barred, alive):
        reached, todo = set(earlier.states), list(earlier.states)
        while todo:
            state = todo.pop()
            following = {FINAL} if kind == "job" and state == OPEN else set()
            for move in moves:
                if state not in barred.get(id(move.entry), ()) and ((after := move.step(state)) is not None or move.over >= alive):
                    following.add(after)
            todo += following - reached
            reached |= following
        return bool(reached & sight.states)

    @staticmethod
    def _rule(kind, before, after):
        if kind == "logs":
            return "a deleted run stays deleted" if before == GONE else "an acknowledged run stays" if after == GONE or before & after else "a name has one set of logs"
        if kind == "keep":
            held = None not in before and all(pinned or len(batches) > 1 for pinned, batches in before)
            return "a pin or another batch keeps a run" if held and (after == GONE or before & after) else "pins and batches are as last acknowledged"
        if kind == "job":
            if before == {FINAL}:
                return "a final verdict stays"
            return "only DELETE cancels, and only asking resumes" if CANCELLED in before | after and after != GONE else "an acknowledged job stays"
        return dict(tar="the tar is the one that made the run", tag="tags are kept", suite="a bare name means the last edit",
                    version="a version never changes", binding="a batch keeps its version",
                    triage="mutes and merges are as last acknowledged", drain="a drain is as last acknowledged")[kind]

    def _blame(self, key, rule, earlier, sight, between, moves):
        """The cause is only a guess, which picks the promise to name. That something is broken is sure."""
        def words(states):
            shown = sorted("nothing" if it is None else f"{'pinned' if it[0] else 'not pinned'} in {sorted(it[1])}" if isinstance(it, tuple) else str(it)[:12] for it in states)
            return " or ".join(shown) if len(shown) < 4 else "something"

        sentence = f"{' '.join(key)} was {words(earlier.states)}, and then {words(sight.states)}"
        entries = [entry for entry in (earlier.entry, sight.entry) if entry]
        late = [move for move in moves if not answered(move.entry) and move.start < sight.end and earlier.start < move.entry["end"] + LATE_SECONDS]
        rebuild = next((it for it in self.rebuilds if it["start"] < sight.end and earlier.start < it["end"]), None)
        culprit = next((move for move in reversed(late) if self._leads(key[0], earlier, sight, between + [move], {}, -NEVER)), None)
        if rebuild and rebuild["lost"]:
            rule, sentence = "a rebuild brings all back", f"{sentence} ({rule})"
        elif self._leads(key[0], earlier, sight, between, {}, -NEVER):
            if any("released" in move.entry for move in between) and sight.states != GONE:
                rule, sentence = "a late call undoes nothing", sentence + ", by an upload that had arrived before"
            else:
                sentence += ", though the run was not deleted"
        elif culprit:
            rule = "a late call destroys no run" if sight.states == GONE and key[0] in ("logs", "tar", "keep") else "a late call undoes nothing"
            sentence, entries = sentence + f", as if by the {culprit.entry['op']} that was given up before", entries + [culprit.entry]
            sentence += ", or by a rebuild that adopted its files" * bool(rebuild and culprit.entry["op"] == "upload")
        elif rebuild and sight.start < rebuild["end"] + 30:
            rule, sentence = "a rebuild of a healthy cluster changes nothing", f"{sentence} ({rule})"
        # One event often shows in several registers of its name.
        if self._blamed.isdisjoint(marks := {(key[1], entry["n"]) for entry in entries}):
            self.findings.append(Finding(rule, sentence, entries))
        self._blamed |= marks

    def _waits(self):
        """No fault lasts so long."""
        attempts = collections.defaultdict(list)
        for call in self.calls:
            attempts[call["call"]].append(call)
        for first, *_, last in filter(lambda it: len(it) > 1, attempts.values()):
            seconds = last["end"] - first["start"]
            self.test("a call that is repeated is answered in time", seconds <= ANSWER_SECONDS, f"{first['op']} was tried for {seconds:.0f} s", first, last)

    def _facts(self):
        for entry in self.entries:
            op = entry["op"]
            if op in ("exit", "fault"):
                self.test("no node exits by itself", op == "fault", f"{entry.get('machine')} exited with {entry.get('code')}", entry)
            if op == "census":
                rule = entry.get("rule") or ("two copies are synced" if entry["wanted"] == 2 else "three copies come back")
                self.forbid(rule, flaws.of_census(entry), entry)
            elif op == "health":
                self.test("under_replicated returns to 0", entry["under_replicated"] == 0, "it did not, with all healed and no load", entry)
            elif op == "progress":
                self.test(entry.get("rule", "one failure stops nothing"), entry["done"], f"no new run was decided while {entry['why']}", entry)
            elif op == "long_check":
                self.test("a long check ends among small ones", entry["done"], f"{entry['run']} is still running", entry)
            elif op == "drained":
                self.test("drained nodes may be destroyed", entry["done"], "the drain did not end", entry)
            elif op == "gate":
                self._gate(entry)
            elif op == "graceful_stop":
                self.forbid("a graceful stop takes 30 s at most", flaws.of_stop(entry), entry)
            elif op in ("stuck", "fault"):
                self.test("nodes come back", op == "fault", "a node did not become ready, though every fault had healed", entry)
            elif op == "rebuild":
                rule = "a rebuild brings all back" if entry["lost"] else "a rebuild of a healthy cluster changes nothing"
                self.test(rule, entry["exit"] == 0, f"the rebuild exited with {entry['exit']}", entry)

"""The checker must pass a sound record, and catch each way of breaking each promise."""
import copy
import unittest

import checker
import figures
import peaks
import witness
from history import History

QUERY = "possibly count(p.lease for p in procs) >= 2"
HELD = {"name": "two", "query": QUERY, "status": "held", "witness": {"cut": {"a": 1, "b": 1}}, "certified": "confirmed in full"}
RUNNING = {"name": "two", "query": QUERY, "status": "running"}
CANCELLED = dict(RUNNING, status="cancelled")
REPORT = {"run": "r", "events": 2, "verdicts": [HELD]}
PROBLEMS = [{"code": "truncated", "line": 3}]
SAMPLE = dict(kind="small", truth={"two": "held"}, reports={"s": REPORT}, witnesses=[[QUERY, {"a": 1, "b": 1}]])
SAMPLE.update(exits={"s": 1}, proofs={"s": "verified"})
MEASURED = dict(HELD, name="most", query="highest 7", status="measured", value=7)
FAILED = {"name": peaks.UNLUCKY, "query": "lowest 7", "status": "failed", "error": {"message": "a bug"}}
PEAKS_REPORT = {"run": "p", "verdicts": [MEASURED, dict(MEASURED, name=peaks.UNLUCKY, query="lowest 7")]}
PEAKS = dict(kind="peaks", truth={}, peaks={"most": 7, peaks.UNLUCKY: 7}, reports={"s": PEAKS_REPORT})
PEAKS.update(witnesses=[[query, {"a": 1, "b": 1}] for query in ("highest 7", "lowest 7")])
SAMPLES = {
    "peaks": dict(PEAKS, name="peaks"),
    "good": dict(SAMPLE, name="good"),
    "other": dict(SAMPLE, name="other"),
    "bad": dict(name="bad", kind="broken", truth={"rejected": "truncated"}, reports={"s": {"rejected": PROBLEMS}}),
}
PROBLEM = {"Content-Type": "application/problem+json"}
UPLOAD = dict(op="upload", url="u", run="r", sample="good", suite="s", batch="b", whole=True, tar="good tar")
READ = dict(run="r", suite="s", status=200, closing=False)


def summary(status, runs, count=1):
    return {"queries": [{"name": "two", "counts": {status: count}, "runs": {status: runs}}]}


def spread(**changes):
    query = {"name": "most", "counts": {"measured": 1}, "runs": {"measured": ["p"]}, "peak": {"runs": 1, "min": 7, "max": 7}}
    return dict(reply={"runs": 1, "queries": [{**query, **changes}]})


def sometimes(**changes):
    query = {"name": "rare", "expect": "sometimes", "counts": {"never_held": 2}, "runs": {}, "unreached": True}
    return dict(reply={"runs": 2, "queries": [{**query, **changes}]})


def peaks_report(*verdicts):
    return dict(reply=dict(PEAKS_REPORT, verdicts=list(verdicts)))


def night(run, suite, batch, question):
    """An upload, and the report that shows which text it was checked against."""
    upload = dict(op="night_upload", run=run, suite=suite, batch=batch, status=201)
    return {f"upload {run}": upload, run: dict(op="night_report", run=run, suite=suite, status=200, **answering(question))}


def answering(question):
    return dict(reply={"verdicts": [{"name": question}]})


def issues(muted, merged):
    first = {"id": "i", "muted": bool(muted), "note": muted, "merged": []}
    return dict(reply={"issues": [first, {"id": "k", "muted": False, "merged": [{"id": "j", "note": merged}] if merged else []}]})


# One call after another, with nothing wrong.
SOUND = {
    "suite": dict(op="put_suite", suite="s", text="x", status=201),
    "other suite": dict(op="put_suite", suite="s", text="y", status=409, **PROBLEM),
    "too early": dict(READ, op="logs", status=404, **PROBLEM),
    "busy": dict(UPLOAD, status=503, **PROBLEM, **{"Retry-After": "1"}),
    "upload": dict(UPLOAD, status=201),
    "repeat": dict(UPLOAD, status=200, tar="good tar, packed another way"),
    "conflict": dict(UPLOAD, sample="other", tar="other tar", status=409, **PROBLEM),
    "broken": dict(UPLOAD, run="x", sample="bad", tar="bad tar", status=422, reply={"rejected": PROBLEMS}, **PROBLEM),
    "vanished": dict(UPLOAD, run="v", whole=False, status=0),
    "read vanished": dict(READ, op="logs", run="v", status=404, **PROBLEM),
    "unanswered": dict(UPLOAD, run="u", status=0),
    "read unanswered": dict(READ, op="logs", run="u", tar="good tar"),
    "running": dict(READ, op="report", reply=dict(REPORT, verdicts=[RUNNING])),
    "final": dict(READ, op="report", reply=REPORT),
    "again": dict(READ, op="report", reply=REPORT),
    "logs": dict(READ, op="logs", tar="good tar"),
    "ask": dict(op="ask", run="r", query=QUERY, status=200, reply=dict(HELD, name="query"), Location="/q"),
    "summary": dict(op="summary", batch="b", suite="s", status=200, reply=summary("held", ["r"])),
    "one of many": dict(UPLOAD, run="m", suite=None, batch=None, among=2, item=True, status=201, tar="good logs", reply={"sha256": "the node's tar"}),
    "put off": dict(UPLOAD, run="o", among=2, item=True, status=503, reply={"run": "o", "status": 503, "problem": "busy"}),
    "read one of many": dict(READ, op="logs", run="m", tar="the node's tar", logs="good logs"),
    "delete one of many": dict(op="delete", run="m", status=204),
    "doomed": dict(UPLOAD, run="d", batch=None, status=201),
    "delete": dict(op="delete", run="d", status=204),
    "read deleted": dict(READ, op="logs", run="d", status=404, **PROBLEM),
    "outage": dict(op="outage", why="two were down"),
    "census": dict(op="census", wanted=3, when="at the end", short=[]),
    "attack": dict(op="attack", name="a stranger", repelled=True),
    "cluster": dict(op="cluster", status=200, reply={"alarms": []}),
    "describe": dict(op="describe", run="r", status=200),
    "report of deleted": dict(READ, op="report", run="d", status=404, **PROBLEM),
    "proofs": dict(READ, op="proofs", proofs="verified", running=False),
    "former": dict(op="former_delete", run="n", status=204),
    "name reused": dict(UPLOAD, run="n", batch=None, status=503, **PROBLEM, **{"Retry-After": "1"}),
    "submit": dict(op="submit", run="c", sample="good", suite="s", status=1, reply=dict(REPORT, run="c")),
    "submitted": dict(op="describe", run="c", status=200),
    "unheard": dict(UPLOAD, run="t", status=0, failure="TimeoutError()"),
    "freeze": dict(op="freeze", awake=["u"]),
    "tolerable": dict(op="tolerable", why="one was down", start=0),
    "replicas": dict(op="replicas", runs=1, compared=1, moved={}),
    "hung disk": dict(op="hung_disk", member=False, jobs=[], successors=["m1"]),
    "zones": dict(op="zones", crowded={}),
    "overload": dict(op="overload", what="uploads", limit=2, taken=2, odd=[], survived=True),
    "retention": dict(op="retention", seconds=2.7),
    "mortal": dict(op="mortal_upload", run="m", status=201),
    "young": dict(op="mortal_read", run="m", status=200),
    "renewed": dict(op="mortal_upload", run="m", status=200),
    "young again": dict(op="mortal_read", run="m", status=200),
    "sweep": dict(op="sweep", listed=0, on_disk=[]),
    "expired": dict(op="mortal_read", run="m", status=404, **PROBLEM),
    "searched": dict(UPLOAD, run="e", batch=None, status=201),
    "searching": dict(READ, op="report", run="e", reply=dict(REPORT, verdicts=[RUNNING])),
    "cancel": dict(op="cancel", run="e", job="s", status=204),
    "cancelled": dict(READ, op="report", run="e", reply=dict(REPORT, verdicts=[CANCELLED])),
    "resume": dict(op="check", run="e", suite="s", status=202),
    "resumed": dict(READ, op="report", run="e", reply=dict(REPORT, verdicts=[RUNNING])),
    "found": dict(READ, op="report", run="e", reply=dict(REPORT, run="e"), closing=True),
    "endless work": dict(op="endless_work", asked=40, running=40, undecided=[]),
    "unwanted work": dict(op="unwanted_work", what="proofs", before=True, after=False),
    "zookeeper": dict(op="zookeeper_view", gone=["z"], down=["z"], count=1, metric=1.0),
    "full disk": dict(op="full_disk_refusal", status=503, detail="this node's disk is full"),
    "late query": dict(op="ask", run="r", query="late", status=200, reply=RUNNING, Location="/late"),
    "after loss": dict(op="ask_again", run="r", query="late", status=200, reply=RUNNING, closing=False),
    "report after loss": dict(READ, op="report", reply=REPORT),
    "read suite": dict(op="get_suite", suite="s", status=200, text="x"),
    "loss": dict(op="catalog_loss", lasts_from="after loss", noticed=True, exits=[0, 0], set_aside=0, identical=3, compared=3),
    "last late query": dict(op="ask_again", run="r", query="late", status=200, reply=CANCELLED, closing=True),
    "cancel late query": dict(op="cancel", run="r", job="late", status=0, lasts_from="last late query"),
    "version": dict(op="add_version", text="x", status=201, reply={"suite": "e@v2"}),
    "next version": dict(op="add_version", text="y", status=201, reply={"suite": "e@v3"}),
    "read version": dict(op="get_suite", suite="e@v2", status=200, text="x"),
    "tagged": dict(UPLOAD, batch="short-lived", tag="owner=me", status=200),
    "pin": dict(op="pin", run="r", status=204),
    "member": dict(UPLOAD, run="g", batch="short-lived", status=201),
    "delete batch": dict(op="delete_batch", batch="short-lived", run="g", status=200),
    "read member": dict(READ, op="logs", run="g", status=404, **PROBLEM),
    "annotated": dict(op="describe", run="r", status=200, reply={"pinned": True, "tags": {"owner": "me"}}),
    "drain": dict(op="drain", exits=[0, 0]),
    "graceful stop": dict(op="graceful_stop", machine="m0"),
    "second cluster": dict(op="second_cluster", exits=[2, 2], ready=False),
    "displaced": dict(op="displacement", exits=[0, 0], silent=[]),
    "unlucky": dict(UPLOAD, run="p", sample="peaks", batch="peaks", status=201),
    "failed": dict(READ, op="report", run="p", **peaks_report(MEASURED, FAILED)),
    "mended": dict(op="failing_question", runs=["p"], lasts_from="unlucky"),
    "retry": dict(op="check", run="p", suite="s", status=202),
    "measured": dict(READ, op="report", run="p", reply=PEAKS_REPORT, closing=True),
    "measured logs": dict(READ, op="logs", run="p", tar="good tar", closing=True),
    "spread": dict(op="summary", batch="peaks", suite="s", status=200, **spread()),
    "sometimes": dict(op="summary", batch="none", suite="s", status=200, **sometimes(counts={}, unreached=False)),
    "define": dict(op="define", suite="n", question="first", status=201),
    **night("first of a batch", "n", "monday", "first"),
    "draft": dict(op="draft", suite="n", question="strangers", status=201, reply={"suite": "n@draft"}),
    **night("stranger's", "n@draft", "monday", "strangers"),
    "stranger's submit": dict(op="strangers_submit", status=0, **answering("strangers")),
    **night("after a draft", "n", None, "first"),
    "edit": dict(op="define", suite="n", question="edited", status=201),
    **night("same batch", "n", "monday", "first"),
    **night("next batch", "n", "tuesday", "edited"),
    "mute": dict(op="mute", suite="t", issue="i", note="old", status=204),
    "mute again": dict(op="mute", suite="t", issue="i", note="new", status=204),
    "merge": dict(op="merge", suite="t", issue="j", note="same", status=204),
    "triaged": dict(op="issues", suite="t", status=200, **issues("new", "same")),
    "unmute": dict(op="mute", suite="t", issue="i", note=None, status=204),
    "unmuted": dict(op="issues", suite="t", status=200, **issues(None, "same")),
    "stored early": dict(UPLOAD, run="l", suite=None, batch=None, status=201),
    "checked early": dict(op="check", run="l", suite="s", status=202),
    "overtaking cancel": dict(op="cancel", run="l", job="s", status=204),
    "late upload": dict(UPLOAD, run="l", batch=None, status=200, lasts_from="checked early", arrived=0),
    "still cancelled": dict(READ, op="report", run="l", reply=dict(REPORT, verdicts=[CANCELLED])),
    "overtaking delete": dict(op="delete", run="l", status=204),
    "outlasted": dict(op="outlasted", missing=[]),
    "crash point": dict(op="fault", kind="crash_point", machine="m0"),
    "halted": dict(op="exit", machine="m0", code=137),
    "its logs": dict(READ, op="logs", run="e", tar="good tar", closing=True),
    "found again": dict(READ, op="report", run="e", reply=dict(REPORT, run="e"), closing=True),
    "last logs": dict(READ, op="logs", tar="good tar", closing=True),
    "last report": dict(READ, op="report", reply=REPORT, closing=True),
    "last ask": dict(op="ask_again", run="r", query=QUERY, status=200, reply=dict(HELD, name="query"), closing=True),
}


def saying(**changes):
    return dict(reply=dict(REPORT, verdicts=[dict(HELD, **changes)]))


# For each promise, changes of one entry that break it.
BREACHES = {
    "only_what_removes_or_replaces_gets_428": [
        ("cancel", dict(op="pin", dated_after_428=True)),
        ("read deleted", dict(op="delete", status=204, dated_after_428=True)),
    ],
    "no_trace_is_lost": [("logs", dict(status=404)), ("last logs", dict(status=503)), ("describe", dict(status=404))],
    "logs_are_as_uploaded": [
        ("logs", dict(tar="other tar")),
        ("logs", dict(tar="other tar", logs="good tar")),
        ("read one of many", dict(tar="another of the same logs")),
        ("read one of many", dict(logs="its neighbour's")),
        ("logs", dict(tar="good tar, packed another way")),
        ("read vanished", dict(status=200, tar="good tar")),
        ("logs", dict(run="x", tar="bad tar")),
    ],
    "a_name_has_one_content": [
        ("conflict", dict(status=200)),
        ("repeat", dict(status=201)),
        ("repeat", dict(status=201, start=0)),
        ("repeat", dict(status=409)),
        ("other suite", dict(status=201)),
        ("read suite", dict(status=404, text=None)),
        ("read suite", dict(text="y")),
    ],
    "broken_logs_are_rejected": [
        ("broken", dict(status=201)),
        ("vanished", dict(status=201)),
        ("repeat", dict(status=422)),
        ("broken", dict(reply={"rejected": []})),
        ("broken", dict(reply={"rejected": [{"code": "truncated", "line": 4}]})),
    ],
    "no_job_is_lost": [
        ("running", dict(status=404)),
        ("last report", dict(reply=dict(REPORT, verdicts=[RUNNING]))),
        ("last ask", dict(status=404)),
        ("after loss", dict(status=404)),
        ("report after loss", dict(status=404)),
        ("found again", dict(status=503)),
        ("cluster", dict(op="check_batch", batch="b", suite="t", status=202)),
        ("cluster", dict(op="check", run="r", suite="t", status=202)),
    ],
    "no_verdict_is_wrong": [
        ("final", saying(status="never_held")),
        ("final", saying(status="incomplete")),
        ("ask", dict(reply=dict(HELD, status="never_held"))),
        ("summary", dict(reply=summary("never_held", ["r"]))),
    ],
    "held_has_a_confirmed_witness": [("final", saying(witness={})), ("final", saying(witness={"cut": {"a": 0, "b": 1}}))],
    "decided_verdicts_are_certified": [("final", saying(certified=None)), ("ask", dict(reply=dict(HELD, certified="")))],
    "reports_equal_the_local_ones": [
        ("final", saying(method="guess")),
        ("final", dict(reply=dict(REPORT, events=1))),
        ("final", dict(reply=dict(REPORT, run="u"))),
        ("final", dict(reply=dict(REPORT, verdicts=[HELD, HELD]))),
    ],
    "verdicts_are_final": [
        ("again", saying(status="running")),
        ("again", saying(status="cancelled")),
        ("report after loss", saying(status="running")),
        ("report after loss", saying(status="never_held")),
        ("again", saying(witness={"cut": {"a": 2, "b": 1}})),
        ("summary", dict(reply=summary("running", ["r"]))),
        ("summary", dict(reply=summary("incomplete", ["r"]))),
        ("last ask", dict(reply=RUNNING)),
        ("cluster", dict(reply={"alarms": ["r,s"]})),
    ],
    "only_delete_cancels": [
        ("searching", saying(status="cancelled")),
        ("resumed", saying(status="cancelled")),
        ("cancel", dict(job="t")),
        ("summary", dict(reply=summary("cancelled", ["r"]))),
        ("cancel late query", dict(lasts_from="cancel late query")),
    ],
    "delete_stops_what_is_unfinished": [
        ("cancelled", saying(status="running")),
        ("resume", dict(suite="t")),
        ("cancel", dict(status=404)),
        ("still cancelled", saying(status="running")),
    ],
    "peaks_are_exact": [
        ("measured", peaks_report(dict(MEASURED, value=6))),
        ("spread", spread(peak=None)),
        ("spread", spread(peak={"runs": 1, "min": 7, "max": 8})),
    ],
    "sometimes_fails_only_a_whole_batch": [("sometimes", sometimes(unreached=False)), ("sometimes", sometimes(counts={"never_held": 1, "running": 1}))],
    "only_a_failure_of_the_tool_is_failed": [
        ("running", saying(status="failed")),
        ("failed", peaks_report(dict(MEASURED, status="failed"), FAILED)),
        ("failed", peaks_report(dict(MEASURED, status="running"), FAILED)),
        ("failed", peaks_report(MEASURED, dict(FAILED, error=None))),
        ("failed", peaks_report(MEASURED, dict(FAILED, status="running"))),
        ("measured", peaks_report(MEASURED, FAILED)),
    ],
    "a_bare_name_is_never_swapped": [
        ("stranger's", answering("first")),
        ("stranger's submit", answering("first")),
        ("after a draft", answering("strangers")),
        ("after a draft", answering("edited")),
        ("same batch", answering("edited")),
        ("edit", dict(status=0, failure="ConnectionRefusedError()")),
        ("next batch", answering("first")),
        ("next batch", dict(status=404)),
    ],
    "mutes_and_merges_are_kept": [
        ("triaged", issues("old", "same")),
        ("triaged", issues(None, "same")),
        ("triaged", issues("new", None)),
        ("triaged", dict(status=404, reply={})),
        ("unmuted", issues("new", "same")),
        ("merge", dict(status=404)),
    ],
    "a_graceful_stop_ends_in_time": [("graceful stop", dict(start=0))],
    "a_bucket_has_one_cluster": [
        ("second cluster", dict(exits=[2, 0])),
        ("second cluster", dict(ready=True)),
        ("displaced", dict(exits=[0, 2])),
        ("displaced", dict(silent=["u"])),
    ],
    "endless_work_starves_no_upload": [("endless work", dict(undecided=["r"])), ("endless work", dict(running=39))],
    "unwanted_work_ends": [("unwanted work", dict(after=True)), ("unwanted work", dict(before=False))],
    "a_rebuild_restores_the_catalog": [
        ("loss", change) for change in (dict(noticed=False), dict(exits=[4, 0]), dict(set_aside=1), dict(identical=2), dict(identical=0, compared=0))
    ],
    "a_lost_zookeeper_server_shows": [("zookeeper", change) for change in (dict(down=[]), dict(count=0), dict(metric=None), dict(gone=[]))],
    "a_drain_ends": [("drain", dict(exits=[4, 0]))],
    "a_suite_version_never_changes": [
        ("next version", dict(reply={"suite": "e@v2"})),
        ("read version", dict(text="y")),
        ("read version", dict(status=404, text=None)),
    ],
    "pins_and_tags_are_kept": [("annotated", dict(reply={"pinned": True})), ("annotated", dict(reply={"tags": {"owner": "me"}}))],
    "a_full_disk_says_so": [("full disk", dict(status=201)), ("full disk", dict(detail="more uploads than it can take"))],
    "summaries_are_whole": [
        ("summary", dict(status=404)),
        ("summary", dict(reply=summary("held", [], 0))),
        ("summary", dict(reply=summary("held", ["r"], 2))),
    ],
    "deleted_runs_stay_deleted": [
        ("read deleted", dict(status=200, tar="good tar")),
        ("report of deleted", dict(status=200, reply=REPORT)),
        ("name reused", dict(status=200)),
        ("read member", dict(status=200, tar="good tar")),
    ],
    "runs_are_kept_for_their_retention": [("young", dict(status=404)), ("renewed", dict(status=201)), ("young again", dict(status=404))],
    "runs_expire_and_leave_the_disks": [("sweep", dict(listed=1)), ("sweep", dict(listed=None)), ("sweep", dict(on_disk=["d"]))],
    "pins_outlast_the_retention": [("outlasted", dict(missing=["r"]))],
    "proofs_are_the_verified_ones": [("proofs", dict(proofs="forged")), ("proofs", dict(status=404))],
    "submit_answers_as_check_does": [
        ("submit", dict(status=0)),
        ("submit", dict(status=4)),
        ("submit", dict(reply=dict(REPORT, run="c", verdicts=[RUNNING]))),
        ("submitted", dict(status=404)),
    ],
    "no_majority_means_503": [("freeze", dict(start=0))],
    "tolerable_faults_stop_nothing": [("tolerable", dict(start=5)), ("tolerable", dict(end=13))],
    "healthy_replicas_keep_their_runs": [("replicas", dict(moved={"r": []})), ("replicas", dict(compared=0)), ("replicas", dict(runs=0, compared=0))],
    "a_node_whose_disk_hangs_gives_up_its_jobs": [("hung disk", change) for change in (dict(member=True), dict(jobs=["r"]), dict(successors=[]))],
    "copies_are_in_different_zones": [("zones", dict(crowded={"r": []}))],
    "overload_is_refused": [("overload", change) for change in (dict(taken=3), dict(taken=0), dict(odd=["500"]), dict(survived=False))],
    "replies_follow_the_contract": [
        ("busy", dict(status=500)),
        ("put off", dict(status=-1)),
        ("put off", dict(reply={"run": "o", "status": 503})),
        ("busy", {"Content-Type": "text/html"}),
        ("conflict", dict(status=503)),
        ("logs", dict(unreadable="half a tar")),
        ("last ask", dict(op="ask")),
    ],
    "no_acknowledgement_without_a_majority": [("outage", dict(start=0))],
    "copies_are_on_disk": [("census", dict(short=["r"]))],
    "nodes_come_back": [("census", dict(op="stuck"))],
    "attacks_are_repelled": [("attack", dict(repelled=False))],
    "the_audit_saw_work": [("broken", dict(status=0)), ("crash point", dict(kind="singles_and_power_loss", detail="0 of 9 runs are in packs"))],
}


# Changes that the short form passes, and the others don't.
STRICT_BREACHES = {
    "no_node_exits_by_itself": [{"halted": dict(code=4)}, {"halted": dict(machine="m1")}, {"crash point": dict(kind="kill")}],
    "no_job_is_lost": [{"delete": dict(op="report", suite="s", closing=False, status=404, **PROBLEM), "read deleted": dict(op="delete", status=204)}],
    "deleted_runs_stay_deleted": [{"report of deleted": dict(op="describe", status=200)}],
    "no_acknowledgement_without_a_majority": [{"outage": dict(start=4.9, end=5.6)}],
    "only_delete_cancels": [{"searching": dict(op="cancel", suite=None, job="s", status=0), "resumed": saying(status="cancelled")}],
    "mutes_and_merges_are_kept": [{"mute": dict(status=0), "merge": dict(op="mute", issue="i", note="old"), "triaged": issues("old", None), "unmuted": issues("old", None)}],
}


def broken_by(changed=None, changes=None):
    return broken_with({changed: changes or {}})


def strictly_broken_with(changes):
    return broken_with(changes, strict=True)


def broken_with(changes, strict=False):
    entries = {name: {"start": at, "end": at + 0.5, **copy.deepcopy(entry)} for at, (name, entry) in enumerate(SOUND.items())}
    entries.update({"strict": dict(op="strict")} if strict else {})
    for name, change in changes.items():
        entries.get(name, {}).update(change)
    for entry in entries.values():
        if "lasts_from" in entry:
            entry["start"] = list(SOUND).index(entry["lasts_from"]) - 0.1
    return {name for name, cases in checker.broken(History(list(entries.values()), SAMPLES)).items() if cases}


class CheckerTest(unittest.TestCase):
    def test_a_sound_record_keeps_every_promise(self):
        self.assertEqual(broken_by(), set())

    def test_every_promise_can_be_broken(self):
        self.assertEqual({*BREACHES, *STRICT_BREACHES}, {promise.__name__ for promise in checker.PROMISES if promise.__module__ == "checker"})
        for promise, breaches in BREACHES.items():
            for breach in breaches:
                with self.subTest(promise, breach=breach):
                    self.assertIn(promise, broken_by(*breach))

    def test_the_long_forms_excuse_less(self):
        self.assertEqual(strictly_broken_with({}), set())
        for promise, breaches in STRICT_BREACHES.items():
            for breach in breaches:
                with self.subTest(promise, breach=breach):
                    self.assertNotIn(promise, broken_with(breach))
                    self.assertIn(promise, strictly_broken_with(breach))
        for words in "trust me", "confirmed in part: the checker's steps ran out":
            self.assertIn("decided_verdicts_are_certified", strictly_broken_with({"final": saying(certified=words)}))

    def test_the_long_forms_catch_all_that_the_short_one_does(self):
        for promise, breaches in BREACHES.items():
            for name, change in breaches:
                with self.subTest(promise, breach=(name, change)):
                    self.assertIn(promise, broken_with({name: change}, strict=True))

    def test_a_name_that_may_be_in_use_again_may_get_428(self):
        self.assertEqual(broken_by("submitted", dict(op="delete", run="n", status=204, dated_after_428=True)), set())

    def test_an_upload_may_be_on_record_without_its_run(self):
        self.assertEqual(broken_by("attack", dict(op="team_upload", status=201)), set())

    def test_a_read_that_began_earlier_may_be_behind(self):
        self.assertEqual(broken_by("again", dict(saying(status="running"), start=0)), set())
        self.assertEqual(broken_by("logs", dict(status=404, start=0, **PROBLEM)), set())

    def test_a_call_without_an_answer_may_take_effect_late(self):
        self.assertEqual(broken_by("resume", dict(status=0)), set())
        self.assertEqual(broken_by("cancel", dict(status=0)), set())
        self.assertEqual(broken_by("edit", dict(status=0)), set())
        self.assertEqual(broken_by("unmute", dict(status=0)), set())

    def test_a_silence_lasts_until_the_next_acknowledgement(self):
        self.assertEqual(figures.longest_silence([0, 11, 12, 30], 10, 15), 18)
        self.assertEqual(figures.longest_silence([0, 17, 18, 21], 10, 20), 7)

    def test_a_witness_must_be_consistent_and_true(self):
        run = witness.Run({"a": b'{"set":{"lease":true}}\n{"send":[{"id":"m","to":"b"}]}', "b": b'{"recv":["m"],"set":{"lease":true}}'})
        self.assertTrue(run.confirms(QUERY, {"a": 2, "b": 1}))
        self.assertTrue(run.confirms('possibly any(dst(m) == "b" for m in inflight)', {"a": 2, "b": 0}))
        for cut in {"a": 1, "b": 1}, {"a": 2, "b": 0}, {"a": 3, "b": 1}, {"a": 2}:
            self.assertFalse(run.confirms(QUERY, cut), cut)

    def test_a_witness_may_read_maps_history_and_time(self):
        a = b'{"ts":1,"set":{"txn":{"7":"open"}}}\n{"ts":2,"set":{"txn":{"7":null}},"send":[{"id":"m","to":"b","data":{"k":7}}]}'
        run = witness.Run({"a": a, "b": b'{"ts":20,"label":"own","set":{"txn":{"7":"open"}}}\n{"ts":21.5,"recv":["m"]}'})
        both = 'possibly any(p.txn[k] == "open" and k in q.txn and k == 7 for p, q in pairs(procs) for k in p.txn)'
        self.assertTrue(run.confirms(both, {"a": 1, "b": 1}, skew=18))
        self.assertFalse(run.confirms(both, {"a": 1, "b": 1}, skew=17))
        self.assertFalse(run.confirms(both, {"a": 2, "b": 1}))
        self.assertTrue(run.confirms("possibly any(len(p.txn) < len(prev(p).txn) for p in procs)", {"a": 2, "b": 0}))
        late = "possibly ended and any(ts(receiver(m)) - ts(sender(m)) == 19 and before(sender(m), receiver(m)) for m in received)"
        self.assertTrue(run.confirms(late, {"a": 2, "b": 2}))
        self.assertFalse(run.confirms(late, {"a": 2, "b": 1}))
        self.assertFalse(run.confirms('possibly any(before(s, e) for s in events("a") for e in events if label(e) == "own")', {"a": 2, "b": 2}))

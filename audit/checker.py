"""The rules for a record whose clients mostly use a name once. A rule yields what broke it: a sentence, and the entry."""
import collections

import flaws
import undated
from clients import ACKNOWLEDGED, UNFINISHED, is_final, is_settled, verdicts_of
from corpus import ad_hoc_key
from history import FOREVER, SUCCEEDED
from judge import Finding, Outcome
from peaks import UNLUCKY

PROMISES = []

GAVE_UP, SUBMITS_PATIENCE_SECONDS = 4, 60

# The exit code of a node at its crash point, and how long after that fault the supervisor may notice it.
HALTED, NOTICE_SECONDS = 137, 10

ANSWERS = {
    "put_suite": {200, 201, 409},
    "upload": {200, 201, 409, 422},
    "check": {202, 404},
    "check_batch": {202},
    "delete": {204},
    "delete_batch": {200},
    "add_version": {200, 201},
    **dict.fromkeys(["cancel", "pin"], {204, 404}),
    "cluster": {200},
    **dict.fromkeys(["report", "ask", "ask_again", "logs", "summary", "proofs", "describe", "get_suite", "mortal_read"], {200, 404}),
    "former_upload": {201},
    "former_delete": {204},
    "mortal_upload": {200, 201},
    **dict.fromkeys(["define", "draft", "triaged_suite"], {200, 201}),
    **dict.fromkeys(["night_upload", "triaged_upload"], {200, 201, 404}),
    **dict.fromkeys(["night_report", "issues"], {200, 404}),
    **dict.fromkeys(["mute", "merge"], {204, 404}),
    **dict.fromkeys(["team_suite", "declare", "create_token", "add_hook"], {200, 201}),
    "resolve": {204},
    **dict.fromkeys(["record_night", "team_issues", "trail", "hooks", "ballast", "count_large_batch", "delete_large_batch"], {200}),
    "team_upload": {200, 201, 422},
    "gate": {200, 404},
    "revoke_token": {204},
    "use_token": {401, 403, 404},
}


def promise(*numbers, tried_by="", **after):
    """Makes a rule for these promises of docs/promises.md, and for one more `after` each kind of fault that is named.

    It is put to the test only by a record with one of the entries `tried_by`.
    """
    def register(check):
        check.numbers, check.tried_by, check.after = numbers, tried_by.split(), after
        PROMISES.append(check)
        return check

    return register


def outcomes(histories):
    kinds = {fault["kind"] for history in histories for fault in history.calls("fault")}
    for check in PROMISES:
        tried = not check.tried_by or any(history.calls(*check.tried_by) for history in histories)
        numbers = [*check.numbers, *(number for kind, number in check.after.items() if kind in kinds)]
        yield Outcome(check.__name__, numbers, tried, [Finding(sentence, [entry]) for it in histories for sentence, entry in check(it)])


def broken(history):
    """For each promise, what broke it."""
    return {check.__name__: list(check(history)) for check in PROMISES}


@promise(2, 8, 9, 49, 52, 57, 83, kill_ceph=90, most_nodes_destroyed=91)
def no_trace_is_lost(history):
    for call in history.calls("logs", "check", "ask", "describe", "pin"):
        if call["status"] == 404 and history.must_exist(call["run"], call):
            yield "404 after an acknowledgement", call
    downloaded = {call["run"] for call in history.calls("logs") if history.is_closing(call) and call["status"] == 200}
    for run, upload in history.stored.items():
        if run not in downloaded and run not in history.doomed:
            yield "its logs could not be had once all faults had healed", upload


@promise(51, damaged_uploads=64, flipped_bits=79)
def logs_are_as_uploaded(history):
    for call in history.calls("logs"):
        if call["status"] == 200:
            samples = [sample["name"] for sample in history.candidates(call["run"])]
            uploads = [upload for upload in history.attempts.get(call["run"], ()) if upload["whole"] and upload["sample"] in samples]
            created = [upload for upload in uploads if upload["status"] == 201]
            if not any(upload["tar"] == call.get("logs" if "among" in upload else "tar") for upload in created or uploads):
                yield "these are not the bytes of the whole, valid upload that created this run", call
            elif any(not upload.get("reply", {}).get("sha256", "").startswith(call["tar"]) for upload in created if "among" in upload):
                yield "this is not the tar whose hash came with the run's 201", call


@promise(50)
def a_name_has_one_content(history):
    for run, uploads in history.attempts.items():
        for upload in uploads:
            if upload["status"] in ACKNOWLEDGED and upload["sample"] != history.stored[run]["sample"]:
                yield "two different runs were acknowledged under one name", upload
            created_twice = any(other["status"] == 201 and other["end"] < upload["end"] for other in uploads)
            if upload["status"] == 201 and (created_twice or history.must_exist(run, upload)):
                yield "201 for a run that was there already", upload
            if upload["status"] == 409 and all(sample["name"] == upload["sample"] for sample in history.candidates(run)):
                yield "409, though the name has no other logs", upload
    first = {}
    for call in history.calls("put_suite"):
        known = first.setdefault(call["suite"], call) if call["status"] in ACKNOWLEDGED else first.get(call["suite"])
        if known and known["end"] < call["start"] and call["status"] not in (0, 503, 200 if known["text"] == call["text"] else 409):
            yield "a stored suite was forgotten or replaced", call
    for call in history.calls("get_suite"):
        if call["status"] in (200, 404) and call["suite"] in first and call.get("text") != first[call["suite"]]["text"]:
            yield "a stored suite was forgotten or replaced", call


@promise(59, tried_by="add_version")
def a_suite_version_never_changes(history):
    versions = {}
    for call in history.calls("add_version", "get_suite"):
        added = call["op"] == "add_version" and call["status"] in ACKNOWLEDGED
        name = call["reply"]["suite"] if added else call.get("suite")
        known = versions.setdefault(name, call) if added else versions.get(name)
        if known and call["status"] in (200, 201, 404) and call.get("text") != known["text"]:
            yield f"{name} was forgotten, or names two texts", call


def _possible_values(writes, start, end, key, initial):
    """What a register may hold at some time between these two: any write that had begun, unless a later one had ended."""
    writes = [write for write in writes if "ConnectionRefused" not in write.get("failure", "")]
    done = [write for write in writes if _done_by(write) < start]
    current = [write for write in writes if write["start"] < end and not any(_done_by(write) < later["start"] for later in done)]
    return {write[key] for write in current} | (set() if done else {initial})


def grouped(calls, *keys):
    groups = collections.defaultdict(list)
    for call in calls:
        groups[tuple(call[key] for key in keys)].append(call)
    return groups


@promise(42, 60, tried_by="night_report")
def a_bare_name_is_never_swapped(history):
    """It means the last edit; in a batch, what it meant when it was first used there. A draft's name means that draft."""
    definitions, uploads = grouped(history.calls("define"), "suite"), history.calls("night_upload")
    by_run, by_batch = grouped(uploads, "run"), grouped(uploads, "batch", "suite")
    drafts = {call["reply"]["suite"]: call["question"] for call in history.calls("draft") if call["status"] in ACKNOWLEDGED}

    def meanings(attempts):
        suite, batch = attempts[0]["suite"], attempts[0]["batch"]
        if (suite,) not in definitions:
            return {drafts[suite]}
        uses = by_batch[batch, suite] if batch else attempts
        start, end = min(use["start"] for use in uses), (min if batch else max)(map(_done_by, uses))
        # The first PUT, if repeated, changes nothing.
        edits = [call for call in definitions[suite,] if call["question"] != "first"]
        return _possible_values(edits, start, end, "question", "first")

    for call in history.calls("night_report"):
        attempts = by_run[call["run"],]
        if call["status"] == 404 and min(map(_done_by, attempts)) < call["start"]:
            yield "404 for an acknowledged job", call
        for verdict in verdicts_of(call):
            if verdict["name"] not in meanings(attempts):
                yield f"checked against the text with {verdict['name']}, not that with {' or '.join(sorted(meanings(attempts)))}", call
    for call in history.calls("strangers_submit"):
        if call["status"] != GAVE_UP and [verdict["name"] for verdict in call.get("reply", {}).get("verdicts", ())] != ["strangers"]:
            yield "`submit` did not check its own file", call


@promise(9, 63, tried_by="mute")
def mutes_and_merges_are_kept(history):
    """Each call has a note of its own, and one that takes a mute or a merge back has none. A list may say that it is not whole yet."""
    writes, reads = grouped(history.calls("mute", "merge"), "suite", "op", "issue"), grouped(history.calls("issues"), "suite")
    for (suite, op, issue), calls in writes.items():
        for call in calls:
            if call["status"] == 404:
                yield "404 for an issue that had been listed", call
        for read in reads[suite,]:
            if read["status"] in (200, 404) and not read.get("reply", {}).get("ungrouped"):
                listed = read.get("reply", {}).get("issues", ())
                notes = [it.get("note") for it in listed if it["id"] == issue and it["muted"]]
                notes += [part.get("note") for it in listed for part in it["merged"] if part["id"] == issue]
                if (notes or [None])[0] not in _possible_values(calls, read["start"], read["end"], "note", None):
                    yield f"the {op} of {issue} shows as {notes or None}, which is not the last one", read


@promise(9, 56, tried_by="pin")
def pins_and_tags_are_kept(history):
    pinned = {call["run"]: call["end"] for call in reversed(history.calls("pin")) if call["status"] == 204}
    for call in history.calls("describe"):
        if call["status"] == 200:
            reply, uploads = call.get("reply", {}), history.attempts.get(call["run"], ())
            shown = {f"{key}={value}" for key, value in reply.get("tags", {}).items()}
            if any(upload.get("tag") and _done_by(upload) < call["start"] and upload["tag"] not in shown for upload in uploads):
                yield "an acknowledged tag is missing", call
            if pinned.get(call["run"], FOREVER) < call["start"] and not reply.get("pinned"):
                yield "an acknowledged pin is missing", call


@promise(7, 11, 13, damaged_uploads=64)
def broken_logs_are_rejected(history):
    for upload in history.calls("upload"):
        sample = history.samples[upload["sample"]]
        if upload["status"] in ACKNOWLEDGED and (sample["kind"] == "broken" or not upload["whole"]):
            yield "broken or unfinished logs were acknowledged", upload
        elif upload["status"] == 422 and sample["kind"] != "broken" and upload["whole"]:
            yield "sound logs were rejected", upload
        elif upload["status"] == 422 and upload["whole"]:
            if flaw := flaws.of_rejection(upload, sample["truth"]["rejected"], [report["rejected"] for report in sample["reports"].values()]):
                yield flaw, upload


@promise(6, 49, 62, 65, 69)
def no_job_is_lost(history):
    finished = set()
    for call in history.calls("report", "ask_again"):
        job = call["run"], call.get("suite") or call["query"]
        since = history.asked[job]["end"] if job in history.asked else history.jobs.get(job, FOREVER)
        if call["status"] == 404 and since < call["start"]:
            yield "404 for an acknowledged job", call
        if history.strict and call["status"] == 404 and history.doomed_jobs.get(job, FOREVER) < call["start"] and call["end"] < history.doomed[job[0]]:
            yield "404 for an acknowledged job, before anybody had tried to delete its run", call
        if history.is_closing(call) and is_settled(call):  # Whether it may be cancelled is for only_delete_cancels to say.
            finished.add(job)
    for job in [*history.jobs, *history.asked]:
        if job not in finished:
            yield "the job did not finish once all faults had healed", {"job": job}


def _reference(sample, question):
    """The local check's verdict for a suite's query, or for an ad-hoc one."""
    suite, key = question
    reports = [sample["reports"].get(suite, {})] if suite else sample["reports"].values()
    return next((v for report in reports for v in report.get("verdicts", ()) if (v["name"] if suite else ad_hoc_key(v)) == key), {})


def _final_sightings(history):
    return (sighting for sighting in history.sightings() if sighting[3].get("status") not in UNFINISHED)


@promise(4, 8)
def no_verdict_is_wrong(history):
    def is_true(sample, question, status):
        local = _reference(sample, question)
        undecided = status == local.get("status") == "incomplete"
        return undecided or status == sample["truth"].get(local.get("name"), local.get("status"))

    for call, run, question, verdict in _final_sightings(history):
        if not any(is_true(sample, question, verdict.get("status")) for sample in history.candidates(run)):
            yield f"{run} {question} is not {verdict.get('status')}", call


@promise(33)
def peaks_are_exact(history):
    """Against a visit of every cut; and a batch's spread against the peaks of the runs that it counts."""
    def peaks(run, name):
        return [sample["peaks"].get(name) for sample in history.candidates(run)]

    for call, run, question, verdict in _final_sightings(history):
        if verdict.get("status") == "measured" and call["op"] != "summary":
            names = [_reference(sample, question).get("name") for sample in history.candidates(run)]
            if not any(verdict.get("value") in peaks(run, name) for name in names):
                yield f"{run} {question} is not {verdict.get('value')}", call
    for call, query in history.summarised_queries():
        values = [value for run in query["runs"].get("measured", ()) for value in peaks(run, query["name"])[:1]]
        spread = query.get("peak") or {}
        if values and [spread.get(key) for key in ("runs", "min", "max")] != [len(values), min(values), max(values)]:
            yield f"the spread of {query['name']} is not that of its runs", call


@promise(34)
def sometimes_fails_only_a_whole_batch(history):
    """A rejected run leaves it undecided."""
    mixed = {upload["batch"] for upload in history.calls("upload") if "among" in upload and upload["status"] not in ACKNOWLEDGED}
    for call, query in history.summarised_queries():
        missed = query.get("expect") == "sometimes" and query["counts"].get("never_held", 0) == call["reply"]["runs"] > 0
        missed = missed and not (call["batch"] in mixed and call["reply"].get("rejected"))
        if query.get("unreached", False) != missed:
            yield f"{query['name']} is {'not ' * missed}marked as unreached", call


@promise(36)
def only_a_failure_of_the_tool_is_failed(history):
    """It hits that question alone, says why, ends a wait, and lasts until the question is asked again."""
    spells = {run: spell for spell in history.calls("failing_question") for run in spell["runs"]}
    seen = set()
    for call, run, (suite, name), verdict in history.sightings():
        if verdict.get("status") != "failed":
            continue
        if run not in spells or name != UNLUCKY:
            yield f"{run} {name} has failed, though nothing made it", call
        elif any(spells[run]["end"] < again["start"] and _done_by(again) < call["start"] for again in history.requests[run, suite]):
            yield f"{run} {name} is still failed, though it was asked for again", call
        elif call["op"] == "report" and not verdict.get("error"):
            yield f"{run} {name} has failed without an error", call
        elif call["op"] == "report" and all(it["status"] not in UNFINISHED for it in verdicts_of(call) if it is not verdict):
            seen.add(run)
    for run in spells.keys() - seen:
        yield f"{run} never showed one failed question among final verdicts", spells[run]


@promise(3)
def held_has_a_confirmed_witness(history):
    for call, run, question, verdict in _final_sightings(history):
        if verdict.get("status") in ("held", "measured") and call["op"] != "summary":
            claim = [ad_hoc_key(verdict), verdict.get("witness", {}).get("cut")]
            if not any(claim in sample["witnesses"] for sample in history.candidates(run)):
                yield f"{run} {question} has no witness that the audit confirmed", call


@promise(26)
def decided_verdicts_are_certified(history):
    for call, run, question, verdict in _final_sightings(history):
        if call["op"] != "summary" and verdict.get("status") in flaws.DECIDED:
            searched = any(sample["kind"] in ("hot", "wall") for sample in history.candidates(run))
            if flaw := flaws.of_certification(verdict, searched, history.strict):
                yield f"{run} {question} {flaw}", call


@promise(5, 15, 24, 117)
def reports_equal_the_local_ones(history):
    def equal(verdict, local, ad_hoc):
        return verdict == (dict(local, name=verdict.get("name")) if ad_hoc else local)

    def outline(report, run):
        return {**report, "run": run, "verdicts": [verdict.get("name") for verdict in report.get("verdicts", ())]}

    for call, run, question, verdict in _final_sightings(history):
        locals_ = [_reference(sample, question) for sample in history.candidates(run)]
        if call["op"] != "summary" and not any(equal(verdict, local, call["op"] != "report") for local in locals_):
            yield f"{run} {question} is {verdict}, but locally {locals_}", call
    for call in filter(is_final, history.calls("report")):
        wanted = [outline(sample["reports"].get(call["suite"], {}), call["run"]) for sample in history.candidates(call["run"])]
        if outline(call["reply"], call["reply"].get("run")) not in wanted:
            yield "the report's head or its list of queries differs", call


@promise(5, 52, 66)
def verdicts_are_final(history):
    first, first_in_full = {}, {}
    for call, run, question, verdict in history.sightings():
        since, status = first.get((run, question), (FOREVER, None))
        if verdict.get("status") in UNFINISHED:
            if since < call["start"]:
                yield f"{run} {question} is {verdict['status']} after it was {status}", call
            continue
        _, status = first.setdefault((run, question), (call["end"], verdict.get("status")))
        changed = call["op"] != "summary" and first_in_full.setdefault((run, question), verdict) != verdict
        if changed or status != verdict.get("status"):
            yield f"{run} {question} has changed", call
    for call in history.calls("cluster"):
        if call.get("reply", {}).get("alarms"):
            yield "the cluster got two results for one check", call


def _done_by(call):
    """A call that failed, or got no answer, may still take effect: in the short form at any time, and else until it has been repeated."""
    return call["end"] if call["status"] in SUCCEEDED else call.get("repeated_by", FOREVER)


@promise(67, tried_by="cancel")
def only_delete_cancels(history):
    def is_undone(cancel, job, call):
        return any(_done_by(cancel) < again["start"] and _done_by(again) < call["start"] for again in history.requests[job])

    for call, run, (suite, name), verdict in history.sightings():
        if verdict.get("status") == "cancelled":
            job = run, suite or name
            cancels = [cancel for cancel in history.cancels.get(job, ()) if cancel["start"] < call["end"]]
            if all(is_undone(cancel, job, call) for cancel in cancels):
                yield f"{job} is cancelled, though " + ("it was asked for again" if cancels else "nobody cancelled it"), call


@promise(54, 67, tried_by="cancel")
def delete_stops_what_is_unfinished(history):
    """An upload that had arrived before the DELETE resumes nothing, however late it ends."""

    def stands(cancel, job, call):
        resumed = any(cancel["start"] < again.get("arrived", _done_by(again)) and again["start"] < call["end"] for again in history.requests[job])
        return _done_by(cancel) < call["start"] and not resumed

    for call, run, (suite, name), verdict in history.sightings():
        job = run, suite or name
        if verdict.get("status") == "running" and any(stands(cancel, job, call) for cancel in history.cancels.get(job, ())):
            yield f"{job} is running after its DELETE", call
    for job, cancels in history.cancels.items():
        asked = min(map(_done_by, history.requests[job]), default=FOREVER)
        for cancel in cancels:
            if cancel["status"] == 404 and asked < cancel["start"]:
                yield "404 for the DELETE of an acknowledged job", cancel


@promise(61)
def summaries_are_whole(history):
    for call in history.calls("summary"):
        members = history.members(call["batch"], call["start"])
        due = {run for run in members if history.jobs.get((run, call["suite"]), FOREVER) < call["start"]}
        if call["status"] == 404 and due:
            yield "404 for a batch with acknowledged jobs", call
        for query in call["reply"]["queries"] if call["status"] == 200 else ():
            listed = [run for runs in query["runs"].values() for run in runs]
            counts = {status: len(runs) for status, runs in query["runs"].items() if runs}
            if not due <= set(listed):
                yield f"{query['name']} lacks {sorted(due - set(listed))}", call
            elif len(listed) != len(set(listed)) or counts != {status: n for status, n in query["counts"].items() if n}:
                yield f"the counts of {query['name']} disagree with its lists", call


@promise(53, 54, 57)
def deleted_runs_stay_deleted(history):
    for call in history.calls("logs", "report", *["describe"] * history.strict):
        if call["status"] == 200 and history.deleted.get(call["run"], FOREVER) < call["start"]:
            yield "a deleted run is back", call
    for deletion in history.calls("former_delete"):
        for upload in history.attempts.get(deletion["run"], [])[:1]:
            if upload["status"] in (200, 409):
                yield "a deleted run still had its name", upload


@promise(53, tried_by="delete")
def only_what_removes_or_replaces_gets_428(history):
    yield from ((flaw, call) for flaw, call in undated.refusals(history.entries, _done_by) if flaw)


@promise(58, tried_by="mortal_read")
def runs_are_kept_for_their_retention(history):
    for retention in history.calls("retention"):
        due = {}
        for call in history.calls("mortal_upload", "mortal_read"):
            gone = call["status"] == (404 if call["op"] == "mortal_read" else 201)
            if gone and any(upload["end"] < call["start"] and call["end"] < until for upload, until in due.get(call["run"], ())):
                yield f"gone within {retention['seconds']} s of an acknowledgement", call
            if call["op"] == "mortal_upload" and call["status"] in ACKNOWLEDGED:
                due.setdefault(call["run"], []).append((call, call["start"] + retention["seconds"]))


@promise(58, 83, 116, tried_by="sweep")
def runs_expire_and_leave_the_disks(history):
    for sweep in history.calls("sweep"):
        if sweep["listed"] != 0 or sweep["on_disk"]:
            yield "expired, deleted or abandoned runs are still there", sweep


@promise(56, tried_by="outlasted")
def pins_outlast_the_retention(history):
    for survey in history.calls("outlasted"):
        if survey["missing"]:
            yield "pinned runs went with the others", survey


@promise(29, tried_by="proofs")
def proofs_are_the_verified_ones(history):
    for call in history.calls("proofs"):
        if call["status"] == 404 and history.jobs.get((call["run"], call["suite"]), FOREVER) < call["start"]:
            yield "404 for an acknowledged job", call
        if call["status"] == 200 and not call.get("running"):
            if call.get("proofs", "") not in [sample["proofs"].get(call["suite"]) for sample in history.candidates(call["run"])]:
                yield "not the local report with proofs, or `verify` did not confirm that in full", call


@promise(42, tried_by="submit")
def submit_answers_as_check_does(history):
    accepted = {}
    for call in history.calls("submit", "describe"):
        if call["op"] == "describe":
            if call["status"] == 404 and accepted.get(call["run"], FOREVER) < call["start"]:
                yield "404 for a run that was submitted", call
        elif call["status"] != GAVE_UP:
            sample = history.samples[call["sample"]]
            if call["status"] != sample["exits"][call["suite"]]:
                yield "the exit code is not that of a local check", call
            elif call["reply"] != dict(sample["reports"][call["suite"]], run=call["run"]):
                yield "the report is not that of a local check", call
            elif sample["kind"] != "broken":
                accepted[call["run"]] = call["end"]
        elif call["end"] - call["start"] < SUBMITS_PATIENCE_SECONDS:
            yield "it gave up before its patience had run out", call


@promise(55, 115)
def replies_follow_the_contract(history):
    for call in history.calls(*ANSWERS):
        if flaw := flaws.of_reply(call, ANSWERS[call["op"]]):
            yield flaw, call


@promise(1, 99, tried_by="outage")
def no_acknowledgement_without_a_majority(history):
    for outage in history.calls("outage"):
        for upload in history.calls("upload"):
            if upload["status"] in ACKNOWLEDGED and outage["start"] < upload["start"] and upload["end"] < outage["end"]:
                tried_before = any(other["start"] < outage["start"] for other in history.attempts[upload["run"]])
                if history.strict or upload["status"] == 201 and not tried_before:
                    yield f"acknowledged while {outage['why']}", upload


@promise(75, tried_by="freeze")
def no_majority_means_503(history):
    for freeze in history.calls("freeze"):
        for upload in history.calls("upload"):
            within = freeze["start"] < upload["start"] and upload["end"] < freeze["end"]
            if within and upload["url"] in freeze["awake"] and upload["whole"] and "Timeout" in upload.get("failure", ""):
                yield "an upload got no answer while most ZooKeeper servers were frozen", upload


@promise(75, 100, tried_by="tolerable")
def tolerable_faults_stop_nothing(history):
    for spell in history.calls("tolerable"):
        calls = [call for call in history.calls("upload", "report") if spell["start"] < call["start"] and call["end"] < spell["end"]]
        new = {call["run"] for call in calls if call["status"] == 201}
        if not any(call["op"] == "report" and call["run"] in new and is_final(call) for call in calls):
            yield f"no run was acknowledged and decided while {spell['why']}", spell


@promise(78, tried_by="replicas")
def healthy_replicas_keep_their_runs(history):
    for survey in history.calls("replicas"):
        if survey["moved"]:
            yield "runs left a replica that was never gone, and that at most one node could not call", survey
        if not 0 < survey["runs"] == survey["compared"]:
            yield "the replicas could not be learned", survey


@promise(81, tried_by="hung_disk")
def a_node_whose_disk_hangs_gives_up_its_jobs(history):
    for survey in history.calls("hung_disk"):
        if survey["member"] or survey["jobs"] or not survey["successors"]:
            yield "a node whose disk hung stayed a member, or kept jobs", survey


@promise(87, tried_by="graceful_stop")
def a_graceful_stop_ends_in_time(history):
    """That it loses nothing is for the other promises to say."""
    for stop in history.calls("graceful_stop"):
        if flaw := flaws.of_stop(stop):
            yield flaw, stop


@promise(92, tried_by="second_cluster displacement")
def a_bucket_has_one_cluster(history):
    """That the owner keeps its runs, and acknowledges none while it is displaced, is for the other promises to say."""
    for intrusion in history.calls("second_cluster"):
        if intrusion["exits"] != [2, 2] or intrusion["ready"]:
            yield "a second cluster was not refused while the bucket's owner lived", intrusion
    for displacement in history.calls("displacement"):
        if displacement["exits"] != [0, 0]:
            yield "a silent cluster's bucket could not be taken, or not be taken back", displacement
        if displacement["silent"]:
            yield "nodes did not say that they were displaced", displacement


@promise(76, 118, tried_by="zones")
def copies_are_in_different_zones(history):
    for survey in history.calls("zones"):
        if survey["crowded"]:
            yield "runs with fewer than three zones, before any fault", survey


@promise(74, tried_by="overload")
def overload_is_refused(history):
    for trial in history.calls("overload"):
        if trial["taken"] > trial["limit"]:
            yield f"more {trial['what']} were taken than the limit", trial
        if trial["taken"] < 0.9 * trial["limit"]:
            yield f"{trial['what']} were refused well before the limit", trial
        if trial["odd"] or not trial["survived"]:
            yield f"too many {trial['what']} got something else than 503 with Retry-After", trial


@promise(72, tried_by="endless_work")
def endless_work_starves_no_upload(history):
    for flood in history.calls("endless_work"):
        if flood["running"] < flood["asked"]:
            yield "not all of the endless queries were taken and kept running", flood
        if flood["undecided"]:
            yield "uploads got no verdict among endless queries and abandoned proofs", flood


@promise(67, 73, tried_by="unwanted_work")
def unwanted_work_ends(history):
    for trial in history.calls("unwanted_work"):
        if not trial["before"]:
            yield f"the {trial['what']} never showed in /v1/cluster", trial
        if trial["after"]:
            yield f"{trial['what']} went on", trial


@promise(84, 85, 105, 106, tried_by="catalog_loss")
def a_rebuild_restores_the_catalog(history):
    """That each run, batch, suite and verdict is back is for the other promises to say."""
    for loss in history.losses:
        if not loss["noticed"]:
            yield "the cluster did not show that its catalog had lost runs", loss
        if loss["exits"] != [0, 0] or loss["set_aside"] != 0:
            yield "the rebuild failed, or acknowledged runs were set aside", loss
        if not 0 < loss["identical"] == loss["compared"]:
            yield "old reports were computed again, and not restored", loss


@promise(86, tried_by="drain")
def a_drain_ends(history):
    for drain in history.calls("drain"):
        if drain["exits"] != [0, 0]:
            yield "the drain, or its cancellation, failed", drain


@promise(88, 89, tried_by="zookeeper_view")
def a_lost_zookeeper_server_shows(history):
    for view in history.calls("zookeeper_view"):
        if view["down"] != view["gone"] or not view["count"] == view["metric"] == len(view["gone"]):
            yield "/v1/cluster or the metric does not show just the servers that are gone", view


@promise(82, tried_by="full_disk_refusal")
def a_full_disk_says_so(history):
    for refusal in history.calls("full_disk_refusal"):
        if refusal["status"] != 503 or not all(word in refusal["detail"] for word in ("disk", "full")):
            yield "with every disk at its reserve, a new run did not get a 503 that says so", refusal


@promise(1, 76, tried_by="census", flipped_bits=79, unread_damage=79)
def copies_are_on_disk(history):
    for census in history.calls("census"):
        if flaw := flaws.of_census(census):
            yield flaw, census


@promise(80, 100, tried_by="lab", power_loss_of_all=101)
def nodes_come_back(history):
    for entry in history.calls("stuck"):
        yield "a node did not become ready, though every fault had healed", entry


@promise(74, tried_by="strict")
def no_node_exits_by_itself(history):
    armed = [fault for fault in history.calls("fault") if fault["kind"] == "crash_point"]
    for ending in history.calls("exit") if history.strict else ():
        at_its_point = any(it["machine"] == ending["machine"] and it["start"] < ending["end"] < it["end"] + NOTICE_SECONDS for it in armed)
        if ending["code"] != HALTED or not at_its_point:
            yield f"{ending['machine']} exited with {ending['code']}", ending


@promise(74, 94, 95, 109, tried_by="attack")
def attacks_are_repelled(history):
    for attack in history.calls("attack"):
        if not attack["repelled"]:
            yield attack["name"], attack


@promise()
def the_audit_saw_work(history):
    """An empty record keeps every other promise."""
    for op, status in ("upload", 201), ("upload", 422), ("report", 200), ("ask", 200), ("logs", 200), ("summary", 200):
        if not any(call["status"] == status for call in history.calls(op)):
            yield f"no {op} was answered with {status}", {}
    singles = [fault for fault in history.calls("fault") if fault["kind"] == "singles_and_power_loss"]
    if singles and all(fault["detail"].startswith("0 of ") for fault in singles):
        yield "no single upload was packed, so no such pack lost power", singles[0]

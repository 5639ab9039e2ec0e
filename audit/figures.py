"""Prints what a record shows: the work done, the times measured, and each promise kept or broken."""
import collections
import json
import statistics

import checker
from clients import ACKNOWLEDGED

SILENCE_BAR_SECONDS = 10

# Without one of these entries in the record, a promise has not been put to the test.
TRIED_BY = {
    "runs_are_kept_for_their_retention": "mortal_read",
    "runs_expire_and_leave_the_disks": "sweep",
    "pins_outlast_the_retention": "outlasted",
    "no_node_exits_by_itself": "strict",
    "proofs_are_the_verified_ones": "proofs",
    "submit_answers_as_check_does": "submit",
    "no_acknowledgement_without_a_majority": "outage",
    "no_majority_means_503": "freeze",
    "tolerable_faults_stop_nothing": "tolerable",
    "healthy_replicas_keep_their_runs": "replicas",
    "copies_are_in_different_zones": "zones",
    "overload_is_refused": "overload",
    "only_delete_cancels": "cancel",
    "delete_stops_what_is_unfinished": "cancel",
    "endless_work_starves_no_upload": "endless_work",
    "unwanted_work_ends": "unwanted_work",
    "a_rebuild_restores_the_catalog": "catalog_loss",
    "a_lost_zookeeper_server_shows": "zookeeper_view",
    "a_drain_ends": "drain",
    "a_suite_version_never_changes": "add_version",
    "pins_and_tags_are_kept": "pin",
    "a_bare_name_is_never_swapped": "night_report",
    "mutes_and_merges_are_kept": "mute",
    "a_node_whose_disk_hangs_gives_up_its_jobs": "hung_disk",
    "a_graceful_stop_ends_in_time": "graceful_stop",
    "a_bucket_has_one_cluster": "second_cluster displacement",
    "a_full_disk_says_so": "full_disk_refusal",
    "copies_are_on_disk": "census",
    "nodes_come_back": "lab",
    "attacks_are_repelled": "attack",
    "uploads_resume_in_time": "down",
    "every_node_resumes_in_time": "down",
}


def longest_silence(acknowledged, start, end):
    """The longest time without an acknowledgement that began between `start` and `end`."""
    times = [start] + [at for at in acknowledged if start < at <= end]
    times.append(next((at for at in acknowledged if at > end), end))
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def silences(history):
    """For each time that one machine was down: the cluster's longest silence, and that of the worst surviving node."""
    acknowledged = [upload for upload in history.calls("upload") if upload["status"] in ACKNOWLEDGED]
    for down in history.calls("down"):
        during = {u["url"] for u in history.calls("upload") if down["start"] < u["end"] and u["start"] < down["end"]}
        by_node = [[u["end"] for u in acknowledged if u["url"] == url] for url in during - {down["url"]}]
        yield (
            down,
            longest_silence([u["end"] for u in acknowledged], down["start"], down["end"]),
            max((longest_silence(times, down["start"], down["end"]) for times in by_node), default=0),
        )


def _spread(seconds):
    return f"median {statistics.median(seconds):.1f} s, worst {max(seconds):.1f} s, of {len(seconds)}" if seconds else "not measured"


def report(histories, timed):
    """Whether all is well. Times count against their bar only if `timed`."""
    def every(*ops):
        return [entry for history in histories for entry in history.calls(*ops)]

    # A node that does not reach its crash point is killed.
    faults = collections.Counter("kill" if "not reached" in str(fault.get("detail")) else fault["kind"] for fault in every("fault"))
    print(f"{faults.total()} faults:", ", ".join(f"{kind} {count}" for kind, count in sorted(faults.items())))
    points = collections.Counter(fault["detail"] for fault in every("fault") if fault["kind"] == "crash_point")
    print("crash points:", "; ".join(f"{point} {count}" for point, count in sorted(points.items())) or "none")
    print(
        f"{len(every(*checker.ANSWERS))} calls, {sum(len(h.stored) for h in histories)} runs and",
        f"{sum(len(h.jobs) + len(h.asked) for h in histories)} jobs acknowledged,",
        f"{sum(1 for h in histories for _ in h.sightings())} verdicts seen, {len(every('attack'))} attacks",
    )
    late = sum("arrived" in upload for upload in every("upload"))
    measured, failed = (sum(it[3].get("status") == status for h in histories for it in h.sightings()) for status in ("measured", "failed"))
    print(
        f"among them: {late} late uploads, {len(every('night_report'))} reports by a bare name or a draft's,",
        f"{len(every('mute', 'merge'))} mutes and merges, {measured} measured and {failed} failed verdicts",
    )
    quiet = [silence for history in histories for silence in silences(history)]
    print("one machine down, until an upload is acknowledged:", _spread([cluster for _, cluster, _ in quiet]))
    print("one machine down, until every other node acknowledges:", _spread([node for _, _, node in quiet]))
    for when in sorted({census["when"] for census in every("census") if census["wanted"] == 3 and census["start"] < census["end"]}):
        print(f"three copies {when}:", _spread([c["end"] - c["start"] for c in every("census") if c["when"] == when]))
    print("a graceful stop:", _spread([stop["end"] - stop["start"] for stop in every("graceful_stop")]))
    print("all runs expired and off the disks:", _spread([sweep["end"] - sweep["start"] for sweep in every("sweep")]))

    broken = collections.defaultdict(list)
    for history in histories:
        for name, cases in checker.broken(history).items():
            broken[name] += cases
    if timed:
        broken["uploads_resume_in_time"] = [(f"{took:.1f} s", down) for down, took, _ in quiet if took > SILENCE_BAR_SECONDS]
        broken["every_node_resumes_in_time"] = [(f"{took:.1f} s", down) for down, _, took in quiet if took > SILENCE_BAR_SECONDS]
    untried = [name for name, cases in broken.items() if not cases and name in TRIED_BY and not every(*TRIED_BY[name].split())]
    broken = {name: cases for name, cases in broken.items() if name not in untried}
    print("not tried:", ", ".join(untried) or "nothing")
    for name, cases in broken.items():
        print(f"{'BROKEN' if cases else 'kept':6} {name}" + (f": {len(cases)} times" if cases else ""))
        for sentence, entry in cases[:3]:
            print(f"         {sentence[:700]}\n           {json.dumps(entry)[:700]}")
    failed = sum(1 for cases in broken.values() if cases)
    print(f"audit: {len(broken) - failed} passed, {failed} failed")
    return not failed

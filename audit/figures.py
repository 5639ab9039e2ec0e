"""Prints what a record shows: the work done, the times measured, and each promise kept or broken."""
import collections
import json
import statistics

import archive_rules  # noqa: F401 (it adds its rules to those of checker)
import checker
import judge
import team_rules  # noqa: F401 (the same)
import upgrade_rules  # noqa: F401 (the same)
from clients import ACKNOWLEDGED

SILENCE_BAR_SECONDS = 10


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

    outcomes = list(checker.outcomes(histories))
    for rule, column in [("uploads_resume_in_time", 1), ("every_node_resumes_in_time", 2)] * timed:
        late = [judge.Finding(f"{silence[column]:.1f} s", silence[:1]) for silence in quiet if silence[column] > SILENCE_BAR_SECONDS]
        outcomes.append(judge.Outcome(rule, [75], bool(quiet), late))
    return judge.report(outcomes)

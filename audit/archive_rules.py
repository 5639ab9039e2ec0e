"""The rules for what `archive_faults.py` records. That no acknowledged call is lost through its faults is for the other rules to say."""
from collections.abc import Iterator

from checker import grouped, promise
from history import History
from judge import Entry


@promise(100, 102, 103, tried_by="holders")
def three_holders_have_the_newest_snapshot(history: History) -> Iterator[tuple[str, Entry]]:
    for survey in history.calls("holders"):
        if len(survey["copies"]) < 3 or len(set(survey["copies"].values())) > 1:
            yield f"it has fewer than three copies, or they differ, {survey['when']}", survey


@promise(104, tried_by="growth")
def snapshots_take_the_place_of_blocks(history: History) -> Iterator[tuple[str, Entry]]:
    for growth in history.calls("growth"):
        if not growth["trimmed"]:
            yield "old blocks stayed, however much was written", growth


@promise(111, tried_by="count_large_batch")
def a_large_batch_goes_whole(history: History) -> Iterator[tuple[str, Entry]]:
    sizes, deletions = {it["batch"]: it["runs"] for it in history.calls("large_batch")}, grouped(history.calls("delete_large_batch"), "batch")
    for view in history.calls("count_large_batch"):
        if view["status"] == 200:
            allowed = {0} if any(it["start"] < view["end"] for it in deletions[view["batch"],]) else set()
            if not any(it["status"] == 200 and it["end"] < view["start"] for it in deletions[view["batch"],]):
                allowed.add(sizes[view["batch"]])
            if view["reply"]["count"] not in allowed:
                yield f"it has {view['reply']['count']} runs, and not {' or '.join(map(str, sorted(allowed)))}", view

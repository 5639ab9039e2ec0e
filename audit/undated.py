"""Where P53 allows a 428. Clients repeat such a call with its position, so only this rule sees a wrong one. `checker.py` and `race_rules.py` share it."""
import collections
from collections.abc import Callable, Iterator, Sequence

from judge import Entry

Thing = tuple[str, str]

REMOVALS = {"delete": "run", "former_delete": "run", "unpin": "pin", "delete_batch": "batch", "delete_large_batch": "batch"}
ONLY_ADD = ("pin", "check", "check_batch", "ask", "put_suite", "draft", "drain")
DONE, REFUSED = (200, 204), range(400, 500)


def _removed_by(call: Entry) -> Thing | None:
    kind = REMOVALS.get(call["op"])
    return (kind, call["batch" if kind == "batch" else "run"]) if kind else None


def _brought_by(call: Entry) -> Iterator[Thing]:
    """A batch also keeps an upload that it refuses. One that a pin has outlasted is back once it is checked."""
    uploads = call["op"].endswith("upload")
    if call.get("batch") and (uploads or call["op"] == "check_batch"):
        yield "batch", call["batch"]
    if "run" in call and (uploads or call["op"] == "pin") and call["status"] not in REFUSED:
        yield "run" if uploads else "pin", call["run"]


def refusals(calls: Sequence[Entry], over: Callable[[Entry], float]) -> Iterator[tuple[str | None, Entry]]:
    """Each call that got a 428, after what is wrong with that, if anything. A call may take effect from its start until it is `over`."""
    removals, returns = collections.defaultdict(list), collections.defaultdict(list)
    for call in calls:
        if (removed := _removed_by(call)) and call["status"] not in REFUSED:
            removals[removed].append(call)
        for brought in _brought_by(call):
            returns[brought].append(call)

    def flaw(call: Entry) -> str | None:
        if call["op"] in ONLY_ADD or call["op"].endswith("upload"):
            return "428 for a call that only adds"
        if not (thing := _removed_by(call)):
            return None
        ends = removals[thing] + (removals["run", thing[1]] if thing[0] == "pin" else [])
        gone = [it["start"] for it in ends if it["status"] in DONE and it["end"] < call["start"]]
        # A batch stays for as long as a pin keeps one of its runs.
        is_kept = thing[0] == "batch" and any(it.get("reply", {}).get("pinned") for it in ends)
        if gone and not is_kept and not any(max(gone) < over(it) and it["start"] < call["end"] for it in returns[thing]):
            return f"428, though this {thing[0]} is gone"
        return None

    return ((flaw(call), call) for call in calls if call.get("dated_after_428"))

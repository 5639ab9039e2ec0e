"""What can be wrong with one entry of a record, whatever the others say. `checker.py` and `race_rules.py` share these. Each gives a sentence, or nothing."""
from collections.abc import Collection

from judge import Entry

# By docs/operations.md, a node needs this long to hand its work over.
STOP_SECONDS = 30

DECIDED = "held", "never_held", "avoidable", "measured"
IN_FULL, LESS = "confirmed in full", ("confirmed in part", "not confirmed")


def of_reply(call: Entry, answers: Collection[int]) -> str | None:
    """Besides its `answers`, any call may get 503, or none."""
    status = call["status"]
    if status not in (*answers, 0, 503):
        return f"{status} is no answer to this call"
    if "unreadable" in call:
        return "the body can't be read"
    if call.get("item"):  # One run of many has no headers of its own.
        return "a run was refused without a reason" if status >= 400 and not call["reply"].get("problem") else None
    if status >= 400 and not call.get("Content-Type", "").startswith("application/problem+json"):
        return "an error that is not a problem document"
    if status == 503 and "Retry-After" not in call:
        return "503 without Retry-After"
    if status == 200 and call["op"] == "ask" and "Location" not in call:
        return "an ad-hoc verdict without a Location"
    return None


def of_rejection(upload: Entry, planted: str, local: Collection[object]) -> str | None:
    """`local` has the problems that each local check of these logs has found."""
    problems = upload.get("reply", {}).get("rejected", [])
    if upload["status"] != 422:
        return "broken logs were acknowledged"
    if planted not in [problem.get("code") for problem in problems]:
        return "the planted problem is not among the reasons"
    return "the reasons are not those of a local check" if any(problems != found for found in local) else None


def of_certification(verdict: Entry, searched: bool, strict: bool = True) -> str | None:
    """Of a decided verdict. Only the proof of a long search may be beyond the checker."""
    if not (words := verdict.get("certified")):
        return "does not say what the independent checker confirmed"
    if not strict or words == IN_FULL:
        return None
    by_witness = verdict["status"] == "held" and verdict["query"].startswith("possibly")
    return f"is only {words}" if by_witness or not searched or not words.startswith(LESS) else None


def of_stop(stop: Entry) -> str | None:
    seconds = stop["end"] - stop["start"]
    return f"{stop['machine']} took {seconds:.0f} s to stop" if seconds > STOP_SECONDS else None


def of_census(census: Entry) -> str | None:
    return f"runs with fewer than {census['wanted']} good copies {census['when']}" if census["short"] else None

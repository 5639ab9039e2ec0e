"""The rules for what `teams.py` and `hook_receiver.py` record: the gate, named tokens, the trail and hooks."""
import collections
from collections.abc import Iterator

from checker import grouped, promise
from history import FOREVER, SUCCEEDED, History
from judge import Entry
from teams import REJECTED, SHORT

Breaches = Iterator[tuple[str, Entry]]


def _nights(history: History) -> dict[str, tuple[Entry, set[str]]]:
    """Each batch that got all its uploads, and the failures that its line had recorded before. A line's nights don't overlap."""
    recorded = {call["batch"] for call in history.calls("record_night") if call["status"] == 200}
    known, nights = collections.defaultdict[str, set[str]](set), {}
    for night in history.calls("night"):
        nights[night["batch"]] = night, set(known[night["line"]])
        if night["batch"] in recorded:
            known[night["line"]].update(night["symptoms"])
    return nights


def _acknowledged(calls: list[Entry]) -> float:
    return min((call["end"] for call in calls if call["status"] in SUCCEEDED), default=FOREVER)


def _begun(calls: list[Entry]) -> float:
    return min((call["start"] for call in calls), default=FOREVER)


@promise(43, 113, tried_by="night")
def only_a_recorded_night_excuses(history: History) -> Breaches:
    """Nor does a batch pass while it lacks a run or a verdict."""
    nights = _nights(history)
    for gate in history.calls("gate"):
        night, known = nights.get(gate["batch"], ({"end": FOREVER}, set()))
        sent = night["end"] < gate["start"]
        if gate["status"] == 404 and sent:
            yield "404 for a batch whose runs were acknowledged", gate
        elif gate["status"] == 200:
            digest = gate["reply"]["digest"]
            if sent and not digest["running"]:
                true = 1 if set(night["symptoms"]) - known else {REJECTED: 2, SHORT: 3, None: 0}[night["flaw"]]
                if digest["gate"]["exit"] != true:
                    yield f"the gate says {digest['gate']['exit']}, and not {true}, for {night} after {sorted(known)}", gate
            elif digest["gate"]["exit"] == 0:
                yield "the gate passes a batch that lacks a run or a verdict", gate


@promise(122, tried_by="use_token")
def a_token_works_until_it_is_revoked(history: History) -> Breaches:
    """It is used only once its creation has been acknowledged."""
    revocations = grouped(history.calls("revoke_token"), "token")
    for use in history.calls("use_token"):
        allowed = {0, 503}
        if use["start"] < _acknowledged(revocations[use["token"],]):
            allowed.add(404 if use["own"] else 403)
        if _begun(revocations[use["token"],]) < use["end"]:
            allowed.add(401)
        if use["status"] not in allowed:
            yield f"{use['status']}, and not one of {sorted(allowed)}", use


@promise(123, tried_by="trail")
def a_deed_is_stored_with_its_effect(history: History) -> Breaches:
    """A token's run is uploaded, pinned and deleted, each once. After a rebuild the operator repeats deletions that have no answer yet."""
    calls = grouped(history.calls("pin", "delete", "describe"), "op", "run")
    for read in history.calls("trail"):
        if read["status"] != 200 or (run := read["run"]) not in history.stored:
            continue
        deeds, sights = read["reply"]["deeds"], [it for it in calls["describe", run] if history.stored[run]["end"] < it["start"]]
        made = {(call.get("token", "write.token"), f"{call['op']} run", run) for call in calls["pin", run] + calls["delete", run]}
        if any((deed["actor"], deed["action"], deed["subject"]) not in made for deed in deeds):
            yield "a deed is put down to another token or name", read
        effects = {
            "pin": [(it, it["reply"]["pinned"]) for it in sights if it["status"] == 200],
            "delete": [(it, it["status"] == 404) for it in sights if it["status"] in (200, 404)],
        }
        for op, seen in effects.items():
            if not any(deed["action"] == f"{op} run" for deed in deeds):
                since = min([_acknowledged(calls[op, run]), *(it["end"] for it, done in seen if done)])
                if since < read["start"] and read["reply"].get("next") is None:
                    yield f"the trail lacks a {op} that has taken effect", read
            elif read["end"] < _begun(calls[op, run]) or any(read["end"] < it["start"] for it, done in seen if not done):
                yield f"the trail has a {op} that has had no effect", read


@promise(124, tried_by="add_hook")
def each_event_happens_once_and_is_delivered(history: History) -> Breaches:
    nights, identities = _nights(history), dict[tuple[str, str, str], str]()
    taken = collections.defaultdict(set)
    for delivery in history.calls("delivery"):
        event = delivery["data"]["batch"], delivery["type"], delivery["data"].get("issue")
        if not delivery["signed"]:
            yield "its signature is wrong", delivery
        if event not in identities and delivery["id"] in identities.values():
            yield "two events have one id", delivery
        if identities.setdefault(event, delivery["id"]) != delivery["id"]:
            yield "one event has two ids", delivery
        if delivery["taken"]:
            taken[event[:2]].add(event)
    gated = {gate["batch"] for gate in history.calls("gate") if gate["stores"] and gate["status"] == 200}
    for batch, (night, known) in nights.items():
        symptoms, ends_issues = set(night["symptoms"]), night["role"] == "line" and not night["flaw"]
        due = {"issue.reported": len(symptoms - known), "issue.gone": len(known - symptoms) * ends_issues, "batch.ended": 1}
        for kind, most in due.items():
            least = most if batch in gated or kind == "batch.ended" and not night["flaw"] else 0
            if not least <= len(taken[batch, kind]) <= most:
                yield f"{len(taken[batch, kind])} of {kind} were delivered, and not {most}", night

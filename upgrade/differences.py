"""Holds an answer against the one that the old version gave. The new one may have more keys."""

import json
import re
from collections.abc import Callable, Iterator
from typing import Any

from lab import KEEPERS, Fixture, Lab, eventually
from reads import read_settled

ALL = ""
BEFORE_3_0 = "d6bdd11|0a21eca|54240ace|5939ae0c"
FROM_3_0 = "a69feb80|7c4b92d1"

# Whether an old value may have turned into this new one.
Change = Callable[[Any, Any], bool]


def becomes(*values: Any) -> Change:
    return lambda _, now: now in values


def grows_by(more: int) -> Change:
    return lambda was, now: bool(now == was + more)


def gains(run: str) -> Change:
    return lambda was, now: bool(now == sorted([*was, run]))


def any_number(_: Any, now: Any) -> bool:
    return isinstance(now, int) and now >= 0


def newer(was: Any, now: Any) -> bool:
    return isinstance(now, str) and now > was


def is_found(was: Any, now: Any) -> bool:
    return (was["status"], now["status"]) == (404, 200)


def lacks_pull_requests(was: Any, now: Any) -> bool:
    return bool(now == [night for night in was if not re.match("pull|with-", night["batch"])])


def gains_the_expired_run(was: Any, now: Any) -> bool:
    return [(it["key"], it["count"]) for it in now] == [(EXPIRED, 1)] + [(it["key"], it["count"]) for it in was]


EXPIRED = "runs that did not pass have expired"
RESUMED = r"/runs/unfinished/checks/slow$"
NOT_ASKED = r"/batches/(tuesday/checks/(other|nightly@v1)|monday/checks/nightly@v2)/"
AGED = r"/batches/aged/checks/(?!nightly/)"
TUESDAY = r"/tuesday/checks/nightly.*/digest$"
NIGHTLY_ISSUES = r"/suites/nightly.*/issues$"
OTHER_ISSUES = r"/suites/other/issues$"
GATED_WITHOUT_A_NIGHT = r"/batches/(pull/checks/gated|(with-[a-z]+|again)/checks/judged)/"
JUDGED_ISSUES = r"/suites/judged/issues$"
GATED_SINCE = r"/batches/again/checks/judged/"

# The versions, the path, the place in the answer and the change, of each difference that is meant.
MEANT: list[tuple[str, str, str, Change]] = [
    # The check was open at the stop, so another engine has finished it, in its own time and at its own position.
    (ALL, RESUMED, r"/engine$", newer),
    (ALL, RESUMED, r"/stats/", any_number),
    ("d6bdd11|0a21eca", RESUMED, r"/reason/key$", becomes("an event changing x")),
    ("d6bdd11|0a21eca", RESUMED, r"/reason/sentences$", lambda _, now: "n0.jsonl:2" in now[0]),
    ("d6bdd11|0a21eca", r"/batches/searches/checks/slow/digest$", r"/groups/0/key$", becomes("an event changing x")),
    (f"{FROM_3_0}|54ea5597", r"/batches/searches/checks/slow/digest$", r"/costs/.*millis$", any_number),
    (f"{FROM_3_0}|54ea5597", r"/batches$", r"/batches/0/changed$", any_number),
    # A report with no verdict names the engine that is running.
    (ALL, r"/runs/cancelled/checks/slow$", r"/engine$", newer),
    # Such a gate's answer was not stored, so the batch is no pass until it is gated again. Nor does its --since count.
    (FROM_3_0, GATED_WITHOUT_A_NIGHT, r"/gate/state$", becomes("unanswered")),
    (FROM_3_0, GATED_WITHOUT_A_NIGHT, r"/gate/exit$", becomes(3)),
    (FROM_3_0, GATED_WITHOUT_A_NIGHT, r"/gate/message$", becomes("an earlier version gated it and kept no answer, so it must be gated again")),
    (FROM_3_0, GATED_SINCE, r"/gate/excused_by$|/body/since$", becomes(None)),
    (FROM_3_0, GATED_SINCE, r"/gate/news$", becomes(1)),
    (FROM_3_0, GATED_SINCE, r"/issues/0/state$", becomes("new")),
    (FROM_3_0, GATED_SINCE, r"/issues/0/(symptoms/0/)?first_seen$", becomes("again")),
    (FROM_3_0, GATED_SINCE, r"/issues/0/nights$", lambda was, now: now == was[-1:]),
    (FROM_3_0, f"{GATED_SINCE}|{JUDGED_ISSUES}", r"/issues/0/alarming$", becomes(True)),
    # In the list of issues, pull requests count only for an issue that no other batch has.
    (FROM_3_0, r"/suites/gated/issues$", r"/issues/1/last_seen$", becomes("second")),
    (FROM_3_0, r"/suites/gated/issues$", r"/issues/1/symptoms/0/run$", becomes("second-0")),
    (FROM_3_0, r"/suites/gated/issues$", r"/issues/1/nights$", lacks_pull_requests),
    (FROM_3_0, JUDGED_ISSUES, r"/issues/[0-5]/nights$", lacks_pull_requests),
    (FROM_3_0, JUDGED_ISSUES, r"/issues/0/state$", becomes("new")),
    (FROM_3_0, JUDGED_ISSUES, r"/issues/0/(symptoms/0/)?first_seen$", becomes("again")),
    (FROM_3_0, JUDGED_ISSUES, r"/issues/[15]/(symptoms/0/)?first_seen$", becomes("release-3")),
    (FROM_3_0, JUDGED_ISSUES, r"/issues/2/symptoms$", lambda was, now: len(now) == 1 and was[0].items() <= now[0].items()),
    # These two batches share a run. A check that only the other has asked for no longer counts.
    (BEFORE_3_0, NOT_ASKED, r"/doubtful$|/notices/[01]/count$", grows_by(1)),
    (BEFORE_3_0, NOT_ASKED, r"/notices/[01]/runs$", gains("monday-1")),
    (BEFORE_3_0, NOT_ASKED, r"/(failed|decided)$", becomes(0)),
    (BEFORE_3_0, NOT_ASKED, r"/(groups|some)$", becomes([])),
    (BEFORE_3_0, NOT_ASKED, r"/counts/|/peak$", becomes(None)),
    ("54240ace", r"/batches/monday$", r"/suites$", becomes(["nightly@v1", "other"])),
    ("54240ace", r"/batches/tuesday$", r"/suites$", becomes(["nightly@v2"])),
    ("0a21eca", r"/batches/tuesday$", r"/suites$", becomes(["nightly@v2", "other"])),
    # Its expired run is one of its runs for every suite, and not only in one digest.
    ("5939ae0c", AGED, r"/body/(runs|doubtful)$", grows_by(1)),
    ("5939ae0c", AGED, r"/body/unchecked$", gains("expired+runs")),
    ("5939ae0c", AGED, r"/body/notices$", gains_the_expired_run),
    ("5939ae0c", r"/batches/aged/checks/nightly(@v1)?/digest$", r"/notices/0/key$", becomes(EXPIRED)),
    # Only a line's nights make a failure old, and there are none yet. A batch without failures has no issues then.
    (BEFORE_3_0, r"/digest$", r"/body/since$", becomes(None)),
    (BEFORE_3_0, r"^(?!.*/(monday/checks/(nightly|nightly@v1|other)|tuesday/checks/nightly(@v2)?|wednesday/checks/flaky|slow)/).*/digest$",
     r"/body/issues$", becomes([])),
    (BEFORE_3_0, TUESDAY, r"/nights$", lambda was, now: now == was[-1:]),
    (BEFORE_3_0, TUESDAY, r"/first_seen$", becomes("tuesday")),
    (BEFORE_3_0, TUESDAY, r"/issues/[01]/state$", becomes("new")),
    (BEFORE_3_0, f"{TUESDAY}|{NIGHTLY_ISSUES}|{OTHER_ISSUES}", r"/alarming$", becomes(True)),
    # A digest's own night counts its unchecked runs too.
    (BEFORE_3_0, r"/monday/checks/nightly.*/digest$", r"/nights$", lambda was, now: now == [was[-1] | {"runs": 9}]),
    (BEFORE_3_0, r"/monday/checks/other/digest$", r"/nights/0/runs$", becomes(9)),
    # 2.0 counted one version of a suite for each night, and could choose another batch's.
    ("54240ace", NIGHTLY_ISSUES, r"/issues/0/(runs|symptoms/0/runs|nights/2/failed)$", becomes(3)),
    ("54240ace", NIGHTLY_ISSUES, r"/issues/1/(runs|symptoms/0/runs|nights/2/failed)$", becomes(1)),
    ("54240ace", NIGHTLY_ISSUES, r"/nights/2/runs$", becomes(4)),
    ("54240ace", NIGHTLY_ISSUES, r"/symptoms/0/suite$|/issues/1/(last_seen|symptoms/0/run)$", becomes("nightly@v2", "tuesday", "tuesday-2")),
    ("54240ace", OTHER_ISSUES, r"/(runs|run|last_seen|state)$", becomes(7, "monday-0", "monday", "new")),
    ("54240ace", OTHER_ISSUES, r"/nights$", lambda was, now: now == was[:1]),
    # Mended rejections and warnings were counted too. The batch's own list is compared.
    (BEFORE_3_0, r"/batches$", r"/rejected$", lambda was, now: (was, now) == (2, 1)),
    # Keys that are gone, and an empty list of nodes that could go.
    (BEFORE_3_0, ALL, r"/rejected/[0-9]/clock$", becomes(None)),
    (ALL, r"/drain$", r"/body/away$", lambda _, now: isinstance(now, list)),
    ("0a21eca", r"/digest$", r"/(before|stopped|change)$", becomes(None)),
    ("(0a21eca|54240ace)-bucket", r"/drain$", r"/may_go$", becomes(False)),
    # Calls and parameters that came later.
    ("d6bdd11", r"/results$|/versions$|/drain$", r"^$", is_found),
    ("d6bdd11|0a21eca", r"/issues$", r"^$", is_found),
    ("d6bdd11", r"/runs\?(pinned=|tag=|batch=(aged|only-rejected))", r"/(count|runs)$", becomes(0, [])),
    ("d6bdd11", r"/runs\?batch=searches", r"/(count|runs)$", becomes(1, ["unfinished"])),
    ("d6bdd11", r"/runs\?batch=tuesday", r"/(count|runs)$", becomes(4, ["monday-1", "tuesday-0", "tuesday-1", "tuesday-2"])),
    ("d6bdd11", r"/runs\?batch=monday", r"/(count|runs)$",
     becomes(9, ["late", "mended", "monday-0", "monday-1", "monday-2", "monday-3", "monday-4", "unasked", "unsealed"])),
]

# The versions, the path and the place of lists whose order is not promised or has changed, and the key that orders them here.
REORDERED = [
    (ALL, r"/flaky/(issues|digest)$", r"/symptoms$", "question"),
    ("0a21eca", r"/batches/(monday|tuesday)$", r"/suites$", ""),
    ("54240ace", TUESDAY, r"/issues$", "id"),
    (BEFORE_3_0, r"/tuesday/checks/other/digest$", r"/queries$", "name"),
]

# The versions and the path of an answer, and values that it must now have in place of the old ones.
CHANGED: list[tuple[str, str, dict[str, Any]]] = [
    # The run that failed and expired keeps its batch from passing.
    ("5939ae0c", r"/batches/aged/checks/nightly/(results|digest)$", {"runs": 2, "doubtful": 1}),
]

# A deleted batch's pinned run is still listed, which is compared, but it counts in no result.
# A deletion that the old version has ended leaves no trace of itself, so that batch must read as it did.
CHANGED_BY_DELETING: list[tuple[str, str, dict[str, Any]]] = [
    ("5939ae0c", r"/batches/doomed/checks/.*/(results|digest)$", {"runs": 0, "doubtful": 0}),
    ("5939ae0c", r"/batches/doomed/checks/.*/digest$", {"notices": []}),
]


def all_differences(lab: Lab, deletion_was_open: bool) -> list[str]:
    found: list[str] = []
    for path, old in json.loads((lab.folder / "answers.json").read_text()).items():
        if path.endswith("/drain"):  # No node may go before one that has only just joined has its copy of the archive.
            eventually("the archive's copies", lambda: all(lab.send("GET", "/readyz?warm=true", node=node)[0] == 200 for node in KEEPERS))
        found += differences(lab.fixture, path, old, read_settled(lab, path), deletion_was_open)
    return found


def differences(fixture: Fixture, path: str, old: Any, new: Any, deletion_was_open: bool) -> Iterator[str]:
    for versions, paths, values in CHANGED + (CHANGED_BY_DELETING if deletion_was_open else []):
        if old["status"] == 200 and re.search(versions, str(fixture)) and re.search(paths, path):
            old = old | {"body": old["body"] | values}
    if re.search(FROM_3_0, str(fixture)) and re.search(GATED_WITHOUT_A_NIGHT + "digest$", path) and old["status"] == 200:
        # An issue that a pull request only lacks is not gone.
        old = old | {"body": old["body"] | {"issues": [it for it in old["body"]["issues"] if it["state"] != "gone"]}}
    for versions, paths, places, key in REORDERED:
        if re.search(versions, str(fixture)) and re.search(paths, path):
            old, new = ordered("", old, places, key), ordered("", new, places, key)
    for place, was, now in unequal("", old, new):
        if not any(all(map(re.search, meant[:3], (str(fixture), path, place))) and meant[3](was, now) for meant in MEANT):
            yield f"{path} {place}: was {str(was)[:150]}, is {str(now)[:150]}"


def ordered(place: str, value: Any, places: str, key: str) -> Any:
    if isinstance(value, dict):
        return {name: ordered(f"{place}/{name}", part, places, key) for name, part in value.items()}
    if isinstance(value, list) and re.search(places, place):
        return sorted(value, key=lambda it: it[key] if key else it)
    if isinstance(value, list):
        return [ordered(f"{place}/{index}", part, places, key) for index, part in enumerate(value)]
    return value


def unequal(place: str, old: Any, new: Any) -> Iterator[tuple[str, Any, Any]]:
    if isinstance(old, dict) and isinstance(new, dict) and old.get("status") == new.get("status"):
        for key, value in old.items():
            yield from unequal(f"{place}/{key}", value, new.get(key))
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, (was, now) in enumerate(zip(old, new)):
            yield from unequal(f"{place}/{index}", was, now)
    elif old != new:
        yield place, old, new

"""Holds an answer against the one that the old version gave. The new one may have more keys."""

import json
import re
from collections.abc import Iterator
from typing import Any

from lab import KEEPERS, Fixture, Lab, eventually
from reads import read_settled

ALL = ""
BEFORE_2_1 = "d6bdd11|0a21eca|54240ace"

# The versions, the path, and the place in the answer, of each difference that is meant.
MEANT = [
    # The check was open at the stop, so another engine has finished it.
    (ALL, r"/runs/unfinished/checks/slow$", r"/engine$|/stats/|/reason/"),
    (BEFORE_2_1, r"/batches/searches/checks/slow/digest$", r"/groups/0/key$"),
    ("a69feb80", r"/batches/searches/checks/slow/digest$", r"/costs/.*millis$"),
    ("a69feb80", r"/batches$", r"/batches/0/changed$"),
    # A report with no verdict names the engine that is running.
    (ALL, r"/runs/cancelled/checks/slow$", r"/engine$"),
    # These two batches share a run. A check that only the other has asked for no longer counts.
    (ALL, r"/batches/(tuesday/checks/(other|nightly@v1)|monday/checks/nightly@v2)", r"/body/"),
    (BEFORE_2_1, r"/batches/(monday|tuesday)$", r"/suites"),
    # Its expired run is one of its runs for every suite, and not only in one digest.
    ("5939ae0c", r"/batches/aged/checks/(?!nightly/)", r"/body/(runs|unchecked|doubtful|notices)"),
    ("5939ae0c", r"/batches/aged/checks/nightly/digest$", r"/notices/0/key$"),
    # Only a line's nights make a failure old, and there are none yet.
    (ALL, r"/digest$", r"/body/since$|/body/issues$|/nights"),
    (ALL, r"/tuesday/checks/nightly.*/digest$", r"/body/issues/"),
    (ALL, r"/issues$", r"/alarming$"),
    # The order of a merged issue's symptoms is not promised.
    (ALL, r"/flaky/(issues|digest)$", r"/symptoms/[0-9]/(question|key|run)$"),
    # 2.0 counted one version of a suite for each night, and could choose another batch's.
    ("54240ace", r"/suites/(nightly|other).*/issues$", r"/(runs|symptoms|nights|last_seen|state)\b"),
    # Mended rejections and warnings were counted too. The batch's own list is compared.
    (ALL, r"/batches$", r"/rejected$"),
    # Keys that are gone, and an empty list of nodes that could go.
    (ALL, ALL, r"/rejected/[0-9]/clock$|/body/away$"),
    ("0a21eca", r"/digest$", r"/(before|stopped|change)$"),
    ("(0a21eca|54240ace)-bucket", r"/drain$", r"/may_go$"),
    # Calls and parameters that came later.
    ("d6bdd11", r"/results$|/versions$|/drain$|/runs\?(pinned|tag|batch)=", ALL),
    ("d6bdd11|0a21eca", r"/issues$", ALL),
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
    for place, was, now in unequal("", old, new):
        if not any(all(map(re.search, meant, (str(fixture), path, place))) for meant in MEANT):
            yield f"{path} {place}: was {str(was)[:150]}, is {str(now)[:150]}"


def unequal(place: str, old: Any, new: Any) -> Iterator[tuple[str, Any, Any]]:
    if isinstance(old, dict) and isinstance(new, dict) and old.get("status") == new.get("status"):
        for key, value in old.items():
            yield from unequal(f"{place}/{key}", value, new.get(key))
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, (was, now) in enumerate(zip(old, new)):
            yield from unequal(f"{place}/{index}", was, now)
    elif old != new:
        yield place, old, new

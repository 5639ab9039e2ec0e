"""The rules for what `rolling_upgrade.py` records. That nothing is lost and no verdict changes is for the other rules to say."""
from collections.abc import Iterator

from checker import promise
from history import History
from judge import Entry


@promise(87, 133, tried_by="formats")
def the_format_changes_once_all_nodes_read_it(history: History) -> Iterator[tuple[str, Entry]]:
    surveys, upgraded = history.calls("formats"), False
    for survey in surveys:
        changed = [survey["level"] > surveys[0]["level"], survey["new_rows"] > 0]
        if upgraded and not all(changed):
            yield "the catalog has the older format, though all nodes had been upgraded", survey
        upgraded = upgraded or not survey["older"]
        if not upgraded and any(changed):
            yield "the catalog has the newer format, though a node is still to be upgraded", survey


@promise(133, tried_by="older_node older_rebuild")
def an_older_node_refuses_and_says_why(history: History) -> Iterator[tuple[str, Entry]]:
    for answer in history.calls("older_node"):
        if answer["status"] != 503 or "format level" not in answer["said"]:
            yield "it did not answer with a 503 that names the format level", answer
    for rebuild in history.calls("older_rebuild"):
        if rebuild["exit"] == 0:
            yield "it rebuilt a catalog that it can't read", rebuild

"""Each query of protocol.toml, against logs that break its promise and against the nearest logs that keep it."""
import contextlib
import copy
import io
import json
import tempfile
import unittest
from pathlib import Path

import protocol

CUTCHECK = protocol.REPOSITORY / "cutcheck"
STORED = {"synced": {"r/1": True}, "copy": {"r/1": True}}
HEALTHY = {
    "a": [
        {"set": STORED},
        {"recv": ["b#1"]},
        {"set": {"acknowledged": {"r/1": True}, "needed": {"r/1": "r"}, "verdict": {"q": "held"}}},
        {"set": {"searched_from": {"s@0": True}, "continues_at": {"s@half": "s"}}},
    ],
    "b": [
        {"set": STORED, "send": [{"id": "b#1", "to": "a"}]},
        {"set": {"verdict": {"q": "held"}}},
        {"set": {"searched_from": {"s@half": True}, "continues_at": {"s@1": "s"}}},
        {"set": {"exhausted": {"s": True}, "continues_at": {"s@0": "s"}, "searched_from": {"s@1": True}}},
    ],
}
REMOVAL = {"set": {"copy": {"r/1": None}}}


class ProtocolTest(unittest.TestCase):
    def setUp(self):
        self.logs = copy.deepcopy(HEALTHY)

    def assert_fails(self, *queries):
        with tempfile.TemporaryDirectory() as scratch, contextlib.redirect_stdout(io.StringIO()):
            folder = Path(scratch, "protocol")
            folder.mkdir()
            for node, events in self.logs.items():
                (folder / f"{node}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in [{"init": {}}, *events]))
            self.assertEqual(protocol.check(CUTCHECK, folder), list(queries))

    def test_a_released_run_may_lose_its_copies(self):
        self.logs["a"].append({"set": {"released": {"r": True}}})
        self.logs["b"].append(REMOVAL)
        self.assert_fails()

    def test_a_confirmation_that_nobody_waited_for(self):
        self.logs["a"].append(self.logs["a"].pop(1))
        self.assert_fails(protocol.EARLY_ACKNOWLEDGEMENT, "needed_copy_removed")

    def test_a_needed_copy_is_removed(self):
        self.logs["b"].append(REMOVAL)
        self.assert_fails("needed_copy_removed")

    def test_a_needed_report_is_removed(self):
        stored, removal = {"set": {"copy": {"r/2": True}}}, {"set": {"copy": {"r/2": None}}}
        self.logs["b"] += [dict(stored, send=[{"id": "b#2", "to": "a"}])]
        self.logs["a"] += [dict(stored, recv=["b#2"]), {"set": {"needed": {"r/2": "r"}}}]
        self.assert_fails()
        self.logs["b"].append(removal)
        self.assert_fails("needed_copy_removed")

    def test_a_verdict_changes(self):
        self.logs["b"].append({"set": {"verdict": {"q": "never_held"}}})
        self.assert_fails("two_nodes_gave_different_final_verdicts", "a_node_changed_a_final_verdict")

    def test_a_unit_is_skipped(self):
        for node, event in ("a", 3), ("b", 2):
            self.setUp()
            del self.logs[node][event]
            self.assert_fails("never_held_with_a_unit_uncovered")

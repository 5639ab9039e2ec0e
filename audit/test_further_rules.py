"""The rules for teams, the archive and upgrades must pass a sound record, and catch each way of breaking them. The judge must name only listed promises."""
import itertools
import unittest

import checker
import figures  # noqa: F401 (it imports every module whose rules judge a record)
import judge
import race_rules
from history import History

RULES = [rule for rule in checker.PROMISES if rule.__module__ != "checker"]
LEFT_OUT = dict(op="nothing")


def saying(exit, running=0):
    return dict(reply={"digest": {"running": running, "gate": {"exit": exit}}})


def night(batch, symptoms, exit, flaw=None, role="line"):
    gate = dict(op="gate", batch=batch, stores=True, status=200, **saying(exit))
    return {f"{batch} sent": dict(op="night", batch=batch, line="l", role=role, symptoms=symptoms, flaw=flaw), batch: gate, **delivery(batch, "batch.ended")}


def delivery(batch, kind):
    return {f"{batch} {kind}": dict(op="delivery", id=batch + kind, type=kind, data={"batch": batch}, signed=True, taken=True)}


def trail(*actions, actor="t"):
    return dict(op="trail", token="t", run="r", status=200, reply={"deeds": [{"actor": actor, "subject": "r", "action": f"{it} run"} for it in actions]})


def counted(runs):
    return dict(op="count_large_batch", batch="b", status=200, reply={"count": runs})


SOUND = {
    "hook": dict(op="add_hook", status=201),
    "early": dict(op="gate", batch="trial", stores=False, status=200, **saying(3)),
    **night("trial", ["x"], 1, role="base"), **delivery("trial", "issue.reported"),
    **night("first", ["x"], 1), **delivery("first", "issue.reported"),
    "repeated": delivery("first", "issue.reported")["first issue.reported"],
    "recorded": dict(op="record_night", batch="first", status=200),
    "first again": dict(op="gate", batch="first", stores=False, status=200, **saying(1)),
    **night("second", ["x"], 0), **night("short", ["x"], 3, "short"), **night("rejected", ["x"], 2, "rejected"),
    **night("clean", [], 0), **delivery("clean", "issue.gone"),
    "own": dict(op="use_token", token="t", own=True, status=404),
    "foreign": dict(op="use_token", token="t", own=False, status=403),
    "upload": dict(op="upload", run="r", status=201, batch=None, suite=None),
    "no deed": trail(),
    "pin": dict(op="pin", token="t", run="r", status=0),
    "pinned": dict(op="describe", run="r", status=200, reply={"pinned": True}),
    "one deed": trail("pin"),
    "still pinned": dict(op="describe", run="r", status=200, reply={"pinned": True}),
    "delete": dict(op="delete", token="t", run="r", status=204),
    "two deeds": trail("pin", "delete"),
    "revoke": dict(op="revoke_token", token="t", status=204),
    "revoked": dict(op="use_token", token="t", own=True, status=401),
    "holders": dict(op="holders", when="then", copies=dict.fromkeys("abc", "hash")),
    "growth": dict(op="growth", trimmed=True),
    "large": dict(op="large_batch", batch="b", runs=9),
    "all": counted(9),
    "given up": dict(op="delete_large_batch", batch="b", status=0),
    "either": counted(9),
    "deleted": dict(op="delete_large_batch", batch="b", status=200),
    "none": counted(0),
    "before": dict(op="formats", older=["a", "b"], level=1, new_rows=0),
    "mixed": dict(op="formats", older=["b"], level=1, new_rows=0),
    "just upgraded": dict(op="formats", older=[], level=1, new_rows=0),
    "one taken back": dict(op="formats", older=["b"], level=2, new_rows=5),
    "refusal": dict(op="older_node", status=503, said="the catalog has format level 2"),
    "refused rebuild": dict(op="older_rebuild", exit=2),
}

BREACHES = {
    "only_a_recorded_night_excuses": [
        *[(name, saying(0)) for name in ("early", "trial", "first", "first again", "short", "rejected")],
        ("second", saying(1)), ("second", saying(0, running=1)), ("second", dict(status=404)), ("recorded", LEFT_OUT),
    ],
    "a_token_works_until_it_is_revoked": [("own", dict(status=401)), ("foreign", dict(status=404)), ("revoked", dict(status=404)), ("revoke", LEFT_OUT)],
    "a_deed_is_stored_with_its_effect": [
        ("no deed", trail("pin")), ("one deed", trail()), ("one deed", trail("pin", actor="write.token")), ("two deeds", trail("pin")),
        ("still pinned", dict(reply={"pinned": False})),
    ],
    "each_event_happens_once_and_is_delivered": [
        ("repeated", dict(signed=False)), ("repeated", dict(id="new")), ("trial issue.reported", dict(id="trialbatch.ended")),
        ("trial issue.reported", dict(taken=False)), ("clean issue.gone", LEFT_OUT), ("short batch.ended", LEFT_OUT),
        ("repeated", delivery("second", "issue.reported")["second issue.reported"]),
    ],
    "three_holders_have_the_newest_snapshot": [("holders", dict(copies=dict(a="x", b="x"))), ("holders", dict(copies=dict(a="x", b="x", c="y")))],
    "the_format_changes_once_all_nodes_read_it": [
        ("mixed", dict(level=2)), ("mixed", dict(new_rows=1)), ("one taken back", dict(level=1)), ("one taken back", dict(new_rows=0)),
    ],
    "an_older_node_refuses_and_says_why": [("refusal", dict(status=200)), ("refusal", dict(said="no keeper")), ("refused rebuild", dict(exit=0))],
    "snapshots_take_the_place_of_blocks": [("growth", dict(trimmed=False))],
    "a_large_batch_goes_whole": [("all", counted(0)), ("either", counted(4)), ("none", counted(9))],
}


def history(changed=None, change=None, strict=False):
    entries = [dict(entry, start=at, end=at + 0.5) | (change if name == changed else {}) for at, (name, entry) in enumerate(SOUND.items())]
    return History([dict(op="strict")] * strict + entries, {})


def broken_by(*breach, strict):
    return {rule.__name__ for rule in RULES if list(rule(history(*breach, strict=strict)))}


class FurtherRulesTest(unittest.TestCase):
    def test_a_sound_record_breaks_none(self):
        for strict in False, True:
            self.assertEqual(broken_by(strict=strict), set())
            self.assertEqual(broken_by("either", counted(0), strict=strict), set())

    def test_a_sound_record_tries_each(self):
        self.assertEqual([rule.__name__ for rule in RULES if not history().calls(*rule.tried_by)], [])

    def test_no_rule_hides_behind_the_name_of_another(self):
        names = [rule.__name__ for rule in checker.PROMISES]
        self.assertCountEqual(names, set(names))

    def test_each_can_be_broken(self):
        self.assertEqual(set(BREACHES), {rule.__name__ for rule in RULES})
        for rule, breaches in BREACHES.items():
            for breach, strict in itertools.product(breaches, (False, True)):
                with self.subTest(rule, breach=breach, strict=strict):
                    self.assertIn(rule, broken_by(*breach, strict=strict))


class JudgeTest(unittest.TestCase):
    def test_every_rule_tries_listed_promises(self):
        self.assertLessEqual(set().union(*(rule.numbers for rule in checker.PROMISES), *race_rules.RULES.values()), judge.listed())

    def test_one_broken_rule_breaks_a_promise_and_an_untried_one_keeps_none(self):
        outcomes = [judge.Outcome("a", [1, 2], True, []), judge.Outcome("b", [2], True, [judge.Finding("lost")]), judge.Outcome("c", [3], False, [])]
        self.assertEqual(judge.promises(outcomes), {"kept": {1}, "broken": {2}, "untried": judge.listed() - {1, 2}})

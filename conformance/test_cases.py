"""A case is the log of a process a, as JSON lines. Every library must write just that."""

import json
import random
import uuid

import pytest

TEXTS = ["a", "é", "€", "😀", "\0", '"\\\n', "7", "07", "0", "-7", "-0", "+7", "m007", "x" * 300, "9223372036854775807", "999999999999999999"]
INTEGERS = [0, -1, 1, 127, 128, 2**31, 2**63 - 1, -(2**63), 10**18]


def word(value):
    if isinstance(value, str):
        return "s" + value.encode().hex()
    return f"b{value:d}" if isinstance(value, bool) else f"i{value}"


def say(command, *values):
    return " ".join([command, *map(word, values)])


def commands_of(line):
    if "end" in line:
        return ["close"]
    commands = [f"at {line['ts']}"] if "ts" in line else []
    commands += [say("label", line["label"])] if "label" in line else []
    for name, value in line.get("init", line.get("set", {})).items():
        if isinstance(value, dict):
            # A key that is a number goes in as one half of the time.
            keys = {key: int(key) if key in ("7", "-7", "9223372036854775807") and len(commands) % 2 else key for key in value}
            patch = [say("remove", name, keys[key]) if it is None else say("put", name, keys[key], it) for key, it in value.items()]
            commands += patch or [say("declare", name)]
        else:
            commands.append(say("set", name, value))
    for message in line.get("send", ()):
        commands += [say("send", message["id"], message["to"]), *(say("field", *it) for it in message.get("data", {}).items())]
    commands += [say("recv", id) for id in line.get("recv", ())] + [say("again", id) for id in line.get("recv_again", ())]
    return [*commands, say("open", "a") if "init" in line else "event"]


def random_events(seed, count):
    """Each gives only new values, since two of the libraries leave the others out."""
    rng = random.Random(seed)
    state, in_flight, received = {}, [], []

    def value(name):
        return rng.choice([INTEGERS + [rng.getrandbits(rng.randrange(1, 63))], [False, True], TEXTS + [""]][int(name[-1]) % 3])

    def changed(place, new):
        old, state[place] = state.get(place), new
        return old != new

    for n in range(count):
        event = {"ts": rng.choice([n, n, 1799020800123 + n, rng.choice(INTEGERS)]), "label": rng.choice(TEXTS)}
        changes = {name: new for name in rng.sample(["v0", "é1", "v2", "v3"], rng.randrange(3)) if changed(name, new := value(name))}
        for name in rng.sample(["m0", "m1", "m2"], rng.randrange(3)):
            keys = rng.sample(TEXTS + [""], rng.randrange(1, 3))
            if patch := {key: new for key in keys if changed((name, key), new := rng.choice([None, value(name)]))}:
                changes[name] = patch
        again = rng.sample(received[-9:], min(len(received), rng.randrange(9) // 7))
        receipts = [in_flight.pop(rng.randrange(len(in_flight))) for _ in range(min(len(in_flight), rng.randrange(3)))]
        ids = [rng.choice([f"{3 * n + i}", f"m{10**18 - 9000 + 3 * n + i}", f"é{i}:{n}", f"z{i}-{n:05}", f"{n}.{i}x", str(uuid.UUID(int=rng.getrandbits(128)))]) for i in range(rng.randrange(3))]
        fields = [{name: value(name) for name in rng.sample(["f0", "f1", "f2", "v0"], rng.randrange(3))} for _ in ids]
        sends = [{"id": id, "to": "a", **({"data": data} if data else {})} for id, data in zip(ids, fields)]
        in_flight += ids
        received += receipts
        parts = {key: part for key, part in {"set": changes, "send": sends, "recv": receipts, "recv_again": again}.items() if part}
        yield {"ts": event["ts"], **parts} if parts and rng.randrange(2) else {**event, **parts}


CASES = {
    "no event": [{"init": {}}],
    "an initial state": [{"init": {"n": -1, "up": True, "role": "é", "": "", "empty": {}, "txn": {"7": "open", "t": "done"}}}],
    "maps": [
        {"init": {"m": {"7": 1}}},
        {"ts": 1, "set": {"m": {"7": None}, "new": {}}},
        {"ts": 1, "set": {"m": {"b": 1, "9223372036854775807": 2, "a": 3, "-7": 4}}},
        {"ts": 0, "set": {"m": {"a": None, "07": 5}, "new": {"k": False}}},
    ],
    "events larger than a tape or a block": [
        {"init": {"wide": {str(key): key for key in range(70_000)}}},
        *({"ts": n, "label": "é" * letters} for n, letters in enumerate([200_000, 1, 100_000, 60_000, 60_000, 1, 5_000_000, 1, 2])),
    ],
    "many names": [{"init": {}}, *({"ts": n, "set": {f"v{name}": n for name in range(n * 100)}} for n in range(1, 5))],
    "random events in several blocks": [{"init": {"m0": {}, "m1": {}, "m2": {}}}, *random_events(1, 6_000)],
}


def spelled(lines):
    """Tells true from 1, and keeps the order of each patch's keys."""
    return [json.dumps([line, {name: list(it) for name, it in line.get("set", {}).items() if isinstance(it, dict)}], sort_keys=True) for line in lines]


@pytest.mark.parametrize("case", CASES)
def test_a_log_says_what_it_was_told(run, language, case):
    lines = [*CASES[case], {"end": len(CASES[case]) - 1}]
    run.play(language, [command for line in lines for command in commands_of(line)] + ["seal"])
    assert sorted(path.name for path in run.folder.iterdir()) == ["a.cut", "manifest.json"]
    assert spelled(run.lines()) == spelled(lines)
    run.assert_audited()


def test_so_does_its_tape(run, language):
    lines = [{"init": {"m0": {}, "m1": {}, "m2": {}}}, *random_events(2, 400)]
    run.play_and_kill(language, [command for line in lines for command in commands_of(line)])
    assert spelled(run.lines()) == spelled(lines)
    run.assert_audited()


@pytest.mark.parametrize("resumer", ["java", "python"])
def test_whoever_resumes_a_log_knows_its_state_and_its_receipts(run, language, resumer):
    lines = [{"init": {"m0": {}, "m1": {}, "m2": {}}}, *random_events(3, 3_000)]
    run.play_and_kill(language, [command for line in lines for command in commands_of(line)])
    state = {name: {} for name in ("m0", "m1", "m2")}
    for name, value in (it for line in lines for it in line.get("set", {}).items()):
        state[name] = {key: it for key, it in {**state[name], **value}.items() if it is not None} if isinstance(value, dict) else value
    ids = [id for line in lines for id in line.get("recv", ())]
    run.play(resumer, ["at 5", *commands_of({"init": state})[:-1], say("resume", "a"), *(say("recv", id) for id in ids), "event", "close"])
    assert run.lines()[len(lines):] == [{"ts": 5, "label": "restart"}, {"ts": 5, "recv_again": ids}, {"end": len(lines) + 1}]


def test_the_later_of_two_values_counts(run, language):
    twice = [say("set", "v", 1), say("set", "v", 2), say("put", "m", "7", 1), say("put", "m", "k", 1), say("put", "m", 7, 2)]
    run.play(language, [say("open", "a"), "at 0", *twice, "event"])
    assert run.lines()[1] == {"ts": 0, "set": {"v": 2, "m": {"7": 2, "k": 1}}}


@pytest.mark.parametrize("language", ["go", "rust"])
def test_a_map_is_emptied_by_itself(run, language):
    put, clear = say("put", "m", 1, 1), say("clear", "m")
    run.play(language, [put, say("open", "a"), "at 0", put, clear, say("declare", "m"), "event"])
    assert run.lines()[1] == {"ts": 0, "set": {"m": None}}
    assert "empties m" in run.answers(language, [say("resume", "a"), clear, put, "event"])[1]


def test_ids_are_new_in_each_life(run, language):
    for other in language, "java", "python", "go", "rust", language:
        run.play(other, [say("resume", "a"), *[say("send", "", "a"), say("send", "", "a"), "event"] * 12, "close", "seal"])
    assert len({message["id"] for line in run.lines() for message in line.get("send", ())}) == 6 * 24
    assert run.check("--strict").returncode == 0


@pytest.mark.parametrize("mistake", [say("set", "v", "one"), say("put", "v", 1, 1), say("recv", "")])
def test_a_log_that_lacks_an_event_takes_no_more_and_is_never_sealed(run, language, mistake):
    answers = run.answers(language, [say("set", "v", 1), say("open", "a"), mistake, "event", say("set", "v", 2), "event", "close", "seal"])
    assert [answer.split()[0] for answer in answers] == ["ok", "error", "error", "error", "error"]
    assert "lacks an event" in run.answers(language, [say("resume", "a")])[0]
    assert "lacks an event" in (done := run.check()).stdout + done.stderr and done.returncode


@pytest.mark.parametrize("name", ["a", "../b", "b c", ""])
def test_a_log_that_could_not_be_started_has_its_run_rejected(run, language, name):
    assert run.answers(language, [say("open", "a"), "close", say("open", name)])[2].startswith("error")
    assert "could not be started" in (done := run.check()).stdout + done.stderr and done.returncode


def test_sealing_forgets_nothing_that_a_manifest_says(run, language):
    run.play("go", [say("open", "a"), "event", "close", say("open", "b"), "event", "close"])
    manifest = run.folder / "manifest.json"
    manifest.write_text('{ "tags": {"t": "\\"},", "u": 1},\n "processes": {"a": 5 , "lost": 0}, "skew": 1.00000000000000000001 }\n')
    run.play(language, ["seal"])
    assert json.loads(manifest.read_text(), parse_float=str) == {"tags": {"t": '"},', "u": 1}, "processes": {"a": 5, "b": 1, "lost": 0}, "skew": "1.00000000000000000001"}


@pytest.mark.parametrize("language", ["go", "rust"])
def test_a_map_may_be_emptied_though_it_never_gets_a_key(run, language):
    state = [say("declare", "locks"), say("clear", "locks")]
    run.play(language, [*state, say("resume", "a"), say("clear", "other"), "event", "close", *state, say("resume", "a"), "close", "seal"])
    assert run.check("--strict").returncode == 0

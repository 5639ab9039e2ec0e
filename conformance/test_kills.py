"""Writers are killed with SIGKILL, and their logs are sealed or resumed by every library."""

import json
import random
import shutil
import subprocess
import tarfile
import time

import pytest
from conftest import LANGUAGES, tell
from test_cases import say


def events(first, last):
    return [command for n in range(first, last + 1) for command in (say("set", "x", n), "event")]


def values_of(lines):
    return [line["set"]["x"] for line in lines if "x" in line.get("set", ())]


def sealed_length(run, language):
    run.play(language, ["seal"])
    return json.loads((run.folder / "manifest.json").read_text())["processes"]["a"]


def test_a_kill_at_any_moment_loses_no_finished_event(run, language):
    seed = random.getrandbits(32)
    rng = random.Random(seed)
    lives = []
    for life in range(24):
        # Every other life begins with an event that is larger than the tape.
        first = life * 4_000_000 + 1 + life % 2
        with run.start(language, [say("resume", "a"), f"spin {first}"]) as driver:
            try:
                assert driver.stdout.readline() == b"ok\n"
                said = driver.stdout.read(rng.choice([0, rng.randrange(9_000)]))
                time.sleep(rng.random() / 1000)
            finally:
                driver.kill()
            said += driver.stdout.read()
        assert set(said) <= set(b".")
        lives.append((first, len(said)))
        if life % 3 == 0:
            run.play(LANGUAGES[life % 4], ["seal"])
            (run.folder / "manifest.json").unlink()

    unsealed = run.lines()
    values = values_of(unsealed)
    for first, finished in lives:
        logged = [x for x in values if first <= x < first + 3_000_000]
        assert logged in (list(range(first, first + finished + more)) for more in (0, 1)), f"seed {seed}"
    assert sealed_length(run, language) == len(values) + len(lives) - 1
    assert run.lines() == unsealed
    assert run.check("--strict").returncode == 0


def test_a_log_without_its_tape_is_rejected(run, language):
    run.play_and_kill(language, [say("open", "a"), *events(1, 3)])
    (run.folder / "a.cut.tape").unlink()
    assert "truncated" in (done := run.check()).stdout + done.stderr and done.returncode
    for other in LANGUAGES:
        assert "tape is damaged or missing" in run.answers(other, ["seal"])[0]


@pytest.fixture
def killed(run):
    """The bytes of a log whose three events are on its tape, of that tape, and of the log once it is sealed."""
    run.play_and_kill("go", [say("open", "a"), *events(1, 3)])
    log, tape = ((run.folder / name).read_bytes() for name in ("a.cut", "a.cut.tape"))
    run.play("go", ["seal"])
    return log, tape, (run.folder / "a.cut").read_bytes()


def leave(run, log, tape):
    shutil.rmtree(run.folder)
    run.folder.mkdir()
    (run.folder / "a.cut").write_bytes(log)
    (run.folder / "a.cut.tape").write_bytes(tape)


def test_what_a_killed_writer_or_sealer_was_appending_is_cut_off(run, language, killed):
    log, tape, whole = killed
    torn = [log + b"\x20\0\0\0" + bytes(length) for length in (0, 9, 35)]
    for left in *torn, whole[:len(log) + 1], whole[:-1], whole:
        leave(run, left, tape)
        assert sealed_length(run, language) == 3
        assert (run.folder / "a.cut").read_bytes() == whole


def test_a_log_that_was_killed_while_it_started_has_no_event(run, language, killed):
    log, tape, _ = killed
    for left in (b"", b""), (log[:12], tape[:8] + bytes(8)):
        leave(run, *left)
        assert sealed_length(run, language) == 0
        assert run.lines() == []


@pytest.mark.parametrize("is_sealed", [False, True])
def test_and_gets_its_initial_state_from_whoever_resumes_it(run, language, killed, is_sealed):
    log, tape, _ = killed
    leave(run, log[:12], tape[:8] + bytes(8))
    run.play(language, ["seal"] * is_sealed + [say("set", "x", 100), say("resume", "a"), "close", "seal"])
    assert run.lines() == [{"init": {"x": 100}}, {"end": 0}]


def test_an_event_that_is_torn_on_the_tape_is_left_out(run, language, killed):
    log, tape, _ = killed
    for torn in tape[:-1], tape[:-9], tape[:-1] + b"\xff":
        leave(run, log, torn)
        assert sealed_length(run, language) == 2


def test_a_tape_that_the_log_has_outgrown_hides_nothing(run, language, killed):
    _, tape, _ = killed
    run.play("go", [say("resume", "a"), *events(4, 5), "close"])
    leave(run, (run.folder / "a.cut").read_bytes(), tape)
    assert "older than its log" in (done := run.check()).stdout + done.stderr and done.returncode == 2
    assert "earlier copy" in run.answers(language, ["seal"])[0]
    (run.folder / "a.cut.tape").unlink()
    assert sealed_length(run, language) == 6


def test_one_whose_writer_was_killed_right_after_a_flush_is_spent(run, language, killed):
    _, tape, _ = killed
    shutil.rmtree(run.folder)
    run.play("go", [say("open", "a"), *events(1, 3), "close"])
    leave(run, (run.folder / "a.cut").read_bytes()[:-13], tape)
    assert values_of(run.lines()) == [1, 2, 3]
    run.assert_audited()
    assert sealed_length(run, language) == 3


def tape_of_4_0(base, blocks):
    return b"\x89CTP\r\n\0\1" + (base << 24 | len(blocks)).to_bytes(16, "little") + blocks + bytes(99)


def packed_by_python(run):
    """The log in the tar that the client uploads, or None if it refuses."""
    script = "import pathlib, sys, cutcheck.packing as it; it.pack(*map(pathlib.Path, sys.argv[1:]), [])"
    done = subprocess.run([*run.drivers["python"][:-1], "-c", script, run.folder, run.scratch / "run.tar"], capture_output=True, text=True)
    if done.returncode:
        assert "DamagedLog" in done.stderr
        return None
    with tarfile.open(run.scratch / "run.tar") as tar:
        assert tar.getnames() == ["run/a.cut"]
        return tar.extractfile("run/a.cut").read()


def test_an_empty_tape_of_4_0_from_before_an_open_block_may_be_stale_and_is_rejected(run, killed):
    log, _, _ = killed
    leave(run, log, tape_of_4_0(len(log) - 13, b""))
    assert run.check().returncode == 2
    assert packed_by_python(run) is None


def test_python_uploads_a_tape_of_4_0_as_the_commands_read_it(run, killed):
    log, _, whole = killed
    tape = tape_of_4_0(len(log), whole[len(log):])
    for left in log, log + b"\x20\0\0", whole:
        leave(run, left, tape)
        assert packed_by_python(run) == whole
    for damaged in (log, tape[:40]), (log[:-1], tape), (whole, tape_of_4_0(len(log) - 13, b"")):
        leave(run, *damaged)
        assert packed_by_python(run) is None
        assert run.check().returncode == 2


def test_a_tape_of_4_0_is_read_whole_and_its_sealing_is_refused_with_the_way_out(run, language, killed):
    log, _, whole = killed
    tail = whole[len(log):]
    leave(run, log, tape_of_4_0(len(log), tail))
    assert "cutcheck convert --to columns" in run.answers(language, ["seal"])[0]
    assert values_of(run.lines()) == [1, 2, 3]
    run.assert_audited()
    assert run.cutcheck("convert", run.folder, "--to", "columns", "--out", run.scratch / "out").returncode == 0
    assert (run.scratch / "out/a.cut").read_bytes() == whole


def test_a_damaged_log_or_tape_is_refused_and_kept(run, language, killed):
    log, tape, whole = killed

    def flipped(data, at):
        return data[:at] + bytes([data[at] ^ 1]) + data[at + 1:]

    stale = tape[:8] + bytes(8)
    damages = [(log + b"\x20\0\0\0" + bytes(36), tape), (whole, stale), (log[:21], tape), (flipped(log, 20), tape), (log, tape[:40]), (log, tape[:12])]
    # The header, and then each part of the first event's record.
    for damaged in damages + [(log, flipped(tape, at)) for at in (0, 8, 11, 54, 56, 60, 64, 70, len(tape) - 1)]:
        leave(run, *damaged)
        assert "damaged" in run.answers(language, ["seal"])[0]
        assert (run.folder / "a.cut").read_bytes() == damaged[0]
        assert sorted(path.name for path in run.folder.iterdir()) == ["a.cut", "a.cut.tape"]


def test_an_event_that_comes_after_the_seal_is_not_lost_in_silence(run, language):
    with run.start(language, [say("open", "a"), *events(1, 1)]) as driver:
        assert [driver.stdout.readline() for _ in range(2)] == [b"ok\n"] * 2
        run.play("go", ["seal"])
        tell(driver, events(2, 2))
        driver.stdout.readline()
        driver.kill()
    assert run.check().returncode

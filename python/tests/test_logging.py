"""The logs are read back by the real cutcheck program."""

import contextlib
import enum
import json
import multiprocessing
import os
import pickle
import resource
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import cutcheck
from cutcheck import CheckFailed, ProcessLog, RunLog, check, checking, seal


@pytest.fixture(autouse=True, params=[".cut", ".jsonl"])
def suffix(request, monkeypatch):
    """Every test runs with each encoding as the default."""
    if request.param == ".jsonl":
        for start in RunLog.__init__, ProcessLog.__init__.__wrapped__:
            monkeypatch.setitem(start.__kwdefaults__, "encoding", "jsonl")
    return request.param


@pytest.fixture
def text_of(suffix, tmp_path_factory):
    """A log as the library writes it in JSON."""

    def read(folder, name):
        if suffix == ".jsonl":
            return (folder / f"{name}.jsonl").read_text()
        logs, out = tmp_path_factory.mktemp("logs"), tmp_path_factory.mktemp("json")
        for file in folder.glob("*.cut*"):
            (logs / file.name).write_bytes(file.read_bytes())
        if (folder / "manifest.json").exists():
            (logs / "manifest.json").write_bytes((folder / "manifest.json").read_bytes())
        subprocess.run([checking.find_program(), "convert", logs, "--to", "jsonl", "--out", out], check=True)
        lines = map(json.loads, (out / f"{name}.jsonl").read_text().splitlines())
        keys = ("init", "end", "seq", "label", "recv", "recv_again", "set", "send", "ts")
        return "".join(json.dumps({key: line[key] for key in keys if key in line}, separators=(",", ":")) + "\n" for line in lines)

    return read


def test_only_changes_are_written(tmp_path, text_of):
    with RunLog(tmp_path) as run:
        a = run.process("a", term=1)
        a.clock = lambda: 7
        a.set(term=1)
        a.set(term=1, txn={1: "open"})
        a.event(put={"txn": {1: "open", 2: "open", 3: None}})
        a.set(txn={2: "open"})
        a.event(add={"term": 2})
        a.crash("term")
    assert text_of(tmp_path, "a").splitlines() == [
        '{"init":{"term":1}}',
        '{"seq":1,"set":{"txn":{"1":"open"}},"ts":7}',
        '{"seq":2,"set":{"txn":{"2":"open"}},"ts":7}',
        '{"seq":3,"set":{"txn":{"1":null}},"ts":7}',
        '{"seq":4,"set":{"term":3},"ts":7}',
        '{"seq":5,"label":"crash","set":{"txn":{"2":null}},"ts":7}',
        '{"end":5}',
    ]
    with pytest.raises(OSError, match="closed"):
        a.send("a")
    with pytest.raises(FileExistsError):
        RunLog(tmp_path)


def test_many_threads_get_one_order_and_a_lost_log_is_noticed(tmp_path, suffix):
    def exchange(_):
        id = run.process("a").send("b", {"k": 1}, add={"sent": 1})
        run.process("b").receive(id)
        run.process("b").receive(id)

    with RunLog(tmp_path) as run, ThreadPoolExecutor(8) as threads:
        list(threads.map(exchange, range(2000)))
    check(tmp_path, 'possibly proc("a").sent == 2000', expect="held")
    (tmp_path / f"b{suffix}").unlink()
    with pytest.raises(CheckFailed, match="truncated"):
        check(tmp_path, 'possibly proc("a").sent < 0')


def lead_and_die(log, request):
    log.send("b", receive=request, set={"leader": True, "term": 3})
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_a_child_takes_a_log_over_is_killed_and_resumes_it(tmp_path, start_method, suffix, text_of):
    with RunLog(tmp_path) as run:
        request = run.process("b", leader=False).send("a")
        arguments = (run.process("a", leader=False), request)
        child = multiprocessing.get_context(start_method).Process(target=lead_and_die, args=arguments)
        child.start()
        child.join()
    if suffix == ".jsonl":  # The conformance cases tear column logs.
        with (tmp_path / "a.jsonl").open("a") as torn:
            torn.write('{"seq":2,"se')
    ProcessLog(tmp_path, "a", resume=True, durable=["term"]).close()
    ProcessLog(tmp_path, "a", resume=True).send("b", receive=request)
    seal(tmp_path)
    assert '"label":"restart","set":{"leader":false}' in text_of(tmp_path, "a")
    check(tmp_path, 'possibly proc("a").leader', expect="held")


@pytest.mark.parametrize("refused, error", [
    ({"term": True}, TypeError),
    ({"term": 0.5}, TypeError),
    ({"term": 2**63}, TypeError),
    ({"txn": 1}, TypeError),
    ({"text": "\ud800"}, UnicodeEncodeError),
])
def test_a_refused_event_is_not_written_and_its_run_is_never_sealed(tmp_path, refused, error, text_of):
    run = RunLog(tmp_path)
    a = run.process("a", term=1, txn={})
    with pytest.raises(error):
        a.set(up=True, **refused)
    for sealing in run.close, lambda: seal(tmp_path):
        with pytest.raises(OSError, match="lacks an event"):
            sealing()
    assert text_of(tmp_path, "a") == '{"init":{"term":1,"txn":{}}}\n'
    assert not (tmp_path / "manifest.json").exists()


def write_to_a_full_disk(folder):
    with contextlib.suppress(OSError):
        b = ProcessLog(folder, "b")
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (b._path.stat().st_size + 10, resource.RLIM_INFINITY))
        b.set(leader=True)


def test_a_write_that_failed_in_another_program_stops_the_seal(tmp_path):
    run = RunLog(tmp_path)
    child = multiprocessing.get_context("fork").Process(target=write_to_a_full_disk, args=[tmp_path])
    child.start()
    child.join()
    for refused in run.close, lambda: ProcessLog(tmp_path, "b", resume=True):
        with pytest.raises(OSError, match="lacks an event"):
            refused()


def test_a_whole_last_line_needs_no_line_break(tmp_path):
    log = '{ "init": {"x": ""}}\n{"seq":1,"set":{"x":"{\\"{"}}'
    for name, text in {"a": log, "b": log, "c": '{"seq":1,"label":"}\\"}'}.items():
        (tmp_path / f"{name}.jsonl").write_text(text)
    ProcessLog(tmp_path, "b", resume=True)
    seal(tmp_path)
    assert (tmp_path / "a.jsonl").read_text() == log
    check(tmp_path, "possibly count(true for e in events) == 3", expect="held")


def test_the_last_of_separate_logs_to_end_writes_the_manifest(tmp_path):
    (tmp_path / "core").write_bytes(bytes(9))
    a, b = ProcessLog(tmp_path, "a"), ProcessLog(tmp_path, "b")
    a.set(x=1)
    a.close()
    assert not (tmp_path / "manifest.json").exists()
    b.close()
    check(tmp_path, "possibly false")

    resumed = ProcessLog(tmp_path, "a", resume=True)
    with pytest.raises(CheckFailed, match="truncated"):
        check(tmp_path, "possibly false")
    resumed.close()
    check(tmp_path, "possibly false")


def _live_briefly(folder, name, start):
    start.wait()
    ProcessLog(folder, name).close()


def test_programs_that_start_and_end_at_once_are_all_in_the_manifest(tmp_path):
    context = multiprocessing.get_context("fork")
    for folder in (tmp_path / str(n) for n in range(50)):
        start = context.Barrier(4)
        programs = [context.Process(target=_live_briefly, args=(folder, name, start)) for name in "abcd"]
        for program in programs:
            program.start()
        for program in programs:
            program.join()
        assert json.loads((folder / "manifest.json").read_text()) == {"processes": dict.fromkeys("abcd", 0)}


def test_sealing_keeps_a_skew_exactly(tmp_path):
    (tmp_path / "manifest.json").write_text('{"skew": 1.00000000000000000001}')
    ProcessLog(tmp_path, "a").close()
    seal(tmp_path)
    assert (tmp_path / "manifest.json").read_text() == '{"skew": 1.00000000000000000001, "processes": {"a": 0}}\n'


def test_sealing_forgets_nothing_that_a_manifest_says(tmp_path):
    manifest = tmp_path / "manifest.json"
    manifest.write_text('{"tags": {"seed": 7}, "processes": {"a": 5, "lost": 1}}')
    for name in "ab":
        ProcessLog(tmp_path, name).set(x=1)
    seal(tmp_path)
    assert json.loads(manifest.read_text()) == {"tags": {"seed": 7}, "processes": {"a": 5, "lost": 1, "b": 1}}


def test_copies_of_a_log_take_turns_and_drop_no_change(tmp_path, text_of):
    with RunLog(tmp_path) as run:
        a = run.process("a", lease=True)
        copy = pickle.dumps(a)
        pickle.loads(copy).set(lease=False)
        pickle.loads(copy).set(lease=True)
        pickle.loads(copy).set(lease=False)
        a.set(lease=True)
    lines = map(json.loads, text_of(tmp_path, "a").splitlines())
    assert [(line["seq"], line["set"]["lease"]) for line in lines if "seq" in line] == [(1, False), (2, True), (3, False), (4, True)]


def test_an_expectation_beside_a_suite_is_refused(tmp_path):
    with RunLog(tmp_path / "run") as run:
        run.process("a").set(x=1)
    (tmp_path / "suite.toml").write_text("[q]\nquery = 'possibly any(p.x > 1 for p in procs)'")
    with pytest.raises(ValueError, match="expect"):
        check(run.folder, suite=tmp_path / "suite.toml", expect="held")


@pytest.mark.parametrize("expect", ["", False])
def test_an_expectation_that_is_no_verdict_is_refused(tmp_path, expect):
    with RunLog(tmp_path / "run") as run:
        run.process("a").set(x=1)
    with pytest.raises(CheckFailed, match="expect"):
        check(run.folder, "definitely any(p.x == 1 for p in procs)", expect=expect)


@pytest.mark.parametrize("start", [
    lambda run: run.process("node 2", leader=True),
    lambda run: run.process(2, leader=True),
    lambda run: run.process("a", leader=True),
    lambda run: run.process("b", {"leader": True}),
    lambda run: run.process(name="b", leader=True),
    lambda run: ProcessLog(run.folder, "b", leader=True),
    lambda run: ProcessLog(folder=str(run.folder), process="b"),
])
def test_a_log_that_could_not_be_started_has_its_run_rejected(tmp_path, start):
    with RunLog(tmp_path) as run, ThreadPoolExecutor(1) as pool:
        run.process("a", leader=False).set(leader=True)
        assert pool.submit(start, run).exception()
    with pytest.raises(CheckFailed, match="could not be started"):
        check(run.folder, "possibly count(p.leader for p in procs) >= 2", strict=False)


def test_so_has_one_that_found_no_file_descriptor(tmp_path):
    run = RunLog(tmp_path)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        with contextlib.suppress(OSError):
            run.process("a")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    run.close()
    assert "a could not be started" in json.loads((tmp_path / "manifest.json").read_text())["processes"]
    with pytest.raises(CheckFailed, match="could not be started"):
        check(run.folder, "possibly false", strict=False)


def test_a_program_may_resume_the_log_that_it_could_not_start(tmp_path, suffix):
    ProcessLog(tmp_path, "a").close()
    with pytest.raises(FileExistsError):
        ProcessLog(tmp_path, "a")
    ProcessLog(tmp_path, "a", resume=True).close()
    assert sorted(os.listdir(tmp_path)) == [f"a{suffix}", "manifest.json"]


def test_a_flag_without_a_name_does_not_remove_its_key(tmp_path):
    with RunLog(tmp_path) as run:
        run.process("a").set(rights={"key": enum.Flag("Rights", "READ")(0)})
    check(run.folder, "possibly any(len(p.rights) == 1 for p in procs)", expect="held")


def test_an_event_adds_to_what_it_sets(tmp_path):
    with RunLog(tmp_path) as run:
        run.process("a", credit=1).event(set={"credit": 100}, add={"credit": 5})
    check(run.folder, "possibly any(p.credit == 105 for p in procs)", expect="held")


@pytest.mark.parametrize("durable", [lambda: "log_term", lambda: iter(["log_term"])])
def test_durable_names_are_whole_names_however_they_are_given(tmp_path, durable):
    state = {"term": 0, "log_term": 0}
    with ProcessLog(tmp_path, "a", state) as log:
        log.set(term=2, log_term=1)
    ProcessLog(tmp_path, "a", state, resume=True, durable=durable()).close()
    check(tmp_path, "possibly any(p.term == 0 and p.log_term == 1 for p in procs)", expect="held", strict=False)


def test_a_crash_refuses_what_is_no_name(tmp_path):
    with pytest.raises(TypeError, match="no variable's name"):
        ProcessLog(tmp_path, "a", {"term": 0}).crash(("term",))


def test_a_log_may_be_closed_before_its_run(tmp_path, suffix):
    with RunLog(tmp_path) as run, run.process("a", x=0) as a:
        a.set(x=1)
    a.close()
    with pytest.raises(OSError, match="closed"):
        a.set(x=2)
    assert sorted(path.name for path in tmp_path.iterdir()) == [f"a{suffix}", "manifest.json"]


@pytest.mark.parametrize("closer", [lambda log: log, lambda log: pickle.loads(pickle.dumps(log))])
def test_an_event_for_a_closed_log_is_missed(tmp_path, closer):
    run = RunLog(tmp_path)
    closer(run.process("a", x=0)).close()
    with pytest.raises(OSError, match="closed"):
        run.process("a").set(x=1)
    with pytest.raises(OSError, match="lacks an event"):
        run.close()


def interrupt_next_event(log, handler):
    def clock():
        log.clock = lambda: 7
        handler()
        return 7

    log.clock = clock


def test_a_handler_that_interrupts_an_event_logs_after_it(tmp_path, text_of):
    sent = []
    with RunLog(tmp_path) as run:
        a = run.process("a", x=0)

        def handler():
            sent.append(a.send("a", add={"x": 10}))
            with pytest.raises(OSError, match="lacks an event"):  # As if it were killed here.
                seal(tmp_path)
            a.crash()
            a.close()

        interrupt_next_event(a, handler)
        sent.insert(0, a.send("a", set={"x": 1}))
    _, *events, end = map(json.loads, text_of(tmp_path, "a").splitlines())
    assert [(event["seq"], event["set"]["x"]) for event in events] == [(1, 1), (2, 11), (3, 0)]
    assert [event["send"][0]["id"] for event in events[:2]] == sent != sent[::-1]
    assert end == {"end": 3}


def test_a_later_life_removes_no_mark_of_an_event_that_was_interrupted(tmp_path):
    def live_and_die():
        a = ProcessLog(tmp_path, "a")
        interrupt_next_event(a, lambda: (a.set(leader=True), os.kill(os.getpid(), signal.SIGKILL)))
        a.set(x=1)

    first = multiprocessing.get_context("fork").Process(target=live_and_die)
    first.start()
    first.join()
    with ProcessLog(tmp_path, "a", resume=True) as second:
        interrupt_next_event(second, lambda: second.set(y=1))
        second.set(x=2)
    with pytest.raises(OSError, match="lacks an event"):
        seal(tmp_path)


def test_an_event_that_its_parents_exit_overtakes_is_written_again(tmp_path):
    a = ProcessLog(tmp_path, "a")
    a.set(x=1)
    go, told = os.pipe()
    parent = multiprocessing.get_context("fork").Process(target=lambda: (os.read(go, 1), a._file.flush()))
    parent.start()
    interrupt_next_event(a, lambda: (os.write(told, b"."), parent.join()))
    a.event(add={"x": 1}, send=iter([("a", {})]))
    a.close()
    check(tmp_path, 'possibly proc("a").x == 2 and count(true for e in events) == 2 and count(true for m in inflight) == 1', expect="held")


@pytest.mark.parametrize("times", [[1.5, -0.25, 2, 1799020800.1234567], [1e-7, 3, 1e22, 2**70, 0.1]])
def test_a_clock_may_give_any_finite_number(tmp_path, times, text_of):
    with RunLog(tmp_path) as run:
        run.process("a").clock = iter(times).__next__
        for _ in times:
            run.process("a").event("tick")
    assert [line["ts"] for line in map(json.loads, text_of(tmp_path, "a").splitlines()) if "ts" in line] == times


def count_to(log, last):
    for _ in range(last):
        log.send("a", add={"n": 1})


def test_forked_copies_take_turns_across_many_blocks(tmp_path):
    with RunLog(tmp_path) as run:
        for turn in range(6):
            child = multiprocessing.get_context("fork").Process(target=count_to, args=(run.process("a"), 1000 * turn))
            child.start()
            child.join()
            count_to(run.process("a"), 1000)
    check(tmp_path, 'possibly proc("a").n == 21000 and count(true for e in events) == 21000', expect="held")


def test_the_file_of_a_log_that_was_never_closed_is_whole_after_its_program_exits(tmp_path, suffix):
    program = "import sys, cutcheck; log = cutcheck.ProcessLog(sys.argv[1], 'a', encoding=sys.argv[2]); log.set(x=1)"
    encoding = "jsonl" if suffix == ".jsonl" else "columns"
    subprocess.run([sys.executable, "-B", "-c", program, tmp_path, encoding], cwd=os.path.dirname(cutcheck.__path__[0]), check=True)
    assert os.listdir(tmp_path) == [f"a{suffix}"]
    check(tmp_path, 'possibly proc("a").x == 1', expect="held", strict=False)

"""The logs are read back by the real cutcheck program."""

import multiprocessing
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cutcheck import CheckFailed, ProcessLog, RunLog, check, seal


def test_only_changes_are_written(tmp_path):
    with RunLog(tmp_path) as run:
        a = run.process("a", term=1)
        a.clock = lambda: 7
        a.set(term=1)
        a.set(term=1, txn={1: "open"})
        a.event(put={"txn": {1: "open", 2: "open", 3: None}})
        a.set(txn={2: "open"})
        for refused in ({"term": True}, {"term": 0.5}, {"term": 2**63}, {"txn": 1}):
            with pytest.raises(TypeError):
                a.set(up=True, **refused)
        a.event(add={"term": 2})
        a.crash("term")
    assert (tmp_path / "a.jsonl").read_text().splitlines() == [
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


def test_many_threads_get_one_order_and_a_lost_log_is_noticed(tmp_path):
    def exchange(_):
        id = run.process("a").send("b", {"k": 1}, add={"sent": 1})
        run.process("b").receive(id)
        run.process("b").receive(id)

    with RunLog(tmp_path) as run, ThreadPoolExecutor(8) as threads:
        list(threads.map(exchange, range(2000)))
    check(tmp_path, 'possibly proc("a").sent == 2000', expect="held")
    (tmp_path / "b.jsonl").unlink()
    with pytest.raises(CheckFailed, match="truncated"):
        check(tmp_path, 'possibly proc("a").sent < 0')


def lead_and_die(log, request):
    log.send("b", receive=request, set={"leader": True, "term": 3})
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_a_child_takes_a_log_over_is_killed_and_resumes_it(tmp_path, start_method):
    with RunLog(tmp_path) as run:
        request = run.process("b", leader=False).send("a")
        arguments = (run.process("a", leader=False), request)
        child = multiprocessing.get_context(start_method).Process(target=lead_and_die, args=arguments)
        child.start()
        child.join()
    with (tmp_path / "a.jsonl").open("a") as torn:
        torn.write('{"seq":2,"se')
    ProcessLog(tmp_path, "a", resume=True, durable=["term"]).close()
    ProcessLog(tmp_path, "a", resume=True).send("b", receive=request)
    seal(tmp_path)
    assert '"label":"restart","set":{"leader":false}' in (tmp_path / "a.jsonl").read_text()
    check(tmp_path, 'possibly proc("a").leader', expect="held")

"""A server grants a lease to each client in turn. Each client is an operating-system process."""

import multiprocessing
import time

import pytest

TWO_LEASES = "possibly count(p.holds_lease for p in procs) >= 2"


def use_lease(log, grant, releases):
    log.receive(grant, set={"holds_lease": True})
    releases.put(log.send("server", set={"holds_lease": False}))


def serve(run, waits_for_release):
    log, releases, clients = run.process("server"), multiprocessing.Queue(), []
    for name in ("a", "b"):
        arguments = (run.process(name), log.send(name), releases)
        clients.append(multiprocessing.Process(target=use_lease, args=arguments))
        clients[-1].start()
        if waits_for_release:
            log.receive(releases.get())
        else:
            time.sleep(0.1)
    for client in clients:
        client.join()


@pytest.mark.cutcheck(TWO_LEASES)
def test_waiting_for_the_release_is_safe(run_log):
    serve(run_log, waits_for_release=True)


@pytest.mark.cutcheck(TWO_LEASES, expect="held")
def test_waiting_for_a_while_is_not(run_log):
    """The leases hardly ever overlap in time, but nothing prevents it. Remove expect to see why."""
    serve(run_log, waits_for_release=False)

import os
import signal
import threading
from pathlib import Path

import pytest

from cutcheck import check
from cutcheck.checking import find_program


def test_a_test_fails_with_its_witness_unless_verdicts_are_as_expected(pytester):
    pytester.makefile(".toml", tokens="[two]\nquery = 'possibly all(p.token for p in procs)'")
    pytester.makepyfile(
        """
        import pytest

        @pytest.mark.cutcheck(suite="tokens.toml")
        @pytest.mark.parametrize("told", [True, False])
        def test_hand_over(run_log, told):
            id = run_log.process("a", token=True).send("b", set={"token": False})
            run_log.process("b").event(receive=[id] if told else [], set={"token": True})

        @pytest.mark.cutcheck('possibly proc("a").role == "kepper"')
        def test_typo(run_log):
            run_log.process("a", role="keeper")

        @pytest.mark.cutcheck("possibly true")
        def test_without_the_fixture():
            pass
        """
    )
    result = pytester.runpytest()
    result.assert_outcomes(passed=1, failed=3)
    result.stdout.fnmatch_lines(
        ["*test_hand_over?False?*", "*witness: a=0 b=1*", "page: file://*.html", '*warning*"kepper"*']
    )


def test_a_suite_is_found_without_pytests_legacy_paths(pytester):
    pytester.makefile(".toml", tokens="[two]\nquery = 'possibly any(p.tokens > 2 for p in procs)'")
    pytester.makepyfile(
        """
        import pytest

        @pytest.mark.cutcheck(suite="tokens.toml")
        def test_tokens(run_log):
            run_log.process("a", tokens=2).event(set={"tokens": 1})
        """
    )
    pytester.runpytest_subprocess("-p", "no:legacypath").assert_outcomes(passed=1)


def test_a_suite_takes_parameters_and_its_peaks_become_properties(pytester):
    pytester.makefile(
        ".toml",
        shared="[params]\neach = 1\nwho = ''\n[left_out]\nquery = 'possibly true'",
        counted="include = ['shared.toml']\n[most_tokens]\nquery = 'highest each * proc(who).tokens'",
    )
    pytester.makepyfile(
        """
        import pytest

        @pytest.mark.cutcheck(suite="counted.toml", params={"each": 1000, "who": "a"}, only="most_*")
        def test_tokens(run_log):
            run_log.process("a", tokens=2).event(set={"tokens": 1})
        """
    )
    pytester.runpytest("--junitxml=results.xml").assert_outcomes(passed=1)
    assert '<property name="most_tokens" value="2000"' in (pytester.path / "results.xml").read_text()


def test_a_run_that_is_requested_while_the_test_runs_is_checked(pytester):
    pytester.makepyfile(
        """
        import pytest

        pytestmark = pytest.mark.cutcheck('possibly proc("a").broken')

        def test_late_request(request):
            request.getfixturevalue("run_log").process("a").set(broken=True)

        def test_no_run():
            pass
        """
    )
    pytester.runpytest().assert_outcomes(passed=1, failed=1)


def test_so_is_one_from_a_fixture_that_replaces_ours(pytester):
    pytester.makepyfile(
        """
        import pytest
        from cutcheck import RunLog

        pytestmark = pytest.mark.cutcheck('possibly proc("a").broken')

        @pytest.fixture
        def run_log(tmp_path):
            return RunLog(tmp_path / "run")

        def test_late_request(request):
            request.getfixturevalue("run_log").process("a").set(broken=True)
        """
    )
    result = pytester.runpytest()
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(["*witness*"])


def test_a_stub_that_a_test_has_left_in_place_does_not_answer_for_the_program(pytester):
    pytester.makepyfile(
        """
        import subprocess
        import pytest

        @pytest.mark.cutcheck('possibly proc("a").broken')
        def test_stubbed(run_log, monkeypatch):
            monkeypatch.setattr(subprocess, "run", lambda *_, **__: subprocess.CompletedProcess([], 0, ""))
            run_log.process("a").set(broken=True)

        @pytest.mark.cutcheck('possibly proc("a").broken')
        def test_stubbed_below(run_log, monkeypatch):
            start = subprocess.Popen
            monkeypatch.setattr(subprocess, "Popen", lambda _, **how: start(["true"], **how))
            run_log.process("a").set(broken=True)
        """
    )
    result = pytester.runpytest()
    result.assert_outcomes(failed=2)
    result.stdout.fnmatch_lines(["*witness: a=1*"])


@pytest.mark.parametrize(
    "change",
    [
        "signal.signal(signal.SIGCHLD, signal.SIG_IGN)",  # Python then reports 0 for every child.
        "start = subprocess.Popen._execute_child; subprocess.Popen._execute_child = None;"  # As gevent does.
        " subprocess.Popen = type('Other', (subprocess.Popen,), {'_execute_child': start})",
    ],
)
def test_verdicts_stay_right_when_the_system_under_test_changes_how_children_run(pytester, change):
    pytester.makeconftest(f"import signal, subprocess\n{change}")
    pytester.makepyfile(
        """
        import pytest

        @pytest.mark.cutcheck('possibly proc("a").broken')
        @pytest.mark.parametrize("broken", [True, False])
        def test_it(run_log, broken):
            run_log.process("a").set(broken=broken)
        """
    )
    pytester.runpytest_subprocess().assert_outcomes(passed=1, failed=1)


def test_a_stub_for_finding_programs_does_not_replace_cutcheck(pytester, monkeypatch):
    monkeypatch.setenv("PATH", str(Path(find_program()).absolute().parent), prepend=os.pathsep)
    monkeypatch.delenv("CUTCHECK", raising=False)
    pytester.makepyfile(
        """
        import pytest

        @pytest.mark.cutcheck('possibly proc("a").broken')
        def test_it(run_log, monkeypatch):
            monkeypatch.setattr("shutil.which", lambda name: "/bin/true")
            run_log.process("a").set(broken=True)
        """
    )
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(["*witness: a=1*"])


def test_a_test_without_a_marker_has_that_of_the_method_that_it_overrides(pytester):
    pytester.makepyfile(
        """
        import pytest

        class Base:
            @pytest.mark.cutcheck('possibly proc("a").broken')
            def test_it(self, run_log):
                run_log.process("a").set(broken=True)

        class TestOverrides(Base):
            def test_it(self, run_log):
                super().test_it(run_log)

        class TestReplaces(Base):
            @pytest.mark.cutcheck('possibly proc("a").broken', expect="held")
            def test_it(self, run_log):
                super().test_it(run_log)
        """
    )
    result = pytester.runpytest()
    result.assert_outcomes(passed=1, failed=1)
    result.stdout.fnmatch_lines(["FAILED*TestOverrides*"])


def test_a_check_that_is_interrupted_ends_the_program(tmp_path, monkeypatch):
    alive = tmp_path / "alive"
    os.mkfifo(alive)
    program = tmp_path / "program"
    program.write_text(f"#!/bin/sh\nexec sleep 100 3>'{alive}'\n")
    program.chmod(0o755)
    monkeypatch.setenv("CUTCHECK", str(program))

    def interrupt():
        with alive.open() as pipe:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            pipe.read()  # Until the program has gone.

    def time_out(*_):
        raise LookupError("out of time")

    watcher = threading.Thread(target=interrupt, daemon=True)
    before = signal.signal(signal.SIGUSR1, time_out)
    try:
        watcher.start()
        with pytest.raises(LookupError):
            check(tmp_path, "possibly true")
    finally:
        signal.signal(signal.SIGUSR1, before)
    watcher.join(30)
    assert not watcher.is_alive()


def test_marks_around_a_test_are_checked_and_hide_no_other(pytester):
    pytester.makepyfile(
        """
        import pytest

        failing = pytest.mark.cutcheck("possibly true")

        class Contract:
            @failing
            def test_it(self, run_log):
                pass

        class Logs:
            def test_it(self, run_log):
                run_log.process("a")

        class TestAddedMark(Logs, Contract):
            @pytest.fixture(autouse=True)
            def common(self, request):
                request.applymarker(pytest.mark.cutcheck("possibly true", expect="held", strict=False))

        class TestSetUp(Logs):
            @failing
            def setup_method(self):
                pass

        class TestSetUpClass(Logs):
            @classmethod
            @failing
            def setup_class(cls):
                pass

        class TestFixture(Logs):
            @pytest.fixture(autouse=True)
            @failing
            def marked(self):
                pass
        """
    )
    result = pytester.runpytest()
    result.assert_outcomes(failed=4)
    result.stdout.fnmatch_lines(["*held, expected never_held*"] * 4)


@pytest.mark.parametrize("marked", ["setUpModule", "TestLeases.asyncSetUp"])
def test_a_marker_on_the_set_up_of_unittest_is_checked(pytester, marked):
    pytester.makepyfile(
        f"""
        import unittest
        import pytest

        def setUpModule():
            pass

        class TestLeases(unittest.IsolatedAsyncioTestCase):
            @pytest.fixture(autouse=True)
            def logs(self, run_log):
                self.run_log = run_log

            async def asyncSetUp(self):
                pass

            async def test_it(self):
                self.run_log.process("a").event(set=dict(x=1))

        pytest.mark.cutcheck("possibly any(p.x == 1 for p in procs)")({marked})
        """
    )
    pytester.runpytest().stdout.fnmatch_lines(["*held, expected never_held*"])

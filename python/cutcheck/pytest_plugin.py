"""The `run_log` fixture and the `cutcheck` marker. pytest loads this once the package is installed.

    @pytest.mark.cutcheck("possibly count(p.leader for p in procs) >= 2")
    def test_one_leader_at_a_time(run_log):
        ...

The marker takes the arguments of `cutcheck.check`. A relative suite is sought beside the test's
file first. The run is checked when the test function returns, before its fixtures are torn down.
The value of each peak becomes a property of the test.
"""

import pytest

from .checking import CheckFailed, check
from .run_log import RunLog

_AROUND_METHODS = (
    *("setup_method", "teardown_method", "setup_class", "teardown_class"),
    *("setUp", "tearDown", "asyncSetUp", "asyncTearDown", "setUpClass", "tearDownClass"),
)
_AROUND_MODULES = "setup_module", "teardown_module", "setUpModule", "tearDownModule"


def pytest_configure(config):
    config.addinivalue_line(
        "markers",
        "cutcheck(*queries, suite=None, expect=None, params=None, only=(), strict=True, options=()):"
        " check the logs of the run_log fixture when the test ends",
    )


@pytest.fixture
def run_log(tmp_path_factory):
    """A RunLog in a new folder, which is checked if the test has a `cutcheck` marker."""
    with RunLog(tmp_path_factory.mktemp("cutcheck") / "run") as run:
        yield run


@pytest.hookimpl(trylast=True)
def pytest_runtest_call(item):
    """Runs after the test function, if that passed, so a bad verdict is the test's own failure."""
    # A fixture that is requested while the test runs is not among its arguments, and may replace ours.
    request = item._request if isinstance(item, pytest.Function) else None
    markers = []
    for marker in [*_method_markers(item), *item.iter_markers("cutcheck"), *_markers_around(item, request)]:
        if marker not in markers:
            markers.append(marker)
    has_run = request and "run_log" in request.fixturenames
    run = request.getfixturevalue("run_log") if markers and has_run else None
    if run is None:
        if any(marker.name == "cutcheck" for marker in item.own_markers):
            pytest.fail("a test with the cutcheck marker needs the run_log fixture", pytrace=False)
        return
    failures = []
    for number, marker in enumerate(markers, 1):
        run.close()
        arguments = {"page": run.folder.with_name(f"report-{number}.html"), **marker.kwargs}
        beside_test = item.path.parent / (arguments.get("suite") or "")
        if beside_test.is_file():
            arguments["suite"] = beside_test
        try:
            item.user_properties.extend(check(run.folder, *marker.args, **arguments).items())
        except CheckFailed as failure:
            failures.append(str(failure))
    if failures:
        pytest.fail("\n".join(failures), pytrace=False)


def _method_markers(item, name=None):
    """Those of the method, or else of the nearest marked one that it overrides."""
    for above in item.cls.__mro__ if getattr(item, "cls", None) else ():
        if markers := _markers_of(getattr(above, name or item.originalname, None)):
            return markers
    return []


def _markers_around(item, request):
    """Those of what runs before or after the test, which pytest itself ignores."""
    if request is None:
        return
    for name in _AROUND_METHODS:
        yield from _method_markers(item, name)
    for name in *_AROUND_MODULES, *(() if item.cls else ("setup_function", "teardown_function")):
        yield from _markers_of(getattr(item.module, name, None))
    for fixture in request._fixture_defs.values():
        yield from _markers_of(fixture.func)


def _markers_of(function):
    return [marker for marker in getattr(function, "pytestmark", []) if marker.name == "cutcheck"]

"""Whatever happens to a log's files or its writer, its run has every event whose call returned, or is rejected."""

import contextlib
import itertools
import json
import os
import random
import resource
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import LANGUAGES, tell
from test_cases import say

SEED = int(os.environ.get("SEED", "1"))
STORIES = int(os.environ.get("STORIES", "4"))
FORKS = ("python", "rust")


class Story:
    """Random steps on one log, by two languages. Without faults there is one writer at a time."""

    def __init__(self, run, languages, rng, has_faults):
        self.run, self.languages, self.rng, self.has_faults = run, languages, rng, has_faults
        self.copy = run.folder.with_name(run.folder.name + "-copy")
        self.deletes = rng.random() < 0.5
        self.copy_may_be_stale = has_faults
        self.writers = {}
        self.labels = (f"e{n}" for n in itertools.count())
        self.returned = set()

    def play(self):
        steps = [self.event, self.event, self.event, self.fill_the_tape, self.gather, self.gather, self.fork, self.restart]
        faults = [self.resume_twice, self.seal, self.starve, self.start]
        try:
            self.start("open")
            for _ in range(self.rng.randrange(4, 12)):
                self.rng.choice(steps + faults * self.has_faults)()
            self.gather()
            self.event()
            if self.rng.random() < 0.5:
                self.ask(self.writer(), ["close"])
        finally:
            self.kill()
        self.gather()
        if (self.copy / "a.cut.tape").exists() and not (self.run.folder / "a.cut.tape").exists():
            self.copy_may_be_stale = True
        for folder in self.run.folder, self.copy:
            if self.rng.random() < 0.5 or (folder / "manifest.json").exists():  # That may be from an earlier life.
                self.seal(folder)

    def writer(self):
        return self.rng.choice(list(self.writers)) if self.writers else None

    def ask(self, driver, commands):
        is_done = False
        with contextlib.suppress(BrokenPipeError):
            if driver:
                tell(driver, commands)
                is_done = driver.stdout.readline() == b"ok\n"
        assert is_done or self.has_faults
        return is_done

    def launch(self):
        language = self.rng.choice(self.languages)
        driver = self.run.start(language, [])
        self.writers[driver] = language
        self.ask(driver, ["ping"])
        return driver

    def start(self, command="resume"):
        driver = self.launch()
        if not self.ask(driver, [say(command, "a")]):
            self.kill(driver)

    def resume_twice(self):
        drivers = [self.launch(), self.launch()]
        for driver in drivers:
            tell(driver, [say("resume", "a")])
        for driver in drivers:
            if driver.stdout.readline() == b"ok\n":
                self.event(driver)
            else:
                self.kill(driver)

    def event(self, driver=None, padding=0):
        label = next(self.labels)
        if self.ask(driver or self.writer(), [say("label", label), say("set", "text", label + "." * padding), "event"]):
            self.returned.add(label)

    def fill_the_tape(self):
        driver = self.writer()
        for _ in range(3):
            self.event(driver, self.rng.choice([100_000, 300_000]))

    def fork(self):
        driver = self.writer()
        if self.writers.get(driver) in FORKS and self.ask(driver, ["fork"]):
            for _ in range(self.rng.randrange(3)):
                self.event(driver)
            self.ask(driver, ["exit"])

    def restart(self):
        if self.rng.random() < 0.5:
            self.ask(self.writer(), ["close"])
            self.copy_may_be_stale = True  # Its end may give way to as many bytes, within a second.
        self.kill()
        self.start()

    def starve(self):
        """The writer has no descriptor to spare."""
        if (driver := self.writer()) and driver.poll() is None:
            limits = resource.prlimit(driver.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(driver.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            self.event(driver, self.rng.choice([0, 300_000]))
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(driver.pid, resource.RLIMIT_NOFILE, limits)

    def kill(self, *drivers):
        for driver in drivers or list(self.writers):
            del self.writers[driver]
            driver.kill()
            driver.communicate()

    def seal(self, folder=None):
        driver = self.run.drivers[self.rng.choice(self.languages)]
        subprocess.run([*driver, folder or self.run.folder], input=b"seal\n", stdout=subprocess.DEVNULL, check=True)

    def gather(self):
        """As rsync does, it skips a file whose size and time are the same. Here time stands still."""
        self.copy.mkdir(exist_ok=True)
        for file in self.run.folder.iterdir():
            there = self.copy / file.name
            if not os.path.lexists(there) or there.lstat().st_size != file.lstat().st_size:
                there.unlink(missing_ok=True)
                shutil.copy(file, there, follow_symlinks=False)
            elif not file.is_symlink() and file.suffix == ".tape" and there.read_bytes()[:16] != file.read_bytes()[:16]:
                self.copy_may_be_stale = True  # Another tape of the same size.
        for there in self.copy.iterdir():
            if self.deletes and not os.path.lexists(self.run.folder / there.name):
                there.unlink()


def labels_by_run(run, folders):
    """A run that is rejected has no entry."""
    done = run.cutcheck("select", "--json", "label(e) for e in events", *folders)
    assert done.returncode in (0, 2), done.stderr
    found = {}
    for name, label in map(json.loads, done.stdout.splitlines()):
        found.setdefault(name, set()).add(label)
    for folder in folders:
        if folder.name not in found and not any(code in done.stderr for code in (f"{folder.name}:", f"{folder.name}/")):
            found[folder.name] = set()
    return found, done.stderr


@pytest.mark.parametrize("languages", list(itertools.combinations_with_replacement(LANGUAGES, 2)), ids="-".join)
def test_a_run_has_every_event_whose_call_returned_or_is_rejected(run, languages):
    stories = []
    for number in range(STORIES):
        own = type(run)(run.drivers, run.scratch)
        own.folder = run.scratch / f"story{number}"
        stories.append(Story(own, languages, random.Random(f"{SEED} {languages} {number}"), has_faults=number % 2 == 1))
        stories[-1].play()
    found, said = labels_by_run(run, [folder for story in stories for folder in (story.run.folder, story.copy)])
    for story in stories:
        for folder, may_be_rejected in (story.run.folder, story.has_faults), (story.copy, story.copy_may_be_stale):
            if folder.name in found or not may_be_rejected:
                assert not story.returned - found.get(folder.name, set()), f"SEED={SEED}, {folder.name}: {said}"


def test_nobody_changes_a_log_while_another_program_has_its_lock(run, language):
    run.play_and_kill(language, [say("open", "a"), say("label", "x"), "event"])
    for command in "seal", say("resume", "a"):
        with run.start(language, ["ping"]) as driver:
            driver.stdout.readline()
            with (run.folder / "a.cut").open("r+b") as log:
                os.lockf(log.fileno(), os.F_LOCK, 0)
                before = log.read()
                tell(driver, [command])
                run.check()  # Time enough.
                assert os.pread(log.fileno(), 999, 0) == before
            assert driver.stdout.readline() == b"ok\n"
            driver.kill()


def test_a_log_that_finds_no_descriptor_has_its_run_rejected(run, language):
    with run.start(language, [say("open", "a"), "close"]) as driver:
        assert [driver.stdout.readline() for _ in range(2)] == [b"ok\n"] * 2
        resource.prlimit(driver.pid, resource.RLIMIT_NOFILE, (3, 3))
        tell(driver, [say("open", "b")])
        assert driver.stdout.readline() != b"ok\n"
        driver.kill()
    [mark] = run.folder.glob("b could not*")
    assert mark.is_file() and not mark.is_symlink(), "every way to copy a folder must keep it"
    assert "could not be started" in (done := run.check()).stdout + done.stderr and done.returncode == 2


def test_so_has_one_that_knows_no_log_to_link_to_in_a_copy_without_symbolic_links(run, language):
    run.play("go", [say("open", "a"), "close", "seal"])
    other = run.folder
    run.folder = run.scratch / "second"
    with run.start(language, [say("open", "a"), "close"]) as driver:
        assert [driver.stdout.readline() for _ in range(2)] == [b"ok\n"] * 2
        shutil.rmtree(run.folder)
        run.folder.mkdir()
        shutil.copy(other / "a.cut", run.folder / "c.cut")
        resource.prlimit(driver.pid, resource.RLIMIT_NOFILE, (3, 3))
        tell(driver, [say("open", "b")])
        assert driver.stdout.readline() != b"ok\n"
        driver.kill()
    run.folder = shutil.copytree(run.folder, run.scratch / "copy", ignore=lambda folder, names: [it for it in names if Path(folder, it).is_symlink()])
    assert "could not be started" in (done := run.check()).stdout + done.stderr and done.returncode == 2


@pytest.fixture
def small_disk(run):
    run.folder.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=20,size=4m", "tmpfs", run.folder], capture_output=True).returncode:
        pytest.skip("needs the right to mount")
    yield
    subprocess.run(["umount", run.folder], check=True)


@pytest.mark.parametrize("commands", [[say("open", "b")], [say("label", "x"), "event"]], ids=["start", "event"])
def test_so_has_one_that_finds_no_inode(run, language, small_disk, commands):
    with run.start(language, [say("open", "a")]) as driver:
        assert driver.stdout.readline() == b"ok\n"
        with pytest.raises(OSError):
            for n in range(20):
                (run.folder / str(n)).touch()
        tell(driver, commands)
        is_done = driver.stdout.readline() == b"ok\n"
        driver.kill()
    assert is_done or run.check().returncode == 2


def test_a_program_takes_back_its_own_mark_of_a_failed_start_and_no_other(run, language):
    run.play(language, [say("open", "a"), "close"])
    fallback = [say("open", "a"), say("resume", "a"), "close", "seal"]
    assert [answer[:2] for answer in run.answers(language, fallback)] == ["er", "ok", "ok", "ok"]
    assert run.check("--strict").returncode == 0

    with run.start(language, [say("open", "a")]) as first:
        assert first.stdout.readline().startswith(b"error")
        assert run.answers(language, [say("open", "a")])[0].startswith("error")
        first.communicate("".join(command + "\n" for command in fallback[1:]).encode())
    assert run.check().returncode == 2


@pytest.mark.parametrize("fault", ["deleted", "put back", "moved"])
def test_a_writer_that_loses_its_files_has_its_run_rejected(run, language, fault):
    run.play("go", [say("open", "b"), "event", "close"])
    with run.start(language, [say("open", "a"), say("label", "1"), "event"]) as driver:
        assert [driver.stdout.readline() for _ in range(2)] == [b"ok\n"] * 2
        saved = {file: file.read_bytes() for file in run.folder.glob("a.*")}
        tell(driver, [say("label", "2"), "event"])
        assert driver.stdout.readline() == b"ok\n"
        for file, content in saved.items():
            if fault == "deleted":
                file.unlink()
            elif fault == "put back":
                file.write_bytes(content)
        if fault == "moved":
            run.folder = run.folder.rename(run.scratch / "moved")
        tell(driver, [say("label", "x" * 300_000), "event"] if fault == "moved" else ["close"])
        assert driver.stdout.readline().startswith(b"error")
        driver.kill()
    run.answers("go", ["seal"])
    assert run.check().returncode == 2

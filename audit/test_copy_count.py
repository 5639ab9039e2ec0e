"""The count of copies must be right whenever, during a look, a pack is written again or a file moves."""
import itertools
import unittest
from pathlib import Path

from copy_count import File, short_runs

RUNS = [("run", {"tar"})]
PACK, SUCCESSOR, OWN = (File(Path(name), 0) for name in ("pack-1/old", "pack-1/new", "run/logs"))


class World:
    """Disks on which each change happens just before a chosen listing or read."""

    def __init__(self, files, changes):
        self.files, self.changes, self.steps = [set(it) for it in files], list(changes), 0
        self.disks = [FakeDisk(self, number) for number in range(len(files))]

    def step(self):
        while self.changes and self.changes[0][0] <= self.steps:
            _, disk, file = self.changes.pop(0)
            self.files[disk] ^= {file}
        self.steps += 1


class FakeDisk:
    def __init__(self, world, number):
        self.world, self.number = world, number

    def listing(self, in_use):
        self.world.step()
        return set(self.world.files[self.number])

    def digests_of(self, file):
        self.world.step()
        return {"tar"} if file in self.world.files[self.number] else None


def short(files, changes, wanted):
    return short_runs(World(files, changes).disks, RUNS, wanted, in_use=True)


def rewrites(old, new):
    for written, removed in itertools.combinations_with_replacement(range(24), 2):
        yield [(written, disk, SUCCESSOR) for disk in new] + [(removed, disk, PACK) for disk in old]


class CopyCountTest(unittest.TestCase):
    def test_a_pack_that_is_written_again_is_never_short(self):
        for old, new in itertools.product(itertools.combinations(range(5), 3), repeat=2):
            for changes in rewrites(old, new):
                self.assertEqual(short([{PACK} if disk in old else () for disk in range(5)], changes, 3), [], changes)

    def test_a_copy_that_moves_does_not_count_twice(self):
        for source, target in itertools.permutations(range(3), 2):
            for step in range(12):
                files = [() if disk == target else {OWN} for disk in range(3)]
                self.assertEqual(short(files, [(step, source, OWN), (step, target, OWN)], 3), ["run"], step)

    def test_a_rewrite_hides_no_lack(self):
        for changes in rewrites((0, 1), (0, 1)):
            self.assertEqual(short([{PACK}, {PACK}, ()], changes, 3), ["run"], changes)

    def test_a_run_that_is_short_gets_no_time_to_be_repaired(self):
        self.assertEqual(short([{OWN}, ()], [(4, 1, OWN)], 2), ["run"])

    def test_a_run_whose_files_never_rest_is_short(self):
        self.assertEqual(short([{OWN}], [(step, 0, OWN) for step in range(100)], 1), ["run"])

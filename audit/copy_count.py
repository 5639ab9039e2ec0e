"""Counts runs' copies as they were at one moment, though nodes write packs again and move files meanwhile.

One walk over the disks can miss a pack and its successor, or see a moved file twice. So all disks are listed twice in a row,
before anything is read. What both listings have was there at the moment between them, and little else can have been.
"""
from collections.abc import Collection, Hashable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple, Protocol

from stored import PACK_PREFIX

MOST_LOOKS = 10

Run = tuple[str, Collection[str]]  # Its name, and the digests of the tars that count for it.


class File(NamedTuple):
    path: Path
    version: Hashable


class Disk(Protocol):
    def listing(self, in_use: bool) -> set[File]: ...

    def digests_of(self, file: File) -> Collection[str] | None:
        """None if it has gone unread."""


class _Look:
    """One disk between two listings."""

    def __init__(self, disk: Disk, before: set[File], after: set[File]) -> None:
        self.surely: set[str] = set()
        self.perhaps: set[str] = set()
        self.unread_folders: set[str] = set()
        for file in before | after:
            digests = disk.digests_of(file)
            if digests is None:
                self.unread_folders.add(PACK_PREFIX if file.path.parent.name.startswith(PACK_PREFIX) else file.path.parent.name)
            else:
                (self.surely if file in before and file in after else self.perhaps).update(digests)

    def has(self, digests: Collection[str]) -> bool:
        return not self.surely.isdisjoint(digests)

    def may_have(self, run: str, digests: Collection[str]) -> bool:
        return self.has(digests) or not self.perhaps.isdisjoint(digests) or not self.unread_folders.isdisjoint((run, PACK_PREFIX))


def short_runs(disks: Sequence[Disk], runs: Iterable[Run], wanted: int, in_use: bool) -> list[str]:
    """Those with fewer good copies. Only a run whose files were changing is looked at again, and it is short unless a look proves otherwise."""
    short: list[Run] = []
    doubtful = list(runs)
    for _ in range(MOST_LOOKS):
        before = [disk.listing(in_use) for disk in disks]
        after = [disk.listing(in_use) for disk in disks]
        looks = [_Look(*each) for each in zip(disks, before, after)]
        unproven = [(name, tars) for name, tars in doubtful if sum(look.has(tars) for look in looks) < wanted]
        doubtful = []
        for run in unproven:
            (short if sum(look.may_have(*run) for look in looks) < wanted else doubtful).append(run)
        if not doubtful:
            break
    return [name for name, _ in short + doubtful]

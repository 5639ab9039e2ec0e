"""The receipts that a client has had for its writes, by which a cluster notices that it has lost one."""

import re
import threading
from collections.abc import Sequence
from typing import NamedTuple

_MOST_A_CALL = 16
_FORM = re.compile(r"([0-9a-f]{16})\.([1-9][0-9]{0,17})\.([0-9a-f]{16})")


class Receipt(NamedTuple):
    cluster: str
    position: int
    term: str

    def __str__(self) -> str:
        return f"{self.cluster}.{self.position}.{self.term}"

    def covers(self, other: "Receipt") -> bool:
        """Whether it is plain to see that every history which has this one has the other."""
        return (self.cluster, self.term) == (other.cluster, other.term) and self.position >= other.position


class Receipts:
    """Safe for many threads."""

    def __init__(self) -> None:
        self._held: list[Receipt] = []
        self._lock = threading.Lock()

    def held(self) -> list[Receipt]:
        """There are several only if calls have overlapped an election, or the servers have become another cluster's."""
        with self._lock:
            return self._held[-_MOST_A_CALL:]

    def keep(self, text: str, shown: Sequence[Receipt]) -> None:
        """Takes the receipt of a call that has shown those. A higher position alone supersedes nothing: the other may be of a lost history."""
        if not (parts := _FORM.fullmatch(text)):
            return
        given = Receipt(parts[1], int(parts[2]), parts[3])
        vouched = [given, *(it for it in shown if it.cluster == given.cluster)]
        with self._lock:
            if not any(it.covers(given) for it in self._held):
                self._held = [old for old in self._held if not any(it.covers(old) for it in vouched)] + [given]

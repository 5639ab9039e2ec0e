"""The lock that every library holds while it shortens a log, or changes a column log's file.

It is the system's lock on that file, which belongs to the whole program and goes when that closes the file anywhere.
So this library closes a log only under its mutex.
"""

from __future__ import annotations

import contextlib
import os
import sys
import threading
import time
import weakref
from pathlib import Path
from typing import BinaryIO, Iterator

_PATIENCE_SECONDS = 60
_mutexes: weakref.WeakValueDictionary[str, threading.RLock] = weakref.WeakValueDictionary()
_choosing = threading.RLock()


def _forget_mutexes() -> None:
    """The threads that held them are not in a forked child."""
    global _choosing
    _choosing = threading.RLock()
    _mutexes.clear()


if sys.platform != "win32":
    import fcntl

    os.register_at_fork(after_in_child=_forget_mutexes)


def mutex_of(log: Path) -> threading.RLock:
    with _choosing:
        return _mutexes.setdefault(os.path.realpath(log), threading.RLock())


@contextlib.contextmanager
def reading(log: Path) -> Iterator[BinaryIO]:
    """Excludes no other program."""
    with mutex_of(log), log.open("rb") as file:
        yield file


@contextlib.contextmanager
def changing(log: Path) -> Iterator[BinaryIO]:
    """The caller must not open the log again. One that this program may not write is only opened for reading."""
    with mutex_of(log), _opened(log) as file:
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while file.writable() and not _try_lock(file):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{log} can't be locked, as when a paused program holds it")
            time.sleep(0.001)
        yield file


def _opened(log: Path) -> BinaryIO:
    try:
        return log.open("r+b")
    except OSError:
        if os.access(log, os.W_OK):
            raise
        return log.open("rb")


def _try_lock(file: BinaryIO) -> bool:
    if sys.platform != "win32":
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            return False
    return True

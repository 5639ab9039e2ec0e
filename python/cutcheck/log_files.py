"""What a log's writer leaves on the disk for those who come after it. The other libraries agree."""

import contextlib
import os
import re
import stat
import uuid
from pathlib import Path

_MARK = ".jsonl.lacks-an-event"  # In both encodings.
_STRING_OR_BRACE = re.compile(rb'"(?:[^"\\]|\\.)*"?|[{}]', re.DOTALL)
_unstarted = {}  # By a program's id and a log's folder and name, the mark that it has left. No other may be removed.


class Overtaken(OSError):
    """Another has come between a look at the log and a change of it, which is therefore not made."""

    def __init__(self, log: Path) -> None:
        super().__init__(f"{log} was sealed or resumed while it was being written")


def _make_mark(mark: Path, log: Path) -> None:
    """Fails if the mark exists. Only the first way takes a descriptor, and an object store keeps no empty folder."""
    for make in (lambda: mark.touch(exist_ok=False), lambda: os.mknod(mark, stat.S_IFREG | 0o666), lambda: os.link(log, mark)):
        with contextlib.suppress(OSError, AttributeError):  # Not every system has mknod.
            return make()
    mark.mkdir()


def remove_mark(mark: Path) -> None:
    if mark.is_dir():
        mark.rmdir()
    else:
        mark.unlink(missing_ok=True)


def mark_incomplete(log):
    """Leaves a file beside the log, which stops its run from being sealed, and for which cutcheck rejects it. Returns whether it could."""
    mark = log.with_name(log.stem + _MARK)
    try:
        _make_mark(mark, log)
    except OSError:
        with contextlib.suppress(OSError):  # The caller is about to raise in any case.
            if not os.path.lexists(mark):
                log.rename(mark)  # That needs no room at all.
    return os.path.lexists(mark)


def mark_pending(log: Path) -> Path:
    """Such a file, for as long as an event waits to be written: the program may never get to it. Only the caller knows its name."""
    mark = log.with_name(f"{log.stem} (interrupted {uuid.uuid4().hex[:16]}){_MARK}")
    _make_mark(mark, log)
    return mark


def mark_unstarted(folder, name):
    """Leaves a file for a log that could not be started. No process can have its name, so cutcheck rejects the run."""
    key = os.getpid(), folder, name
    if key in _unstarted and os.path.lexists(_unstarted[key]):
        return
    other = None
    with contextlib.suppress(OSError):  # The caller is about to raise in any case.
        folder.mkdir(parents=True, exist_ok=True)
        other = next((file for file in folder.iterdir() if file.suffix in (".cut", ".jsonl")), None)
    for token in "", f" ({uuid.uuid4().hex[:16]})":
        with contextlib.suppress(OSError):
            mark = folder / f"{name}{token} could not be started.jsonl"
            _make_mark(mark, other or mark)
            _unstarted[key] = mark
            return
    if other:
        mark_incomplete(other)


def unmark_unstarted(folder, name):
    """For a log that has been started after all. What another program could not log stays lost."""
    if mark := _unstarted.pop((os.getpid(), folder, name), None):
        remove_mark(mark)


def require_complete(log):
    if os.path.lexists(log.with_name(log.stem + _MARK)):
        raise OSError(f"{log} lacks an event, since a call to log one has failed")


def require_all_complete(folder):
    for mark in folder.glob("*" + _MARK):
        require_complete(mark.with_suffix(""))


def whole_lines(file, start):
    """Returns a locked log's lines from a byte on, after removing a last one that a killed process left half written."""
    file.seek(start)
    lines = file.readlines()
    if lines and is_torn(lines[-1]):
        size = start + sum(map(len, lines))
        file.seek(size - 1)
        file.write(lines[-1][-1:])  # A line also looks torn while it is being written. This write waits for that one.
        file.flush()
        if file.seek(0, os.SEEK_END) != size:
            raise OSError(f"{file.name} is still being written")
        file.truncate(size - len(lines.pop()))
    return lines


def is_torn(line):
    """Whether it begins an object and never ends it. Any other line is for cutcheck to judge."""
    if line.endswith(b"\n"):
        return False
    depth = 0
    for token in _STRING_OR_BRACE.findall(line):
        depth += (token == b"{") - (token == b"}")
        if depth == 0:
            return False
    return line.lstrip().startswith(b"{")

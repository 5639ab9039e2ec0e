"""What a log's writer leaves on the disk for those who come after it. The other libraries agree."""

import contextlib
import os
import re

_MARK = ".jsonl.lacks-an-event"  # In both encodings.
_STRING_OR_BRACE = re.compile(rb'"(?:[^"\\]|\\.)*"?|[{}]', re.DOTALL)
_unstarted = set()


def mark_incomplete(log):
    """Leaves a file beside the log, which stops its run from being sealed, and for which cutcheck rejects it."""
    mark = log.with_name(log.stem + _MARK)
    try:
        mark.touch()
    except OSError:
        # On a full disk a rename may still work. The caller is about to raise in any case.
        with contextlib.suppress(OSError):
            log.rename(mark)


def pending_mark(log):
    """Such a file, for as long as an event waits to be written: the program may never get to it."""
    return log.with_name(f"{log.stem} (interrupted){_MARK}")


def mark_unstarted(folder, name):
    """Leaves a file for a log that could not be started. No process can have its name, so cutcheck rejects the run."""
    mark = _unstarted_mark(folder, name)
    with contextlib.suppress(OSError):  # The caller is about to raise in any case.
        folder.mkdir(parents=True, exist_ok=True)
        try:
            mark.touch(exist_ok=False)
        except OSError:
            mark.symlink_to("nowhere")  # A link takes no file descriptor.
        _unstarted.add((os.getpid(), mark))


def unmark_unstarted(folder, name):
    """For a log that has been started after all. What another program could not log stays lost."""
    mark = _unstarted_mark(folder, name)
    if (os.getpid(), mark) in _unstarted:
        _unstarted.discard((os.getpid(), mark))
        mark.unlink(missing_ok=True)


def _unstarted_mark(folder, name):
    return folder / f"{name} could not be started.jsonl"


def require_complete(log):
    if log.with_name(log.stem + _MARK).exists():
        raise OSError(f"{log} lacks an event, since a call to log one has failed")


def require_all_complete(folder):
    for mark in folder.glob("*" + _MARK):
        require_complete(mark.with_suffix(""))


def whole_lines(log, start=0):
    """Returns a log's lines from a byte on, after removing a last one that a killed process left half written."""
    with log.open("rb") as file:
        file.seek(start)
        lines = file.readlines()
    if lines and not lines[-1].endswith(b"\n") and _is_torn(lines[-1]):
        with log.open("r+b") as file:
            file.truncate(start + sum(map(len, lines[:-1])))
        lines.pop()
    return lines


def _is_torn(line):
    """Whether it begins an object and never ends it. Any other line is for cutcheck to judge."""
    depth = 0
    for token in _STRING_OR_BRACE.findall(line):
        depth += (token == b"{") - (token == b"}")
        if depth == 0:
            return False
    return line.lstrip().startswith(b"{")

"""The log of one process."""

import atexit
import collections
import contextlib
import copy
import functools
import inspect
import os
import re
import threading
import time
import uuid
import weakref
from pathlib import Path

from .column_output import ColumnOutput
from .json_output import JsonOutput
from .log_files import Overtaken, mark_incomplete, mark_pending, mark_unstarted, remove_mark, require_complete, unmark_unstarted
from .manifest import seal_if_all_ended
from .state import LoggedState, scalar, scalar_or_map

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}")
_SUFFIXES = {"columns": ".cut", "jsonl": ".jsonl"}
# Windows can't delete a file that is open, as a column log's tape may be.
USUAL_ENCODING = "columns" if os.name == "posix" else "jsonl"
_PATIENCE_AT_EXIT_SECONDS = 2
_started_here = weakref.WeakKeyDictionary()  # Each log, and the id of the process that started it.


@atexit.register
def _flush_unclosed():
    """The file of a log that was never closed may then be copied alone."""
    for log, starter in list(_started_here.items()):
        if starter == os.getpid() and not log._file.closed and log._lock.acquire(timeout=_PATIENCE_AT_EXIT_SECONDS):
            with contextlib.suppress(OSError):  # Its tape still has the events.
                log._file.flush()
            log._lock.release()


def _logs_an_event(method):
    """Whatever the method raises, its event is missing, and the caller may swallow the exception."""

    @functools.wraps(method)
    def guarded(log, /, *arguments, **named):
        try:
            return method(log, *arguments, **named)
        except BaseException as failure:
            log._abandon(failure)
            raise

    return guarded


def starts_a_log(folder_of):
    """Python refuses wrong arguments before the method can mark its log as not started, so this does.

    `folder_of` gets the same arguments.
    """

    def decorate(method):
        signature = inspect.signature(method)

        @functools.wraps(method)
        def guarded(*arguments, **named):
            try:
                return method(*arguments, **named)
            except TypeError:
                try:
                    signature.bind(*arguments, **named)
                except TypeError:
                    if folder := folder_of(*arguments, **named):
                        mark_unstarted(Path(folder).absolute(), "a log with wrong arguments")
                raise

        return guarded

    return decorate


class ProcessLog:
    """Writes one process's events, in one order whichever threads log them.

    Each event is in a file's pages before the call returns, so killing the process
    loses none. Log a change while you hold the lock that guards it. A value is an int, a bool, a
    str, an Enum, or a dict of those. The object may be passed to child processes, of which one at a
    time may write. If a call raises, the log takes no more events, and its run can't be sealed.
    A signal handler or finalizer that interrupts an event may log too: its event follows that one.

    With resume=True an existing log goes on with an event labelled "restart", after which the
    state is the one given, except that the `durable` variables keep the values that they had.
    `clock` gives each event's ts; the default is milliseconds since 1970.
    `encoding` is "columns" or "jsonl". A log that exists keeps its own.
    """

    # resume gains one log across a process's restarts (not measured). It is off so that the log of
    # an earlier run is refused, and not continued. Turn it on in a process that was restarted
    # within its run. No journal entry covers it; journal/logging-libraries.md has the design of the
    # logs.
    @starts_a_log(lambda _log, /, folder=None, *_, **__: folder)
    def __init__(self, folder, name, state=None, *, resume=False, durable=(), clock=None, encoding=USUAL_ENCODING):
        folder = Path(folder).absolute()
        if not (isinstance(name, str) and _NAME.fullmatch(name)):
            mark_unstarted(folder, "a misnamed log")
            raise ValueError(f"{name!r} is no process name: it must match {_NAME.pattern}")
        if encoding not in _SUFFIXES:
            mark_unstarted(folder, name)
            raise ValueError(f"{encoding!r} is no encoding of logs: it must be 'columns' or 'jsonl'")
        self.name = name
        self.clock = clock
        paths = (folder / f"{name}{suffix}" for suffix in _SUFFIXES.values())
        self._path = next(filter(os.path.exists, paths), folder / f"{name}{_SUFFIXES[encoding]}")
        self._state = LoggedState()
        self._received = set()
        self._events = 0
        self._id_prefix = f"{name}#"
        self._messages = 0
        self._ended = False
        self._failure = None
        self._lock = threading.RLock()
        self._steps = collections.deque()
        self._busy = False
        self._pending_marks = []
        self._run_has_ended = False
        folder.mkdir(parents=True, exist_ok=True)
        require_complete(self._path)
        try:
            if not (resume and self._path.exists()):
                self._path.touch(exist_ok=resume)
            self._file = (ColumnOutput if self._path.suffix == ".cut" else JsonOutput)(self._path)
            if not resume:
                self._file.forget_deleted_log()
        except OSError:
            mark_unstarted(folder, name)
            raise
        unmark_unstarted(folder, name)
        self._start(state or {}, durable)
        _started_here[self] = os.getpid()

    @_logs_an_event
    def _start(self, state, durable):
        self._initial = {key: scalar_or_map(key, value) for key, value in state.items()}
        self._catch_up(reopen=True)
        if self._file.size:
            self._reset("restart", durable)
        else:
            self._write({"init": self._initial})
            self._state.apply(self._initial)

    @_logs_an_event
    def event(self, label=None, *, receive=(), set=None, put=None, add=None, send=()):
        """Logs one event, all of which happens at once, and returns the ids of its messages.

        receive: the id of a message, or several. A second delivery is logged as a duplicate.
        set: variables' values. Only what has changed is written, so it may be the whole state.
        put: keys of maps, as {"txn": {"t1": "open", "t0": None}}. None removes a key.
        add: amounts to add to integer variables, atomically, and after `set`.
        send: messages, each (to, fields), or (to, fields, id) if your protocol has unique ids.
        """
        ids = dict.fromkeys([receive] if isinstance(receive, str) else receive)
        if ids and not all(id and isinstance(id, str) for id in ids):
            raise ValueError(f"{self.name}: {receive!r} is no message id")
        with self._lock:
            if self._busy:  # It is written later, so its ids can't have its number.
                prefix = f"{self.name}#{uuid.uuid4().hex}"
                send = [_fixed(f"{prefix}.{n}", *one) for n, one in enumerate(send)]
                self._in_turn(self._append, label, ids, *copy.deepcopy((set, put, add)), send, [])
                return [id for _, _, id in send]
            sent = []
            self._in_turn(self._append, label, ids, set, put, add, send, sent)
            return sent

    def _in_turn(self, step, *arguments):
        """Takes a step now or, if this thread is in the middle of another, as soon as that has ended."""
        with self._lock:
            self._steps.append((step, arguments))
            if self._busy:
                self._pending_marks.append(mark_pending(self._path))
                return
            while self._steps:
                try:
                    self._busy = True
                    while self._steps:
                        step, arguments = self._steps.popleft()
                        step(*arguments)
                    while self._pending_marks and not self._steps:
                        remove_mark(self._pending_marks.pop(0))
                except BaseException:
                    self._steps.clear()
                    raise
                finally:
                    self._busy = False

    def _append(self, label, ids, set, put, add, send, sent):
        send = send and list(send)
        while True:
            try:
                return self._try_to_append(label, ids, set, put, add, send, sent)
            except Overtaken:  # As by the exit of a parent, which seals the log that it shares.
                continue

    def _try_to_append(self, label, ids, set, put, add, send, sent):
        self._catch_up()
        line = {"seq": self._events + 1}
        if label:
            line["label"] = str(label)
        for id in ids:
            line.setdefault("recv_again" if id in self._received else "recv", []).append(id)
        if add:
            before = collections.ChainMap(set or {}, self._state.values)
            set = {**(set or {}), **{name: before.get(name, 0) + by for name, by in add.items()}}
        if changes := self._state.changes(set or {}, put or {}):
            line["set"] = changes
        if messages := send and [_message(self._new_id, *one) for one in send]:
            line["send"] = messages
        if len(line) > 1:
            line["ts"] = self.clock() if self.clock else time.time_ns() // 1_000_000
            self._write(line)
            self._events += 1
            self._state.apply(changes)
            self._received.update(ids)
        if messages:
            sent += [message["id"] for message in messages]

    def _new_id(self):
        self._messages += 1
        return f"{self._id_prefix}{self._messages}"

    @_logs_an_event
    def set(self, /, **variables):
        """Logs those of the variables that have changed."""
        self.event(set=variables)

    @_logs_an_event
    def send(self, to, fields=None, *, label=None, **rest):
        """Logs a message that is about to be sent, and returns the id that it must carry.

        The other arguments are those of `event`.
        """
        return self.event(label, send=[(to, fields)], **rest)[0]

    @_logs_an_event
    def receive(self, id, *, label=None, **rest):
        """Logs that a message has arrived. The other arguments are those of `event`."""
        self.event(label, receive=[id], **rest)

    @_logs_an_event
    def crash(self, *durable):
        """Logs an event labelled "crash", which resets all but the named, durable variables."""
        self._reset("crash", durable)

    def _reset(self, label, durable):
        durable = [durable] if isinstance(durable, str) else list(durable)
        for name in durable:
            if not isinstance(name, str):
                raise TypeError(f"{self.name}: {name!r} is no variable's name")
        self._in_turn(self._append_reset, label, durable)

    def _append_reset(self, label, durable):
        self._catch_up()
        values = {**self._state.zeros(), **self._initial}
        self._append(label, (), {name: values[name] for name in values if name not in durable}, None, None, (), [])

    def close(self):
        """Ends the log with its number of events, unless a child process has taken it over.

        Logging to it afterwards fails, and its run then lacks that event. The last log of a run to end writes its manifest.
        """
        self._in_turn(self._end)

    def _end(self):
        with contextlib.closing(self._file):
            if self._failure:
                raise OSError(f"{self._path} lacks an event") from self._failure
            require_complete(self._path)
            try:
                has_ended = not (self._file.closed or self._ended) and self._file.end(self._events)
            except PermissionError:  # Its events are still there.
                raise
            except OSError as failure:
                self._abandon(failure)
                raise
            if has_ended and not self._run_has_ended:
                seal_if_all_ended(self._path.parent)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def __getstate__(self):
        return {key: value for key, value in vars(self).items() if key not in ("_lock", "_steps")}

    def __setstate__(self, fields):
        vars(self).update(fields, _lock=threading.RLock(), _steps=collections.deque(), _busy=False, _pending_marks=[])
        self._file = copy.copy(self._file)

    def _write(self, line):
        if self._failure or self._file.closed or self._ended:
            raise OSError(f"{self._path} is closed, or lacks an event") from self._failure
        self._file.write(line)

    def _abandon(self, failure):
        with self._lock:
            if not (self._failure or self._file.closed and self._run_has_ended):
                self._failure = failure
                if not mark_incomplete(self._path):
                    with contextlib.suppress(OSError):  # The caller is about to raise in any case.
                        self._file.spoil()

    def _catch_up(self, reopen=False):
        """Takes in what an earlier life of the process, or a copy of this object, has written."""
        if self._failure or self._file.closed or not self._file.is_behind():
            return
        require_complete(self._path)
        self._ended = False
        for line in self._file.catch_up(reopen):
            self._state.apply(line.get("init") or line.get("set") or {})
            self._received.update(line.get("recv", ()))
            self._events = line.get("seq", self._events)
            self._ended = "end" in line
        if self._events:  # Whoever wrote them has used ids that this object does not know.
            self._id_prefix, self._messages = f"{self.name}#{self._events + 1}.", 0


def _fixed(default_id, to, fields=None, id=None):
    return to, dict(fields or {}), id or default_id


def _message(new_id, to, fields=None, id=None):
    message = {"id": id or new_id(), "to": to.name if isinstance(to, ProcessLog) else to}
    if fields:
        message["data"] = {name: scalar(name, value) for name, value in fields.items()}
    return message

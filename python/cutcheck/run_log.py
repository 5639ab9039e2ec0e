"""The folder of one run."""

import contextlib
import re
import threading
from pathlib import Path

from . import column_file, log_lock
from .log_files import is_torn, require_all_complete, whole_lines
from .manifest import write_manifest
from .process_log import USUAL_ENCODING, ProcessLog, starts_a_log

_NO_EVENT = re.compile(rb'\s*(\{\s*"(init|end)"|$)')


class RunLog:
    """A run, with a log for each process. It belongs to the test or harness that starts the run.

    A program that is started separately opens its own log, with ProcessLog(run.folder, name).
    `encoding` is that of the logs that this object starts: "columns" or "jsonl".
    """

    def __init__(self, folder, *, encoding=USUAL_ENCODING):
        self._encoding = encoding
        self.folder = Path(folder).absolute()
        self.folder.mkdir(parents=True, exist_ok=True)
        if any(any(self.folder.glob(logs)) for logs in ("*.jsonl*", "*.cut", "*.cut.zst", "*.cut.tape")):
            raise FileExistsError(f"{folder} holds an earlier run; name a new folder")
        self._logs = {}
        self._lock = threading.Lock()
        self._closed = False

    @starts_a_log(lambda run, /, *_, **__: run.folder)
    def process(self, name, /, **state):
        """Returns the log of a process. The first call starts it, with its initial state."""
        with self._lock:
            if state or name not in self._logs:
                if self._closed:
                    raise OSError(f"the run in {self.folder} has ended")
                self._logs[name] = ProcessLog(self.folder, name, state, encoding=self._encoding)
            return self._logs[name]

    def close(self):
        """Closes every log, and seals the run unless one of them lacks an event."""
        with self._lock:
            if self._closed:
                return
            self._closed = True
            with contextlib.ExitStack() as logs:
                for log in self._logs.values():
                    log._run_has_ended = True
                    logs.callback(log.close)
            seal(self.folder)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()


def seal(folder):
    """Records how long each log is, so that cutcheck notices if one is later lost or cut short.

    Call it once all processes have ended, killed ones included. It raises OSError if a log lacks
    an event. A manifest that is there keeps its tags and its skew, and no process or event that it counts is forgotten.
    """
    require_all_complete(Path(folder))
    lengths = {log.stem: _seal_columns(log) for log in Path(folder).glob("[!.]*.cut")}
    lengths.update({log.stem: _seal_json(log) for log in Path(folder).glob("*.jsonl")})
    write_manifest(Path(folder), lengths)


def _seal_columns(log: Path) -> int:
    with log_lock.changing(log) as file:
        return column_file.seal(log, file).events


def _seal_json(log: Path) -> int:
    with log_lock.reading(log) as file:
        lines = file.readlines()
    if lines and is_torn(lines[-1]):
        with log_lock.changing(log) as file:
            lines = whole_lines(file, 0)
    return sum(1 for line in lines if not _NO_EVENT.match(line))

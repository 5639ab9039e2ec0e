"""What the program prints of a log on a real terminal."""

import os
import pty
import subprocess

import pytest

from cutcheck import RunLog
from cutcheck.checking import find_program

CODES = "\x1b]0;title\x07\x1b[2J\r\x9b2J"


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_select_sends_a_logs_control_codes_to_a_pipe_but_not_to_a_terminal(tmp_path, options):
    with RunLog(tmp_path) as run:
        run.process("a").set(note="marker" + CODES)
    command = [find_program(), "select", "p.note for p in procs", tmp_path]
    assert CODES.encode() in subprocess.run(command, capture_output=True, check=True).stdout

    ours, theirs = pty.openpty()
    subprocess.run(command + options, stdin=subprocess.DEVNULL, stdout=theirs, check=True)
    shown = os.read(ours, 4096).decode().removesuffix("\r\n")
    os.close(ours)
    os.close(theirs)
    assert "marker" in shown and not set(shown) & set("\x1b\x07\r\x9b")

import os
import subprocess
import sys
from pathlib import Path

CALLER = """
from cutcheck.checking import CheckFailed, check
try:
    check("run", suite="suite.toml", params={"zone": "Z\\u00fcrich"}, strict=False)
except CheckFailed as failure:
    print("held" if "held, expected" in str(failure) else ascii(failure))
"""


def test_a_parameter_means_the_same_in_any_locale(tmp_path):
    (tmp_path / "run").mkdir()
    (tmp_path / "run/a.jsonl").write_text('{"set":{"zone":"Z\\u00fcrich"}}\n{"end":1}\n')
    (tmp_path / "suite.toml").write_text("[params]\nzone = ''\n[down]\nquery = 'possibly any(p.zone == zone for p in procs)'\n")
    locale = {"LANG": "xx_XX.UTF-8", "LC_ALL": "", "LC_CTYPE": "", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    environment = {**os.environ, **locale, "PYTHONPATH": str(Path(__file__).resolve().parent.parent)}
    done = subprocess.run([sys.executable, "-c", CALLER], cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert done.stdout.strip() == "held", done.stderr

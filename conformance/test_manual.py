"""Follows the manual's steps for Go and Rust."""

import re

import pytest
from conftest import ROOT, output_of

MANUAL = (ROOT / "docs/writing-logs.md").read_text()


@pytest.mark.parametrize("language, start, source, command", [
    ("go", "go mod init example", "main.go", "go run ."),
    ("rust", "cargo init -q --vcs none --name example", "src/main.rs", "cargo run -q"),
])
def test_the_example_hands_a_token_over(run, language, start, source, command):
    install = re.search(rf"^{start.split()[0]} .*CLONE.*", MANUAL, re.MULTILINE)[0].replace("CLONE", str(ROOT))
    offline = {"CARGO_NET_OFFLINE": "true", "GOPROXY": "off"}
    output_of("sh", "-c", f"{start} && {install}", cwd=run.scratch, **offline)
    (run.scratch / source).write_text(re.search(rf"```{language}\n(.*?)```", MANUAL, re.DOTALL)[1])
    output_of(*command.split(), cwd=run.scratch, **offline)
    assert run.cutcheck("check", run.folder, "--strict", "--query", "possibly count(p.token for p in procs) > 1").returncode == 0
    assert run.lines()[1]["send"] == [{"id": "a#1", "to": "b"}]

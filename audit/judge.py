"""The judge of every form of the audit: from what each rule found, it says which promises of docs/promises.md are kept, untried or broken."""
import collections
import json
import re
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

Entry = dict[str, Any]

LIST = Path(__file__).resolve().parent.parent / "docs/promises.md"
EXAMPLES, WIDTH = 6, 700


class Finding(NamedTuple):
    sentence: str
    entries: Sequence[Entry] = ()


class Outcome(NamedTuple):
    """What one rule made of a record. `promises` are the numbers of those that it tries."""

    rule: str
    promises: Sequence[int]
    tried: bool
    findings: Sequence[Finding]


def listed() -> set[int]:
    return {int(number) for number in re.findall(r"^\| P(\d+) \|", LIST.read_text(encoding="utf-8"), re.MULTILINE)}


def promises(outcomes: Sequence[Outcome]) -> dict[str, set[int]]:
    """A rule that is broken counts against every promise that it tries, whatever other rules say."""
    broken = {number for outcome in outcomes if outcome.findings for number in outcome.promises}
    kept = {number for outcome in outcomes if outcome.tried for number in outcome.promises} - broken
    return {"kept": kept, "untried": listed() - kept - broken, "broken": broken}


def _word(outcome: Outcome) -> str:
    return "BROKEN" if outcome.findings else "kept" if outcome.tried else "untried"


def _examples(findings: Sequence[Finding]) -> list[Finding]:
    """One of each sort comes before the second of any."""
    seen: collections.Counter[str] = collections.Counter()

    def rank(finding: Finding) -> int:
        seen[sort := re.sub(r"\S*\d\S*", "", finding.sentence)[:60]] += 1
        return seen[sort]

    return sorted(findings, key=rank)[:EXAMPLES]


def report(outcomes: Iterable[Outcome]) -> bool:
    """Prints each rule as its outcome arrives, and then the promises. Passes only if some rule was tried, and none is broken."""
    seen = []
    for outcome in outcomes:
        seen.append(outcome)
        print(f"{_word(outcome):8}{outcome.rule}" + (f": {len(outcome.findings)} times" if outcome.findings else ""), flush=True)
        for finding in _examples(outcome.findings):
            print(" " * 10 + finding.sentence[:WIDTH])
            for entry in finding.entries:
                print(" " * 12 + (f"line {entry['n'] + 1}: " if "n" in entry else "") + json.dumps(entry)[:WIDTH])
    for word, numbers in promises(seen).items():
        print(f"{word}:", " ".join(f"P{number}" for number in sorted(numbers)) or "none")
    words = collections.Counter(map(_word, seen))
    print(f"audit: {words['kept']} passed, {words['BROKEN']} failed")
    return words["kept"] > 0 and not words["BROKEN"]

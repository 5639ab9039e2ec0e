"""The calls for many runs. Each run's part of an answer goes on record as a call of its own, since it promises the same."""
import json
from collections.abc import Iterator
from typing import Any

import stored
from api import Api
from corpus import member
from record import now, without_stats

Entry = dict[str, Any]


def upload(api: Api, url: str, runs: dict[str, str], suite: str, batch: str, share_sent: float = 1) -> list[Entry]:
    """`runs` has each one's sample. If only a share is sent before the connection drops, the runs that arrived whole may be stored."""
    logs = {run: api.corpus.own_logs(sample, run) for run, sample in runs.items()}
    body, ends = bytearray(), {}
    for run, files in logs.items():
        for name, content in {"note.txt": run.encode(), **files}.items():
            ends[run] = len(body) + stored.BLOCK + len(content)
            body += member(f"{run}/{name}", content)
    body += bytes(1024)
    sent, start = int(len(body) * share_sent), now()

    def chunks() -> Iterator[bytes]:
        yield bytes(body[:sent])
        if sent < len(body):
            raise ConnectionAbortedError("the client vanishes")

    answers = _answers(list(runs), *api.transport.send(url, "POST", f"/v1/batches/{batch}/runs?suite={suite}", chunks(), {"Content-Length": len(body)}))
    facts = dict(op="upload", url=url, start=start, end=now(), suite=suite, batch=batch, tag=None, among=len(runs))
    return [
        api.record.write(**facts, run=run, sample=runs[run], whole=ends[run] <= sent, tar=stored.digest_of_logs(logs[run])[:16], **answer)
        for run, answer in zip(runs, answers)
    ]


def _answers(runs: list[str], status: int, headers: Any, content: bytes) -> list[Entry]:
    """A refusal of the whole call goes for each of its runs. So does a 200 that does not name each run once, as a status of -1."""
    if status == 0:
        return [dict(status=0, failure=content.decode())] * len(runs)
    try:
        reply = json.loads(content)
        if status != 200:
            return [dict(status=status, reply=reply, **{key: headers[key] for key in ("Content-Type", "Retry-After") if key in headers})] * len(runs)
        items = {item["run"]: dict(status=item["status"], reply=item, item=True) for item in reply["runs"]}
        if len(reply["runs"]) == len(runs):
            return [items[run] for run in runs]
    except (ValueError, KeyError, TypeError):
        pass
    return [dict(status=-1, unreadable=repr(content[:200]))] * len(runs)


def read_reports(api: Api, url: str, runs: list[str], suite: str) -> None:
    """A report that is left out says nothing."""
    start = now()
    status, _, content = api.transport.send(url, "POST", f"/v1/suites/{suite}/reports", json.dumps({"runs": runs}))
    facts = dict(op="report", url=url, start=start, end=now(), suite=suite, closing=False, among=len(runs))
    if status not in (0, 200, 503):
        api.record.write(**facts, run=runs[0], status=-1, unreadable=repr(content[:200]))
    for item in json.loads(content)["reports"] if status == 200 else ():
        api.record.write(**facts, run=item["run"], status=200, reply=without_stats(item["report"]))

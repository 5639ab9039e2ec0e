"""Clients that do what a team does from night to night: they edit a suite while batches use it, and mute and merge issues.

Their runs have one event, and their calls have names of their own in the record, so only the promises about names and issues judge them.
"""
import itertools
import json

from corpus import member

SYMPTOMS = "muted", "merged", "kept"
TRIAGED_SUITE = "".join(f"[{name}]\nquery = 'possibly any(p.{name} for p in procs)'\n" for name in SYMPTOMS)


def _tar(symptom=None):
    """A run that fails this one question of the triaged suite."""
    lines = [{"init": dict.fromkeys(SYMPTOMS, False)}, {"label": f"{symptom}", "set": {name: name == symptom for name in SYMPTOMS}}, {"end": 1}]
    return member("a.jsonl", "".join(json.dumps(line) + "\n" for line in lines).encode()) + bytes(1024)


def _text(question):
    """A report shows by its question's name which text it answers."""
    return f"[{question}]\nquery = 'possibly false'\n"


def _succeeded(call):
    return 200 <= call["status"] < 300


def read_report(api, url, run, suite, closing=False):
    return api.call("night_report", url, "GET", f"/v1/runs/{run}/checks/{suite}?wait=2", run=run, suite=suite, closing=closing)


def read_issues(api, url, suite, closing=False):
    return api.call("issues", url, "GET", f"/v1/suites/{suite}/issues", suite=suite, closing=closing)


def closing_reads(api, history):
    """For each acknowledged run and each triaged suite, a function that reads it at a node."""
    runs = {(call["run"], call["suite"]) for call in history.calls("night_upload") if _succeeded(call)}
    suites = {call["suite"] for call in history.calls("mute", "merge")}
    reads = [lambda url, job=job: read_report(api, url, *job, closing=True) for job in sorted(runs)]
    return reads + [lambda url, suite=suite: read_issues(api, url, suite, closing=True) for suite in sorted(suites)]


class Nights:
    def __init__(self, api, seed, retry, submit):
        """`retry` repeats a call at random nodes for a while. `submit` is the command, for a suite's name, its text and a tar."""
        self.api, self.seed, self._retry, self._submit = api, seed, retry, submit
        self._numbers, self._edited, self._triaged = itertools.count(), [], []

    def _name(self, prefix):
        return f"{prefix}-{self.seed}-{next(self._numbers)}"

    def _send(self, rng, op, method, path, body=None, **facts):
        return self._retry(lambda url: self.api.call(op, url, method, path, body, **facts), rng)

    def _store(self, rng, op, method, suite, ending, question):
        return self._send(rng, op, method, f"/v1/suites/{suite}{ending}", _text(question).encode(), suite=suite, question=question)

    def _upload(self, rng, suite, batch=None, op="night_upload", symptom=None):
        run = self._name("night")
        path = f"/v1/runs/{run}?suite={suite}" + (f"&batch={batch}" if batch else "")
        upload = self._send(rng, op, "PUT", path, _tar(symptom), run=run, suite=suite, batch=batch)
        if op == "night_upload" and _succeeded(upload):
            self._retry(lambda url: read_report(self.api, url, run, suite), rng)
        return _succeeded(upload)

    def share_a_name(self, rng):
        """In the middle of a batch, a stranger checks other questions under its suite's name, and then its owner edits it."""
        suite, batch = self._name("shared"), self._name("batch")
        if not (_succeeded(self._store(rng, "define", "PUT", suite, "", "first")) and self._upload(rng, suite, batch)):
            return
        if rng.random() < 0.15:
            self._submit(rng, suite, _text("strangers"), self._name("night"), _tar())
        elif _succeeded(draft := self._store(rng, "draft", "POST", suite, "/drafts", "strangers")):
            self._upload(rng, draft["reply"]["suite"], batch)
        self._upload(rng, suite)
        self._store(rng, "define", "POST", suite, "/versions", "edited")
        self._edited.append((suite, batch))
        self._upload(rng, suite, batch)

    def use_an_old_name(self, rng):
        """However many faults ago it was edited: in the batch that began before the edit, in a new one, or in none."""
        if self._edited:
            suite, batch = rng.choice(self._edited[-4:] if rng.random() < 0.5 else self._edited)
            self._upload(rng, suite, rng.choice([batch, batch, self._name("batch"), None]))

    def find_issues(self, rng):
        """A new suite, and a batch in which three runs fail a question each."""
        suite, batch = self._name("triaged"), self._name("batch")
        if not _succeeded(self._send(rng, "triaged_suite", "PUT", f"/v1/suites/{suite}", TRIAGED_SUITE.encode())):
            return
        if all(self._upload(rng, suite, batch, "triaged_upload", symptom) for symptom in SYMPTOMS):
            for _ in range(10):
                listed = self._retry(lambda url: read_issues(self.api, url, suite), rng).get("reply", {}).get("issues", ())
                ids = {issue["symptoms"][0]["question"]: issue["id"] for issue in listed}
                if len(ids) == len(SYMPTOMS):
                    self._triaged.append((suite, ids))
                    return

    def triage(self, rng):
        """Mutes or merges an issue, with a note that no other call has, or takes that back."""
        if self._triaged:
            suite, ids = rng.choice(self._triaged[-3:])
            op, issue, into = rng.choice([("mute", ids["muted"], None), ("merge", ids["merged"], ids["kept"])])
            note = self._name("note") if rng.random() < 0.8 else None
            body = note and json.dumps({"note": note, **({"into": into} if into else {})}).encode()
            self._send(rng, op, "PUT" if note else "DELETE", f"/v1/suites/{suite}/issues/{issue}/{op}", body, suite=suite, issue=issue, note=note)
            for suite in suite, rng.choice(self._triaged)[0]:
                self._retry(lambda url: read_issues(self.api, url, suite), rng)

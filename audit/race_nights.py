"""A team's nights, for the races: tiny runs that each fail at most one question, and then summaries, digests, gates and issues.

Every suite has one user, so what is new and what is muted is known. Labels, descriptions and notes have emoji where texts are cut.
"""
import json
import subprocess

from race_clients import now
from race_samples import pack

SYMPTOMS, REJECTED = ["lost", "split", "stale"], "rejected"
EMOJI = "\N{COLLISION SYMBOL}"
DESCRIPTION = f"{EMOJI} \N{LATIN SMALL LETTER E WITH ACUTE} " * 40 + EMOJI
VIEWS = {"summary": "", "digest": "/digest", "results": "/results"}
PATIENCE_SECONDS = 180


def suite_text(symptoms):
    return "".join(f"[{name}]\nquery = 'possibly any(p.{name} != \"\" for p in procs)'\ndescription = '{DESCRIPTION}'\n" for name in symptoms)


def _tar(symptom, filler):
    text = "x" * filler + EMOJI * 3
    event = {"recv": ["nobody"]} if symptom == REJECTED else {"label": text, "set": {name: text if name == symptom else "" for name in SYMPTOMS}}
    lines = [{"init": dict.fromkeys(SYMPTOMS, "")}, event, {"end": 1}]
    return pack({"a.jsonl": "".join(json.dumps(line, ensure_ascii=False) + "\n" for line in lines).encode()}, 0)


def _until(done, call):
    deadline = now() + PATIENCE_SECONDS
    while not done(entry := call()) and entry["status"] == 200 and now() < deadline:
        pass
    return entry


def look(client, batch, suite):
    for view, tail in VIEWS.items():
        client.call("night_view", "GET", f"/v1/batches/{batch}/checks/{suite}{tail}", batch=batch, suite=suite, view=view)


class Team:
    """The user of one suite, which asks about these symptoms."""

    def __init__(self, client, suite, symptoms=SYMPTOMS, filler=None):
        self.client, self.world, self.suite = client, client.world, suite
        self.filler = filler or client.rng.randrange(76, 81)  # The same in all its runs: a label is a part of a failure's fingerprint.
        client.call("night_suite", "PUT", f"/v1/suites/{suite}", suite_text(symptoms).encode(), suite=suite)

    def upload(self, batch, symptom, run=None):
        run, facts = run or self.world.fresh("night"), dict(suite=self.suite, batch=batch, symptom=symptom)
        tar = _tar(symptom, self.filler)
        if self.client.call("night_upload", "PUT", f"/v1/runs/{run}?suite={self.suite}&batch={batch}", tar, run=run, **facts)["status"] in (200, 201):
            self._await_report(run)
        return run

    def _await_report(self, run):
        def read():
            return self.client.call("night_report", "GET", f"/v1/runs/{run}/checks/{self.suite}?wait=5", wait=5, run=run, suite=self.suite)

        _until(lambda entry: all(verdict["status"] != "running" for verdict in entry.get("reply", {}).get("verdicts", ())), read)

    def gate(self, batch, command):
        """What a team's CI does last. `digest` judges every suite of the batch, and `submit` only this one."""
        path = self.world.samples.folder / f"{self.suite}.toml"
        path.write_text(suite_text(SYMPTOMS), encoding="utf-8")
        arguments = [batch] if command == "digest" else ["--batch", batch, "--suite", path, "--wait"]
        access = ["--server", ",".join(self.client.rng.sample(self.world.urls, len(self.world.urls)))]
        access += ["--cacert", self.world.credentials / "ca.pem", "--token-file", self.world.credentials / "write.token"]
        start, line = now(), ["timeout", "300", self.world.samples.cutcheck, command, *arguments, "--fail-on-new", "--line", "main", *access]
        done = subprocess.run(line, capture_output=True, stdin=subprocess.DEVNULL)
        said = (done.stdout[-300:] + done.stderr[-300:]).decode(errors="replace")
        self.world.record.write(op="gate", command=command, batch=batch, exit=done.returncode, said=said, recorded=b"not recorded" not in done.stderr,
                                start=start, end=now())

    def issues(self):
        """The id of each failing question's issue."""
        def read():
            return self.client.call("issues", "GET", f"/v1/suites/{self.suite}/issues", suite=self.suite)

        listed = _until(lambda entry: not entry.get("reply", {}).get("ungrouped"), read).get("reply", {}).get("issues", ())
        return {symptom["question"]: issue["id"] for issue in listed for symptom in issue["symptoms"]}

    def triage(self, op, ids, question, undo=False, into=None, **how):
        """Mutes or merges a question's issue with a note that no other call has, or takes that back."""
        if question in ids and (not into or into in ids):
            note = None if undo else self.world.fresh(EMOJI)
            body = b"" if undo else json.dumps({"note": note, **({"into": ids[into]} if into else {})}, ensure_ascii=False).encode()
            facts = dict(suite=self.suite, issue=ids[question], question=question, note=note)
            self.client.call(op, "DELETE" if undo else "PUT", f"/v1/suites/{self.suite}/issues/{ids[question]}/{op}", body, **facts, **how)


def two_nights(c):
    """The second night may fail in the old way, fail in a new way that may be muted, be short, or have a run that is rejected."""
    rng, team, first, second = c.rng, Team(c, c.world.fresh("nightly")), c.world.fresh("monday"), c.world.fresh("tuesday")
    old, new = rng.sample(SYMPTOMS, 2)
    for symptom in old, None:
        team.upload(first, symptom)
    look(c, first, team.suite)
    if rng.random() < 0.8:
        team.gate(first, "digest")
    team.upload(second, rng.choice([old, None]))
    look(c, second, team.suite)
    for symptom in filter(lambda _: rng.random() < 0.5, [new, REJECTED, old]):
        team.upload(second, symptom)
    look(c, second, team.suite)
    if rng.random() < 0.4:
        team.triage("mute", team.issues(), new)
    team.gate(second, rng.choice(["digest", "submit"]))


def large_night(c, size):
    """All runs pass. One of them is also checked against a second suite, and fails."""
    batch, team = c.world.fresh("large"), Team(c, c.world.fresh("nightly"), SYMPTOMS[:1])
    runs = [team.upload(batch, SYMPTOMS[1]) for _ in range(size)]
    look(c, batch, team.suite)
    Team(c, c.world.fresh("seldom"), filler=team.filler).upload(batch, SYMPTOMS[1], c.rng.choice(runs))
    team.gate(batch, "digest")


def _late_triage(op, c, x, suite, batch, into=None):
    team = Team(c, suite)
    for symptom in SYMPTOMS[:2]:
        team.upload(batch, symptom)
    ids, undo = team.issues(), c.rng.random() < 0.5
    team.triage(op, ids, SYMPTOMS[0], into=into)
    yield
    team.triage(op, ids, SYMPTOMS[0], undo, into, first=x)
    team.triage(op, ids, SYMPTOMS[0], not undo, into)
    yield
    team.issues()


def late_mute(*ambush):
    return _late_triage("mute", *ambush)


def late_merge(*ambush):
    return _late_triage("merge", *ambush, into=SYMPTOMS[1])


AMBUSHES = [late_mute, late_merge]

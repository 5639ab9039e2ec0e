"""What a record says the cluster committed itself to, and from when."""
import collections
import functools

from clients import ACKNOWLEDGED, verdicts_of

FOREVER = float("inf")
SUCCEEDED = 200, 201, 202, 204

# Two calls that agree in these ask for the same.
IDENTITY = "op run sample whole suite batch tag job query question issue note".split()


class History:
    def __init__(self, entries, samples):
        self.entries, self.samples = entries, samples
        self.attempts = collections.defaultdict(list)  # run -> every upload of it
        self.stored = {}  # run -> its first acknowledged upload
        self.jobs = {}  # (run, suite) -> when it was first acknowledged
        self.asked = {}  # (run, query) -> its first acknowledged call
        self.batches = collections.defaultdict(dict)  # batch -> run -> when it was acknowledged to be in it
        self.doomed = {}  # run -> when its deletion was first asked for
        self.deleted = {}  # run -> when its deletion was first acknowledged
        self.cancels = collections.defaultdict(list)  # (run, suite or query) -> every DELETE of it
        self.losses = self.calls("catalog_loss")  # Each lasts until the catalog has been rebuilt and read back.
        self.strict = bool(self.calls("strict"))  # As all but the short form are.
        for entry in entries:
            self._note(entry)
        if self.strict:
            self._note_repetitions()
        self.doomed_jobs = {job: since for job, since in self.jobs.items() if job[0] in self.doomed}
        self.jobs = {job: since for job, since in self.jobs.items() if job[0] not in self.doomed}
        self.asked = {job: call for job, call in self.asked.items() if job[0] not in self.doomed}

    def _note(self, entry):
        op, status, run = entry["op"], entry.get("status"), entry.get("run")
        if op == "upload":
            self.attempts[run].append(entry)
        if op == "upload" and status in ACKNOWLEDGED:
            self.stored.setdefault(run, entry)
            if entry["batch"]:
                self.batches[entry["batch"]].setdefault(run, entry["end"])
        if (op == "upload" and status in ACKNOWLEDGED and entry["suite"]) or (op == "check" and status == 202):
            self.jobs.setdefault((run, entry["suite"]), entry["end"])
        if op == "check_batch" and status == 202:
            for member in self.members(entry["batch"], entry["start"]):
                self.jobs.setdefault((member, entry["suite"]), entry["end"])
        if op == "ask" and status == 200 and "Location" in entry:
            self.asked.setdefault((run, entry["query"]), entry)
        if op == "cancel":
            self.cancels[run, entry["job"]].append(entry)
        if op == "delete_batch":
            self.batches.pop(entry["batch"], None)
        if op in ("delete", "delete_batch"):
            self.doomed.setdefault(run, entry["start"])
            if status in (200, 204):
                self.deleted.setdefault(run, entry["end"])

    def _note_repetitions(self):
        """A call that failed can take effect only until the same call, begun after it, has succeeded."""
        failed = collections.defaultdict(list)
        for call in self.entries:
            if "status" in call and "start" in call:
                alike = failed[repr([call.get(key) for key in IDENTITY])]
                if call["status"] in (0, 503):
                    alike.append(call)
                elif call["status"] in SUCCEEDED:
                    for earlier in [it for it in alike if it["end"] < call["start"]]:
                        earlier["repeated_by"] = call["end"]
                        alike.remove(earlier)

    def calls(self, *ops):
        return [entry for entry in self.entries if entry["op"] in ops]

    @functools.cached_property
    def requests(self):
        """For each job, every call that asks for it, and so resumes it if it was cancelled."""
        requests = collections.defaultdict(list)
        for call in self.calls("upload", "check", "ask", "check_batch"):
            for run in self.batches[call["batch"]] if call["op"] == "check_batch" else [call["run"]]:
                requests[run, call.get("suite") or call.get("query")].append(call)
        return requests

    def is_closing(self, call):
        """Whether it is one of the last reads, after which no catalog was lost."""
        return call["closing"] and not self.loss_between(call["end"], FOREVER)

    def loss_between(self, start, end):
        """The loss of the catalog, if any, that began or was being repaired at some time between these two."""
        return next((loss for loss in self.losses if loss["start"] < end and start < loss["end"]), None)

    def members(self, batch, at):
        return [run for run, since in self.batches[batch].items() if since < at]

    def batch_suites(self):
        batch_of = {run: batch for batch, runs in self.batches.items() for run in runs}
        return sorted({(batch_of[run], suite) for run, suite in self.jobs if run in batch_of})

    def must_exist(self, run, call):
        """Whether the run was acknowledged before this call began, and nobody has tried to delete it."""
        return run in self.stored and self.stored[run]["end"] < call["start"] and call["end"] < self.doomed.get(run, FOREVER)

    def candidates(self, run):
        """The samples that a run may be. An upload that got no answer may have been stored, or not."""
        if run in self.stored:
            return [self.samples[self.stored[run]["sample"]]]
        sent = [self.samples[u["sample"]] for u in self.attempts.get(run, ()) if u["whole"] and u["status"] not in (409, 422)]
        return [sample for sample in sent if sample["kind"] != "broken"]

    def summarised_queries(self):
        return [(call, query) for call in self.calls("summary") if call["status"] == 200 for query in call["reply"]["queries"]]

    def sightings(self):
        """Every verdict that a client saw, as (call, run, question, verdict). A summary shows only the status."""
        for call in self.calls("report", "ask", "ask_again", "summary"):
            if call["op"] == "report":
                for verdict in verdicts_of(call):
                    yield call, call["run"], (call["suite"], verdict.get("name")), verdict
            elif call["op"] != "summary":
                for verdict in verdicts_of(call):
                    yield call, call["run"], (None, call["query"]), verdict
            elif call["status"] == 200:
                for query in call["reply"]["queries"]:
                    for status, runs in query["runs"].items():
                        for run in runs:
                            yield call, run, (call["suite"], query["name"]), {"status": status}

"""The contract's HTTP calls, each recorded with whatever came back. Only a call that gets 428 is repeated here, and its entry says so."""
import hashlib
import http.client
import json
import ssl
import subprocess
import tempfile
import time
import urllib.parse
from pathlib import Path

import stored
from corpus import ad_hoc_key, digest_of_verdicts
from record import now, without_stats

TIMEOUT_SECONDS = 20


class Transport:
    """Sends HTTP requests, with the cluster's certificate and a token where it has them."""

    def __init__(self, credentials=None, role="write", source_address=None):
        self._source = source_address and (source_address, 0)
        self.credentials, self.headers, self.tls = credentials, {}, None
        if credentials:
            self.headers = {"Authorization": "Bearer " + (credentials / f"{role}.token").read_text().strip()}
            self.tls = ssl.create_default_context(cafile=credentials / "ca.pem")
            self.tls.check_hostname = False

    def connect(self, url, timeout=TIMEOUT_SECONDS):
        address = urllib.parse.urlsplit(url)
        if address.scheme == "https":
            return http.client.HTTPSConnection(address.hostname, address.port, timeout=timeout, source_address=self._source, context=self.tls)
        return http.client.HTTPConnection(address.hostname, address.port, timeout=timeout, source_address=self._source)

    def send(self, url, method, path, body=None, headers=None, timeout=TIMEOUT_SECONDS, on_428=lambda: None):
        """As `_send`, but a call that gets 428 is repeated once with the position."""
        answer = self._send(url, method, path, body, headers, timeout)
        if answer[0] != 428:
            return answer
        on_428()
        return self._send(url, method, path, body, {**(headers or {}), "Cutcheck-Sent-At": answer[1]["Cutcheck-Position"]}, timeout)

    def _send(self, url, method, path, body, headers, timeout):
        """The status, headers and body; the status is 0, and the body the reason, if no whole reply came."""
        connection = self.connect(url, timeout)
        try:
            try:
                connection.request(method, path, body, {**self.headers, **(headers or {})})
            except (BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                if connection.sock is None:  # Otherwise the node may have refused without reading the whole body.
                    raise
            reply = connection.getresponse()
            return reply.status, reply.headers, reply.read()
        except (OSError, http.client.HTTPException) as failure:
            return 0, {}, repr(failure).encode()
        finally:
            connection.close()

    def send_late(self, url, path, body, meanwhile):
        """A PUT that calls `meanwhile` once the node has asked for its body, and so has it in hand, and only then sends that."""
        connection = self.connect(url)
        try:
            connection.request("PUT", path, None, {**self.headers, "Content-Length": len(body), "Expect": "100-continue"})
            if not (answer := connection.sock.recv(4096)).startswith(b"HTTP/1.1 100"):
                return 0, {}, answer[:200]
            meanwhile()
            connection.send(body)
            reply = connection.getresponse()
            return reply.status, reply.headers, reply.read()
        except (OSError, http.client.HTTPException) as failure:
            return 0, {}, repr(failure).encode()
        finally:
            connection.close()


def _digest(content):
    return hashlib.sha256(content).hexdigest()[:16]


def _crawl(body, seconds):
    step = len(body) // 10 + 1
    for at in range(0, len(body), step):
        time.sleep(seconds / 10)
        yield body[at : at + step]


def _vanish(body, sent_bytes):
    yield body[:sent_bytes]
    raise ConnectionAbortedError("the client vanishes")


class Api:
    def __init__(self, transport, corpus, record):
        self.transport, self.corpus, self.record = transport, corpus, record

    def call(self, op, url, method, path, body=None, headers=None, **facts):
        start = now()
        answer = self.transport.send(url, method, path, body, headers, on_428=lambda: facts.update(dated_after_428=True))
        return self._note(op, url, start, *answer, **facts)

    def _note(self, op, url, start, status, headers, content, **facts):
        entry = dict(op=op, url=url, start=start, end=now(), status=status, **facts)
        entry.update((key, headers[key]) for key in ("Content-Type", "Retry-After", "Location") if key in headers)
        try:
            if op == "logs" and status == 200:
                entry.update(tar=_digest(content), logs=stored.digest_of_logs(stored.logs_in(content))[:16])
            elif op == "get_suite" and status == 200:
                entry["text"] = content.decode()
            elif op == "proofs" and status == 200:
                report = json.loads(content)
                entry.update(proofs=digest_of_verdicts(report), running=any(v["status"] == "running" for v in report["verdicts"]))
            elif status and content:
                entry["reply"] = without_stats(json.loads(content))
            elif content:
                entry["failure"] = content.decode()
        except Exception as failure:  # Whatever a damaged body makes the JSON reader raise.
            entry["unreadable"] = f"{failure!r}: {content[:200]!r}"
        return self.record.write(**entry)

    def put_suite(self, url, suite, text):
        return self.call("put_suite", url, "PUT", f"/v1/suites/{suite}", text.encode(), suite=suite, text=text)

    def upload(self, url, run, sample, suite=None, batch=None, way=0, crawl_seconds=0, vanish_after=None, op="upload", tag=None):
        """`vanish_after` is the share of the tar that is sent before the connection is dropped."""
        body = tar = self.corpus.tar(sample, run, way)
        if vanish_after is not None:
            body = _vanish(tar, int(len(tar) * vanish_after))
        elif crawl_seconds:
            body = _crawl(tar, crawl_seconds)
        parameters = urllib.parse.urlencode({key: value for key, value in (("suite", suite), ("batch", batch), ("tag", tag)) if value})
        facts = dict(run=run, sample=sample, suite=suite, batch=batch, tag=tag, whole=vanish_after is None, tar=_digest(tar))
        return self.call(op, url, "PUT", f"/v1/runs/{run}?{parameters}", body, {"Content-Length": len(tar)}, **facts)

    def upload_late(self, url, run, sample, suite, meanwhile):
        """`arrived` is a time at which the node had the call."""
        start, tar = now(), self.corpus.tar(sample, run)
        facts = dict(run=run, sample=sample, suite=suite, batch=None, tag=None, whole=True, tar=_digest(tar))

        def arrive():
            facts["arrived"] = now()
            meanwhile()

        reply = self.transport.send_late(url, f"/v1/runs/{run}?suite={suite}", tar, arrive)
        return self._note("upload", url, start, *reply, **facts)

    def check(self, url, run, suite):
        return self.call("check", url, "PUT", f"/v1/runs/{run}/checks/{suite}", run=run, suite=suite)

    def report(self, url, run, suite, wait=0, closing=False):
        return self.call("report", url, "GET", f"/v1/runs/{run}/checks/{suite}?wait={wait}", run=run, suite=suite, closing=closing)

    def proofs(self, url, run, suite):
        return self.call("proofs", url, "GET", f"/v1/runs/{run}/checks/{suite}?wait=2&proofs=true", run=run, suite=suite)

    def ask(self, url, run, question, wait=0):
        """`question` has the `query`, and may have `expect`, `skew` and `budget`."""
        body, path = json.dumps(question).encode(), f"/v1/runs/{run}/queries?wait={wait}"
        return self.call("ask", url, "POST", path, body, run=run, query=ad_hoc_key(question), question=question)

    def cancel(self, url, path, run, job):
        """`job` is the suite or the ad-hoc query of the run that a DELETE on `path` stops."""
        return self.call("cancel", url, "DELETE", path, run=run, job=job)

    def ask_again(self, url, run, query, location, wait=0, closing=False):
        return self.call("ask_again", url, "GET", f"{location}?wait={wait}", run=run, query=query, closing=closing)

    def logs(self, url, run, closing=False):
        return self.call("logs", url, "GET", f"/v1/runs/{run}/logs", run=run, closing=closing)

    def describe(self, url, run, op="describe"):
        return self.call(op, url, "GET", f"/v1/runs/{run}", run=run)

    def delete(self, url, run, op="delete"):
        return self.call(op, url, "DELETE", f"/v1/runs/{run}", run=run)

    def pin(self, url, run):
        return self.call("pin", url, "PUT", f"/v1/runs/{run}/pin", run=run)

    def delete_batch(self, url, batch, run):
        """`run` is the one member that is neither pinned nor in another batch, and so must go."""
        return self.call("delete_batch", url, "DELETE", f"/v1/batches/{batch}", batch=batch, run=run)

    def add_version(self, url, suite, text):
        return self.call("add_version", url, "POST", f"/v1/suites/{suite}/versions", text.encode(), text=text)

    def check_batch(self, url, batch, suite):
        return self.call("check_batch", url, "PUT", f"/v1/batches/{batch}/checks/{suite}", batch=batch, suite=suite)

    def summary(self, url, batch, suite):
        return self.call("summary", url, "GET", f"/v1/batches/{batch}/checks/{suite}?limit=1000", batch=batch, suite=suite)

    def get_suite(self, url, suite):
        return self.call("get_suite", url, "GET", f"/v1/suites/{suite}", suite=suite)

    def cluster(self, url):
        return self.call("cluster", url, "GET", "/v1/cluster")

    def submit(self, cutcheck, urls, run, sample, suite, included=False):
        """With `included`, the file that is submitted only includes the suite."""
        files = {f"{suite}.toml": self.corpus.suites[suite]}
        if included:
            files = {f"{suite}.toml": 'include = ["questions.toml"]\n', "questions.toml": self.corpus.suites[suite]}
        return self.submit_files("submit", cutcheck, urls, run, self.corpus.tar(sample, run), files, sample=sample, suite=suite)

    def submit_files(self, op, cutcheck, urls, run, tar, files, **facts):
        """The command line's client, which repeats its calls by itself. The first file is the suite. `status` is the exit code."""
        start, secrets = now(), self.transport.credentials
        with tempfile.TemporaryDirectory() as scratch:
            Path(scratch, run).write_bytes(tar)
            for name, text in files.items():
                Path(scratch, name).write_text(text)
            command = ["timeout", "600", cutcheck, "submit", Path(scratch, run), "--suite", Path(scratch, next(iter(files)))]
            command += ["--server", ",".join(urls), "--wait", "--json"]
            command += ["--cacert", secrets / "ca.pem", "--token-file", secrets / "write.token"] if secrets else []
            done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        entry = dict(op=op, run=run, status=done.returncode, said=done.stderr[-300:], **facts)
        try:
            entry["reply"] = without_stats(json.loads(done.stdout))
        except ValueError:
            entry["printed"] = done.stdout[:200]
        return self.record.write(**entry, start=start, end=now())

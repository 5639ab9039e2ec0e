"""A client for a cluster's HTTP API."""

import collections
import contextlib
import hashlib
import http.client
import json
import math
import os
import re
import shutil
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import warnings
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

from .checking import find_program
from .receipts import Receipts

from .packing import pack

_WAIT_SECONDS = 20
_SOCKET_TIMEOUT_SECONDS = _WAIT_SECONDS + 15  # For a first attempt. Behind a load balancer, other nodes answer the probes.
_SILENCE_SECONDS = 3
_MOST_SILENCE_SECONDS = 20
_SHUNNED_SECONDS = 60
_MOST_NAME_CHARS = 300  # More than is legal, and few enough for any gateway.
_SECONDS_TO_TELL = 60  # The upload before it may have waited for the cluster already.
_UPLOAD_WAITS = (1, 2, 4, 8, 16, 32)  # The seconds for which an upload will wait at the first node that it asks, and at the next ones.
_FORMS = re.compile(r"(?i)(?<=.)(\.(tar|tgz|tzst|zip)(\..*)?|[._-](bak|backup|old|orig|copy))+$")
_INCLUDES = re.compile(rb"(?m)^(\xef\xbb\xbf)?\s*[\"']?include[\"']?\s*=")
_API_VERSION = "4"
_RETRIED_STATUSES = (429, 502, 503, 504)


class ClusterError(Exception):
    """The cluster refused a call. `problem` is its answer, with `rejected` for inconsistent logs.

    With the status 412, the cluster has lost calls that it had acknowledged to this client.
    """

    def __init__(self, status, problem, by_a_node=False):
        super().__init__(f"{status}: {json.dumps(problem)}")
        self._by_a_node = by_a_node
        self.status = status
        self.problem = problem


class Client:
    """Calls a cluster. Every call is safe to repeat, so a failed one is tried on the next server.

    servers: a URL, several separated by commas, or a list.
    token: by default $CUTCHECK_TOKEN.
    timeout: the seconds after which retrying, or waiting for verdicts, raises TimeoutError.
    ssl_context: for a cluster with its own certificate authority.
    """

    def __init__(self, servers, *, token=None, timeout=600, ssl_context=None):
        urls = servers.split(",") if isinstance(servers, str) else servers
        self._servers = [url.strip().rstrip("/") for url in urls]
        self._current = 0
        self._shunned_until = {}
        self._open_uploads = collections.Counter()
        self._choosing = threading.Lock()
        self._token = (token or os.environ.get("CUTCHECK_TOKEN", "")).strip()
        if not (self._token.isascii() and self._token.isprintable()):  # http.client would quote it in its own error.
            raise ValueError("a token is one line of printable ASCII")
        self._timeout = timeout
        self._ssl_context = ssl_context
        self._receipts = Receipts()
        self._unstored = {}  # By run, what its upload would have raised.

    def put_suite(self, name, toml):
        """Stores a suite, given as text or as a Path. Fails if the name has other questions.

        A file that includes others goes through `cutcheck bundle`, so that program must be installed.
        """
        self._store_suite("PUT", toml, name)

    def edit_suite(self, name, toml):
        """Changes what the name means, for everybody. Returns the new version's name."""
        return self._store_suite("POST", toml, name, "versions")

    def draft_suite(self, name, toml):
        """Stores a version that leaves the name's meaning alone, and returns that version's name."""
        return self._store_suite("POST", toml, name, "drafts")

    def upload(self, run, logs, *, suite=None, batch=None, ignore=(), wait=True, tags=None):
        """Stores a folder or tar of logs as a run. Returns once the cluster has it safely, and has validated it.

        wait: if false, it returns once the run is safe. A rejection is then raised by `report`, and fails the batch.
        However an upload fails, its batch gets a rejection. Without `wait` the call then only warns, so that a night goes on.
        tags: a dict of strings, which win over those of the manifest.
        ignore: patterns of files in a folder that hold no logs, as --ignore takes them.
        What is odd about a repeated upload, which the run's reports don't show, comes as a UserWarning.
        """
        origin = _origin(Path(logs)) if batch else None
        try:
            pairs = [f"{key}={value}" for key, value in (tags or {}).items()]
            answer = self._send_run(_url("runs", run, suite=suite, batch=batch, origin=origin, tag=pairs), Path(logs), ignore)
        except Exception as failure:
            if batch is None:
                raise
            if isinstance(failure, ClusterError) and failure._by_a_node and failure.status < 500:  # A node tells the batch itself.
                is_rejected = _is_a_rejection(failure)
            else:
                is_rejected = self._tell_batch(_url("runs", str(run)[:_MOST_NAME_CHARS], suite=suite, batch=batch, origin=origin))
            if wait or not is_rejected:
                raise
            self._unstored[run] = failure
            warnings.warn(f"{run} is rejected: {failure}", stacklevel=2)
            return
        self._unstored.pop(run, None)
        if wait and "sha256" in (answer or {}):  # Only a 202 has that.
            self._await_validation(run, answer["sha256"])
        for warning in (answer or {}).get("warnings", ()):
            warnings.warn(f"{run}: {warning}", stacklevel=2)

    def check(self, run, suite):
        """Checks a stored run against a stored suite, and returns the final report."""
        started = self._call("PUT", _url("runs", run, "checks", suite))
        return self.report(run, started["report"].rpartition("/")[2])

    def report(self, run, suite, *, wait=True):
        """Returns a check's report; with `wait`, once no verdict in it is running."""
        if run in self._unstored:
            raise self._unstored[run]
        url = _url("runs", run, "checks", suite, wait=_WAIT_SECONDS if wait else None)
        deadline = time.monotonic() + self._timeout
        return self._poll(self._call("GET", url), url, deadline, lambda it: it["verdicts"] if wait else [])

    def query(self, run, query, **settings):
        """Returns the verdict on one query about a stored run. A setting is, for one, skew=10."""
        url = _url("runs", run, "queries", wait=_WAIT_SECONDS)
        body = json.dumps({"query": query, **settings}).encode()
        deadline = time.monotonic() + self._timeout
        verdict, location = self._exchange("POST", url, body, "application/json")
        # To post it again would resume it, if somebody has cancelled it. A gateway may have rewritten the rest.
        url = _url("runs", run, "queries", (location or "").rpartition("/")[2], wait=_WAIT_SECONDS)
        return self._poll(verdict, url, deadline, lambda it: [it])

    def cancel(self, run, suite):
        """Stops what is unfinished in a check. Final verdicts stay."""
        self._call("DELETE", _url("runs", run, "checks", suite))

    def check_batch(self, batch, suite):
        """Starts to check every run that is now in the batch."""
        self._call("PUT", _url("batches", batch, "checks", suite))

    def batch_summary(self, batch, suite):
        """Returns, for each query, how many of the batch's runs have each status, and which."""
        return self._call("GET", _url("batches", batch, "checks", suite))

    def declare_batch(self, batch: str, *, runs: "int | None" = None, line: "str | None" = None, base: "str | None" = None) -> None:
        """Says how many runs the batch must have to pass, and its line or base. Call it before the uploads."""
        self._call("PUT", _url("batches", batch), json.dumps({"runs": runs, "line": line, "base": base}).encode())

    def gate(self, batch: str, suite: str, *, strict: bool = False, since: "str | None" = None) -> dict:
        """Waits for the batch's verdicts, and judges it as `submit --fail-on-new` does.

        In the answer, ["digest"]["gate"]["exit"] is that command's exit code, and ["markdown"] a report.
        Once people have been told of it, pass it to `record_night`.
        """
        deadline = time.monotonic() + self._timeout
        while self._call("GET", _url("batches", batch, "checks", suite, "results", wait=_WAIT_SECONDS))["running"]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{batch} is still running after {self._timeout} s")
        return self._call("PUT", _url("batches", batch, "checks", suite, "gate", strict="true" if strict else None, since=since))

    def record_night(self, batch: str, suite: str, answer: dict) -> None:
        """Makes the failures in an answer of `gate` known to later batches of its line. Without a line it does nothing."""
        if answer.get("night"):
            self._call("PUT", _url("batches", batch, "checks", suite, "night"), json.dumps(answer["night"]).encode())

    def download(self, run: str, tar: "str | Path") -> None:
        """Writes a tar of the run's logs to this file, which `check` and `upload` take as they do a folder."""
        with tempfile.TemporaryDirectory(dir=Path(tar).parent) as scratch:
            partial = Path(scratch, "run.tar")
            # Logs that are turned back into JSON have no stated length, so nothing would show that they were cut short.
            self._exchange("GET", _url("runs", run, "logs", stored="true"), b"", None, partial)
            partial.replace(tar)

    def select(self, run: str, generator: str, *, suite: "str | Path | None" = None) -> list:
        """Returns the rows that a generator yields at the end of a run. The suite, as for `put_suite`, lends it its names."""
        body = {"select": generator, "suite": None if suite is None else _self_contained(suite).decode()}
        answer = self._call("POST", _url("runs", run, "rows"), json.dumps(body).encode())
        if "incomplete" in answer:
            raise ClusterError(0, {"detail": answer["incomplete"]})
        for warning in answer["warnings"]:
            warnings.warn(f"{run}: {warning}", stacklevel=2)
        return answer["rows"]

    @contextlib.contextmanager
    def _place_for_upload(self, url: str, tried: list) -> Iterator[int]:
        """The server with the fewest of this client's uploads open, among those that have not just failed. Ties go by the run."""
        first = zlib.crc32(url.encode())
        with self._choosing:
            now, count = time.monotonic(), len(self._servers)
            at = min(
                range(count),
                key=lambda at: (now < self._shunned_until.get(at, 0), tried.count(at), self._open_uploads[at], (at - first) % count),
            )
            self._open_uploads[at] += 1
        tried.append(at)
        try:
            yield at
        finally:
            with self._choosing:
                self._open_uploads[at] -= 1

    def _await_validation(self, run: str, sha256: str) -> None:
        deadline = time.monotonic() + self._timeout
        while not self._call("GET", _url("runs", run, "validation", sha256=sha256, wait=_WAIT_SECONDS))["validated"]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{run} is stored, and still not validated after {self._timeout} s")

    def _send_run(self, url: str, logs: Path, ignore: "str | Iterable[str]") -> "dict | None":
        globs = [ignore] if isinstance(ignore, str) else list(ignore)
        if not logs.is_dir():
            if globs and logs.is_file():
                raise ValueError(f"{logs} is sent as it is: ignore is for a folder")
            logs.open("rb").close()
            return self._call("PUT", url, logs, "application/x-tar")
        with tempfile.TemporaryDirectory() as scratch:
            pack(logs, Path(scratch, "run.tar"), globs)
            return self._call("PUT", url, Path(scratch, "run.tar"), "application/x-tar")

    def _tell_batch(self, url: str) -> bool:
        """It gets something to reject instead of the run, lest it pass without that. Returns whether it has."""
        try:
            self._exchange("PUT", url, b"These logs could not be packed.\n", "application/x-tar", seconds=_SECONDS_TO_TELL)
        except (ClusterError, TimeoutError) as answer:
            return isinstance(answer, ClusterError) and _is_a_rejection(answer)
        return False

    def _store_suite(self, method, toml, *path):
        return self._call(method, _url("suites", *path), _self_contained(toml), "application/toml")["suite"]

    def _poll(self, answer, url, deadline, verdicts_of):
        while any(verdict["status"] == "running" for verdict in verdicts_of(answer)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"still running after {self._timeout} s")
            answer = self._call("GET", url)
        return answer

    def _call(self, method, url, body=b"", content_type="application/json"):
        return self._exchange(method, url, body, content_type)[0]

    def _exchange(self, method, url, body, content_type, into=None, seconds=math.inf):
        """Returns the answer and its Location. With `into`, the answer is written to that file."""
        deadline = time.monotonic() + min(self._timeout, seconds)
        silence, patience = _SILENCE_SECONDS, _SOCKET_TIMEOUT_SECONDS
        is_upload, tried = isinstance(body, Path), []
        waits = list(_UPLOAD_WAITS) if is_upload and len(self._servers) > 1 else []
        while True:
            pause, within = 0.2, waits[0] if waits else None
            try:
                with self._place_for_upload(url, tried) if is_upload else contextlib.nullcontext(self._current) as at:
                    self._current = at
                    return self._send(self._servers[at], method, url, body, content_type, silence, patience, into, within)
            except urllib.error.HTTPError as error:
                if waits and "Cutcheck-Upload-Wait" in error.headers:
                    error.close()
                    del waits[0]
                    continue
                failure = ClusterError(error.code, _problem(error), "Cutcheck-Api" in error.headers)
                if error.code not in _RETRIED_STATUSES:
                    raise failure from None
                asked = error.headers.get("Retry-After", "")
                pause = int(asked) if asked.isdigit() else 1
            except FileNotFoundError:
                raise
            except (OSError, http.client.HTTPException) as error:
                failure = error
                silence = min(silence + _SILENCE_SECONDS, _MOST_SILENCE_SECONDS)  # It may be only slow.
                if isinstance(error, socket.timeout):  # A node drops an upload whose client has gone, so it starts anew.
                    patience *= 4
            if time.monotonic() + pause > deadline:
                raise TimeoutError(f"{method} {url}: no server took it: {failure}") from failure
            self._shunned_until[at] = time.monotonic() + _SHUNNED_SECONDS
            self._current = (at + 1) % len(self._servers)
            time.sleep(pause)

    def _send(self, server, method, url, body, content_type, silence, patience, into, within):
        patience += within or 0
        position = None if method == "GET" else self._position(server, silence, within)
        request = self._request(method, server + url)
        request.into = into
        if position:
            request.add_header("Cutcheck-Sent-At", position)
        if body:
            request.add_header("Content-Type", content_type)
        if isinstance(body, Path):
            request.add_header("Prefer", "respond-async")
            with body.open("rb") as request.data:
                request.add_header("Content-Length", str(body.stat().st_size))
                return self._answer(server, request, silence, patience)
        request.data = body or None
        return self._answer(server, request, silence, patience)

    def _position(self, server, silence, within):
        """With it, an attempt that is held back on its way undoes nothing that is done meanwhile. No write goes without."""
        request = self._request("GET", server + _url("cluster", "position", upload_within=within))
        if position := self._answer(server, request, silence, _SOCKET_TIMEOUT_SECONDS)[0].get("position"):
            return position
        raise http.client.HTTPException(f"{server} tells no position, as every node does")

    def _answer(self, server, request, silence, patience):
        """Returns the answer and its Location. It shows the receipts, and keeps the one that it gets, also with a refusal."""
        shown = self._receipts.held()
        if shown:
            request.add_header("Cutcheck-Receipt", ",".join(map(str, shown)))
        try:
            answer, headers = _Watchdog(server, self._ssl_context, silence, patience).answer(request)
        except urllib.error.HTTPError as refusal:
            self._receipts.keep(refusal.headers.get("Cutcheck-Receipt", ""), shown)
            if refusal.code == http.HTTPStatus.NOT_FOUND and "Cutcheck-Api" not in refusal.headers:
                self._require_no_older_node(server, silence)
            raise
        self._receipts.keep(headers.get("Cutcheck-Receipt", ""), shown)
        if "Cutcheck-Api" not in headers:
            self._require_no_older_node(server, silence)
        return answer, headers.get("Location")

    def _require_no_older_node(self, server, silence):
        """An answer without a version is an older node's, or a gateway's. Every node tells its own."""
        try:
            api = _Watchdog(server, self._ssl_context, silence).answer(self._request("GET", server + "/openapi.json"))[0]
        except urllib.error.HTTPError as refusal:
            if refusal.code in _RETRIED_STATUSES:
                raise
            return
        if older := re.fullmatch(r"[0-3](\..*)?", (api or {}).get("info", {}).get("version", "")):
            raise ClusterError(0, {"detail": f"{server} runs cutcheck {older[0]}, which is too old for this client. Upgrade the cluster first"})

    def _request(self, method, url):
        request = urllib.request.Request(url, headers={"Cutcheck-Api": _API_VERSION}, method=method)
        if self._token:
            request.add_unredirected_header("Authorization", f"Bearer {self._token}")
        return request


def _is_a_rejection(answer: ClusterError) -> bool:
    """Whether it is about this run alone, as for its name or its tags, and its batch has heard of it."""
    return "rejected" in answer.problem or answer._by_a_node and answer.status in (http.HTTPStatus.BAD_REQUEST, http.HTTPStatus.CONFLICT)


def _origin(logs: Path) -> str:
    """Where the run comes from, as `cutcheck submit` says it."""
    real = Path(os.path.realpath(logs))
    folder = f"{real.parent}/"
    parts = (socket.gethostname() + folder, 8), (folder + _FORMS.sub("", real.name), 12), (os.path.abspath(logs), 7)
    return ".".join(hashlib.sha256(os.fsencode(text)).hexdigest()[:digits] for text, digits in parts)


def _self_contained(toml: "str | Path") -> bytes:
    if not isinstance(toml, Path):
        return toml.encode()
    text = toml.read_bytes()
    if not _INCLUDES.search(text):
        return text
    bundled = subprocess.run([find_program(), "bundle", toml.absolute()], capture_output=True, check=False)
    if bundled.returncode:
        raise ValueError(bundled.stderr.decode(errors="replace").strip())
    return bundled.stdout


def _save(response: http.client.HTTPResponse, file: Path) -> None:
    with file.open("wb") as out:
        shutil.copyfileobj(response, out)
    if response.length or response.will_close and "Content-Length" not in response.headers and not response.chunked:
        raise http.client.HTTPException("the answer is cut short, or has no stated length")


def _whole(response: http.client.HTTPResponse) -> object:
    """http.client takes the end of the stream for the end of the headers, and of a body that has no stated length."""
    try:
        return None if response.status == 204 else json.loads(response.read())
    except ValueError as error:
        raise http.client.HTTPException("the answer is cut short, or is no JSON") from error


class _Watchdog(urllib.request.HTTPHandler, urllib.request.HTTPSHandler):
    """Makes one call, and breaks it off if the node stops answering probes. A call itself may rightly take minutes."""

    def __init__(self, server, ssl_context, silence_seconds, patience_seconds=_SOCKET_TIMEOUT_SECONDS):
        super().__init__(context=ssl_context)
        self._probe = dict(url=server + "/healthz", timeout=silence_seconds, context=ssl_context)
        self._patience = patience_seconds
        self._socket = None

    def answer(self, request):
        ended = threading.Event()
        threading.Thread(target=self._watch, args=[ended], daemon=True).start()
        try:
            with urllib.request.build_opener(self).open(request, timeout=self._probe["timeout"]) as response:
                return _save(response, request.into) if getattr(request, "into", None) else _whole(response), response.headers
        finally:
            ended.set()

    def do_open(self, http_class, req, **arguments):
        watchdog = self

        class Connection(http_class):
            def connect(self):
                super().connect()
                self.sock.settimeout(watchdog._patience)
                watchdog._socket = self.sock

            def request(self, *words, **options):
                try:
                    super().request(*words, **options)
                except (BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                    if watchdog._socket is None:  # Otherwise the node may have refused without reading the whole body.
                        raise

        return super().do_open(Connection, req, **arguments)

    def _watch(self, ended):
        while not ended.wait(1):
            try:
                urllib.request.urlopen(**self._probe).close()
            except urllib.error.HTTPError as refusal:
                refusal.close()
            except (OSError, http.client.HTTPException):
                with contextlib.suppress(OSError):
                    if self._socket:
                        self._socket.shutdown(socket.SHUT_RDWR)


def _url(*segments, **parameters):
    path = "/".join(urllib.parse.quote(str(segment), safe="", errors="replace") for segment in segments)
    query = urllib.parse.urlencode({k: v for k, v in parameters.items() if v is not None}, doseq=True)
    return f"/v1/{path}?{query}" if query else f"/v1/{path}"


def _problem(error):
    try:
        return json.loads(error.read())
    except (ValueError, OSError, http.client.HTTPException):
        return {"detail": str(error.reason)}

"""A webhook on the test network, which records each delivery, and refuses some the first time."""
import base64
import hmac
import json
import secrets
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from api import Api
from lab import PATIENCE_SECONDS
from machine import OPERATORS_ADDRESS
from record import now
from teams import PREFIX

REFUSED_ONE_IN = 4

# The cluster may pause for five minutes between tries. It notices that a batch has ended a little later.
LONGEST_PAUSE_SECONDS, QUIET_SECONDS = 300, 15


class HookReceiver:
    def __init__(self, admin: Api, urls: list[str]) -> None:
        self.admin, self.urls, self._key = admin, urls, secrets.token_bytes(32)
        self._seen: set[str] = set()
        self._lock = threading.Lock()

    def start(self) -> None:
        receive = self._receive

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                length = int(self.headers["Content-Length"])
                if len(body := self.rfile.read(length)) == length:
                    self.send_response_only(receive(self.headers, body))
                    self.send_header("Content-Length", "0")
                    self.end_headers()

        server = ThreadingHTTPServer((OPERATORS_ADDRESS, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        hook = {"url": f"http://{OPERATORS_ADDRESS}:{server.server_port}/", "secret": "whsec_" + base64.b64encode(self._key).decode(), "prefixes": [PREFIX]}
        deadline = now() + PATIENCE_SECONDS
        while self.admin.call("add_hook", self.urls[0], "PUT", "/v1/hooks/audit", json.dumps(hook))["status"] in (0, 503) and now() < deadline:
            time.sleep(0.3)

    def _receive(self, headers: Any, body: bytes) -> int:
        identity, event = headers["webhook-id"], json.loads(body)
        signature = hmac.digest(self._key, f"{identity}.{headers['webhook-timestamp']}.".encode() + body, "sha256")
        with self._lock:
            taken = identity in self._seen or len(self._seen) % REFUSED_ONE_IN > 0
            self._seen.add(identity)
        signed = headers["webhook-signature"] == "v1," + base64.b64encode(signature).decode()
        self.admin.record.write(op="delivery", end=now(), id=identity, type=event["type"], data=event["data"], signed=signed, taken=taken)
        return 204 if taken else 500

    def await_deliveries(self) -> None:
        """Until the cluster has said for a while that nothing waits."""
        busy = start = now()
        while now() < min(busy + QUIET_SECONDS, start + LONGEST_PAUSE_SECONDS + PATIENCE_SECONDS):
            listing = self.admin.call("hooks", self.urls[0], "GET", "/v1/hooks")
            if listing["status"] != 200 or any(hook["waiting"] for hook in listing["reply"]["hooks"]):
                busy = now()
            time.sleep(1)

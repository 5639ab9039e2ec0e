# `register.toml` passed a put applied twice behind a proxy

**Found by** an independent test of the shipped suites.

**How it showed.** The store's answer and the proxy's relay of it made two writes of one request.

**Cause.** An answer was matched to its request by id alone.

**Fix.** It must also go to the request's sender. An answer that goes to somebody who has sent nothing with that id would now be unchecked, so it fails `register_log_has_known_kinds`.

**Test.** The fixtures `register-put-twice-behind-a-proxy` and `register-answer-goes-elsewhere`.

**Cost.** A client must get its answers in the log that has its requests.

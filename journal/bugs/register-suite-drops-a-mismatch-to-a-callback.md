# The register suite dropped a mismatch that went to a callback

**Found by** an independent test of the suites' fixes.

**How it showed.** `register.toml` passed a wrongly refused compare-and-set, if the `mismatch` went to another process than the sender.

**Cause.** The premise on replies that go elsewhere looked only at answers, so the request counted as open.

**Fix.** It looks at every final reply (7ea12bcea).

**Test.** The fixture `register-mismatch-goes-elsewhere` must fail.

**Cost.** Such a log fails the premise, even if the store is right.

# `verify` refused a true report once its run was converted

**Who found it.** An independent test of the clients.

**How it showed.** A warning named `a.jsonl:2`, and `verify` of the converted run missed the same one about `a.cut:2`.

**Cause.** Warnings were compared as whole sentences.

**Fix.** They are compared without their places in the logs, which works for stored reports too.

**Test.** `VerifyTrustTest`.

**Cost.** An edit of only that place is not noticed.

# The error of a failed `cas` was matched as text

**Found by** an independent test of the Jepsen importer.

**How it showed.** `[:precondition-failed "…"]` counted in EDN and not in `history.txt`, and `:mismatch-of-terms` counted as a mismatch.

**Cause.** A pattern was matched against the error's printed form, which differed by syntax.

**Fix.** An error is read as a value in all three syntaxes, and its first word is compared whole.

**Test.** `ImportJepsenTest` has both errors, as EDN and as lines.

**Cost.** Nothing.

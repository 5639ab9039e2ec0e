# A timed-out value was refused in JSON

**Found by** an independent test of the importers' fixes, which had caused it.

**How it showed.** An `info` with the value `:timed-out` passed in EDN, and was refused in JSON as a contradiction.

**Cause.** Only a keyword counted as an error in the place of a value, and JSON spells keywords as strings.

**Fix.** A string counts too, unless the call's own value is one (7ea12bcea).

**Test.** A row of `ImportJepsenTest`. The tester's script was not run on the fix.

**Cost.** A call whose value is a string is still refused.

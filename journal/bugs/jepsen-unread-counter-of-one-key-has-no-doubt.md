# A counter that was never read had no doubt, if another key was read

**Found by** an independent test of the importers' fixes.

**How it showed.** With independent keys, a counter with acknowledged adds and no read passed `--strict`.

**Cause.** `InvariantLogs.counter` looked for a read in the whole history.

**Fix.** It looks for one of each key (7ea12bcea). Adds after a counter's last read still get no doubt.

**Test.** A row of `ImportJepsenTest`. The tester's script was not run on the fix.

**Cost.** Such a history needs `--accept unjudged-calls` under `--strict`.

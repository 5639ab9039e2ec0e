# What `import jepsen` guessed passed `--strict`

**Found by** an independent test of the Jepsen importer.

**How it showed.** A set whose final read timed out, and a bank that lost money before its first read, exited 0 with no warning.

**Cause.** Guesses were notes on standard error, and the run did not keep them.

**Fix.** They go through `ImportDoubts`, as the other importers' do, and `--accept` rules them out. A set with no successful read is refused. A counter that is never read, and a history with no ok call, are doubts too.

**Test.** `ImportJepsenTest`, `aGuessPassesStrictlyOnlyOnceItIsAccepted`.

**Cost.** A bank without `--initial` exits 2 under `--strict`.

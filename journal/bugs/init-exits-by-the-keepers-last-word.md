# `cluster init`'s exit code depended on the keepers' last word

**Who found it.** CI on a crowded machine, in the new test of [init-beside-blank-keepers-exits-four](init-beside-blank-keepers-exits-four.md).

**How it showed.** `init` exited with 4, "the keepers are choosing a leader", where only a rebuild can help.

**Cause.** A leader that can't start steps down, and the keepers choose again. The command looked only at its last answer, which can fall between two leaders. The test's patience of 1 s was shorter than one such gap.

**Fix.** A call that is given up keeps its earlier failures, and `init` exits with 2 if any says that the catalog can't start.

**Test.** That case of `InitCommandTest`. It now waits 15 s, over several elections, and also requires the message.

**Cost.** None.

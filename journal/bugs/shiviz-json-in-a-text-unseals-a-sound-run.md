# JSON in a ShiViz event's text unsealed a sound run

**Found by** an independent test of the importers.

**How it showed.** `sent {"n":1}` was taken for a swallowed entry of a host `n`, under a doubt that can't be accepted.

**Cause.** The name only had to be part of some word, here of "sent".

**Fix.** The name of a host that is otherwise unknown must be a word of its own, or stand just before the clock. What is left is a guess, so it has a doubt of its own, `mixed-lines`, which can be accepted.

**Test.** `ShiVizImporterTest.aLastEntryThatIsTakenForTheTextOfAnotherLeavesTheRunUnsealed`.

**Cost.** `put x {"x":1}` still needs `--accept mixed-lines`: it is also how a swallowed entry of a host `x` looks.

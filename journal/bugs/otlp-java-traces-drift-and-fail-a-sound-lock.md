# Java's traces drift against each other, and fail a sound lock

**Open.** Found by an independent test of the connectors.

**How it shows.** Four threads on two cores served 60,000 requests, each with a span inside one lock. In 6 of 10 runs two of those spans overlapped by their timestamps, mostly with no doubt.
With all requests in one trace, none did.

**Cause,** inferred from that control. The SDK reads the wall clock and then `nanoTime` when a trace enters the process, and dates all its spans from that pair. A pause between the two shifts the whole trace.
The same shift could hide a real overlap.

**Why it is not fixed.** Take an export with a real overlap of two traces, and a sound run in which one trace happened later and was shifted back by a pause of that length. Their exports are the same bytes,
so no rule fails one and passes the other. The pause has no bound either, so no tick covers it. What is left is a doubt on every Java process with two traces, which would keep all ordinary runs from passing `--strict`.
The manual names the drift.

**Test.** `open-bugs/otlp-java-traces-drift-and-fail-a-sound-lock` is expected to fail. It makes the export up by the cause above, since the real SDK needs a download and a race.

**A second reading** (by a language model that wrote none of this; by reasoning, not on the SDK). The two exports can be the same bytes, so no importer gets the verdict right in both. It does not follow that only a doubt on every process is left:

- The promise that breaks is that of a doubt (P132). A `held` that rests on the order of two of Java's traces could carry one, and no run that passes would be touched. That does nothing for a hidden overlap.
- A long pause leaves a sign. The SDK exports spans about in the order in which they end, so a shifted trace comes after spans with later ends. A pause just before the export's queue looks the same, so this can give a doubt, but no correction. Nobody has measured how often sound runs would get it.

So a right verdict is impossible, but a fix of the missing doubt is only untried.

# Java's traces drift against each other, and fail a sound lock

**Open.** Found by an independent test of the connectors.

**How it shows.** Four threads on two cores served 60,000 requests, each with a span inside one lock. In 6 of 10 runs two of those spans overlapped by their timestamps, mostly with no doubt.
With all requests in one trace, none did.

**Cause,** inferred from that control. The SDK reads the wall clock and then `nanoTime` when a trace enters the process, and dates all its spans from that pair. A pause between the two shifts the whole trace.
The same shift could hide a real overlap.

**Why it is not fixed.** Take an export with a real overlap of two traces, and a sound run in which one trace happened later and was shifted back by a pause of that length. Their exports are the same bytes,
so no rule fails one and passes the other. The pause has no bound either, so no tick covers it. What is left is a doubt on every Java process with two traces, which would keep all ordinary runs from passing `--strict`.
The manual names the drift.

# The logging libraries

**Problem.** With 1.0 a team wrote about 100 lines of glue from a page of examples. Those examples did not escape strings, mark
duplicates or survive a restart, and nothing let a test assert a query.

## One write for each event

A receive must never be on disk without its send, so a buffer has to be flushed at each send. I built that (commit 3ebd089, removed in 407c9e3)
and one `write` call for each event. `bench/LogCost.java`, 500,000 events after a warm-up, three alternate runs, in µs an event:

| | buffered until a send | **one write each** |
| --- | --- | --- |
| set a variable | 0.46 to 0.47 | 1.8 to 2.1 |
| set it to the value that it has | 0.08 to 0.11 | 0.09 to 0.13 |
| set a key of a map | 0.58 to 0.67 | 2.0 to 2.1 |
| receive, set, and send with two fields | 2.9 to 3.2 | 2.9 to 3.4 |
| add to a counter, from four threads | 0.88 to 1.1 | 2.3 to 2.8 |

Python, over six runs of 100,000 events, takes 11 to 13 µs to set a variable, and 17 to 20 µs to receive, set and send.

Buffering is four times cheaper for an event that sends nothing, and no cheaper for one that does. But a killed process would lose its last
states, and sealing counts what is there, so the run would look whole. "Became leader, then was killed" is just what a query looks for.
I chose to pay 1.4 µs. The file is a `FileOutputStream`, because a `FileChannel` closes when a thread that uses it is interrupted.

## An event is ended by a call

Java's `event()` returns a builder, which `log()` or `send()` ends. The risk is a forgotten `log()`, which would turn into a false
`never_held`. So a log counts its unfinished events, and refuses to be sealed with one. A lambda can't be forgotten, but makes it awkward to
get a message's id out. A `try` block would hold the lock, or delay the line, while the user's code sends.

## The test runs the program

The JUnit extension could have called the engine in its own JVM. Then a user's tests would need Java 25, and would share a class path with
Jackson and zstd. It starts `cutcheck check` instead, as pytest has to anyway, and the failure's text is the command line's. That costs a JVM's
start for each test. To spare a new user any setting, both libraries fall back on the clone from which they were installed.

Warnings fail a test unless it says otherwise, since nobody reads the output of a test that passes. pytest checks the run when the test function returns.
In the fixture's teardown, the usual place, a violation would be reported as "1 passed, 1 error".

The Python package first used setuptools. Tried as a new user on a machine with no package index, `pip install` could not fetch that, and with
`--no-build-isolation` it lacked `wheel`. So the package has a build backend of its own, which only zips it.

The README's two tests have 14 and 8 lines, not counting imports. `scripts/test-examples` runs them from its text.

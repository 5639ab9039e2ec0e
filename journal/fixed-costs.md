# Reading and fitting: what is left beside the two opinions

**Problem.** On one core of a busy machine a warm payments run took 10.0 s, of which reading was 2.9. A run of 20,000 events took 196 ms, of which reading was 27 and fitting 15.
Whatever the engine and the checker gain, these stay.

## Parsing in two passes

[An earlier entry](reading-payments.md) guessed that a third of the parser's time would go if it first found the places of all values, and then converted one kind at a time.
I built that ([the patch](trials/two-pass-parser)): a loop with no calls follows the learnt shapes and writes tokens on twelve tapes, and a short loop converts each tape.
Both versions were loaded into one JVM, and read a payments run of 100,000 events in turn, 75 times.

| a whole read, ms: best, and mean | one pass | two passes |
| --- | --- | --- |
| a node's compiler flags | 85, 120 | 84, 114 |
| the JVM's own limits on inlining | 87, 135 | 85, 134 |
| only the quick compiler | 91, 128 | 91, 129 |

**It gained 1 to 5%, and is not kept.** At full size the scan took 445 ms and the conversions 675, against 1,245 for both at once. I had taken the parser to be bound by its calls and its count of instructions.
But counting zeros with the processor's instruction changed nothing, nor did a loop of its own for each kind of value, nor batches of 8 KiB. No single place has over a tenth of the time.

| also tried | result |
| --- | --- |
| holding a patch's first eight keys against each other, to spare a cache miss that the profile put at 40 ms | nothing that could be measured; not kept |
| decompressing straight into the line buffer | no faster. Kept, since each run had left 256 KiB of native buffers to the collector |

Not built: a parser generated as bytecode for each graph of shapes. It might halve the parsing, but each new graph would cost seconds of compiling.

## Fitting

- A query's contradictions with itself depend on its text alone, but were found again for each run, by lexing its parts. That was 2.6 of the 15 ms in the profile, and now happens once.
- Whether a filter on several names ever selects anything was searched for up to eight terms an event, and only then left to the engine. For one question about serializability that search took 6.4 s, and the engine's join 1.2.
  Now the search first gets a 64th of that. If the engine then finds a selection, there is no warning either way. Otherwise the long search runs as before, so that no question gains a warning.

That was not enough for serializability: in a later profile of 24 s, fitting and the engine's settling of its doubts still took 8. Neither change was timed by itself.

## The whole, so far

At `b2856c4a`, [six nodes](../docs/performance.md#a-night-on-six-nodes) decided 1.24 times as many payments runs as 2.1, where the bar is 1.6: 7.5 s of CPU a run against 9.1.
That commit has the first of the changes to [the engine](engine-passes.md) and the checker, but not their last ones, nor the nodes' new compiler thresholds. Reading and the upload path have gained nothing.

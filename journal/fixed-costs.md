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

Taking work away showed that no cure lies in the parser alone. With no value stored and no string or key looked up, a payments read was only a fifth shorter. Reading words with no test of bounds gained 0 to 3% there, and 8 to 10% on Tollgate; it needs `Unsafe`, and is not kept.

## The JVM and the copies

A profile of three warm nodes with TLS, on a busy machine, had 9.9 s a payments run: reading 29%, the engine 23%, the checker 22%, receiving, hashing and copying 13%, the collector 5%, and the compilers 4%.
Of the 13%, SHA-256 has 2.4, sockets 2.0, files 1.8 and ciphers 1.1. Lone nodes then shared two cores, four at a time, so that they met the same neighbours. CPU seconds a run, over six runs:

| options | runs 7 to 12 | 13 to 18 | 19 to 24 |
| --- | --- | --- | --- |
| the launcher's | 8.19 | 7.37 | 7.98 |
| the JVM's own limits on inlining | 8.48 | 7.93 | 7.95 |
| marking from 75% of the heap, a small young generation, no unloading | 8.25 | 7.18 | 7.91 |
| compact headers, and no safe points in counted loops | 8.38 | 7.22 | 7.97 |
| the launcher's, in a second set | 10.33 | 8.24 | |
| higher thresholds for the optimising compiler | 10.63 | 8.44 | |
| the serial collector | 10.11 | 8.46 | |
| only the quick compiler | 15.76 | 12.86 | |

I had hoped for 3% from fewer marking cycles, of which a run has two to five. **No option is worth its line.**

At `801f7b2c` a lone node with one copy needed 5.2 s a run after 14 runs, and three nodes on two cores 7.9, in one trial each. Of the difference, 1.3 s was in TLS, hashes, files and other work outside the check, where no single place had 0.15 s.
Jobs that had moved and were read again took 0.3. The rest was the same code running slower on shared cores. I found nothing there to take.

## Fitting

- A query's contradictions with itself depend on its text alone, but were found again for each run, by lexing its parts. That was 2.6 of the 15 ms in the profile, and now happens once.
- Whether a filter on several names ever selects anything was searched for up to eight terms an event, and only then left to the engine. For one question about serializability that search took 6.4 s, and the engine's join 1.2.
  Now the search first gets a 64th of that. If the engine then finds a selection, there is no warning either way. Otherwise the long search runs as before, so that no question gains a warning.

That was not enough for serializability: in a later profile of 24 s, fitting and the engine's settling of its doubts still took 8. Neither change was timed by itself.

## The whole

At `b2856c4a`, six nodes decided 1.24 times as many payments runs as 2.1, where the bar is 1.6: 7.5 s of CPU a run against 9.1.
That commit has the first of the changes to [the engine](engine-passes.md) and the checker, but not their last ones, nor the nodes' new compiler thresholds. Reading and the upload path have gained nothing.

[At `c216825c`](../docs/performance.md#a-night-on-six-nodes) it is 1.34 times, so **that bar is missed, and so is the small run's**, with 1.28 against 2. Tollgate and memory meet theirs.
These are all the runs, in order. The seeds were 995501 and 995502, and 995511 to 995516 for the small ones. "Waited" is how long the machine's CPUs waited for their host's.

| | payments: an hour a core; s a run | Tollgate | small, ms in six rounds of 150 | a cold `check`, s: payments; Tollgate | its MiB | waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| 2.1 | 390; 9.16 | 180; 17.36 | 337, 182, 145, 143, 132, 122 | 14.9, 14.2; 29.4, 30.2 | 1164, 1194; 1414, 1456 | 0.29 |
| 3.0 | 580; 6.21 | 440; 8.00 | 299, 120, 99, 97, 93, 99 | 9.6, 9.2; 11.6, 12.7 | 1153, 1101; 1251, 1238 | 0.20 |
| 2.1 | 380; 9.19 | 180; 17.96 | 307, 149, 132, 128, 127, 127 | 12.1, 12.0; 23.3, 23.1 | 1164, 1190; 1414, 1466 | 0.21 |
| 3.0 | 510; 7.00 | 430; 8.47 | 367, 172, 150, 131, 125, 99 | 10.1, 10.1; 14.5, 17.0 | 1153, 1101; 1249, 1234 | 2.13 |
| 2.1 | 380; 9.53 | 180; 18.12 | 351, 173, 153, 157, 149, 132 | 12.8, 13.5; 26.6, 27.7 | 1152, 1194; 1414, 1466 | 0.34 |
| 3.0 | 470; 7.57 | 390; 9.53 | 412, 151, 122, 106, 98, 94 | 10.3, 11.7; 15.6, 16.8 | 1153, 1100; 1248, 1232 | 0.41 |

3.0's own runs differ by a fifth. Its cold checks slowed as much, so I take that for the host's other tenants, but did not show it. Even the best run, at 1.5 times, misses the bar.

**Why payments misses.** The bar is about 5.7 s a run. In the last profile of a node, at 6.9 s, reading and the upload path took 42%, or 2.9 s, and the collector and compilers 9%. Nothing above moved those.
So the two opinions would have had to go from 3.1 s to 1.9, and their profiles are flat: [the checker's last try](checker-less-work.md) gained 15% of its half.

**Why the small run misses.** The bar is 63 ms, and a hundredth of a full-size run's CPU is 70. Even with no fixed cost, each event would have to get cheaper.

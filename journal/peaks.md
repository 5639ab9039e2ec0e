# Peaks

**The problem.** Three of Tollgate's 60 questions begin "how high did it get?", and each had to guess a threshold instead. We wanted
`highest E` with the same trust as any verdict, with no new solver, and in at most five times what it takes to prove the threshold just beyond
the peak. That proof is part of any honest answer, so it is the least that a peak can cost.

**What a peak is.** Two claims that the checker already knows how to confirm: `E == v` at a witness, and `never_held` of `E > v`. So the only
question is how to find v. The search for it needs no trust: if it goes wrong, one of the two claims is refused.

## Finding the value

All figures are for runs of 512 processes and 2 million events.

**Climb from witness to witness.** Ask `E > v`, evaluate E at the witness, and repeat. I expected this to take two or three questions, because
a flow finds the heaviest cut. That was wrong. The engine returns the *first* cut that it finds, which is the right thing for a failure, and
only solves a flow near the top. After 14 questions:

| peak | had reached | of |
| --- | --- | --- |
| money on hold (Tollgate's `q10`) | 4,567 | 2,811,806 |
| consumer lag (`q26`) | 13 | 3,314 |
| credits in flight | 684 | 57,644 |

The lag rose by exactly 1 a question, at 30 ms or more each.

**Gallop, then bisect.** That took 19 to 28 questions for the sums. But the engine's witnesses near the top are mostly *at* the top, since
there it does solve a flow. So the peak was usually in hand halfway through, and the rest were refutations, which are the dear questions: 13 in a
row for `q10`, and 9 for the credits, at 220 to 740 ms each.

**The same, but after two refutations in a row, ask about the best value itself.** If that is refuted, the search is over. If not, it has cost
one cheap witness, and bisection goes on, so the worst case is still logarithmic. This is `PeakSearch`.

**Have the engine return a greatest witness.** Not built. It would help sums only, each rule would need its own version, and the figures
below left it nothing to win. A join (`q09`), a pair or a count of inboxes gets its peak from the same 100 lines. On runs whose flows are dear it had much to win, and [was built](boxes.md).

Each cell is the peak's time over the threshold's, with the checker's work in both, and all were confirmed in full. "Alone" is `bench/peaks.py`:
a new process for each, the verdict's own time, medians of three. "Warm" is CPU time in a JVM that has answered both before, as on a node, and
the worst of three.

| peak | alone | warm |
| --- | --- | --- |
| credits in flight, yardstick run | 1.4 and 2.3 (two seeds) | 2.3 |
| credit in flight, payments | 1.6 | 2.0 |
| amounts in flight, payments | 1.6 | 2.5 |
| `q10`, money on hold, skew 10 | 1.3 | 1.3 |
| `q26`, lag, skew 10 | 1.6 | 1.6 |
| `q09`, as the lowest headroom | 2.2 | 2.8 |

Thirteen other peaks of the payments run, written as they came to mind (spreads, latencies, the fullest inbox, the longest time in doubt), were
all measured and confirmed in full, in 0.05 to 6.6 s each.

## Smaller decisions

- **The threshold is built from the peak's own syntax tree**, by one method that the engine and the checker share (`Query.passing`). A proof's
  spans then point into the text that the verdict shows. The value is appended to that text, since a proof that admits a gap is tied to the text.
- **`lowest` is `highest` of the complement**, `~v`. Negating would overflow at the least long, which a bare variable may be.
- **One budget for the whole climb.** Each question still gets the free allowance for fast methods, so `budget = 0` measures a sum. When a question
  stays open the climb stops, and says only what the checker has confirmed.
- **The catalog keeps each value** beside a check's status letters. A batch's spread and the trend over 14 nights then open no report.
- **A peak that needs a search is helped by other nodes only in its first one.** A helper repeats the climb, and declines when it meets a search other
  than the one that it was invited to. The answer is the same.

`PeakTest` compares with brute force on random runs, with maps, history and skew, and has the checker refuse forged values, witnesses and directions.

# Grouping failures by cause

The rarest event has since given way to [the tipping event](tipping-event.md).

**Problem.** In 1.0 a failure's key named its processes, so 105 runs with two bugs fell into 36 groups.

**Options**, tried on the payments simulator with one planted bug a run:

| key | result |
| --- | --- |
| what the query read, and from which roles | the same for every bug that fails a query |
| that, and the rarest sort of event on the way | 36 of 38 pairs of bug and query in at most two groups, on 6 seeds |
| the rarest sort alone, also from the largest terms of sums | 50 of 54, on 12 seeds and more. Which terms are largest is chance |
| the same, with sums left out | 50 of 52, on 50 new seeds |
| and the key's field found from all changes to the map, not from this key's | 52 of 52, on the same 50 |

The last is in use. A set of all labels on the way was not built: whether a value reaches a leader or a follower first already gives
two labels for each deciding state.

The runs had 32 processes and 40,000 events, or 128 and 150,000 for three bugs that seldom fire in small ones. A pair counts where the simulator says that the bug fired.

**Where it fails.** Of 49 pairs of bugs that fail the same query, 31 share no key. A double vote is told from a forgotten one, and a split
decision from a flipped one. Of the other 18, 15 are on queries that read only a hash, a total or a count at the end, or whether a lease is held. Nothing
in those points at the event that went wrong, which may lie thousands of events back.

**A wrong guess.** That a number equal to the key is the key. Transaction 201 collected the events of log index 201, and of account 201.

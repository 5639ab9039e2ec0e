# Beyond the classes: bottlenecks, valleys and pivots

**Problem.** A run counts only if all its queries are decided. We wrote 230 more questions that an engineer might ask of a
full-size run. Nearly all those in the known classes were fine, however spelled. But of 149 chosen to be awkward, 33 ended
`incomplete` on a yardstick run, 21 of them `definitely` of something that is no conjunction of local conditions. That is
NP-hard in general, so what follows is sound, but may find nothing. Now 8 of the 149 are left.

## Definitely

Greedy steering either gets through or stops at a dead end. What we did at the dead end was to start a level search, which
can't get past 128 replicas that may each be ahead or behind. Now these come first:

| method | idea | decides, for example |
| --- | --- | --- |
| `first` | when an unavoidable part first becomes true, a sum has only just passed its bound, or a process has just entered a state. Ask whether the rest can be false then | `count(paused) in [10, 11, 12]` |
| `gate` | every schedule passes certain boxes of cuts. Guess one, and ask `possibly` whether the predicate can be false in it | a barrier `and` a payment in flight; a zone's balances fall by 22,000 |
| `valley` | halve the schedule again and again, each time through the cut that a flow finds lightest | credits on their way can stay under 8,000 |
| `few` | search only the disjuncts of the 2 to 8 processes that block the dead end | some replica is two batches ahead of another |

Gates are guessed from the overlaps of the local conjuncts, the ticks at which a sum's floor is highest, the events around a
dead end, and the events that can make the predicate true, if those are rare. A guess is first tested on a few known false
cuts, pushed into its box; most need no more.

For a sum, `gate` closes in from below and `valley` from above. Thresholds on yardstick seed 1, 512 processes:

| `definitely` above… | held | still open | avoidable, by `valley` | avoidable, by steering |
| --- | --- | --- | --- | --- |
| credits in flight and not lost | 5,000 | | 8,000 to 12,000 | 14,000 |
| messages in flight and not lost | | 300 | 400 to 600 | 800 |
| fall of zone a's balances | 22,000 | | 24,000 | 25,000 |
| the fullest of 512 inboxes | 30 | 50 to 100 | 130 | |

Only these thresholds were tried; there is an open band between each `held` and its `avoidable`. A valley schedule for credits
takes about 3 s of CPU, where the search gave up after about 2.

## Possibly

| method | idea | decides, for example |
| --- | --- | --- |
| `pivot` | take in turn each value of the process that many others are compared with; those comparisons become local | a majority is three batches behind the leader; all agree |
| `shallow` | where three nested process names are too many to write out, drop what needs the third, and see if the rest is never true (or avoidable) | two holders, and a third process that has heard of both |
| `span` | two flows give a sum's true range. Fold what that settles, and split on a sum with at most four values | credits times holders |

Four smaller changes, each for a query that took over 10 s, gave up or ran out of memory:

- An inner aggregate that reads only constants of the outer process ("those of my zone") is bound once for each zone.
- Many conjunctions that each need two intervals are first tried as one pair question, without their other parts.
- `abs(p.x - q.x) > K` is bound as two plain comparisons. As a maximum of two sums for each of 262,000 pairs it used up the
  allowance on some runs, and fell to the search.
- The test by values alone tries each pattern of relation once, not once for each pair of processes. A self-join of the
  lease messages of a 64-process run made a set for each of thousands of terms, and the sweep's copies of them exhausted the
  heap. They are now charged, and the chain, which takes each message once, answers.

## Wrong guesses

- I had a proof that some best schedule passes the lightest cut of any gate, which would have made `valley` exact, and the
  problem easy. The exchange argument holds before the gate and after it, but not for the way into that cut. So it only ever
  offers schedules.
- For "two batches ahead" I tried more and more gates. There was none to find: two processes each skip a batch, and whichever
  goes first is then two ahead. That is an argument by cases, which is what `few` is for.
- Giving the valley schedule to the steering as its plan, instead of only replaying it, did not help the 512 inboxes as I
  had hoped. It stayed because it is no more code.

## What it costs, and what is left

The yardstick's suite reaches none of the seven methods: six runs took a median 12.7 s of CPU before and after, eight times
each on a busy machine. A query that they don't settle now takes some seconds longer to reach
its search: a pivot whose cases each need a slice is the worst, at three to five times the search's own time.

`gate` has a proof that the checker confirms in full, and `valley` a schedule. For `first` that holds when the predicate is a
band. Otherwise, and for `few`, `pivot`, `span` and `shallow`, the checker must find its own way, and on a large run the proof may declare
a [gap](../docs/proofs.md#gaps).

Still `incomplete`: thresholds in the open band; `definitely` of an exact sum that moves in larger steps; four sums each near
their peak; a count over all pairs; three nested loops over 512 processes that the outer two don't rule out; and `pairs` with
a body that reads both at 4,096. The last two are too large to write out, and would need a planner that does not.

# Invariants as joins

Figures are single runs on one core of a busy machine, at 512 processes and 2 million events, for the engine alone.
"Steps" are the meter's, and are the same on every machine; one takes 4 to 8 ns.

This page has three parts: the first join, which bound one tuple at a time, [the one that replaced it](#a-set-at-a-time), and [making that cheaper](#less-work-for-each-row). The first
part's decisions about order, ranges and hot keys still hold.

## The problem

1.0 writes every quantifier out, and then solves on the whole run. For "same shard, same index, different hash" that is
170,000 pairs of processes. With maps it would be those pairs times every key, and with `sent` and `events` millions
squared. Twenty-eight of the 49 payments questions have this shape: *there is* a replica, a key, a message or an earlier state
such that something holds. On them 1.0 took minutes, or could not be asked.

The trials before this work showed where the time goes. Cutting the run into 112 shards, and giving each to 1.0, took six
invariants from 157 s to 5.2 s. An index by key answered "committed here and aborted there" in 0.1 s, with 46 suspects of
which 45 were real. A self-join of messages took 0.02 s along one schedule, and "only each reader's least cut matters"
0.09 s. But each trial was a program for one question.

## What was built

One mechanism covers them all, in `detect.join`:

1. The outer `any`s become one list of names and one list of conditions. `not all`, `count(…) > 0` and `max(…) > x` are
   the same thing, and `for k in p.txn` is any key with the condition `k in p.txn`.
2. Names are bound one after another, from tables hashed on their equalities, or from the processes that have a key.
   Binding a name narrows the cuts: a message in flight needs its send and forbids its receive.
3. Every expression evaluates to an interval over the cuts that are left. A tuple is dropped once a condition is surely
   false. If it is neither that nor surely true, it is halved at a change of some value that it reads.
4. Only a case that is surely true is tested against the real order.

So a name stands for a *range* of states, and is split only as far as the answer needs. That was the decision that mattered.
The alternative, a row for each stretch in which all that is read stays the same, is simpler, but for `i <= p.commit_index
for i in p.log` it is keys times states. I did not build it. Rows are still cut eagerly where that can't multiply: at the
values that are hashed.

I also meant to hand a tuple's leftover formula, such as a quorum's count, to the solvers for written-out formulas. Halving
turned out to be enough, and keeps the derivation a single leaf. A case that comes to depend on more than 20 processes is
given up, and the whole question is written out instead.

## Which order

Vector clocks for the whole run would take 4 GB. Any order with fewer edges is sound for refuting, so the question is only
which cheap one prunes enough.

My first choice was the design's: clocks for each group of processes that the query ties by an equality, over the messages
within the group, and the run's timeline (one chain, two labels an event) for the rest. That is exact enough for Raft. To
see how general it was, I wrote a run in which the three members of each of 140 groups talk only through a router, and one
key takes half of each group's traffic. There the groups have no messages of their own, and the timeline's chain seldom
passes by.

| millions of steps | groups from the query (`dd9c10c`) | clusters from the traffic (`9b2b0ab`) |
| --- | --- | --- |
| a member lags by two versions | 266 | 85 |
| two owners in a group | 320 | 31 |
| a quorum of the group | over 3,000 | 367 |
| two writes to a key in flight | 1,939 | 246 |
| the spread of a group's versions | 1,113 | 239 |
| payments: `committed_on_quorum` | 143 | 143 |

Clusters come from a sample of the messages and ignore the query, so a whole suite shares them, and the code that looked
for groups in the query went. On payments they cost what the shards' clocks did. Their weakness is the same as before, one
level up: members that talk through *any* of many routers form no cluster. Then the run is well mixed, which is when the
timeline is sharp; I have no run that defeats both.

The exact test is a walk back from the later event, cut off by rank and by the timeline. I had planned to collect suspects
and test them in one pass of full clocks, as in the trial (0.35 to 0.65 s a question). A walk is needed anyway for `before`
inside an aggregate, where the answer can't wait, and then the pass had nothing left to do.

## Hot keys

A bucket of more than 24 rows is sorted by time, and gets a tree of minima and maxima of whatever the conditions read from
it. The same interval evaluator then rules out whole zones. No operator has code of its own: `src(m) != src(n)` among the
appends of one term is one test at the root, and "a later message has a smaller commit index" takes 154 million steps for
708,000 messages.

## What each later change gained

| change | question | before | after |
| --- | --- | --- | --- |
| test an entry's own conditions once for each change of the map | `atomicity` | 93 | 11 |
| skip the changes of a key whose value nobody reads | an account on two shards | 683 | 5 |
| take what all sides of an `or` share out of it | two votes before each commit | not planned as a join | 27 |
| halve a hot key's changes before listing them | a replica behind an acknowledged version | over 3,000 | 63 |
| go to a key's holders if a process without it can't match *this* tuple | a quorum by key | over 2,000 | 36 |
| read `x <= max(…)` as an `any` too | a stale write | over 3,000 | 270 |
| order the names by sampled bucket sizes, not table sizes | a stale read on a hot key | 1,151 | 48 |
| the same | equal balances at equal indexes | 829 | 69 |
| don't pull an unrelated `any` into the join; count a key's holders | an acknowledged write is on no replica | 1,087 | 15 |
| find a key by its value | a record twice in one log | not decided | 32 |
| look at each pair once, and trust the buckets | `log_matching` | 73 | 69 |

The four before the last came from questions that someone else wrote without seeing the engine; my own 52 had not shown
the need. The last was a wrong guess: I expected half. Rejecting the mirror image of a pair costs nearly what comparing it did.

## Three wrong answers

- The index hashed `ts(prev(prev(e))) - ts(e) < 2` by evaluating it over a row's range. The row had one value, but interval
  arithmetic could not see that, and the row went to the wrong bucket. It showed after some 2,000 random runs.
- An event of the timeline's own chain lies *after* its last tick, so a zone took it to be before itself. That needed a
  bucket of 25 messages, and showed once in tens of thousands of tiny runs. The tests now include long runs of two or three
  processes, which have such buckets all the time.

- Two reads of a map were taken for the same entry if their keys had the same number, though one was a string's code and the
  other an integer: `p.m[""]` and `p.m[0]`. My random queries never mixed the two. It was found while the join was already in use.

Each would have been a false `never_held`; brute force found the first two before the planner used the join. The checker's join was written separately, from a description.

## What is left

- A key is found by its value only on a process that is already bound. `p.owner[k] == q.owner[j]` over all pairs of
  processes visits each `q`.
- A count over a whole map or channel is left to the written-out form, which updates it event by event.
- A count of the messages in flight for each hot key is linear, but dear: 1.2 to 1.6 billion steps on the router run.
- For `definitely`, the join finds a single tuple that every schedule passes, or tries one schedule. It does not steer.

## When to join

A join goes first if the predicate has keys, earlier states, single messages or an equality that leaves small groups. My first
test took the condition that a pair's processes *differ* for such an equality, so every question about pairs came here, and one
took 17 s where the pair sweep takes 1. It also kept out any aggregate over keys, even one that an equality narrows to a single
key; the audit's own query then took 105 s instead of 1. This test is the least principled part of the design.

## A set at a time

### The problem

On the payments suite, deciding and checking took 11 of 13 warm seconds, and the joins' loops, tables and clocks three quarters of that.
A profile showed no single hot spot. Each tuple went through a dozen virtual calls, a trail of assumptions and its undoing, and was paired with
every row of its bucket before any test on the bucket as a whole. And all of it happened twice, since a join has no short proof.

### Three designs

These were tried side by side before any of it was built.

| design | a payments run | bugs that a wrong `never_held` needs |
| --- | --- | --- |
| the engine and the checker each run a join of tuples | 24 to 25 s cold, 13.3 warm | two |
| only the checker runs it | 18 to 19 s cold | one |
| one kernel that works a set at a time, and five questions by hand | 10 s cold, 4.1 warm | one |

Most of the gain came from sets, and little from dropping an opinion. Fuzzing had also missed some planted bugs in all three trials. So both sides keep a join,
and both work on sets. That kernel was no model to copy, though: on 98 questions that it had not been written for it settled 25, and its failures cost
more than its successes saved. Generated bytecode was tried too, and took 8.5 ms on a repeated filter but 62 on a new one, against 20 for batches.

### What was built

I kept the first join's meaning (ranges of states, intervals, halving, a partial order first and the exact one last) and changed only how it runs. So
it could replace the old one outright, with no question to hand back.

- **A case is a row of a batch of 256.** The trail is gone: what a case assumes about the cut is in its own columns, as *windows*. Halving adds a
  window when it splits a process that no name stands for.
- **One kind of table.** States, messages, keys and a map's holders are all rows that are hashed, summarised and zoned in the same way. Four special
  scans for keys went.
- **Summaries before pairs.** Once pairing has cost an eighth of a table's size, each bucket gets its least and greatest values.
- **A bit for each change.** Counting bits finds a state's value in constant time, where each read had searched.
- **Twelve parts, not two.** Most ranges have to be cut nearly all the way down, and halves evaluate twice as many cases as there are leaves.
- **The reply is the order.** A window also bounds the senders of what its first event receives. That halved the steps of "approved, and nobody holds it".
- **Zones in step.** Each case walks its bucket's tree with a place of its own, and one round tests a zone for all of them. A breadth-first descent
  would have been simpler, but an `any` could not then stop at its first member.

### What it gained

The engine alone, in milliseconds of one thread's CPU, on the second round over a full-size run. The old and the new ran side by side three times, on an
overloaded machine.

| question | 0a21eca | now | what is left |
| --- | --- | --- | --- |
| `committed_on_quorum` | 1,169, 1,285, 1,233 | 221, 368, 340 | |
| `log_matching` | 380, 433, 693 | 255, 255, 302 | hashing half a million entries |
| `in_doubt_time` | 341, 282, 338 | 82, 123, 128 | |
| `append_from_one_leader` | 243, 217, 305 | 61, 91, 65 | |
| `msg_term_le_sender` | 235, 208, 190 | 107, 118, 124 | |
| `leader_completeness` | 324, 466, 369 | 273, 331, 347 | it is the first to need the run's clocks and timeline |
| `lease_exclusive` | 397, 417, 411 | 276, 428, 307 | the order under its skew, and a second timeline |
| all joins of payments | 4,410, 4,595, 4,712 | 1,861, 2,475, 2,249 | |
| the same, first round | 5,981, 6,347, 7,016 | 3,556, 4,340, 3,900 | |
| all joins of Tollgate | 4,606, 4,984, 4,537 | 2,546, 2,319, 2,640 | |

That is twice as fast when warm and 1.6 times when cold, where the trial's kernel had promised seven. The trial counted one kernel against both of ours, and
knew its questions. And a quarter of what is left is not joining at all, but building the orders that the joins read. The hardest case hardly gained:
`acked_but_not_stored` of the quorum store splits three processes for every acknowledged write, and takes about 2.3 s against 2.6.

### The plan

I had drafted seven kinds of step, as in the trial: scan, keys, split, filter, narrow, join and summarise. But a step that names a conjunct ties the
checker to the engine's rewriting, and where to filter, split or narrow needs no statistics. My second form had two kinds of step, with
the table, the equalities and the pruning of each name (it landed as "let a join's proof carry the plan that worked"). The checker turned out to find those by
fixed rules too, and read nothing but the order of the names and the groups for clocks. So that is all that a plan now has.

### Wrong guesses, and what failed

- **One cost for all tables.** I counted hashing a table against an inner aggregate's tuples, though it is hashed once and probed for every row. Three
  questions then scanned all processes, and one took 39 s instead of 0.7.
- **That evaluating twice gives the same answer.** A cluster's clocks are made only once they have been asked for often. A case could be undecided,
  then decided when it was evaluated again to choose a split, and the join gave up for want of one. No small run has enough events to show that.
- **That big batches are always better.** On aggregates over a whole run, a batch goes wide where only depth finds a match. Against the old join on 4,975
  random questions about runs of up to 1,000 events, with 30 million steps each, the new one gave up on 67 that the old one decided, and decided 9 more.
  With batches that stay small while their rows are dear, that is 34 against 11. The two never disagreed.
- **Distributing any `or` with a side that needs a key.** It pulled an unrelated `any` into the join, and cost 64 times as much. All sides must need one.
- **Hashing every inner aggregate on a changing value.** `count(w.job == j …) >= 2` went from `incomplete` to 11 million steps. But a sum over gateways with the
  same `window` went from 9 ms to 600, since it had no bounds until the window was single. It is now done only where the value tells processes apart.
- **That the shape of a question tells whether it suits a join.** Given 100 million steps on all that had been kept from it, the join decided most pairs of
  processes in under 5 million, where writing them out took up to a second. It now gets a short turn on those. It loses on products and exact
  differences of two busy values, so the pair sweep stays.

### What it did not do

It is not smaller: the join grew from 5,700 lines to 6,900. A batch needs explicit loops and buffers where a tuple needed a call. Over those random
questions it takes 1.4 times the old join's steps, most of them on aggregates over a whole run.

## Less work for each row

### The problem

The payments questions that go to the join still took 1.9 s warm, and DuckDB's hand-written SQL beat us. The profile was flat again, so I counted the rows
that reach each probe and each condition. That showed what the profile had hidden: `log_matching` made 2.4 million pairs although every bucket had a single hash.
A summary took any expression that read the table's key for one about the table, even where the case had bound that key. So no summary had ever helped a join by key.

### What was kept

Milliseconds of deciding, warm. Two builds ran in one process and took turns question by question; each figure is the best of three or four rounds.
The machine was overloaded, and the same build against itself differed by up to 7% in total.

| change | question | `2da0e4fb` | after |
| --- | --- | --- | --- |
| summaries know the case's key; in a self-join each bucket's summary is first tested against itself | `log_matching` | 270 | 66 |
| the same | `in_doubt_time` | 104 | 34 |
| a bitmap for each value of a field that has few, made once a run | `amount_positive` | 40 | 6 |
| "is one of these values" is tested while a map's changes are scanned | `atomicity` | 52 | 25 |
| keys are hashed by their numbers, and neighbours get neighbouring places | Tollgate's `q11` | 50 | 15 |
| the timeline is built only once a join has asked for it often; clocks and indexes are shared between skews | `lease_exclusive` | 349 | 110 |
| within a cluster an aggregate's members skip the timeline; a value that never falls is read at its two ends | `committed_on_quorum` | 303 | 220 |
| under a small skew the timeline's chain is the skew's own ticks | fulfilment's `busy_past_deadline` | 3,946 | 763 |

The last was a surprise. A walk that reached a tick went on to every process, since a tick needs them all. But it never has to pass through an event of the chain.

| all join questions | before | after | |
| --- | --- | --- | --- |
| payments | 2,246 | 1,251 | 0.56 |
| payments, quick compiler only | 2,746 | 1,633 | 0.59 |
| DuckDB's 25, joins or not | 1,256 | 508 | 0.40 |
| Tollgate | 1,978 | 1,589 | 0.80 |

The aim was a half, so **payments and Tollgate missed it**. A third of what is left of payments is building orders: one timeline, the clocks, and the edges of a skew.
Tollgate's joins read single events all over the run, and wait for memory.

### What did not help

| tried | result |
| --- | --- |
| building the timeline from blocks of 256 events, read without branches | 12% of 130 ms, for 80 lines |
| building it with a `MovingCut` that passes one event of the chain at a time | 3 to 33% slower |
| the binary searches of a whole batch in step, without branches, for entries and ticks | 0.98 to 1.09 times the time. Most searches were near their guess already |
| scanning a field for each question instead of the bitmaps | 100 ms a suite, against 12 |

I had expected each of the first three to halve its part. They were not committed.

### What could go, and what could not

Each of 15 mechanisms was switched off in turn, on every question that goes to the join in the guard's systems and their respellings.

| without | happens |
| --- | --- |
| going by a key's holders where others can't match | five questions of the queue and the quorum store run out of steps |
| `before` in zones; factoring an `or`; narrowing the range of cuts; the search for an unavoidable match | one to five questions each run out of steps |
| narrowing by a message's windows first | `msg_term_le_sender` takes 1.7 times as long |
| breaking symmetry | one question takes twice as long. **Deleted** |
| the cache of aggregates; stable predicates; the states of a zone's busiest process | nothing. Kept, for hot keys and for groups that never talk, which those runs lack |

"Run out" means three times the steps, and 150 million more. Later I also deleted the index of ticks (an interpolation is within 5% of it), the count of requests for clocks,
and two special nodes. Sending every equality between processes to the join, without a look at its values, made "all of my zone is busy" 17 times slower, and was taken back.
With the count of requests I had also removed the second try of a case that finds no split, thinking that only late clocks could decide one
meanwhile. New seeds showed joins that gave up, and it is back.
I kept the search for an earlier match, though it costs up to 60 ms a question: the first time that an invariant breaks is the one that a user wants to see.

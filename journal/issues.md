# Letting "new" mean new

**The problem.** `--fail-on-new` compared a night's keys with those of the night before. On Apache Ratis, with one bug and only new seeds, it failed 7 nights
of 8, and that bug made ten groups. It also passed a night on which one bug had replaced another. One bug fails several questions, each in several ways, and
some of those ways are rare. So any rule that looks only at one key and one night is bound to cry wolf.

## Which failures are one issue

I tuned on 16 runs of each bug of the two workloads, alone and mixed with 14 healthy ones. The payments suite included one question that three healthy runs in
four fail, as a real night's known noise.

| rule | outcome |
| --- | --- |
| a key at a time, joining a group that has 80% of its runs | the noisy question's keys were divided among real bugs on many nights, and `double_credit` made three issues |
| a question at a time; 95% of its runs; unlikely by chance (1%), or half of the reasons share a process or variable | no question was divided by chance |
| and, for one or two runs, the same sort of process is enough | `failover` went from three issues to one |

The last is in use, but its leniency applies only among failures that are all new. Against a *known* issue it would let a safety question that has never failed
slip in as a "variant" of any noisy failure on the same sort of process. A false alarm costs ten minutes, and that could cost an outage.

Co-occurrence alone can't work: two bugs that both fire in every run look like one. Shared events alone can't either, since the first witnesses of two questions
are seldom the same instance of the bug.

## What is alarming

With three runs as the bar, a key that has never been seen in three nights and then comes three times in one is very unlikely, whatever its rate. That lets keys be
fine, which is what tells a replaced bug from its predecessor. Two holes remained, and each got a test of significance instead of a threshold:

- A rare issue skips nights, so "back" is alarming only if its absence had a chance under 1%.
- A new bug may fail a question just as an old rare one does, so a fingerprint that surges is alarming. That also holds if it is muted, as with Sentry's "archive until escalating".

## What is stored

| design | why not |
| --- | --- |
| nothing: replay the nights each time | when the first night expires the issue is founded anew, under another id, and a muted one may be lumped with one that is not |
| everything, when a batch ends (on paper) | a batch has no end |
| **an issue's id and first fingerprints, once a later night exists; the rest is replayed** | |

I first stored an issue as soon as its night had nothing running. But a night with two runs so far has no rare variants, so merely watching the page could have founded a false issue for good.

A mute must survive what a pin does. The shared records were copied only once a minute, and a catalog that had gone back in time would overwrite that copy. So an entry is
a last-writer-wins register that copies merge, and the call waits for two disks. A review found two more holes: a mute and a merge at once lost one of them, so they are separate
entries; and in a bucket a slow writer of all the records could overwrite a mute, so each change is an object of its own. A rebuild also used to forget the order of the nights.

## On seeds that were not tuned on

A real node took 20 nights of 30 small runs (`bench/false-alarms.py`), with three bugs throughout. Then further bugs were added, one at a time.

| nights | false alarms in 17 nights | issues | added bugs that were flagged |
| --- | --- | --- | --- |
| payments, all three bugs in every run | 0 | 5 | 8 of 8 |
| payments, one bug a run | 0 | 6 | 8 of 8 |
| tollgate, all three bugs in every run | 0 | 3 | 5 of 5 |
| tollgate, one bug a run | 1 | 4 | 5 of 5 |
| Apache Ratis, its one bug in half the runs | 0 | 1 | not tried |

The issues of payments include the noisy question and unsettled runs. The false alarm was a question that failed for the first time, in one run. Ratis's healthy runs were drawn from a pool of 30.

An earlier rule, on other seeds, let a failure join a known issue if they shared a process *or* a variable. It passed two runs of `rights_dup` as a variant, so both are now needed. That trial also
missed `early_ack` added over `self_promote`, which have the same fingerprints; nothing in the present rule would tell those apart.

Each of 28 bugs, in a night of 18 runs, with and without 12 healthy ones, made one issue (34 cases) or two (22). Spread over three nights of 6 runs, `diverge` and `stuck_txn` made three.
Two bugs that begin on the same night can be lumped together, and an issue can't be split. The largest history that was timed had 14 nights of 300 runs.

# Two real systems: Apache Ratis, and cutcheck itself

**Problem.** Every run that 1.0 shipped came from its own generator, which was written with the language in mind. On a real Raft library,
the nearest that 1.0's language could get to the paper's properties missed 39 real violations in 800 runs. Do maps and history close that gap?

## Apache Ratis

[The example](../examples/ratis/README.md) plugs a logging transport into three unmodified servers, and samples each server's state
at every send and receive. A run takes 8 to 14 s and has 4,100 to 5,200 events. I made 50 healthy runs, and 50 in which one disk loses synced writes:

| violation | healthy | with the storage fault |
| --- | --- | --- |
| two commands applied at one index | 0 | 50 |
| an acknowledged write is replaced | 0 | 50 |
| a term falls | 0 | 37 |
| a later leader lacks a committed entry | 0 | 25 |
| logs with an equal entry differ before it | 0 | 25 |
| two leaders in one term | 0 | 23 |
| two votes in one term | 0 | 21 |
| a leader overwrites its own entry | 0 | 0 |

The independent checker confirmed all 900 verdicts in full, and none took over 0.25 s. Each of the paper's five properties is one query that
reads much like its sentence. Which of them breaks depends on whether the lost writes included a term, so CI requires only the first two.

- **The obvious query is wrong.** "Two leaders at once" held in all 50 healthy runs: a leader that is cut off does not know that it has been
  replaced. The real property compares terms over all of history.
- **It found a deadlock in Ratis 3.2.0, but not by a query.** In 1 of 100 runs a deposed leader stopped answering for good. By its log and source, it waits
  for its log appenders while it holds the server's lock, and an appender that has just heard of the new term needs that lock. Every safety property
  held; only the client's patience ran out. Version 3.2.2 limits that wait to 5 s, and the example now uses it.

**What it could not express.**

- *Progress.* `ended and …` can say that a request was never answered, but a run just stops, so it can't tell "never" from "not yet".
- *What happens between samples.* Ratis has no hook for "my log changed", so a state that came and went between two messages is unseen. Its threads also go on
  during a sample, which is therefore repeated until term and role are the same before and after.
- *What is on disk.* The log shows memory. The example's crash cuts a server off and then closes it in good order, so it never tears a write.
- *A list of records.* A map's values are scalars, so a log entry is spread over two maps: its term, and a hash of the prefix that ends with it.

## cutcheck itself

With `--protocol-log`, a node logs the files that it syncs and removes, its acknowledgements, final verdicts and units of search.
[Five queries](../audit/protocol.toml) state four promises. A short audit gives about 20,000 events, and each query takes under 0.6 s.
An audit of 30 faults on five nodes gave 480,000 events, with 3,225 acknowledgements and 75 searches that ended in `never_held`. All five were `never_held`, confirmed in full. Four took
under a second. `needed_copy_removed` is `incomplete` with the default budget and takes 105 s with its own: it is written out file by file, at a pass over the run for each.

**The planted bug.** `python3 audit planted` builds a node that goes on after one copy instead of two. The other copies follow a moment later.
Under the short audit, with a power cut of all machines and an old disk, that build kept every promise about data and verdicts for 306 acknowledgements, as
far as any client could see. The suite caught it there, and catches it in five uploads with no fault at all.

That rests on one choice. A replica's confirmation is logged as received when the writer *counts* it, not when it arrives. The confirmation may well arrive before the
acknowledgement leaves, by luck, and logging arrivals would turn that luck into an order. For the same reason no other call between nodes is logged.

**What it could not express.**

- *Order through ZooKeeper.* A deletion reaches a replica through the catalog, which writes no such log, so "removed before the run was deleted" can't be told
  from "after". The query exempts every run that is ever deleted, through `keys("released")`. It also leaves out checkpoints and unfinished reports, which
  are replaced all the time. Modelling the catalog as a process would need hooks inside ZooKeeper's server.
- *Whether `fsync` told the truth.* The logs say that it was called. The audit's power cuts test the rest.
- *Coverage inside a unit.* The query checks that the units' ranges chain from the first position to the last, across checkpoints and takeovers. That each range was
  searched correctly is left to the tests against brute force. Searches for `definitely` have levels instead of ranges, and are not logged.

It has found no bug in the cluster so far.

## A scenario that could not go on

Once, on a crowded machine, the Ratis example found no leader after its first fault. The same seed then passed 21 times, so it was a race. Ratis counts no vote of a server whose log is empty.
If the third server had heard nothing yet when the leader was cut off, the other two could elect nobody. Holding that server back gave the same failure, with the same output, though the first one's own log was not kept.
The scenario now begins its faults once every server has applied an entry, and passes with that server held back. Its faults, limits and checks are unchanged.

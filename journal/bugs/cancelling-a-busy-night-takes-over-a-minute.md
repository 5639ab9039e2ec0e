# Cancelling a busy night takes over a minute

**Open.** **Found by** an independent test of the core.

**How it showed.** With 20,000 tiny runs queued, cancelling their check took 77 s on two cores and 32 s on four, where P67 says seconds. Meanwhile 901 and 270 more runs were checked. While no job ran it took 6 to 8 s.

**Cause.** By reading: the order gets 150 ms of a block, but `CommandBatch` lets the commands before it take any time. Each run that it cancels unvalidated gets a validation job, which lengthens the next blocks. The queue grants the batch's jobs until the order reaches them.

**Fix.** None.

**Test.** `open-bugs/cancelling-a-busy-night-takes-over-a-minute` is expected to fail. CI skips it, since it needs a large load.

**Cost.** While it is open, only time.

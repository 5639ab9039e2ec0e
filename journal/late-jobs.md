# Late jobs, and one line until the grant

## The problem

A machine judged its own pace, by the time that its whole process was given. That missed a worker whose disk hung, and a node whose uploads took its core. Jobs that fitted no machine with room moved to a second queue,
which knew no batches and could shut the first.

## Lateness

| option | |
| --- | --- |
| late after a fixed 10 s | in a trial it broke the test of fair shares, since long jobs ran twice |
| late after three times the line's usual time | the trial passed the reproductions, and failed the tests that forbid repeating a job for being long. An endless search would run on two machines for ever |
| **late once it is 10 s behind the pace of a third of a core** | chosen. Those tests stand as they were |

Each call states the processor time that each job's own threads have had. That is a measurement of the system's, which needs nothing of the thread that hangs. The leader credits three times as much, and a lease is late
when it is 10 s behind, or three times as far as ended jobs usually were. So jobs that all wait for busy nodes are not all repeated.
A job that waits on its machine is credited with the machine's other work, and the owner of a shared search with each change of its progress.

It does not see a machine whose cores are themselves slow, or a thread that spins. Those jobs end late, or are bounded by their budget.

A late job goes to any sound machine that has room, and the first result wins. A late machine is only the last choice, since barring it would stop a cluster in which all are late.
The machines' own gauge stays, because it rescues a job within a second where an idle machine exists.

## Lines

Within a line, jobs are grouped by *kind*: the smallest machine that they fit, and the machines that they avoid. A kind that no machine with room can take is passed over for the rest of the round, so 20,000 such jobs cost one look.
While a machine that is not spared has room and fits nothing, the leader reads on.

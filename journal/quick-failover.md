# A dead, frozen or starved machine

## The problem

A killed, frozen or starved leader added 7 to 12 s to the slowest 1% of verdicts. The goals are 3 s, and 5 s for a tenth of a core or syncs of 2 s.
Timeouts could not simply be shortened. A leader that is replaced by mistake costs little, but a busy cluster would do it again and again.

## Method

Four one-core nodes, three of them keepers, with no TLS, on four cores of a machine whose load was 30 to 35. The client shared those cores. They decided about 60 small payments runs a second, and were offered 35, singly and with 202.
That is 58%, and 78% of what three can do; five nodes at 70% would be at 87%. Each fault lasted 8 to 12 s of a window of 16 s, so the slowest 1% are the fault's worst few runs. **Each was tried once for each state of the code.** Every verdict was the planted one.
Without a fault the slowest runs took 0.4 to 0.9 s.

**The client has a floor of its own.** It leaves a node whose `/healthz` is silent for 2 s, and asks twice a second. So a run that was sent to a frozen node waits up to 2.5 s, whatever the cluster does.
And the runs that pile up during a stop are then checked in no useful order, so a stop of one second costs the worst of them 1.8.

| seconds | no write for | slowest 1%: acknowledgement | verdict |
| --- | --- | --- | --- |
| the catalog's leader is killed (25 runs a second) | under 0.4 | 0.4 | 1.6 |
| it is frozen, and has the 2 s that it had before | 2.9 | 3.0 | 4.7 |
| it is frozen, in a cluster that has run steadily | 1.4 | 2.0 | **2.9** |
| ZooKeeper's leader is frozen, before | 3.2 | 3.3 | 4.9 |
| the same with no pause before reconnecting. One follower had just been frozen, and so waited 2 s | 2.5 | 2.8 | **3.8** |
| another node is frozen | | 2.2 | 3.1 |
| a tenth of a core: a node that is no keeper | | 1.1 | 1.3 |
| ZooKeeper's leader, before | | 3.8 | 4.4 |
| a follower, before; once it fails `/readyz` | | 5.0; 4.2 | 5.5; 4.2 |
| the catalog's leader, with the shorter probe; once it fails `/readyz` | | 4.7; 2.9 | 5.0; **8.3** |
| syncs of 2 s: a follower; the catalog's leader; ZooKeeper's | | 1.2; 0.6; 0.6 | 1.9; 1.5; 3.7 |

The 8.3 s were jobs on sound nodes that fetched their logs from the starved one, for 2 s each, and held their cores meanwhile. So a starved node now tells its peers, and they make it their last choice.
With that, at a load of 45 and the same rate, and a slowest 1% of 0.5 s without a fault:

| seconds | slowest 1%: acknowledgement | verdict | the slowest |
| --- | --- | --- | --- |
| the catalog's leader has a tenth of a core | 2.5 | 4.1 | 5.9 |
| a follower has; it had been the starved leader just before | 1.4 | 1.5 | 1.8 |
| ZooKeeper's leader is frozen in a steady cluster: no write for 1.4 s | 2.3 | **4.0** | 4.7 |

## Ending the leader's session

A leader held `/leader` until its session of 2 s ran out, even if its port was closed.

| option | |
| --- | --- |
| a shorter session | ZooKeeper's ticks are 0.5 s, and a session can't adapt. Every pause of the collector would cost a term |
| a follower deletes `/leader` | **unsafe.** A leader proves that it leads by any write in its session. Every write would need a check of a term, in the code on which all safety rests |
| **a follower closes the leader's session,** whose password is in a znode | to the leader and to ZooKeeper that is an expiry. No argument for safety changes, and the simulator's model of it is one line |

A follower knocks once a call has waited for 150 ms. It acts only if most keepers find the leader silent, so one broken link unseats nobody. Knocks already had a patience that adapts: 1 s, but 2 s in a node's first minute, for a minute after any slow answer, and from 50 nodes on.
A closed port needs no patience. So a busy cluster keeps its old limits. `SilentLeaderTest` has both sides.

## ZooKeeper's leader

- ZooKeeper's client sleeps for up to a second before it reconnects, which was 0.6 to 0.8 s of each election. It has no setting. A keeper now interrupts that sleep, and pauses for up to 150 ms, twenty times at most.
- A follower gives its leader up after 1 s, and not 2, if its own process has had no stall of 250 ms for a minute and no election either. I wanted to go by the gaps between the leader's pings, but `Follower` can't be subclassed. Machines of one cluster mostly stall alike.

## A tenth of a core

The leader's probe has half as many naps, so it steps down after 2.0 to 2.2 s. But the wait is mostly not for the leader. A starved keeper goes on taking its share of the uploads, and must apply every block before it can answer them.
`StallGauge` calls a process starved if short naps end late again and again while it gets under a quarter of a core. One long pause, the collector and a crowded machine all fail that test. It fails `/readyz` only if most of six others are not starved, and it never refuses a call.
Leaving the cluster, as for a hung disk, would start a repair of all its copies. Failing `/healthz` would have it restarted.

Reports of small runs now wait 400 ms for company, and not 1 s. What that gains and costs by itself was not measured.

## What stands in the way

- A frozen machine of any kind adds 2.4 to 3.5 s, where the goal is 3. Up to 2.5 s of that are the client's, so a quicker probe, or a second attempt elsewhere after half a second, is the next step.
- A starved leader of ZooKeeper keeps the lead.
- From 50 nodes on, a frozen leader still has its 2 s. On real machines [its successor was overloaded](bugs/new-leader-is-overloaded.md).

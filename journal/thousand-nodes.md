# A thousand nodes on one leader

## The problem

The catalog has one leader, and had run with nine nodes at most. A night is 20,000 runs on 1,000 machines in ten minutes.

`bench/Thousand.java` puts 997 light nodes in one process, against three real one-core keepers with TLS. A light node has the real session, catalog client, store, uploads and jobs; its run is tiny, and sleeps for 12 s.
Calls between light nodes stay in memory, and they share one list of members. Three keepers carry more each than the five that such a cluster should have. **Each figure is one run, at a load of 40 to 70.**

## What grew with the nodes

The first start never ended. So there is no night from before these changes, and they were not measured one by one.

| what | now |
| --- | --- |
| a blank cluster's leader asked all members three things, two of them at once, and again at each join. The light nodes' process had 14,000 sockets, and the lead changed ten times in two minutes | twelve calls at a time (`FanOut`), and only to newcomers |
| a node that sat out a storm of joins removed one watcher, which does not end the watch on the server. That may be why [no gain was seen](zookeeper.md#membership) | it removes all, and a storm begins the sooner, the more members there are |
| each listener compared the whole list of members | one comparison |
| the archive's holders were chosen from all members for each block and each poll; a file's replicas told all machines apart a dozen times | once for each list of members |
| each snapshot was announced to all | once to each node, and then only to those that hold blocks |
| every command got a block, and every read a write in ZooKeeper | they gather for 40 and 25 ms |
| a busy node read its jobs twice a second, and saved a report every 2 s, whose predecessor three nodes then polled to remove | it reads when its queue changes. Other routine calls come 20 ms apart for each member (`Peers.pace`) |
| a third of all nodes returned to a restarted keeper at once, and some 50 were then not ready | they return over two minutes |
| after all keepers had been killed, nodes repeated 2,700 calls a second, and the cold keepers needed 45 s for sessions of their own | a circuit breaker, and only 16 nodes remind at once. All were served again after 68 s, nearly all in new sessions |

Most of this holds only from 50 members on. It has a price there: at 1,000 a crash costs up to 20 s of a check's short verdicts, and deleted files stay 20 s longer.

I blamed the keepers for the second collapse, but they were half idle: the light nodes' process had too few cores. It still showed that nodes which give a keeper up after 2 s feed each other's
timeouts with handshakes. They now wait 4 ms longer for each member.

[The whole night](earlier-figures.md#an-early-30-on-200-machines-and-1000-light-nodes) is carried with half of the leader's core. Its freezing cost 15 s of waits, and 4 in an earlier, shorter night. A third of all nodes then shake hands twice with the two other keepers,
the new leader's core was full for 10 s, and 23 nodes lost their sessions. The light nodes' own process also stood still for a second just then. Five keepers were not tried.

In a night of a minute, ZooKeeper's leader was frozen 50 s after another keeper's restart. The slowest 1% rose from 14 to 29 s, and no session was lost. A keeper's profile is flat: Jetty and TLS
around 450 calls a second, a fifth for the compiler, and 8% of the leader's time for the commands.

## The question for real machines

Light nodes move no bytes, never have a busy core, and share one clock and one kernel. So they leave this open: **does one leader carry the night, with the leader destroyed in the middle,**
when heartbeats compete with checks, copies cross a network, and the archive's holders are themselves busy? 200 one-core machines and 4,000 full-size payments runs in ten minutes are the smallest
cluster that has the night's load on each machine and the code paths of a large cluster.

**It does, at 200** ([the figures](earlier-figures.md#an-early-30-on-200-machines-and-1000-light-nodes)). That cost 54 core-hours, with a rehearsal on six machines. All nodes were ready 40 s after their start. What else it showed:

- **The first minute is the worst.** A new node's first check takes 35 to 45 s, and its third 5 to 16, probably because the compiler outranks the checks' threads. That was not changed.
- **Two healthy nodes lost their sessions with the first keeper**, and were back within seconds. ZooKeeper's client leaves a silent server only after two thirds of its session. The manual's `--session-timeout 15` for hundreds of nodes stands; this night had the default.
- **ZooKeeper's election took about 3 s** after the 2 s of silence, against under 1 on four nodes, so the catalog's leader stepped down too. The cause was not found.
- 176 files were logged as set aside. Those that I traced were replaced reports, and by the code they had been removed already. The sweeper now looks first.
- A keeper's process took about a third of its core, for 130 calls a second from nodes, and its machine was 57% busy. At 1,000 each of five would have twice the calls. **That may leave little slack, and has not been run.**

## A leader's death, again

A frozen leader had cost 1,000 light nodes 15 s and 23 sessions. These causes were found by reading, and changed together, so none has a figure of its own.

| cause | now |
| --- | --- |
| a new leader had told nobody to trim, so its first act was a handshake with every node | the holders, and eight others in each round |
| all keepers refuse during an election, so after 0.8 s every node moved to the next | in a large cluster they bear it for 4 s |
| a node found its keeper silent only when its poll ran out, after 10 s | a second after an answer is overdue it asks its spare keeper, on the open connection. Knocks of its own would each need a handshake |
| ZooKeeper's client leaves a silent server after 4 of its 6 s | from 100 members on, sessions last 18 s (`SessionLength`) |
| all clients called at once during ZooKeeper's election | those whose server lives spread over a third of their session |
| one silent node voided all answers of a blank start, and the leader then stepped down | they are asked in groups, and the leader has longer |
| a first knock had 2 s, with its handshake | 5 s |

A session's length is fixed when the node knows no members yet, so it opens a second one. Taking five keepers as the sign of a crowd would have slowed clusters of ten. Lengthening it in place needs reflection,
and a new ZooKeeper leader would go by the first length anyway.

At 600 nodes, which gives three keepers the share that five have of 1,000, the catalog's frozen leader then added 3 s. At 1,000 ZooKeeper's added 9 s, with all four cores nearly full. No session was lost. Two trials failed on the way:

- **One node of 997 never became ready.** Its background reads all timed out, though it was connected. By the order of events Curator, which has one flag for all its sessions, can take an old session's last event after the new one has connected.
  Those events are now ordered or dropped. It did not recur in three starts; there is no test that forces the race.
- **The catalog stood for 20 s after ZooKeeper's election.** The new leader's attempt to reach its own server seems to have hung for the whole session: with TLS the client can miss an immediate hang-up. The cause is inferred from the logs' times and the client's source.
  An attempt on a lone server now has 2 s. The longer session had made an old stall three times as long.

Keepers do shed uploads and checks: each only passes on the few that clients send it. Their load is calls, and a third of those found nothing. Idle polls now last twice as long, and safety-net reads come a third as often (`Peers.slowPace`).
At 600 nodes that took the calls from about 1,000 a second to 750.

### A cold node: nothing gained

I had blamed the compiler's priority. One new one-core node, five payments runs, seconds from upload to report:

| | first | fifth | CPU for all |
| --- | --- | --- | --- |
| as it is | 28.8, 32.7, 31.8 | 7.6, 5.3, 8.8 | 63 to 70 |
| the optimising compiler at nice 5 | 27.7, 27.5 | 6.6, 8.1 | 62, 66 |
| at nice 15 | 26.5, 27.6 | 9.6, 8.4 | 76, 73 |
| `check`'s higher thresholds | 22.0 | 6.6 | 60 |
| only the quick compiler | 11.8 | 7.8 | 58 |

That compiler needs 19 s for these runs, and code that waits for it runs with slow profiling, so holding it back gains little. The last two rows help a first run, and cost [small runs](packs.md) or [warm nodes](warm-up.md). Nothing was changed.

## Two more questions for real machines

1. **How many payments runs an hour does each of twelve one-core machines decide, beside 2.1 on the same machines, and what does a destroyed one add to the waits?** On one machine the nodes share
   caches and a disk, and loopback costs them 4% of their time where a network cost 18%. Twelve is the size that the bars are stated for.
2. **Does one leader carry 20,000 full-size runs on 1,000 machines in ten minutes, with the leader destroyed in the middle?** At 200 each keeper had a fifth of the sessions and of the runs. Light nodes have
   those, but no network between them, and their process is short of cores just when a leader fails. Only the full size has both. It is run once.

**A cluster of 1,000 was refused: 500 machines were the most to be had.** So the second question stays open, and its nearest part is asked instead: **does one leader carry the whole night's 20,000 runs
in ten minutes on 484 one-core machines, with the leader destroyed in the middle?** The other 16 are clients. The leader then has all of the night's commands and half of its sessions, and each machine twice
its share of the runs. By the twelve machines' rate that is 80% of what warm nodes can do, so fewer would not do, and they first get 150 s at half the rate.

**It does** ([the figures of both](../docs/performance.md#large-clusters)). The twelve cost 14 core-hours, and the 500 cost 276. What is left open:

- **The real leader's death added 13 s, where light nodes had shown 3 to 4.** The next keeper led after 2.3 s, and the first uploads were recorded 3 s later. For ten more seconds they came in bursts, with its machine 96% busy.
  The network and the host took about a third of a keeper's core, which loopback does not show. A leader that served no nodes itself would have a fifth of all calls less; that was not tried, nor a second core.
- One node of the hundred on that keeper noticed its silence too late, and lost its session.
- At the blank start about 80 sessions ended beyond the 60 that had to be lengthened, probably because the cold keepers were slow.
- The first digest of 22,688 runs, none of which passed, took 8.1 s. It was not profiled.
- One of the twelve machines vanished, as [once before](earlier-figures.md#the-night-on-real-machines). The others had 0.9 GiB available. Whether its host took it back or it ran out of memory is not known.

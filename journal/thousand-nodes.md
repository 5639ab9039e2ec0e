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

[The whole night](../docs/performance.md#large-clusters) is carried with half of the leader's core. Its freezing cost 15 s of waits, and 4 in an earlier, shorter night. A third of all nodes then shake hands twice with the two other keepers,
the new leader's core was full for 10 s, and 23 nodes lost their sessions. The light nodes' own process also stood still for a second just then. Five keepers were not tried.

In a night of a minute, ZooKeeper's leader was frozen 50 s after another keeper's restart. The slowest 1% rose from 14 to 29 s, and no session was lost. A keeper's profile is flat: Jetty and TLS
around 450 calls a second, a fifth for the compiler, and 8% of the leader's time for the commands.

## The question for real machines

Light nodes move no bytes, never have a busy core, and share one clock and one kernel. So they leave this open: **does one leader carry the night, with the leader destroyed in the middle,**
when heartbeats compete with checks, copies cross a network, and the archive's holders are themselves busy? 200 one-core machines and 4,000 full-size payments runs in ten minutes are the smallest
cluster that has the night's load on each machine and the code paths of a large cluster.

**It does, at 200** ([the figures](../docs/performance.md#large-clusters)). That cost 54 core-hours, with a rehearsal on six machines. All nodes were ready 40 s after their start. What else it showed:

- **The first minute is the worst.** A new node's first check takes 35 to 45 s, and its third 5 to 16, probably because the compiler outranks the checks' threads. That was not changed.
- **Two healthy nodes lost their sessions with the first keeper**, and were back within seconds. ZooKeeper's client leaves a silent server only after two thirds of its session. The manual's `--session-timeout 15` for hundreds of nodes stands; this night had the default.
- **ZooKeeper's election took about 3 s** after the 2 s of silence, against under 1 on four nodes, so the catalog's leader stepped down too. The cause was not found.
- 176 files were logged as set aside. Those that I traced were replaced reports, and by the code they had been removed already. The sweeper now looks first.
- A keeper's process took about a third of its core, for 130 calls a second from nodes, and its machine was 57% busy. At 1,000 each of five would have twice the calls. **That may leave little slack, and has not been run.**

## Two more questions for real machines

1. **How many payments runs an hour does each of twelve one-core machines decide, beside 2.1 on the same machines, and what does a destroyed one add to the waits?** On one machine the nodes share
   caches and a disk, and loopback costs them 4% of their time where a network cost 18%. Twelve is the size that the bars are stated for.
2. **Does one leader carry 20,000 full-size runs on 1,000 machines in ten minutes, with the leader destroyed in the middle?** At 200 each keeper had a fifth of the sessions and of the runs. Light nodes have
   those, but no network between them, and their process is short of cores just when a leader fails. Only the full size has both. It is run once.

**A cluster of 1,000 was refused: 500 machines were the most to be had.** So the second question stays open, and its nearest part is asked instead: **does one leader carry the whole night's 20,000 runs
in ten minutes on 484 one-core machines, with the leader destroyed in the middle?** The other 16 are clients. The leader then has all of the night's commands and half of its sessions, and each machine twice
its share of the runs. By the twelve machines' rate that is 80% of what warm nodes can do, so fewer would not do, and they first get 150 s at half the rate.

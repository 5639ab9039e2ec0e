# A thousand nodes on one leader

## The question for real machines

Light nodes move no bytes, never have a busy core, and share one clock and one kernel. So they leave this open: **does one leader carry the night, with the leader destroyed in the middle,**
when heartbeats compete with checks, copies cross a network, and the archive's holders are themselves busy? 200 one-core machines and 4,000 full-size payments runs in ten minutes are the smallest
cluster that has the night's load on each machine and the code paths of a large cluster.

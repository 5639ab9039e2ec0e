/* The archive in a bucket, as built. The service ignores If-None-Match, and any process may stop
   between any two steps, so a put may land at any later time. ZooKeeper's /head chooses each block,
   and with it each pointer. Twice it is lost, and a rebuild starts while old leaders, and the other
   rebuild, go on. Trimming is harsher than the real one: up to the newest snapshot. */
#ifndef BLOCKS
#define BLOCKS 4
#endif
#ifndef LEADERS
#define LEADERS 2
#endif
#ifndef REBUILDS
#define REBUILDS 2
#endif
#ifndef BUG
#define BUG 0
#endif
#define WIDE (BLOCKS+2)
#define LOG(g,p) logs[(g)*WIDE+(p)]
#define POINTER(g,n) pointer[(g)*WIDE+(n)]
#define BEGUN (POINTER(3,1) -> 3 : (POINTER(2,1) -> 2 : 1))
/* Block 1 is confirmed, in generation 1. A pointer holds its snapshot's position plus 1. */
byte zk = 1, session, made = 1, high = 1, marks = 1, trimmable[4];
byte pos[WIDE], parent[WIDE], gen[WIDE], ptr[WIDE], snap[WIDE], acked[WIDE];
byte logs[4*WIDE], pointer[4*WIDE];

inline choose(after, g, n, s) {
  made++; pos[made] = pos[after]+1; parent[made] = after; gen[made] = g; ptr[made] = n; snap[made] = s; zk = made
}
proctype leader() {
  byte mine, step;
  end: do
  :: d_step { step == 0 && zk && acked[pos[zk]] == zk && made < BLOCKS ->
       mine = zk; choose(mine, gen[mine], ptr[mine], snap[mine]); mine = zk; step = 1 }
  :: d_step { step == 0 && zk && acked[pos[zk]] == zk && made < BLOCKS ->       /* names a snapshot */
       mine = zk; choose(mine, gen[mine], ptr[mine]+1, pos[mine]); mine = zk; step = 1 }
  :: d_step { step == 0 && zk -> mine = zk; step = 1 }                          /* finishes /head */
  :: d_step { step == 1 && (BUG != 2 || marks == gen[mine]) -> step = 2 }
  :: d_step { step == 2 -> LOG(gen[mine],pos[mine]) = mine; step = 3 }
  :: d_step { step == 3 -> POINTER(gen[mine],ptr[mine]) = snap[mine]+1; step = 4 }
  :: d_step { step == 4 && (BUG == 1 || BUG == 2 || marks == gen[mine]) -> step = 5 }
  :: d_step { step == 5 && !POINTER(gen[mine],ptr[mine]+1) ->
       assert(acked[pos[mine]] == 0 || acked[pos[mine]] == mine);               /* one history */
       acked[pos[mine]] = mine;
       if :: pos[mine] > high -> high = pos[mine] :: else fi;
       if :: snap[mine] > trimmable[gen[mine]] -> trimmable[gen[mine]] = snap[mine] :: else fi;
       mine = 0; step = 0 }
  :: d_step { step != 0 -> mine = 0; step = 0 }
  od
}
proctype trimmer() {
  byte g, p;
  end: do
  :: atomic { select(g : 1 .. 3); select(p : 1 .. BLOCKS);
       if :: p <= trimmable[1] && g == 1 || p <= trimmable[2] && g <= 2 || p <= trimmable[3] -> LOG(g,p) = 0
          :: else fi; g = 0; p = 0 }
  od
}
proctype rebuild() {
  byte own, g, n, at, last, k;
  d_step { zk = 0; session++; own = session; g = BEGUN };
  d_step { n = 1; do :: POINTER(g,n+1) -> n++ :: else -> break od; at = POINTER(g,n)-1; n = 0 };
  do
  :: d_step { LOG(g,at+1) && (!last || parent[LOG(g,at+1)] == last) -> at++; last = LOG(g,at) }
  :: !LOG(g,at+1) -> break
  od;
  atomic { last -> k = marks+1 };
  if :: k > marks -> marks = k :: else fi;
  BUG == 3 || !LOG(g,at+1);
  BUG == 4 || !POINTER(g,ptr[last]+1);
  BUG == 5 || BEGUN == g;
  d_step { own == session && made < BLOCKS ->
    assert(at >= high);                                                         /* nothing is lost */
    choose(last, k, 1, at) }
}
init { atomic {
  byte i;
  pos[1] = 1; gen[1] = 1; ptr[1] = 1; acked[1] = 1; LOG(1,1) = 1; POINTER(1,1) = 1;
  for (i : 1 .. LEADERS) { run leader() }
  for (i : 1 .. REBUILDS) { run rebuild() }
  run trimmer() } }

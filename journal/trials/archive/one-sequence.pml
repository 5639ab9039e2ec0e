/* The layout that lost: one sequence of write-once pointers, each of which names a snapshot and a
   generation. A keeper and a rebuild both take the next free number. If the service ignores
   If-None-Match (IGNORES=1), the keeper's late put undoes the rebuild's, and the next rebuild
   replays the old generation. */
#ifndef IGNORES
#define IGNORES 1
#endif
byte pointers = 1;
byte pointer[6] = { 0, 1 };                 /* the generation that each names */
byte newest = 1;                            /* the last generation that has confirmed a block */

inline put(n, generation) {
  if :: pointer[n] == 0 || IGNORES -> pointer[n] = generation :: else fi;
  if :: n > pointers -> pointers = n :: else fi
}
active proctype keeper() {
  byte n;
  d_step { pointer[pointers] == 1 -> n = pointers + 1 };
  d_step { put(n, 1) }
}
active proctype rebuild() {
  byte n;
  n = pointers + 1;
  d_step { put(n, 2) };
  d_step { pointer[n] == 2 && pointers == n -> newest = 2 };   /* the look after a block's put */
  assert(pointer[pointers] == newest)                          /* the next rebuild */
}

package io.cutcheck.detect.loops;

import io.cutcheck.trace.HybridTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;

/** The members of a loop by a hash, each bucket in the order in which they were added. */
final class MemberIndex {
  private final HybridTable buckets = new HybridTable();
  private final IntArrayList firsts = new IntArrayList();
  private final IntArrayList lasts = new IntArrayList();

  /** By place, that of the next member of its bucket, or -1. */
  private final IntArrayList nexts = new IntArrayList();

  private final LongArrayList members = new LongArrayList();

  void add(long hash, long member) {
    int bucket = buckets.intern(hash, firsts.size());
    int place = members.size();
    if (bucket == firsts.size()) {
      firsts.add(place);
      lasts.add(place);
    } else {
      nexts.set(lasts.set(bucket, place), place);
    }
    members.add(member);
    nexts.add(-1);
  }

  boolean anyMatch(long hash, LongPredicate test) {
    int bucket = buckets.get(hash);
    for (int place = bucket == HybridTable.ABSENT ? -1 : firsts.getInt(bucket);
        place >= 0;
        place = nexts.getInt(place)) {
      if (test.test(members.getLong(place))) {
        return true;
      }
    }
    return false;
  }
}

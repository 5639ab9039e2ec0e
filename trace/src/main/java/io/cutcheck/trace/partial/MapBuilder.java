package io.cutcheck.trace.partial;

import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.SourceLine;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.primitives.RecordBuffer;
import io.cutcheck.trace.primitives.SlabAllocator;
import io.cutcheck.trace.text.KeyTable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The changes to one map in a {@link PartialTrace}. The writes of the current process wait in a
 * list, and are replayed together to drop those that change nothing. That is several times faster
 * than looking up each as it is parsed, since the processor can overlap the cache misses.
 */
public final class MapBuilder {
  /** For each change its state and its new value, which is 0 for a removal. */
  public final ColumnBuilder values;

  /** For each change its number in the {@link KeyTable}, or the complement for a removal. */
  private final RecordBuffer keys;

  /** The processes of the whole run whose logs name the map, if only as an empty one. */
  final BitSet owners = new BitSet();

  /** Where the name first stands with {@code null}, and with an object; or null. */
  public SourceLine firstNull;

  public SourceLine firstObject;

  private final PartialTrace part;

  /** Two words for each waiting write: its state above its key, as in keys, and then its value. */
  private long[] writes = new long[2 * 8];

  private int end;

  /** The writes before here are known to be changes, and are paid for. */
  private int replayed;

  private boolean named;

  MapBuilder(PartialTrace part, String name) {
    this.part = part;
    this.values = new ColumnBuilder(part, name, null);
    this.keys = new RecordBuffer(part.allocator);
  }

  /** The current process's log names the map. */
  public void noteOwner() {
    named = true;
  }

  public void put(int state, int key, long value) {
    if (end == writes.length) {
      replay();
      writes = 2 * end > writes.length ? Arrays.copyOf(writes, 2 * writes.length) : writes;
    }
    writes[end++] = (long) state << 32 | key & 0xffffffffL;
    writes[end++] = value;
  }

  void remove(int state, int key) {
    put(state, ~key, 0);
  }

  /** Removes every key that is present. */
  public void clear(int state) {
    int count = flush();
    long[] contents = part.keys.contents;
    for (int at = 0; at < count; at += 2) {
      int key = (int) writes[at];
      if (key >= 0 && contents[2 * key] == part.keys.replay) {
        contents[2 * key] = 0;
        part.memory.spend(MemoryAccount.MAP_CHANGE);
        record(state, ~key, 0);
      }
    }
  }

  void endProcess(int process) {
    if (named) {
      owners.set(process);
      named = false;
      flush();
    }
  }

  /** Moves the changes to the columns. Returns how many words they were, which stay readable. */
  private int flush() {
    replay();
    int count = end;
    for (int at = 0; at < count; at += 2) {
      record((int) (writes[at] >>> 32), (int) writes[at], writes[at + 1]);
    }
    end = 0;
    replayed = 0;
    return count;
  }

  private void record(int state, int key, long value) {
    values.add(state, value);
    keys.reserve(Long.BYTES);
    ByteWords.putWord(keys.bytes, keys.end, key);
    keys.end += Integer.BYTES;
  }

  /** Copies each change's key to the array from this place on, and returns the place after them. */
  int copyKeys(int[] into, int from) {
    int at = from;
    for (SlabAllocator.Block block : keys.blocks()) {
      int count = (block.to() - block.from()) / Integer.BYTES;
      ByteBuffer.wrap(block.bytes(), block.from(), block.to() - block.from())
          .order(ByteOrder.LITTLE_ENDIAN)
          .asIntBuffer()
          .get(into, at, count);
      at += count;
    }
    return at;
  }

  /** Starts from an empty map, and keeps the writes that change it. */
  private void replay() {
    long[] contents = part.keys.contents;
    long present = ++part.keys.replay;
    int kept = 0;
    for (int at = 0; at < end; at += 2) {
      int key = (int) writes[at];
      long value = writes[at + 1];
      int slot = 2 * (key ^ key >> 31);
      // Puts and removals alternate unpredictably, so there is no branch. An absent key has 0.
      long presence = present & ~(key >> 31);
      long stale = contents[slot] ^ present;
      long wasPresent = ~(stale | -stale) >> 63;
      long change = presence ^ present & wasPresent | value ^ contents[slot + 1] & wasPresent;
      contents[slot] = presence;
      contents[slot + 1] = value;
      writes[kept] = writes[at];
      writes[kept + 1] = value;
      kept += (int) ((change | -change) >>> 63) << 1;
    }
    int added = (kept - replayed) / 2;
    end = kept;
    replayed = kept;
    part.memory.spend((long) MemoryAccount.MAP_CHANGE * added);
  }
}

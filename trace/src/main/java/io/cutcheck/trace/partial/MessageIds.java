package io.cutcheck.trace.partial;

import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.linking.CounterJoin;
import io.cutcheck.trace.linking.IdHashJoin;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.text.JsonString;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids of a partial trace's sends, or those of its receipts, numbered in the order in which they
 * are added. As long as each is one of a few prefixes and a small counter, it is kept as one word,
 * for {@link CounterJoin}. After the first that is not, all are spelled out for {@link IdHashJoin}.
 */
public final class MessageIds {
  public static final int COUNTER_BITS = 40;
  public static final long COUNTER_MASK = (1L << COUNTER_BITS) - 1;

  /** With more, their table would not stay in the cache, and hashing whole ids is quicker. */
  private static final int MOST_PREFIXES = 1 << 16;

  private static final int MOST_DIGITS = 13;
  private static final int LARGEST_CHUNK = 1 << 13;

  /** Takes some words, each a prefix's number above a counter. */
  public interface WordReader {
    /** The number is that of the first word's id. */
    void read(int number, long[] words, int count);
  }

  private final PartialTrace part;
  private final JsonString prefix = new JsonString();
  private final List<long[]> fullChunks = new ArrayList<>();
  private long[] chunk = {};
  private int used;
  private int size;

  /** Null until they are spelled out. */
  private IdPartitions spelled;

  MessageIds(PartialTrace part) {
    this.part = part;
  }

  public int size() {
    return size;
  }

  public boolean areCounters() {
    return spelled == null;
  }

  public void add(JsonString id) {
    part.memory.spend(MemoryAccount.MESSAGE_END + id.length);
    if (spelled != null || !addIfCounted(id)) {
      spelledOut().add(id);
      size++;
    }
  }

  private boolean addIfCounted(JsonString id) {
    int end = id.from + id.length;
    int digits = ByteWords.trailingDigits(id.bytes, id.from, end);
    if (digits == 0 || digits > MOST_DIGITS || digits > 1 && id.bytes[end - digits] == '0') {
      return false;
    }
    int high = Math.max(0, digits - Long.BYTES);
    long counter = ByteWords.decimal(ByteWords.word(id.bytes, end - digits + high), digits - high);
    if (high > 0) {
      counter += ByteWords.decimal(ByteWords.word(id.bytes, end - digits), high) * 100_000_000;
    }
    prefix.bytes = id.bytes;
    prefix.from = id.from;
    prefix.length = id.length - digits;
    return addCounter(numberOf(prefix), counter);
  }

  /** A prefix's number in the partial trace, or -1 if it is not worth one. */
  public int numberOf(JsonString text) {
    return areCounters() && part.prefixes.size() < MOST_PREFIXES
        ? part.prefixes.intern(text)
        : part.prefixes.find(text);
  }

  /**
   * Adds an id by its prefix's {@link #numberOf number} and its counter, for which the caller pays.
   * False if it has to be spelled out.
   */
  public boolean addCounter(int number, long counter) {
    if (spelled != null || number < 0 || counter > COUNTER_MASK) {
      return false;
    }
    if (used == chunk.length) {
      fullChunks.add(chunk);
      chunk = new long[Math.clamp(size, 8, LARGEST_CHUNK)];
      used = 0;
    }
    chunk[used++] = (long) number << COUNTER_BITS | counter;
    size++;
    return true;
  }

  /** Only while they {@link #areCounters}. */
  public void read(WordReader reader) {
    int number = 0;
    for (long[] full : fullChunks) {
      reader.read(number, full, full.length);
      number += full.length;
    }
    reader.read(number, chunk, used);
  }

  public IdPartitions spelledOut() {
    return spelled != null ? spelled : spellOut();
  }

  private IdPartitions spellOut() {
    var ids = new IdPartitions(part.allocator);

    var id = new JsonString();
    read(
        (_, words, count) -> {
          for (int i = 0; i < count; i++) {
            part.prefixes.view((int) (words[i] >>> COUNTER_BITS), prefix);
            ids.add(id.spell(prefix, words[i] & COUNTER_MASK));
          }
        });
    fullChunks.clear();
    spelled = ids;
    return ids;
  }
}

package io.cutcheck.verify.run;

import io.cutcheck.trace.Strings;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;

/**
 * The checker's own dictionary of a run's strings, from one pass over their texts: each text's
 * code, and the integer that it spells. Equal strings, and only they, have equal codes. Safe to
 * share between threads.
 */
final class Texts {
  private final Strings strings;

  /** So that no log can be written to make its texts collide. No result depends on it. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** Open addressing. A slot has a hash's high half, and in the low a code plus one. */
  private final long[] slots;

  private final long[] integers;
  private final BitSet areIntegers = new BitSet();
  private final Map<String, Long> foreignCodes = new HashMap<>();
  private final List<String> foreignTexts = new ArrayList<>();

  Texts(Strings strings) {
    this.strings = strings;
    this.slots = new long[HashCommon.arraySize(strings.size() + 1, 0.75f)];
    this.integers = new long[strings.size()];
    long[] hashes = new long[integers.length];
    for (int code = 0; code < hashes.length; code++) {
      hashes[code] = read(code);
    }
    // In a short loop of their own, the table's cache misses overlap.
    for (int code = 0; code < hashes.length; code++) {
      insert(code, hashes[code]);
    }
  }

  /** Notes the text's integer, and returns its hash. */
  private long read(int code) {
    String text = strings.get(code);
    OptionalLong integer = TextTypes.integerOf(text);
    if (integer.isPresent()) {
      integers[code] = integer.getAsLong();
      areIntegers.set(code);
    }
    return hash(text);
  }

  private void insert(int code, long hash) {
    int slot = slotOf(hash, other -> strings.get(other).equals(strings.get(code)));
    IndexAudit.require(slots[slot] == 0, "strings");
    slots[slot] = hash & -1L << 32 | code + 1;
  }

  private long hash(String text) {
    long hash = seed;
    for (int at = 0; at < text.length(); at++) {
      hash = HashCommon.mix(hash + text.charAt(at));
    }
    return hash;
  }

  /** The slot that has the text, or the empty one where it belongs. */
  private int slotOf(long hash, IntPredicate isText) {
    int slot = (int) hash & slots.length - 1;
    while (slots[slot] != 0
        && !(slots[slot] >> 32 == hash >> 32 && isText.test((int) slots[slot] - 1))) {
      slot = slot + 1 & slots.length - 1;
    }
    return slot;
  }

  /** A string that the run does not have gets a negative code. */
  long code(String text) {
    int code = (int) slots[slotOf(hash(text), it -> strings.get(it).equals(text))] - 1;
    return code >= 0 ? code : foreignCode(text);
  }

  private synchronized long foreignCode(String text) {
    return foreignCodes.computeIfAbsent(
        text,
        _ -> {
          foreignTexts.add(text);
          return (long) -foreignTexts.size();
        });
  }

  synchronized String text(long code) {
    return code >= 0 ? strings.get(code) : foreignTexts.get((int) (-1 - code));
  }

  /** Whether one of the run's own strings is the plain decimal text of an integer. */
  boolean isInteger(long code) {
    return areIntegers.get((int) code);
  }

  /** That integer, or else 0. */
  long integer(long code) {
    return integers[(int) code];
  }
}

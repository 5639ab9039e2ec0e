package io.cutcheck.log;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The ids that a process has received. Those that differ in two last digits share an entry. */
final class ReceivedIds {
  private final Map<String, BitSet> endingsByStem = new HashMap<>();
  private final Set<String> others = new HashSet<>();

  /** Returns whether it is new. */
  boolean add(String id) {
    int stem = id.length() - 2;
    if (stem < 0 || !isDigit(id.charAt(stem)) || !isDigit(id.charAt(stem + 1))) {
      return others.add(id);
    }
    int ending = 10 * (id.charAt(stem) - '0') + id.charAt(stem + 1) - '0';
    BitSet endings = endingsByStem.computeIfAbsent(id.substring(0, stem), unused -> new BitSet());
    boolean isNew = !endings.get(ending);
    endings.set(ending);
    return isNew;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}

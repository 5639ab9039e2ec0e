package io.cutcheck.detect.plan;

import io.cutcheck.detect.rules.RuleTable;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;

/** Switches rules off, and notes which have answered. Rules of one name are numbered in the table's order. */
public final class Switches {
  public static volatile Set<String> off = Set.of(System.getProperty("off", "").split(","));
  public static final Set<String> ANSWERED = ConcurrentHashMap.newKeySet();
  private static final Map<RuleEntry<?>, String> NAMES = new IdentityHashMap<>();

  static {
    Map<String, Integer> seen = new HashMap<>();
    for (RuleEntry<?> entry : RuleTable.RULES) {
      NAMES.put(entry, entry.name().replace(' ', '_') + seen.merge(entry.name(), 1, Integer::sum));
    }
  }

  static boolean isOff(RuleEntry<?> entry) {
    return off.contains(NAMES.getOrDefault(entry, "?")) || off.contains(entry.name());
  }

  static void answered(RuleEntry<?> entry) {
    ANSWERED.add(NAMES.getOrDefault(entry, "?").replaceAll("^boxes.", "boxes"));
  }
}

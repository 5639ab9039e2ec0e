package io.cutcheck.cluster.common;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * The names that a token may use, or that a hook hears of: those that begin with one of these.
 *
 * @param all in order, and none begins with another. The empty one stands for every name
 */
public record Prefixes(List<String> all) {
  public static final Prefixes ANY = new Prefixes(List.of(""));

  public Prefixes {
    var disjoint = new ArrayList<String>();
    for (String prefix : new TreeSet<>(all)) {
      if (disjoint.isEmpty() || !prefix.startsWith(disjoint.getLast())) {
        disjoint.add(prefix);
      }
    }
    all = List.copyOf(disjoint);
  }

  public boolean cover(String name) {
    return all.stream().anyMatch(name::startsWith);
  }

  /** Those names that also begin with this. */
  public Prefixes within(String wanted) {
    return new Prefixes(
        cover(wanted)
            ? List.of(wanted)
            : all.stream().filter(it -> it.startsWith(wanted)).toList());
  }
}

package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One of Elle's consistency models, as the anomalies and the cycles that it forbids.
 *
 * @param order "process" or "realtime" if transactions must also keep that order; else empty
 */
record IsolationLevel(String name, Strength strength, String order) {
  /** To tell a G-single from another G-nonadjacent takes a search from each rw. */
  private static final int MOST_FOR_G_SINGLE = 3000;

  enum Strength {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    SNAPSHOT_ISOLATION,
    SERIALIZABLE
  }

  static IsolationLevel named(String name) throws ImportException {
    String base = name.replaceFirst("^(strong-session-|strong-|strict-(?=serializable))", "");
    Strength strength =
        switch (base) {
          case "read-uncommitted" -> Strength.READ_UNCOMMITTED;
          case "read-committed" -> Strength.READ_COMMITTED;
          case "snapshot-isolation" -> Strength.SNAPSHOT_ISOLATION;
          // The two differ only for predicates, which these workloads lack.
          case "serializable", "repeatable-read" -> Strength.SERIALIZABLE;
          default ->
              throw new ImportException(
                  "--level is strict-serializable; or read-uncommitted, read-committed,"
                      + " repeatable-read, snapshot-isolation or serializable, perhaps after"
                      + " strong- or strong-session-");
        };
    return new IsolationLevel(
        name,
        strength,
        base.equals(name) ? "" : name.startsWith("strong-session-") ? "process" : "realtime");
  }

  boolean isAtLeast(Strength other) {
    return strength.compareTo(other) >= 0;
  }

  /** The suite of transactions, for this level. */
  String fill(String suite, List<ClientCall> calls) {
    List<String> forbidden = new ArrayList<>(List.of("duplicate-elements", "garbage-read"));
    List<String> edges = new ArrayList<>(List.of("ww"));
    if (isAtLeast(Strength.READ_COMMITTED)) {
      forbidden.addAll(List.of("G1a", "G1b", "dirty-update", "future-read", "incompatible-order"));
      edges.add("wr");
    }
    if (isAtLeast(Strength.SNAPSHOT_ISOLATION)) {
      forbidden.addAll(List.of("internal", "lost-update", "cyclic-versions"));
      edges.addAll(List.of("rw", "later"));
    }
    if (order.equals("process")) {
      edges.add(order);
    }
    boolean splits = strength == Strength.SNAPSHOT_ISOLATION;
    String cycle =
        Stream.of(
                splits ? "snapshots(kinds), spans" : "edges(kinds)",
                order.equals("realtime")
                    ? splits ? "ends(1), begins, time" : "ends(0), begins, time"
                    : "")
            .filter(it -> !it.isEmpty())
            .collect(Collectors.joining(", "));
    return suite
        .replace("$LEVEL", name)
        .replace("$FORBIDDEN", inToml(forbidden))
        .replace("$KINDS", inToml(edges))
        .replace(
            "$ENTRIES",
            Integer.toString(1 + calls.stream().mapToInt(ClientCall::ended).max().orElse(0)))
        .replace("$GRAPH", cycle)
        .replace("$NAMES", names(calls.size() <= MOST_FOR_G_SINGLE));
  }

  /** An expression for the name of the simplest cycle, given that a forbidden one exists. */
  private String names(boolean tellsSingle) {
    List<String> tests = new ArrayList<>(tests("", "", tellsSingle));
    if (isAtLeast(Strength.SNAPSHOT_ISOLATION) && !order.isEmpty()) {
      tests.add(1, "\"cyclic-versions\" if cycle(edges([\"ww\", \"later\"]))");
    }
    if (!order.isEmpty()) {
      tests.addAll(
          tests(
              "-" + order,
              order.equals("process") ? ", sessions(#)" : ", ends(#), begins, time",
              tellsSingle));
    }
    tests.add(tests.removeLast().replaceFirst(" if cycle.*", ""));
    return String.join("\n           else ", tests);
  }

  private List<String> tests(String suffix, String more, boolean tellsSingle) {
    String whole = more.replace('#', '0');
    String nonadjacent = "\"G-nonadjacent-item%s\"".formatted(suffix);
    String single =
        "(\"G-single-item%s\" if any(reaches(w.txn, w.source, edges(orders)%s) for w in events if label(w) == \"rw\") else %s)"
            .formatted(suffix, whole, nonadjacent);
    List<String> tests =
        List.of(
            "\"G0%s\" if cycle(edges([\"ww\"])%s)".formatted(suffix, whole),
            "\"G1c%s\" if cycle(edges([\"ww\", \"wr\"])%s)".formatted(suffix, whole),
            "%s if cycle(snapshots(items), spans%s)"
                .formatted(tellsSingle ? single : nonadjacent, more.replace('#', '1')),
            "\"G2-item%s\" if cycle(edges(items)%s)".formatted(suffix, whole));
    return tests.subList(0, strength.ordinal() + 1);
  }

  private static String inToml(List<String> words) {
    return words.stream().collect(Collectors.joining("\", \"", "[\"", "\"]"));
  }
}

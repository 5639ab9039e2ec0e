package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * A multi-version database with optimistic transactions. The truth has no graph: it searches for an
 * order of the commits that explains each read (Crooks, Pu, Alvisi and Clement 2017).
 */
final class IsolationSimulator {
  enum DatabaseBug {
    NONE,
    VALIDATES_ONLY_WRITES,
    VALIDATES_NOTHING,
    READS_OLD_SNAPSHOT,
    READS_UNCOMMITTED,
    RESTARTS_EMPTY,
    REUSES_ID,
    LOGS_NO_BEGIN
  }

  private enum Numbering {
    DENSE,
    SKIPPING,
    ONE_REVISION,
    TIMESTAMPS
  }

  private enum IsolationLevel {
    READ_COMMITTED,
    SNAPSHOT_ISOLATION,
    SERIALIZABILITY,
    STRICT_SERIALIZABILITY
  }

  private record Committed(
      Step begin, Step commit, Map<String, Long> read, Map<String, Long> wrote) {}

  private final Simulation simulation;
  private final DatabaseBug bug;
  private final Numbering numbering;
  private final List<String> keys;
  private final int reads;
  private final int writes;
  private final List<Map<String, Long>> states = new ArrayList<>(List.of(Map.of()));
  private final Map<String, Long> issued = new HashMap<>();
  private final List<Committed> committed = new ArrayList<>();
  private long revision;
  private int begun;
  private String lastId;
  private boolean misLogged;

  IsolationSimulator(Simulation simulation, DatabaseBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    numbering = simulation.oneOf(List.of(Numbering.values()));
    keys = simulation.someOf(simulation.chance(50) ? List.of("x", "y", "z") : List.of("1", "2"));
    reads = simulation.oneOf(List.of(0, 70, 70, 100));
    writes = simulation.oneOf(List.of(0, 40, 40, 80));
  }

  List<Truth> play() {
    for (String client : simulation.someOf(List.of("c1", "c2", "c3"))) {
      simulation.init(client, "read", fields(), "wrote", fields());
      simulation.later(() -> begin(simulation.step(client), simulation.below(3)));
    }
    if (bug == DatabaseBug.RESTARTS_EMPTY) {
      simulation.after(
          3,
          () -> {
            states.add(Map.of());
            issued.clear();
          });
    }
    simulation.settle();
    // A run in which nothing begins after a commit rightly earns a warning.
    simulation.step(committed.getFirst().commit.process).label("begin").set("txn", "last");
    List<Truth> truths = new ArrayList<>();
    for (IsolationLevel level : IsolationLevel.values()) {
      boolean broken = misLogged || !explains(committed, List.of(Map.of()), level);
      truths.add(Truth.of(broken, "only_*", level.name().toLowerCase(Locale.ROOT)));
      if (level == IsolationLevel.SERIALIZABILITY
          && !misLogged
          && committed.stream().anyMatch(it -> !it.read.isEmpty() && !it.wrote.isEmpty())) {
        truths.add(Truth.of(broken, "cookbook/serializability", "cookbook/version_*"));
      }
    }
    return truths;
  }

  private void begin(Step begin, int more) {
    boolean reuses = lastId != null && strikes(DatabaseBug.REUSES_ID);
    boolean unlabelled = lastId != null && strikes(DatabaseBug.LOGS_NO_BEGIN);
    misLogged |= reuses;
    String id = reuses ? lastId : "t" + ++begun;
    begin.label(unlabelled ? "start" : "begin").set("txn", id, "read", null, "wrote", null);
    Map<String, Long> snapshot =
        strikes(DatabaseBug.READS_OLD_SNAPSHOT) ? simulation.oneOf(states) : states.getLast();
    Map<String, Long> read = new TreeMap<>();
    keys.stream()
        .filter(_ -> simulation.chance(reads))
        .forEach(key -> read.put(key, version(snapshot, key)));
    List<String> written = keys.stream().filter(_ -> simulation.chance(writes)).toList();
    if (read.isEmpty() && written.isEmpty()) {
      read.put(keys.getFirst(), version(snapshot, keys.getFirst()));
    }
    Map<String, Long> wrote = new TreeMap<>();
    if (bug == DatabaseBug.READS_UNCOMMITTED) {
      written.forEach(key -> wrote.put(key, issue(key)));
    }
    simulation.later(
        () -> {
          Step end = simulation.step(begin.process);
          if (bug == DatabaseBug.READS_UNCOMMITTED) {
            read.replaceAll((key, _) -> version(issued, key));
          }
          if (!isValid(snapshot, List.copyOf(read.keySet()), written)
              || lastId != null && simulation.chance(15)) {
            end.label(simulation.chance(50) ? "abort" : "crash").set("txn", "");
          } else {
            written.forEach(key -> wrote.computeIfAbsent(key, this::issue));
            states.add(applied(states.getLast(), wrote));
            end.label("commit").set("read", new TreeMap<>(read), "wrote", wrote);
            // Reading its own write says nothing of the others.
            read.entrySet().removeAll(wrote.entrySet());
            committed.add(new Committed(begin, end, read, wrote));
            misLogged |= unlabelled;
            lastId = id;
          }
          end.send("c1", fields(), simulation.chance(50), _ -> {});
          if (more > 0) {
            simulation.later(() -> begin(simulation.step(begin.process), more - 1));
          }
        });
  }

  private boolean isValid(Map<String, Long> snapshot, List<String> read, List<String> written) {
    List<String> validated =
        switch (bug) {
          case VALIDATES_ONLY_WRITES -> written;
          case VALIDATES_NOTHING, READS_UNCOMMITTED -> List.of();
          default -> written.isEmpty() ? List.of() : read;
        };
    return validated.stream()
        .allMatch(key -> version(snapshot, key) == version(states.getLast(), key));
  }

  private long issue(String key) {
    revision++;
    long version =
        switch (numbering) {
          case DENSE -> version(issued, key) + 1;
          case SKIPPING -> version(issued, key) + 1 + simulation.below(2);
          case ONE_REVISION -> revision;
          case TIMESTAMPS -> 1_790_000_000_000_000_000L + 1_000 * revision;
        };
    issued.put(key, version);
    return version;
  }

  private boolean strikes(DatabaseBug which) {
    return bug == which && simulation.chance(60);
  }

  /** Whether the rest can commit in some order, after the database has been in these states. */
  private static boolean explains(
      List<Committed> left, List<Map<String, Long>> past, IsolationLevel level) {
    return left.isEmpty()
        || left.stream()
            .anyMatch(
                next -> {
                  List<Map<String, Long>> longer = new ArrayList<>(past);
                  longer.add(applied(past.getLast(), next.wrote));
                  return mayCommit(next, past, level)
                      && (level != IsolationLevel.STRICT_SERIALIZABILITY
                          || left.stream().noneMatch(it -> it.commit.happenedBefore(next.begin)))
                      && explains(
                          left.stream().filter(it -> !it.equals(next)).toList(), longer, level);
                });
  }

  private static boolean mayCommit(
      Committed next, List<Map<String, Long>> past, IsolationLevel level) {
    Map<String, Long> last = past.getLast();
    return next.wrote.keySet().stream().allMatch(key -> next.wrote.get(key) > version(last, key))
        && switch (level) {
          case READ_COMMITTED ->
              next.read.keySet().stream()
                  .allMatch(
                      key ->
                          past.stream()
                              .anyMatch(state -> version(state, key) == next.read.get(key)));
          case SNAPSHOT_ISOLATION ->
              past.stream()
                  .anyMatch(
                      state ->
                          shows(state, next.read)
                              && next.wrote.keySet().stream()
                                  .allMatch(key -> version(state, key) == version(last, key)));
          default -> shows(last, next.read);
        };
  }

  private static boolean shows(Map<String, Long> state, Map<String, Long> read) {
    return read.keySet().stream().allMatch(key -> version(state, key) == read.get(key));
  }

  private static Map<String, Long> applied(Map<String, Long> state, Map<String, Long> wrote) {
    Map<String, Long> next = new HashMap<>(state);
    next.putAll(wrote);
    return next;
  }

  private static long version(Map<String, Long> state, String key) {
    return state.getOrDefault(key, 0L);
  }
}

package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import io.cutcheck.query.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * A multi-version database with optimistic transactions, whose commits may time out. The truth has
 * no graph: it searches for an order of the commits that explains each read (Crooks, Pu, Alvisi and
 * Clement 2017).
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
    LOGS_NO_BEGIN,
    READS_LATEST_AGAIN,
    /** Validates only writes, and is not logged. A monitor that answers heartbeats is. */
    HIDES_BEHIND_HEARTBEATS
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

  private record Read(String key, long version) {}

  /** One try of a transaction. Its commit is null if the client never learns the outcome. */
  private static final class Attempt {
    private Step begin;
    private Step commit;
    private String id;
    private boolean unlabelled;
    private int more;
    private Map<String, Long> snapshot;
    private List<String> written;
    private final List<Read> reads = new ArrayList<>();
    private final Map<String, Long> wrote = new TreeMap<>();

    /** Reading its own write says nothing of the others. */
    List<Read> foreignReads() {
      return reads.stream().filter(it -> !hasWritten(it)).toList();
    }

    boolean hasWritten(Read read) {
      return Long.valueOf(read.version).equals(wrote.get(read.key));
    }
  }

  private static final List<String> CLIENTS = List.of("c1", "c2", "c3");

  private final Simulation simulation;
  private final DatabaseBug bug;
  private final Numbering numbering;
  private final List<String> keys;
  private final int reads;
  private final int writes;
  private final List<Map<String, Long>> states = new ArrayList<>(List.of(Map.of()));
  private final Map<String, Long> issued = new HashMap<>();
  private final boolean logsDatabase;
  private final boolean logsEachRead;
  private final int timeouts;
  private final List<Attempt> committed = new ArrayList<>();
  private final List<Attempt> inDoubt = new ArrayList<>();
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
    logsDatabase = !beats() && simulation.chance(50);
    logsEachRead =
        bug == DatabaseBug.READS_LATEST_AGAIN
            || bug != DatabaseBug.READS_UNCOMMITTED && simulation.chance(30);
    timeouts = bug == DatabaseBug.REUSES_ID ? 0 : simulation.oneOf(List.of(0, 30));
  }

  List<Truth> play() {
    for (String client : beats() ? CLIENTS : simulation.someOf(CLIENTS)) {
      simulation.init(client, "read", fields(), "wrote", fields());
      simulation.after(
          beats() && client.equals("c1") ? 12 : 0,
          () -> begin(simulation.step(client), beats() ? 0 : simulation.below(3)));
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
    return truths();
  }

  private List<Truth> truths() {
    List<Attempt> landed = inDoubt.stream().filter(this::isSeen).toList();
    List<Map.Entry<String, Long>> claims =
        landed.stream().flatMap(it -> it.wrote.entrySet().stream()).toList();
    if (Set.copyOf(claims).size() < claims.size()) {
      return List.of(Truth.refusedBy("only_distinct_claims"));
    }
    misLogged |= landed.stream().anyMatch(it -> it.unlabelled);
    List<Attempt> all = Lists.concat(committed, landed);
    List<Truth> truths = new ArrayList<>();
    for (IsolationLevel level : IsolationLevel.values()) {
      boolean broken = misLogged || !explains(all, List.of(Map.of()), level, Step::happenedBefore);
      truths.add(Truth.of(broken, "only_*", level.name().toLowerCase(Locale.ROOT)));
      if (level == IsolationLevel.SERIALIZABILITY
          && !misLogged
          && inDoubt.isEmpty()
          && !logsEachRead
          && committed.stream()
              .anyMatch(it -> !it.foreignReads().isEmpty() && !it.wrote.isEmpty())) {
        truths.add(Truth.of(broken, "cookbook/serializability", "cookbook/version_*"));
      }
    }
    boolean thisTime =
        misLogged
            || !explains(
                all,
                List.of(Map.of()),
                IsolationLevel.STRICT_SERIALIZABILITY,
                (one, other) -> one.time < other.time);
    truths.add(Truth.of(thisTime, "only_*", "timed/strict_*"));
    if (thisTime) {
      truths.add(Truth.of(true, "only_*", "strict_*"));
    } else if (logsDatabase && bug == DatabaseBug.NONE) {
      truths.add(Truth.of(false, "strict_clients_are_ordered"));
    }
    return truths;
  }

  /** Whether another transaction has read a version that no commit explains, and this one does. */
  private boolean isSeen(Attempt attempt) {
    return Lists.concat(committed, inDoubt).stream()
        .flatMap(it -> it.foreignReads().stream())
        .anyMatch(
            read ->
                attempt.hasWritten(read)
                    && committed.stream().noneMatch(it -> it.hasWritten(read)));
  }

  private void begin(Step begin, int more) {
    Attempt attempt = new Attempt();
    boolean reuses = lastId != null && strikes(DatabaseBug.REUSES_ID);
    misLogged |= reuses;
    attempt.begin = begin;
    attempt.more = more;
    attempt.unlabelled = lastId != null && strikes(DatabaseBug.LOGS_NO_BEGIN);
    attempt.id = reuses ? lastId : "t" + ++begun;
    begin
        .label(attempt.unlabelled ? "start" : "begin")
        .set("txn", attempt.id, "read", null, "wrote", null);
    ask(begin, () -> read(attempt), answer -> decide(answer, attempt));
  }

  private void read(Attempt attempt) {
    attempt.snapshot =
        strikes(DatabaseBug.READS_OLD_SNAPSHOT) ? simulation.oneOf(states) : states.getLast();
    if (beats()) {
      // A chain: each client reads what the next one writes.
      int at = CLIENTS.indexOf(attempt.begin.process);
      attempt.reads.add(new Read("k" + (at + 1), version(attempt.snapshot, "k" + (at + 1))));
      attempt.written = List.of("k" + at);
      return;
    }
    keys.stream()
        .filter(_ -> simulation.chance(reads))
        .forEach(key -> attempt.reads.add(new Read(key, version(attempt.snapshot, key))));
    attempt.written = keys.stream().filter(_ -> simulation.chance(writes)).toList();
    if (attempt.reads.isEmpty() && attempt.written.isEmpty()) {
      attempt.reads.add(new Read(keys.getFirst(), version(attempt.snapshot, keys.getFirst())));
    }
    if (bug == DatabaseBug.READS_UNCOMMITTED) {
      attempt.written.forEach(key -> attempt.wrote.put(key, issue(key)));
    }
  }

  private void decide(Step step, Attempt attempt) {
    if (logsEachRead) {
      step.label("select").set("read", lastVersions(attempt));
    }
    if (lastId != null && simulation.chance(timeouts)) {
      // The client goes on, while its commit is still on the way. Its versions are filled in later.
      Step gaveUp = simulation.step(step.process).label("unknown");
      inDoubt.add(attempt);
      goOn(gaveUp, attempt);
      simulation.after(
          simulation.below(3),
          () -> {
            if (!commit(attempt)) {
              attempt.written.forEach(
                  key -> attempt.wrote.putIfAbsent(key, version(issued, key) + 1));
            }
            gaveUp.set("read", lastVersions(attempt), "wrote", attempt.wrote);
          });
      return;
    }
    ask(
        step,
        () -> {
          if (commit(attempt)) {
            committed.add(attempt);
          }
        },
        end -> {
          if (committed.contains(attempt)) {
            attempt.commit =
                end.label("commit").set("read", lastVersions(attempt), "wrote", attempt.wrote);
            misLogged |= attempt.unlabelled;
            lastId = attempt.id;
          } else {
            end.label(simulation.chance(50) ? "abort" : "crash").set("txn", "");
          }
          goOn(end, attempt);
        });
  }

  private boolean commit(Attempt attempt) {
    List<String> read = attempt.reads.stream().map(Read::key).toList();
    if (bug == DatabaseBug.READS_UNCOMMITTED) {
      attempt.reads.replaceAll(it -> new Read(it.key, version(issued, it.key)));
    } else if (bug == DatabaseBug.READS_LATEST_AGAIN) {
      read.forEach(key -> attempt.reads.add(new Read(key, version(states.getLast(), key))));
    }
    if (!isValid(attempt.snapshot, read, attempt.written)
        || lastId != null && simulation.chance(15)) {
      return false;
    }
    attempt.written.forEach(key -> attempt.wrote.computeIfAbsent(key, this::issue));
    states.add(applied(states.getLast(), attempt.wrote));
    if (logsEachRead && bug != DatabaseBug.READS_LATEST_AGAIN) {
      attempt.wrote.forEach((key, version) -> attempt.reads.add(new Read(key, version)));
    }
    return true;
  }

  private void goOn(Step end, Attempt attempt) {
    end.send("c1", fields(), simulation.chance(50), _ -> {});
    if (attempt.more > 0) {
      simulation.later(() -> begin(simulation.step(end.process), attempt.more - 1));
    }
  }

  /** Has the database do something, and goes on at the client's next step. */
  private void ask(Step step, Runnable action, Consumer<Step> then) {
    if (logsDatabase) {
      step.send(
          "db",
          fields(),
          false,
          served -> {
            action.run();
            served.send(step.process, fields(), false, then);
          });
    } else if (beats()) {
      // The middle of the chain takes longest.
      simulation.after(
          step.process.equals("c2") && step.time > 3 ? 20 : 0,
          () -> {
            action.run();
            simulation
                .step(step.process)
                .send(
                    "monitor",
                    fields(),
                    false,
                    heard -> heard.send(step.process, fields(), false, then));
          });
    } else {
      simulation.later(
          () -> {
            action.run();
            simulation.later(() -> then.accept(simulation.step(step.process)));
          });
    }
  }

  private static Map<String, Long> lastVersions(Attempt attempt) {
    Map<String, Long> versions = new TreeMap<>();
    attempt.reads.forEach(it -> versions.put(it.key, it.version));
    return versions;
  }

  private boolean isValid(Map<String, Long> snapshot, List<String> read, List<String> written) {
    List<String> validated =
        switch (bug) {
          case VALIDATES_ONLY_WRITES, HIDES_BEHIND_HEARTBEATS -> written;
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

  private boolean beats() {
    return bug == DatabaseBug.HIDES_BEHIND_HEARTBEATS;
  }

  private boolean strikes(DatabaseBug which) {
    return bug == which && simulation.chance(60);
  }

  /** Whether the rest can commit in some order, after the database has been in these states. */
  private static boolean explains(
      List<Attempt> left,
      List<Map<String, Long>> past,
      IsolationLevel level,
      BiPredicate<Step, Step> order) {
    return left.isEmpty()
        || left.stream()
            .anyMatch(
                next -> {
                  List<Map<String, Long>> longer = new ArrayList<>(past);
                  longer.add(applied(past.getLast(), next.wrote));
                  return mayCommit(next, past, level)
                      && (level != IsolationLevel.STRICT_SERIALIZABILITY
                          || left.stream()
                              .noneMatch(
                                  it -> it.commit != null && order.test(it.commit, next.begin)))
                      && explains(
                          left.stream().filter(it -> !it.equals(next)).toList(),
                          longer,
                          level,
                          order);
                });
  }

  private static boolean mayCommit(
      Attempt next, List<Map<String, Long>> past, IsolationLevel level) {
    Map<String, Long> last = past.getLast();
    return next.wrote.keySet().stream().allMatch(key -> next.wrote.get(key) > version(last, key))
        && switch (level) {
          case READ_COMMITTED ->
              next.foreignReads().stream()
                  .allMatch(read -> past.stream().anyMatch(state -> shows(state, List.of(read))));
          case SNAPSHOT_ISOLATION ->
              past.stream()
                  .anyMatch(
                      state ->
                          shows(state, next.foreignReads())
                              && next.wrote.keySet().stream()
                                  .allMatch(key -> version(state, key) == version(last, key)));
          default -> shows(last, next.foreignReads());
        };
  }

  private static boolean shows(Map<String, Long> state, List<Read> reads) {
    return reads.stream().allMatch(it -> version(state, it.key) == it.version);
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

package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.jepsen.KeyVersions.Touch;
import java.util.Map;
import java.util.Optional;

/**
 * Logs what is inferred of the transactions: their dependencies, and the anomalies that are no
 * cycle.
 */
final class Inferences {
  private final RunFolder run;
  private final IsolationLevel level;
  private Optional<DependencyGraph> graph = Optional.empty();

  Inferences(RunFolder run, IsolationLevel level) {
    this.run = run;
    this.level = level;
  }

  /** The edges from now on also go into this. */
  void copyTo(DependencyGraph copy) {
    graph = Optional.of(copy);
  }

  /** Notes that its write was read. That shows a commit, unless the level allows dirty reads. */
  void wasRead(Transaction writer) {
    writer.tookEffect |= level.isAtLeast(IsolationLevel.Strength.READ_COMMITTED);
  }

  /** A transaction depends only on others that took effect. */
  void edge(String kind, Transaction from, Transaction to) {
    if (!from.equals(to) && from.tookEffect && to.tookEffect) {
      graph.ifPresent(it -> it.add(kind, from, to));
      run.log("dependencies")
          .add(
              EventLog.UNTIMED,
              kind,
              null,
              "source",
              (long) from.call.ended(),
              "txn",
              (long) to.call.ended());
    }
  }

  void anomaly(String name, Transaction at, KeyVersions key, String what) {
    run.log("anomalies")
        .add(
            EventLog.UNTIMED,
            "anomaly",
            null,
            "anomaly",
            name,
            "txn",
            (long) at.call.ended(),
            "about",
            "%s, key %s: %s".formatted(at, EdnValues.excerpt(key.key), what));
  }

  /**
   * Judges where a value that a read has found comes from.
   *
   * @param isLast whether it is the version that was read, and not only a part of it
   * @return its write, or null
   */
  Touch writeOf(Object value, Touch read, boolean isLast, KeyVersions key) {
    Touch write = key.writes.get(value);
    if (write == null) {
      anomaly(
          "garbage-read",
          read.by,
          key,
          "it reads %s, which nobody writes".formatted(EdnValues.excerpt(value)));
    } else if (write.by.hasFailed()) {
      anomaly(
          "G1a",
          read.by,
          key,
          "it reads %s, of the failed %s".formatted(EdnValues.excerpt(value), write.by));
    } else if (write.by.equals(read.by) && !read.follows(write)) {
      anomaly(
          "future-read",
          read.by,
          key,
          "it reads %s before it writes that".formatted(EdnValues.excerpt(value)));
    } else if (isLast && write.isIntermediate && !write.by.equals(read.by)) {
      anomaly(
          "G1b",
          read.by,
          key,
          "it reads %s, which is not the last write of %s"
              .formatted(EdnValues.excerpt(value), write.by));
    }
    return write;
  }

  /**
   * Notes a write that is its transaction's first of the key, and follows a read.
   *
   * @param updaters by the version that they read, the transactions that did so
   */
  void update(Touch write, Object version, Map<Object, Transaction> updaters, KeyVersions key) {
    if (updaters.putIfAbsent(version, write.by) instanceof Transaction other) {
      anomaly(
          "lost-update",
          write.by,
          key,
          "it and %s both read one version, and both write".formatted(other));
    }
  }
}

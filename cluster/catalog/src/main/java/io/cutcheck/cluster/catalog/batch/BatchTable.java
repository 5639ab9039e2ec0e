package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The batches, and the version that each bare suite name has in each. */
public final class BatchTable {
  /** The member that stands for the runs that did not pass, and expired under 2.1. */
  public static final String EXPIRED_RUNS = "expired+runs";

  /**
   * The first version of a suite that a batch was asked.
   *
   * @param altered whether it counts only until the batch is asked one that is not
   */
  public record Binding(String version, boolean altered) {}

  /** By name. */
  public static final Table<BatchRow> BATCHES = new Table<>("batch", BatchRow.class);

  /** Names by id, which is the order of their creation. */
  public static final Table<String> BY_ID = new Table<>("batch-id", String.class);

  /** By the batch's id and the bare name. */
  public static final Table<Binding> BINDINGS = new Table<>("binding", Binding.class);

  /** The names of those that store no run and have no order, by clock and id. */
  private static final Table<String> EMPTY = new Table<>("batch-age", String.class);

  /**
   * The versions that a batch was asked though all its runs had expired, or some were not the
   * caller's, by its id and themselves. Perhaps no result tells of those.
   */
  private static final Table<String> UNANSWERED = new Table<>("unanswered", String.class);

  private BatchTable() {}

  /**
   * For a call that adds something to a batch that there is. It must not reach a later batch of the
   * name that it meant, and no deletion from before it may begin any more.
   */
  public static BatchRow touch(Transaction tx, Call call, BatchRow batch) {
    call.set(tx, Tombstones.at(tx, BATCHES.key(batch.name())), true, "the batch " + batch.name());
    return stamp(tx, batch);
  }

  /** Readers see no change. */
  private static BatchRow stamp(Transaction tx, BatchRow batch) {
    BatchRow stamped = batch.sent(tx.position(), batch.clock());
    BATCHES.put(tx, stamped, batch.name());
    return stamped;
  }

  /**
   * For a call that names no batch, on a run that is in these. The run goes with the last of them,
   * so the call counts as sent to each: no deletion from before it can begin any more. It must wait
   * if all are being deleted already.
   */
  public static void keepRun(Transaction tx, List<String> names) {
    List<BatchRow> staying =
        names.stream().map(name -> require(tx, name)).filter(it -> !it.deleting()).toList();
    if (staying.isEmpty() && !names.isEmpty()) {
      throw Refusal.busy("the run's batch " + names.getFirst() + " is being deleted");
    }
    staying.forEach(batch -> stamp(tx, batch));
  }

  public static BatchRow put(Transaction tx, BatchRow row) {
    BatchRow old = BATCHES.get(tx, row.name()).orElse(null);
    if (old == null) {
      BY_ID.put(tx, row.name(), row.id());
    } else if (isEmpty(old)) {
      EMPTY.delete(tx, old.clock(), old.id());
    }
    BatchRow batch = row.changedAt(tx.position());
    BATCHES.put(tx, batch, batch.name());
    if (isEmpty(batch)) {
      EMPTY.put(tx, batch.name(), batch.clock(), batch.id());
    }
    return batch;
  }

  /** Removes its row and its indexes. */
  public static void deleteRow(Transaction tx, BatchRow batch) {
    long id = batch.id();
    BY_ID.delete(tx, id);
    BATCHES.delete(tx, batch.name());
    EMPTY.delete(tx, batch.clock(), id);
    BINDINGS.scan(tx, id).toList().forEach(entry -> tx.write(entry.key(), null));
    UNANSWERED.scan(tx, id).toList().forEach(entry -> tx.write(entry.key(), null));

    CostTable.remove(tx, id);
  }

  /**
   * The keys of those that store no run, and were last sent anything before that reading of the
   * clock.
   */
  public static Stream<Key> expired(Rows rows, long cutoff) {
    return EMPTY.between(rows, EMPTY.key(), EMPTY.key(cutoff)).map(it -> BATCHES.key(it.value()));
  }

  /**
   * The version that a call means which asks for a check.
   *
   * @param batch null if it names none
   */
  public static Optional<SuiteRow> suiteToAsk(Rows rows, String batch, String name) {
    Optional<Binding> bound =
        Optional.ofNullable(batch)
            .flatMap(it -> BATCHES.get(rows, it))
            .flatMap(it -> BINDINGS.get(rows, it.id(), name));
    Function<Binding, Optional<SuiteRow>> version = it -> SuiteTable.resolve(rows, it.version);
    return bound
        .filter(it -> !it.altered)
        .flatMap(version)
        .or(() -> SuiteTable.resolve(rows, name))
        .or(() -> bound.flatMap(version));
  }

  /** The exact name of the version that a reader of the batch means. Empty if none is bound. */
  public static Optional<String> suiteToRead(Rows rows, BatchRow batch, String name) {
    return SuiteVersion.parse(name).isPresent()
        ? Optional.of(name)
        : BINDINGS.get(rows, batch.id(), name).map(Binding::version);
  }

  public static void bind(Transaction tx, String name, SuiteRow suite, boolean altered) {
    BatchRow batch = require(tx, name);
    if (batch.deleted()) {
      return;
    }
    String bare = SuiteVersion.bareName(suite.version());
    if (BINDINGS.get(tx, batch.id(), bare).map(old -> old.altered && !altered).orElse(true)) {
      BINDINGS.put(tx, new Binding(suite.version(), altered), batch.id(), bare);
      put(tx, batch);
    }
    if (batch.counts().stored() == 0 && batch.counts().expired() > 0) {
      leaveUnanswered(tx, name, suite.version());
    }
  }

  /** The batch was asked that version, though a member was not. */
  public static void leaveUnanswered(Transaction tx, String name, String version) {
    BatchRow batch = require(tx, name);
    if (!batch.deleted()) {
      UNANSWERED.put(tx, version, batch.id(), version);
      put(tx, batch);
    }
  }

  /** Those that the batch was asked. */
  public static Stream<String> versions(Rows rows, long id) {
    return Stream.concat(ResultTable.versions(rows, id).stream(), UNANSWERED.values(rows, id))
        .distinct();
  }

  public static BatchRow require(Rows rows, String name) {
    return BATCHES.get(rows, name).orElseThrow();
  }

  private static boolean isEmpty(BatchRow batch) {
    return batch.counts().listed() == 0 && batch.order() == 0;
  }
}

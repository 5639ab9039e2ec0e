package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.keeper.InitialRows.Target;
import io.cutcheck.cluster.migration.OldRecords.Run;
import io.cutcheck.cluster.migration.OldTree.Znode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Streams the old tree into rows. Only what it knows of each batch as a whole stays in memory. */
final class TreeImport {
  private static final int TRANSACTION_BYTES = 4 << 20;

  /**
   * A run, with all that the tree has on it.
   *
   * @param changed the transaction that last wrote its record
   * @param joined for each of its batches, in their order, the transaction that put it there
   */
  private record Read(RunImport run, long changed, Map<String, Long> joined) {}

  private final OldCatalog catalog;
  private final OldTree tree;
  private final Target target;
  private final OldSuites suites;
  private final Map<String, BatchImport> batches = new LinkedHashMap<>();

  /** By the present flags, no run has expired whose clock is later. */
  private final long cutoff;

  /**
   * Runs expire in the order of their last uploads. So none that was uploaded after this
   * transaction has, since an earlier one is still there, with no pin or job to keep it.
   */
  private long noExpiryAfter = Long.MAX_VALUE;

  TreeImport(OldCatalog catalog, Duration retention, Target target) {
    cutoff = catalog.clock() - retention.toMillis();
    this.catalog = catalog;
    this.tree = catalog.tree();
    this.target = target;
    suites = new OldSuites(tree);
  }

  void run(String id) throws IOException, InterruptedException {
    var shared = new SharedImport(catalog);
    target.write(tx -> shared.addCluster(tx, id));
    write(shared.issues(), shared::addIssue);
    write(suitesInOrder(), (tx, suite) -> suites.add(tx, suite.name(), suite.as(String.class)));
    write(
        OldBatch.readAll(tree, suites).values().stream(),
        (tx, it) -> batches.put(it.name(), new BatchImport(tx, it, suites)));
    for (String shard : tree.paths("/runs").toList()) {
      write(
          OldTree.concurrently(tree.names(shard).stream(), this::read).flatMap(Optional::stream),
          this::add);
    }
    for (String shard : tree.paths("/runs").toList()) {
      write(tree.names(shard).stream(), this::giveChecksToBatches);
    }
    for (BatchImport batch : batches.values()) {
      write(tree.children(OldCatalog.rejectedPath(batch.old().name())), batch::add);
      target.write(batch::bind);
      String name = batch.old().name();
      if (catalog.mayHaveLostRuns(name, noExpiryAfter)) {
        target.write(tx -> BatchTable.BATCHES.get(tx, name).ifPresent(row -> Doubt.raise(tx, row)));
      }
    }
  }

  /** Their texts may be too large to hold together, so each is read twice. */
  private Stream<Znode> suitesInOrder() {
    return tree.children("/suites")
        .map(suite -> Map.entry(suite.stat().getCzxid(), suite.path()))
        .sorted(Map.Entry.comparingByKey())
        .flatMap(suite -> tree.read(suite.getValue()).stream());
  }

  private Optional<Read> read(String name) {
    return catalog.run(name).map(run -> read(name, run));
  }

  private Read read(String name, Run run) {
    var joined = new LinkedHashMap<String, Long>();
    for (String batch : run.batches()) {
      Znode member =
          catalog
              .member(batch, name)
              .orElseThrow(
                  () -> UpgradeRefused.unsound("the batch " + batch + " lacks its run " + name));
      joined.put(batch, member.stat().getCzxid());
    }
    String path = OldCatalog.runPath(name);
    long changed = tree.read(path).orElseThrow().stat().getMzxid();
    return new Read(
        new RunImport(name, run, tree.children(path).toList(), suites), changed, joined);
  }

  /** A batch's deletion spares a run that is pinned and in no other, or was written since. */
  private void add(Transaction tx, Read read) {
    var stays = new ArrayList<>(read.joined.keySet());
    boolean pinned = read.run.run().said().pinned();
    for (var joining : read.joined.entrySet()) {
      BatchImport batch = batches.get(joining.getKey());
      if (batch.old().deletes(joining.getValue()) && (stays.size() > 1 || !pinned)) {
        if (read.changed > batch.old().deletion().earliest()) {
          batch.leaveUnfinished(tx);
        } else {
          stays.remove(joining.getKey());
        }
      }
    }
    if (stays.isEmpty() && !read.joined.isEmpty()) {
      read.run.discard(tx);
      return;
    }
    RunRow row = read.run.write(tx, stays);
    if (!pinned
        && read.run.run().clock() > cutoff
        && CheckTable.of(tx, row.id()).noneMatch(CheckRow::hasJob)) {
      noExpiryAfter = Math.min(noExpiryAfter, read.changed);
    }
    stays.forEach(batch -> batches.get(batch).join(tx, row));
    for (Znode check : read.run.suiteChecks()) {
      askerOf(read, check.stat().getCzxid())
          .filter(stays::contains)
          .ifPresent(
              batch -> batches.get(batch).noteAsked(suites.version(check.name()).exactName()));
    }
  }

  /** The batch that the run had last joined at that time, or the only one that it was ever in. */
  private static Optional<String> askerOf(Read read, long asked) {
    boolean shared = read.joined.size() + read.run.run().said().leftBatches().size() > 1;
    return read.joined.entrySet().stream()
        .filter(joining -> !shared || joining.getValue() <= asked)
        .max(Comparator.comparingLong(Map.Entry::getValue))
        .map(Map.Entry::getKey);
  }

  private void giveChecksToBatches(Transaction tx, String name) {
    if (RunTable.RUNS.get(tx, name).orElse(null) instanceof RunRow run) {
      List<BatchImport> sharers = run.batches().stream().map(batches::get).toList();
      for (CheckRow check : CheckTable.of(tx, run.id()).filter(it -> it.id().isSuite()).toList()) {
        boolean bound =
            sharers.stream().anyMatch(it -> it.old().bindings().containsValue(check.id().name()));
        sharers.forEach(batch -> batch.follow(tx, check, bound));
      }
    }
  }

  private <T> void write(Stream<T> items, BiConsumer<Transaction, T> work)
      throws IOException, InterruptedException {
    for (Iterator<T> rest = items.iterator(); rest.hasNext(); ) {
      target.write(
          tx -> {
            while (rest.hasNext() && tx.bytes() < TRANSACTION_BYTES) {
              work.accept(tx, rest.next());
            }
          });
    }
  }
}

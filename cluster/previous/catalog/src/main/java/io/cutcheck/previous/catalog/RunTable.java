package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads, moves and deletes the records of runs. Other writes go through a {@link RunTransaction}.
 */
public final class RunTable {
  /**
   * How many records to hold at once. With all its tags one takes about 400 KB while it is read, so
   * these take at most a sixteenth of the heap.
   */
  public static final int READS_AT_ONCE =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16 / 400_000, 8, 200);

  private static final int DELETES_AT_ONCE = 1000;

  private final Znodes znodes;
  private final RunZnodes records;
  private final CheckTable checks;
  private final TombstoneTable tombstones;
  private final List<CatalogListener> listeners;

  RunTable(
      Znodes znodes,
      CheckTable checks,
      TombstoneTable tombstones,
      List<CatalogListener> listeners) {
    this.tombstones = tombstones;
    this.listeners = listeners;
    this.znodes = znodes;
    this.records = new RunZnodes(znodes);
    this.checks = checks;
  }

  public RunEntry read(String name) throws Unavailable {
    return readAll(List.of(name)).getFirst();
  }

  /** False if the run has been deleted since it was read, even if another has its name now. */
  public boolean isStill(RunEntry run) throws Unavailable {
    RunEntry now = read(run.name());
    return now.exists() && now.record().nonce() == run.record().nonce();
  }

  /**
   * Whether the catalog is known to be from before the run was recorded. Its shard would show that
   * transaction or a later one, whichever version had deleted the run. The caller has caught up.
   */
  boolean isFromBefore(RunManifest stored) throws Unavailable {
    return stored.created() != null
        && znodes
            .read(CatalogPaths.shardOf(stored.run()))
            .filter(shard -> shard.childrenChanged() < stored.created())
            .isPresent();
  }

  /** In the order given. All fences are read before any record. */
  public List<RunEntry> readAll(List<String> names) throws Unavailable {
    List<String> shards = names.stream().map(CatalogPaths::shardOf).distinct().toList();
    List<Optional<Znode>> found =
        znodes.readAll(
            Stream.concat(shards.stream(), names.stream().map(CatalogPaths::run)).toList());
    var fences = new HashMap<String, Integer>();
    for (int i = 0; i < shards.size(); i++) {
      Znode shard = found.get(i).orElseThrow(() -> new Unavailable("the catalog is not laid out"));
      fences.put(shards.get(i), shard.version());
    }
    var entries = new ArrayList<RunEntry>();
    for (int i = 0; i < names.size(); i++) {
      Optional<Znode> run = found.get(shards.size() + i);
      entries.add(
          new RunEntry(
              names.get(i),
              run.isPresent() ? records.decode(names.get(i), run.get()) : null,
              run.map(Znode::version).orElse(-1),
              fences.get(CatalogPaths.shardOf(names.get(i))),
              run.map(znode -> znode.children()).orElse(0),
              run.map(Znode::created).orElse(0L)));
    }
    return entries;
  }

  /** Reads any number of runs, in the order given, and holds only a few of them at a time. */
  public Scan scan(List<String> names) {
    return new Scan(names);
  }

  /** The runs of one {@link #scan}. */
  public final class Scan {
    private final Iterator<List<String>> parts;
    private Iterator<RunEntry> part = Collections.emptyIterator();

    private Scan(List<String> names) {
      parts = names.stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).iterator();
    }

    /** Null after the last. */
    public RunEntry next() throws Unavailable {
      if (!part.hasNext() && parts.hasNext()) {
        part = readAll(parts.next()).iterator();
      }
      return part.hasNext() ? part.next() : null;
    }
  }

  /** Every run's name, sorted. */
  public List<String> names() throws Unavailable {
    Set<String> doomed = doomed();
    return znodes.children(CatalogPaths.runShards()).stream()
        .filter(name -> !doomed.contains(name))
        .sorted()
        .toList();
  }

  public long count() throws Unavailable {
    return znodes.readAll(CatalogPaths.runShards()).stream()
            .flatMap(Optional::stream)
            .mapToLong(shard -> shard.children())
            .sum()
        - doomed().size();
  }

  private Set<String> doomed() throws Unavailable {
    return readAll(znodes.children(CatalogPaths.DOOMED)).stream()
        .filter(RunEntry::isDoomed)
        .map(RunEntry::name)
        .collect(Collectors.toSet());
  }

  /** Every file that the run's records name, the trace first. */
  public List<Blob> files(RunEntry run) throws Unavailable {
    Stream<Blob> rest =
        checks.of(run.name()).stream().flatMap(check -> Stream.ofNullable(check.record().file()));
    return Stream.concat(Stream.of(run.record().trace()), rest).distinct().toList();
  }

  /**
   * A run's {@link #files} at one moment.
   *
   * @param version read before the files; each file that is added in the run's shard changes it
   */
  public record Filing(int version, List<Blob> files) {}

  public Filing filing(RunEntry run) throws Unavailable {
    int version =
        znodes
            .read(CatalogPaths.filed(run.name()))
            .orElseThrow(() -> new Unavailable("the catalog is not laid out"))
            .version();
    return new Filing(version, files(run));
  }

  /**
   * Changes the run's replicas, if it is still as it was read and has no file but these. So a
   * report is either among the files that the new replicas were given, or is written to them.
   */
  public boolean move(RunEntry run, List<String> replicas, Set<Blob> given) throws Unavailable {
    Filing filing = filing(run);
    return given.containsAll(filing.files()) && move(run, replicas, filing);
  }

  /**
   * The same, if no file has been added since the filing was read. The new replicas must have been
   * given all its files after the run was read.
   */
  public boolean move(RunEntry run, List<String> replicas, Filing given) throws Unavailable {
    var operations = new ArrayList<>(records.write(run, run.record().withReplicas(replicas)));
    operations.add(znodes.expect(CatalogPaths.filed(run.name()), given.version()));
    operations.add(znodes.expect(CatalogPaths.shardOf(run.name()), run.fence()));
    boolean moved = znodes.commit(operations);
    if (moved) {
      listeners.forEach(listener -> listener.checksChanged(run.name()));
    }
    return moved;
  }

  /**
   * Fails every change that is under way on this run, and makes the reads that follow current. A
   * file that no record names after this can't come to be named without being confirmed anew.
   */
  public void raiseFence(String run) throws Unavailable {
    if (!znodes.commit(znodes.set(CatalogPaths.shardOf(run), null, -1))) {
      throw new Unavailable("the catalog is not laid out");
    }
  }

  /**
   * The same, but it spares the other runs of the shard if this one exists: every change of it
   * depends on its record's version.
   */
  public void raiseOwnFence(String run) throws Unavailable {
    String path = CatalogPaths.run(run);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      // Versions start again with a new run of this name, but the former's deletion shows here.
      RunEntry entry = read(run);
      if (!entry.exists()) {
        break;
      }
      Optional<Znode> record = znodes.read(path);
      if (record.filter(znode -> znode.version() == entry.version()).isPresent()
          && znodes.commit(
              List.of(
                  znodes.expect(CatalogPaths.shardOf(run), entry.fence()),
                  new ZnodeOp(ZnodeOp.Type.SET, path, record.get().data(), entry.version())))) {
        return;
      }
    }
    raiseFence(run);
  }

  /**
   * Removes the run with its checks, jobs and places in batches, if it is still as it was read.
   *
   * <p>One transaction decides that. If the checks are too many for it, it only <i>dooms</i> the
   * record: from then on there is no such run, and any node may clear away what is left.
   */
  public boolean delete(RunEntry run) throws Unavailable {
    return delete(run, List.of(tombstones.add(run, null)));
  }

  /** The same, because its time is up. */
  public boolean expire(RunEntry run) throws Unavailable {
    if (!run.record().batches().isEmpty()) {
      new ExpiredRuns(znodes, listeners).note(run, checks.of(run.name()));
    }
    return delete(run, List.of(tombstones.add(run, IndirectDeletion.of(run.record(), true))));
  }

  /**
   * The same, for a client who deletes its batch, and is answered after {@link
   * NoteArchive#awaitDeletionsOf}.
   *
   * @param lostCalls those on this run that only the store knows of
   */
  public boolean deleteForClient(RunEntry run, List<Long> lostCalls) throws Unavailable {
    return deleteAndOwe(run, lostCalls, IndirectDeletion.of(run.record(), false));
  }

  /** The same, for a client who has named the run, so that no pin keeps it. */
  boolean deleteByName(RunEntry run, List<Long> lostCalls) throws Unavailable {
    return deleteAndOwe(run, lostCalls, null);
  }

  /** The same, for a deletion that was {@linkplain TombstoneTable#recall recalled}. */
  boolean deleteAgain(RunEntry run) throws Unavailable {
    return delete(run, List.of());
  }

  private boolean deleteAndOwe(RunEntry run, List<Long> lostCalls, IndirectDeletion withBatch)
      throws Unavailable {
    return delete(
        run,
        List.of(
            tombstones.add(run, withBatch), NoteArchive.owe(znodes, run, lostCalls, withBatch)));
  }

  private boolean delete(RunEntry run, List<ZnodeOp> evidence) throws Unavailable {
    ProtocolLog.released(run.name());
    String shard = CatalogPaths.shardOf(run.name());
    List<CheckEntry> all = checks.of(run.name());
    boolean atOnce = all.size() <= DELETES_AT_ONCE;
    var operations = new ArrayList<>(unchanged(run));
    for (String batch : run.record().batches()) {
      operations.add(znodes.delete(CatalogPaths.member(batch, run.name()), -1));
    }
    if (atOnce) {
      operations.addAll(deletions(all));
      operations.addAll(records.delete(run));
    } else {
      operations.addAll(records.doom(run));
    }
    operations.addAll(evidence);
    // Versions start again with a new run of this name, so they can't tell the two apart.
    operations.add(znodes.set(shard, null, -1));
    boolean deleted = znodes.commit(operations);
    if (deleted && !atOnce) {
      clear(run.name());
    }
    return deleted;
  }

  /** Finishes the deletions whose nodes have failed. */
  public void clearDoomed() throws Unavailable {
    for (String name : znodes.children(CatalogPaths.DOOMED)) {
      clear(name);
    }
  }

  /** Clears away a doomed run's records. That undoes nothing, so no call's guard has a say. */
  void clear(String name) throws Unavailable {
    for (int failures = 0; failures < Catalog.ATTEMPTS; failures++) {
      Optional<Znode> listed = znodes.read(CatalogPaths.doomed(name));
      RunEntry run = read(name);
      if (run.isDoomed() ? clear(run) : listed.isEmpty() || unlist(run)) {
        return;
      }
    }
    throw Catalog.contended(name);
  }

  private boolean clear(RunEntry run) throws Unavailable {
    var all = new ArrayList<>(checks.of(run.name()));
    all.sort(Comparator.comparing(check -> check.record().finished()));
    for (List<CheckEntry> some :
        all.stream().gather(Gatherers.windowFixed(DELETES_AT_ONCE)).toList()) {
      var operations = new ArrayList<>(unchanged(run));
      operations.addAll(deletions(some));
      if (!znodes.tree().commit(operations)) {
        return false;
      }
    }
    var operations = new ArrayList<>(unchanged(run));
    operations.addAll(records.delete(run));
    operations.add(znodes.set(CatalogPaths.shardOf(run.name()), null, -1));
    return znodes.tree().commit(operations);
  }

  /** An older node, which knows no such list, has removed the record. */
  private boolean unlist(RunEntry run) throws Unavailable {
    return znodes
        .tree()
        .commit(
            List.of(
                znodes.expect(CatalogPaths.shardOf(run.name()), run.fence()),
                znodes.delete(CatalogPaths.doomed(run.name()), -1)));
  }

  private List<ZnodeOp> unchanged(RunEntry run) {
    return List.of(
        znodes.expect(CatalogPaths.shardOf(run.name()), run.fence()),
        znodes.expect(CatalogPaths.run(run.name()), run.version()));
  }

  private List<ZnodeOp> deletions(List<CheckEntry> some) throws Unavailable {
    var operations = new ArrayList<ZnodeOp>();
    var asked = new ArrayList<String>();
    for (CheckEntry check : some) {
      operations.add(znodes.delete(CatalogPaths.check(check.id()), check.version()));
      if (!check.record().finished()) {
        operations.add(znodes.delete(CatalogPaths.job(check.id(), check.record().claim()), -1));
      }
      if (check.record().question() != null) {
        asked.addAll(CatalogPaths.asked(check.id(), check.record().question()));
      }
    }
    // A query from before the index has no entry.
    List<Optional<Znode>> entries = znodes.readAll(asked);
    IntStream.range(0, asked.size())
        .filter(i -> entries.get(i).isPresent())
        .forEach(i -> operations.add(znodes.delete(asked.get(i), -1)));
    return operations;
  }
}

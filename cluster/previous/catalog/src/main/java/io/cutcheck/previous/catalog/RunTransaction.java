package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * One transaction on one run. It keeps the indexes (queues and batches) in step with the records,
 * and commits only if the run and its fence are still as they were read.
 */
public final class RunTransaction {
  private final Znodes znodes;
  private final RunTable runs;
  private final BatchTable batches;
  private final CheckTable checks;
  private final RunEntry run;
  private final List<ZnodeOp> operations = new ArrayList<>();
  private final Set<String> queuesUsed = new LinkedHashSet<>();
  private final Set<String> batchesUsed = new LinkedHashSet<>();

  private List<CatalogListener> listeners;
  private boolean putsRecord;
  private boolean changesChecks;

  RunTransaction(
      Znodes znodes,
      RunTable runs,
      BatchTable batches,
      CheckTable checks,
      RunEntry run,
      List<CatalogListener> listeners) {
    this.listeners = listeners;
    this.znodes = znodes;
    this.runs = runs;
    this.batches = batches;
    this.checks = checks;
    this.run = run;
    operations.add(znodes.expect(CatalogPaths.shardOf(run.name()), run.fence()));
    if (run.exists()) {
      operations.add(znodes.expect(CatalogPaths.run(run.name()), run.version()));
    }
  }

  /** Creates the run, or replaces its record. It joins and leaves batches as the record says. */
  public RunTransaction put(RunRecord record) throws Unavailable {
    return put(record, null, null);
  }

  /** The same for an upload, which asks the suite for the batch unless one of them is null. */
  public RunTransaction put(RunRecord record, String batch, String suite) throws Unavailable {
    if (!run.exists() || !CheckTiming.isShared(record)) {
      return join(record, _ -> null);
    }
    if (!CheckTiming.isShared(run.record()) && !run.record().batches().isEmpty()) {
      // Nothing will show later that no other batch has asked these.
      own(run.record().batches().getFirst(), new TreeSet<>(checks.suitesOf(run.name())));
    }
    if (batch == null || suite == null) {
      return join(record, _ -> null);
    }
    askedBy(batch, suite);
    List<String> words = Joining.owning(Joining.NONE.words(), List.of(suite));
    return join(record, it -> it.equals(batch) ? CatalogJson.MAPPER.valueToTree(words) : null);
  }

  /** Notes that a batch has asked the suite of the run by name, if the run is in it. */
  public RunTransaction askedBy(String batch, String suite) throws Unavailable {
    if (own(batch, List.of(suite))) {
      // The batch's counts change, and only a child that comes or goes moves its membersVersion.
      operations.addAll(znodes.expectNone(CatalogPaths.rejected(batch) + "/+"));
      changesChecks = true;
    }
    return this;
  }

  /** Whether the run has an entry in the batch, and that changes. */
  private boolean own(String batch, Collection<String> suites) throws Unavailable {
    String path = CatalogPaths.member(batch, run.name());
    Znode entry = znodes.read(path).orElse(null);
    if (entry == null) {
      return false;
    }
    List<String> known = Joining.of(entry).words();
    List<String> words = Joining.owning(known, suites);
    return !words.equals(known) && operations.add(znodes.set(path, words, entry.version()));
  }

  /**
   * The same in a rebuild, with the {@linkplain RunManifest#askedBefore order} that was lost. Its
   * entries in batches {@linkplain Joining#isRestored differ} from those of runs that join only
   * now.
   */
  RunTransaction put(RunRecord record, Map<String, List<String>> askedBefore) throws Unavailable {
    return join(record, batch -> CatalogJson.MAPPER.valueToTree(askedBefore.get(batch)));
  }

  private RunTransaction join(RunRecord record, Function<String, JsonNode> entry)
      throws Unavailable {
    putsRecord = true;
    if (run.isDoomed()) {
      runs.clear(run.name()); // That raises the fence, so it is the next attempt that succeeds.
    }
    if (!record.equals(run.record())) {
      operations.addAll(new RunZnodes(znodes).write(run, record));
    }
    for (String batch : record.batches()) {
      if (!run.exists() || !run.record().batches().contains(batch)) {
        batchesUsed.add(batch);
        operations.add(znodes.create(CatalogPaths.member(batch, run.name()), entry.apply(batch)));
      }
    }
    for (String batch : run.exists() ? run.record().batches() : List.<String>of()) {
      if (!record.batches().contains(batch)) {
        operations.add(znodes.delete(CatalogPaths.member(batch, run.name()), -1));
      }
    }
    return this;
  }

  public RunTransaction add(CheckId id, CheckRecord record) {
    return add(id, record, 0);
  }

  /**
   * The same, with so many blanks after the record. They stand for the verdicts to come, which are
   * never refused, so the catalog must count them now.
   */
  public RunTransaction add(CheckId id, CheckRecord record, int reserved) {
    changesChecks |= id.isSuite() || id.isAdHoc();
    byte[] data = withBlanks(record, reserved, 0);
    operations.add(new ZnodeOp(ZnodeOp.Type.CREATE, CatalogPaths.check(id), data, -1));
    if (record.question() != null) {
      CatalogPaths.asked(id, record.question())
          .forEach(entry -> operations.add(znodes.create(entry, null)));
    }
    file(null, record.file());
    enqueue(id, record);
    return this;
  }

  private static byte[] withBlanks(CheckRecord record, int blanks, int leastBytes) {
    byte[] json = CatalogJson.toBytes(record);
    byte[] data = Arrays.copyOf(json, Math.max(json.length + blanks, leastBytes));
    Arrays.fill(data, json.length, data.length, (byte) ' ');
    return data;
  }

  /** An open check keeps the room that it has. */
  public RunTransaction update(CheckEntry check, CheckRecord record) {
    return update(check, record, 0);
  }

  /** The same for one that is resumed, and so needs room for its verdicts again. */
  public RunTransaction update(CheckEntry check, CheckRecord record, int reserved) {
    CheckId id = check.id();
    CheckRecord old = check.record();
    if (old.isFinal() && (id.isSuite() || id.isAdHoc())) {
      throw new IllegalStateException("the verdicts of " + id + " are final");
    }
    byte[] data =
        withBlanks(record.following(old), reserved, record.finished() ? 0 : check.bytes());
    operations.add(new ZnodeOp(ZnodeOp.Type.SET, CatalogPaths.check(id), data, check.version()));
    file(old.file(), record.file());
    changesChecks |=
        !record.statuses().equals(old.statuses()) || record.finished() != old.finished();
    if (old.finished()) {
      enqueue(id, record);
      return this;
    }
    String queued = CatalogPaths.job(id, old.claim());
    if (record.finished() || !queued.equals(CatalogPaths.job(id, record.claim()))) {
      operations.add(znodes.delete(queued, -1));
      enqueue(id, record);
    }
    return this;
  }

  /**
   * Gives up a file of which no copy is left. A checkpoint is dropped; a report is computed again,
   * and its statuses stay, so that the new one can be held against them.
   */
  public RunTransaction forgetFile(CheckEntry check, String owner) {
    CheckRecord old = check.record();
    if (!check.id().isSuite() && !check.id().isAdHoc()) {
      operations.add(znodes.delete(CatalogPaths.check(check.id()), check.version()));
      return this;
    }
    ProtocolLog.released(run.name());
    JobClaim claim = old.finished() ? new JobClaim(owner, JobOrigin.UPLOAD, 0, null) : old.claim();
    var record =
        new CheckRecord(
                old.question(),
                claim,
                null,
                old.statuses(),
                old.warned(),
                old.partlyConfirmed(),
                old.peaks())
            .decidedBy(old.engine());
    operations.add(
        znodes.set(CatalogPaths.check(check.id()), record.following(old), check.version()));
    if (old.finished()) {
      enqueue(check.id(), record);
    }
    return this;
  }

  public RunTransaction list(CheckpointIndex.Listed checkpoint) {
    operations.add(znodes.create(checkpoint.path(), null));
    return this;
  }

  /** Fails the transaction if the checkpoint has been saved again or dropped meanwhile. */
  public RunTransaction unlist(CheckpointIndex.Listed checkpoint) {
    operations.add(znodes.delete(checkpoint.path(), -1));
    return this;
  }

  /** Unconditional, so that writers fail a change of replicas, and not each other. */
  private void file(Blob old, Blob named) {
    if (named != null && !named.equals(old)) {
      operations.add(znodes.set(CatalogPaths.filed(run.name()), null, -1));
    }
  }

  private void enqueue(CheckId id, CheckRecord record) {
    if (!record.finished()) {
      queuesUsed.add(record.claim().owner());
      operations.add(znodes.create(CatalogPaths.job(id, record.claim()), null));
    }
  }

  void include(ZnodeOp operation) {
    operations.add(operation);
  }

  /** Keeps listeners from hearing of this transaction. */
  RunTransaction withoutNotice() {
    listeners = List.of();
    return this;
  }

  /** False if something has changed since the run was read: read again and decide again. */
  public boolean commit() throws Unavailable {
    return commitTogether(List.of(this));
  }

  /**
   * Commits several changes in as few transactions as their size allows. Each is applied as a whole
   * or not at all, and false means that some were not.
   */
  public static boolean commitTogether(List<RunTransaction> changes) throws Unavailable {
    boolean committed = true;
    for (List<RunTransaction> some :
        RequestSizes.writes(changes, change -> RequestSizes.of(change.operations))) {
      try {
        committed &= apply(some);
      } catch (Unavailable e) {
        // Whoever repeats it may find it done, and would tell nobody.
        some.forEach(RunTransaction::notifyOfDoubt);
        throw e;
      }
      // Also after a failure, which may be a success whose reply was lost.
      for (RunTransaction change : some) {
        change.notifyListeners(changes.size() == 1);
      }
    }
    return committed;
  }

  private void notifyListeners(boolean mayWait) throws Unavailable {
    for (CatalogListener listener : listeners) {
      if (putsRecord && mayWait) {
        listener.recordChanged(run.name());
      } else if (putsRecord || changesChecks) {
        listener.checksChanged(run.name());
      }
    }
  }

  private void notifyOfDoubt() {
    if (changesChecks) {
      listeners.forEach(listener -> listener.mayHaveChanged(run.name()));
    }
  }

  private static boolean apply(List<RunTransaction> changes) throws Unavailable {
    RunTransaction first = changes.getFirst();
    List<ZnodeOp> all = changes.stream().flatMap(change -> change.operations.stream()).toList();
    if (first.znodes.commit(all)) {
      return true;
    }
    // Queues and batches are made on first use, and removed when they are empty.
    boolean made = false;
    for (String node : changes.stream().flatMap(c -> c.queuesUsed.stream()).distinct().toList()) {
      if (first.znodes.read(CatalogPaths.queue(node)).isEmpty()) {
        first.znodes.commit(first.znodes.create(CatalogPaths.queue(node), null));
        made = true;
      }
    }
    for (String batch : changes.stream().flatMap(c -> c.batchesUsed.stream()).distinct().toList()) {
      made |= first.batches.createIfAbsent(batch);
    }
    List<ZnodeOp> needed = withoutLeftEntries(first.znodes, all);
    return (made || needed.size() < all.size()) && first.znodes.commit(needed);
  }

  /** An earlier version that deletes a run may leave the quota's entries of its queries behind. */
  private static List<ZnodeOp> withoutLeftEntries(Znodes znodes, List<ZnodeOp> operations)
      throws Unavailable {
    var needed = new ArrayList<ZnodeOp>();
    for (ZnodeOp op : operations) {
      boolean isEntry = op.path().startsWith(CatalogPaths.ASKED + "/");
      if (!isEntry || op.type() != ZnodeOp.Type.CREATE || znodes.read(op.path()).isEmpty()) {
        needed.add(op);
      }
    }
    return needed;
  }
}

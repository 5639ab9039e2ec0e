package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Keeps a call that ends late from undoing a later one. Each writing call leaves marks, even if it
 * finds nothing to change, and commits only while it is the newest of those that could undo each
 * other. {@link CallIntent} says which those are.
 *
 * <p>Marks are forgotten after some hours, and a call that is older than that is refused. So is one
 * of an earlier {@link CatalogEra}, since a restore may have lost the marks that it must yield to.
 */
public final class MarkTable {
  private static final Duration KEPT = Duration.ofHours(6);

  /** What a call does. */
  public interface Work<T, E extends Exception> {
    T run() throws IOException, E;
  }

  /**
   * @param call the nonce of the last call that left it
   * @param yielded whether that call yielded to this very mark, and so hides no other's
   * @param clock the {@link ClusterClock} then
   */
  record Mark(long call, boolean yielded, long clock) {}

  /**
   * @param transaction marks up to this one may have been forgotten
   * @param clock the {@link ClusterClock} when that was decided
   */
  record Horizon(long transaction, long clock) {}

  private final Znodes znodes;
  private final CatalogEra eras;
  private int shardsSwept;

  MarkTable(Znodes znodes) {
    this.znodes = znodes;
    eras = new CatalogEra(znodes);
  }

  /** A node that takes clients' calls does this before it asks for their {@link #arrival}. */
  public void noteConnection() throws Unavailable {
    eras.noteConnection();
  }

  /** That of a call which comes in now. The caller has caught up with the catalog. */
  public CallArrival arrival(long nonce) throws Unavailable {
    String id = existing(CatalogPaths.ID).as(String.class);
    // In one request, or they could be of two histories.
    List<Optional<Znode>> found = znodes.readAll(List.of(CatalogPaths.BARRIER, CatalogPaths.ERA));
    long now = found.getFirst().orElseThrow(MarkTable::notLaidOut).changed();
    return new CallArrival(nonce, id, eras.current(now, found.getLast()), now, now, List.of());
  }

  /**
   * Leaves the call's marks at once. From then on no older call can change what this one reads, so
   * it may also answer that there is nothing to do.
   */
  public void announce(CallArrival arrival, CallIntent intent) throws Unavailable {
    if (!new CallGuard(znodes, arrival, intent).commit(List.of())) {
      throw Catalog.contended("the same things");
    }
  }

  /**
   * Every transaction that the work commits on this thread goes through a {@link CallGuard}. It
   * fails if it ends in another session, where it may have copied its manifests from a restored
   * catalog.
   */
  public <T, E extends Exception> T guarded(CallArrival arrival, CallIntent intent, Work<T, E> work)
      throws IOException, E {
    long session = znodes.tree().session();
    try {
      T result =
          ScopedValue.where(CallGuard.CURRENT, new CallGuard(znodes, arrival, intent))
              .call(work::run);
      if (znodes.tree().session() != session) {
        throw new Unavailable(
            "this node has lost its ZooKeeper session during the call; repeat it");
      }
      return result;
    } catch (IOException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      @SuppressWarnings("unchecked") // The work can throw nothing else.
      E own = (E) e;
      throw own;
    }
  }

  /** For an upload that has failed: if its batch was deleted meanwhile, so was its run. */
  public void noteIfDeletedWithBatch(CallArrival arrival, String run, String batch)
      throws Unavailable {
    if (znodes
        .read(CatalogPaths.mark(CallIntent.deletionOfBatch(batch)))
        .filter(deletion -> deletion.changed() > arrival.earliest())
        .isPresent()) {
      // Past the call's guard, which refuses everything by now.
      leave(CallIntent.unmade(run), arrival.nonce());
    }
  }

  /** Whether the catalog may have been restored since, and have lost the marks of later calls. */
  public boolean isOfEarlierEra(CallArrival call) throws Unavailable {
    eras.noteConnection();
    return call.era() != null && !call.era().equals(arrival(call.nonce()).era());
  }

  /**
   * For a run with a call that a restore has lost. That came after every deletion which was decided
   * in the restored catalog, so its mark is put back if one of those is still under way.
   */
  public void recallUpload(RunEntry run) throws Unavailable {
    for (String batch : run.record().batches()) {
      if (BatchDeletionTable.read(znodes, batch).orElse(null) instanceof CallArrival call
          && isOfEarlierEra(call)) {
        leave(CallIntent.uploadOf(run.name()), ~call.nonce());
      }
    }
  }

  /** Leaves the batch's mark for an older version, so that no resending of the call gets by. */
  void noteUploadAfter(CallArrival deletion, String batch) throws Unavailable {
    leave(CallIntent.uploadTo(batch), ~deletion.nonce());
  }

  private void leave(String name, long call) throws Unavailable {
    String path = CatalogPaths.mark(name);
    var mark = new Mark(call, false, ClusterClock.read(znodes).as(Long.class));
    if (!znodes.tree().commit(List.of(znodes.create(path, mark)))) {
      znodes.tree().commit(List.of(znodes.set(path, mark, -1)));
    }
  }

  /** Whether a client has deleted this name, even if it had no run yet. */
  public boolean wasDeleted(String run) throws Unavailable {
    return znodes.read(CatalogPaths.mark(CallIntent.deletionOf(run))).isPresent()
        || znodes.read(CatalogPaths.mark(CallIntent.unmade(run))).isPresent();
  }

  /**
   * Forgets the old marks in the next of the table's shards.
   *
   * @param deletionsBefore those of deleted names stay until they are older than this too
   */
  public void expireSome(long now, long deletionsBefore) throws Unavailable {
    Znode table = existing(CatalogPaths.MARKS);
    Horizon horizon = horizon(table);
    if (now - horizon.clock() >= KEPT.toMillis()) {
      var next = new Horizon(table.changed(), now);
      znodes.commit(znodes.set(CatalogPaths.MARKS, next, table.version()));
    }
    List<String> shards = CatalogPaths.markShards();
    List<String> marks = znodes.children(shards.get(shardsSwept++ % shards.size()));
    List<Optional<Znode>> found = znodes.readAll(marks.stream().map(CatalogPaths::mark).toList());
    var deletes = new ArrayList<ZnodeOp>();
    for (int i = 0; i < marks.size(); i++) {
      if (found.get(i).orElse(null) instanceof Znode old
          && old.changed() <= horizon.transaction()
          && (!CallIntent.isDeletionOfRun(marks.get(i))
              || old.as(Mark.class).clock() < deletionsBefore)) {
        deletes.add(znodes.delete(CatalogPaths.mark(marks.get(i)), old.version()));
      }
    }
    for (List<ZnodeOp> some : deletes.stream().gather(Gatherers.windowFixed(1000)).toList()) {
      znodes.commit(some);
    }
  }

  /** Those of the marks to which these steps of the call yield, that later calls may have left. */
  Set<String> leftSince(CallArrival arrival, List<CallIntent> steps) throws Unavailable {
    List<String> marks = steps.stream().flatMap(step -> step.yieldsTo().stream()).toList();
    List<Optional<Znode>> found = znodes.readAll(marks.stream().map(CatalogPaths::mark).toList());
    try {
      stillKnows(arrival);
    } catch (Unavailable e) {
      if (isTooLate(e)) {
        return Set.copyOf(marks);
      }
      throw e;
    }
    return IntStream.range(0, marks.size())
        .filter(i -> found.get(i).filter(mark -> CallGuard.isLater(mark, arrival)).isPresent())
        .mapToObj(marks::get)
        .collect(Collectors.toSet());
  }

  /** Whether marks that were left since that arrival may have expired. */
  boolean mayHaveForgotten(CallArrival arrival) throws Unavailable {
    return horizon(existing(CatalogPaths.MARKS)).transaction() > arrival.earliest();
  }

  /** The condition that every mark which was left since that arrival is still here. */
  List<ZnodeOp> stillKnows(CallArrival arrival) throws Unavailable {
    Znode table = existing(CatalogPaths.MARKS);
    if (horizon(table).transaction() > arrival.earliest()) {
      throw tooLate("this call has been under way for too long; repeat it");
    }
    CallArrival now = arrival(arrival.nonce());
    if (now.latest() < arrival.latest()) {
      // Another node may have taken the call, and this one's server may lag behind that one's.
      znodes.tree().commit(List.of(znodes.set(CatalogPaths.BARRIER, null, -1)));
      now = arrival(arrival.nonce());
    }
    if (!now.catalog().equals(arrival.catalog()) || now.latest() < arrival.latest()) {
      throw tooLate("the catalog was replaced while this call was under way; repeat it");
    }
    ZnodeOp unexpired = znodes.expect(CatalogPaths.MARKS, table.version());
    if (arrival.era() == null) {
      return List.of(unexpired);
    }
    if (arrival.era().equals(now.era())) {
      return List.of(unexpired, eras.stillIs(arrival.era()));
    }
    // A catalog that has the decision has all that came before, and half a batch must not stay.
    Optional<ZnodeOp> decided = BatchDeletionTable.stillHas(znodes, arrival);
    if (decided.isEmpty()) {
      throw CallGuard.overtaken("the catalog was restored, or has elected a leader");
    }
    return List.of(unexpired, decided.get());
  }

  /** Whether a guard has refused the call, and would do so on every further attempt. */
  public static boolean isTooLate(Throwable failure) {
    return failure.getCause() instanceof TooLate;
  }

  static Unavailable tooLate(String message) {
    return new Unavailable(message, new TooLate());
  }

  private static final class TooLate extends Exception {}

  /** One from the future was copied from another ensemble, which counts its own transactions. */
  private static Horizon horizon(Znode table) {
    Horizon stored = table.data().length == 0 ? new Horizon(0, 0) : table.as(Horizon.class);
    return stored.transaction() < table.changed() ? stored : new Horizon(0, stored.clock());
  }

  private Znode existing(String path) throws Unavailable {
    return znodes.read(path).orElseThrow(MarkTable::notLaidOut);
  }

  private static Unavailable notLaidOut() {
    return new Unavailable("the catalog is not laid out");
  }
}

package io.cutcheck.previous.catalog;

import io.cutcheck.previous.catalog.MarkTable.Mark;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Commits a transaction for a client's call, but only if no call that it could undo has left its
 * mark since this one arrived. That is a condition of the transaction itself, so a node may be
 * paused at any point, and it does not matter whether the client is still there.
 */
record CallGuard(Znodes znodes, CallArrival arrival, CallIntent intent) {
  /** The call for which this thread is writing. */
  static final ScopedValue<CallGuard> CURRENT = ScopedValue.newInstance();

  /**
   * False means what it does for {@link ZnodeTree#commit}, and is never due to the marks.
   *
   * @throws Unavailable if a later call has overtaken this one
   */
  boolean commit(List<ZnodeOp> operations) throws Unavailable {
    List<ZnodeOp> tried = null;
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      List<ZnodeOp> conditions = conditions(operations);
      if (tried != null && shapeOf(tried).equals(shapeOf(conditions))) {
        return false;
      }
      tried = conditions;
      var all = new ArrayList<>(conditions);
      all.addAll(operations);
      if (znodes.tree().commit(all)) {
        return true;
      }
    }
    throw Catalog.contended("the same things");
  }

  private List<ZnodeOp> conditions(List<ZnodeOp> operations) throws Unavailable {
    Set<String> yieldsTo = yieldsTo(operations);
    var all = new LinkedHashSet<>(yieldsTo);
    all.addAll(intent.leaves());
    List<String> marks = List.copyOf(all);
    List<Optional<Znode>> found =
        znodes.readAll(
            Stream.concat(marks.stream().map(CatalogPaths::mark), Stream.of(CatalogPaths.FULL))
                .toList());
    var newMarks = new ArrayList<String>();
    var conditions = new ArrayList<>(new MarkTable(znodes).stillKnows(arrival));
    long clock = ClusterClock.read(znodes).as(Long.class);
    for (int i = 0; i < marks.size(); i++) {
      String path = CatalogPaths.mark(marks.get(i));
      Znode mark = found.get(i).orElse(null);
      boolean yields = yieldsTo.contains(marks.get(i));
      if (yields && mark != null && isLater(mark, arrival)) {
        throw overtaken(marks.get(i).replace(',', ' '));
      }
      var own = new Mark(arrival.nonce(), yields, clock);
      if (!intent.leaves().contains(marks.get(i))) {
        conditions.addAll(
            mark == null ? znodes.expectNone(path) : List.of(znodes.expect(path, mark.version())));
      } else if (mark == null) {
        conditions.add(znodes.create(path, own));
        newMarks.add(marks.get(i));
      } else {
        conditions.add(znodes.set(path, own, yields ? mark.version() : -1));
      }
    }
    if (found.getLast().filter(notices -> notices.children() > 0).isPresent()
        && needsRoom(newMarks, operations)) {
      intent.refusedFrom().refuseIfReached(znodes);
    }
    // So whoever has seen the barrier knows that this mark is no longer news.
    conditions.add(znodes.set(CatalogPaths.BARRIER, null, -1));
    return conditions;
  }

  /**
   * Also fails if a run is younger than the call. The transaction's own conditions, on the run and
   * its fence, see to it that it is still the same run.
   */
  private Set<String> yieldsTo(List<ZnodeOp> operations) throws Unavailable {
    var marks = new LinkedHashSet<>(intent.yieldsTo());
    List<String> runs =
        operations.stream()
            .flatMap(op -> CatalogPaths.runAt(op.path()).stream())
            .distinct()
            .toList();
    List<Optional<Znode>> found = znodes.readAll(runs.stream().map(CatalogPaths::run).toList());
    for (int i = 0; i < runs.size(); i++) {
      if (found.get(i).orElse(null) instanceof Znode znode) {
        RunRecord record = znode.as(RunRecord.class);
        if (isTooYoung(record, znode.created())) {
          throw overtaken("stored run " + runs.get(i));
        }
        marks.addAll(intent.yieldsOnRun().apply(runs.get(i), record.batches()));
      }
    }
    return marks;
  }

  /** A deletion makes room, unless there is nothing to delete: then it only leaves its mark. */
  private boolean needsRoom(List<String> newMarks, List<ZnodeOp> operations) throws Unavailable {
    if (!intent.deletes()) {
      return !intent.equals(CallIntent.DRAIN)
          && (!newMarks.isEmpty()
              || operations.stream().anyMatch(op -> op.data() != null && op.data().length > 0));
    }
    return operations.isEmpty()
        && znodes
            .readAll(newMarks.stream().map(CallIntent::deletedBy).toList())
            .contains(Optional.empty());
  }

  static boolean isLater(Znode znode, CallArrival arrival) {
    Mark mark = znode.as(Mark.class);
    return !(mark.call() == arrival.nonce() && mark.yielded())
        && arrival.mayPrecede(mark.call(), znode.changed());
  }

  private boolean isTooYoung(RunRecord run, long created) {
    return switch (intent.meantFor()) {
      case ANY_RUN -> false;
      case RUNS_FOUND -> created > arrival.latest();
      case OLDER_RUNS -> arrival.mayPrecede(run.nonce(), created);
    };
  }

  private static List<String> shapeOf(List<ZnodeOp> conditions) {
    return conditions.stream().map(op -> op.type() + op.path() + " " + op.version()).toList();
  }

  static Unavailable overtaken(String by) {
    return MarkTable.tooLate(
        "this call could undo one that came while it was under way (%s); repeat it if you still mean it"
            .formatted(by));
  }
}

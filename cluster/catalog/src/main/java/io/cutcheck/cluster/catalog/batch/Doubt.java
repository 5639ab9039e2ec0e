package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.List;
import java.util.stream.Stream;

/** After a forced rebuild, any batch may lack runs that it was sent. None passes until accepted. */
public final class Doubt {
  /**
   * @param beforeId batches with lesser ids are in doubt
   * @param accepted but for those whose names begin with one of these
   */
  private record Extent(long beforeId, List<String> accepted) {}

  private static final Table<Extent> EXTENT = new Table<>("doubt", Extent.class);

  /** An operator takes the batches whose names have this prefix to be whole. */
  public record Accept(Call call, String prefix) implements Command<Void> {
    private static final int MOST_PREFIXES = 1000;

    @Override
    public Void apply(Transaction tx) {
      if (EXTENT.get(tx).orElse(null) instanceof Extent old && !old.accepted.contains(prefix)) {
        call.set(tx, ClusterState.positionOf(old.beforeId), true, "the batches in doubt");
        if (old.accepted.size() >= MOST_PREFIXES) {
          throw Refusal.busy("too many prefixes are accepted; give a shorter one");
        }
        var all = Stream.concat(old.accepted.stream(), Stream.of(prefix)).toList();
        EXTENT.put(tx, new Extent(old.beforeId, all));
        AuditTrail.note(tx, call, "accept batches", prefix);
        touch(tx);
      }
      return null;
    }
  }

  private Doubt() {}

  /** Puts all batches that there are in doubt. */
  public static void raise(Transaction tx) {
    EXTENT.put(tx, new Extent(ClusterState.newId(tx), List.of()));
    touch(tx);
  }

  public static boolean covers(Rows rows, BatchRow batch) {
    return EXTENT.get(rows).orElse(null) instanceof Extent doubt
        && batch.id() < doubt.beforeId
        && doubt.accepted.stream().noneMatch(batch.name()::startsWith);
  }

  /** Readers keep what they have worked out until a batch's row changes. */
  private static void touch(Transaction tx) {
    BatchTable.BATCHES.values(tx).forEach(batch -> BatchTable.put(tx, batch));
  }
}

package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt.Extent;
import io.cutcheck.cluster.catalog.cluster.ReceiptAlarm;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * After a forced rebuild the catalog may lack anything that it was told: runs and whole batches,
 * pins, edits of suites, the end of a mute. What was lost has no row to mark, so the doubt is the
 * cluster's. No batch passes until an operator accepts its name, whenever it began, and nothing
 * expires until all names are accepted.
 */
public final class Doubt {

  /** By id, the names of batches from which an older version may have dropped runs. */
  private static final Table<String> IMPORTED = new Table<>("doubt-batch", String.class);

  /** An operator takes the batches whose names have this prefix to be whole. */
  public record Accept(Call call, String prefix) implements Command<Void> {
    private static final int MOST_PREFIXES = 1000;

    @Override
    public Void apply(Transaction tx) {
      var imported = IMPORTED.scan(tx).filter(batch -> batch.value().startsWith(prefix)).toList();
      imported.forEach(batch -> tx.write(batch.key(), null));
      Optional<Extent> open = RebuildDoubt.EXTENT.get(tx).filter(doubt -> !doubt.accepts(prefix));
      if (open.orElse(null) instanceof Extent old) {
        call.set(tx, old.position(), true, "the batches in doubt");
        List<String> all =
            Stream.concat(
                    old.accepted().stream().filter(it -> !it.startsWith(prefix)), Stream.of(prefix))
                .toList();
        if (all.size() > MOST_PREFIXES) {
          throw Refusal.busy("too many prefixes are accepted; give a shorter one");
        }
        RebuildDoubt.EXTENT.put(tx, new Extent(old.beforeId(), all, old.raisedAt()));
      }
      if (prefix.isEmpty()) {
        ReceiptAlarm.clear(tx);
      }
      if (open.isPresent() || !imported.isEmpty()) {
        AuditTrail.note(tx, call, "accept batches", prefix);
        touch(tx);
      }
      return null;
    }
  }

  private Doubt() {}

  /** Puts the cluster in doubt, and voids whatever was accepted before. */
  public static void raise(Transaction tx) {
    ReceiptAlarm.clear(tx);
    RebuildDoubt.EXTENT.put(tx, new Extent(Long.MAX_VALUE, List.of(), tx.position()));
    touch(tx);
  }

  /** For one batch, which an older version has stored. */
  public static void raise(Transaction tx, BatchRow batch) {
    IMPORTED.put(tx, batch.name(), batch.id());
  }

  public static boolean covers(Rows rows, BatchRow batch) {
    return IMPORTED.has(rows, batch.id())
        || RebuildDoubt.EXTENT.get(rows).orElse(null) instanceof Extent doubt
            && batch.id() < doubt.beforeId()
            && !doubt.accepts(batch.name());
  }

  /** Readers keep what they have worked out until a batch's row changes. */
  private static void touch(Transaction tx) {
    BatchTable.BATCHES.values(tx).forEach(batch -> BatchTable.put(tx, batch));
  }
}

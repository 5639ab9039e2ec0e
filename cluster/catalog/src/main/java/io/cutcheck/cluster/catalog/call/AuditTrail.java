package io.cutcheck.cluster.catalog.call;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.stream.Stream;

/** Who deleted, pinned, edited, muted or merged what. Each row is in the block of its cause. */
public final class AuditTrail {
  /**
   * @param clock the cluster's
   * @param action such as {@code delete run}
   */
  public record Deed(long position, long clock, String actor, String action, String subject) {}

  private static final Table<Deed> DEEDS = new Table<>("audit", Deed.class);

  private AuditTrail() {}

  public static void note(Transaction tx, Call call, String action, String subject) {
    var deed = new Deed(tx.position(), ClusterState.clock(tx), call.actor(), action, subject);
    DEEDS.put(tx, deed, ClusterState.newId(tx));
  }

  /** The oldest first. */
  public static Stream<Deed> all(Rows rows) {
    return DEEDS.values(rows);
  }
}

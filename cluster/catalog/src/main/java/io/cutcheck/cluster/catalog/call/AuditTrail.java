package io.cutcheck.cluster.catalog.call;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.common.Prefixes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Who deleted, pinned, edited, muted or merged what. Each row is in the block of its cause. */
public final class AuditTrail {
  /**
   * @param id rises from each deed to the next
   * @param action such as {@code delete run}
   */
  public record Deed(long id, String time, String actor, String action, String subject) {}

  private static final Table<Deed> DEEDS = new Table<>("audit", Deed.class);

  private AuditTrail() {}

  public static void note(Transaction tx, Call call, String action, String subject) {
    String time = Instant.ofEpochSecond(call.epochSeconds()).toString();
    long id = ClusterState.newId(tx);
    DEEDS.put(tx, new Deed(id, time, call.actor(), action, subject), id);
  }

  /**
   * @param next what to ask for more after, or null at the end
   */
  public record Page(List<Deed> deeds, Long next) {}

  /** Those with such subjects, the oldest first. A page may be empty though more follow. */
  public record Read(Prefixes subjects, long after, int limit) implements Query<Page> {
    private static final int MOST_READ = 5000;

    @Override
    public Page read(Rows rows) {
      var deeds = new ArrayList<Deed>();
      Iterator<Table.Entry<Deed>> rest = DEEDS.after(rows, after).iterator();
      long last = after;
      for (int read = 0; read < MOST_READ && deeds.size() < limit && rest.hasNext(); read++) {
        Deed deed = rest.next().value();
        last = deed.id;
        if (subjects.cover(deed.subject)) {
          deeds.add(deed);
        }
      }
      return new Page(deeds, rest.hasNext() ? last : null);
    }
  }
}

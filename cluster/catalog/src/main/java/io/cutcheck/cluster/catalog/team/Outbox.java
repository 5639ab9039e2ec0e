package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.List;
import java.util.Optional;

/**
 * The events that hooks have yet to acknowledge. One is stored before its cause is answered, and
 * goes only once its receiver has taken it, so no crash loses it.
 */
public final class Outbox {
  /** For one hook. A receiver that is so far behind loses the oldest, and they are counted. */
  static final int MOST_WAITING = 10_000;

  /** An event on its way to one hook. Every attempt has the same id. */
  public record Delivery(long id, HookEvent event) {}

  /**
   * How a hook is doing.
   *
   * @param failure why the last attempt failed, or null if it did not
   */
  public record State(int waiting, long dropped, String failure) {
    private static final State IDLE = new State(0, 0, null);
  }

  /** A hook, and how it is doing. */
  public record Queue(HookRow hook, State state) {}

  /** By hook and id. */
  private static final Table<Delivery> WAITING = new Table<>("outbox", Delivery.class);

  private static final Table<State> STATES = new Table<>("outbox-state", State.class);

  private Outbox() {}

  static void add(Transaction tx, String hook, HookEvent event) {
    long id = ClusterState.newId(tx);
    WAITING.put(tx, new Delivery(id, event), hook, id);
    State old = state(tx, hook);
    int dropped = old.waiting < MOST_WAITING ? 0 : 1;
    WAITING.scan(tx, hook).limit(dropped).toList().forEach(oldest -> tx.write(oldest.key(), null));
    STATES.put(tx, new State(old.waiting + 1 - dropped, old.dropped + dropped, old.failure), hook);
  }

  static void clear(Transaction tx, String hook) {
    Key all = WAITING.key(hook);
    tx.stream(all, all.end()).toList().forEach(row -> tx.write(row.key(), null));
    STATES.delete(tx, hook);
  }

  private static State state(Rows rows, String hook) {
    return STATES.get(rows, hook).orElse(State.IDLE);
  }

  /** Every hook, by name. */
  public record Queues() implements Query<List<Queue>> {
    @Override
    public List<Queue> read(Rows rows) {
      return HookRow.ROWS.all(rows).stream()
          .map(it -> new Queue(it, state(rows, it.name())))
          .toList();
    }
  }

  /**
   * The first event that waits with a greater id, or else the first of all. It is empty if another
   * hook has taken this one's name.
   */
  public record Next(HookRow hook, long after) implements Query<Optional<Delivery>> {
    @Override
    public Optional<Delivery> read(Rows rows) {
      return WAITING
          .after(rows, after, hook.name())
          .findFirst()
          .or(() -> WAITING.scan(rows, hook.name()).findFirst())
          .filter(_ -> HookRow.ROWS.all(rows).contains(hook))
          .map(Table.Entry::value);
    }
  }

  /**
   * Notes an attempt.
   *
   * @param failure null if the receiver has taken the event
   */
  public record Attempted(String hook, long id, String failure) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      if (WAITING.has(tx, hook, id)) {
        State old = state(tx, hook);
        int waiting = failure == null ? old.waiting - 1 : old.waiting;
        STATES.put(tx, new State(waiting, old.dropped, failure), hook);
        if (failure == null) {
          WAITING.delete(tx, hook, id);
        }
      }
      return null;
    }
  }
}

package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The orders. Any leader works them off, a step at a time, from the rows alone. */
public final class Orders {
  /** So many members or rejections make a step. */
  static final int STEP = 100;

  /** By id. */
  private static final Table<OrderRow> ORDERS = new Table<>("order", OrderRow.class);

  /** The ids of the open ones, by the block of their last step, so that they take turns. */
  private static final Table<Long> OPEN = new Table<>("order-open", Long.class);

  /** The others, by the cluster's clock at their end, and id. */
  private static final Table<Long> FINISHED = new Table<>("order-age", Long.class);

  /** An order as it stands. A finished one is kept for an hour. */
  public record Read(long id) implements Query<Optional<OrderRow>> {
    @Override
    public Optional<OrderRow> read(Rows rows) {
      return find(rows, id);
    }
  }

  private Orders() {}

  /** The order once it is finished. It goes on even if the wait does not. */
  public static OrderRow await(Catalog catalog, OrderRow order, Duration limit, Clock clock)
      throws Unavailable, InterruptedException {
    if (order.isFinished()) {
      return order;
    }
    Predicate<Optional<OrderRow>> ended = it -> it.map(OrderRow::isFinished).orElse(true);
    return catalog
        .await(new Read(order.id()), ORDERS.key(order.id()), ended, limit, clock)
        .filter(OrderRow::isFinished)
        .orElseThrow(() -> new Unavailable("the batch " + order.batch() + " is still at work"));
  }

  static Optional<OrderRow> find(Rows rows, long id) {
    return ORDERS.get(rows, id);
  }

  /** Makes an order on a batch that there is, and takes its first step. */
  public static OrderRow start(
      Transaction tx, OrderRow.Kind kind, Call call, String batch, String suite) {
    var order =
        new OrderRow(
            ClusterState.newId(tx), kind, call, batch, suite, null, OrderRow.Tally.NONE, null);
    BatchRow row = BatchTable.BATCHES.get(tx, batch).orElseThrow();
    BatchTable.put(tx, row.withOrder(order.id(), order.removes()));
    return save(tx, new OrderStep(tx, order).take());
  }

  /** Their places in the queue. */
  static Stream<Key> open(Rows rows) {
    return OPEN.keysBefore(rows, OPEN.key().end());
  }

  static void step(Transaction tx, Key place) {
    long id = tx.get(place, Long.class);
    tx.write(place, null);
    find(tx, id)
        .filter(order -> !order.isFinished())
        .ifPresent(order -> save(tx, new OrderStep(tx, order).take()));
  }

  static OrderRow save(Transaction tx, OrderRow order) {
    ORDERS.put(tx, order, order.id());
    if (order.isFinished()) {
      FINISHED.put(tx, order.id(), order.finishedAt(), order.id());
    } else {
      OPEN.put(tx, order.id(), tx.position(), order.id());
    }
    return order;
  }

  static Stream<Key> finishedBefore(Rows rows, long clock) {
    return FINISHED.keysBefore(rows, FINISHED.key(clock));
  }

  static void forget(Transaction tx, Key finished) {
    ORDERS.delete(tx, tx.get(finished, Long.class));
    tx.write(finished, null);
  }
}

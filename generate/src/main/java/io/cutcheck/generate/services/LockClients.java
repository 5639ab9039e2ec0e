package io.cutcheck.generate.services;

import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.Shape;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Clients that take two to four locks in turn, and then release them. All shapes but {@link
 * Shape#UNORDERED} avoid deadlock.
 */
final class LockClients {
  static final String DEADLOCK =
      "cycle(((t, p.waits[t]) for p in procs for t in p.waits), ((k, p.holder[k]) for p in procs"
          + " for k in p.holder))";

  private static final int SEATS = 5;

  private final TimedNetwork network;
  private final Shape shape;
  private final int servers;
  private final LockTable locks;
  private long transactions;
  private boolean hasPlantedCycle;

  private record Transaction(
      String who, long birth, List<Integer> keys, Consumer<TimedNetwork.Step> then) {}

  LockClients(TimedNetwork network, Shape shape, int servers) {
    this.network = network;
    this.shape = shape;
    this.servers = servers;
    this.locks = new LockTable(network, servers, shape == Shape.WAIT_DIE);
  }

  /** The last two processes are kept for a bug, if one is to be planted. */
  List<GeneratedQuery> simulate(boolean withBug) {
    int end = network.processes() - (withBug ? 2 : 0);
    if (withBug) {
      network.lateInTheRun(() -> plant(end, end + 1, network.random.nextBoolean()));
    }
    if (shape == Shape.FOOTMAN) {
      for (int footman = servers; footman + 2 < end; footman += SEATS + 1) {
        layTable(footman, Math.min(SEATS, end - footman - 1));
      }
    } else {
      IntStream.range(servers, end).forEach(this::work);
    }
    network.run();
    boolean held = hasPlantedCycle || locks.hasDeadlocked();
    // With no order of keys, some other schedule may have a cycle that this one lacks.
    return shape == Shape.UNORDERED && !held
        ? List.of(GeneratedQuery.possibly("deadlock_at_the_end", "ended and " + DEADLOCK, false))
        : List.of(
            GeneratedQuery.possibly("deadlock", DEADLOCK, held),
            GeneratedQuery.possibly("deadlock_by_the_clocks", DEADLOCK, held)
                .within(TimedNetwork.SKEW));
  }

  private void work(int client) {
    network.after(
        network.pause(),
        client,
        step -> {
          List<Integer> keys = network.someKeys(network.random.nextInt(2, 5));
          boolean inOrder = shape == Shape.ORDERED || shape == Shape.UNACKNOWLEDGED;
          long id = ++transactions;
          take(
              step,
              new Transaction(
                  shape == Shape.UNACKNOWLEDGED ? "t" + id : "n" + client,
                  id,
                  inOrder ? keys.stream().sorted().toList() : keys,
                  _ -> work(client)),
              0);
        });
  }

  private void take(TimedNetwork.Step client, Transaction txn, int held) {
    if (held == txn.keys.size()) {
      finish(client, txn, held);
      return;
    }
    int key = txn.keys.get(held);
    var request =
        new LockTable.Request(
            txn.who,
            txn.birth,
            client.process,
            next -> take(next, txn, held + 1),
            next -> finish(next, txn, held));
    client.send(locks.serverOf(key), server -> locks.acquire(server, key, request));
  }

  private void finish(TimedNetwork.Step client, Transaction txn, int held) {
    boolean awaitsAnswers = shape != Shape.UNACKNOWLEDGED && held > 0;
    int[] unanswered = {held};
    for (int key : txn.keys.subList(0, held)) {
      client.send(
          locks.serverOf(key),
          server -> {
            locks.release(server, key);
            if (awaitsAnswers) {
              server.send(
                  client.process,
                  answer -> {
                    if (--unanswered[0] == 0) {
                      txn.then.accept(answer);
                    }
                  });
            }
          });
    }
    if (!awaitsAnswers) {
      txn.then.accept(client);
    }
  }

  /**
   * Philosophers take their left fork first. Only the footman, who has one seat too few, keeps them
   * from deadlock.
   */
  private void layTable(int footman, int size) {
    Table table = new Table(footman, size);
    IntStream.range(0, size).forEach(table::getHungry);
  }

  private final class Table {
    private final int footman;
    private final int size;
    private final Deque<Integer> standing = new ArrayDeque<>();
    private int seated;

    Table(int footman, int size) {
      this.footman = footman;
      this.size = size;
    }

    void getHungry(int place) {
      network.after(
          network.pause(),
          footman + 1 + place,
          step ->
              step.send(
                  footman,
                  at -> {
                    standing.add(place);
                    seatNext(at);
                  }));
    }

    private void seatNext(TimedNetwork.Step step) {
      if (seated < size - 1 && !standing.isEmpty()) {
        int place = standing.remove();
        seated++;
        step.send(
            footman + 1 + place,
            diner ->
                take(
                    diner,
                    new Transaction(
                        "n" + diner.process,
                        0,
                        List.of(footman + place, footman + (place + 1) % size),
                        done -> {
                          done.send(
                              footman,
                              at -> {
                                seated--;
                                seatNext(at);
                              });
                          getHungry(place);
                        }),
                    0));
      }
    }
  }

  /**
   * Two clients take two keys of their own, on two servers, in opposite orders. Either both wait at
   * once, or the second wait begins one microsecond after the first has ended, which no message or
   * clock shows.
   */
  private void plant(int one, int other, boolean atOnce) {
    int x = Math.max(network.keys(), network.processes());
    int y = x + 1;
    ask(0, one, x, () -> {});
    ask(0, other, y, () -> {});
    ask(1_000, other, x, () -> {});
    giveBack(atOnce ? 3_000 : 2_000, one, x);
    ask(2_001, one, y, () -> hasPlantedCycle = true);
    giveBack(4_000, other, x);
    giveBack(4_001, other, y);
    giveBack(5_000, one, y);
  }

  /** All are of one age, so that none dies. */
  private void ask(long delay, int client, int key, Runnable onArrival) {
    network.after(
        delay,
        client,
        step ->
            step.send(
                locks.serverOf(key),
                "",
                TimedNetwork.LEAST_DELAY,
                server -> {
                  locks.acquire(
                      server,
                      key,
                      new LockTable.Request("n" + client, 0, client, _ -> {}, _ -> {}));
                  onArrival.run();
                }));
  }

  private void giveBack(long delay, int client, int key) {
    network.after(
        delay,
        client,
        step ->
            step.send(
                locks.serverOf(key),
                "",
                TimedNetwork.LEAST_DELAY,
                server -> locks.release(server, key)));
  }
}

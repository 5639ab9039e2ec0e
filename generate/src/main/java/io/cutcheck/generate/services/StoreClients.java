package io.cutcheck.generate.services;

import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.Shape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Clients that put, get and swap unique values. One that hears nothing for 5 ms goes on; its
 * operation may have taken effect, or may yet, and the answer may still come.
 */
final class StoreClients {
  private static final String OPERATIONS =
      "not linearizable((write(m.key, m.value, sender(m)) for m in sent if m.kind == \"put\"),"
          + " (swap(m.key, m.old, m.value, sender(m)) for m in sent if m.kind == \"cas\"),"
          + " (read(m.key, r.value, sender(m), receiver(r)) for m in sent if m.kind in [\"put\","
          + " \"cas\", \"get\"] for r in received if r.kind == \"ok\" and r.op == m.op))";
  private static final int TIMEOUT = 5_000;

  private final TimedNetwork network;
  private final Shape shape;
  private final int servers;
  private final Map<Integer, Long> store = new HashMap<>();
  private final QuorumReplicas replicas;
  private long operations;
  private boolean hasStaleRead;
  private boolean hasLeasedRead;

  /** A put or a swap stores its id. */
  private record Operation(String kind, long id, int key, long old) {
    String request() {
      return "\"kind\":\""
          + kind
          + "\",\"op\":"
          + id
          + ",\"key\":\"k"
          + key
          + "\",\"value\":"
          + (kind.equals("get") ? 0 : id)
          + ",\"old\":"
          + old;
    }

    String answer(long value) {
      return "\"kind\":\"ok\",\"op\":" + id + ",\"value\":" + value;
    }
  }

  StoreClients(TimedNetwork network, Shape shape, int servers) {
    this.network = network;
    this.shape = shape;
    this.servers = servers;
    this.replicas = new QuorumReplicas(network, servers);
  }

  /** The last two processes are kept for a bug, if one is to be planted. */
  List<GeneratedQuery> simulate(boolean withBug) {
    int end = network.processes() - (withBug ? 2 : 0);
    if (withBug) {
      network.lateInTheRun(
          network.random.nextBoolean()
              ? () -> plantStaleRead(end)
              : () -> plantLease(end, end + 1));
    }
    IntStream.range(shape == Shape.CLIENTS_ONLY ? 0 : servers, end).forEach(this::work);
    network.run();
    GeneratedQuery always =
        GeneratedQuery.definitely("never_linearizable", OPERATIONS, hasStaleRead).usually(false);
    GeneratedQuery alwaysByClocks =
        GeneratedQuery.definitely("never_linearizable_by_the_clocks", OPERATIONS, hasStaleRead)
            .usually(false)
            .within(TimedNetwork.SKEW);
    // Without the servers' logs nothing keeps a read after its write, so "possibly" means little.
    return shape == Shape.CLIENTS_ONLY
        ? List.of(always, alwaysByClocks)
        : List.of(
            GeneratedQuery.possibly("not_linearizable", OPERATIONS, hasStaleRead || hasLeasedRead),
            GeneratedQuery.possibly("not_linearizable_by_the_clocks", OPERATIONS, hasStaleRead)
                .within(TimedNetwork.SKEW),
            always,
            alwaysByClocks);
  }

  private void work(int client) {
    network.after(
        network.pause(),
        client,
        step ->
            call(
                step,
                new Operation(
                    network.random.nextDouble() < .4 ? "put" : "get",
                    ++operations,
                    network.anyKey(),
                    0)));
  }

  private void call(TimedNetwork.Step client, Operation operation) {
    boolean[] hasGoneOn = {false};
    network.after(
        TIMEOUT,
        () -> {
          if (!hasGoneOn[0]) {
            hasGoneOn[0] = true;
            work(client.process);
          }
        });
    BiConsumer<TimedNetwork.Step, Long> answer =
        (from, value) ->
            from.send(
                client.process,
                operation.answer(value),
                network.delayOrLoss(),
                _ -> {
                  if (hasGoneOn[0]) {
                    return;
                  }
                  hasGoneOn[0] = true;
                  if (operation.kind.equals("get")
                      && shape != Shape.QUORUM
                      && network.random.nextDouble() < .3) {
                    network.after(
                        1,
                        client.process,
                        next ->
                            call(next, new Operation("cas", ++operations, operation.key, value)));
                  } else {
                    work(client.process);
                  }
                });
    switch (shape) {
      case QUORUM ->
          client.send(
              network.random.nextInt(servers),
              operation.request(),
              network.delayOrLoss(),
              gateway ->
                  replicas.access(
                      gateway,
                      operation.key,
                      operation.kind.equals("put") ? operation.id : 0,
                      answer));
      case CLIENTS_ONLY -> {
        client.send(client.process, operation.request(), TimedNetwork.NEVER, _ -> {});
        network.after(
            network.delay(),
            () -> {
              long value = apply(operation);
              network.step(client.process, step -> answer.accept(step, value));
            });
      }
      default ->
          client.send(
              operation.key % servers,
              operation.request(),
              network.delayOrLoss(),
              server -> answer.accept(server, apply(operation)));
    }
  }

  private long apply(Operation operation) {
    if (operation.kind.equals("put")
        || operation.kind.equals("cas") && store.getOrDefault(operation.key, 0L) == operation.old) {
      store.put(operation.key, operation.id);
    }
    return store.getOrDefault(operation.key, 0L);
  }

  /** A client writes a key of its own twice, and then reads the first value. */
  private void plantStaleRead(int client) {
    long first = exchange(0, client, 0, "put", 0, () -> {});
    exchange(1_000, client, 0, "put", 0, () -> {});
    exchange(2_000, client, 0, "get", first, () -> hasStaleRead = true);
  }

  /**
   * The reader answers itself from a cache, under a lease that the writer sits out by its clock.
   * Only the clocks make that safe.
   */
  private void plantLease(int writer, int reader) {
    long first = exchange(0, writer, 0, "put", 0, () -> {});
    network.after(1_000, writer, step -> step.send(reader, "", TimedNetwork.LEAST_DELAY, _ -> {}));
    exchange(2_000, reader, reader, "get", first, () -> {});
    exchange(10_000, writer, 0, "put", 0, () -> hasLeasedRead = true);
  }

  /** An operation on a key that nobody else uses. Returns its id. */
  private long exchange(
      long delay, int client, int server, String kind, long found, Runnable onAnswer) {
    Operation operation = new Operation(kind, ++operations, network.keys(), 0);
    network.after(
        delay,
        client,
        step ->
            step.send(
                server,
                operation.request(),
                TimedNetwork.LEAST_DELAY,
                at ->
                    at.send(
                        client,
                        operation.answer(kind.equals("get") ? found : operation.id),
                        TimedNetwork.LEAST_DELAY,
                        _ -> onAnswer.run())));
    return operation.id;
  }
}

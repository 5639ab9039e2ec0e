package io.cutcheck.generate.services;

import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.Shape;
import io.cutcheck.generate.log.LogWriter;
import java.util.List;
import java.util.SplittableRandom;

/** Writes the runs of lock services and stores. One process in eight is a server. */
public final class Services {
  private Services() {}

  /**
   * @param withBug whether to plant one, late in the run
   */
  public static List<GeneratedQuery> simulate(
      LogWriter logs, Shape shape, int events, int keys, boolean withBug, SplittableRandom random) {
    TimedNetwork network = new TimedNetwork(logs, events, keys, random);
    int servers = Math.max(2, logs.processes() / 8);
    // The first server has a key in each map, so that the suite fits a run of any length.
    return switch (shape) {
      case PRIMARY, QUORUM, CLIENTS_ONLY ->
          new StoreClients(network, shape, servers).simulate(withBug);
      case TRANSACTIONS -> {
        logs.init(0, "\"txn\":0,\"read\":{\"unused\":0},\"wrote\":{\"unused\":0}");
        yield new TransactionClients(network, servers).simulate(withBug);
      }
      default -> {
        logs.init(0, "\"waits\":{\"nobody\":\"unused\"},\"holder\":{\"unused\":\"somebody\"}");
        yield shape == Shape.PIGEONS
            ? pigeons(network, withBug)
            : new LockClients(network, shape, servers).simulate(withBug);
      }
    };
  }

  /**
   * The NP-hard case. A ring has one edge more than there are processes, and each offers one edge
   * at a time. With a bug, there are just enough.
   */
  private static List<GeneratedQuery> pigeons(TimedNetwork network, boolean withBug) {
    int ring = network.processes() + (withBug ? 0 : 1);
    int[] offered = {0};
    for (int edge = 0; edge < ring; edge++) {
      int tail = edge;
      for (int hole = 0; hole < network.processes(); hole++) {
        network.after(
            edge,
            hole,
            step -> {
              step.put("waits", "t" + (tail - 1), null)
                  .put("waits", "t" + tail, "t" + (tail + 1) % ring);
              offered[0]++;
            });
      }
    }
    network.run();
    return List.of(
        GeneratedQuery.possibly(
            "deadlock",
            LockClients.DEADLOCK,
            withBug && offered[0] > (ring - 1) * network.processes()));
  }
}

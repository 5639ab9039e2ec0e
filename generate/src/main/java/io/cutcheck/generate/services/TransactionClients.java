package io.cutcheck.generate.services;

import io.cutcheck.generate.GeneratedQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Clients whose transactions run one at a time at a database, and so are serializable. A commit
 * logs the versions that it {@code read} and {@code wrote}.
 */
final class TransactionClients {
  private static final String COMMITS =
      "for a in events if label(a) == \"commit\" for k in a.%s for b in events if label(b) =="
          + " \"commit\" and a != b and k in b.%s and b.%2$s[k] == a.%1$s[k]%s";
  private static final String DEPENDENCIES =
      edges("wrote", "read", "") + ", " + edges("wrote", "wrote", " + 1");
  private static final String ANTI_DEPENDENCIES = edges("read", "wrote", " + 1");

  private final TimedNetwork network;
  private final int servers;
  private final Map<Integer, Long> versions = new HashMap<>();
  private long transactions;
  private int skewedWrites;

  TransactionClients(TimedNetwork network, int servers) {
    this.network = network;
    this.servers = servers;
  }

  private static String edges(String first, String second, String later) {
    return "((a.txn, b.txn) " + COMMITS.formatted(first, second, later) + ")";
  }

  /** The last two processes are kept for a write skew, if a bug is to be planted. */
  List<GeneratedQuery> simulate(boolean withBug) {
    int end = network.processes() - (withBug ? 2 : 0);
    if (withBug) {
      network.lateInTheRun(
          () -> {
            skewWrite(end, "x", "y");
            skewWrite(end + 1, "y", "x");
          });
    }
    IntStream.range(servers, end).forEach(this::work);
    network.run();
    return List.of(
        GeneratedQuery.possibly("not_read_committed", "cycle(" + DEPENDENCIES + ")", false),
        GeneratedQuery.possibly(
            "not_serializable",
            "cycle(" + DEPENDENCIES + ", " + ANTI_DEPENDENCIES + ")",
            skewedWrites == 2));
  }

  private void work(int client) {
    network.after(
        network.pause(),
        client,
        begin ->
            begin
                .label("begin")
                .set("txn", ++transactions)
                .set("read", null)
                .set("wrote", null)
                .send(
                    network.random.nextInt(servers),
                    server -> {
                      Map<String, Long> read = new TreeMap<>();
                      Map<String, Long> wrote = new TreeMap<>();
                      for (int key : network.someKeys(network.random.nextInt(1, 4))) {
                        read.put("k" + key, versions.getOrDefault(key, 0L));
                        if (network.random.nextBoolean()) {
                          wrote.put("k" + key, versions.merge(key, 1L, Long::sum));
                        }
                      }
                      server.send(
                          client,
                          commit -> {
                            read.forEach((key, version) -> commit.put("read", key, version));
                            wrote.forEach((key, version) -> commit.put("wrote", key, version));
                            commit.label("commit");
                            work(client);
                          });
                    }));
  }

  private void skewWrite(int client, String read, String wrote) {
    network.after(
        1,
        client,
        commit -> {
          commit
              .label("commit")
              .set("txn", ++transactions)
              .put("read", read, 0)
              .put("wrote", wrote, 1);
          skewedWrites++;
        });
  }
}

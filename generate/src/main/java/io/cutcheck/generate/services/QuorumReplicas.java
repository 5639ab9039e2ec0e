package io.cutcheck.generate.services;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Registers on three replicas each, by the two phases of Attiya, Bar-Noy and Dolev (JACM 1995). */
final class QuorumReplicas {
  private static final Version NONE = new Version(0, 0);

  private final TimedNetwork network;
  private final int servers;

  /** By three times the key, plus the replica. */
  private final Map<Long, Version> versions = new HashMap<>();

  private record Version(long counter, long value) {
    Version orNewer(Version other) {
      return other.counter > counter || other.counter == counter && other.value > value
          ? other
          : this;
    }
  }

  QuorumReplicas(TimedNetwork network, int servers) {
    this.network = network;
    this.servers = servers;
  }

  /** Writes the value, or with 0 reads. Then goes on with what the key holds. */
  void access(
      TimedNetwork.Step gateway, int key, long value, BiConsumer<TimedNetwork.Step, Long> then) {
    phase(
        gateway,
        key,
        NONE,
        (next, found) -> {
          Version version = value == 0 ? found : new Version(found.counter + 1, value);
          phase(next, key, version, (last, _) -> then.accept(last, version.value));
        });
  }

  /** Offers a version to all, and goes on with the newer of the first two answers. */
  private void phase(
      TimedNetwork.Step gateway,
      int key,
      Version offer,
      BiConsumer<TimedNetwork.Step, Version> then) {
    List<Version> answers = new ArrayList<>();
    for (int replica = 0; replica < 3; replica++) {
      long slot = 3L * key + replica;
      gateway.send(
          (key + replica) % servers,
          "",
          network.delayOrLoss(),
          server -> {
            Version held = versions.merge(slot, offer, Version::orNewer);
            server.send(
                gateway.process,
                "",
                network.delayOrLoss(),
                step -> {
                  answers.add(held);
                  if (answers.size() == 2) {
                    then.accept(step, answers.getFirst().orNewer(held));
                  }
                });
          });
    }
  }
}

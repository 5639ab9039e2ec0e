package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has holders fetch a snapshot from this node, and waits until enough have read it back. */
record SnapshotSender(HolderDirectory holders, HolderChoice choice, boolean oneCopyWillDo) {
  private static final Duration BETWEEN_ASKING = Duration.ofMillis(100);
  private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);
  private static final long SLOWEST_BYTES_A_SECOND = 1 << 20;
  private static final int AT_ONCE = 3;
  private static final int ATTEMPTS_A_NODE = 3;

  void spread(Snapshot snapshot, List<String> listed) throws IOException, InterruptedException {
    Clock clock = holders.tasks().clock();
    long startedAtNanos = clock.nanoTime();
    Duration patience =
        LEAST_PATIENCE.plusSeconds(snapshot.file().bytes() / SLOWEST_BYTES_A_SECOND);
    String self = holders.peers().self().id();
    Map<String, String> problems = new LinkedHashMap<>();
    Map<String, Integer> failures = new HashMap<>();
    Set<Member> refusing = new HashSet<>();
    while (!clock.hasElapsed(patience, startedAtNanos)) {
      List<Member> willing =
          choice.ranking(listed).stream()
              .filter(node -> failures.getOrDefault(node.id(), 0) < ATTEMPTS_A_NODE)
              .toList();
      List<Member> targets = choice.spread(willing, AT_ONCE);
      if (!choice.suffice(targets, listed, oneCopyWillDo, refusing)) {
        if (oneCopyWillDo) {
          return;
        }
        break;
      }
      HolderPoll<Boolean> poll = holders.poll(targets, holder -> holder.pull(snapshot, self));
      Map<Member, Boolean> answers = poll.all();
      if (choice.suffice(
          answers.keySet().stream().filter(answers::get).toList(),
          listed,
          oneCopyWillDo,
          refusing)) {
        return;
      }
      for (var failed : poll.failures()) {
        problems.put(failed.node().id(), failed.failure().getMessage());
        if (failed.isRefusal(holders.peers())) {
          refusing.add(failed.node());
        }
        failures.merge(failed.node().id(), 1, Integer::sum);
      }
      clock.sleep(BETWEEN_ASKING);
    }
    throw new Unavailable("too few nodes have fetched " + snapshot + ": " + problems.values());
  }
}

package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.catalog.cluster.FormatUpgrade;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.head.KeeperList;
import io.cutcheck.cluster.keeper.head.OlderMembers;
import io.cutcheck.cluster.keeper.rows.CatalogReplica;
import io.cutcheck.cluster.keeper.rpc.FileOffers;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.LogCalls;
import io.cutcheck.cluster.peer.FanOut;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * What the parts of the log on one node share.
 *
 * @param foundsItself whether this node is its own only keeper, and needs no {@code cluster init}
 * @param level the newest format level that this node reads
 */
public record LogContext(
    Peers peers,
    BackgroundTasks tasks,
    LogCalls calls,
    LogArchive archive,
    CatalogReplica replica,
    FileOffers offers,
    KeeperList keepers,
    InitialRows origin,
    boolean foundsItself,
    Duration sessionTimeout,
    int level) {
  public Clock clock() {
    return tasks.clock();
  }

  public FormatUpgrade upgrade() {
    return new FormatUpgrade(origin.conversions());
  }

  public OlderMembers olderMembers() {
    return new OlderMembers(peers);
  }

  public String self() {
    return peers.self().id();
  }

  public List<String> otherKeepers() {
    return keepers.nodes().stream().filter(node -> !peers.isSelf(node)).toList();
  }

  /** How this keeper, rather than its node, shows itself. */
  public LogCall.Caller keeper() {
    return new LogCall.Caller(replica.recent().newest(), level);
  }

  /** Asks these nodes side by side. The answers are in their order, and lack those that failed. */
  public <Q, A> Map<String, A> ask(List<String> nodes, LogCall<Q, A> call, Q question)
      throws InterruptedException {
    var pending = new LinkedHashMap<String, Future<A>>();
    var answers = new LinkedHashMap<String, A>();
    var fanOut = new FanOut(tasks);
    try {
      for (String node : nodes) {
        Runnable ended = fanOut.awaitTurn();
        pending.put(
            node,
            tasks.submit(
                () -> {
                  try {
                    return calls.call(node, call, question);
                  } finally {
                    ended.run();
                  }
                }));
      }
      for (Map.Entry<String, Future<A>> asked : pending.entrySet()) {
        try {
          answers.put(asked.getKey(), asked.getValue().get());
        } catch (ExecutionException silent) {
          // The caller sees who is missing.
        }
      }
      return answers;
    } finally {
      pending.values().forEach(answer -> answer.cancel(true));
    }
  }

  /** What the members that answer have heard of, or have in their rows. */
  public Map<String, LogCall.KnownPositions> knownPositions() throws InterruptedException {
    List<String> members = peers.all().stream().map(Member::id).toList();
    return ask(members, LogCall.KNOWN_POSITIONS, keeper());
  }
}

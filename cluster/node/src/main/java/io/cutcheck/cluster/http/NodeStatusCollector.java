package io.cutcheck.cluster.http;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Collects every node's status for {@code /v1/cluster}, and stops at a deadline whatever they do.
 *
 * <p>One core can't connect to a thousand peers in that time, so the nodes are cut into groups, and
 * one delegate in each asks the rest. Those not heard of halfway are asked again through nodes that
 * were, which gets round both a bad link and a bad delegate.
 */
final class NodeStatusCollector {
  private static final int GROUPS = 32;
  private static final Duration ROUND = Duration.ofMillis(950);
  private static final Duration IN_A_GROUP = Duration.ofMillis(750);

  /** Longer than a survey, so that a node is not distrusted for being too slow for one. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** The statuses of the nodes that answered, by their ids. */
  record Heard(Map<String, NodeStatus> statuses) {}

  private interface Question {
    Map<String, NodeStatus> ask() throws IOException;
  }

  private final Peers peers;
  private final Supplier<NodeStatus> own;
  private final Map<String, NodeStatus> heard = new ConcurrentHashMap<>();
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();

  NodeStatusCollector(Peers peers, Supplier<NodeStatus> own) {
    this.peers = peers;
    this.own = own;
  }

  Heard ofAll(List<Member> members) throws InterruptedException {
    try {
      heard.put(peers.self().id(), own.get());
      await(groups(unheard(members)).stream().map(g -> through(delegateOf(g), g)).toList(), ROUND);
      var delegates = new ArrayList<>(members);
      delegates.removeIf(node -> !heard.containsKey(node.id()) || peers.isSelf(node.id()));
      Collections.shuffle(delegates);
      var again = new ArrayList<Question>();
      for (List<Member> group : groups(unheard(members))) {
        Member delegate =
            delegates.isEmpty() ? group.getFirst() : delegates.get(again.size() % delegates.size());
        again.add(through(delegate, group));
      }
      await(again, ROUND);
      return new Heard(Map.copyOf(heard));
    } finally {
      calls.shutdownNow();
    }
  }

  /** A delegate's part. */
  Heard ofGroup(List<String> nodes) throws InterruptedException {
    try {
      await(peers.live(nodes).stream().map(this::directly).toList(), IN_A_GROUP);
      return new Heard(Map.copyOf(heard));
    } finally {
      calls.shutdownNow();
    }
  }

  private List<Member> unheard(List<Member> members) {
    return members.stream().filter(member -> !heard.containsKey(member.id())).toList();
  }

  private static List<List<Member>> groups(List<Member> members) {
    int size = Math.max(1, Math.ceilDiv(members.size(), GROUPS));
    return members.stream().gather(Gatherers.windowFixed(size)).toList();
  }

  /** A keeper has better things to do than a group's handshakes. */
  private static Member delegateOf(List<Member> group) {
    return Collections.min(group, Comparator.comparing(Member::runsZooKeeper));
  }

  private Question directly(Member node) {
    return () ->
        Map.of(
            node.id(),
            peers.isSelf(node.id())
                ? own.get()
                : peers.get(node, "/peer/status", NodeStatus.class, SILENCE));
  }

  private Question through(Member delegate, List<Member> group) {
    if (group.equals(List.of(delegate))) {
      return directly(delegate);
    }
    List<String> ids = group.stream().map(Member::id).toList();
    return () -> peers.post(delegate, "/peer/survey", ids, Heard.class, SILENCE).statuses();
  }

  /** An answer that comes after the time is up still counts, until the survey ends. */
  private void await(List<Question> questions, Duration time) throws InterruptedException {
    var ended = new Semaphore(0);
    for (Question question : questions) {
      calls.submit(
          () -> {
            try {
              heard.putAll(question.ask());
              return null;
            } finally {
              ended.release();
            }
          });
    }
    ended.tryAcquire(questions.size(), time.toNanos(), TimeUnit.NANOSECONDS);
  }
}

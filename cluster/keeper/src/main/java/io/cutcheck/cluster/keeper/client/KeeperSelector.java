package io.cutcheck.cluster.keeper.client;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.Upstream;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Which keeper a node calls: itself if it is one, or else its own share of them, until one fails.
 */
public final class KeeperSelector {
  /** Then the first choice is tried again, so that nodes spread out after a keeper's restart. */
  private static final Duration SHUNNED = Duration.ofSeconds(20);

  private static final Duration REFUSALS_BORNE = Duration.ofMillis(800);

  /** It outlasts a change of leader, which a crowd's handshakes would only make longer. */
  private static final Duration REFUSALS_BORNE_BY_MANY = Duration.ofSeconds(4);

  private static final Duration DOUBT_EVERY = Duration.ofSeconds(1);

  private static final Duration RETURNING = Duration.ofMinutes(2);

  /**
   * With so many keepers, a large cluster's nodes leave the leader to its own work. Fewer could not
   * take its share. See journal/bugs/new-leader-is-overloaded.md.
   */
  private static final int SPARE_LEADER_FROM = 4;

  private final LogContext context;
  private volatile String leader;
  private final CircuitBreaker breaker;
  private final Map<String, Long> sparedUntilNanos = new HashMap<>();
  private final BooleanSupplier servesItself;
  private final Map<String, Long> failedAtNanos = new HashMap<>();
  private final Map<String, Long> refusingSinceNanos = new ConcurrentHashMap<>();
  private final Map<String, Upstream> upstreams = new HashMap<>();
  private final Semaphore asking = new Semaphore(1);

  public KeeperSelector(LogContext context, BooleanSupplier servesItself) {
    this.context = context;
    this.servesItself = servesItself;
    breaker = new CircuitBreaker(context.tasks());
    context.peers().onChange(this::spareAtFirst, _ -> {});
    context.peers().onSilence(this::leaveSilent);
  }

  void noteLeader(LogCall.Leadership known) {
    leader = known == null ? leader : known.leader();
  }

  private synchronized void leaveSilent(String node) {
    if (!context.peers().isLarge()
        && context.peers().isSilent(node)
        && upstreams.get(node) instanceof Upstream keeper) {
      abandon(keeper);
    }
  }

  /** A keeper that has just started is cold, so a large cluster's nodes return to it one by one. */
  private synchronized void spareAtFirst(String node) {
    if (context.peers().isLarge() && upstreams.containsKey(node)) {
      long nanos = context.tasks().random().nextLong(SHUNNED.toNanos(), RETURNING.toNanos());
      sparedUntilNanos.put(node, context.clock().nanoTime() + nanos);
    }
  }

  Upstream current() throws Unavailable {
    List<String> order = order();
    if (order.isEmpty()) {
      throw new Unavailable("this node knows of no keeper. It may be cut off from ZooKeeper");
    }
    synchronized (this) {
      return upstreams.computeIfAbsent(order.getFirst(), node -> new Upstream(node, context));
    }
  }

  public Optional<String> first() {
    return order().stream().findFirst();
  }

  /** One attempt. */
  <Q, A> A call(LogCall<Q, A> call, Q question) throws IOException, InterruptedException {
    return call(current(), call, question);
  }

  <Q, A> A call(Upstream keeper, LogCall<Q, A> call, Q question)
      throws IOException, InterruptedException {
    // An operator's word comes just when all else fails.
    if (context.peers().isLarge()
        && !call.equals(LogCall.ASK_REBUILD)
        && !call.equals(LogCall.ASK_INIT)) {
      breaker.requireTurn();
    }
    boolean large = context.peers().isLarge();
    Duration due = Duration.ofMillis(question instanceof LogCall.Poll poll ? poll.waitMillis() : 0);
    Future<?> doubts =
        large ? context.tasks().submit(() -> doubt(keeper, due)) : new CompletableFuture<>();
    try {
      A answer = keeper.call(call, question);
      breaker.succeeded();
      refusingSinceNanos.remove(keeper.node());
      return answer;
    } catch (NotServing e) {
      breaker.failed(e);
      // At a change of leader all keepers refuse, and the next may be the one that has fallen
      // silent.
      long since =
          refusingSinceNanos.computeIfAbsent(keeper.node(), _ -> context.clock().nanoTime());
      if (context.clock().hasElapsed(large ? REFUSALS_BORNE_BY_MANY : REFUSALS_BORNE, since)) {
        shun(keeper);
      }
      throw e;
    } catch (IOException e) {
      breaker.failed(e);
      shun(keeper);
      throw e;
    } finally {
      doubts.cancel(true);
    }
  }

  /**
   * While an answer is overdue, a node of a large cluster asks another keeper whether its own is
   * silent. Knocks of its own would need a further connection, and a crowd's handshakes can make a
   * busy keeper seem dead.
   */
  private Void doubt(Upstream keeper, Duration due) throws InterruptedException {
    context.clock().sleep(due);
    while (!context.peers().isSelf(keeper.node())) {
      context.clock().sleep(DOUBT_EVERY);
      // In a task of its own, since an interrupt would cost the connection.
      context.tasks().once("asking after a keeper", () -> leaveIfAnotherFindsSilent(keeper));
    }
    return null;
  }

  private void leaveIfAnotherFindsSilent(Upstream keeper) throws IOException, InterruptedException {
    Optional<String> other =
        order().stream().filter(node -> !node.equals(keeper.node())).findFirst();
    if (other.isPresent() && asking.tryAcquire()) {
      try {
        if (context.calls().call(other.get(), LogCall.IS_SILENT, keeper.node())) {
          abandon(keeper);
        }
      } finally {
        asking.release();
      }
    }
  }

  /** Keeps a connection open to the one that would be next. */
  public void greetSecond() {
    order().stream()
        .skip(1)
        .findFirst()
        .flatMap(context.peers()::find)
        .ifPresent(context.peers()::knock);
  }

  private synchronized void shun(Upstream keeper) {
    refusingSinceNanos.remove(keeper.node());
    failedAtNanos.put(keeper.node(), context.clock().nanoTime());
  }

  /** It does not answer, so the calls that wait for it go elsewhere too. */
  void abandon(Upstream keeper) {
    synchronized (this) {
      shun(keeper);
      upstreams.remove(keeper.node(), keeper);
    }
    keeper.abandon();
  }

  /** Those that have failed come last, the longest ago first. */
  private synchronized List<String> order() {
    Peers peers = context.peers();
    long now = context.clock().nanoTime();
    failedAtNanos.values().removeIf(at -> now - at > SHUNNED.toNanos());
    sparedUntilNanos.values().removeIf(until -> now - until > 0);
    if (servesItself.getAsBoolean()) {
      failedAtNanos.remove(context.self());
    }
    List<Member> keepers =
        context.keepers().nodes().stream().flatMap(node -> peers.find(node).stream()).toList();
    boolean sparesLeader = peers.isLarge() && keepers.size() >= SPARE_LEADER_FROM;
    return Peers.rank(context.self(), keepers).stream()
        .map(Member::id)
        .sorted(
            Comparator.comparingLong(
                    (String node) ->
                        failedAtNanos.containsKey(node)
                            ? failedAtNanos.get(node) - now
                            : Long.MIN_VALUE)
                .thenComparing(node -> !peers.isSelf(node))
                .thenComparing(node -> sparesLeader && node.equals(leader))
                .thenComparing(sparedUntilNanos::containsKey))
        .toList();
  }
}

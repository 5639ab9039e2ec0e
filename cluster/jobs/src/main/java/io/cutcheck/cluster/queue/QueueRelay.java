package io.cutcheck.cluster.queue;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.LeaderRoute;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * The queue at one node. While the node leads the catalog it serves the calls, and otherwise it
 * passes them on: a keeper to the leader, and any other node to its keeper. So thousands of workers
 * cost the leader only a few connections.
 */
public final class QueueRelay implements WorkQueue {
  private static final String VIEW_PATH = "/peer/queue/view";
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration GATHERING = Duration.ofMillis(3);
  private static final Duration FOR_A_VIEW = Duration.ofSeconds(1);
  private static final Duration FOR_A_LEADER = Duration.ofSeconds(8);
  private static final int MOST_BYTES = 64 << 20;
  private static final int MOST_HOPS = 3;

  /** While nodes disagree on who leads, a question must not go round for ever. */
  private record ViewRequest(CheckId job, int hops) {}

  private final Catalog catalog;
  private final Peers peers;
  private final LeaderRoute route;
  private final LongUnaryOperator cost;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final Semaphore woken = new Semaphore(0);
  private final Cache<String, ReplyBox> boxes;
  private volatile QueueDesk desk;
  private volatile QueueUplink uplink;

  /**
   * @param cost that of a trace of so many bytes
   */
  public QueueRelay(
      Catalog catalog,
      Peers peers,
      LeaderRoute route,
      LongUnaryOperator cost,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.route = route;
    this.cost = cost;
    this.tasks = tasks;
    clock = tasks.clock();
    boxes =
        Caffeine.newBuilder()
            .ticker(clock::nanoTime)
            .expireAfterAccess(Duration.ofMinutes(1))
            .executor(Runnable::run)
            .build();
  }

  /** A keeper may lead before it is ready, so this must not wait for that. */
  public void start() {
    tasks.repeat("serving the queue", LOOK_EVERY, this::leadIfDue);
    tasks.repeat("passing on calls to the queue", GATHERING, this::passOn);
  }

  private void leadIfDue() throws Unavailable, InterruptedException {
    Optional<Object> term = route.term();
    if (term.isPresent()) {
      try {
        desk = new QueueDesk(catalog, cost, () -> peers.all().size(), clock);
        desk.serve(() -> route.term().equals(term));
      } finally {
        desk = null;
      }
    }
  }

  private void passOn() throws InterruptedException {
    woken.drainPermits();
    String next = route.next().orElse(null);
    QueueUplink old = uplink;
    if (!Objects.equals(next, old == null ? null : old.node())) {
      uplink = next == null ? null : new QueueUplink(next, peers, tasks, woken::release);
      if (old != null) {
        old.close();
      }
    } else if (old != null
        && old.sendIfDue(route.isKeeper()) instanceof Duration early
        && early.isPositive()) {
      clock.sleep(Collections.min(List.of(early, LOOK_EVERY)));
      return;
    }
    clock.await(LOOK_EVERY, woken::tryAcquire);
  }

  public boolean leads() {
    return desk != null;
  }

  /** How many jobs wait or run, if this node leads. Otherwise zero, so that sums are right. */
  public long backlog() {
    return desk instanceof QueueDesk own ? own.backlog() : 0;
  }

  @Override
  public Grant exchange(WorkCall call, Duration limit) throws Unavailable, InterruptedException {
    var answer = new ArrayBlockingQueue<Optional<Grant>>(1);
    submit(call, grant -> answer.offer(Optional.ofNullable(grant)));
    return Objects.requireNonNullElse(clock.await(limit, answer::poll), Optional.<Grant>empty())
        .orElseThrow(() -> new Unavailable("the catalog's leader has not answered for the queue"));
  }

  private void submit(WorkCall call, Consumer<Grant> reply) {
    if (desk instanceof QueueDesk own) {
      own.submit(call, reply);
    } else if (uplink instanceof QueueUplink link) {
      link.submit(call, reply);
    } else {
      reply.accept(null);
    }
  }

  /** How many are calling the leader, or zero if that does not answer. */
  public int workers() {
    return ask(null).map(QueueView::workers).orElse(0);
  }

  /** Who has that job. It outlasts a change of leader, and is empty if none answers after that. */
  public Optional<QueueView> view(CheckId job) {
    Optional<QueueView> view = ask(job);
    try {
      for (long start = clock.nanoTime();
          view.map(QueueView::isEarly).orElse(true) && !clock.hasElapsed(FOR_A_LEADER, start); ) {
        clock.sleep(LOOK_EVERY);
        view = ask(job);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return view;
  }

  private Optional<QueueView> ask(CheckId job) {
    try {
      return Optional.of(answer(new ViewRequest(job, 0)));
    } catch (IOException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private QueueView answer(ViewRequest asked) throws IOException, InterruptedException {
    if (desk instanceof QueueDesk own) {
      return own.view(asked.job);
    }
    Member next =
        route
            .next()
            .filter(_ -> asked.hops < MOST_HOPS)
            .flatMap(peers::find)
            .orElseThrow(() -> new Unavailable("the catalog has no leader just now"));
    return peers.post(
        next, VIEW_PATH, new ViewRequest(asked.job, asked.hops + 1), QueueView.class, FOR_A_VIEW);
  }

  public List<PeerEndpoint> endpoints() {
    return List.of(
        PeerEndpoint.post(QueueUplink.PATH, this::take),
        PeerEndpoint.post(VIEW_PATH, call -> answer(call.json(ViewRequest.class, MOST_BYTES))));
  }

  private byte[] take(PeerEndpoint.Request request) throws IOException, InterruptedException {
    QueueUplink.Calls calls =
        CatalogCodec.MAPPER.treeToValue(
            request.json(JsonNode.class, MOST_BYTES), QueueUplink.Calls.class);
    ReplyBox box = boxes.get(calls.from(), _ -> new ReplyBox());
    for (WorkCall call : calls.calls()) {
      submit(call, grant -> box.add(new QueueUplink.Reply(call.id(), grant)));
    }
    return CatalogCodec.write(box.take(QueuePace.poll(peers.all().size()), clock));
  }
}

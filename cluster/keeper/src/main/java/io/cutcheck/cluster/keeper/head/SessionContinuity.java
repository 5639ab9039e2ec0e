package io.cutcheck.cluster.keeper.head;

import io.cutcheck.cluster.coordination.SessionLength;
import io.cutcheck.cluster.keeper.ConditionWaiter;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.rpc.RequestBatcher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Spares a new leader the wait for all nodes. If a leader has passed a barrier during a session,
 * and that session still lives, the head has not gone back: that would have ended all sessions.
 * This session is as long as a member's, so it outlasts elections. It also holds a keeper's seat.
 */
public final class SessionContinuity {
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration LOOK_AT_SEATS_EVERY = Duration.ofSeconds(2);

  private final LogContext context;
  private final Arbiter arbiter;
  private final ConditionWaiter sessionOpened;
  private volatile Arbiter.Session session;
  private volatile Arbiter.Session vouching;
  private volatile boolean closed;

  public SessionContinuity(LogContext context, Arbiter arbiter) {
    this.context = context;
    this.arbiter = arbiter;
    sessionOpened = new ConditionWaiter(context.clock());
  }

  /** The barrier must be the leader's, and begin after it is asked for. */
  public void start(RequestBatcher.Shared<?> barrier) {
    context.tasks().repeat("keeping a session", LOOK_EVERY, this::keepSession);
    context
        .tasks()
        .repeat(
            "learning that the catalog is whole",
            LOOK_EVERY,
            () -> {
              Arbiter.Session before = session;
              if (before != vouching && context.keepers().hasSelf()) {
                barrier.call();
                vouching = before;
              }
              sessionOpened.await(context.sessionTimeout(), () -> session != vouching);
            });
  }

  /** For a keeper that owns {@code /leader}. */
  public boolean holds() throws InterruptedException {
    try {
      if (vouching instanceof Arbiter.Session known && !known.hasEnded()) {
        known.prove();
        return true;
      }
      return false;
    } catch (IOException ended) {
      return false;
    }
  }

  private void keepSession() throws IOException, InterruptedException {
    if (!isNeeded()) {
      context.keepers().await(this::isNeeded);
      return;
    }
    Duration length = length();
    try (Arbiter.Session opened = arbiter.open(length)) {
      session = opened;
      sessionOpened.fire();
      boolean hasSeat = false;
      while (isNeeded() && !opened.hasEnded() && length().compareTo(length) <= 0) {
        if (context.keepers().isBySeats()) {
          List<String> seated = opened.seated();
          if (!hasSeat && seated.size() < Arbiter.SEATS && !seated.contains(context.self())) {
            hasSeat = opened.takeSeat(context.self());
            continue;
          }
          // The seat of an earlier session is about to go, perhaps to another node.
          boolean own = hasSeat;
          context
              .keepers()
              .setSeated(
                  seated.stream().filter(node -> own || !context.peers().isSelf(node)).toList());
        }
        opened.awaitChange(hasSeat ? LOOK_EVERY : LOOK_AT_SEATS_EVERY);
      }
    }
  }

  private Duration length() {
    int members = context.keepers().isBySeats() ? 0 : context.peers().all().size();
    return SessionLength.among(members, context.sessionTimeout());
  }

  /** A node that is no member can't be reached, and must leave its seat to another. */
  private boolean isNeeded() {
    KeeperList keepers = context.keepers();
    return !closed
        && (keepers.isBySeats()
            ? context.peers().find(context.self()).isPresent()
            : keepers.hasSelf());
  }

  public void close() {
    closed = true;
    if (session != null) {
      session.close();
    }
  }
}

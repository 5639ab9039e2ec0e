package io.cutcheck.cluster.search;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Invites peers to help with one search, and keeps those that accept supplied with units. It
 * invites a few at random, and more the more accept, so a busy cluster is hardly disturbed.
 */
final class HelperRecruiter implements SearchHelpers {
  private static final int MOST = 100;
  private static final int LEAST_INVITED_A_ROUND = 4;

  /** One unit runs while the next is on its way. */
  private static final int UNITS_A_CORE = 2;

  private static final int MOST_UNITS_A_HELPER = 64;
  private static final Duration ASK_AGAIN = Duration.ofMillis(50);
  private static final Duration LONGEST_REST = Duration.ofSeconds(2);
  private static final Duration SILENCE = Duration.ofSeconds(30);

  private final Peers peers;
  private final BackgroundTasks tasks;
  private final PendingUnits pending;
  private final SearchInvitation invitation;
  private final String path;
  private final Set<String> approached = ConcurrentHashMap.newKeySet();
  private final Map<String, Member> accepted = new ConcurrentHashMap<>();
  private final AtomicInteger working = new AtomicInteger();
  private final long startedAtNanos;
  private volatile boolean dismissed;

  HelperRecruiter(
      Peers peers, BackgroundTasks tasks, PendingUnits pending, SearchInvitation invitation) {
    this.peers = peers;
    this.tasks = tasks;
    this.startedAtNanos = tasks.clock().nanoTime();
    this.pending = pending;
    this.invitation = invitation;
    this.path = "/peer/searches/" + invitation.key();
  }

  @Override
  public int working() {
    return working.get();
  }

  @Override
  public void invite() {
    int refusing = approached.size() - accepted.size();
    int wanted = LEAST_INVITED_A_ROUND + 2 * accepted.size() - refusing / 2;
    peers.sample(MOST).stream()
        .filter(peer -> !approached.contains(peer.id()))
        .limit(Math.clamp(wanted, 0, Math.max(0, MOST - accepted.size())))
        .forEach(
            peer -> {
              approached.add(peer.id());
              tasks.once("a search's helper", () -> employ(peer));
            });
  }

  @Override
  public void dismiss() {
    dismissed = true;
    accepted.values().forEach(this::release);
  }

  private void employ(Member peer) throws IOException, InterruptedException {
    try {
      int units = Math.min(MOST_UNITS_A_HELPER, UNITS_A_CORE * awaitCores(peer));
      if (units > 0) {
        feed(peer, units);
      }
    } finally {
      release(peer);
      tasks.clock().sleep(restAfterRefusal());
      approached.remove(peer.id());
    }
  }

  /** A helper must be told, or it would go on waiting for units and refuse other searches. */
  private void release(Member peer) {
    if (accepted.remove(peer.id()) != null) {
      peers.tell(peer, path + "/end");
    }
  }

  /** Short while the search is young: the peer may just be leaving the one before. */
  private Duration restAfterRefusal() {
    long age = tasks.clock().nanoTime() - startedAtNanos;
    return Duration.ofNanos(Math.min(age / 2, LONGEST_REST.toNanos()));
  }

  /** Repeats the invitation while the peer gets ready. 0 if it declines. */
  private int awaitCores(Member peer) throws IOException, InterruptedException {
    while (!dismissed) {
      var answer =
          peers.post(peer, "/peer/searches", invitation, SearchInvitation.Answer.class, SILENCE);
      if (!answer.accepted()) {
        break;
      }
      accepted.put(peer.id(), peer);
      if (answer.cores() > 0) {
        return answer.cores();
      }
      tasks.clock().sleep(ASK_AGAIN);
    }
    return 0;
  }

  /** Keeps so many units out with the peer, until a call fails or the search is over. */
  private void feed(Member peer, int units) throws InterruptedException {
    CountDownLatch running = new CountDownLatch(units);
    working.incrementAndGet();
    try {
      for (int unit = 0; unit < units; unit++) {
        tasks.once(
            "a search's unit",
            () -> {
              try {
                for (boolean more = true; more && running.getCount() == units; ) {
                  more = sendOne(peer);
                }
              } finally {
                running.countDown();
              }
            });
      }
      running.await();
    } finally {
      working.decrementAndGet();
    }
  }

  private boolean sendOne(Member peer) throws IOException, InterruptedException {
    Optional<PendingUnits.Entry> taken = pending.take();
    if (taken.isEmpty()) {
      return false;
    }
    try {
      byte[] unit = Checksummed.wrap(taken.get().unit());
      byte[] outcome =
          peers.call(peer, path, unit, SILENCE, in -> in.readNBytes(Checksummed.MOST_BYTES));
      pending.finish(taken.get(), Checksummed.unwrap(outcome));
      return true;
    } catch (IOException e) {
      pending.giveBack(taken.get());
      throw e;
    }
  }
}

package io.cutcheck.cluster.keeper.election;

import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.leader.KeeperRole;
import io.cutcheck.cluster.keeper.leader.Leader;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slow counts as dead: a leader whose commands wait steps down if another keeper is quick at the
 * same {@link PaceProbe}, twice in a row, or if another can put the very block whose put hangs
 * here.
 *
 * <p>A keeper that has done so neither does it again, nor counts as quick, for {@link #REST}. So
 * whatever the probes say, three keepers hand over at most twice in that time.
 */
final class SlowLeaderCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLeaderCheck.class);

  static final Duration REST = Duration.ofMinutes(10);

  private static final Duration LONG_BLOCK = Duration.ofMillis(200);
  private static final Duration SLOW_PROBE = Duration.ofMillis(500);
  private static final Duration AFTER_ACQUITTAL = Duration.ofSeconds(2);
  private static final Duration HUNG_PUT = Duration.ofSeconds(2);
  private static final int TIMES_QUICKER = 3;
  private static final int ROUNDS = 2;

  private final LogContext context;
  private final PaceProbe probe;
  private final AtomicBoolean comparing = new AtomicBoolean();
  private volatile Long gaveWayAtNanos;

  SlowLeaderCheck(LogContext context) {
    this.context = context;
    probe = new PaceProbe(context);
  }

  boolean hasJustGivenWay() {
    return gaveWayAtNanos instanceof Long at && !context.clock().hasElapsed(REST, at);
  }

  /** The answer to {@link LogCall#PACE}, in milliseconds. */
  long pace(KeeperRole role) throws InterruptedException {
    boolean couldLead = role.obstacle() == null && !hasJustGivenWay();
    return (couldLead ? probe.run() : PaceProbe.LIMIT).toMillis();
  }

  /** Returns at once. If the term's blocks are slow, it may be told to step down later. */
  void watch(Leader term, Runnable stepDown) {
    if (term.blockTimer().exceeds(LONG_BLOCK)
        && !hasJustGivenWay()
        && !context.otherKeepers().isEmpty()
        && comparing.compareAndSet(false, true)) {
      context.tasks().once("comparing the keepers' pace", () -> compare(term, stepDown));
    }
  }

  private void compare(Leader term, Runnable stepDown) throws InterruptedException {
    Clock clock = context.clock();
    try {
      List<String> quick = context.otherKeepers();
      for (int round = 0; round < ROUNDS && !quick.isEmpty(); round++) {
        quick = quickerAmong(quick);
      }
      if (quick.isEmpty()) {
        quick = ableToPutItsBlock(term);
      }
      if (quick.isEmpty() || term.session().hasEnded()) {
        clock.sleep(AFTER_ACQUITTAL);
      } else {
        LOG.warn("this keeper steps down: it is short of CPU or of its bucket, unlike {}", quick);
        gaveWayAtNanos = clock.nanoTime();
        stepDown.run();
      }
    } finally {
      comparing.set(false);
    }
  }

  /** If the bucket is as slow for them, this keeper's own put ends first. */
  private List<String> ableToPutItsBlock(Leader term) throws InterruptedException {
    Optional<LogBlock> block = term.unconfirmedFor(HUNG_PUT);
    if (block.isEmpty()
        || !(context.archive() instanceof BucketArchive bucket)
        || mayHave(bucket, block.get())) {
      return List.of();
    }
    Map<String, Boolean> able =
        context.ask(
            context.otherKeepers(), LogCall.CONFIRM, LogCall.Blocks.of(List.of(block.get())));
    return block.equals(term.unconfirmedFor(HUNG_PUT))
        ? able.keySet().stream().filter(able::get).toList()
        : List.of();
  }

  /** The others would then only read it, which says nothing of their puts. */
  private static boolean mayHave(BucketArchive bucket, LogBlock block) {
    try {
      return bucket.has(block);
    } catch (IOException e) {
      return true;
    }
  }

  /** The others are asked second, so that a fault which begins for all is not taken for its own. */
  private List<String> quickerAmong(List<String> keepers) throws InterruptedException {
    Duration own = probe.run();
    var quick = new ArrayList<String>();
    if (own.compareTo(SLOW_PROBE) >= 0) {
      Map<String, Long> millis = context.ask(keepers, LogCall.PACE, context.keeper());
      millis.forEach(
          (keeper, theirs) -> {
            if (theirs * TIMES_QUICKER <= own.toMillis()) {
              quick.add(keeper);
            }
          });
    }
    return quick;
  }
}

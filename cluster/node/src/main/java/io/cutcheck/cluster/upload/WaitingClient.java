package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.WorkerThread;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * The client that waits for the upload that this thread is handling. Once that has gone, all
 * waiting and computing for it on this node ends. A run that is recorded by then stays, with its
 * job.
 *
 * <p>An upload may wait more than once. All of that comes out of one {@link #PATIENCE}, so that its
 * client gets an answer before it gives up.
 */
final class WaitingClient {
  static final Duration PATIENCE = Duration.ofSeconds(75);

  private static final ScopedValue<WaitingClient> CURRENT = ScopedValue.newInstance();

  /** Enough for a check to give its memory back. */
  private static final Duration LEAST_WAIT = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(200);

  /** All that is done for one upload. */
  interface Handling {
    UploadReceipt handle() throws IOException, InterruptedException;
  }

  private final BooleanSupplier hasGone;
  private Duration patience;

  private WaitingClient(BooleanSupplier hasGone, Duration patience) {
    this.hasGone = hasGone;
    this.patience = patience;
  }

  static UploadReceipt serve(BooleanSupplier hasGone, Duration patience, Handling handling)
      throws IOException, InterruptedException {
    try {
      return ScopedValue.where(CURRENT, new WaitingClient(hasGone, patience))
          .call(handling::handle);
    } catch (IOException | InterruptedException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static boolean hasGone() {
    return current().hasGone.getAsBoolean();
  }

  private static void require() throws Unavailable {
    if (hasGone()) {
      throw new Unavailable("the client has gone");
    }
  }

  private static void awaitAdmission(Permit permit) throws Unavailable, InterruptedException {
    for (long polls = patienceLeft().dividedBy(POLL); !permit.awaitAdmission(POLL); polls--) {
      hasWaited(POLL);

      require();
      if (polls <= 1) {
        throw new Unavailable("the cluster has been too busy for " + PATIENCE.toSeconds() + " s");
      }
    }
  }

  /** Waits for the permit's admission, and then for the work. */
  static <T> T compute(Permit permit, Callable<T> work) throws IOException, InterruptedException {
    awaitAdmission(permit);
    try {
      return WorkerThread.call(permit, current().hasGone, work);
    } catch (CancellationException e) {
      require();
      throw e;
    }
  }

  static Duration patienceLeft() {
    Duration left = current().patience;
    return left.compareTo(LEAST_WAIT) > 0 ? left : LEAST_WAIT;
  }

  static void hasWaited(Duration time) {
    WaitingClient client = current();
    client.patience = client.patience.minus(time);
  }

  private static WaitingClient current() {
    return CURRENT.isBound() ? CURRENT.get() : new WaitingClient(() -> false, PATIENCE);
  }
}
